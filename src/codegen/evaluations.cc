// Finds the locals that are tagged on every path, and then rewrites:
//
//   evaluate x, x tagged     =>  nothing
//   shorten x, x tagged      =>  nothing
//   enter x, x tagged        =>  return x
//   evaluate x; w = unbox x  =>  x, w = evaluate_word x, whose fast path has one test
//
// A local stays tagged across a collection. What is loaded from the heap never counts as tagged, since a copy
// on another node may hold a placeholder there.
#include <llvm/ADT/BitVector.h>

#include <algorithm>

#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

using llvm::BitVector;

bool is_tagged(const Atom& atom, const BitVector& tagged) {
  return !atom.is_local() || tagged[atom.as_local()];
}

bool gives_tagged(const Instruction& instruction, size_t result, const BitVector& tagged) {
  switch (instruction.op) {
    case Op::Move:
    case Op::Shorten:
      return is_tagged(instruction.args[result], tagged);
    case Op::Primitive:
      return info(instruction.primitive).result == 'p';
    case Op::Allocate:
      return instruction.shapes[result].tag != 0;
    case Op::Call:
      return !instruction.gives_tuple;
    default:
      return instruction.op == Op::Box || instruction.op == Op::Evaluate;
  }
}

void step(const Instruction& instruction, BitVector& tagged) {
  absl::InlinedVector<bool, 8> after;
  for (size_t i = 0; i < instruction.results.size(); ++i)
    after.push_back(gives_tagged(instruction, i, tagged));
  for (size_t i = 0; i < after.size(); ++i) tagged[instruction.results[i]] = after[i];
}

// If a node ends by asking whether a local is tagged, and takes its second target when it is: that local.
std::optional<Local> tested_local(const Node& node) {
  if (node.instructions.size() < 2 || node.last().cases != std::vector<uint64_t>{0}) return std::nullopt;
  const Instruction& test = node.instructions.end()[-2];
  if (test.op != Op::Primitive || test.primitive != Primitive::IsEvaluated || !test.args[0].is_local() ||
      node.last().args[0] != Atom::local(test.results[0])) {
    return std::nullopt;
  }
  return test.args[0].as_local();
}

std::vector<BitVector> tagged_at_starts(const Procedure& procedure) {
  std::vector<BitVector> starts(procedure.nodes.size(), BitVector(procedure.locals.size(), true));
  starts[0].reset();
  for (const Local param : procedure.evaluated_params) starts[0].set(param);
  for (bool again = true; std::exchange(again, false);) {
    for (Label label = 0; label < procedure.nodes.size(); ++label) {
      BitVector tagged = starts[label];
      for (const Instruction& instruction : procedure.nodes[label].instructions) step(instruction, tagged);
      const Instruction& last = procedure.nodes[label].last();
      const std::optional<Local> tested = tested_local(procedure.nodes[label]);
      for (size_t i = 0; i < last.targets.size(); ++i) {
        if (tested && i == 1) tagged.set(*tested);
        const Label target = last.targets[i];
        again = again || (target <= label && starts[target].test(tagged));
        starts[target] &= tagged;
      }
    }
  }
  return starts;
}

void rewrite(Node& node, BitVector tagged) {
  std::vector<Instruction> kept;
  for (Instruction& instruction : node.instructions) {
    const bool evaluates = instruction.op == Op::Evaluate || instruction.op == Op::Shorten;
    if (evaluates && is_tagged(instruction.args[0], tagged)) continue;
    if (instruction.op == Op::Enter && is_tagged(instruction.args[0], tagged)) instruction.op = Op::Return;
    step(instruction, tagged);
    if (instruction.op == Op::Unbox && !kept.empty() && kept.back().op == Op::Evaluate &&
        kept.back().args == instruction.args) {
      kept.back().op = Op::EvaluateWord;
      kept.back().results.push_back(instruction.results[0]);
    } else {
      kept.push_back(std::move(instruction));
    }
  }
  node.instructions = std::move(kept);
}

void mark_own_thunks(Procedure& procedure) {
  BitVector is_own(procedure.locals.size());
  for (Node& node : procedure.nodes) {
    for (Instruction& instruction : node.instructions) {
      for (size_t i = 0; i < instruction.shapes.size(); ++i) is_own.set(instruction.results[i]);
      if (instruction.op != Op::Evaluate && instruction.op != Op::EvaluateWord) continue;
      instruction.expects_thunk = is_own[instruction.results[0]];
    }
  }
}

}  // namespace

void remove_needless_evaluations(Procedure& procedure) {
  std::vector<BitVector> starts = tagged_at_starts(procedure);
  for (Label label = 0; label < procedure.nodes.size(); ++label) {
    rewrite(procedure.nodes[label], std::move(starts[label]));
  }
  mark_own_thunks(procedure);
}

}  // namespace lazuli::codegen
