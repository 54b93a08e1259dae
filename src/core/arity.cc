// Eta expansion: gives a function all the arguments that it can take without repeating work.
//
//   f = \x -> e   =>   f = \x y -> e y
//
// if some result of e is a lambda, and either e does little work before it, or that lambda is one-shot, or
// every use of f passes y. One one-shot lambda among the results is enough, since the caller cannot know
// which it will get. This is what turns a left fold, written with foldr, into a loop.
//
// As in GHC, a function that gives an IO action is expanded as if the action ran once. A thunk is not.

#include <bit>

#include "core/dependencies.h"
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostArgs = 30;
constexpr size_t kMostAddedArgs = 6;  // A recursive newtype can take arguments without end.

// A loop nested deeper goes on from its last result, so that the time is not exponential in the depth.
constexpr size_t kMostExactDepth = 4;

// How an expression takes arguments. Bit i of a mask is about argument i. The default is for one that fails.
struct Arity {
  size_t count = 0;       // It is seen to take this many.
  uint32_t one_shot = 0;  // The function that takes this argument is called at most once.
  uint32_t costly = 0;    // Much work is done just before this argument is taken.
  uint32_t action = 0;    // The function that takes this argument is an IO action.

  bool operator==(const Arity&) const = default;
};

constexpr Arity kUnknown{.costly = ~1U};
constexpr Arity kCostly{.costly = ~0U};

Arity either(const Arity& a, const Arity& b) {
  return {std::max(a.count, b.count), a.one_shot | b.one_shot, a.costly | b.costly, a.action | b.action};
}

Arity after_work(Arity arity, bool is_costly) {
  arity.costly |= is_costly ? 1 : 0;
  return arity;
}

uint32_t from_bit(size_t bit) { return ~0U << bit; }

Arity applied(const Arity& arity, size_t args) {
  if (args >= kMostArgs) return kCostly;
  const uint32_t costly = (arity.costly >> args) | (arity.costly != 0 ? from_bit(31 - args) : 0);
  return after_work(
      {arity.count - std::min(arity.count, args), arity.one_shot >> args, costly, arity.action >> args},
      (arity.costly & ~from_bit(args)) != 0);
}

Arity abstracted(const std::vector<Var*>& params, const Arity& body) {
  const size_t count = params.size();
  if (count + kMostAddedArgs >= kMostArgs) return kUnknown;
  Arity arity{count + std::min(body.count, kMostAddedArgs), body.one_shot << count, body.costly << count,
              body.action << count};
  for (size_t i = 0; i < count; ++i) {
    arity.one_shot |= params[i]->is_one_shot ? 1U << i : 0;
    arity.action |= params[i]->is_action ? 1U << i : 0;
  }
  return arity;
}

class Expander {
 public:
  explicit Expander(Program& program) : program_(program) {}

  bool run() {
    for (const BindingGroup& group : dependency_groups(program_.globals)) {
      if (group.is_recursive) {
        recursive(group.bindings);
      } else {
        bind(group.bindings[0]);
      }
    }
    for (Binding& global : program_.globals) {
      for_each_node(global.value, [&](Expr* node) {
        for (Binding& binding : node->bindings) expand(binding);
      });
      expand(global);
    }
    return changed_;
  }

 private:
  struct Known {
    Arity bound = kUnknown;  // Of the right-hand side.
    Arity used = kUnknown;   // Of the variable: a thunk's work is shared, so none is done again.
  };

  void set(const Var* var, Arity arity) {
    // A constant is shared by the whole job, whatever its lambdas claim.
    if (var->is_global && (arity.costly & 1U) != 0) arity.one_shot = 0;
    // A thunk's work may move inside a one-shot lambda, and is then done by the call.
    const uint32_t moved = (arity.costly & arity.one_shot & 1U) << 1;
    known_[var] = {arity, {arity.count, arity.one_shot, (arity.costly & ~1U) | moved, arity.action}};
  }

  bool bind(const Binding& binding) {
    const Arity arity = analyse(binding.value);
    set(binding.var, arity);
    return (arity.costly & 1U) != 0;
  }

  // Starts from the hope that recursive calls are cheap until they have all their arguments.
  bool recursive(const std::vector<Binding>& bindings) {
    const auto saturating = [](Arity arity) {
      arity.costly |= from_bit(arity.count);
      return arity;
    };
    const bool starts_again = ++depth_ <= kMostExactDepth;
    for (const auto& [var, value] : bindings) {
      if (!starts_again && known_[var].bound.count > 0) continue;
      set(var, value->kind == Kind::Lam ? saturating(abstracted(value->params, {})) : kUnknown);
    }
    for (bool grew = true; grew;) {
      grew = false;
      for (const auto& [var, value] : bindings) {
        const Arity old = known_[var].bound;
        const Arity found = analyse(value);
        if (value->kind != Kind::Lam) continue;
        Arity arity = saturating(found.count > old.count ? Arity{found.count, found.one_shot, 0, found.action}
                                                         : either(old, found));
        arity.one_shot &= ~from_bit(arity.count);
        arity.action &= ~from_bit(arity.count);
        grew |= arity != old;
        set(var, arity);
      }
    }
    --depth_;
    return std::ranges::any_of(bindings, [](const Binding& binding) { return !is_value(binding.value); });
  }

  Arity analyse(const Expr* expr) {
    switch (expr->kind) {
      case Kind::Var:
        return known_[expr->var].used;
      case Kind::App:
        return applied(analyse(expr->body), expr->args.size());
      case Kind::Lam:
        return abstracted(expr->params, analyse(expr->body));
      case Kind::Let:
      case Kind::LetRec: {
        const bool is_costly = expr->kind == Kind::Let ? bind(expr->bindings[0]) : recursive(expr->bindings);
        return after_work(analyse(expr->body), is_costly);
      }
      case Kind::Case:
        return case_of(expr);
      case Kind::Prim:
        if (expr->primitive == Primitive::Raise) return {};
        return is_droppable(expr) && info(expr->primitive).where == PrimitiveInfo::Where::Inline ? kUnknown
                                                                                                 : kCostly;
      default:
        return kUnknown;
    }
  }

  Arity case_of(const Expr* expr) {
    const bool is_costly = (analyse(expr->body).costly & 1U) != 0;
    if (expr->alts.empty()) return {};
    Arity arity;
    for (const Alt& alt : expr->alts) arity = either(arity, analyse(alt.body));
    return after_work(arity, is_costly);
  }

  void expand(Binding& binding) {
    auto& [var, value] = binding;
    if (var->usage.is_join || is_atom(value) || has_unboxed_parameter(value)) return;
    const bool is_function = value->kind == Kind::Lam;
    if (!is_function && var->inlining == Inlining::Never) return;
    const Arity& arity = known_[var].bound;
    const size_t had = value->params.size();
    const size_t always_passed = is_function ? var->usage.fewest_args : 0;
    const uint32_t called_once = arity.one_shot | (is_function ? arity.action : 0);
    // Work that has moved past one argument comes before each later one too.
    const uint32_t follow_work = arity.costly == 0 ? 0 : from_bit(std::countr_zero(arity.costly));
    const uint32_t obstacles = follow_work & ~called_once & from_bit(std::min(always_passed, kMostArgs));
    const size_t count = std::min<size_t>(arity.count, std::countr_zero(obstacles));
    if (count <= had || var == program_.entry) return;

    std::vector<Var*> added;
    for (size_t i = had; i < count; ++i) {
      added.push_back(program_.new_var("eta"));
      added.back()->is_one_shot = ((arity.one_shot >> i) & 1U) != 0;
      added.back()->is_action = ((arity.action >> i) & 1U) != 0;
    }
    if (is_function) {
      value->body = program_.app(value->body, refs(program_, added));
      value->params.insert(value->params.end(), added.begin(), added.end());
    } else {
      value = program_.lam(added, program_.app(value, refs(program_, added)));
    }
    changed_ = true;
  }

  Program& program_;
  VarTable<Known> known_;
  size_t depth_ = 0;  // Of recursive groups.
  bool changed_ = false;
};

}  // namespace

bool expand_arities(Program& program) { return Expander(program).run(); }

}  // namespace lazuli::core
