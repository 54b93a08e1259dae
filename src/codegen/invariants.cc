#include "codegen/invariants.h"

#include <algorithm>

#include "codegen/definitions.h"

namespace lazuli::codegen {

namespace {

bool is_pure(const Instruction& step) {
  return step.op == Op::Primitive && info(step.primitive).purity == PrimitiveInfo::Purity::Pure;
}

}  // namespace

Invariants::Invariants(const Procedure& procedure, const Flow& flow, const Loop& loop, Guards& guards)
    : procedure(procedure), flow(flow), loop(loop), guards(guards) {
  for_each_instruction([&](const Instruction& instruction, Label) {
    if (refines(instruction)) return;
    for (const Local result : instruction.results) {
      const auto [found, is_first] = definitions_.try_emplace(result, &instruction);
      if (!is_first) found->second = nullptr;
    }
  });
  find_needed_numbers();
}

// The guards do not hold while a number that they unbox is a thunk. So they take only those that every round
// evaluates, and those that go into a check, which an array's bounds have mostly needed already.
void Invariants::find_needed_numbers() {
  Atoms checked;
  for_each_instruction([&](const Instruction& step, Label label) {
    if (step.op == Op::Unbox && flow.is_in_every_round(label, loop)) needed_numbers_.insert(&step);
    const auto fails = [&](Label target) { return procedure.nodes[target].is_cold; };
    if (step.op == Op::Switch && std::ranges::any_of(step.targets, fails)) checked.push_back(step.args[0]);
  });
  while (!checked.empty()) {
    const Instruction* step = definition(checked.back());
    checked.pop_back();
    if (step != nullptr && needed_numbers_.insert(step).second && is_pure(*step))
      checked.insert(checked.end(), step->args.begin(), step->args.end());
  }
}

const Instruction* Invariants::definition(const Atom& atom) const {
  const auto found = atom.is_local() ? definitions_.find(atom.as_local()) : definitions_.end();
  return found == definitions_.end() ? nullptr : found->second;
}

const Instruction* Invariants::definition_by(Primitive primitive, const Atom& atom) const {
  const Instruction* step = definition(atom);
  return step != nullptr && is_primitive(*step, primitive) ? step : nullptr;
}

bool Invariants::contains(const Atom& atom) {
  if (!atom.is_local() || !definitions_.contains(atom.as_local())) return true;
  const Instruction* step = definition(atom);
  if (step == nullptr) return false;
  if (const auto found = known_.find(step); found != known_.end()) return found->second;
  const bool may_move =
      is_pure(*step) || opens(*step) || (step->op == Op::Unbox && needed_numbers_.contains(step));
  const bool result =
      may_move && std::ranges::all_of(step->args, [&](const Atom& arg) { return contains(arg); });
  return known_[step] = result;
}

Atom Invariants::hoist(const Atom& invariant) {
  const Instruction* step = definition(invariant);
  if (step == nullptr) return invariant;
  if (const std::optional<Atom> known = hoisted(step)) return *known;
  Instruction copy = *step;
  for (Atom& arg : copy.args) arg = hoist(arg);
  const Atom result = guards.compute(std::move(copy), procedure.locals[invariant.as_local()]);
  return hoisted_[step] = result;
}

std::optional<Atom> Invariants::hoisted(const Instruction* step) const {
  const auto found = hoisted_.find(step);
  return found == hoisted_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace lazuli::codegen
