// What every round of a loop would compute alike, and has its guards compute it instead.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>

#include "codegen/guards.h"
#include "codegen/loops.h"

namespace lazuli::codegen {

class Invariants {
 public:
  // `procedure` is as `flow` saw it, and does not change.
  Invariants(const Procedure& procedure, const Flow& flow, const Loop& loop, Guards& guards);

  void for_each_instruction(const auto& visit) const {
    for (const Label label : loop.nodes) {
      for (const Instruction& instruction : procedure.nodes[label].instructions) visit(instruction, label);
    }
  }

  // The loop's only definition of it, if it has one.
  [[nodiscard]] const Instruction* definition(const Atom& atom) const;
  [[nodiscard]] const Instruction* definition_by(Primitive primitive, const Atom& atom) const;

  bool contains(const Atom& atom);
  // Its value in the guards.
  Atom hoist(const Atom& invariant);
  [[nodiscard]] std::optional<Atom> hoisted(const Instruction* step) const;

  const Procedure& procedure;
  const Flow& flow;
  const Loop& loop;
  Guards& guards;

 private:
  void find_needed_numbers();

  absl::flat_hash_map<Local, const Instruction*> definitions_;  // Null if there are several.
  absl::flat_hash_set<const Instruction*> needed_numbers_;
  absl::flat_hash_map<const Instruction*, bool> known_;
  absl::flat_hash_map<const Instruction*, Atom> hoisted_;
};

}  // namespace lazuli::codegen
