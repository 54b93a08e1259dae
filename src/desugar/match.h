// Compiles pattern matching to `case`, by backtracking, so that no right-hand side is copied. Not
// thread-safe.
//
// Rows are split into runs whose first patterns are of one sort, and the runs are tried in order:
//   variables      go on to the next column
//   constructors   one `case`, whose alternatives go on with the fields, all in one written order
//   constants      of a machine word, a character or a small Integer: one `case` on the word
//   other tests    a call of (==), for one row
//   views          a call of the function, for one row, whose result is matched next
// What to do when a run or a guard fails is a let-bound lambda of one ignored argument. It is only ever
// called in tail position, so it becomes a jump. Clauses that cannot be reached are not translated.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "desugar/translator.h"

namespace lazuli::desugar {

class Matcher {
 public:
  explicit Matcher(Translator& translator)
      : translator_(translator),
        program_(translator.program()),
        representation_(translator.representation()) {}

  // In these two, `cause` is the message when nothing matches.
  core::Expr* function_body(const std::vector<core::Var*>& subjects,
                            const std::vector<syntax::Clause>& clauses, std::string_view cause);
  core::Expr* case_of(const std::vector<core::Expr*>& scrutinees, const std::vector<syntax::Clause>& clauses,
                      std::string_view cause);

  core::Expr* strict_binding(const syntax::Pattern& pattern, core::Expr* value, Translator::Body body);

  // Adds bindings that give each of `results` the value of the same one of the pattern's `variables`,
  // matching `whole` only on demand. A binding uses only those before it.
  void destructure(const syntax::Pattern& pattern, core::Var* whole,
                   const std::vector<syntax::Entity*>& variables, const std::vector<core::Var*>& results,
                   std::vector<core::Binding>& out);

 private:
  // Where to go on failure. It has a variable once something jumps to it.
  struct Exit {
    core::Var* var = nullptr;
  };
  using Attempt = absl::FunctionRef<core::Expr*(Exit&)>;

  struct Row;
  using Rows = std::span<Row>;
  using Subjects = std::vector<core::Var*>;  // The last is matched first.

  core::Expr* jump(Exit& exit);
  core::Expr* with_exit(const Exit& exit, core::Expr* target, core::Expr* body);
  core::Expr* or_fail(syntax::Position position, std::string_view cause, Attempt attempt);
  core::Expr* first_of(size_t count, Exit& exit, absl::FunctionRef<core::Expr*(size_t, Exit&)> attempt);
  core::Expr* bind_subject(core::Var* subject, core::Expr* value, core::Expr* body);

  core::Expr* matching(const syntax::Pattern& pattern, core::Var* subject, Translator::Body body);
  core::Expr* match_one(const syntax::Pattern& pattern, core::Var* subject, Exit& exit, Attempt body);
  core::Expr* match(Subjects subjects, Rows rows, Exit& exit);
  void take_first_pattern(Row& row, core::Var* subject);
  void classify_constant(Row& row);
  core::Expr* match_run(const Subjects& rest, core::Var* subject, Rows run, Exit& exit);
  core::Expr* match_view(Subjects rest, core::Var* subject, Rows row, Exit& exit);
  core::Expr* inspect(core::Var* subject, std::vector<core::Alt> alts);
  core::Expr* match_constructors(const Subjects& rest, core::Var* subject, Rows run, Exit& exit);
  core::Alt match_fields(Subjects rest, Rows rows, Exit& exit);
  core::Expr* match_words(const Subjects& rest, core::Var* subject, Rows run, Exit& exit);
  core::Expr* with_lazy_patterns(Row& row, Translator::Body body);
  core::Expr* clause_body(const syntax::Clause& clause, Exit& exit);
  core::Expr* guarded(std::span<const syntax::Statement> guards, const syntax::Expr& body, Exit& exit);

  Translator& translator_;
  core::Program& program_;
  Representation& representation_;
  absl::flat_hash_set<const core::Var*> unused_binders_;  // Of each `case` that `inspect` has made.
};

// A name, for people, for the value that a pattern matches.
std::string name_for(const syntax::Pattern& pattern);

}  // namespace lazuli::desugar
