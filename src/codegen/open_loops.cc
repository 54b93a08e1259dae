// Note [Fast loops]
//
// An innermost loop that uses the same array in each round gets a fast copy, behind guards:
//
//   --> guards --hold--> fast copy, which jumps back to its own start
//        ^  '----------> one round of the plain loop --.
//        '---------------------------------------------'
//
// The guards do once what every round would do alike, if they can without evaluating anything. Otherwise the
// plain round evaluates what it needs, and they try again. So nothing is evaluated, fetched or refused sooner
// than it would have been, and each failure keeps its message. The fast copy leaves out:
//
//  - each step from a constant, a record or a Cell to an array's store, and the numbers in those records
//  - the evaluation of numbers that it does not change (invariants.cc)
//  - the checks that the guards imply (implied_checks.cc)
//
// What the guards find is held in ordinary locals, which the collector updates. Both copies use the loop's
// own locals, and so share its exits.
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "codegen/definitions.h"
#include "codegen/implied_checks.h"
#include "codegen/invariants.h"
#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

constexpr size_t kMostInstructions = 1000;

// Where every round makes a call, what is open would only wait in the frame.
bool is_short_and_direct(const Procedure& procedure, const Flow& flow, const Loop& loop) {
  size_t size = 0;
  for (const Label label : loop.nodes) {
    const std::vector<Instruction>& steps = procedure.nodes[label].instructions;
    size += steps.size();
    if (size > kMostInstructions) return false;
    if (std::ranges::count(steps, Op::Call, &Instruction::op) > 0 && flow.is_in_every_round(label, loop))
      return false;
  }
  return true;
}

class LoopOpener {
 public:
  LoopOpener(Builder& out, const Procedure& original, const Flow& flow, const Loop& loop)
      : out_(out), head_(loop.nodes[0]), guards_(out, head_), invariants_(original, flow, loop, guards_) {}

  void run() {
    bool has_array = false;
    invariants_.for_each_instruction(
        [&](const Instruction& step, Label) { has_array |= reaches_array(step); });
    if (!has_array) return;
    const Label entry = out_.new_node();
    out_.start(entry);
    hoist_steps();
    ways_ = imply_checks(invariants_);
    for (const Label label : invariants_.loop.nodes) copies_[label] = out_.new_node();
    for (const Label label : invariants_.loop.nodes) nodes()[copies_[label]] = fast_copy(label);
    out_.jump(copies_[head_]);
    for (const Label from : invariants_.flow.predecessors(head_)) redirect(from, entry);
    for (Label from = invariants_.procedure.nodes.size(); from < entry; ++from) redirect(from, entry);
    nodes()[head_].is_cold = true;
  }

 private:
  std::vector<Node>& nodes() { return out_.procedure().nodes; }

  bool reaches_array(const Instruction& step) {
    return (takes_length(step) || step.op == Op::FindCell) && invariants_.contains(step.args[0]);
  }

  void hoist_steps() {
    invariants_.for_each_instruction([&](const Instruction& step, Label) {
      if (reaches_array(step) || (step.op == Op::Unbox && invariants_.contains(Atom::local(step.results[0]))))
        invariants_.hoist(Atom::local(step.results[0]));
    });
    // The bounds, which lie beside the store. Liveness drops those that nothing uses.
    invariants_.for_each_instruction([&](const Instruction& step, Label) {
      if (!step.record || invariants_.procedure.locals[step.results[0]] == Rep::Pointer) return;
      const Atom record = invariants_.hoisted(invariants_.definition(step.args[0])).value_or(step.args[0]);
      if (guards_.has_checked(record, *step.record)) invariants_.hoist(Atom::local(step.results[0]));
    });
  }

  Node fast_copy(Label label) {
    const Node& plain = invariants_.procedure.nodes[label];
    Node copy{.is_cold = plain.is_cold};
    for (const Instruction& step : plain.instructions) {
      const std::optional<Atom> known = invariants_.hoisted(&step);
      copy.instructions.push_back(known ? Instruction{Op::Move, step.results, {*known}} : step);
    }
    // An exit may by now lead to the guards of another loop.
    copy.last() = nodes()[label].last();
    if (const auto way = ways_.find(label); way != ways_.end())
      copy.last() = {.op = Op::Jump, .targets = {copy.last().targets[way->second]}};
    for (Label& target : copy.last().targets) {
      if (const auto found = copies_.find(target); found != copies_.end()) target = found->second;
    }
    return copy;
  }

  void redirect(Label from, Label entry) { std::ranges::replace(nodes()[from].last().targets, head_, entry); }

  Builder& out_;
  Label head_;
  Guards guards_;
  Invariants invariants_;
  absl::flat_hash_map<Label, size_t> ways_;
  absl::flat_hash_map<Label, Label> copies_;
};

}  // namespace

void open_loops(Procedure& procedure) {
  const Flow flow(procedure);
  const std::vector<Loop> loops = flow.innermost_loops();
  if (loops.empty()) return;
  Builder out(procedure);
  for (const Loop& loop : loops) {
    if (is_short_and_direct(procedure, flow, loop)) LoopOpener(out, procedure, flow, loop).run();
  }
  procedure = std::move(out.procedure());
}

}  // namespace lazuli::codegen
