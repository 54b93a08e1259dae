// Opens each array once between two calls.
//
//   x = open a; ...; y = open a   =>   x = open a; ...; y = move x
//
// for each step that `opens`, if the first is on every path to the second. A call or a loop's start ends the
// sharing, since opening again costs less than keeping the result in the frame.
#include <algorithm>
#include <numeric>

#include "codegen/definitions.h"
#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

constexpr size_t kMostRemembered = 64;

using Openings = std::vector<const Instruction*>;

void share(Instruction& instruction, Openings& known, std::vector<Local>& names) {
  if (instruction.op == Op::Call) known.clear();
  if (!opens(instruction)) return;
  if (Atom& object = instruction.args[0]; object.is_local()) object.value = names[object.as_local()];
  const auto earlier = std::ranges::find_if(
      known, [&](const Instruction* other) { return is_same_operation(*other, instruction); });
  if (earlier != known.end()) {
    names[instruction.results[0]] = (*earlier)->results[0];
    instruction = {Op::Move, instruction.results, {Atom::local((*earlier)->results[0])}};
    return;
  }
  if (known.size() == kMostRemembered) known.erase(known.begin());
  known.push_back(&instruction);
}

}  // namespace

void share_openings(Procedure& procedure) {
  std::vector<std::optional<Openings>> starts(procedure.nodes.size());
  for (Label label = 0; label < starts.size(); ++label) {
    for (const Label target : procedure.nodes[label].last().targets) {
      if (target <= label) starts[target].emplace();
    }
  }
  std::vector<Local> names(procedure.locals.size());
  std::iota(names.begin(), names.end(), 0);
  for (Label label = 0; label < starts.size(); ++label) {
    Openings known = std::move(starts[label]).value_or(Openings{});
    for (Instruction& instruction : procedure.nodes[label].instructions) share(instruction, known, names);
    for (const Label target : procedure.nodes[label].last().targets) {
      if (target <= label) continue;
      if (!starts[target]) starts[target] = known;
      std::erase_if(*starts[target],
                    [&](const Instruction* one) { return std::ranges::count(known, one) == 0; });
    }
  }
  // Each later name of a Pointer is evaluated apart from the first until this.
  propagate_copies(procedure);
}

}  // namespace lazuli::codegen
