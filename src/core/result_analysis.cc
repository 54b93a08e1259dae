// Finds the functions whose results can come back in registers: those that make a new product on every path,
// perhaps with new products in its fields.
//
// A box or a Just is cheap to make again, so one path that makes it is evidence enough, unless the function
// may end in a call of an unknown function. That call could be part of a loop, and has to stay a tail call.

#include "core/analyses.h"
#include "core/dependencies.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostDepth = 3;
constexpr size_t kMostRounds = 24;  // A group that has not settled by then keeps its results boxed.
constexpr size_t kMostRegisters = 10;

// The values that an expression may give. The default is for one that never returns.
struct Shape {
  const Constructor* product = nullptr;  // Some path makes this, from `fields`.
  std::vector<Shape> fields;
  bool is_opaque = false;  // Some path gives another value.
  bool is_open = false;    // Some path ends in an unknown call.

  bool operator==(const Shape&) const = default;
};

const Shape kOpaque{.is_opaque = true};
const Shape kOpen{.is_opaque = true, .is_open = true};

void include(Shape& shape, const Shape& other, size_t depth = kMostDepth) {
  shape.is_opaque |= other.is_opaque;
  shape.is_open |= other.is_open;
  if (other.product == nullptr) return;
  if (depth == 0 || (shape.product != nullptr && shape.product != other.product)) {
    shape.is_opaque = shape.is_open = true;
    return;
  }
  shape.product = other.product;
  shape.fields.resize(other.fields.size());
  for (size_t i = 0; i < other.fields.size(); ++i) include(shape.fields[i], other.fields[i], depth - 1);
}

Shape shape_of(const Layout& layout) {
  if (layout.product == nullptr) return kOpaque;
  Shape shape{layout.product};
  for (const Layout& field : layout.fields) shape.fields.push_back(shape_of(field));
  return shape;
}

Layout layout_of(const Shape& shape, bool is_result) {
  if (shape.product == nullptr || shape.is_open || shape.product->fields.empty()) return {};
  const bool is_cheap = is_box(shape.product) || is_optional(shape.product);
  if (is_result ? shape.is_opaque && !is_cheap : shape.is_opaque || !is_product(shape.product)) return {};
  Layout layout{shape.product};
  for (const Shape& field : shape.fields)
    layout.fields.push_back(shape.is_opaque ? Layout{} : layout_of(field, false));
  return layout.registers() <= kMostRegisters ? layout : Layout{};
}

class ResultAnalyser {
 public:
  explicit ResultAnalyser(VarTable<Layout>& parameters) : parameters_(parameters) {}

  VarTable<Layout> run(const Program& program) {
    for (const BindingGroup& group : dependency_groups(program.globals)) solve(group.bindings);
    VarTable<Layout> layouts;
    for (const Var* function : functions_) layouts[function] = layout_of(known_[function].shape, true);
    return layouts;
  }

 private:
  struct Known {
    Shape shape = kOpaque;  // Of a function's result, or of any other variable's value.
    size_t arity = 0;
  };

  void solve(const std::vector<Binding>& group) {
    const size_t first = functions_.size();
    for (size_t round = 0; round < kMostRounds; ++round) {
      changed_ = false;
      bind(group);
      if (!changed_) return;
    }
    for (size_t i = first; i < functions_.size(); ++i) known_[functions_[i]].shape = kOpen;
  }

  void bind(const std::vector<Binding>& bindings) {
    for (const auto& [var, value] : bindings) {
      if (value->kind != Kind::Lam || known_[var].arity != 0) continue;
      known_[var] = {{}, value->params.size()};
      functions_.push_back(var);
    }
    for (const auto& [var, value] : bindings) {
      if (value->kind == Kind::Lam) {
        Shape& shape = known_[var].shape;
        const Shape found = body(value);
        const Shape old = shape;
        include(shape, found);
        changed_ |= shape != old;
      } else {
        Shape shape = analyse(value);
        if (value->kind == Kind::Con && !var->usage.is_loop_breaker) known_[var].shape = std::move(shape);
      }
    }
  }

  Shape body(const Expr* lambda) {
    for (const Var* param : lambda->params) known_[param].shape = shape_of(parameters_[param]);
    return analyse(lambda->body);
  }

  Shape analyse(const Expr* expr) {
    switch (expr->kind) {
      case Kind::Var:
        return known_[expr->var].arity == 0 ? known_[expr->var].shape : kOpaque;
      case Kind::App: {
        const Var* head = head_of(expr);
        return head != nullptr && known_[head].arity == expr->args.size() ? known_[head].shape : kOpen;
      }
      case Kind::Lam:
        body(expr);
        return kOpaque;
      case Kind::Let:
      case Kind::LetRec:
        bind(expr->bindings);
        return analyse(expr->body);
      case Kind::Case:
        return case_of(expr);
      case Kind::Con:
        return constructed(expr);
      default:
        return expr->kind == Kind::Prim && expr->primitive == Primitive::Raise ? Shape{} : kOpaque;
    }
  }

  Shape constructed(const Expr* expr) {
    // A Nothing is a Just with no field's value. It must show its type: in a field of existential type,
    // another path may give a value of any other.
    if (is_optional(expr->constructor) && expr->args.empty())
      return {other_constructor(expr->constructor), {Shape{}}};
    if (!is_product(expr->constructor) && !is_optional(expr->constructor)) return kOpaque;
    Shape shape{expr->constructor};
    for (const Expr* arg : expr->args) shape.fields.push_back(analyse(arg));
    Shape limited;
    include(limited, shape);
    return limited;
  }

  Shape case_of(const Expr* expr) {
    Shape value = analyse(expr->body);
    value.is_open = false;
    Shape result;
    for (const Alt& alt : expr->alts) {
      const bool is_built =
          !value.is_opaque && (value.product == nullptr || value.product == alt.constructor);
      for (size_t i = 0; i < alt.vars.size(); ++i) {
        known_[alt.vars[i]].shape = !is_built                  ? kOpaque
                                    : value.product != nullptr ? value.fields[i]
                                                               : Shape{};
      }
      const bool is_boxed = alt.kind == Alt::Kind::Con && is_box(alt.constructor);
      known_[expr->var].shape = is_boxed ? Shape{alt.constructor, {kOpaque}} : value;
      include(result, analyse(alt.body));
    }
    return result;
  }

  VarTable<Layout>& parameters_;
  VarTable<Known> known_;
  std::vector<const Var*> functions_;
  bool changed_ = false;
};

}  // namespace

VarTable<Layout> analyse_results(const Program& program, VarTable<Layout>& parameters) {
  return ResultAnalyser(parameters).run(program);
}

}  // namespace lazuli::core
