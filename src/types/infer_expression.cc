// Expressions and patterns.
#include <algorithm>

#include "base/error.h"
#include "syntax/expand.h"
#include "types/inference.h"
#include "types/kind_guard.h"
#include "types/printer.h"

namespace lazuli::types {

using syntax::Expr;
using syntax::fail;
using Kind = Expr::Kind;

namespace {

bool is_dollar(const Expr& expr) {
  const Entity* entity = expr.kind == Kind::Var ? expr.entity : nullptr;
  return entity != nullptr && entity->module != nullptr && entity->module->file->is_library() &&
         entity->name.text() == "$" && expr.type_arguments.empty();
}

// The function and then all its arguments. `f $ x` counts as `f x`, so that `f` may take a polymorphic one.
std::vector<const Expr*> parts_of_call(const Expr& call) {
  std::vector<const Expr*> reversed = {&call};
  while (reversed.back()->kind == Kind::App) {
    const std::vector<Expr*>& items = reversed.back()->items;
    reversed.pop_back();
    reversed.insert(reversed.end(), items.rbegin(), items.rend());
    if (items.size() > 2 && is_dollar(*items[0])) reversed.pop_back();
  }
  return {reversed.rbegin(), reversed.rend()};
}

bool looks_inside(const syntax::Pattern& pattern) {
  return (pattern.kind == Kind::Con && !pattern.only_carries) || pattern.kind == Kind::Char ||
         pattern.kind == Kind::Equal || pattern.kind == Kind::View;
}

bool is_polymorphic(const Scheme& scheme) {
  return !scheme.variables.empty() || !scheme.context.empty() || follow(scheme.type)->has_forall;
}

}  // namespace

void Inference::unify(Type* expected, Type* actual, Position position) {
  TypeStore::Needs open;
  const TypeStore::Outcome outcome = store_.unify(expected, actual, position, &open);
  for (const auto& [left, right] : open)
    wanted_.push_back(solver_.want(solver_.equality(left, right), position, module_));
  if (outcome == TypeStore::Outcome::Unified) return;
  Printer printer;
  const std::string wanted = printer.show(store_.families().reduce(expected, position));
  const std::string found = printer.show(store_.families().reduce(actual, position));
  std::string_view detail;
  if (outcome == TypeStore::Outcome::Infinite) {
    detail = ", which would make an infinite type";
  } else if (outcome == TypeStore::Outcome::Escapes) {
    detail = ", which would tie a variable of a signature to a type from outside it";
  } else if (outcome == TypeStore::Outcome::OtherKind) {
    detail = ", and their parts have different kinds";
  } else if (outcome == TypeStore::Outcome::Polymorphic) {
    detail =
        "; a type variable cannot stand for a polymorphic type: apply the function to its argument, or use a "
        "newtype";
  } else if (wanted == found) {
    detail = "; the variables of different signatures are different, unless `forall` scopes them";
  }
  fail(position, "type mismatch: expected `{}`, but this has type `{}`{}", wanted, found, detail);
}

bool Inference::split_function(Type* type, Type*& from, Type*& to, Position position) {
  if (spine_of(type).head->kind != Type::Kind::Family) return store_.split_function(type, from, to, position);
  from = fresh();
  to = fresh();
  unify(store_.function(from, to), type, position);
  return true;
}

void Inference::want(Predicate predicate, const Expr& use) {
  const Wanted wanted = solver_.want(predicate, use.position, module_);
  out_.arguments[&use].push_back(solver_.passed(wanted.evidence, use, module_));
  solver_.is_equality(predicate) ? solver_.solve_equality(wanted, wanted_) : wanted_.push_back(wanted);
}

Type* Inference::instantiate(const Scheme& scheme, const Expr& use) {
  // A node with two parents would be passed its dictionaries twice.
  LAZULI_CHECK(!out_.arguments.contains(&use));
  if (!use.type_arguments.empty() && has_unlisted_kind_variable(*use.entity)) {
    syntax::unsupported(
        use.position,
        "a type argument for a name whose type has a kind variable; use a type annotation, or list "
        "that variable after `forall`");
  }
  size_t next = 0;
  const auto choose = [&](Name /*variable*/) {
    return next++ < use.type_arguments.size() ? type_argument(*use.type_arguments[next - 1]) : fresh();
  };
  std::vector<Type*> variables(scheme.variables.size());
  if (use.kind == Kind::Con && use.entity->constructor != nullptr &&
      use.entity->constructor->result != nullptr) {
    std::ranges::generate(variables, [&] { return fresh(); });
    for (const Name name : use.entity->constructor->signature_variables)
      variables[std::ranges::find(scheme.variables, name) - scheme.variables.begin()] = choose(name);
  } else if (const auto own = checked_again_.find(use.entity); own != checked_again_.end()) {
    variables = own->second;
  } else {
    std::ranges::transform(scheme.variables, variables.begin(), choose);
  }
  for (const Predicate& predicate : scheme.context)
    want(store_.substitute(predicate, variables, use.position), use);
  Type* type = store_.substitute(scheme.type, variables, use.position);
  if (use.kind == Kind::Var && is_polytype(type)) {
    const Polytype opened = store_.open(type, choose, use.position);
    for (const Predicate& predicate : opened.context) want(predicate, use);
    type = opened.type;
  }
  if (next < use.type_arguments.size())
    fail(use.position, "`{}` is given too many type arguments", to_text(use.name));
  return type;
}

Type* Inference::type_argument(const syntax::QualifiedType& written) {
  const Position position = written.type->position;
  const Scheme scheme = noted(written, environment_.convert(*written.type, module_, {}, type_variables_));
  std::vector<Type*> wildcards;
  for (const Name name : scheme.variables) {
    if (name.text() != "_") fail(position, "the type variable `{}` is not in scope", name);
    wildcards.push_back(fresh());
  }
  return store_.substitute(scheme.type, wildcards, position);
}

Type* Inference::infer(const Expr& expr) {
  if (expr.kind != Kind::Var && expr.kind != Kind::Con) {
    Type* type = hole();
    check(expr, type);
    return type;
  }
  if (expr.entity->is_hidden_field()) {
    fail(expr.position, "the field `{}` has an existential type, so only a pattern can select it",
         expr.entity->name);
  }
  if (expr.entity->has_type_of_pattern() && open_.contains(expr.entity->matcher))
    fail(expr.position, "the pattern `{}` is defined in terms of itself: give it a signature",
         expr.entity->name);
  if (const auto open = open_.find(expr.entity); open != open_.end()) open->second.uses.push_back(&expr);
  if (const auto found = not_closed_.find(expr.entity); found != not_closed_.end()) {
    outermost_use_ = std::min(outermost_use_, found->second);
  }
  const Scheme& scheme = environment_.scheme_of(*expr.entity);
  if (expr.leaves_branch && is_polymorphic(scheme)) return stand_in(scheme, expr.position);
  return convert(expr, scheme, instantiate(scheme, expr));
}

// A polymorphic variable leaves its branch as it is, and the one that receives it gets its scheme. Only
// tuples and `zip` hold it on the way, at a type with the scheme's free variables, so that none of them
// escapes.
Type* Inference::stand_in(const Scheme& scheme, Position position) {
  Type* type = builtin("()");
  const auto add = [&](Type* variable) {
    if (variable->kind != Type::Kind::Bound) type = store_.function(variable, type);
  };
  store_.for_each_variable(scheme.type, add, position);
  for (const Predicate& predicate : scheme.context) store_.for_each_variable(predicate.type, add, position);
  return type;
}

void Inference::check(const Expr& expr, Type* expected) {
  syntax::check_depth(expr.position);
  if (is_polytype(expected)) return check_polymorphic(expr, expected);
  if ((expr.kind == Kind::App ? *expr.items[0] : expr).only_carries) return check_carrier(expr, expected);
  switch (expr.kind) {
    case Kind::Var:
    case Kind::Con:
      unify(expected, infer(expr), expr.position);
      break;
    case Kind::Integer:
    case Kind::Fraction:
      unify(expected, fresh(), expr.position);  // A predicate has no hole and no polytype.
      want(store_.predicate(
               environment_.modules().builtin_type(expr.kind == Kind::Integer ? "Num" : "Fractional"),
               expected),
           expr);
      break;
    case Kind::Char:
      unify(expected, builtin("Char"), expr.position);
      break;
    case Kind::String:
      unify(expected, store_.apply(builtin("[]"), builtin("Char")), expr.position);
      break;
    case Kind::Typed:
      check_annotation(expr, expected);
      break;
    case Kind::App:
      check_application(expr, expected);
      break;
    case Kind::Lambda:
      if (expr.is_section) expect_left_operand(expr, expected);
      check_function(expr.clauses, expected, expr.position);
      break;
    case Kind::Case: {
      std::vector<Type*> scrutinees;
      for (const Expr* item : expr.items) scrutinees.push_back(infer(*item));
      check_clauses(expr.clauses, scrutinees, expected);
      break;
    }
    case Kind::If:
      check(*expr.items[0], builtin("Bool"));
      check(*expr.items[1], expected);
      check(*expr.items[2], expected);
      break;
    case Kind::Let:
      local_bindings(*expr.declarations);
      check(*expr.items[0], expected);
      break;
    case Kind::List: {
      Type* element = fresh();
      unify(expected, store_.apply(builtin("[]"), element), expr.position);
      for (const Expr* item : expr.items) check(*item, element);
      break;
    }
    default:
      LAZULI_CHECK(expr.kind == Kind::Failure);
  }
}

void Inference::check_polymorphic(const Expr& expr, Type* expected) {
  ++level_;
  const Polytype opened =
      store_.open(expected, [&](Name name) { return store_.rigid(name, level_); }, expr.position);
  EvidenceList parameters = with_context(opened, expr.position, [&](Type* type) { check(expr, type); });
  if (!parameters.empty()) out_.polytype_parameters[&expr] = std::move(parameters);
  --level_;
}

void Inference::check_application(const Expr& expr, Type* expected) {
  const std::vector<const Expr*> parts = parts_of_call(expr);
  const Expr& function = *parts[0];
  Type* const whole = infer(function);
  Type* result = whole;
  std::vector<Type*> parameters(parts.size());
  for (size_t i = 1; i < parts.size(); ++i) {
    if (split_function(result, parameters[i], result, expr.position)) continue;
    fail(function.position, "{} has type `{}`, so it cannot take {} argument{}",
         function.entity == nullptr ? "this" : fmt::format("`{}`", to_text(function.name)),
         Printer().show(whole), parts.size() - 1, parts.size() == 2 ? "" : "s");
  }
  Type* from = nullptr;
  Type* to = nullptr;
  if (expr.is_section && !split_function(result, from, to, expr.position))
    fail(expr.position, "this section is no function: it needs {{-# LANGUAGE PostfixOperators #-}}");
  const bool is_tuple = function.kind == Kind::Con && function.entity->name.text().starts_with('(');
  if (follows_ghc_order_ && !expr.is_expansion && !is_tuple) {
    for (size_t i = 1; i < parts.size(); ++i) check(*parts[i], parameters[i]);
    return unify(expected, result, expr.position);
  }
  unify(expected, result, expr.position);
  // Lambdas go last, when the other arguments have said what they are applied to.
  for (const bool lambdas : {false, true}) {
    for (size_t i = 1; i < parts.size(); ++i) {
      if ((parts[i]->kind == Kind::Lambda) == lambdas) check(*parts[i], parameters[i]);
    }
  }
}

// A right section takes a polymorphic argument if its operator does.
void Inference::expect_left_operand(const Expr& section, Type* expected) {
  const Expr& op = *section.clauses[0].bodies[0].body->items[0];
  if (!follow(expected)->is_hole || (op.kind != Kind::Var && op.kind != Kind::Con) ||
      op.entity->has_type_of_pattern())
    return;
  Scheme scheme = environment_.scheme_of(*op.entity);
  if (!store_.is_function(scheme.type)) return;
  scheme.type = spine_of(scheme.type).arguments[0];
  scheme.scoped = 0;
  if (scheme.type->has_forall)
    unify(expected, store_.function(name_parts(scheme, op.position), hole()), op.position);
}

void Inference::check_function(const std::vector<syntax::Clause>& clauses, Type* expected,
                               Position position) {
  std::vector<Type*> arguments(clauses[0].patterns.size());
  Type* result = expected;
  for (size_t i = 0; i < arguments.size(); ++i) {
    // Only a pattern's signature makes an inferred function take a polymorphic argument.
    Type* declared = follow(result)->is_hole ? declared_polytype(*clauses[0].patterns[i]) : nullptr;
    if (declared != nullptr) unify(result, store_.function(declared, hole()), position);
    if (split_function(result, arguments[i], result, position)) continue;
    fail(position, "type mismatch: expected `{}`, but this is a function of {} argument{}",
         Printer().show(expected), arguments.size(), arguments.size() == 1 ? "" : "s");
  }
  check_clauses(clauses, arguments, result);
}

void Inference::check_clauses(const std::vector<syntax::Clause>& clauses, std::span<Type* const> arguments,
                              Type* result) {
  const bool was_lazy = std::exchange(is_in_lazy_pattern_, false);
  const size_t outer_refinements = refinements_.size();
  for (const syntax::Clause& clause : clauses) {
    const size_t outer_variables = type_variables_.size();
    const size_t outer_openings = openings_.size();
    for (size_t i = 0; i < arguments.size(); ++i) check_pattern(*clause.patterns[i], arguments[i]);
    if (clause.where != nullptr) local_bindings(*clause.where);
    for (const syntax::GuardedBody& guarded : clause.bodies) {
      const size_t clause_variables = type_variables_.size();
      const size_t clause_openings = openings_.size();
      for (const syntax::Statement& guard : guarded.guards) check_guard(guard);
      check(*guarded.body, convert_result(*guarded.body, result, outer_refinements));
      close_existentials(clause_openings);
      type_variables_.resize(clause_variables);
    }
    close_existentials(outer_openings);
    type_variables_.resize(outer_variables);
  }
  is_in_lazy_pattern_ = was_lazy;
}

void Inference::check_guard(const syntax::Statement& guard) {
  if (guard.declarations != nullptr) {
    local_bindings(*guard.declarations);
  } else if (guard.pattern != nullptr) {
    check_pattern(*guard.pattern, infer(*guard.value), false);
  } else {
    check(*guard.value, builtin("Bool"));
  }
}

void Inference::check_annotation(const Expr& expr, Type* expected) {
  const Scheme scheme = noted(*expr.type, environment_.convert(*expr.type, module_, type_variables_));
  EvidenceList parameters =
      with_signature(scheme, expr.position, [&](Type* type) { check(*expr.items[0], type); });
  if (!parameters.empty()) out_.annotation_parameters[&expr] = std::move(parameters);
  unify(expected, instantiate(scheme, expr), expr.position);
}

// Whether a pattern can have a polymorphic type, which it then has. Any other looks at one instance of it.
bool Inference::take_polytype(const syntax::Pattern& pattern, Type* polytype) {
  if (pattern.kind == Kind::Var) {
    if (pattern.entity->binding != nullptr) {
      OpenVariable& open = open_.at(pattern.entity);
      if (pattern.entity->has_declared_type() || !open.uses.empty()) return false;
      open.type = polytype;
    }
    environment_.set_scheme(*pattern.entity, {.type = polytype});
    return true;
  }
  if (pattern.kind == Kind::Lazy) {
    check_lazy_pattern(*pattern.items[0], polytype);
    return true;
  }
  if (pattern.kind != Kind::Wildcard && pattern.kind != Kind::As && pattern.kind != Kind::Bang) return false;
  // The name of an as-pattern must stay a variable.
  if (pattern.kind == Kind::As && !take_polytype(*pattern.items[0], polytype)) return false;
  if (pattern.kind != Kind::Wildcard) check_pattern(*pattern.items.back(), polytype);
  return true;
}

// `may_cross` is false if the subject comes from an expression, which has made any conversion that it needs.
void Inference::check_pattern(syntax::Pattern& pattern, Type* expected, bool may_cross) {
  syntax::check_depth(pattern.position);
  // A name that leaves a branch is as closed as it was there.
  const bool is_closed = pattern.source != nullptr && !not_closed_.contains(pattern.source->entity);
  if (mono_local_binds_ && pattern.kind == Kind::Var && pattern.entity->binding == nullptr && !is_closed)
    not_closed_[pattern.entity] = level_;
  if (pattern.kind == Kind::Typed) return check_typed_pattern(pattern, expected);
  if (is_polytype(expected) && take_polytype(pattern, expected)) return;
  if (is_polytype(expected) ||
      (may_cross && looks_inside(pattern) && !conversion({.type = expected}, 0, pattern.position).empty())) {
    pattern = *syntax::Expander(environment_.modules(), pattern.position).through_variable(pattern);
  }
  switch (pattern.kind) {
    case Kind::Var:
      if (pattern.source != nullptr && is_polymorphic(environment_.scheme_of(*pattern.source->entity))) {
        environment_.set_scheme(*pattern.entity, environment_.scheme_of(*pattern.source->entity));
      } else if (pattern.entity->binding == nullptr) {
        environment_.set_scheme(*pattern.entity, {.type = expected});
      } else {
        unify(open_.at(pattern.entity).type, expected, pattern.position);
      }
      break;
    case Kind::Con: {
      if (pattern.only_carries) return check_carrier_pattern(pattern, expected);
      const bool is_existential = pattern.entity->constructor->is_existential();
      Type* result = is_existential ? open_existential(pattern) : infer(pattern);
      std::vector<Type*> fields(pattern.items.size());
      for (Type*& field : fields) store_.split_function(result, field, result, pattern.position);
      unify(expected, result, pattern.position);
      if (is_existential) {
        // That the subject has this type must be proved without what the match gives.
        std::ranges::move(std::exchange(wanted_, {}), std::back_inserter(openings_.back().outer_wanted));
        refine(openings_.back().givens, pattern.position);
      }
      for (size_t n = 0; n < fields.size(); ++n) {
        const size_t i = pattern.index_of_written(n);
        check_pattern(*pattern.items[i], fields[i]);
      }
      break;
    }
    case Kind::Char:
      check(pattern, expected);
      break;
    case Kind::Equal:
      check(*pattern.items[1], expected);
      check(*pattern.items[0], store_.function(expected, store_.function(expected, builtin("Bool"))));
      break;
    case Kind::View: {
      Type* result = hole();
      check(*pattern.items[0], store_.function(expected, result));
      check_pattern(*pattern.items[1], result, false);
      break;
    }
    case Kind::Lazy:
      check_lazy_pattern(*pattern.items[0], expected);
      break;
    default:
      for (syntax::Pattern* part : pattern.items) check_pattern(*part, expected);
  }
}

void Inference::check_lazy_pattern(syntax::Pattern& pattern, Type* expected) {
  const size_t outer_openings = openings_.size();
  const bool was_lazy = std::exchange(is_in_lazy_pattern_, true);
  check_pattern(pattern, expected);
  is_in_lazy_pattern_ = was_lazy;
  if (openings_.size() == outer_openings) return;
  fail(pattern.position, "a binding or a lazy pattern cannot match an existential constructor: use `case`");
}

// Gives the constructor's type, and assumes its context until it is closed.
Type* Inference::open_existential(const syntax::Pattern& pattern) {
  const Scheme& scheme = environment_.scheme_of(*pattern.entity);
  const size_t parameters = pattern.entity->parent->declaration->parameters.size();
  std::vector<Type*> variables;
  for (const Name name : scheme.variables) {
    variables.push_back(variables.size() < parameters ? fresh() : store_.rigid(name, level_ + 1));
  }
  std::vector<Predicate> context = scheme.context;
  for (Predicate& predicate : context) predicate = store_.substitute(predicate, variables, pattern.position);
  open_scope(pattern, context);
  return store_.substitute(scheme.type, variables, pattern.position);
}

// The pattern's hidden types are rigid, and of the level that this enters.
void Inference::open_scope(const syntax::Pattern& pattern, const std::vector<Predicate>& context) {
  ++level_;
  const std::vector<Given> own =
      solver_.assume(context, out_.annotation_parameters[&pattern], pattern.position);
  givens_.insert(givens_.begin(), own.begin(), own.end());
  openings_.push_back({std::exchange(wanted_, {}), own.size(), store_.set_scope(level_)});
}

void Inference::close_existentials(size_t left_open) {
  for (; openings_.size() > left_open; openings_.pop_back(), --level_) {
    Opening& last = openings_.back();
    solve_level(std::move(last.outer_wanted));
    store_.set_scope(last.outer_scope);
    givens_.erase(givens_.begin(), givens_.begin() + static_cast<ptrdiff_t>(last.givens));
  }
}

// The subject must be at least as polymorphic as the signature, which is the type of what is inside.
void Inference::check_typed_pattern(syntax::Pattern& pattern, Type* expected) {
  Type* declared = pattern_signature(*pattern.type);
  if (!is_polytype(declared) && !is_polytype(expected)) {
    unify(expected, declared, pattern.position);
    return check_pattern(*pattern.items[0], expected);
  }
  pattern = *syntax::Expander(environment_.modules(), pattern.position).through_carrier(pattern.items[0]);
  Type* held = store_.apply(builtin("Maybe"), declared);
  check(*pattern.items[0], store_.function(expected, held));
  check_pattern(*pattern.items[1], held);
}

// Null, unless the pattern's own signature has a `forall` or a context.
Type* Inference::declared_polytype(const syntax::Pattern& pattern) {
  if (pattern.kind == Kind::Bang || pattern.kind == Kind::Lazy) return declared_polytype(*pattern.items[0]);
  if (pattern.kind != Kind::Typed) return nullptr;
  const size_t outer_variables = type_variables_.size();
  Type* declared = pattern_signature(*pattern.type);
  type_variables_.resize(outer_variables);
  return declared->has_forall ? declared : nullptr;
}

// A variable that is new here names whatever type it meets.
Type* Inference::pattern_signature(const syntax::QualifiedType& signature) {
  Scheme scheme = noted(signature, environment_.convert_in_pattern(signature, module_, type_variables_));
  scheme.scoped = scheme.variables.size();
  return name_parts(scheme, signature.type->position);
}

// Its type, with an Unknown for each variable. The scoped ones come into scope as names for those.
Type* Inference::name_parts(const Scheme& scheme, Position position) {
  std::vector<Type*> variables;
  for (const Name name : scheme.variables) {
    variables.push_back(fresh());
    if (variables.size() > scheme.scoped) continue;
    type_variables_.emplace_back(name, variables.back());
    if (mono_local_binds_) bound_by_patterns_[variables.back()] = level_;
  }
  return store_.substitute(scheme.type, variables, position);
}

}  // namespace lazuli::types
