// Checks every read and write of an array or of bytes against the object's own length.
//
//   Index a i   =>   case LtUnsigned i (Length a) of 0 -> Raise ...; _ -> Index a i
//
// This is what keeps a program inside its objects, whatever its instances of Ix or Eq say and whatever
// precondition it breaks. The library checks too, but only to give a better message. It runs last, with or
// without the optimiser, so that no pass can move an access away from its check.

#include <bit>

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

bool is_access(const Expr* expr) {
  if (expr->kind != Kind::Prim) return false;
  const Primitive primitive = expr->primitive;
  return primitive == Primitive::ArrayIndex || primitive == Primitive::ArrayRead ||
         primitive == Primitive::ArrayWrite || item_bytes(primitive) > 0;
}

class Checker {
 public:
  explicit Checker(Program& program) : program_(program) {}

  void run() {
    for (Binding& global : program_.globals) visit(global.value);
    message_->is_global = true;
    program_.globals.push_back({message_, program_.bytes("an index is out of range")});
  }

 private:
  // The check of a scrutinee goes round its whole case, which thus keeps its form.
  void visit(Expr*& expr) {
    Expr* access = expr->kind == Kind::Case ? expr->body : expr;
    if (!is_access(access)) return for_each_child(*expr, [&](Expr*& child) { visit(child); });
    for (Expr*& arg : access->args) visit(arg);
    for (Alt& alt : expr->alts) visit(alt.body);
    expr = checked(*access, expr);
  }

  Expr* checked(Expr& access, Expr* body) {
    if (access.args[0]->kind != Kind::Var) {
      Var* object = program_.new_var("object");
      Expr* value = std::exchange(access.args[0], program_.ref(object));
      return force(program_, value, object, checked(access, body));
    }
    const unsigned bytes = item_bytes(access.primitive);
    Var* length = program_.new_var("length", Rep::Word);
    Var* count = program_.new_var("count", Rep::Word);
    Expr* failure = program_.case_of(program_.prim(Primitive::Raise, {program_.ref(message_)}),
                                     program_.new_var("_"), {});
    Expr* test = program_.case_of(
        program_.prim(Primitive::LtUnsigned, {program_.add(*access.args[1]), program_.ref(count)}),
        program_.new_var("_", Rep::Word),
        {{.kind = Alt::Kind::Word, .word = 0, .body = failure}, {.body = body}});
    Expr* items =
        program_.prim(Primitive::ShiftRightUnsigned,
                      {program_.ref(length), program_.word(bytes > 0 ? std::countr_zero(bytes) : 0)});
    Expr* measure = program_.prim(bytes > 0 ? Primitive::BytesLength : Primitive::ArrayLength,
                                  {program_.ref(access.args[0]->var)});
    return force(program_, measure, length, force(program_, items, count, test));
  }

  Program& program_;
  Var* message_ = program_.new_var("badIndex");
};

}  // namespace

void check_indices(Program& program) { Checker(program).run(); }

}  // namespace lazuli::core
