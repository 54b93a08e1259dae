#include "desugar/representation.h"

#include <algorithm>

#include "syntax/limits.h"

namespace lazuli::desugar {

using core::Alt;
using core::Expr;
using core::Rep;
using core::Var;
using syntax::Entity;

namespace {

Rep rep_of_letter(char letter) {
  if (letter == 'w' || letter == 'b') return Rep::Word;
  return letter == 'd' ? Rep::Double : Rep::Pointer;
}

}  // namespace

Representation::Representation(syntax::ModuleSet& modules, types::Checker& checker, core::Program& program)
    : modules_(modules), checker_(checker), program_(program) {
  for (const char* name : {"Int", "Word", "Word64", "Char"})
    machine_types_[modules.builtin_type(name)] = Rep::Word;
  for (const char* name : {"Double", "Float"}) machine_types_[modules.builtin_type(name)] = Rep::Double;
  program.cons = builtin(":");
}

Rep Representation::rep_of(const Entity* type) const {
  const auto found = machine_types_.find(type);
  return found == machine_types_.end() ? Rep::Pointer : found->second;
}

const core::Constructor* Representation::constructor(const Entity& entity) {
  if (const auto found = constructors_.find(&entity); found != constructors_.end()) return found->second;
  core::DataType* type = program_.new_type(qualified_name(*entity.parent));
  type->is_outcome = entity.parent == modules_.builtin_type("Outcome");
  for (const Entity* member : entity.parent->members) {
    const std::vector<const Entity*> types = checker_.field_representations(*member);
    std::vector<core::Field> fields(types.size());
    for (size_t i = 0; i < member->constructor->fields.size(); ++i) {
      if (member->constructor->fields[i].is_strict) fields[i] = {rep_of(types[i]), true};
    }
    constructors_[member] =
        program_.add_constructor(type, std::string(member->name.text()), std::move(fields));
  }
  return constructors_.at(&entity);
}

const core::Constructor* Representation::tuple(size_t size) {
  const std::string name = syntax::tuple_name(size);
  if (size <= syntax::kMaxTupleSize) return builtin(name);
  const core::Constructor*& entry = tuples_[size];
  if (entry == nullptr)
    entry = program_.add_constructor(program_.new_type(name), name, std::vector<core::Field>(size));
  return entry;
}

const core::Constructor* Representation::dictionary(const Entity& type_class) {
  const core::Constructor*& entry = constructors_[&type_class];
  if (entry != nullptr) return entry;
  core::DataType* type = program_.new_type(qualified_name(type_class));
  type->is_dictionary = true;
  const size_t size = checker_.superclasses(type_class).size() + type_class.members.size() +
                      (checker_.vouches_for_representation(type_class) ? 1 : 0);
  return entry = program_.add_constructor(type, std::string(type_class.name.text()),
                                          std::vector<core::Field>(size));
}

Expr* Representation::construct(const Entity& entity, std::vector<Expr*> arguments,
                                const std::vector<Expr*>& dictionaries) {
  const size_t arity = entity.constructor->fields.size();
  if (arguments.size() < arity) {
    std::vector<Var*> parameters(arity);
    std::vector<Expr*> fields(arity);
    for (size_t i = 0; i < arity; ++i) fields[i] = program_.ref(parameters[i] = program_.new_var("field"));
    return program_.app(program_.lam(parameters, construct(entity, fields, dictionaries)),
                        std::move(arguments));
  }
  arguments.insert(arguments.end(), dictionaries.begin(), dictionaries.end());
  return entity.parent->kind == Entity::Kind::Newtype ? arguments[0]
                                                      : saturated(constructor(entity), std::move(arguments));
}

Expr* Representation::saturated(const core::Constructor* constructor, std::vector<Expr*> arguments) {
  Expr* const made = program_.con(constructor, std::move(arguments));
  Expr* result = made;
  for (size_t i = constructor->fields.size(); i-- > 0;) {
    if (!constructor->fields[i].strict) continue;
    Var* field = program_.new_var("field", constructor->fields[i].rep);
    result = evaluate(std::exchange(made->args[i], program_.ref(field)), field, result);
  }
  return result;
}

Expr* Representation::box(Rep rep, Expr* atom) {
  return program_.con(rep == Rep::Word ? program_.word_box : program_.double_box, {atom});
}

Expr* Representation::primitive_function(const Entity& entity) {
  if (entity.primitive.text() == "Coerce") {
    Var* value = program_.new_var("value");
    return program_.lam({value}, program_.ref(value));
  }
  const auto* found = std::ranges::find(kPrimitives, entity.primitive.text(), &PrimitiveInfo::name);
  if (found == kPrimitives.end())
    syntax::fail(entity.position, "there is no primitive `{}`", entity.primitive);

  const size_t arity = found->arguments.size();
  std::vector<Var*> parameters(arity);
  Expr* const call =
      program_.prim(static_cast<Primitive>(found - kPrimitives.begin()), std::vector<Expr*>(arity));
  Expr* body = primitive_result(found->result, call);
  for (size_t i = arity; i-- > 0;) {
    Var* argument = parameters[i] = program_.new_var("argument");
    if (found->arguments[i] != 'l') {
      argument = program_.new_var("value", rep_of_letter(found->arguments[i]));
      body = evaluate(program_.ref(parameters[i]), argument, body);
    }
    call->args[i] = program_.ref(argument);
  }
  return program_.lam(parameters, body);
}

Expr* Representation::primitive_result(char letter, Expr* call) {
  if (letter == 'p' || letter == 'n') return call;
  if (letter == 'b') {
    return choose(call,
                  {{.kind = Alt::Kind::Word, .word = 0, .body = program_.con(builtin("False"), {})},
                   default_alt(program_.con(builtin("True"), {}))},
                  Rep::Word);
  }
  Var* result = program_.new_var("result", rep_of_letter(letter));
  if (letter != 'l')
    return program_.case_of(call, result, {default_alt(box(result->rep, program_.ref(result)))});
  return choose(call, {{.kind = Alt::Kind::Tuple,
                        .vars = {result},
                        .body = program_.con(builtin("Box"), {program_.ref(result)})}});
}

Expr* Representation::evaluate(Expr* value, Var* result, Expr* body) {
  if (result->rep == Rep::Pointer) return program_.case_of(value, result, {default_alt(body)});
  return choose(value, {constructor_alt(result->rep == Rep::Word ? program_.word_box : program_.double_box,
                                        {result}, body)});
}

Expr* Representation::choose(Expr* scrutinee, std::vector<Alt> alts, Rep rep) {
  return program_.case_of(scrutinee, program_.new_var("value", rep), std::move(alts));
}

Expr* Representation::branch(Expr* condition, Expr* if_true, Expr* if_false) {
  return choose(condition, {constructor_alt(builtin("False"), {}, if_false),
                            constructor_alt(builtin("True"), {}, if_true)});
}

Expr* Representation::select(Expr* value, const core::Constructor* only, size_t field) {
  std::vector<Var*> fields(only->fields.size());
  for (Var*& one : fields) one = program_.new_var("field");
  return choose(value, {constructor_alt(only, fields, program_.ref(fields[field]))});
}

}  // namespace lazuli::desugar
