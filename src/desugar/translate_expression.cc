// Expressions and literals.
#include "base/error.h"
#include "core/constant_folding.h"
#include "desugar/match.h"
#include "desugar/number.h"
#include "desugar/translator.h"
#include "syntax/unsupported.h"

namespace lazuli::desugar {

using core::Expr;
using core::Rep;
using core::Var;
using Kind = syntax::Expr::Kind;

namespace {

constexpr size_t kMaxTerms = 2000000;
constexpr int64_t kMostExactDouble = int64_t{1} << 53;

bool takes_two_arguments(const syntax::Expr& variable) {
  const syntax::Binding* binding = variable.entity->binding;
  return binding != nullptr && binding->clauses[0].patterns.size() >= 2;
}

}  // namespace

void Translator::count_term(syntax::Position position) {
  syntax::check_depth(position);
  if (++translated_terms_ > kMaxTerms) {
    syntax::fail(position,
                 "the program is too large: with a copy of each overloaded function for each of its types, "
                 "the limit is {} terms",
                 kMaxTerms);
  }
}

Expr* Translator::expression(const syntax::Expr& expr) {
  count_term(expr.position);
  const types::EvidenceList& parameters = checker_.polytype_parameters(expr);
  DictionaryList dictionaries;
  std::vector<Var*> variables = dictionary_parameters(parameters, dictionaries);
  substitute(parameters, dictionaries, substitution_);
  return converted(expr, program_.lam(std::move(variables), monomorphic(expr)));
}

Expr* Translator::monomorphic(const syntax::Expr& expr) {
  switch (expr.kind) {
    case Kind::Var:
      if (expr.entity->is_left_out()) syntax::refuse_left_out(*expr.entity, in_program(expr.position));
      return on_the_word_of(dictionaries_.evaluate(checker_.conversions(expr), substitution_),
                            use(*expr.entity, dictionaries_for(expr)));
    case Kind::Con:
      return construct(expr, {});
    case Kind::Integer:
    case Kind::Fraction:
      return number(expr);
    case Kind::Char:
      return representation_.box(Rep::Word, program_.word(expr.code));
    case Kind::String:
      return expr.name.name.text().empty()
                 ? list({})
                 : call_with_bytes("unpackString", std::string(expr.name.name.text()));
    case Kind::Typed:
      substitute(checker_.parameters(expr), dictionaries_for(expr), substitution_);
      return expression(*expr.items[0]);
    case Kind::App:
      return application(expr);
    case Kind::Lambda:
      return lambda(expr.clauses, "the argument of a lambda does not match");
    case Kind::Case:
      return Matcher(*this).case_of(expressions(expr.items), expr.clauses,
                                    "no alternative of a case matches");
    case Kind::If: {
      const std::vector<Expr*> parts = expressions(expr.items);
      return representation_.branch(parts[0], parts[1], parts[2]);
    }
    case Kind::Let:
      return with_declarations(expr.declarations, [&] { return expression(*expr.items[0]); });
    case Kind::List:
      return list(expressions(expr.items));
    default:
      LAZULI_CHECK(expr.kind == Kind::Failure);
      return failure(expr.position, expr.name.name.text());
  }
}

std::vector<Expr*> Translator::expressions(std::span<syntax::Expr* const> items) {
  std::vector<Expr*> result;
  result.reserve(items.size());
  for (const syntax::Expr* item : items) result.push_back(expression(*item));
  return result;
}

Expr* Translator::failure(syntax::Position position, std::string_view cause) {
  return call_with_bytes(
      "patternFail", fmt::format("{}{}: {}", place_of(position), qualified_name(*current_global_), cause));
}

Expr* Translator::application(const syntax::Expr& expr) {
  const syntax::Expr& function = *expr.items[0];
  std::vector<Expr*> arguments = expressions(std::span(expr.items).subspan(1));
  if (function.kind == Kind::Con) return construct(function, std::move(arguments));
  Expr* call = program_.app(expression(function), std::move(arguments));
  if (!expr.is_section || takes_two_arguments(function)) return call;
  // A section is a lambda, so `seq` does not call its operator. What that does with one operand is still
  // shared.
  Var* partial = program_.new_var("section");
  Var* right = program_.new_var("right");
  return program_.let(partial, call,
                      program_.lam({right}, program_.app(program_.ref(partial), {program_.ref(right)})));
}

Expr* Translator::construct(const syntax::Expr& constructor, std::vector<Expr*> arguments) {
  std::vector<Expr*> dictionaries;
  for (const Dictionary* dictionary : dictionaries_for(constructor))
    dictionaries.push_back(materialise(*dictionary));
  if (constructor.only_carries && !dictionaries.empty()) {
    // `Just` has no fields for them, so it holds a tuple of its argument and them.
    arguments.insert(arguments.end(), dictionaries.begin(), dictionaries.end());
    return representation_.construct(*constructor.entity,
                                     {program_.con(representation_.tuple(arguments.size()), arguments)});
  }
  return representation_.construct(*constructor.entity, std::move(arguments), dictionaries);
}

Expr* Translator::lambda(const std::vector<syntax::Clause>& clauses, std::string_view cause) {
  std::vector<Var*> parameters;
  for (const syntax::Pattern* pattern : clauses[0].patterns)
    parameters.push_back(program_.new_var(name_for(*pattern)));
  return program_.lam(parameters, Matcher(*this).function_body(parameters, clauses, cause));
}

Expr* Translator::list(const std::vector<Expr*>& items) {
  const core::Constructor* cons = representation_.builtin(":");
  Expr* rest = program_.con(representation_.builtin("[]"), {});
  for (size_t i = items.size(); i-- > 0;) rest = program_.con(cons, {items[i], rest});
  return rest;
}

const syntax::Entity* Translator::type_of_number(const syntax::Expr& number) {
  const types::Instance* instance = dictionaries_for(number)[0]->instance;
  // A user may make Char a number, or Int a fraction.
  return instance != nullptr && instance->module->file->is_library() ? instance->type : nullptr;
}

Expr* Translator::number(const syntax::Expr& expr) {
  const std::string_view text = expr.name.name.text();
  const syntax::Entity* type = type_of_number(expr);
  if (representation_.rep_of(type) == Rep::Word)
    return representation_.box(Rep::Word, program_.word(wrapped_value(text)));
  // GHC rounds a whole number only where its own type is floating point. Elsewhere `fromInteger` converts it.
  const std::optional<int64_t> small = expr.kind == Kind::Integer ? small_value(text) : std::nullopt;
  const bool may_round = expr.kind == Kind::Fraction || (small && *small <= kMostExactDouble) ||
                         checker_.arguments(expr)[0]->kind == types::Evidence::Kind::Instance;
  if (representation_.rep_of(type) == Rep::Double && may_round) {
    const bool is_float = type == modules_.builtin_type("Float");
    return representation_.box(
        Rep::Double, program_.real(is_float ? core::single(nearest_float(text)) : nearest_double(text)));
  }
  if (type == modules_.builtin_type("Integer")) return integer(text);
  const bool is_fraction = expr.kind == Kind::Fraction;
  Expr* convert =
      use(*modules_.builtin_value(is_fraction ? "fromRational" : "fromInteger"), dictionaries_for(expr));
  if (!is_fraction) return program_.app(convert, {integer(text)});
  const Quotient quotient = lowest_terms(text);
  return program_.app(
      convert, {representation_.construct(*modules_.builtin_value(":%"),
                                          {integer(quotient.numerator), integer(quotient.denominator)})});
}

// For a place in the library: the program's definition that first led there.
syntax::Position Translator::in_program(syntax::Position position) const {
  for (const Origin* origin = current_origin_; origin != nullptr && position.file->is_library();
       origin = origin->parent)
    position = origin->binding->position;
  return position;
}

Expr* Translator::integer(std::string_view text) {
  const std::optional<int64_t> small = small_value(text);
  if (!small) return call_with_bytes("readInteger", decimal_digits(text));
  return program_.con(representation_.builtin("Small"), {program_.word(*small)});
}

Expr* Translator::call_with_bytes(std::string_view builtin, std::string bytes) {
  Expr* function = use(*modules_.builtin_value(builtin), {});
  return program_.app(function, {program_.bytes(std::move(bytes))});
}

}  // namespace lazuli::desugar
