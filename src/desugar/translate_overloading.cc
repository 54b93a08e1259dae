// Uses of variables: which copy or method each one gets, and the dictionaries that remain.
#include <algorithm>

#include "desugar/translator.h"

namespace lazuli::desugar {

using core::Expr;
using core::Var;
using syntax::Entity;

namespace {

// How often a binding may lead to a deeper copy of itself. A few times is ordinary: showing a list of records
// may show a deeper list in a field.
constexpr size_t kMaxDeepenings = 3;

// These stand for GHC's rules for `realToFrac`, which know only Float and Double themselves. A newtype goes
// through Rational, which loses an infinity, a NaN and the sign of zero.
bool is_never_borrowed(const Entity& method) {
  const std::string_view name = method.name.text();
  return method.module->file->is_library() &&
         (name == "toFractional" || name == "fromDouble" || name == "fromFloat");
}

}  // namespace

DictionaryList Translator::dictionaries_for(const syntax::Expr& use) {
  return dictionaries_.evaluate(checker_.arguments(use), substitution_);
}

Expr* Translator::use(const Entity& variable, const DictionaryList& dictionaries) {
  if (!dictionaries.empty()) {
    const auto replacement = replacements_.find(std::pair(&variable, dictionaries));
    if (replacement != replacements_.end()) return expression(*replacement->second);
  }
  if (variable.kind == Entity::Kind::Method) return use_method(variable, dictionaries);
  if (variable.primitive) return on_the_word_of(dictionaries, primitive(variable));
  const bool is_matched = variable.module == nullptr && !copies_.contains(variable.binding);
  if (is_matched) return pass(program_.ref(value_of(variable)), dictionaries);
  const types::EvidenceList& supplied = checker_.supplied(variable);
  return use_binding(variable,
                     supplied.empty() ? dictionaries : dictionaries_.evaluate(supplied, substitution_));
}

Expr* Translator::use_binding(const Entity& variable, const DictionaryList& dictionaries) {
  syntax::Binding& binding = *variable.binding;
  const size_t index = std::ranges::find(binding.variables, &variable) - binding.variables.begin();
  DictionaryList known = dictionaries;
  DictionaryList stacks;
  for (const Dictionary*& one : known) {
    if (!one->is_closed && checker_.is_stack(*one->type_class) && binding.pattern == nullptr)
      stacks.push_back(std::exchange(one, dictionaries_.any_stack()));
  }
  if (can_specialise(binding, known)) return pass(program_.ref(request_copy(binding, known)[index]), stacks);
  return pass(program_.ref(request_copy(binding, {})[index]), dictionaries);
}

bool Translator::can_specialise(syntax::Binding& binding, const DictionaryList& dictionaries) {
  // A method in a dictionary has yet to be given the dictionaries for its own context.
  if (dictionaries.size() != checker_.parameters(binding).size()) return false;
  if (!std::ranges::all_of(dictionaries, &Dictionary::is_closed)) return false;
  const auto copies = copies_.find(&binding);
  if (copies == copies_.end() || copies->second.variables.size() < kMaxDeepenings ||
      copies->second.variables.contains(dictionaries))
    return true;
  const uint32_t depth = depth_of(dictionaries);
  size_t deepenings = 0;
  for (const Origin* origin = current_origin_; origin != nullptr; origin = origin->parent) {
    if (origin->binding == &binding && origin->depth < depth) ++deepenings;
  }
  return deepenings < kMaxDeepenings;
}

Expr* Translator::use_method(const Entity& method, const DictionaryList& dictionaries) {
  const Dictionary& of_class = *dictionaries[0];
  const std::span<const Dictionary* const> own = std::span(dictionaries).subspan(1);
  if (checker_.is_stack(*method.parent)) return materialise(of_class);
  if (of_class.instance == nullptr) {
    const size_t field = checker_.superclasses(*method.parent).size() + method.index;
    return pass(
        representation_.select(materialise(of_class), representation_.dictionary(*method.parent), field),
        own);
  }
  if (of_class.instance->source == types::Instance::Source::Site) {
    return program_.bytes(place_of(of_class.instance->position));
  }
  const types::CheckedInstance& checked = checker_.checked(*of_class.instance);
  if (checked.borrowed != nullptr && !is_never_borrowed(method)) {
    count_term(of_class.instance->position);
    DictionaryList borrowed = dictionaries;
    borrowed[0] = dictionaries_.evaluate_within(of_class, *checked.borrowed);
    return use_method(method, borrowed);
  }
  if (const Entity* body = checked.methods[method.index]) {
    DictionaryList all = of_class.parts;
    const bool ignores_place = checker_.ignores_place_of_call(*of_class.instance, method);
    if (ignores_place && own.empty()) {
      // A method in a dictionary is still given the place.
      Var* shared = program_.new_var("method");
      return program_.let(shared, use_binding(*body, all),
                          program_.lam({program_.new_var("place")}, program_.ref(shared)));
    }
    all.insert(all.end(), own.begin() + (ignores_place ? 1 : 0), own.end());
    return use_binding(*body, all);
  }
  if (const Entity* body = checker_.default_of(method)) return use_binding(*body, dictionaries);
  return call_with_bytes("patternFail",
                         fmt::format("the instance `{} {}` does not define `{}`", method.parent->name,
                                     of_class.instance->type_name(), method.name));
}

std::vector<Var*> Translator::dictionary_parameters(const types::EvidenceList& parameters,
                                                    DictionaryList& out) {
  std::vector<Var*> variables;
  for (const types::Evidence* parameter : parameters) {
    Var* var = variables.emplace_back(program_.new_var(fmt::format("d{}", parameter->type_class->name)));
    var->is_dictionary = !checker_.is_stack(*parameter->type_class);
    out.push_back(dictionaries_.of_parameter(*parameter->type_class, var));
  }
  return variables;
}

std::vector<Var*> Translator::unpack_dictionaries(const std::vector<const syntax::Pattern*>& patterns) {
  DictionaryList dictionaries;
  std::vector<Var*> fields = dictionary_parameters(checker_.parameters(*patterns[0]), dictionaries);
  for (const syntax::Pattern* pattern : patterns)
    substitute(checker_.parameters(*pattern), dictionaries, substitution_);
  return fields;
}

Expr* Translator::pass(Expr* function, std::span<const Dictionary* const> dictionaries) {
  std::vector<Expr*> arguments;
  for (const Dictionary* dictionary : dictionaries) arguments.push_back(materialise(*dictionary));
  return on_the_word_of(dictionaries, program_.app(function, std::move(arguments)));
}

// A conversion such as `coerce` is no code at all, so the optimiser could take a value apart outside the
// match or the function that assumes its representation, where it may have another. Such a class's dictionary
// therefore ends in the identity function, and whatever relies on an assumption goes through that, where the
// optimiser cannot follow.
Expr* Translator::on_the_word_of(std::span<const Dictionary* const> dictionaries, Expr* value) {
  for (const Dictionary* dictionary : dictionaries) {
    if (dictionary->is_closed || !checker_.vouches_for_representation(*dictionary->type_class)) continue;
    const core::Constructor* record = representation_.dictionary(*dictionary->type_class);
    value = program_.app(representation_.select(materialise(*dictionary), record, record->fields.size() - 1),
                         {value});
  }
  return value;
}

// A result is converted as a function that gives it, so that a tail call stays one.
Expr* Translator::converted(const syntax::Expr& expr, Expr* value) {
  const DictionaryList equalities = dictionaries_.evaluate(checker_.result_conversions(expr), substitution_);
  if (equalities.empty()) return value;
  Var* ignored = program_.new_var("ignored");
  ignored->is_one_shot = true;
  return program_.app(on_the_word_of(equalities, program_.lam({ignored}, value)),
                      {program_.con(representation_.tuple(0), {})});
}

Expr* Translator::materialise(const Dictionary& dictionary) {
  count_term(current_global_->position);
  if (dictionary.parameter != nullptr) return program_.ref(dictionary.parameter);
  if (dictionary.is_cycle) return materialise_cycle(dictionary);
  if (dictionary.is_converted)
    return on_the_word_of(std::span(dictionary.parts).subspan(1), materialise(*dictionary.parts[0]));
  if (dictionary.call != nullptr) {
    return program_.app(use(*modules_.builtin_value("pushCallStack"), {}),
                        {program_.ref(call_site(*dictionary.call)), materialise(*dictionary.parts[0])});
  }
  if (dictionary.instance != nullptr) {
    if (checker_.is_stack(*dictionary.type_class))
      return program_.con(representation_.builtin("EmptyCallStack"), {});
    Expr* function = program_.ref(instance_function(*dictionary.instance));
    return checker_.is_coercible(*dictionary.type_class) ? on_the_word_of(dictionary.parts, function)
                                                         : pass(function, dictionary.parts);
  }
  const Dictionary& subclass = *dictionary.parts[0];
  return representation_.select(materialise(subclass), representation_.dictionary(*subclass.type_class),
                                dictionary.index);
}

Expr* Translator::materialise_cycle(const Dictionary& cycle) {
  if (const auto found = cycles_.find(&cycle); found != cycles_.end()) return program_.ref(found->second);
  Var* var = cycles_[&cycle] = program_.new_var("cycle");
  Expr* value = materialise(*cycle.parts[0]);
  cycles_.erase(&cycle);
  return program_.let_rec({{var, value}}, program_.ref(var));
}

Var* Translator::call_site(const types::Evidence& evidence) {
  if (const auto found = call_sites_.find(&evidence); found != call_sites_.end()) return found->second;
  const syntax::Expr& call = *evidence.call;
  const syntax::SourceFile& file = *call.position.file;
  Var* var = call_sites_[&evidence] =
      new_global(qualified_name(*current_global_) + ".site", *evidence.caller);
  const auto text = [&](std::string_view bytes) {
    return call_with_bytes("unpackString", std::string(bytes));
  };
  const auto number = [&](size_t value) {
    return representation_.box(core::Rep::Word, program_.word(static_cast<int64_t>(value)));
  };
  Expr* site =
      program_.app(use(*modules_.builtin_value("callSite"), {}),
                   {text(call.name.name.text()), text(evidence.caller->name.text()), text(file.base_name()),
                    number(file.line_of(call.position.offset)), number(column_of(call.position))});
  program_.globals.push_back({var, site});
  return var;
}

Var* Translator::instance_function(const types::Instance& instance) {
  if (const auto found = instance_functions_.find(&instance); found != instance_functions_.end())
    return found->second;
  const Entity& type_class = *instance.type_class;
  Var* var = new_global(fmt::format("{}.{}.{}", instance.module->name, type_class.name, instance.type_name()),
                        *instance.module);
  var->is_dictionary = true;
  instance_functions_[&instance] = var;

  DictionaryList parts;
  const std::vector<Var*> parameters = dictionary_parameters(checker_.checked(instance).parameters, parts);
  const Dictionary* self = dictionaries_.of_instance(instance, parts);
  std::vector<Expr*> fields;
  for (uint32_t i = 0; i < checker_.superclasses(type_class).size(); ++i) {
    fields.push_back(materialise(*dictionaries_.superclass(*self, i)));
  }
  for (const Entity* method : type_class.members) fields.push_back(use_method(*method, {self}));
  if (checker_.vouches_for_representation(type_class)) {
    Var* value = program_.new_var("value");
    fields.push_back(program_.lam({value}, program_.ref(value)));
  }
  program_.globals.push_back(
      {var, program_.lam(parameters, program_.con(representation_.dictionary(type_class), fields))});
  return var;
}

}  // namespace lazuli::desugar
