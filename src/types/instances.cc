#include "types/instances.h"

#include <algorithm>

#include "types/derive.h"
#include "types/equations.h"
#include "types/printer.h"

namespace lazuli::types {

using syntax::fail;
using Match = TypeStore::Match;
using Source = Instance::Source;

namespace {

// Null if the class has no parameters.
Type* last_head(Type* predicate) {
  return predicate->kind == Type::Kind::App ? spine_of(predicate->argument).head : nullptr;
}

// Such as `a` or `f a b`. GHC infers a context on no other type.
bool is_of_distinct_variables(Type* type) {
  absl::flat_hash_set<uint32_t> seen;
  for (std::vector<Type*> parts = {type}; !parts.empty();) {
    const Type* part = parts.back();
    parts.pop_back();
    if (part->kind == Type::Kind::App) {
      parts.insert(parts.end(), {part->function, part->argument});
    } else if (part->kind != Type::Kind::Bound || !seen.insert(part->index).second) {
      return false;
    }
  }
  return true;
}

[[noreturn]] void refuse_derivation(const Instance& instance, std::string_view reason) {
  fail(instance.position, "cannot derive `{}` for `{}`: {}", instance.type_class->name, instance.type_name(),
       reason);
}

// Derived code takes a type apart, so it is held to what the module could have written.
bool sees_constructors(const Instance& instance) {
  return std::ranges::all_of(instance.type->members, [&](const Entity* constructor) {
    return instance.module->scope.has_under_any_name(constructor) ||
           instance.module->scope.has({.name = constructor->name}, constructor);
  });
}

void require_constructors(const Instance& instance) {
  if (instance.type->kind == Entity::Kind::Constructor) refuse_derivation(instance, "it is not a data type");
  if (!sees_constructors(instance)) refuse_derivation(instance, "its constructors are not all in scope");
}

// GHC's methods for these need a module or a feature that is left out.
bool hides_its_methods(const Entity& type_class) {
  const std::string_view name = type_class.name.text();
  return type_class.module->file->is_library() &&
         (name == "Uniform" || name == "UniformRange" || name == "Unbox" || name == "InThread");
}

KindGuard::Fit fit_of_kinds(const Instances::Choice& choice, Predicate predicate,
                            const syntax::ModuleSet& modules) {
  const Instance& instance = *choice.instance;
  KindGuard::Clause clause{.module = instance.module, .pattern = instance.head.type};
  for (const Predicate& needed : instance.head.context) clause.context.push_back(needed.type);
  if (const syntax::InstanceDecl* const decl = instance.declaration) {
    clause.annotated = decl->annotated;
    clause.written = decl->head->context;
    clause.written.push_back(decl->head->type);
  }
  return KindGuard(clause, modules).fit(predicate.type, choice.variables);
}

}  // namespace

// The context of a `deriving` clause is the least that gives its methods what they need.
Instances::Instances(Environment& environment) : environment_(environment), store_(environment.store()) {
  for (const syntax::Module* module : environment.modules().modules()) add_equations(*module, environment);
  std::deque<Instance*> unsettled;
  for (syntax::Module* module : environment.modules().modules()) {
    absl::flat_hash_set<const syntax::Module*>& seen = seen_[module];
    if (!module->file->is_library()) seen.insert(module);
    for (const syntax::Import& import : module->imports) {
      if (import.is_source && !seen_.contains(import.module)) promised_.insert(import.module);
      if (!seen.contains(import.module) && seen_.contains(import.module))
        seen.insert(seen_.at(import.module).begin(), seen_.at(import.module).end());
    }
    for (const syntax::InstanceDecl* decl : module->instances)
      add_equations(add_declared(*decl, *module), decl->equations, environment);
    for (const syntax::TypeDecl* decl : module->types) {
      for (const syntax::DerivedClass& derived : decl->derived) {
        Instance& added = add(derived_instance(derived, *decl->entity));
        choose_source(added, derived.derivation);
        add_equations(added, {}, environment);
        unsettled.push_back(&added);
      }
    }
  }
  for (const Instance& instance : instances_) check_key(instance);
  for (; !unsettled.empty(); unsettled.pop_front()) {
    if (!grow_context(*unsettled.front())) continue;
    std::ranges::copy(std::exchange(readers_[unsettled.front()], {}), std::back_inserter(unsettled));
  }
  find_incoherent_classes();
}

void Instances::find_incoherent_classes() {
  const auto is_incoherent = [&](const Predicate& needed) { return may_be_incoherent(*needed.type_class); };
  for (bool again = std::ranges::any_of(instances_, &Instance::is_incoherent); std::exchange(again, false);) {
    for (const Instance& instance : instances_) {
      if (instance.is_incoherent || std::ranges::any_of(instance.head.context, is_incoherent) ||
          std::ranges::any_of(environment_.superclasses(instance.predicate(), instance.position),
                              is_incoherent))
        again |= incoherent_.insert(instance.type_class).second;
    }
  }
}

bool Instances::is_seen(const Instance& instance, const syntax::Module& module) const {
  return instance.module->file->is_library() || seen_.at(&module).contains(instance.module);
}

std::vector<const Instance*> Instances::candidates(Predicate predicate, const syntax::Module& module) const {
  std::vector<const Instance*> found;
  const auto is_visible = [&](const Instance* instance) { return is_seen(*instance, module); };
  const auto take = [&](const auto& table, const auto& key) {
    if (const auto entry = table.find(key); entry != table.end()) {
      std::ranges::copy_if(entry->second, std::back_inserter(found), is_visible);
    }
  };
  const Type* head = last_head(predicate.type);
  if (head != nullptr && (head->kind == Type::Kind::Unknown || head->kind == Type::Kind::Family)) {
    take(by_class_, predicate.type_class);
    return found;
  }
  if (head != nullptr && head->constructor != nullptr)
    take(by_type_, std::pair(predicate.type_class, head->constructor));
  take(by_type_, std::pair<const Entity*, const Entity*>(predicate.type_class, nullptr));
  return found;
}

Instances::Choice Instances::choose(Predicate predicate, Position position,
                                    const syntax::Module& module) const {
  const Type* head = last_head(predicate.type);
  if (head != nullptr && head->kind == Type::Kind::Unknown &&
      !by_type_.contains(std::pair<const Entity*, const Entity*>(predicate.type_class, nullptr))) {
    return {.is_open = true};
  }
  Choice best;
  std::vector<const Instance*> matching;
  bool may_match = false;
  bool must_wait = false;
  for (const Instance* instance : candidates(predicate, module)) {
    std::vector<Type*> variables(instance->head.variables.size());
    const Match match = store_.match(instance->head.type, predicate.type, variables, position);
    may_match |= match == Match::Perhaps;
    must_wait |= match == Match::Perhaps && !instance->is_incoherent;
    if (match != Match::Yes) continue;
    matching.push_back(instance);
    if (best.instance == nullptr || is_as_specific(*instance, *best.instance) ||
        (best.instance->is_incoherent && !is_as_specific(*best.instance, *instance)))
      best = {instance, std::move(variables)};
  }
  if (best.instance == nullptr ? may_match : must_wait && !best.instance->is_incoherent)
    return {.is_open = true};
  refuse_promised_rivals(predicate, position, module);
  best.is_hasty = may_match;
  best.has_rivals = matching.size() > 1;
  const KindGuard::Fit fit =
      best.has_rivals ? fit_of_kinds(best, predicate, environment_.modules()) : KindGuard::Fit::Sure;
  if (fit == KindGuard::Fit::Undecided) return {.is_open = true};
  if (fit == KindGuard::Fit::Doubtful) {
    syntax::unsupported(
        position,
        "a choice between overlapping instances that may depend on a promoted kind, or on one with "
        "arrows; write instances that do not overlap");
  }
  if (best.instance != nullptr) refuse_rivals_by_families(predicate, matching, position, module);
  for (const Instance* other : matching) {
    if (other == best.instance || other->is_incoherent || is_as_specific(*best.instance, *other)) continue;
    fail(position, "the instances at {} and at {} both give `{}`", to_text(best.instance->position),
         to_text(other->position), Printer().show(predicate));
  }
  return best;
}

// A family may give more than is known here, and then one that does not match now could be GHC's choice.
void Instances::refuse_rivals_by_families(Predicate predicate, const std::vector<const Instance*>& matching,
                                          Position position, const syntax::Module& module) const {
  if (!store_.families().may_know_less(predicate.type, position)) return;
  for (const Instance* other : by_class_.at(predicate.type_class)) {
    const auto is_narrower = [&](const Instance* match) { return is_as_specific(*other, *match); };
    if (!is_seen(*other, module) || other->is_incoherent || std::ranges::count(matching, other) > 0 ||
        !std::ranges::any_of(matching, is_narrower) ||
        !Families::may_meet(other->head.type, predicate.type, position))
      continue;
    syntax::unsupported(
        position, fmt::format("a choice between overlapping instances for `{}` that may depend on what a "
                              "type family gives; add that constraint to the context",
                              Printer().show(predicate)));
  }
}

// GHC would choose such a one if the module's .hs-boot file had it, which is not read.
void Instances::refuse_promised_rivals(Predicate predicate, Position position,
                                       const syntax::Module& module) const {
  const auto all = by_class_.find(predicate.type_class);
  if (promised_.empty() || all == by_class_.end() || module.file->is_library()) return;
  for (const Instance* instance : all->second) {
    if (!promised_.contains(instance->module) || seen_.at(&module).contains(instance->module)) continue;
    std::vector<Type*> variables(instance->head.variables.size());
    if (store_.match(instance->head.type, predicate.type, variables, position) == Match::Yes)
      syntax::unsupported(position,
                          "a choice between overlapping instances, one of which is behind `{-# SOURCE #-}`");
  }
}

bool Instances::is_as_specific(const Instance& instance, const Instance& other) const {
  std::vector<Type*> variables(other.head.variables.size());
  return store_.match(other.head.type, instance.head.type, variables, instance.position) == Match::Yes;
}

const Instance& Instances::site(const Entity& located, Position position) {
  const bool is_library = position.file->is_library();
  if (is_library && library_site_ != nullptr) return *library_site_;
  const Instance& added = sites_.emplace_back(Instance{.source = Source::Site,
                                                       .type_class = &located,
                                                       .head = {.type = store_.constructor(&located)},
                                                       .module = located.module,
                                                       .position = position});
  if (is_library) library_site_ = &added;
  return added;
}

Instance& Instances::add(Instance instance) {
  instance.type_class = spine_of(instance.head.type).head->constructor;
  if (instance.type_class == nullptr || instance.type_class->kind != Entity::Kind::Class) {
    fail(instance.position, "`{}` is a type, not a class", Printer().show(spine_of(instance.head.type).head));
  }
  if (store_.has_family(instance.head.type, instance.position))
    fail(instance.position, "the head of an instance cannot have a type family in it");
  // Values are converted on the word of these, which only the library may give.
  const bool vouches = environment_.vouches_for_representation(*instance.type_class);
  if (!instance.module->file->is_library() && (vouches || hides_its_methods(*instance.type_class)))
    fail(instance.position, "a program cannot have instances of `{}`", instance.type_class->name);
  if (const Type* head = last_head(instance.head.type)) instance.type = head->constructor;
  if (instance.module->extensions.has(syntax::Extension::ScopedTypeVariables)) {
    instance.head.scoped = instance.head.variables.size();
  }
  Instance& added = instances_.emplace_back(std::move(instance));
  std::vector<const Instance*>& similar = by_type_[{added.type_class, added.type}];
  for (const Instance* other : similar) {
    if (!is_as_specific(added, *other) || !is_as_specific(*other, added)) continue;
    fail(added.position, "there is already an instance `{}`, at {}", Printer().show(added.predicate()),
         to_text(other->position));
  }
  similar.push_back(&added);
  by_class_[added.type_class].push_back(&added);
  if (added.type != nullptr) {
    Spine declared = environment_.declared_form(added.head.type->argument);
    added.type = declared.head->constructor;
    added.type_arguments = std::move(declared.arguments);
  }
  return added;
}

const Instance& Instances::add_declared(const syntax::InstanceDecl& decl, syntax::Module& module) {
  Instance& added = add({.is_incoherent = decl.is_incoherent,
                         .head = environment_.convert(decl, module),
                         .module = &module,
                         .position = decl.head->type->position,
                         .methods = &decl.methods,
                         .declaration = &decl});
  if (decl.derivation) {
    choose_source(added, *decl.derivation);
  } else if (decl.methods.bindings.empty() && has_generic_default(added)) {
    if (!is_generic(added)) require_constructors(added);
    added.source = Source::Generated;
  }
  return added;
}

// Whether the type's own module, or another that sees its constructors, has laid them open to generic code.
bool Instances::is_generic(const Instance& instance) const {
  const auto found = generic_.find(instance.type);
  return found != generic_.end() && seen_.at(instance.module).contains(found->second->module);
}

// No program can write the methods of Key, so GHC needs Generic for them. Its libraries' types have that.
void Instances::check_key(const Instance& instance) const {
  const Entity& type_class = *instance.type_class;
  if (type_class.name.text() != "Key" || !type_class.module->file->is_library()) return;
  if (instance.module->file->is_library() || instance.source == Source::Borrowed) return;
  if (instance.methods != nullptr && !instance.methods->bindings.empty()) return;  // That has its own error.
  if (instance.source == Source::Generated &&
      (is_generic(instance) || instance.type->module->file->is_library()))
    return;
  fail(instance.position, "`{}` needs a type that has constructors and derives `Generic`",
       Printer().show(instance.predicate()));
}

// The type leaves off as many parameters as the class gives it.
Instance Instances::derived_instance(const syntax::DerivedClass& derived, const Entity& type) {
  const Position position = derived.constraint->position;
  Scheme head = environment_.convert(*derived.constraint, *type.module, type.declaration->parameters);
  const Spine spine = spine_of(head.type);
  const Entity* type_class = spine.head->constructor;
  if (type_class == nullptr || type_class->kind != Entity::Kind::Class) {
    fail(position, "`{}` is a type, not a class", Printer().show(spine.head));
  }
  const size_t dropped = environment_.kinds().arity_of_last_parameter(*type_class);
  if (spine.arguments.size() + 1 != type_class->declaration->parameters.size() ||
      dropped > (type.declaration->instance_head != nullptr ? 0 : type.declaration->parameters.size())) {
    fail(position, "cannot derive `{}` for `{}`: their kinds do not fit", type_class->name, type.name);
  }
  Type* subject = environment_.generic_type(type).type;
  for (size_t i = 0; i < dropped; ++i) subject = subject->function;
  head.type = store_.apply(head.type, subject);
  return {.head = std::move(head), .module = type.module, .position = position};
}

void Instances::choose_source(Instance& instance, const syntax::Derivation& derivation) {
  // Every type has this class, which has no methods.
  if (instance.type_class->module->file->is_library() && instance.type_class->name.text() == "Typeable")
    return;
  using enum syntax::Derivation::Strategy;
  if (instance.type == nullptr || instance.type->kind == Entity::Kind::Constructor ||
      instance.type->declaration->is_data_family)
    refuse_derivation(instance, "it is not a data type");
  const syntax::Extensions& extensions = instance.module->extensions;
  syntax::Derivation::Strategy strategy = derivation.strategy;
  if (strategy == Unstated) {
    const bool is_any_class = extensions.has(syntax::Extension::DeriveAnyClass) && !is_stock(instance);
    const bool borrows = instance.type->kind == Entity::Kind::Newtype &&
                         is_borrowed_by_default(instance, wrapped_type(instance));
    strategy = is_any_class ? AnyClass : borrows ? Newtype : Stock;
  }
  if (strategy == Newtype || strategy == Via) return borrow(instance, derivation.via);
  if (strategy == AnyClass && !has_generic_default(instance)) return;
  if (strategy == Stock) check_derivable(instance);
  if (strategy == Stock || !is_generic(instance)) require_constructors(instance);
  if (instance.type_class->name.text() == "Generic") generic_[instance.type] = &instance;
  // With a written context, the code is left to pass the checker or fail it.
  const bool is_free =
      strategy == Stock && instance.methods != nullptr && instance.type_class->name.text() != "Generic";
  for (const Entity* constructor : instance.type->members) {
    if (constructor->constructor->is_existential() && !is_free)
      refuse_derivation(instance, "it has an existential constructor");
  }
  instance.source = Source::Generated;
}

// Inference::instance_evidence checks that the borrowed methods can be converted.
void Instances::borrow(Instance& instance, const syntax::TypeExpr* via) {
  instance.source = Source::Borrowed;
  if (via != nullptr) {
    const Scheme other = environment_.convert(*via, *instance.module, instance.head.variables);
    if (other.variables.size() > instance.head.variables.size()) {
      refuse_derivation(instance, "the type after `via` has a variable of its own");
    }
    instance.borrowed = {instance.type_class, store_.apply(instance.head.type->function, other.type)};
    return;
  }
  if (instance.type->kind != Entity::Kind::Newtype) refuse_derivation(instance, "it is not a newtype");
  if (!instance.module->file->is_library()) require_constructors(instance);
  Type* wrapped = wrapped_type(instance);
  if (wrapped == nullptr)
    refuse_derivation(instance, "its field must end in its last parameter, and not have it twice");
  instance.borrowed = {instance.type_class, store_.apply(instance.head.type->function, wrapped)};
}

// A newtype's field, without the parameters that the instance's head leaves off. Null if that cannot be done.
Type* Instances::wrapped_type(const Instance& instance) {
  std::vector<Type*> arguments = instance.type_arguments;
  const size_t kept = arguments.size();
  while (arguments.size() < instance.type->declaration->parameters.size())
    arguments.push_back(store_.rigid({}, 0));
  Type* wrapped = store_.substitute(environment_.field_types(*instance.type->members[0])[0], arguments,
                                    instance.position);
  for (size_t i = arguments.size(); i-- > kept; wrapped = wrapped->function) {
    if (wrapped->argument != arguments[i] || wrapped->has_forall) return nullptr;
  }
  bool has_left_off = false;
  store_.for_each_variable(
      wrapped, [&](const Type* variable) { has_left_off |= variable->kind == Type::Kind::Rigid; },
      instance.position);
  return has_left_off ? nullptr : wrapped;
}

bool Instances::grow_context(Instance& instance) {
  const size_t size = instance.head.context.size();
  if (instance.source == Source::Borrowed) require(instance, instance.borrowed, instance.position);
  if (instance.source == Source::Generated) {
    for (const auto& [type, position] : types_in_class(instance, environment_)) {
      require(instance, store_.predicate(instance.type_class, type), position);
    }
  }
  for (const Predicate& superclass : environment_.superclasses(instance.predicate(), instance.position)) {
    require(instance, superclass, instance.position);
  }
  return instance.head.context.size() > size;
}

void Instances::require(Instance& instance, Predicate predicate, Position position, size_t depth) {
  predicate.type = store_.families().reduce(predicate.type, position);
  goals_.resize(depth);
  const auto is_same = [&](Type* goal) { return store_.equal(goal, predicate.type, position); };
  if (std::ranges::any_of(goals_, is_same)) return;
  goals_.push_back(predicate.type);
  std::vector<Predicate>& context = instance.head.context;
  Choice choice = choose(predicate, position, *instance.module);
  std::ranges::replace(choice.variables, nullptr, store_.rigid({}, 0));
  if (choice.instance == nullptr || depth > kMaxInstanceDepth) {
    if (predicate.type->kind != Type::Kind::App || !is_of_distinct_variables(predicate.type->argument)) {
      fail(position, "cannot derive `{}` for `{}`: there is no instance `{}`", instance.type_class->name,
           instance.type->name, Printer().show(predicate));
    }
    const auto covers = [&](const Predicate& known) {
      return environment_.implies(known, predicate, position);
    };
    if (std::ranges::none_of(context, covers)) context.push_back(predicate);
    return;
  }
  std::vector<Instance*>& readers = readers_[choice.instance];
  if (readers.empty() || readers.back() != &instance) readers.push_back(&instance);
  // A copy, since it may be the context that is growing.
  for (const Predicate& needed : std::vector(choice.instance->head.context)) {
    require(instance, store_.substitute(needed, choice.variables, position), position, depth + 1);
  }
}

}  // namespace lazuli::types
