// Turns a short ASCII literal into a list of characters, which the code generator makes static, so that it is
// not decoded and allocated at each use. An error's message stays packed.
//
//   unpackString "ab"   =>   'a' : 'b' : []

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

void spell_out(Program& program, Expr* expr, size_t most_characters) {
  if (expr->kind == Kind::Case && expr->alts.empty()) return;
  const Expr* literal = unpacked_literal(expr);
  const auto is_ascii = [](char byte) { return (byte & 0x80) == 0; };
  if (literal == nullptr || literal->bytes.size() > most_characters ||
      !std::ranges::all_of(literal->bytes, is_ascii)) {
    for_each_child(*expr, [&](Expr* child) { spell_out(program, child, most_characters); });
    return;
  }
  Expr* list = program.con(other_constructor(program.cons), {});
  for (size_t i = literal->bytes.size(); i-- > 0;) {
    list =
        program.con(program.cons, {program.con(program.word_box, {program.word(literal->bytes[i])}), list});
  }
  *expr = *list;
}

}  // namespace

void spell_out_strings(Program& program, size_t most_characters) {
  for (const Binding& global : program.globals) spell_out(program, global.value, most_characters);
}

}  // namespace lazuli::core
