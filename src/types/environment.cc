#include "types/environment.h"

#include <algorithm>

#include "base/error.h"
#include "types/pattern_synonyms.h"
#include "types/printer.h"

namespace lazuli::types {

using syntax::fail;
using syntax::TypeExpr;

// Builds one scheme from written types.
class Environment::Converter {
 public:
  Converter(Environment& environment, const syntax::Module& module, const std::vector<Name>& variables,
            const TypeVariables* outer = nullptr)
      : environment_(environment), store_(environment.store_), module_(module), outer_(outer) {
    scheme_.variables = variables;
  }

  // Whether a variable that is not in scope is quantified, or refused.
  void quantify_new_variables(bool is_on) { quantifies_ = is_on; }

  Scheme finish(Type* type) {
    scheme_.type = type;
    return std::move(scheme_);
  }

  Scheme signature(const syntax::QualifiedType& written) {
    scheme_.variables.insert(scheme_.variables.end(), written.variables.begin(), written.variables.end());
    quantifies_ = !written.has_forall;
    is_signature_ = true;
    add_context(written.context);
    Type* body = type(*written.type);
    // Type arguments are for the variables that were written.
    if (!written.has_forall && !std::ranges::is_partitioned(scheme_.variables, is_written)) {
      std::ranges::stable_partition(scheme_.variables, is_written);
      scheme_.context.clear();
      return signature(written);
    }
    if (written.has_forall && module_.extensions.has(syntax::Extension::ScopedTypeVariables)) {
      scheme_.scoped = scheme_.variables.size();
    }
    Type* result = hoist(body, written.type->position);
    if (!written.context.empty()) refuse_ambiguity(result, written.context[0]->position);
    return finish(result);
  }

  void add_context(const std::vector<const TypeExpr*>& written) { add_context(written, scheme_.context); }

  // Moves each `forall` and context that is not to the left of an arrow into the scheme.
  Type* hoist(Type* type, Position position) {
    const auto bind = [&](Name name) {
      scheme_.variables.push_back(name);
      return store_.bound(scheme_.variables.size() - 1, name);
    };
    if (type->has_forall) store_.refuse_if_large(type, position);
    return hoist(type, bind, scheme_.context, position);
  }

  // For a place where a polytype may stand: each `forall` and context that it leads to becomes part of one.
  Type* gather(Type* type, Position position) {
    if (!type->has_forall) return type;
    store_.refuse_if_large(type, position);
    Polytype result;
    const auto bind = [&](Name name) { return result.variables.emplace_back(store_.quantified(name)); };
    result.type = hoist(type, bind, result.context, position);
    return result.variables.empty() && result.context.empty() ? result.type : store_.close(result);
  }

  static Type* monotype(Type* type, Position position) {
    if (!type->has_forall) return type;
    fail(position,
         "`{}` has a `forall` or a context where only a plain type may stand: wrap that part in a newtype",
         Printer().show(type));
  }

  Type* type(const TypeExpr& written) {
    if (written.kind == TypeExpr::Kind::Qualified) return polytype(*written.qualified);
    const TypeExpr& head = written.head();
    Type* const head_variable =
        head.kind == TypeExpr::Kind::Var ? variable(head.name.name, head.position, quantifies_) : nullptr;
    std::vector<Type*> arguments;
    for (size_t i = 1; i < written.items.size(); ++i) arguments.push_back(type(*written.items[i]));
    Type* function = head_variable != nullptr ? head_variable : constructor(head, arguments);
    return store_.apply(function, arguments);
  }

  bool mentions_all(Type* whole, Type* part, Position position) {
    std::vector<bool> is_mentioned(scheme_.variables.size());
    bool all = true;
    store_.for_each_variable(
        whole,
        [&](const Type* variable) {
          if (variable->has_bound) is_mentioned[variable->index] = true;
        },
        position);
    store_.for_each_variable(
        part,
        [&](const Type* variable) { all = all && (!variable->has_bound || is_mentioned[variable->index]); },
        position);
    return all;
  }

 private:
  static constexpr std::string_view kPrimState = "PrimState";

  void add_context(const std::vector<const TypeExpr*>& written, std::vector<Predicate>& out) {
    for (const TypeExpr* constraint : written) {
      add_predicates(monotype(type(*constraint), constraint->position), constraint->position, out);
    }
  }

  // A context is a tuple of them, perhaps through a synonym.
  static void add_predicates(Type* constraint, Position position, std::vector<Predicate>& out) {
    const Spine spine = spine_of(constraint);
    const Entity* head = spine.head->constructor;
    if (head != nullptr && head->kind == Entity::Kind::Class) return out.push_back({head, constraint});
    if (head == nullptr || !head->name.text().starts_with('(')) {
      fail(position, "`{}` is a type, not a class", Printer().show(constraint));
    }
    for (Type* part : spine.arguments) add_predicates(part, position, out);
  }

  // A variable that only the context mentions can be found through a functional dependency, or not at all.
  void refuse_ambiguity(Type* type, Position position) {
    if (module_.extensions.has(syntax::Extension::AllowAmbiguousTypes)) return;
    for (const Predicate& predicate : scheme_.context) {
      if (environment_.has_dependencies(*predicate.type_class)) type = store_.apply(type, predicate.type);
    }
    for (const Predicate& predicate : scheme_.context) {
      if (mentions_all(type, predicate.type, position)) continue;
      fail(position, "the constraint `{}` is ambiguous: its variable is not in the type",
           Printer().show(predicate));
    }
  }

  Type* hoist(Type* type, absl::FunctionRef<Type*(Name)> bind, std::vector<Predicate>& context,
              Position position) {
    if (!type->has_forall) return type;
    syntax::check_depth(position);
    if (is_polytype(type)) {
      const Polytype opened = store_.open(type, bind, position);
      for (const Predicate& predicate : opened.context)
        monotype(context.emplace_back(predicate).type, position);
      return hoist(opened.type, bind, context, position);
    }
    if (!store_.is_function(type)) return monotype(type, position);
    const std::vector<Type*> sides = spine_of(type).arguments;
    Type* from = gather(sides[0], position);
    return store_.function(from, hoist(sides[1], bind, context, position));
  }

  Type* polytype(const syntax::QualifiedType& written) {
    Polytype result;
    for (const Name name : written.variables)
      inner_.push_back(result.variables.emplace_back(store_.quantified(name)));
    add_context(written.context, result.context);
    result.type = type(*written.type);
    inner_.resize(inner_.size() - written.variables.size());
    return store_.close(result);
  }

  Type* variable(Name name, Position position, bool may_be_new) {
    for (size_t i = inner_.size(); i-- > 0;) {
      if (inner_[i]->name == name) return inner_[i];
    }
    std::vector<Name>& variables = scheme_.variables;
    // A method's own `forall` comes after the class's parameters, and hides them.
    for (size_t i = variables.size(); name.text() != "_" && i-- > 0;) {
      if (variables[i] == name) return store_.bound(i, name);
    }
    for (size_t i = outer_ == nullptr ? 0 : outer_->size(); i-- > 0;) {
      if ((*outer_)[i].first == name) return (*outer_)[i].second;
    }
    if (!may_be_new) fail(position, "the type variable `{}` is not in scope", name);
    variables.push_back(name);
    return store_.bound(variables.size() - 1, name);
  }

  // A Quantified is known by its address, so each use of a synonym needs its own: one may be inside another.
  Type* renamed(Type* type, Position position) {
    if (!type->has_forall) return type;
    absl::flat_hash_map<const Type*, Type*> copies;
    const auto copy = [&](const Type* variable) {
      Type*& entry = copies[variable];
      return entry != nullptr ? entry : entry = store_.quantified(variable->name);
    };
    return store_.map_variables(type, copy, position);
  }

  Name intern(std::string_view text) { return environment_.modules().arena().intern(text); }

  static bool is_written(Name variable) { return !variable.text().starts_with(kPrimState); }

  // GHC's family `PrimState m` is a further variable of the signature here, which `PrimMonad m` fixes by a
  // functional dependency: see lib/Lazuli/Primitive.hs.
  Type* thread_of(const std::vector<Type*>& monad, Position position) {
    if (monad.size() == 1) {
      const Spine spine = spine_of(monad[0]);
      const Entity* head = spine.head->constructor;
      if (head != nullptr && head->module->file->is_library() && !spine.arguments.empty()) {
        Type* last = spine.arguments.back();
        return head->name.text() == "ST" ? last : thread_of({last}, position);
      }
      if (head == environment_.modules().builtin_type("IO"))
        return store_.constructor(environment_.modules().builtin_type("RealWorld"));
      if (head == nullptr && spine.arguments.empty() && is_signature_ &&
          std::ranges::count(inner_, monad[0]) == 0) {
        return variable(intern(fmt::format("{} {}", kPrimState, monad[0]->name)), position, true);
      }
    }
    syntax::unsupported(position,
                        "this `PrimState` or `PrimMonad`: they work only on a variable of a "
                        "whole signature, on `ST s` or on `IO`. Write `MVector s` and `ST s`");
  }

  Type* family(const Entity& entity, std::vector<Type*>& arguments, Position position) {
    const auto arity = std::ssize(entity.declaration->parameters);
    if (std::ssize(arguments) < arity)
      fail(position, "the type family `{}` must be given all its arguments", entity.name);
    Type* applied = store_.apply(store_.constructor(&entity), std::span(arguments).first(arity));
    arguments.erase(arguments.begin(), arguments.begin() + arity);
    return store_.family(monotype(applied, position));
  }

  // A synonym or a family uses up its arguments.
  Type* constructor(const TypeExpr& written, std::vector<Type*>& arguments) {
    const Entity* entity = resolve_type(written, module_);
    if (entity->module->file->is_library() && entity->name.text() == kPrimState) {
      return thread_of(std::exchange(arguments, {}), written.position);
    }
    if (entity->module->file->is_library() && entity->name.text() == "PrimMonad") {
      arguments.insert(arguments.begin(), thread_of(arguments, written.position));
      entity = entity->module->scope.resolve(syntax::Namespace::Type, {.name = intern("InThread")},
                                             written.position);
    }
    if (entity->kind == Entity::Kind::Family) return family(*entity, arguments, written.position);
    if (entity->kind != Entity::Kind::Synonym) return store_.constructor(entity);
    const Scheme& synonym = environment_.scheme_of(*entity);
    const size_t arity = synonym.variables.size();
    if (arguments.size() < arity) {
      fail(written.position, "the synonym `{}` must be given all its arguments", entity->name);
    }
    Type* expansion = store_.substitute(renamed(synonym.type, written.position), arguments, written.position);
    arguments.erase(arguments.begin(), arguments.begin() + static_cast<ptrdiff_t>(arity));
    return expansion;
  }

  Environment& environment_;
  TypeStore& store_;
  const syntax::Module& module_;
  const TypeVariables* outer_;
  Scheme scheme_;
  std::vector<Type*> inner_;  // The variables of the enclosing polytypes.
  bool quantifies_ = false;
  bool is_signature_ = false;
};

namespace {

// The type's parameters, and then the existential variables, which hide parameters of the same name.
std::vector<Name> variables_of(const Entity& constructor) {
  const std::vector<Name>& hidden = constructor.constructor->hidden.variables;
  std::vector<Name> variables = constructor.parent->declaration->parameters_in(*constructor.constructor);
  for (const Name name : hidden) std::ranges::replace(variables, name, Name{});
  variables.insert(variables.end(), hidden.begin(), hidden.end());
  return variables;
}

bool mentions(const TypeExpr& type, Name variable) {
  return type.name.name == variable ||
         std::ranges::any_of(type.items, [&](const TypeExpr* part) { return mentions(*part, variable); });
}

// Of a constructor that is declared by its signature.
std::vector<Name> selector_variables(const syntax::ConstructorDecl& constructor) {
  std::vector<Name> variables = constructor.signature_variables;
  std::erase_if(variables, [&](Name name) { return !mentions(*constructor.result, name); });
  return variables;
}

}  // namespace

Environment::Environment(syntax::ModuleSet& modules)
    : modules_(modules), store_(modules.builtin_type("->")), kinds_(modules, store_) {
  kinds_.infer(modules.modules());
}

const Scheme& Environment::scheme_of(const Entity& entity) {
  if (const auto found = schemes_.find(&entity); found != schemes_.end()) return found->second;
  Scheme scheme = declared_scheme(entity);
  return schemes_[&entity] = std::move(scheme);
}

bool Environment::vouches_for_representation(const Entity& type_class) {
  const auto vouches = [&](const Predicate& superclass) {
    return vouches_for_representation(*superclass.type_class);
  };
  return type_class.module->file->is_library() &&
         (&type_class == modules_.builtin_type("Coercible") || &type_class == modules_.builtin_type("~") ||
          type_class.name.text() == "Storage" || std::ranges::any_of(superclasses(type_class), vouches));
}

Scheme Environment::declared_scheme(const Entity& entity) {
  if (entity.kind == Entity::Kind::Synonym) return synonym_scheme(entity);
  if (entity.kind == Entity::Kind::Method) return method_scheme(entity, *entity.signature);
  if (entity.kind == Entity::Kind::Field) return selector_scheme(entity);
  if (entity.kind == Entity::Kind::Constructor) {
    Converter converter(*this, *entity.module, variables_of(entity));
    converter.add_context(entity.constructor->hidden.context);
    Scheme scheme = converter.finish(generic_type(*entity.parent).type);
    const std::vector<Type*> fields = field_types(entity);
    for (size_t i = fields.size(); i-- > 0;) scheme.type = store_.function(fields[i], scheme.type);
    return scheme;
  }
  if (entity.builder != nullptr) return matcher_scheme(*this, *entity.builder);
  LAZULI_CHECK(entity.module != nullptr && entity.signature != nullptr);
  Scheme scheme = convert(*entity.signature, *entity.module, {});
  return entity.matcher != nullptr ? with_hidden_variables_last(*this, entity, scheme) : scheme;
}

Scheme Environment::synonym_scheme(const Entity& synonym) {
  if (!unfinished_.insert(&synonym).second) {
    fail(synonym.position, "the synonym `{}` is defined in terms of itself: use a newtype", synonym.name);
  }
  syntax::check_depth(synonym.position);
  Converter converter(*this, *synonym.module, synonym.declaration->parameters);
  return converter.finish(
      converter.gather(converter.type(*synonym.declaration->expansion), synonym.position));
}

Scheme Environment::method_scheme(const Entity& method, const syntax::QualifiedType& signature) {
  const std::vector<Name>& parameters = method.parent->declaration->parameters;
  Scheme scheme = Converter(*this, *method.module, parameters).signature(signature);
  Type* own_class = generic_type(*method.parent).type;
  const bool may_omit = has_dependencies(*method.parent) ||
                        method.module->extensions.has(syntax::Extension::AllowAmbiguousTypes);
  for (size_t i = 0; i < parameters.size() && !may_omit; ++i) {
    Converter converter(*this, *method.module, scheme.variables);
    if (converter.mentions_all(scheme.type, store_.bound(i, parameters[i]), method.position)) continue;
    fail(method.position, "the type of the method `{}` must mention `{}`", method.name, parameters[i]);
  }
  scheme.context.insert(scheme.context.begin(), {method.parent, own_class});
  return scheme;
}

Scheme Environment::selector_scheme(const Entity& field) {
  Scheme scheme = generic_type(*field.parent);
  for (const Entity* constructor : field.parent->members) {
    const auto found = std::ranges::find(constructor->fields, &field);
    if (found == constructor->fields.end()) continue;
    const syntax::FieldDecl& decl = constructor->constructor->fields[found - constructor->fields.begin()];
    const TypeExpr* result = constructor->constructor->result;
    Converter converter(*this, *field.module,
                        result != nullptr ? selector_variables(*constructor->constructor) : scheme.variables);
    Type* record = result != nullptr ? converter.type(*result) : scheme.type;
    return converter.finish(
        converter.hoist(store_.function(record, converter.type(*decl.type)), decl.position));
  }
  return scheme;
}

Scheme Environment::convert(const syntax::QualifiedType& signature, const syntax::Module& module,
                            const TypeVariables& outer) {
  kinds_.check_signature(signature, module);
  return Converter(*this, module, {}, &outer).signature(signature);
}

Scheme Environment::convert_in_pattern(const syntax::QualifiedType& signature, const syntax::Module& module,
                                       const TypeVariables& outer) {
  kinds_.check_signature(signature, module);
  Converter converter(*this, module, {}, &outer);
  converter.quantify_new_variables(true);
  const Position position = signature.type->position;
  const bool is_plain = !signature.has_forall && signature.context.empty();
  const TypeExpr whole{.kind = TypeExpr::Kind::Qualified, .position = position, .qualified = &signature};
  return converter.finish(converter.gather(converter.type(is_plain ? *signature.type : whole), position));
}

Scheme Environment::convert(const TypeExpr& type, const syntax::Module& module,
                            const std::vector<Name>& variables, const TypeVariables& outer) {
  Converter converter(*this, module, variables, &outer);
  converter.quantify_new_variables(true);
  return converter.finish(Converter::monotype(converter.type(type), type.position));
}

Scheme Environment::convert(const syntax::InstanceDecl& instance, const syntax::Module& module) {
  kinds_.check_instance(*instance.head, module);
  Converter converter(*this, module, instance.head->variables);
  converter.quantify_new_variables(true);
  Type* type = Converter::monotype(converter.type(*instance.head->type), instance.head->type->position);
  converter.add_context(instance.head->context);
  return converter.finish(type);
}

Families::Equation Environment::convert(const syntax::Equation& equation, const Entity& family,
                                        const syntax::Module& module) {
  const Position position = equation.left->position;
  const std::vector<const TypeExpr*>& items = equation.left->items;
  const size_t arity = family.declaration->parameters.size();
  if (std::max<size_t>(items.size(), 1) != arity + 1)
    fail(position, "an equation of `{}` must have {} argument{}", family.name, arity, arity == 1 ? "" : "s");
  kinds_.check_equation(equation, family, module);
  Converter converter(*this, module, {});
  converter.quantify_new_variables(true);
  Type* left = store_.constructor(&family);
  for (size_t i = 1; i < items.size(); ++i) left = store_.apply(left, converter.type(*items[i]));
  converter.quantify_new_variables(false);
  const Scheme right = converter.finish(Converter::monotype(converter.type(*equation.right), position));
  Families::Equation result{position, right.variables.size(), Converter::monotype(left, position),
                            right.type};
  if (family.declaration->is_closed)
    result.kinds = KindGuard(
        {&module, left, {}, right.type, equation.annotated, {equation.left, equation.right}}, modules_);
  return result;
}

Spine Environment::declared_form(Type* type) {
  Spine spine = spine_of(type);
  const Entity* head = spine.head->constructor;
  if (head == nullptr || head->declaration == nullptr) return spine;
  for (const syntax::TypeDecl* instance : head->declaration->data_instances) {
    std::vector<Type*> arguments(instance->parameters.size());
    if (store_.match(generic_type(*instance->entity).type, type, arguments, instance->position) ==
        TypeStore::Match::Yes)
      return {store_.constructor(instance->entity), std::move(arguments)};
  }
  return spine;
}

Scheme Environment::generic_type(const Entity& data_type) {
  if (const TypeExpr* head = data_type.declaration->instance_head) {
    Converter converter(*this, *data_type.module, data_type.declaration->parameters);
    return converter.finish(Converter::monotype(converter.type(*head), head->position));
  }
  Scheme scheme{.variables = data_type.declaration->parameters, .type = store_.constructor(&data_type)};
  for (size_t i = 0; i < scheme.variables.size(); ++i) {
    scheme.type = store_.apply(scheme.type, store_.bound(i, scheme.variables[i]));
  }
  return scheme;
}

Type* Environment::polytype_of_package(Type* type) const {
  type = follow(type);
  return type->kind == Type::Kind::App && follow(type->function)->constructor == &package_mark_
             ? type->argument
             : nullptr;
}

Type* Environment::representation(Type* type, const syntax::Scope* scope) {
  constexpr int kMaxNewtypes = 16;  // A newtype can be recursive.
  for (int i = 0; i < kMaxNewtypes; ++i) {
    const Spine spine = declared_form(type);
    const Entity* head = spine.head->constructor;
    if (head == nullptr || head->kind != Entity::Kind::Newtype ||
        spine.arguments.size() != head->declaration->parameters.size() ||
        (scope != nullptr && !scope->has_under_any_name(head->members[0]))) {
      break;
    }
    type = store_.substitute(field_types(*head->members[0])[0], spine.arguments, head->position);
  }
  return type;
}

std::vector<Type*> Environment::field_types(const Entity& constructor) {
  Converter converter(*this, *constructor.module, variables_of(constructor));
  std::vector<Type*> types;
  for (const syntax::FieldDecl& field : constructor.constructor->fields)
    types.push_back(converter.gather(converter.type(*field.type), field.position));
  return types;
}

const std::vector<Predicate>& Environment::superclasses(const Entity& type_class) {
  if (const auto found = superclasses_.find(&type_class); found != superclasses_.end()) return found->second;
  if (!unfinished_.insert(&type_class).second) {
    fail(type_class.position, "the class `{}` is its own superclass", type_class.name);
  }
  syntax::check_depth(type_class.position);
  Converter converter(*this, *type_class.module, type_class.declaration->parameters);
  converter.add_context(type_class.declaration->superclasses);
  std::vector<Predicate> result = converter.finish(nullptr).context;
  bool is_dependent = !type_class.declaration->dependencies.empty();
  for (const Predicate& superclass : result) is_dependent |= has_dependencies(*superclass.type_class);
  if (is_dependent) dependent_.insert(&type_class);
  return superclasses_[&type_class] = std::move(result);
}

std::vector<Predicate> Environment::superclasses(Predicate predicate, Position position) {
  std::vector<Predicate> result = superclasses(*predicate.type_class);
  const std::vector<Type*> arguments = spine_of(predicate.type).arguments;
  for (Predicate& superclass : result) superclass = store_.substitute(superclass, arguments, position);
  return result;
}

bool Environment::has_dependencies(const Entity& type_class) {
  superclasses(type_class);
  return dependent_.contains(&type_class);
}

bool Environment::implies(Predicate stronger, Predicate weaker, Position position) {
  std::vector<Predicate> found = {stronger};
  for (size_t next = 0; next < found.size(); ++next) {
    if (store_.equal(found[next].type, weaker.type, position)) return true;
    for (const Predicate& superclass : superclasses(found[next], position)) {
      const auto is_same = [&](const Predicate& known) {
        return store_.equal(known.type, superclass.type, position);
      };
      if (std::ranges::none_of(found, is_same)) found.push_back(superclass);
    }
  }
  return false;
}

}  // namespace lazuli::types
