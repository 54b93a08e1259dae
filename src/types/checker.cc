#include "types/checker.h"

#include <algorithm>

#include "base/error.h"
#include "syntax/define.h"
#include "syntax/groups.h"
#include "syntax/parser.h"
#include "syntax/resolve.h"
#include "syntax/unsupported.h"
#include "types/derive.h"
#include "types/printer.h"
#include "types/superclass_loops.h"

namespace lazuli::types {

using syntax::Binding;

namespace {

template <typename Map, typename Key>
const EvidenceList& find_or_none(const Map& map, const Key& key) {
  static const EvidenceList kNone;
  const auto found = map.find(key);
  return found == map.end() ? kNone : found->second;
}

const syntax::QualifiedType* default_signature(const Entity& method) {
  for (const auto& signature : method.parent->declaration->default_signatures) {
    if (signature.name == method.name) return signature.value;
  }
  return nullptr;
}

}  // namespace

Checker::Checker(syntax::ModuleSet& modules, Extent extent)
    : modules_(modules), environment_(modules), instances_(environment_), solver_(environment_, instances_) {
  for (syntax::Module* module : modules.modules()) {
    for (const syntax::TypeDecl* decl : module->types) {
      if (decl->kind == Entity::Kind::Class) define_defaults(*decl->entity);
    }
  }
  for (syntax::Module* module : modules.modules()) {
    check_module(*module, extent == Extent::AllModules || !module->file->is_library());
  }
}

void Checker::check_module(syntax::Module& module, bool is_whole) {
  for (const Entity* entity : module.entities) {
    if (is_whole) check_declaration(*entity);
  }
  std::vector<Binding*> now;
  for (Binding* binding : module.values.bindings) {
    if (!is_whole && binding->pattern == nullptr && binding->variables[0]->has_declared_type()) {
      pending_[binding] = &module.scope;
    } else {
      resolve(*now.emplace_back(binding), module, module.scope, modules_);
    }
  }
  if (!module.file->is_library()) syntax::refuse_left_out_exports(module);
  if (!module.pattern_synonyms.empty()) syntax::refuse_recursive_synonyms(now);
  Inference inference(environment_, solver_, overloading_, module);
  inference.bindings(now);
  for (const syntax::Specialisation& specialisation : module.specialisations) {
    for (syntax::Expr* side : {specialisation.function, specialisation.replacement}) {
      resolve(*side, module, modules_);
      inference.infer(*side);
    }
  }
  if (is_whole) check_methods(module, inference);
  inference.finish();
}

// Converting a declaration's types is what finds the errors in them.
void Checker::check_declaration(const Entity& entity) {
  if (entity.declaration != nullptr) solver_.roles().check_annotation(entity);
  if (entity.kind == Entity::Kind::Class) {
    environment_.superclasses(entity);
  } else if ((entity.declaration == nullptr || entity.kind == Entity::Kind::Synonym) &&
             entity.has_declared_type() && !entity.is_hidden_field() && !entity.has_type_of_pattern()) {
    environment_.scheme_of(entity);
  }
}

void Checker::check_methods(const syntax::Module& module, Inference& inference) {
  for (const syntax::TypeDecl* decl : module.types) {
    for (Binding* binding : decl->methods.bindings) check_pending(*binding, inference);
  }
  for (const Instance& instance : instances_.all()) {
    if (instance.module != &module) continue;
    refuse_superclass_loop(instance, *this);
    for (const Entity* method : checked(instance).methods) {
      // The code of a `deriving` clause is sure to check, so a user's can wait until it is used.
      if (method != nullptr && (instance.methods != nullptr || module.file->is_library())) {
        check_pending(*method->binding, inference);
      }
    }
  }
}

void Checker::check_pending(Binding& binding, Inference& inference) {
  const Entity& variable = *binding.variables[0];
  resolve(binding, *variable.module, *pending_.extract(&binding).mapped(), modules_);
  inference.declared_binding(binding, environment_.scheme_of(variable));
}

const EvidenceList& Checker::parameters(Binding& binding) {
  if (pending_.contains(&binding)) {
    Inference inference(environment_, solver_, overloading_, *binding.variables[0]->module);
    check_pending(binding, inference);
    inference.finish();
  }
  return find_or_none(overloading_.binding_parameters, &binding);
}

const EvidenceList& Checker::parameters(const syntax::Expr& annotated) const {
  return find_or_none(overloading_.annotation_parameters, &annotated);
}

const EvidenceList& Checker::polytype_parameters(const syntax::Expr& expr) const {
  return find_or_none(overloading_.polytype_parameters, &expr);
}

const EvidenceList& Checker::conversions(const syntax::Expr& expr) const {
  return find_or_none(overloading_.conversions, &expr);
}

const EvidenceList& Checker::result_conversions(const syntax::Expr& body) const {
  return find_or_none(overloading_.result_conversions, &body);
}

const EvidenceList& Checker::arguments(const syntax::Expr& use) const {
  return find_or_none(overloading_.arguments, &use);
}

const EvidenceList& Checker::supplied(const Entity& variable) const {
  return find_or_none(overloading_.supplied, &variable);
}

// Gives a variable, or null, for each method of the class. Each is named after `owner` and the method.
std::vector<const Entity*> Checker::define_methods(const Entity& type_class,
                                                   const syntax::Declarations& bodies, syntax::Module& module,
                                                   const syntax::Scope& scope, std::string_view owner) {
  std::vector<const Entity*> methods(type_class.members.size());
  for (Entity* body :
       define_method_bodies(bodies, &bodies != &type_class.declaration->methods, module, modules_.arena())) {
    const auto method = std::ranges::find(type_class.members, body->name, &Entity::name);
    if (method == type_class.members.end()) {
      syntax::fail(body->position, "`{}` is not a method of the class `{}`", body->name, type_class.name);
    }
    if (!module.file->is_library() && !scope.has_under_any_name(*method)) {
      syntax::fail(body->position, "`{}` is not a visible method of the class `{}`", body->name,
                   type_class.name);
    }
    body->name = modules_.arena().intern(fmt::format("{}.{}", owner, body->name));
    pending_[body->binding] = &scope;
    methods[(*method)->index] = body;
  }
  return methods;
}

void Checker::define_defaults(const Entity& type_class) {
  syntax::Module& module = *type_class.module;
  const std::vector<const Entity*> bodies = define_methods(type_class, type_class.declaration->methods,
                                                           module, module.scope, type_class.name.text());
  for (const Entity* method : type_class.members) {
    const Entity* body = defaults_[method] = bodies[method->index];
    if (body == nullptr) continue;
    const syntax::QualifiedType* own = default_signature(*method);
    Scheme scheme =
        own != nullptr ? environment_.method_scheme(*method, *own) : environment_.scheme_of(*method);
    // A default sees the class's parameters, and then the variables of the method's own `forall`.
    if (module.extensions.has(syntax::Extension::ScopedTypeVariables))
      scheme.scoped = std::max(scheme.scoped, type_class.declaration->parameters.size());
    environment_.set_scheme(*body, std::move(scheme));
  }
}

const Entity* Checker::default_of(const Entity& method) const {
  return default_signature(method) != nullptr ? nullptr : defaults_.at(&method);
}

// A default with a signature of its own fits only some instances. So each that leaves the method out gets
// `method = default`, which is checked like any definition.
void Checker::call_defaults(const Instance& instance, std::vector<const Entity*>& methods) {
  syntax::Arena& arena = modules_.arena();
  for (const Entity* method : instance.type_class->members) {
    if (methods[method->index] != nullptr) continue;
    const std::vector<Predicate>& context = environment_.scheme_of(*method).context;
    const bool takes_stack = std::ranges::count(context, stack_, &Predicate::type_class) > 0;
    if (default_signature(*method) == nullptr && !takes_stack) continue;
    const Entity* body = defaults_.at(method);
    if (body == nullptr) continue;
    // GHC's name for the default shows in a stack.
    const Name name = takes_stack ? arena.intern(fmt::format("$dm{}", method->name)) : method->name;
    syntax::Expr* call = arena.add(syntax::Expr{
        .position = instance.position, .name = {.name = name}, .entity = body->binding->variables[0]});
    Binding* binding =
        arena.add(Binding{.position = instance.position,
                          .name = method->name,
                          .clauses = {{.position = instance.position, .bodies = {{.body = call}}}}});
    Entity* variable = define_method_bodies({.bindings = {binding}}, true, *instance.module, arena)[0];
    variable->name =
        arena.intern(fmt::format("{}.{}.{}", instance.type_class->name, instance.type_name(), method->name));
    pending_[binding] = &instance.module->scope;
    methods[method->index] = variable;
  }
}

std::vector<const Entity*> Checker::define_methods(const Instance& instance) {
  syntax::Module& module = *instance.module;
  const std::string owner = fmt::format("{}.{}", instance.type_class->name, instance.type_name());
  if (instance.source == Instance::Source::Generated) return generate_methods(instance, owner);
  if (instance.methods == nullptr) return std::vector<const Entity*>(instance.type_class->members.size());
  std::vector<const Entity*> methods =
      define_methods(*instance.type_class, *instance.methods, module, module.scope, owner);
  // The method that has a generic default is its class's first.
  if (instance.source == Instance::Source::Written && has_generic_default(instance) &&
      methods[0] == nullptr && instances_.is_generic(instance)) {
    methods[0] = generate_methods(instance, owner)[0];
  }
  return methods;
}

std::vector<const Entity*> Checker::generate_methods(const Instance& instance, const std::string& owner) {
  syntax::Module& module = *instance.module;
  syntax::Arena& arena = modules_.arena();
  syntax::Scope& scope = derived_scopes_.emplace_back();
  const bool is_key = instance.type_class->name.text() == "Key";
  scope.set_outer(is_key ? &instance.type_class->module->scope : &modules_.builtins());
  for (Entity* constructor : instance.type->members) {
    scope.add({.name = arena.intern(derived_constructor_name(*constructor))}, constructor);
  }
  for (Entity* method : instance.type_class->members) scope.add({.name = method->name}, method);
  const syntax::SourceFile* file =
      arena.add(syntax::SourceFile("<derived " + owner + ">", derived_methods(instance, environment_),
                                   syntax::SourceFile::Origin::Library));
  const syntax::Module* parsed = syntax::Parser(*file, arena).module(syntax::Parser::Extent::Whole);
  return define_methods(*instance.type_class, parsed->values, module, scope, owner);
}

// The superclass of a predicate that is as large as the head may be the very one that is being made. So it is
// the last resort, and refuse_superclass_loop judges the outcome.
void Checker::solve_superclasses(const Instance& instance, CheckedInstance& out) {
  const auto solve = [&](Inference::Superclasses superclasses) {
    out.superclasses.clear();
    out.parameters = Inference(environment_, solver_, overloading_, *instance.module)
                         .instance_evidence(instance, superclasses, out.superclasses);
  };
  try {
    solve(Inference::Superclasses::OfSmallerThanHead);
  } catch (const Error&) {
    solve(Inference::Superclasses::OfAll);
  }
}

const CheckedInstance& Checker::checked(const Instance& instance) {
  const auto [entry, is_new] = checked_.try_emplace(&instance);
  CheckedInstance& result = entry->second;
  if (!is_new) return result;
  solve_superclasses(instance, result);
  if (instance.source == Instance::Source::Borrowed) {
    result.borrowed = result.superclasses.back();
    result.superclasses.pop_back();
  }
  result.methods = define_methods(instance);
  if (instance.source == Instance::Source::Written) call_defaults(instance, result.methods);
  for (const Entity* method : instance.type_class->members) {
    if (const Entity* body = result.methods[method->index]) {
      environment_.set_scheme(*body, method_scheme(instance, *method));
    }
  }
  return result;
}

bool Checker::ignores_place_of_call(const Instance& instance, const Entity& method) {
  const std::vector<Predicate>& context = environment_.scheme_of(method).context;
  return instance.source == Instance::Source::Written && !instance.module->file->is_library() &&
         context.size() > 1 && context[1].type_class == located_;
}

// The method's scheme, with the instance's types for the class's parameters and its context for the class.
Scheme Checker::method_scheme(const Instance& instance, const Entity& method) {
  TypeStore& store = environment_.store();
  const Scheme& general = environment_.scheme_of(method);
  Scheme scheme = instance.head;
  std::vector<Type*> replacements = spine_of(instance.head.type).arguments;
  for (size_t i = replacements.size(); i < general.variables.size(); ++i) {
    replacements.push_back(store.bound(scheme.variables.size(), general.variables[i]));
    scheme.variables.push_back(general.variables[i]);
  }
  for (size_t i = ignores_place_of_call(instance, method) ? 2 : 1; i < general.context.size(); ++i) {
    const Predicate& own = general.context[i];
    scheme.context.push_back({own.type_class, store.substitute(own.type, replacements, instance.position)});
  }
  scheme.type = store.substitute(general.type, replacements, instance.position);
  return scheme;
}

std::string Checker::describe_type(const Entity& value) {
  const Scheme& scheme = environment_.scheme_of(value);
  std::string text;
  for (const Predicate& predicate : scheme.context) text += Printer().show(predicate) + " => ";
  return text + Printer().show(scheme.type);
}

std::vector<const Entity*> Checker::field_representations(const Entity& constructor) {
  std::vector<const Entity*> representations;
  for (Type* type : environment_.field_types(constructor)) {
    representations.push_back(spine_of(environment_.representation(type)).head->constructor);
  }
  representations.resize(representations.size() + environment_.scheme_of(constructor).context.size());
  return representations;
}

}  // namespace lazuli::types
