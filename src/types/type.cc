#include "types/type.h"

#include <algorithm>
#include <utility>

namespace lazuli::types {

using Kind = Type::Kind;

Type* follow(Type* type) {
  Type* root = type;
  while (root->link != nullptr && root->temporary_at == 0) root = root->link;
  while (type != root) type = std::exchange(type->link, root);
  while (root->link != nullptr) root = root->link;
  return root;
}

Spine spine_of(Type* type) {
  Spine spine{.head = follow(type)};
  for (; spine.head->kind == Kind::App; spine.head = follow(spine.head->function)) {
    spine.arguments.push_back(spine.head->argument);
  }
  std::ranges::reverse(spine.arguments);
  return spine;
}

Predicate as_predicate(Type* applied_class) {
  return {spine_of(applied_class).head->constructor, applied_class};
}

namespace {

void suggest_kind(Type* type, Type* kind) {
  const bool is_variable = type->kind <= Kind::Quantified;
  if (is_variable && type->sort == nullptr && kind != nullptr && kind->kind != Kind::Unknown)
    type->sort = kind;
}

}  // namespace

bool is_polytype(Type* type) {
  type = follow(type);
  for (int i = 0; i < 3; ++i) {
    if (type->kind != Kind::App) return false;
    type = type->function;
  }
  return type->kind == Kind::Forall;
}

// One traversal. Types share their parts, so a small one in memory can be exponentially large as a tree.
class TypeStore::Walk {
 public:
  Walk(TypeStore& store, Position position, Needs* open = nullptr)
      : store_(store), position_(position), open_(open) {}

  Outcome unify(Type* left, Type* right) {
    left = reduced(step(left));
    right = reduced(follow(right));
    if (left == right) return Outcome::Unified;
    if (left->kind == Kind::Unknown && right->kind == Kind::Unknown && is_outer(left) != is_outer(right))
      return is_outer(left) ? link(right, left) : link(left, right);
    if (right->kind == Kind::Unknown && !left->is_hole) return link_or_leave(right, left);
    if (left->kind == Kind::Unknown) return link_or_leave(left, right);
    if (left->kind == Kind::Family) return equal(left, right) ? Outcome::Unified : leave(left, right);
    if (right->kind == Kind::Family) return leave(right, left);
    if ((is_outer(left) || is_outer(right)) && store_.is_vague())
      return is_outer(left) ? link(left, right) : link(right, left);
    if (left->kind != Kind::App || right->kind != Kind::App) {
      return is_same_constructor(left, right) ? Outcome::Unified : Outcome::Different;
    }
    if (is_polytype(left) || is_polytype(right)) return unify_polytypes(left, right);
    const Outcome outcome = unify(left->function, right->function);
    return outcome == Outcome::Unified ? unify(left->argument, right->argument) : outcome;
  }

  // Of two variables, the inner one comes to stand for the outer.
  void assume(Type* left, Type* right) {
    left = store_.families_.reduce(step(left), position_);
    right = store_.families_.reduce(follow(right), position_);
    if (left->kind == Kind::Family || right->kind == Kind::Family)
      return store_.families_.assume(left, right, position_);
    if (left->kind == Kind::App && right->kind == Kind::App) {
      assume(left->function, right->function);
      return assume(left->argument, right->argument);
    }
    if (right->kind <= Kind::Rigid && (left->kind > Kind::Rigid || right->level > left->level))
      std::swap(left, right);
    bool is_possible = left->kind <= Kind::Rigid && kinds_agree(left, right);
    for_each_leaf(right, [&](Type* leaf) { is_possible &= leaf != left; });
    if (is_possible) return link_for_now(left, right, true);
    if (left != right && store_.has_family(right, position_)) store_.families_.assume(left, right, position_);
  }

  bool may_be_refined(Type* type, uint32_t level) {
    step(type);
    for (; type->link != nullptr; type = type->link) {
      if (type->temporary_at == level || (type->temporary_at > level && type->level < level)) return true;
    }
    if (type->kind <= Kind::Rigid)
      return type->level < level && (type->kind == Kind::Unknown || store_.is_vague());
    if (type->kind == Kind::Family) return may_be_refined(type->argument, level);
    if (type->kind != Kind::App) return false;
    return may_be_refined(type->function, level) || may_be_refined(type->argument, level);
  }

  bool equal(Type* left, Type* right) {
    left = reduced(step(left));
    right = reduced(follow(right));
    if (left == right || is_same_constructor(left, right)) return true;
    if (left->kind == Kind::Family && right->kind == Kind::Family)
      return equal(left->argument, right->argument);
    return left->kind == Kind::App && right->kind == Kind::App && equal(left->function, right->function) &&
           equal(left->argument, right->argument);
  }

  Match match(Type* pattern, Type* type, std::span<Type*> for_bound) {
    pattern = reduced(step(pattern));
    type = reduced(follow(type));
    if (pattern->kind == Kind::Bound && !for_bound.empty()) {
      // As in unification, no variable stands for a polytype, or for a piece of one.
      bool has_forall = false;
      for_each_leaf(type, [&](Type* leaf) { has_forall |= leaf->kind == Kind::Forall; });
      if (has_forall) return Match::No;
      Type*& found = for_bound[pattern->index];
      if (found == nullptr) found = type;
      return found == type ? Match::Yes : match(found, type, {});
    }
    if (pattern == type || is_same_constructor(pattern, type)) return Match::Yes;
    if (pattern->kind == Kind::Unknown || type->kind == Kind::Unknown) return Match::Perhaps;
    if (pattern->kind == Kind::Family || type->kind == Kind::Family) {
      if (for_bound.empty() && equal(pattern, type)) return Match::Yes;
      return has_unknown(pattern) || has_unknown(type) ? Match::Perhaps : Match::No;
    }
    if (pattern->kind != Kind::App || type->kind != Kind::App) return Match::No;
    const Match first = match(pattern->function, type->function, for_bound);
    return first == Match::No ? first : std::min(first, match(pattern->argument, type->argument, for_bound));
  }

  Type* substitute(Type* type, std::span<Type* const> for_bound) {
    if (!step(type)->has_bound) return type;
    if (type->kind == Kind::Bound) {
      if (!kinds_agree(type, follow(for_bound[type->index]))) {
        syntax::fail(position_, "kind mismatch: `{}` cannot stand for a type that takes other arguments",
                     type->name);
      }
      return for_bound[type->index];
    }
    if (type->kind == Kind::Family) return store_.family(substitute(type->argument, for_bound));
    return store_.apply(substitute(type->function, for_bound), substitute(type->argument, for_bound));
  }

  Type* map_variables(Type* type, absl::FunctionRef<Type*(Type*)> replace) {
    type = step(type);
    if (type->kind == Kind::Unknown || type->kind == Kind::Rigid || type->kind == Kind::Quantified)
      return replace(type);
    if (type->kind == Kind::Family) {
      Type* applied = map_variables(type->argument, replace);
      return applied == type->argument ? type : store_.family(applied);
    }
    if (type->kind != Kind::App) return type;
    Type* function = map_variables(type->function, replace);
    Type* argument = map_variables(type->argument, replace);
    return function == type->function && argument == type->argument ? type : store_.apply(function, argument);
  }

  void for_each_leaf(Type* type, absl::FunctionRef<void(Type*)> visit) {
    for (type = step(type); type->kind >= Kind::App; type = step(type->argument)) {
      if (type->kind == Kind::App) for_each_leaf(type->function, visit);
    }
    visit(type);
  }

 private:
  static bool is_same_constructor(const Type* left, const Type* right) {
    if (left->kind != right->kind) return false;
    return left->kind == Kind::Bound ? left->index == right->index
                                     : left->kind == Kind::Con && left->constructor == right->constructor;
  }

  // `type` is to take the place of `variable`.
  bool kinds_agree(const Type* variable, Type* type) {
    suggest_kind(type, variable->sort);
    return variable->sort == nullptr || type->sort == nullptr || variable->sort == type->sort ||
           match(variable->sort, type->sort, {}) != Match::No;
  }

  Outcome unify_polytypes(Type* left, Type* right) {
    const auto opened = store_.open_together(left, right, position_);
    if (!opened) return Outcome::Different;
    const auto& [first, second] = *opened;
    Outcome outcome = unify(first.type, second.type);
    for (size_t i = 0; outcome == Outcome::Unified && i < first.context.size(); ++i) {
      outcome = unify(first.context[i].type, second.context[i].type);
    }
    return outcome;
  }

  Type* step(Type* type) {
    if (++nodes_ > kMaxTypeNodes) {
      syntax::fail(position_, "a type here is too large: the limit is {} parts", kMaxTypeNodes);
    }
    return follow(type);
  }

  Type* reduced(Type* type) {
    return type->kind == Kind::Family ? store_.families_.reduce(type, position_) : type;
  }

  bool has_unknown(Type* type) {
    bool found = false;
    for_each_leaf(type, [&](Type* leaf) { found |= leaf->kind == Kind::Unknown; });
    return found;
  }

  Outcome leave(Type* left, Type* right) {
    if (open_ == nullptr) return Outcome::Different;
    open_->emplace_back(left, right);
    return Outcome::Unified;
  }

  // A variable that is in the way may be in a family's argument, and go once that is reduced.
  Outcome link_or_leave(Type* unknown, Type* type) {
    const Outcome outcome = link(unknown, store_.families_.reduce(type, position_));
    const bool is_in_the_way = outcome == Outcome::Infinite || outcome == Outcome::Escapes;
    if (!is_in_the_way || type->has_forall || !store_.has_family(type, position_)) return outcome;
    return leave(type, unknown);
  }

  [[nodiscard]] bool is_outer(const Type* type) const {
    return type->kind <= Kind::Rigid && type->level < store_.assuming_;
  }

  static uint32_t reach_of(const Type* unknown) { return std::max(unknown->level, unknown->reach); }

  // For a part of what `whole` is being linked to.
  void lift(Type* part, const Type* whole) const {
    const uint32_t reach = is_outer(whole) ? std::max(part->reach, std::min(part->level, store_.assuming_))
                                           : std::min(reach_of(part), reach_of(whole));
    part->level = std::min(part->level, whole->level);
    part->reach = reach > part->level ? reach : 0;
  }

  void link_for_now(Type* variable, Type* type, bool is_assumed) {
    variable->link = type;
    variable->temporary_at = std::max(store_.assuming_, 1U);
    store_.temporary_.push_back({variable, is_assumed});
  }

  Outcome link(Type* unknown, Type* type) {
    if (!store_.temporary_.empty()) type = store_.without_links(type, position_);
    const bool is_late =
        unknown->level < store_.scope_ && (type->kind != Kind::Unknown || type->level < store_.scope_);
    if (is_polytype(type)) return Outcome::Polymorphic;
    if (!kinds_agree(unknown, type)) return Outcome::OtherKind;
    Outcome outcome = Outcome::Unified;
    for_each_leaf(type, [&](Type* variable) {
      if (variable->kind == Kind::Forall && !unknown->is_hole) outcome = Outcome::Polymorphic;
      if (variable->kind > Kind::Bound) return;
      if (variable == unknown) outcome = Outcome::Infinite;
      if (!unknown->is_hole) variable->is_hole = false;
      if (variable->kind != Kind::Rigid) return lift(variable, unknown);
      if (variable->level > reach_of(unknown) && !is_outer(unknown)) outcome = Outcome::Escapes;
    });
    if (outcome != Outcome::Unified) return outcome;
    unknown->link = type;
    if (is_outer(unknown)) link_for_now(unknown, type, false);
    if (is_late) (unknown->level == 0 ? store_.late_at_top_ : store_.late_).push_back(type);
    return outcome;
  }

  TypeStore& store_;
  Position position_;
  Needs* open_;
  size_t nodes_ = 0;
};

Type* TypeStore::bound(size_t index, Name name) {
  return add({.kind = Kind::Bound, .has_bound = true, .index = static_cast<uint32_t>(index), .name = name});
}

Type* TypeStore::constructor(const Entity* entity) {
  const auto found = kinds_.find(entity);
  return add({.kind = Kind::Con,
              .is_plain = true,
              .constructor = entity,
              .sort = found == kinds_.end() ? nullptr : found->second});
}

void TypeStore::set_kind(const Entity* entity, Type* kind) {
  kinds_[entity] = kind;
  if (entity == arrow_->constructor) arrow_->sort = kind;
}

Type* TypeStore::apply(Type* function, Type* argument) {
  Type* const head = follow(function);
  if (head->kind <= Kind::Quantified && head->sort == nullptr) {
    Type* const given = follow(argument)->sort;
    head->sort = this->function(given != nullptr ? given : any_kind_, any_kind_);
  }
  Type* const kind = head->sort;
  const bool is_known = kind != nullptr && is_function(kind);
  if (is_known) suggest_kind(follow(argument), kind->function->argument);
  return add({.kind = Kind::App,
              .has_bound = function->has_bound || argument->has_bound,
              .has_forall = function->has_forall || argument->has_forall,
              .is_plain = function->is_plain && argument->is_plain,
              .sort = is_known ? kind->argument : nullptr,
              .function = function,
              .argument = argument});
}

Type* TypeStore::apply(Type* function, std::span<Type* const> arguments) {
  for (Type* argument : arguments) function = apply(function, argument);
  return function;
}

Type* TypeStore::family(Type* applied) {
  families_.note_use();
  return add({.kind = Kind::Family,
              .has_bound = applied->has_bound,
              .has_forall = applied->has_forall,
              .sort = applied->sort,
              .argument = applied});
}

Type* TypeStore::close(const Polytype& polytype) {
  Type* context = forall_;
  for (const Predicate& predicate : polytype.context) context = apply(context, predicate.type);
  return apply(forall_, {{apply(forall_, polytype.variables), context, polytype.type}});
}

Polytype TypeStore::open(Type* polytype, absl::FunctionRef<Type*(Name)> replace, Position position) {
  const std::vector<Type*> parts = spine_of(polytype).arguments;
  const std::vector<Type*> own = spine_of(parts[0]).arguments;
  Polytype result;
  for (const Type* variable : own) result.variables.push_back(replace(variable->name));
  const auto replacement = [&](Type* variable) {
    const auto found = std::ranges::find(own, variable);
    return found == own.end() ? variable : result.variables[found - own.begin()];
  };
  for (Type* predicate : spine_of(parts[1]).arguments) {
    result.context.push_back(as_predicate(map_variables(predicate, replacement, position)));
  }
  result.type = map_variables(parts[2], replacement, position);
  return result;
}

Polytype TypeStore::open(const Scheme& scheme, std::vector<Type*> for_bound, Position position) {
  Polytype result{std::move(for_bound), scheme.context};
  for (Predicate& predicate : result.context) predicate = substitute(predicate, result.variables, position);
  result.type = substitute(scheme.type, result.variables, position);
  return result;
}

std::optional<std::pair<Polytype, Polytype>> TypeStore::open_together(Type* left, Type* right,
                                                                      Position position) {
  if (!is_polytype(left) || !is_polytype(right)) return std::nullopt;
  const Polytype first = open(left, [&](Name name) { return rigid(name, UINT32_MAX); }, position);
  if (spine_of(spine_of(right).arguments[0]).arguments.size() != first.variables.size()) return std::nullopt;
  size_t next = 0;
  const Polytype second = open(right, [&](Name) { return first.variables[next++]; }, position);
  if (first.context.size() != second.context.size()) return std::nullopt;
  return std::pair(first, second);
}

bool TypeStore::is_function(Type* type) const {
  type = follow(type);
  const Type* partial = type->kind == Kind::App ? follow(type->function) : type;
  return partial->kind == Kind::App && follow(partial->function)->constructor == arrow_->constructor;
}

bool TypeStore::split_function(Type* type, Type*& from, Type*& to, Position position) {
  type = follow(type);
  if (is_function(type)) {
    from = follow(type->function)->argument;
    to = type->argument;
    return true;
  }
  // Unification lifts the two sides to the level of whatever they become part of.
  from = unknown(UINT32_MAX);
  to = type->is_hole ? hole(UINT32_MAX) : unknown(UINT32_MAX);
  return unify(type, function(from, to), position) == Outcome::Unified;
}

TypeStore::Outcome TypeStore::unify(Type* left, Type* right, Position position, Needs* open) {
  return Walk(*this, position, open).unify(left, right);
}

bool TypeStore::equal(Type* left, Type* right, Position position) {
  return Walk(*this, position).equal(left, right);
}

TypeStore::Match TypeStore::match(Type* pattern, Type* type, std::span<Type*> for_bound, Position position) {
  return Walk(*this, position).match(pattern, type, for_bound);
}

Type* TypeStore::substitute(Type* type, std::span<Type* const> for_bound, Position position) {
  return Walk(*this, position).substitute(type, for_bound);
}

Type* TypeStore::map_variables(Type* type, absl::FunctionRef<Type*(Type*)> replace, Position position) {
  return Walk(*this, position).map_variables(type, replace);
}

size_t TypeStore::size_of(Type* type, Position position) {
  size_t size = 0;
  Walk(*this, position).for_each_leaf(type, [&](Type* /*leaf*/) { ++size; });
  return size;
}

bool TypeStore::has_family(Type* type, Position position) {
  bool found = false;
  Walk(*this, position).for_each_leaf(type, [&](Type* leaf) {
    found |= leaf->kind == Kind::Con && leaf->constructor->kind == Entity::Kind::Family;
  });
  return found;
}

void TypeStore::for_each_variable(Type* type, absl::FunctionRef<void(Type*)> visit, Position position) {
  Walk(*this, position).for_each_leaf(type, [&](Type* leaf) {
    if (leaf->kind <= Kind::Bound) visit(leaf);
  });
}

Type* TypeStore::without_links(Type* type, Position position) {
  return map_variables(type, [](Type* variable) { return variable; }, position);
}

void TypeStore::assume_equal(Type* left, Type* right, Position position) {
  constexpr int kMostRounds = 16;  // Consequences need not end.
  constexpr size_t kMostAssumptions = 256;
  Walk(*this, position).assume(left, right);
  for (int round = 0; round < kMostRounds; ++round) {
    const size_t links = temporary_.size();
    const size_t equations = families_.assumptions();
    for (size_t i = 0; i < equations && families_.assumptions() < kMostAssumptions; ++i) {
      if (const auto sides = families_.consequence(i, position))
        Walk(*this, position).assume(sides->first, sides->second);
    }
    if (temporary_.size() == links && families_.assumptions() == equations) return;
  }
}

bool TypeStore::may_be_refined(Type* type, uint32_t level, Position position) {
  // Any type may hold a family, behind a newtype or a class. Even an outer scope's assumption can lead from
  // that to a variable which this one refines.
  return families_.assumptions() > 0 || Walk(*this, position).may_be_refined(type, level);
}

TypeStore::Needs TypeStore::needs(Start since, Position position) {
  Needs result;
  for (const auto& [variable, is_assumed] : std::span(temporary_).subspan(since.links)) {
    if (!is_assumed) result.emplace_back(variable, without_links(variable, position));
  }
  return result;
}

bool TypeStore::is_vague() const {
  return std::ranges::any_of(temporary_, [](const Temporary& link) {
    return link.is_assumed && link.variable->kind == Kind::Unknown;
  });
}

void TypeStore::retract(Start since) {
  for (; temporary_.size() > since.links; temporary_.pop_back()) {
    temporary_.back().variable->link = nullptr;
    temporary_.back().variable->temporary_at = 0;
  }
  families_.retract(since.equations);
  assuming_ = since.outer_level;
}

bool TypeStore::may_be_late(Type* type, Position position) {
  type = follow(type);
  const auto is_it = [&](Type* late) { return equal(late, type, position); };
  return std::ranges::any_of(late_, is_it) || std::ranges::any_of(late_at_top_, is_it) ||
         (type->kind == Kind::App &&
          (may_be_late(type->function, position) || may_be_late(type->argument, position)));
}

}  // namespace lazuli::types
