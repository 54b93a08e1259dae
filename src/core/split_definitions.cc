// Cuts a huge definition into pieces, since most passes, and LLVM, take more than linear time in one
// function.
//
//   e   =>   piece x y     with a new NOINLINE global  piece = \x y -> e,  if e is one link of a very long
//   chain
//
//   case e of v { many alternatives }
//     =>  case e of v -> if v < middle then case v of { the first half } else case v of { the second }
//
// Statements, guards, list items and operands all nest, so a chain is found by its height. A large function
// of ordinary shape, such as one with many local functions, is not high, and stays whole.
#include <span>

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr size_t kMostHeight = 200;
constexpr size_t kPieceHeight = 48;
constexpr size_t kMostAlternatives = 256;
constexpr size_t kPieceAlternatives = 64;
constexpr size_t kMostParameters = 32;

size_t height(const Expr* expr) {
  size_t most = 0;
  for_each_child(*expr, [&](const Expr* child) { most = std::max(most, height(child)); });
  return most + 1;
}

int64_t key_of(const Alt& alt) { return alt.kind == Alt::Kind::Con ? alt.constructor->index : alt.word; }

class Splitter {
 public:
  Splitter(Program& program, const Var* owner) : program_(program), owner_(owner) {}

  void split_cases(Expr*& expr) {
    for_each_child(*expr, [&](Expr*& child) { split_cases(child); });
    if (expr->alts.size() <= kMostAlternatives) return;
    std::vector<Alt> alts = std::move(expr->alts);
    Var* otherwise = nullptr;
    Expr* fallback = nullptr;
    if (alts.back().kind == Alt::Kind::Default) {
      otherwise = program_.new_var("otherwise");
      fallback = program_.lam({program_.new_var("_")}, alts.back().body);
      alts.pop_back();
    }
    std::ranges::sort(alts, {}, key_of);
    Expr* body = search(alts, expr->var, otherwise);
    expr = force(program_, expr->body, expr->var,
                 fallback != nullptr ? program_.let(otherwise, fallback, body) : body);
  }

  // Gives the height of what is left. A link with too many free variables is passed over.
  size_t split_chains(Expr*& expr) {
    size_t most = 0;
    for_each_child(*expr, [&](Expr*& child) { most = std::max(most, split_chains(child)); });
    if (most < kPieceHeight || expr->kind == Kind::Lam) return most + 1;
    expr = outline(expr);
    return 1;
  }

 private:
  Expr* search(std::span<const Alt> alts, Var* subject, Var* otherwise) {
    if (alts.size() <= kPieceAlternatives) {
      std::vector<Alt> piece(alts.begin(), alts.end());
      if (otherwise != nullptr)
        piece.push_back({.body = program_.app(program_.ref(otherwise), {dummy(program_, Rep::Pointer)})});
      return outline(
          program_.case_of(program_.ref(subject), program_.new_var("_", subject->rep), std::move(piece)));
    }
    const size_t half = alts.size() / 2;
    Var* key = program_.new_var("key", Rep::Word);
    Expr* test = program_.case_of(
        program_.prim(Primitive::Lt, {program_.ref(key), program_.word(key_of(alts[half]))}),
        program_.new_var("_", Rep::Word),
        {{.kind = Alt::Kind::Word, .word = 0, .body = search(alts.subspan(half), subject, otherwise)},
         {.body = search(alts.first(half), subject, otherwise)}});
    Expr* value = program_.ref(subject);
    if (subject->rep == Rep::Pointer) value = program_.prim(Primitive::ConstructorIndex, {value});
    return force(program_, value, key, test);
  }

  Expr* outline(Expr* expr) {
    const std::vector<Var*> free = free_variables(expr);
    return free.size() > kMostParameters
               ? expr
               : move_to_function(program_, expr, free, program_.new_part(owner_, ".piece"));
  }

  Program& program_;
  const Var* owner_;
};

}  // namespace

void split_definitions(Program& program) {
  for (size_t i = program.globals.size(); i-- > 0;) {
    auto [var, value] = program.globals[i];
    Splitter splitter(program, var);
    if (height(value) > kMostHeight) splitter.split_chains(value);
    splitter.split_cases(value);
    program.globals[i].value = value;
  }
}

}  // namespace lazuli::core
