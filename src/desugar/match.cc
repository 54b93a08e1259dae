#include "desugar/match.h"

#include <algorithm>
#include <functional>
#include <map>

#include "desugar/number.h"
#include "syntax/limits.h"

namespace lazuli::desugar {

using core::Alt;
using core::Expr;
using core::Rep;
using core::Var;
using syntax::Entity;
using syntax::Pattern;
using Kind = Pattern::Kind;

struct Matcher::Row {
  enum class Sort : uint8_t { Anything, Constructor, Word, SmallInteger, Test, View };

  std::vector<const Pattern*> patterns;  // The last is matched first.
  std::function<Expr*(Exit&)> body;
  std::vector<std::pair<const Pattern*, Var*>> lazy;  // To destructure once their variables may be used.

  // Of the pattern that is being matched.
  const Pattern* first = nullptr;
  Sort sort = Sort::Anything;
  bool is_forced = false;
  int64_t key = 0;  // A constant, or a constructor's index.

  // Whether this row can join a run that starts with `leader`.
  [[nodiscard]] bool continues(const Row& leader) const {
    return sort == leader.sort && sort < Sort::Test && first->written_order == leader.first->written_order &&
           (sort != Sort::Anything || leader.is_forced || !is_forced);
  }
};

namespace {

void collect_variables(const Pattern& pattern, std::vector<Entity*>& out) {
  if (pattern.kind == Kind::Var) out.push_back(pattern.entity);
  if (pattern.kind == Kind::Equal) return;
  if (pattern.kind == Kind::View) return collect_variables(*pattern.items[1], out);
  for (const Pattern* part : pattern.items) collect_variables(*part, out);
}

// Whether matching it again costs no more than selecting from a tuple of its variables.
bool is_shallow(const Pattern& pattern) {
  return pattern.items.size() <= syntax::kMaxTupleSize &&
         std::ranges::all_of(pattern.items, [](const Pattern* part) {
           return part->kind == Kind::Var || part->kind == Kind::Wildcard;
         });
}

template <typename Row>
std::map<int64_t, std::vector<Row>> split_by_key(std::span<Row> rows) {
  std::map<int64_t, std::vector<Row>> groups;
  for (Row& row : rows) groups[row.key].push_back(std::move(row));
  return groups;
}

}  // namespace

std::string name_for(const Pattern& pattern) {
  if (pattern.kind == Kind::As || pattern.kind == Kind::Bang) return name_for(*pattern.items[0]);
  return pattern.kind == Kind::Var ? std::string(pattern.entity->name.text()) : "subject";
}

Expr* Matcher::function_body(const std::vector<Var*>& subjects, const std::vector<syntax::Clause>& clauses,
                             std::string_view cause) {
  std::vector<Row> rows;
  rows.reserve(clauses.size());
  for (const syntax::Clause& clause : clauses) {
    rows.push_back({.patterns = {clause.patterns.rbegin(), clause.patterns.rend()},
                    .body = [this, &clause](Exit& exit) { return clause_body(clause, exit); }});
  }
  return or_fail(clauses[0].position, cause,
                 [&](Exit& exit) { return match({subjects.rbegin(), subjects.rend()}, rows, exit); });
}

Expr* Matcher::case_of(const std::vector<Expr*>& scrutinees, const std::vector<syntax::Clause>& clauses,
                       std::string_view cause) {
  std::vector<Var*> subjects;
  for (const Pattern* pattern : clauses[0].patterns) subjects.push_back(program_.new_var(name_for(*pattern)));
  Expr* result = function_body(subjects, clauses, cause);
  for (size_t i = 0; i < subjects.size(); ++i) result = bind_subject(subjects[i], scrutinees[i], result);
  return result;
}

Expr* Matcher::strict_binding(const Pattern& pattern, Expr* value, Translator::Body body) {
  Var* subject = program_.new_var(name_for(pattern));
  return bind_subject(subject, value, matching(pattern, subject, body));
}

Expr* Matcher::matching(const Pattern& pattern, Var* subject, Translator::Body body) {
  return or_fail(pattern.position, "the pattern of a binding does not match", [&](Exit& exit) {
    return match_one(pattern, subject, exit, [&](Exit&) { return body(); });
  });
}

void Matcher::destructure(const Pattern& pattern, Var* whole, const std::vector<Entity*>& variables,
                          const std::vector<Var*>& results, std::vector<core::Binding>& out) {
  const auto value_of = [&](size_t i) { return program_.ref(translator_.value_of(*variables[i])); };
  if (variables.size() <= 1 || is_shallow(pattern)) {
    for (size_t i = 0; i < variables.size(); ++i) {
      out.push_back({results[i], matching(pattern, whole, [&] { return value_of(i); })});
    }
    return;
  }
  const core::Constructor* tuple = representation_.tuple(variables.size());
  Var* parts = program_.new_part(whole, ".parts");
  const auto gather = [&] {
    std::vector<Expr*> values(variables.size());
    for (size_t i = 0; i < values.size(); ++i) values[i] = value_of(i);
    return program_.con(tuple, values);
  };
  out.push_back({parts, matching(pattern, whole, gather)});
  for (size_t i = 0; i < variables.size(); ++i) {
    out.push_back({results[i], representation_.select(program_.ref(parts), tuple, i)});
  }
}

Expr* Matcher::jump(Exit& exit) {
  if (exit.var == nullptr) exit.var = program_.new_var("otherwise");
  return program_.app(program_.ref(exit.var), {program_.con(representation_.tuple(0), {})});
}

Expr* Matcher::with_exit(const Exit& exit, Expr* target, Expr* body) {
  Var* ignored = program_.new_var("ignored");
  ignored->is_one_shot = true;
  return program_.let(exit.var, program_.lam({ignored}, target), body);
}

Expr* Matcher::or_fail(syntax::Position position, std::string_view cause, Attempt attempt) {
  Exit exit;
  Expr* body = attempt(exit);
  return exit.var == nullptr ? body : with_exit(exit, translator_.failure(position, cause), body);
}

Expr* Matcher::first_of(size_t count, Exit& exit, absl::FunctionRef<Expr*(size_t, Exit&)> attempt) {
  std::vector<std::pair<Exit, Expr*>> earlier;
  Expr* result = nullptr;
  for (size_t i = 0; result == nullptr; ++i) {
    Exit next;
    result = attempt(i, i + 1 == count ? exit : next);
    if (next.var != nullptr) earlier.emplace_back(next, std::exchange(result, nullptr));
  }
  for (size_t i = earlier.size(); i-- > 0;) result = with_exit(earlier[i].first, result, earlier[i].second);
  return result;
}

// If `body` starts by evaluating the subject, there is no need for a thunk.
Expr* Matcher::bind_subject(Var* subject, Expr* value, Expr* body) {
  const bool evaluates = body->kind == Expr::Kind::Case && body->body->kind == Expr::Kind::Var &&
                         body->body->var == subject && unused_binders_.contains(body->var);
  if (!evaluates) return program_.let(subject, value, body);
  body->body = value;
  body->var = subject;
  return body;
}

Expr* Matcher::match_one(const Pattern& pattern, Var* subject, Exit& exit, Attempt body) {
  Row row{.patterns = {&pattern}, .body = body};
  return match({subject}, {&row, 1}, exit);
}

Expr* Matcher::match(Subjects subjects, Rows rows, Exit& exit) {
  if (subjects.empty()) {
    return first_of(rows.size(), exit, [&](size_t i, Exit& next) {
      return with_lazy_patterns(rows[i], [&] { return rows[i].body(next); });
    });
  }
  Var* subject = subjects.back();
  subjects.pop_back();
  std::vector<size_t> starts;
  for (size_t i = 0; i < rows.size(); ++i) {
    take_first_pattern(rows[i], subject);
    if (starts.empty() || !rows[i].continues(rows[starts.back()])) starts.push_back(i);
  }
  starts.push_back(rows.size());
  return first_of(starts.size() - 1, exit, [&](size_t i, Exit& next) {
    return match_run(subjects, subject, rows.subspan(starts[i], starts[i + 1] - starts[i]), next);
  });
}

// Deals with all of the pattern that needs no test.
void Matcher::take_first_pattern(Row& row, Var* subject) {
  const Pattern* pattern = row.patterns.back();
  syntax::check_depth(pattern->position);
  row.patterns.pop_back();
  row.is_forced = false;
  const auto is_newtype = [&] {
    return pattern->kind == Kind::Con && pattern->entity->parent->kind == Entity::Kind::Newtype;
  };
  for (; pattern->kind == Kind::As || pattern->kind == Kind::Bang || pattern->kind == Kind::Typed ||
         is_newtype();
       pattern = pattern->items.back()) {
    if (pattern->kind == Kind::As) translator_.bind(*pattern->items[0]->entity, subject);
    if (pattern->kind == Kind::Bang) row.is_forced = true;
  }
  row.first = pattern;
  row.sort = Row::Sort::Anything;
  if (pattern->kind == Kind::Var) {
    translator_.bind(*pattern->entity, subject);
  } else if (pattern->kind == Kind::Lazy) {
    row.lazy.emplace_back(pattern->items[0], subject);
  } else if (pattern->kind == Kind::Con) {
    row.sort = Row::Sort::Constructor;
    row.key = pattern->entity->index;
  } else if (pattern->kind == Kind::Char) {
    row.sort = Row::Sort::Word;
    row.key = pattern->code;
  } else if (pattern->kind == Kind::Equal) {
    classify_constant(row);
  } else if (pattern->kind == Kind::View) {
    row.sort = Row::Sort::View;
  }
}

void Matcher::classify_constant(Row& row) {
  row.sort = Row::Sort::Test;
  const syntax::Expr& constant = *row.first->items[1];
  const bool is_negative = constant.kind == Kind::App;
  const syntax::Expr& number = is_negative ? *constant.items[1] : constant;
  if (number.kind != Kind::Integer) return;
  const Entity* type = translator_.type_of_number(number);
  if (representation_.rep_of(type) == Rep::Word) {
    row.sort = Row::Sort::Word;
  } else if (type == translator_.modules().builtin_type("Integer") && small_value(number.name.name.text())) {
    row.sort = Row::Sort::SmallInteger;
  }
  const auto magnitude = static_cast<uint64_t>(wrapped_value(number.name.name.text()));
  row.key = static_cast<int64_t>(is_negative ? 0 - magnitude : magnitude);
}

Expr* Matcher::match_run(const Subjects& rest, Var* subject, Rows run, Exit& exit) {
  const Row::Sort sort = run[0].sort;
  if (sort == Row::Sort::Constructor) return match_constructors(rest, subject, run, exit);
  if (sort == Row::Sort::Word || sort == Row::Sort::SmallInteger)
    return match_words(rest, subject, run, exit);
  const bool is_forced = run[0].is_forced;
  const Pattern& first = *run[0].first;
  Expr* result = sort == Row::Sort::View ? match_view(rest, subject, run, exit) : match(rest, run, exit);
  if (sort == Row::Sort::Test) {
    Expr* equals = translator_.expression(*first.items[0]);
    Expr* test = program_.app(equals, {program_.ref(subject), translator_.expression(*first.items[1])});
    result = representation_.branch(test, result, jump(exit));
  }
  return is_forced ? inspect(subject, {default_alt(result)}) : result;
}

Expr* Matcher::match_view(Subjects rest, Var* subject, Rows row, Exit& exit) {
  const Pattern& view = *row[0].first;
  return with_lazy_patterns(row[0], [&] {
    Expr* value = program_.app(translator_.expression(*view.items[0]), {program_.ref(subject)});
    Var* viewed = rest.emplace_back(program_.new_var(name_for(*view.items[1])));
    row[0].patterns.push_back(view.items[1]);
    return bind_subject(viewed, value, match(std::move(rest), row, exit));
  });
}

Expr* Matcher::inspect(Var* subject, std::vector<Alt> alts) {
  Expr* result = representation_.choose(program_.ref(subject), std::move(alts));
  unused_binders_.insert(result->var);
  return result;
}

Expr* Matcher::match_constructors(const Subjects& rest, Var* subject, Rows run, Exit& exit) {
  const size_t constructors = run[0].first->entity->parent->members.size();
  std::vector<Alt> alts;
  for (auto& [index, rows] : split_by_key(run)) alts.push_back(match_fields(rest, rows, exit));
  if (alts.size() < constructors) alts.push_back(default_alt(jump(exit)));
  return inspect(subject, std::move(alts));
}

// An unpacked field is boxed again, which the optimiser undoes where it can.
Alt Matcher::match_fields(Subjects rest, Rows rows, Exit& exit) {
  const Pattern& first = *rows[0].first;
  const core::Constructor* constructor = representation_.constructor(*first.entity);
  std::vector<Var*> fields(first.items.size());
  std::vector<Var*> boxed(first.items.size());
  for (size_t i = 0; i < fields.size(); ++i) {
    fields[i] = program_.new_var(name_for(*first.items[i]), constructor->fields[i].rep);
    boxed[i] = fields[i]->rep == Rep::Pointer ? fields[i] : program_.new_var(fields[i]->name);
  }
  for (size_t n = boxed.size(); n-- > 0;) rest.push_back(boxed[first.index_of_written(n)]);
  std::vector<const Pattern*> patterns;
  for (Row& row : rows) {
    patterns.push_back(row.first);
    for (size_t n = boxed.size(); n-- > 0;)
      row.patterns.push_back(row.first->items[first.index_of_written(n)]);
  }
  const std::vector<Var*> dictionaries = translator_.unpack_dictionaries(patterns);
  Expr* body = match(std::move(rest), rows, exit);
  for (size_t i = 0; i < fields.size(); ++i) {
    if (boxed[i] == fields[i]) continue;
    body = program_.let(boxed[i], representation_.box(fields[i]->rep, program_.ref(fields[i])), body);
  }
  fields.insert(fields.end(), dictionaries.begin(), dictionaries.end());
  if (!first.only_carries || dictionaries.empty()) return constructor_alt(constructor, fields, body);
  // See Translator::construct.
  Var* package = program_.new_var("package");
  return constructor_alt(
      constructor, {package},
      inspect(package, {constructor_alt(representation_.tuple(fields.size()), fields, body)}));
}

Expr* Matcher::match_words(const Subjects& rest, Var* subject, Rows run, Exit& exit) {
  const bool is_integer = run[0].sort == Row::Sort::SmallInteger;
  std::vector<Alt> alts;
  for (auto& [word, rows] : split_by_key(run)) {
    alts.push_back({.kind = Alt::Kind::Word, .word = word, .body = match(rest, rows, exit)});
  }
  alts.push_back(default_alt(jump(exit)));
  Var* word = program_.new_var("word", Rep::Word);
  std::vector<Alt> boxes = {
      constructor_alt(is_integer ? representation_.builtin("Small") : program_.word_box, {word},
                      representation_.choose(program_.ref(word), std::move(alts), Rep::Word))};
  if (is_integer) boxes.push_back(default_alt(jump(exit)));
  return inspect(subject, std::move(boxes));
}

// A view's function and a right-hand side may use the variables of every pattern before them.
Expr* Matcher::with_lazy_patterns(Row& row, Translator::Body body) {
  std::vector<core::Binding> bindings;
  for (const auto& [pattern, subject] : std::exchange(row.lazy, {})) {
    std::vector<Entity*> variables;
    collect_variables(*pattern, variables);
    std::vector<Var*> results;
    results.reserve(variables.size());
    for (const Entity* variable : variables)
      results.push_back(program_.new_var(std::string(variable->name.text())));
    destructure(*pattern, subject, variables, results, bindings);
    for (size_t i = 0; i < variables.size(); ++i) translator_.bind(*variables[i], results[i]);
  }
  Expr* result = body();
  for (size_t i = bindings.size(); i-- > 0;)
    result = program_.let(bindings[i].var, bindings[i].value, result);
  return result;
}

Expr* Matcher::clause_body(const syntax::Clause& clause, Exit& exit) {
  return translator_.with_declarations(clause.where, [&] {
    return first_of(clause.bodies.size(), exit, [&](size_t i, Exit& next) {
      return guarded(clause.bodies[i].guards, *clause.bodies[i].body, next);
    });
  });
}

Expr* Matcher::guarded(std::span<const syntax::Statement> guards, const syntax::Expr& body, Exit& exit) {
  if (guards.empty()) return translator_.expression(body);
  const syntax::Statement& guard = guards[0];
  syntax::check_depth(guard.position);
  const auto rest = [&] { return guarded(guards.subspan(1), body, exit); };
  if (guard.declarations != nullptr) return translator_.with_declarations(guard.declarations, rest);
  if (guard.pattern == nullptr && guard.value->entity == translator_.modules().builtin_value("otherwise"))
    return rest();
  Expr* value = translator_.expression(*guard.value);
  if (guard.pattern == nullptr) {
    Expr* if_true = rest();
    return representation_.branch(value, if_true, jump(exit));
  }
  Var* subject = program_.new_var(name_for(*guard.pattern));
  return bind_subject(subject, value,
                      match_one(*guard.pattern, subject, exit, [&](Exit&) { return rest(); }));
}

}  // namespace lazuli::desugar
