#include "codegen/apply.h"

#include "base/error.h"
#include "codegen/builder.h"
#include "codegen/cells.h"

namespace lazuli::codegen {

namespace {

constexpr uint32_t kFunctionTag = 1;

Atom load_header(Builder& out, Atom function) {
  return Atom::local(out.load(function, offset_of(0, kFunctionTag), Rep::Word));
}

// The operands of a call of an evaluated function.
Atoms call_operands(Builder& out, Atom function, std::span<const Atom> args) {
  Atoms operands{out.primitive(Primitive::And, {load_header(out, function), Atom::number(UINT32_MAX)})};
  operands.insert(operands.end(), args.begin(), args.end());
  operands.push_back(function);
  return operands;
}

Procedure partial_application(size_t held, size_t wanted) {
  Builder out(fmt::format("partial_{}_{}", held, wanted));
  out.procedure().entry = {Header::make(Kind::Function, 0, 1 + held, 0, wanted)};
  Atoms args(held);
  for (size_t i = 0; i < wanted; ++i) args.push_back(Atom::local(out.add_param(Rep::Pointer)));
  const Atom self = Atom::local(out.add_param(Rep::Pointer));
  const auto field = [&](size_t word) {
    return Atom::local(out.load(self, offset_of(word, kFunctionTag), Rep::Pointer));
  };
  const Atom function = field(1);
  for (size_t i = 0; i < held; ++i) args[i] = field(2 + i);
  out.evaluate(function);
  out.emit({Op::TailCall, {}, call_operands(out, function, args)});
  return std::move(out.procedure());
}

void apply_to_too_many(Builder& out, Atom function, std::span<const Atom> args, size_t arity) {
  const Local result = out.new_local(Rep::Pointer);
  out.emit({Op::Call, {result}, call_operands(out, function, args.first(arity))});
  Atoms rest{apply_routine(args.size() - arity)};
  rest.insert(rest.end(), args.begin() + static_cast<ptrdiff_t>(arity), args.end());
  rest.push_back(Atom::local(result));
  out.emit({Op::TailCall, {}, rest});
}

void apply_to_too_few(FlatProgram& program, Builder& out, Atom function, const Atoms& args, size_t arity) {
  Atoms words{Atom::symbol(Symbol::Kind::Header, program.procedures.size()), function};
  program.procedures.push_back(partial_application(args.size(), arity - args.size()));
  words.insert(words.end(), args.begin(), args.end());
  const Local result = out.new_local(Rep::Pointer);
  out.add_object(result, kFunctionTag, words);
  out.allocate();
  out.emit({Op::Return, {}, {Atom::local(result)}});
}

Procedure apply(FlatProgram& program, size_t count) {
  Builder out(fmt::format("apply_{}", count));
  Atoms args;
  for (size_t i = 0; i < count; ++i) args.push_back(Atom::local(out.add_param(Rep::Pointer)));
  const Atom function = Atom::local(out.add_param(Rep::Pointer));
  out.emit({Op::SafePoint});
  out.evaluate(function);
  const Atom high =
      out.primitive(Primitive::ShiftRightUnsigned, {load_header(out, function), Atom::number(kArityShift)});
  std::vector<SwitchCase> cases;
  for (size_t arity = 1; arity <= kMaxArity; ++arity) cases.push_back({arity, out.new_node()});
  out.branch(out.primitive(Primitive::And, {high, Atom::number(UINT8_MAX)}), cases, std::nullopt);
  for (const auto& [arity, label] : cases) {
    out.start(label);
    if (arity == count) {
      out.emit({Op::TailCall, {}, call_operands(out, function, args)});
    } else if (arity < count) {
      apply_to_too_many(out, function, args, arity);
    } else {
      apply_to_too_few(program, out, function, args, arity);
    }
  }
  return std::move(out.procedure());
}

}  // namespace

void add_apply_routines(FlatProgram& program) {
  LAZULI_CHECK(program.procedures.empty());
  program.procedures.resize(kMaxArity);
  program.procedures.push_back(find_cell_routine());
  for (size_t count = 1; count <= kMaxArity; ++count) {
    Procedure routine = apply(program, count);
    program.procedures[count - 1] = std::move(routine);
  }
  program.groups.push_back({.end_procedure = static_cast<uint32_t>(program.procedures.size())});
}

}  // namespace lazuli::codegen
