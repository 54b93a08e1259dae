#include "codegen/builder.h"

#include "base/error.h"

namespace lazuli::codegen {

Builder::Builder(std::string name) {
  procedure_.name = std::move(name);
  new_node();
}

Local Builder::new_local(Rep rep) {
  procedure_.locals.push_back(rep);
  return procedure_.locals.size() - 1;
}

Local Builder::add_param(Rep rep) { return procedure_.params.emplace_back(new_local(rep)); }

Label Builder::new_node() {
  procedure_.nodes.emplace_back();
  return procedure_.nodes.size() - 1;
}

void Builder::emit(Instruction instruction) {
  procedure_.nodes[current_].instructions.push_back(std::move(instruction));
}

Atom Builder::primitive(Primitive primitive, Atoms args, Rep rep) {
  const Local result = new_local(rep);
  emit({.op = Op::Primitive, .results = {result}, .args = std::move(args), .primitive = primitive});
  return Atom::local(result);
}

Local Builder::load(Atom object, int64_t offset, Rep rep, std::optional<Header> record) {
  const Local result = new_local(rep);
  emit({.op = Op::Load, .results = {result}, .args = {object}, .number = offset, .record = record});
  return result;
}

Atom Builder::load_header_part(Atom object, uint64_t tag, int64_t first_byte, uint8_t bits) {
  const Local result = new_local(Rep::Word);
  emit({.op = Op::Load,
        .results = {result},
        .args = {object},
        .number = offset_of(0, tag) + first_byte,
        .bits = bits});
  return Atom::local(result);
}

void Builder::move(Locals results, Atoms args) {
  LAZULI_CHECK(results.size() == args.size());
  if (!results.empty()) emit({Op::Move, std::move(results), std::move(args)});
}

void Builder::evaluate(Atom value) {
  if (value.is_local()) emit({Op::Evaluate, {value.as_local()}, {value}});
}

void Builder::jump(Label target) { emit({.op = Op::Jump, .targets = {target}}); }

void Builder::branch(Atom word, std::vector<SwitchCase> cases, std::optional<Label> fallback) {
  if (!fallback && cases.empty()) return emit({Op::Trap});
  const Label last = fallback ? *fallback : cases.back().target;
  Instruction instruction{Op::Switch, {}, {word}};
  for (const auto& [value, target] : cases) {
    if (target == last) continue;
    instruction.cases.push_back(value);
    instruction.targets.push_back(target);
  }
  if (instruction.cases.empty()) return jump(last);
  instruction.targets.push_back(last);
  emit(std::move(instruction));
}

void Builder::return_to(Local result, Label target) {
  for (Label label = 0; label < procedure_.nodes.size(); ++label) {
    Node& node = procedure_.nodes[label];
    if (node.instructions.empty() || (node.last().op != Op::TailCall && node.last().op != Op::Enter))
      continue;
    start(label);
    if (node.last().op == Op::TailCall) {
      node.last().op = Op::Call;
      node.last().results = {result};
    } else {
      node.last() = {Op::Move, {result}, node.last().args};
      evaluate(Atom::local(result));
    }
    jump(target);
  }
}

void Builder::add_object(Local result, uint32_t tag, const Atoms& words) {
  allocation_.results.push_back(result);
  allocation_.shapes.push_back({static_cast<uint32_t>(words.size()), tag});
  allocation_.args.insert(allocation_.args.end(), words.begin(), words.end());
}

void Builder::allocate() {
  if (allocation_.results.empty()) return;
  if (allocation_.args.size() * sizeof(uint64_t) > abi::kAllocationSlackBytes) {
    throw Error("{} is too large to compile: it builds more than {} KiB in one step", procedure_.name,
                abi::kAllocationSlackBytes >> 10);
  }
  emit(std::exchange(allocation_, {Op::Allocate}));
}

}  // namespace lazuli::codegen
