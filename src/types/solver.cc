#include "types/solver.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <functional>

#include "types/printer.h"

namespace lazuli::types {

using syntax::fail;

namespace {

// Whether the class lets its variable be defaulted.
bool is_standard(const Entity& type_class) {
  constexpr auto kStandard = std::to_array<std::string_view>(
      {"Eq", "Ord", "Enum", "Ix", "Bounded", "Show", "Read", "Num", "Real", "Integral", "Fractional",
       "Floating", "RealFrac", "RealFloat", "Semigroup", "Monoid"});
  return type_class.module->file->is_library() && std::ranges::count(kStandard, type_class.name.text()) > 0;
}

[[noreturn]] void refuse_not_given(const Wanted& wanted) {
  fail(wanted.position, "this needs `{}`, which the declared context does not give; add it to the context",
       Printer().show(wanted.predicate));
}

[[noreturn]] void refuse_ambiguous(const Wanted& wanted) {
  if (wanted.predicate.type_class->name.text() == "~")
    fail(wanted.position, "ambiguous type: nothing settles `{}`; add a type signature",
         Printer().show(wanted.predicate));
  fail(wanted.position, "ambiguous type: nothing says which instance `{}` is meant; add a type annotation",
       Printer().show(wanted.predicate));
}

}  // namespace

Wanted Solver::want(Predicate predicate, Position position, const syntax::Module& module) {
  return {predicate, &evidence_.emplace_back(Evidence{.type_class = predicate.type_class}), position,
          &module};
}

const Evidence* Solver::converted(const Evidence* evidence, EvidenceList equalities) {
  if (equalities.empty()) return evidence;
  equalities.insert(equalities.begin(), evidence);
  return &evidence_.emplace_back(Evidence{
      .kind = Evidence::Kind::Converted, .type_class = evidence->type_class, .parts = std::move(equalities)});
}

const Evidence* Solver::passed(const Evidence* evidence, const syntax::Expr& use,
                               const syntax::Module& module) {
  if (evidence->type_class != stack_ || use.entity == nullptr || module.file->is_library()) return evidence;
  // GHC counts neither a field nor a pattern synonym's match as a call.
  if (use.entity->kind == Entity::Kind::Field || use.entity->builder != nullptr) return evidence;
  return &evidence_.emplace_back(Evidence{.kind = Evidence::Kind::Call,
                                          .type_class = stack_,
                                          .parts = {evidence},
                                          .call = &use,
                                          .caller = &module});
}

Predicate Solver::equality(Type* left, Type* right) {
  return {equality_, store_.apply(store_.predicate(equality_, left).type, right)};
}

void Solver::solve_equality(const Wanted& wanted, std::vector<Wanted>& out) {
  const std::vector<Type*> sides = spine_of(wanted.predicate.type).arguments;
  TypeStore::Needs open;
  if (store_.unify(sides[0], sides[1], wanted.position, &open) != TypeStore::Outcome::Unified) {
    Printer printer;
    const std::string left = printer.show(sides[0]);
    fail(wanted.position, "type mismatch: this needs `{}` to be `{}`", left, printer.show(sides[1]));
  }
  if (open.size() != 1 || !store_.equal(open[0].first, sides[0], wanted.position)) ++improvements_;
  for (const auto& [left, right] : open)
    out.push_back(want(equality(left, right), wanted.position, *wanted.module));
  wanted.evidence->kind = Evidence::Kind::Instance;
  wanted.evidence->instance = instances_.candidates(wanted.predicate, *wanted.module)[0];
}

Wanted Solver::want_part(const Wanted& whole, Predicate part) {
  Wanted result = want(part, whole.position, *whole.module);
  result.left_behind = whole.left_behind;
  whole.evidence->parts.push_back(result.evidence);
  return result;
}

std::vector<Given> Solver::assume(const std::vector<Predicate>& context, EvidenceList& parameters,
                                  Position position, size_t size_limit) {
  std::vector<Given> givens;
  for (const Predicate& predicate : context) {
    Evidence& parameter = evidence_.emplace_back(Evidence{.type_class = predicate.type_class});
    parameter.parameter = parameters.emplace_back(&parameter);
    givens.push_back({predicate, &parameter});
  }
  for (size_t next = 0; next < givens.size(); ++next) {
    const Given given = givens[next];
    if (store_.size_of(given.predicate.type, position) >= size_limit) continue;
    const std::vector<Predicate> superclasses = environment_.superclasses(given.predicate, position);
    for (uint32_t i = 0; i < superclasses.size(); ++i) {
      if (find(givens, superclasses[i], position) != nullptr) continue;
      givens.push_back(
          {superclasses[i], &evidence_.emplace_back(Evidence{.kind = Evidence::Kind::Superclass,
                                                             .index = i,
                                                             .type_class = superclasses[i].type_class,
                                                             .parts = {given.evidence}})});
    }
  }
  return givens;
}

const Given* Solver::find(const std::vector<Given>& givens, Predicate predicate, Position position) {
  const auto found = std::ranges::find_if(givens, [&](const Given& given) {
    return given.predicate.type_class == predicate.type_class &&
           store_.equal(given.predicate.type, predicate.type, position);
  });
  return found == givens.end() ? nullptr : &*found;
}

const Given* Solver::given_for(const Wanted& wanted, const std::vector<Given>& givens) {
  if (instances_.may_be_incoherent(*wanted.predicate.type_class)) return outermost_given(wanted, givens);
  const Given* inner =
      wanted.left_behind != nullptr ? find(*wanted.left_behind, wanted.predicate, wanted.position) : nullptr;
  return inner != nullptr ? inner : find(givens, wanted.predicate, wanted.position);
}

bool Solver::waits_for_outside(const Wanted& wanted, uint32_t level) {
  bool has_outer = false;
  bool has_own = false;
  const auto note = [&](const Type* variable) {
    if (variable->kind == Type::Kind::Unknown) (variable->level < level ? has_outer : has_own) = true;
  };
  store_.for_each_variable(wanted.predicate.type, note, wanted.position);
  return has_outer && !has_own;
}

std::vector<Wanted> Solver::reduce(std::vector<Wanted> wanted, const std::vector<Given>& givens,
                                   uint32_t level) {
  level_ = level;
  return reduce(std::move(wanted), givens, Care::WaitForGivens);
}

std::vector<Wanted> Solver::reduce(std::vector<Wanted> wanted, const std::vector<Given>& givens, Care care) {
  for (bool again = true; again;) {
    const size_t improvements = improvements_;
    std::vector<Wanted> reduced;
    for (const Wanted& one : wanted) {
      store_.refuse_if_large(one.predicate.type, one.position);
      reduce(one, givens, care, 0, reduced);
    }
    wanted = std::move(reduced);
    improve_each_other(wanted);
    again = improvements_ != improvements;
  }
  return wanted;
}

void Solver::reduce(Wanted wanted, const std::vector<Given>& givens, Care care, size_t depth,
                    std::vector<Wanted>& out) {
  wanted.predicate.type = store_.families().reduce(wanted.predicate.type, wanted.position);
  const auto& [predicate, evidence, position, module, left_behind] = wanted;
  if (depth > kMaxInstanceDepth)
    fail(position, "the search for an instance `{}` does not end", predicate.type_class->name);
  if (is_equality(predicate)) return solve_equality(wanted, out);
  goals_.resize(depth);
  if (const std::vector<Wanted> implied = with_dependencies(wanted);
      !implied.empty() && given_for(wanted, givens) == nullptr) {
    for (const Wanted& one : implied) {
      if (left_behind != nullptr) improve(one, *left_behind);
      improve(one, givens);
    }
  }
  note_contests(wanted, left_behind != nullptr ? *left_behind : givens);
  if (const Given* given = given_for(wanted, givens)) {
    if (depth > 0) note_proof(wanted, parts_by_given_, by_instance_);
    *evidence = *given->evidence;
    return;
  }
  if (leads_back(wanted)) return;
  goals_.push_back(wanted);
  if (predicate.type_class == coercible_) return reduce_coercion(wanted, givens, care, depth, out);
  const auto may_be_it = [&](const Given& given) {
    return store_.match(given.predicate.type, predicate.type, {}, position) != TypeStore::Match::No;
  };
  const bool may_be_given = std::ranges::any_of(givens, may_be_it);
  Instances::Choice choice = instances_.choose(predicate, position, *module);
  if (predicate.type_class == located_) choice = {&instances_.site(*located_, position)};
  if (choice.instance == nullptr && !choice.is_open && !may_be_given) refuse_if_hopeless(wanted);
  const bool may_be_left_behind = left_behind != nullptr && std::ranges::any_of(*left_behind, may_be_it);
  const bool may_change = choice.is_hasty || may_be_given || may_be_left_behind;
  if (choice.instance == nullptr || (may_be_given && care == Care::WaitForGivens) ||
      (may_change && waits_for_outside(wanted, level_)))
    return out.push_back(wanted);

  if (choice.has_rivals) refuse_if_late(wanted);
  note_proof(wanted, by_instance_, parts_by_given_);
  evidence->kind = Evidence::Kind::Instance;
  evidence->instance = choice.instance;
  // An instance may have had the equalities among its superclasses from a context that leads back to it.
  for (const Wanted& implied : with_dependencies(wanted)) {
    if (is_equality(implied.predicate)) solve_equality(want(implied.predicate, position, *module), out);
  }
  for (const Predicate& needed : choice.instance->head.context) {
    reduce(want_part(wanted, store_.substitute(needed, complete(choice.variables), position)), givens, care,
           depth + 1, out);
  }
}

// With a variable at the head of an argument, it may yet become part of a context.
void Solver::refuse_if_hopeless(const Wanted& wanted) {
  const std::vector<Type*> arguments = spine_of(wanted.predicate.type).arguments;
  if (std::ranges::any_of(arguments, [](Type* type) { return spine_of(type).head->constructor == nullptr; }))
    return;
  fail(wanted.position, "there is no instance `{}`{}", Printer().show(wanted.predicate),
       std::ranges::any_of(arguments, [&](Type* type) { return store_.is_function(type); })
           ? "; perhaps a function has too few or too many arguments"
           : "");
}

// Gives each variable of an instance that its head does not mention a type to be found.
std::vector<Type*>& Solver::complete(std::vector<Type*>& variables) {
  for (Type*& variable : variables) {
    if (variable == nullptr) variable = store_.unknown(UINT32_MAX - 1);
  }
  return variables;
}

// A goal that is needed for its own proof is given the dictionary that is being made. That is sound for
// methods, which at worst loop. No class that vouches for a representation is proved so.
bool Solver::leads_back(const Wanted& wanted) {
  const auto goal = std::ranges::find_if(goals_, [&](const Wanted& earlier) {
    return earlier.predicate.type_class == wanted.predicate.type_class &&
           store_.equal(earlier.predicate.type, wanted.predicate.type, wanted.position);
  });
  if (goal == goals_.end() || environment_.vouches_for_representation(*wanted.predicate.type_class))
    return false;
  goal->evidence->is_cyclic = true;
  wanted.evidence->kind = Evidence::Kind::Again;
  wanted.evidence->parameter = goal->evidence;
  return true;
}

// Those of the predicate and of all its superclasses that lead to a functional dependency.
std::vector<Wanted> Solver::with_dependencies(const Wanted& wanted) {
  std::vector<Wanted> found;
  const auto add = [&](Predicate predicate) {
    const auto is_same = [&](const Wanted& known) {
      return store_.equal(known.predicate.type, predicate.type, wanted.position);
    };
    if (!environment_.has_dependencies(*predicate.type_class) || std::ranges::any_of(found, is_same)) return;
    found.push_back({predicate, nullptr, wanted.position, wanted.module});
  };
  add(wanted.predicate);
  for (size_t next = 0; next < found.size(); ++next) {
    std::ranges::for_each(environment_.superclasses(found[next].predicate, wanted.position), add);
  }
  return found;
}

void Solver::improve(const Wanted& wanted, const std::vector<Given>& givens) {
  for (const Given& given : givens) {
    if (given.predicate.type_class == wanted.predicate.type_class) improve(wanted, given.predicate.type, 0);
  }
  for (const Instance* instance : instances_.candidates(wanted.predicate, *wanted.module)) {
    improve(wanted, instance->head.type, instance->head.variables.size());
  }
}

void Solver::improve_each_other(const std::vector<Wanted>& wanted) {
  std::vector<Given> distinct;
  for (const Wanted& whole : wanted) {
    for (const Wanted& one : with_dependencies(whole)) {
      for (const Given& other : distinct) {
        if (other.predicate.type_class == one.predicate.type_class) improve(one, other.predicate.type, 0);
      }
      if (find(distinct, one.predicate, one.position) == nullptr) distinct.push_back({one.predicate});
    }
  }
}

// `other` is a predicate of the same class that holds, for all types in place of its Bound variables.
void Solver::improve(const Wanted& wanted, Type* other, size_t other_variables) {
  const std::vector<Type*> ours = spine_of(wanted.predicate.type).arguments;
  const std::vector<Type*> theirs = spine_of(other).arguments;
  for (const syntax::Dependency& dependency : wanted.predicate.type_class->declaration->dependencies) {
    std::vector<Type*> variables(other_variables);
    const auto agrees = [&](size_t i) {
      return store_.match(theirs[i], ours[i], variables, wanted.position) == TypeStore::Match::Yes;
    };
    if (!std::ranges::all_of(dependency.from, agrees) || std::ranges::all_of(dependency.to, agrees)) continue;
    TypeStore::Needs open;  // A dependency only suggests types, so nothing rests on these.
    for (const size_t i : dependency.to) {
      Type* determined = store_.substitute(theirs[i], complete(variables), wanted.position);
      const uint32_t scope = store_.set_scope(UINT32_MAX);  // Whatever a dependency finds is found late.
      const TypeStore::Outcome outcome = store_.unify(ours[i], determined, wanted.position, &open);
      store_.set_scope(scope);
      if (outcome == TypeStore::Outcome::Unified) continue;
      Printer printer;
      const std::string needed = printer.show(wanted.predicate);
      fail(wanted.position,
           "type mismatch: this needs `{}`, but the class's dependency says that `{}` is `{}`", needed,
           printer.show(ours[i]), printer.show(determined));
    }
    if (open.empty()) ++improvements_;
  }
}

void Solver::lift(Type* type, uint32_t level, Position position) {
  const auto lift_one = [&](Type* variable) {
    if (variable->kind == Type::Kind::Unknown) variable->level = std::min(variable->level, level - 1);
  };
  store_.for_each_variable(type, lift_one, position);
}

void Solver::lift_determined(const std::vector<Wanted>& wanted, uint32_t level) {
  std::vector<Wanted> dependent;
  for (const Wanted& one : wanted) std::ranges::copy(with_dependencies(one), std::back_inserter(dependent));
  for (bool again = level > 0; std::exchange(again, false);) {
    for (const Wanted& one : dependent) {
      const std::vector<Type*> arguments = spine_of(one.predicate.type).arguments;
      for (const syntax::Dependency& dependency : one.predicate.type_class->declaration->dependencies) {
        bool is_outer = true;
        const auto note = [&](const Type* variable) { is_outer &= variable->level < level; };
        for (const size_t i : dependency.from) store_.for_each_variable(arguments[i], note, one.position);
        const auto lift = [&](Type* variable) {
          if (!is_outer || variable->kind != Type::Kind::Unknown || variable->level < level) return;
          variable->level = level - 1;
          again = true;
        };
        for (const size_t i : dependency.to) store_.for_each_variable(arguments[i], lift, one.position);
      }
    }
  }
}

std::vector<Predicate> Solver::minimal_context(const std::vector<Wanted>& wanted) {
  std::vector<Predicate> context;
  for (const Wanted& one : wanted) {
    const auto implies = [&](const Predicate& stronger, const Predicate& weaker) {
      return environment_.implies(stronger, weaker, one.position);
    };
    if (std::ranges::any_of(context, [&](const Predicate& kept) { return implies(kept, one.predicate); }))
      continue;
    std::erase_if(context, [&](const Predicate& kept) { return implies(one.predicate, kept); });
    context.push_back(one.predicate);
  }
  return context;
}

std::vector<Wanted> Solver::solve(const std::vector<Wanted>& wanted, const std::vector<Given>& givens,
                                  uint32_t level, const syntax::Module& module) {
  std::vector<Wanted> deferred;
  std::vector<Wanted> ambiguous;
  std::vector<Wanted> left = reduce(wanted, givens, level);
  lift_determined(left, level);
  const auto is_own = [&](const Wanted& one) {
    bool found = false;
    store_.for_each_variable(
        one.predicate.type, [&](const Type* variable) { found |= variable->level >= level; }, one.position);
    return found || level == 0;
  };
  std::ranges::remove_copy_if(left, std::back_inserter(deferred), is_own);
  std::erase_if(left, std::not_fn(is_own));
  for (const Wanted& one : reduce(std::move(left), givens, Care::UseInstances)) {
    bool has_unknown = false;
    bool has_rigid = false;
    const auto note = [&](const Type* variable) {
      if (variable->level >= level) (variable->kind == Type::Kind::Rigid ? has_rigid : has_unknown) = true;
    };
    store_.for_each_variable(one.predicate.type, note, one.position);
    if (has_rigid && !has_unknown && !waits_for_outside(one, level)) refuse_not_given(one);
    (has_unknown ? ambiguous : deferred).push_back(one);
  }
  // What no default settles may yet be settled by an outer Unknown, which its own then wait for.
  const std::vector<Wanted> stuck = apply_defaults(std::move(ambiguous), givens, module);
  for (const Wanted& one : stuck) {
    bool has_outer = false;
    const auto note = [&](const Type* variable) {
      has_outer |= variable->kind == Type::Kind::Unknown && variable->level < level;
    };
    store_.for_each_variable(one.predicate.type, note, one.position);
    if (!has_outer) refuse_ambiguous(one);
    lift(deferred.emplace_back(one).predicate.type, level, one.position);
  }
  if (level <= 1 && deferred.empty()) forget_choices();
  if (!deferred.empty() && !givens.empty()) {
    const std::vector<Given>& kept = left_behind_.emplace_back(givens);
    for (Wanted& one : deferred) {
      if (one.left_behind == nullptr) one.left_behind = &kept;
    }
  }
  return deferred;
}

// Only the predicates on a lone variable decide its default. Gives the others, if they do not then hold.
std::vector<Wanted> Solver::apply_defaults(std::vector<Wanted> ambiguous, const std::vector<Given>& givens,
                                           const syntax::Module& module) {
  const auto lone_variable = [](const Wanted& one) {
    Type* type = one.predicate.type;
    const bool is_unary = type->kind == Type::Kind::App && type->function->kind == Type::Kind::Con;
    return is_unary && follow(type->argument)->kind == Type::Kind::Unknown ? follow(type->argument) : nullptr;
  };
  level_ = 0;  // Nothing is deferred from here.
  while (!ambiguous.empty()) {
    absl::flat_hash_map<const Type*, std::vector<const Wanted*>> by_unknown;
    for (const Wanted& one : ambiguous) by_unknown[lone_variable(one)].push_back(&one);
    if (by_unknown.size() == 1 && by_unknown.contains(nullptr)) break;
    for (const Wanted& one : ambiguous) {
      if (Type* type = lone_variable(one)) type->link = default_for(by_unknown.at(type), module);
    }
    ambiguous = reduce(std::move(ambiguous), givens, Care::UseInstances);
  }
  return ambiguous;
}

Type* Solver::default_for(const std::vector<const Wanted*>& wanted, const syntax::Module& module) {
  const Predicate numeric =
      store_.predicate(environment_.modules().builtin_type("Num"), wanted[0]->predicate.type->argument);
  bool is_numeric = false;
  for (const Wanted* one : wanted) {
    const Entity& type_class = *one->predicate.type_class;
    const bool is_string = module.extensions.has(syntax::Extension::OverloadedStrings) &&
                           &type_class == environment_.modules().builtin_value("fromString")->parent;
    if (!is_standard(type_class) && !is_string) refuse_ambiguous(*one);
    is_numeric = is_numeric || is_string || environment_.implies(one->predicate, numeric, one->position);
  }
  if (!is_numeric) refuse_ambiguous(*wanted[0]);
  for (Type* candidate : default_types(module)) {
    const auto has_instance = [&](const Wanted* one) {
      return instances_.choose(store_.predicate(one->predicate.type_class, candidate), one->position, module)
                 .instance != nullptr;
    };
    if (std::ranges::all_of(wanted, has_instance)) return candidate;
  }
  std::vector<Wanted> all;
  all.reserve(wanted.size());
  for (const Wanted* one : wanted) all.push_back(*one);
  std::string classes;
  for (const Predicate& predicate : minimal_context(all)) {
    classes += fmt::format("{}`{}`", classes.empty() ? "" : " and ", predicate.type_class->name);
  }
  fail(wanted[0]->position, "ambiguous type: no default type is in {}; add a type annotation or a conversion",
       classes);
}

std::vector<Type*> Solver::default_types(const syntax::Module& module) {
  syntax::ModuleSet& modules = environment_.modules();
  if (!module.default_types) {
    const auto builtin = [&](std::string_view name) {
      return store_.constructor(modules.builtin_type(name));
    };
    std::vector<Type*> standard = {builtin("Integer"), builtin("Double")};
    if (module.extensions.has(syntax::Extension::OverloadedStrings))
      standard.push_back(store_.apply(builtin("[]"), builtin("Char")));
    return standard;
  }
  std::vector<Type*> types;
  for (const syntax::TypeExpr* type : *module.default_types) {
    environment_.convert({.has_forall = true, .type = type}, module,
                         {});  // Refuses a variable, or another kind.
    types.push_back(environment_.convert(*type, module, {}).type);
  }
  return types;
}

}  // namespace lazuli::types
