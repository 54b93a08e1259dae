#include "syntax/fixity.h"

#include <string>

namespace lazuli::syntax {

namespace {

using Associativity = Fixity::Associativity;

constexpr Fixity kNegation{Associativity::Left, 6};
constexpr Fixity kOutermost{Associativity::None, -1};

Fixity fixity_of(const Expr* op) {
  if (op == nullptr) return kOutermost;
  return op->kind == Expr::Kind::Negate ? kNegation : op->entity->fixity.value_or(Fixity{});
}

std::string describe(const Expr* op) {
  if (op->kind == Expr::Kind::Negate) return "a prefix `-`";
  const Fixity fixity = fixity_of(op);
  const char* side = fixity.associativity == Associativity::Left ? "l" : "r";
  return fmt::format("`{}` (infix{} {})", to_text(op->name),
                     fixity.associativity == Associativity::None ? "" : side, fixity.precedence);
}

[[noreturn]] void refuse_mixture(const Expr* left, const Expr* right) {
  fail(right->position, "cannot mix {} and {} without parentheses", describe(left), describe(right));
}

class Associator {
 public:
  Associator(const std::vector<Expr*>& chain, Arena& arena) : chain_(chain), arena_(arena) {}

  // The right operand of the operator `previous`.
  Expr* operand_after(const Expr* previous) {
    Expr* result = chain_[next_++];
    check_depth(result->position);
    if (result->kind == Expr::Kind::Negate) {
      if (fixity_of(previous).precedence >= kNegation.precedence) refuse_mixture(previous, result);
      result->items = {operand_after(result)};
    }
    while (next_ < chain_.size() && binds_tighter(chain_[next_], previous)) {
      Expr* op = chain_[next_++];
      result = arena_.add(Expr{
          .kind = Expr::Kind::App, .position = result->position, .items = {op, result, operand_after(op)}});
    }
    return result;
  }

 private:
  static bool binds_tighter(const Expr* op, const Expr* previous) {
    const Fixity left = fixity_of(previous);
    const Fixity right = fixity_of(op);
    if (left.precedence != right.precedence) return right.precedence > left.precedence;
    if (left.associativity != right.associativity || left.associativity == Associativity::None) {
      refuse_mixture(previous, op);
    }
    return right.associativity == Associativity::Right;
  }

  const std::vector<Expr*>& chain_;
  Arena& arena_;
  size_t next_ = 0;
};

// `shape` has a leaf for each item of the chain from `next` on.
const TypeExpr* type_of_shape(const Expr& shape, const std::vector<const TypeExpr*>& chain, size_t& next,
                              Arena& arena) {
  if (shape.items.empty()) return chain[next++];
  const TypeExpr* left = type_of_shape(*shape.items[1], chain, next, arena);
  const TypeExpr* op = chain[next++];
  const TypeExpr* right = type_of_shape(*shape.items[2], chain, next, arena);
  return arena.add(
      TypeExpr{.kind = TypeExpr::Kind::App, .position = left->position, .items = {op, left, right}});
}

}  // namespace

Expr* associate(const std::vector<Expr*>& chain, Arena& arena) {
  return Associator(chain, arena).operand_after(nullptr);
}

void associate_types(Module& module, Arena& arena) {
  for (TypeExpr* type : module.type_chains) {
    std::vector<Expr*> chain;
    for (const TypeExpr* item : type->chain) {
      Entity* entity = chain.size() % 2 == 1 ? resolve_type(*item, module) : nullptr;
      chain.push_back(arena.add(Expr{.position = item->position, .name = item->name, .entity = entity}));
    }
    size_t next = 0;
    std::ranges::copy(type_of_shape(*associate(chain, arena), type->chain, next, arena)->items,
                      type->items.begin());
  }
}

}  // namespace lazuli::syntax
