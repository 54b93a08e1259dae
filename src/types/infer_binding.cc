// Binding groups, signatures and generalisation.
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "syntax/groups.h"
#include "syntax/traverse.h"
#include "types/inference.h"
#include "types/pattern_synonyms.h"
#include "types/printer.h"

namespace lazuli::types {

using syntax::Binding;

namespace {

// Replaces the variables of a level, and deeper ones, by the Bound variables of a scheme.
class Quantifier {
 public:
  Quantifier(TypeStore& store, uint32_t level) : store_(store), level_(level) {}

  [[nodiscard]] const std::vector<Name>& variables() const { return variables_; }

  Type* quantify(Type* type, Position position) {
    const auto replace = [&](Type* variable) {
      if (variable->level < level_ || variable->kind == Type::Kind::Quantified) return variable;
      Type*& bound = bound_[variable];
      if (bound == nullptr) {
        bound = store_.bound(variables_.size(), variable->name);
        variables_.push_back(variable->name);
      }
      return bound;
    };
    return store_.map_variables(type, replace, position);
  }

 private:
  TypeStore& store_;
  uint32_t level_;
  absl::flat_hash_map<const Type*, Type*> bound_;
  std::vector<Name> variables_;
};

// The predicates that a group of these types is generalised over. As in GHC, they are those that have a
// variable of `level` or deeper, and that shared variables connect to the types. Outer variables connect too:
// in `MonadState s m => a -> m a`, an outer `m` is all that leads to `s`. One that has the variable of an
// inner signature or existential type cannot be part of a context.
std::vector<Wanted> connected_to(TypeStore& store, const std::vector<Type*>& types,
                                 std::vector<Wanted> wanted, uint32_t level, Position position) {
  absl::flat_hash_set<const Type*> reached;
  const auto reach = [&](const Type* variable) { reached.insert(variable); };
  for (Type* type : types) store.for_each_variable(type, reach, position);
  std::vector<Wanted> connected;
  const auto take = [&](const Wanted& one) {
    bool is_connected = false;
    bool is_own = false;
    bool is_inner = false;
    const auto note = [&](const Type* variable) {
      is_inner |= variable->kind == Type::Kind::Rigid && variable->level > level;
      is_connected |= reached.contains(variable);
      is_own |= variable->level >= level;
    };
    store.for_each_variable(one.predicate.type, note, one.position);
    if (is_inner) return true;
    if (is_connected) store.for_each_variable(one.predicate.type, reach, one.position);
    if (is_connected && is_own) connected.push_back(one);
    return is_connected;
  };
  for (size_t known = 0; std::exchange(known, reached.size()) != reached.size();) std::erase_if(wanted, take);
  return connected;
}

bool is_matcher(const Binding& binding) {
  return binding.pattern == nullptr && binding.variables[0]->builder != nullptr;
}

}  // namespace

Inference::Inference(Environment& environment, Solver& solver, Overloading& out, const syntax::Module& module)
    : environment_(environment), store_(environment.store()), solver_(solver), out_(out), module_(module) {}

void Inference::finish() {
  pay_debts();
  const std::vector<Wanted> left = solver_.solve(std::exchange(wanted_, {}), {}, 0, module_);
  if (left.empty()) return;
  const std::string needed = Printer().show(left[0].predicate);
  if (solver_.is_equality(left[0].predicate))
    syntax::fail(left[0].position, "type mismatch: no equation shows that `{}`", needed);
  syntax::fail(left[0].position, "there is no instance `{}`", needed);
}

void Inference::local_bindings(const syntax::Declarations& declarations) {
  for (const Binding* binding : declarations.bindings) {
    for (const Entity* variable : binding->variables) {
      if (variable->signature == nullptr) continue;
      const Scheme scheme =
          noted(*variable->signature, environment_.convert(*variable->signature, module_, type_variables_));
      if (outermost_variable(scheme, variable->position) != UINT32_MAX) not_closed_[variable] = level_;
      environment_.set_scheme(*variable, scheme);
    }
  }
  bindings(declarations.bindings);
}

void Inference::bindings(const std::vector<Binding*>& list) {
  if (!mono_local_binds_) return split_at_signatures(list, UINT32_MAX);
  // As in GHC, a whole recursive group is closed or not, before signatures split it.
  for (const syntax::BindingGroup& group : binding_groups(list, syntax::Follow::AllUses)) {
    uint32_t outermost = UINT32_MAX;
    const auto note = [&](const syntax::Expr& expr) {
      if (const auto found = not_closed_.find(expr.entity); found != not_closed_.end())
        outermost = std::min(outermost, found->second);
    };
    for (const Binding* binding : group.bindings) {
      if (group.bindings.size() > 1) for_each_expression(*binding, note);
    }
    split_at_signatures(group.bindings, outermost);
  }
}

void Inference::split_at_signatures(const std::vector<Binding*>& list, uint32_t outermost_use) {
  for (const syntax::BindingGroup& group : binding_groups(list, syntax::Follow::UsesWithoutSignature)) {
    const Binding& first = *group.bindings[0];
    if (first.is_simple() && first.variables[0]->has_declared_type()) {
      declared_binding(first, environment_.scheme_of(*first.variables[0]));
    } else {
      inferred_group(group.bindings, outermost_use);
    }
  }
}

void Inference::declared_binding(const Binding& binding, const Scheme& scheme) {
  EvidenceList parameters = with_signature(scheme, binding.position, [&](Type* type) {
    // The signature of an instance's method may only name its type's parts.
    const Entity& variable = *binding.variables[0];
    if (variable.is_instance_method && variable.signature != nullptr) {
      const Scheme own = environment_.convert(*variable.signature, module_, type_variables_);
      unify(type, name_parts(noted(*variable.signature, own), variable.signature->type->position),
            binding.position);
    }
    check_binding(binding, type);
  });
  if (!parameters.empty()) out_.binding_parameters[&binding] = std::move(parameters);
}

EvidenceList Inference::instance_evidence(const Instance& instance, Superclasses superclasses,
                                          EvidenceList& out) {
  const Position position = instance.position;
  ++level_;
  const Polytype opened = store_.open(instance.head, rigid_variables(instance.head), position);
  const Predicate head = as_predicate(opened.type);
  std::vector<Predicate> needed = environment_.superclasses(head, position);
  const bool borrows = instance.source == Instance::Source::Borrowed;
  if (borrows) needed.push_back(store_.substitute(instance.borrowed, opened.variables, position));
  const auto want_all = [&](Type* /*head*/) {
    for (const Predicate& predicate : needed) {
      out.push_back(wanted_.emplace_back(solver_.want(predicate, position, module_)).evidence);
    }
  };
  EvidenceList parameters =
      with_context(opened, position, want_all,
                   superclasses == Superclasses::OfAll ? SIZE_MAX : store_.size_of(head.type, position));
  // Without the context, since a borrowed method is used with no regard to it.
  if (borrows && !module_.file->is_library()) want_methods_coercible(needed.back(), head, position);
  --level_;
  finish();
  return parameters;
}

// An instance that borrows the methods of another converts each, as `coerce` would.
void Inference::want_methods_coercible(Predicate from, Predicate to, Position position) {
  for (const Entity* method : from.type_class->members) {
    const Scheme& scheme = environment_.scheme_of(*method);
    std::vector<Type*> variables = rigid_variables(scheme);
    const auto at = [&](Predicate predicate) {
      std::ranges::copy(spine_of(predicate.type).arguments, variables.begin());
      return store_.open(scheme, variables, position);
    };
    const Polytype source = at(from);
    const Polytype target = at(to);
    for (size_t i = 1; i < source.context.size(); ++i) {
      if (store_.equal(source.context[i].type, target.context[i].type, position)) continue;
      syntax::unsupported(
          position, fmt::format("deriving the method `{}`, whose context constrains the class's parameter",
                                method->name));
    }
    wanted_.push_back(solver_.want(solver_.coercion(source.type, target.type), position, module_));
  }
}

std::vector<Type*> Inference::rigid_variables(const Scheme& scheme) {
  std::vector<Type*> variables;
  variables.reserve(scheme.variables.size());
  for (const Name name : scheme.variables) variables.push_back(store_.rigid(name, level_));
  return variables;
}

// Gives the parameters for the scheme's context.
EvidenceList Inference::with_signature(const Scheme& scheme, Position position,
                                       absl::FunctionRef<void(Type*)> body) {
  const size_t outer_variables = type_variables_.size();
  ++level_;
  const Polytype opened = store_.open(scheme, rigid_variables(scheme), position);
  for (size_t i = 0; i < scheme.scoped; ++i)
    type_variables_.emplace_back(scheme.variables[i], opened.variables[i]);
  EvidenceList parameters = with_context(opened, position, body);
  --level_;
  type_variables_.resize(outer_variables);
  return parameters;
}

// The variables are rigid, and of the current level.
EvidenceList Inference::with_context(const Polytype& opened, Position position,
                                     absl::FunctionRef<void(Type*)> body, size_t size_limit) {
  std::vector<Wanted> outer_wanted = std::exchange(wanted_, {});
  EvidenceList parameters;
  const std::vector<Given> own = solver_.assume(opened.context, parameters, position, size_limit);
  givens_.insert(givens_.begin(), own.begin(), own.end());
  const uint32_t outer_scope = store_.set_scope(level_);
  if (opened.variables.empty() && own.empty()) store_.set_scope(outer_scope);
  refine(own.size(), position);
  body(opened.type);
  solve_level(std::move(outer_wanted));
  store_.set_scope(outer_scope);
  givens_.erase(givens_.begin(), givens_.begin() + std::ssize(own));
  return parameters;
}

void Inference::inferred_group(const std::vector<Binding*>& group, uint32_t outermost_use) {
  std::vector<Wanted> outer_wanted = std::exchange(wanted_, {});
  const uint32_t outer_use = std::exchange(outermost_use_, outermost_use);
  const size_t first_contest = solver_.contests();
  ++level_;
  const uint32_t outer_scope = store_.set_scope(level_);
  for (const Binding* binding : group) {
    for (const Entity* variable : binding->variables) open_variable(*variable);
  }
  for (const Binding* binding : group) {
    Type* type =
        binding->is_simple() ? open_.at(binding->variables[0]).type : declared_polytype(*binding->pattern);
    check_binding(*binding, type != nullptr ? type : hole());
  }
  // A pattern synonym is always generalised.
  const bool is_monomorphic = mono_local_binds_ && outermost_use_ < level_ && !is_matcher(*group[0]);
  outermost_use_ = std::min(outermost_use_, outer_use);
  for (const Binding* binding : group) {
    for (const Entity* variable : binding->variables) {
      if (is_monomorphic) solver_.lift(open_.at(variable).type, level_, binding->position);
    }
  }
  keep_debts(pay_debts());
  // As in GHC, inferring a type chooses incoherent instances by what is known so far.
  std::vector<Wanted> wanted = solver_.reduce(std::exchange(wanted_, std::move(outer_wanted)), givens_,
                                              is_monomorphic ? UINT32_MAX : 0);
  if (!is_monomorphic) solver_.refuse_contests(first_contest, givens_, group[0]->position);
  if (is_monomorphic || is_restricted(group)) {
    for (const Wanted& one : wanted) solver_.lift(one.predicate.type, level_, one.position);
    defer(solver_.solve(std::exchange(wanted, {}), givens_, level_, module_));
  }
  const bool has_equalities = generalise_over_equalities(group, wanted);
  if (!has_equalities) generalise(group, wanted);
  store_.set_scope(outer_scope);
  --level_;
  if (has_equalities) check_again(group);
  for (const Binding* binding : group) {
    for (const Entity* variable : binding->variables) {
      if (variable->has_declared_type()) continue;
      not_closed_.erase(variable);
      if (is_matcher(*binding)) continue;
      if (is_monomorphic ||
          outermost_variable(environment_.scheme_of(*variable), binding->position) != UINT32_MAX) {
        not_closed_[variable] = level_;
      }
    }
  }
}

// The least level of a variable that the scheme does not bind. Only MonoLocalBinds has a use for it.
uint32_t Inference::outermost_variable(const Scheme& scheme, Position position) {
  uint32_t level = UINT32_MAX;
  if (!mono_local_binds_) return level;
  const auto note = [&](const Type* variable) {
    if (variable->kind != Type::Kind::Bound) level = std::min(level, variable->level);
  };
  store_.for_each_variable(scheme.type, note, position);
  for (const Predicate& predicate : scheme.context) store_.for_each_variable(predicate.type, note, position);
  return level;
}

// The level of the outermost type variable that a pattern has bound, among those that are written.
uint32_t Inference::outermost_pattern_variable(const syntax::QualifiedType& written,
                                               std::vector<Name> hidden) const {
  uint32_t level = UINT32_MAX;
  if (bound_by_patterns_.empty()) return level;
  hidden.insert(hidden.end(), written.variables.begin(), written.variables.end());
  std::vector<const syntax::TypeExpr*> parts = written.context;
  parts.push_back(written.type);
  while (!parts.empty()) {
    const syntax::TypeExpr& part = *parts.back();
    parts.pop_back();
    parts.insert(parts.end(), part.items.begin(), part.items.end());
    if (part.qualified != nullptr)
      level = std::min(level, outermost_pattern_variable(*part.qualified, hidden));
    if (part.kind != syntax::TypeExpr::Kind::Var || std::ranges::count(hidden, part.name.name) > 0) continue;
    const auto named = std::find_if(type_variables_.rbegin(), type_variables_.rend(),
                                    [&](const auto& variable) { return variable.first == part.name.name; });
    if (named != type_variables_.rend() && bound_by_patterns_.contains(named->second))
      level = std::min(level, bound_by_patterns_.at(named->second));
  }
  return level;
}

Scheme Inference::noted(const syntax::QualifiedType& written, Scheme scheme) {
  outermost_use_ = std::min({outermost_use_, outermost_variable(scheme, written.type->position),
                             outermost_pattern_variable(written)});
  return scheme;
}

void Inference::open_variable(const Entity& variable) {
  Type*& type = open_[&variable].type;
  if (!variable.has_declared_type()) {
    type = hole();
    if (mono_local_binds_) not_closed_[&variable] = level_;
    environment_.set_scheme(variable, {.type = type});
    return;
  }
  const Scheme& scheme = environment_.scheme_of(variable);
  if (!scheme.context.empty()) {
    syntax::fail(variable.position, "`{}` is bound by a pattern, so its type cannot have a context",
                 variable.name);
  }
  type = store_.substitute(scheme.type, rigid_variables(scheme), variable.position);
}

void Inference::check_binding(const Binding& binding, Type* expected) {
  const size_t outer_variables = type_variables_.size();
  const bool outer_order = follows_ghc_order_;
  follows_ghc_order_ |= mono_local_binds_ && binding.has_pattern_signature;
  if (!binding.is_simple()) check_lazy_pattern(*binding.pattern, expected);
  check_function(binding.clauses, expected, binding.position);
  follows_ghc_order_ = outer_order;
  type_variables_.resize(outer_variables);
}

// The monomorphism restriction.
bool Inference::is_restricted(const std::vector<Binding*>& group) const {
  return !module_.extensions.has(syntax::Extension::NoMonomorphismRestriction) &&
         !std::ranges::all_of(group, &Binding::is_function);
}

// Gives the group's variables their schemes, if any needs an equality. Nothing of `wanted` is solved then.
bool Inference::generalise_over_equalities(const std::vector<Binding*>& group,
                                           const std::vector<Wanted>& wanted) {
  const auto is_equality = [&](const Wanted& one) { return solver_.is_equality(one.predicate); };
  if (std::ranges::none_of(wanted, is_equality)) return false;
  lift_outer_equalities(wanted);
  std::vector<Type*> types;
  for (const Binding* binding : group) {
    for (const Entity* variable : binding->variables) types.push_back(open_.at(variable).type);
  }
  const Position position = group[0]->position;
  const std::vector<Wanted> connected = connected_to(store_, types, wanted, level_, position);
  if (std::ranges::none_of(connected, is_equality)) {
    for (const Wanted& one : wanted) {
      if (is_equality(one)) solver_.lift(one.predicate.type, level_, one.position);
    }
    return false;
  }
  Quantifier quantifier(store_, level_);
  std::vector<Predicate> context = solver_.minimal_context(connected);
  for (Type*& type : types) type = quantifier.quantify(type, position);
  for (Predicate& predicate : context) predicate.type = quantifier.quantify(predicate.type, position);
  for (size_t i = 0; i < group.size(); ++i) {
    if (!group[i]->is_simple() || is_matcher(*group[i]))
      syntax::unsupported(group[i]->position,
                          "a pattern whose inferred type needs an equality; add a signature");
    open_.erase(group[i]->variables[0]);
    environment_.set_scheme(*group[i]->variables[0],
                            {.variables = quantifier.variables(), .context = context, .type = types[i]});
  }
  return true;
}

// All the bindings of a group get the same variables and context, and pass their dictionaries on to each
// other.
void Inference::generalise(const std::vector<Binding*>& group, const std::vector<Wanted>& wanted) {
  const Position position = group[0]->position;
  std::vector<Predicate> context;
  EvidenceList parameters;
  if (!wanted.empty()) {
    std::vector<Type*> types;
    for (const Binding* binding : group) {
      for (const Entity* variable : binding->variables) types.push_back(open_.at(variable).type);
    }
    std::vector<Wanted> of_classes = wanted;
    std::erase_if(of_classes, [&](const Wanted& one) { return solver_.is_equality(one.predicate); });
    context = solver_.minimal_context(connected_to(store_, types, of_classes, level_, position));
    std::vector<Given> givens = solver_.assume(context, parameters, position);
    givens.insert(givens.end(), givens_.begin(), givens_.end());
    defer(solver_.solve(wanted, givens, level_, module_));
    for (const Binding* binding : group) {
      if (parameters.empty()) break;
      out_.binding_parameters[binding] = parameters;
      for (const Entity* variable : binding->variables) {
        if (variable->has_declared_type()) supply_context(*variable, context);
      }
    }
  }

  absl::flat_hash_map<const Entity*, std::vector<Predicate>> contexts;
  const bool has_partners = group.size() > 1 || group[0]->variables.size() > 1;
  for (const Binding* binding : group) {
    for (const Entity* variable : binding->variables) {
      contexts[variable] = level_ == 1 && has_partners
                               ? with_own_defaults(context, open_.at(variable).type, position)
                               : context;
    }
  }

  // Solving unifies, so nothing may be copied into a scheme before it has ended.
  Quantifier quantifier(store_, level_);
  std::vector<std::pair<const Entity*, OpenVariable>> variables;
  for (const Binding* binding : group) {
    for (const Entity* variable : binding->variables) {
      OpenVariable open = std::move(open_.extract(variable).mapped());
      open.type = quantifier.quantify(open.type, binding->position);
      if (!variable->has_declared_type()) variables.emplace_back(variable, std::move(open));
    }
  }
  for (const auto& [variable, open] : variables) {
    for (Predicate& predicate : contexts.at(variable))
      predicate.type = quantifier.quantify(predicate.type, position);
  }

  for (const auto& [variable, open] : variables) {
    environment_.set_scheme(
        *variable,
        {.variables = quantifier.variables(), .context = contexts.at(variable), .type = open.type});
    if (variable->builder != nullptr)
      environment_.set_scheme(*variable->builder, builder_scheme(environment_, *variable->builder));
    if (parameters.empty()) continue;
    for (const syntax::Expr* use : open.uses) {
      EvidenceList& arguments = out_.arguments[use];
      arguments.insert(arguments.begin(), parameters.begin(), parameters.end());
    }
  }
}

// The group's context for one of its variables. What that one's type does not lead to is defaulted by the
// rules of this module, and not of the one that uses it. If that fails, each use does.
std::vector<Predicate> Inference::with_own_defaults(std::vector<Predicate> context, Type* type,
                                                    Position position) {
  std::vector<Wanted> all;
  all.reserve(context.size());
  for (const Predicate& predicate : context) all.push_back({predicate, nullptr, position});
  const std::vector<Wanted> connected = connected_to(store_, {type}, all, level_, position);
  absl::flat_hash_map<const Type*, Type*> copies;
  const auto copy = [&](Type* part) { return copies.try_emplace(part, fresh()).first->second; };
  std::vector<Predicate> defaulted = context;
  std::vector<Wanted> wanted;
  for (Predicate& predicate : defaulted) {
    const auto is_it = [&](const Wanted& one) { return one.predicate.type == predicate.type; };
    if (std::ranges::any_of(connected, is_it)) continue;
    bool is_own = true;
    store_.for_each_variable(
        predicate.type,
        [&](const Type* part) { is_own &= part->kind == Type::Kind::Unknown && part->level >= level_; },
        position);
    if (!is_own) return context;
    predicate.type = store_.map_variables(predicate.type, copy, position);
    wanted.push_back(solver_.want(predicate, position, module_));
  }
  try {
    solver_.solve(wanted, {}, 0, module_);
  } catch (const Error&) {
    return context;
  }
  return defaulted;
}

// A pattern's variable that has a signature takes no dictionaries. So it gets those of its binding by
// defaulting, at any types that agree with that signature: its variables are rigid, and stay.
void Inference::supply_context(const Entity& variable, const std::vector<Predicate>& context) {
  absl::flat_hash_map<const Type*, Type*> copies;
  const auto copy = [&](Type* part) {
    if (part->kind != Type::Kind::Unknown || part->level < level_) return part;
    Type*& entry = copies[part];
    return entry != nullptr ? entry : entry = fresh();
  };
  std::vector<Wanted> wanted;
  for (Predicate predicate : context) {
    predicate.type = store_.map_variables(predicate.type, copy, variable.position);
    out_.supplied[&variable].push_back(
        wanted.emplace_back(solver_.want(predicate, variable.position, module_)).evidence);
  }
  defer(solver_.solve(wanted, givens_, level_, module_));
}

}  // namespace lazuli::types
