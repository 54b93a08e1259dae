#include "types/families.h"

#include <algorithm>

#include "syntax/module.h"
#include "types/printer.h"
#include "types/type.h"

namespace lazuli::types {

using Kind = Type::Kind;

namespace {

constexpr size_t kMaxSteps = 2000000;

// Comparisons of types as they stand, within one bound on their steps.
class Comparison {
 public:
  explicit Comparison(Position position) : position_(position) {}

  // Through links, and what may_meet() has taken variables to be.
  Type* step(Type* type) {
    syntax::check_depth(position_);
    if (++steps_ > kMaxSteps)
      syntax::fail(position_, "a type family here does not end: the limit is {} steps", kMaxSteps);
    type = follow(type);
    if (taken_.empty()) return type;
    const auto found = taken_.find(type);
    return found == taken_.end() ? type : step(found->second);
  }

  bool is_same(Type* left, Type* right) {
    left = step(left);
    right = step(right);
    if (left == right) return true;
    if (left->kind != right->kind) return false;
    if (left->kind == Kind::Con) return left->constructor == right->constructor;
    if (left->kind == Kind::App && !is_same(left->function, right->function)) return false;
    return left->kind >= Kind::App && is_same(left->argument, right->argument);
  }

  bool contains(Type* whole, Type* part) {
    whole = step(whole);
    if (is_same(whole, part)) return true;
    return (whole->kind == Kind::App && contains(whole->function, part)) ||
           (whole->kind >= Kind::App && contains(whole->argument, part));
  }

  bool matches(Type* pattern, Type* type, std::vector<Type*>& for_bound) {
    type = step(type);
    if (pattern->kind == Kind::Bound) {
      Type*& found = for_bound[pattern->index];
      if (found == nullptr) found = type;
      return is_same(found, type);
    }
    if (pattern->kind != Kind::App) return is_same(pattern, type);
    return type->kind == Kind::App && matches(pattern->function, type->function, for_bound) &&
           matches(pattern->argument, type->argument, for_bound);
  }

  // Whether some types, even infinite ones, for the variables and the families could make the two equal.
  bool may_meet(Type* left, Type* right) {
    const bool result = meet(left, right);
    taken_.clear();
    return result;
  }

  // Whether the results are the same wherever the left sides are.
  bool agree(Type* left, Type* result, Type* other_left, Type* other_result) {
    const bool agrees = !meet(left, other_left) || is_same(result, other_result);
    taken_.clear();
    return agrees;
  }

 private:
  // What would make a cycle is not taken, which only lets more types meet and fewer results agree.
  bool meet(Type* left, Type* right) {
    left = step(left);
    right = step(right);
    if (left->kind == Kind::Family || right->kind == Kind::Family) return true;
    if (right->kind <= Kind::Quantified) std::swap(left, right);
    if (left->kind <= Kind::Quantified) {
      if (!contains(right, left)) taken_[left] = right;
      return true;
    }
    if (left->kind != Kind::App || right->kind != Kind::App) return is_same(left, right);
    return meet(left->function, right->function) && meet(left->argument, right->argument);
  }

  Position position_;
  size_t steps_ = 0;
  absl::flat_hash_map<const Type*, Type*> taken_;
};

}  // namespace

class Families::Reduction {
 public:
  Reduction(Families& families, Position position, const Assumed* left_out = nullptr)
      : families_(families),
        store_(families.store_),
        position_(position),
        comparison_(position),
        left_out_(left_out) {}

  Type* reduce(Type* type) {
    while (true) {
      type = comparison_.step(type);
      if (type->is_plain || type->kind < Kind::App) return type;
      Type* argument = reduce(type->argument);
      if (type->kind == Kind::App) {
        Type* function = reduce(type->function);
        return function == type->function && argument == type->argument ? type
                                                                        : store_.apply(function, argument);
      }
      Type* next = rewrite(argument);
      if (next == nullptr) return argument == type->argument ? type : store_.family(argument);
      type = next;
    }
  }

 private:
  // Null if no equation applies.
  Type* rewrite(Type* applied) {
    if (const auto found = families_.rules_.find(spine_of(applied).head->constructor);
        found != families_.rules_.end()) {
      for (const Rule& rule : found->second) {
        std::vector<Type*> variables(rule.equation.variables);
        const auto may_apply = [&](Type* rival) { return comparison_.may_meet(rival, applied); };
        if (!comparison_.matches(rule.equation.left, applied, variables) ||
            std::ranges::any_of(rule.rivals, may_apply))
          continue;
        const KindGuard::Fit fit = rule.equation.kinds.fit(applied, variables);
        if (fit == KindGuard::Fit::Sure || std::ranges::none_of(rule.heirs, may_apply))
          return store_.substitute(rule.equation.right, variables, position_);
        if (fit == KindGuard::Fit::Doubtful) {
          syntax::unsupported(
              position_, fmt::format("a choice of the equation at {} for `{}`, which may depend on a kind",
                                     to_text(rule.equation.position), Printer().show(applied)));
        }
      }
    }
    for (const Assumed& assumed : families_.assumed_) {
      if (&assumed == left_out_ || assumed.family == nullptr) continue;
      if (comparison_.is_same(assumed.family->argument, applied)) return assumed.result;
    }
    return nullptr;
  }

  Families& families_;
  TypeStore& store_;
  Position position_;
  Comparison comparison_;
  const Assumed* left_out_;
};

void Families::add(const Equation& equation) {
  const Position position = equation.position;
  const Spine spine = spine_of(equation.left);
  const Entity& family = *spine.head->constructor;
  if (std::ranges::any_of(spine.arguments,
                          [&](Type* pattern) { return store_.has_family(pattern, position); }))
    syntax::fail(position, "the left side of an equation of `{}` cannot have a type family in it",
                 family.name);
  std::vector<Type*> own(equation.variables);
  store_.for_each_variable(
      equation.left, [&](Type* variable) { own[variable->index] = store_.rigid(variable->name, 0); },
      position);
  const auto require_on_left = [&](const Type* variable) {
    if (own[variable->index] == nullptr)
      syntax::fail(position, "the type variable `{}` is not on the left side of this equation",
                   variable->name);
  };
  store_.for_each_variable(equation.right, require_on_left, position);

  Rule rule{equation, store_.substitute(equation.left, own, position),
            store_.substitute(equation.right, own, position)};
  std::vector<Rule>& rules = rules_[&family];
  Comparison comparison(position);
  for (Rule& other : rules) {
    if (comparison.agree(rule.own_left, rule.own_right, other.own_left, other.own_right)) continue;
    if (!family.declaration->is_closed) {
      syntax::fail(position, "this equation for `{}` conflicts with the one at {}",
                   Printer().show(equation.left), to_text(other.equation.position));
    }
    other.heirs.push_back(rule.own_left);
    rule.rivals.push_back(other.own_left);
  }
  rules.push_back(std::move(rule));
}

Type* Families::reduce(Type* type, Position position) {
  return is_used_ ? Reduction(*this, position).reduce(type) : type;
}

void Families::assume(Type* left, Type* right, Position position) {
  Comparison comparison(position);
  if (left->kind != Kind::Family || comparison.contains(right, left)) std::swap(left, right);
  const bool is_usable = left->kind == Kind::Family && !comparison.contains(right, left);
  assumed_.push_back(is_usable ? Assumed{left, right} : Assumed{});
}

std::optional<std::pair<Type*, Type*>> Families::consequence(size_t assumption, Position position) {
  const Assumed& assumed = assumed_[assumption];
  if (assumed.family == nullptr) return std::nullopt;
  Type* const now = Reduction(*this, position, &assumed).reduce(assumed.family);
  if (Comparison(position).is_same(now, assumed.family)) return std::nullopt;
  Type* const left = reduce(now, position);
  Type* const right = reduce(assumed.result, position);
  if (Comparison(position).is_same(left, right)) return std::nullopt;
  return std::pair(left, right);
}

bool Families::may_know_less(Type* type, Position position) const {
  return is_used_ && (!assumed_.empty() || store_.has_family(type, position));
}

bool Families::may_meet(Type* left, Type* right, Position position) {
  return Comparison(position).may_meet(left, right);
}

}  // namespace lazuli::types
