// Gives each value one name, so that what a later pass learns of it holds for all of its uses.
//
//   x = move y; ... x ...            =>  ... y ...     if every definition of x gives it y, or x itself
//   b = write a i v; ... b ...       =>  ... a ...
//
// Lowering follows Core's scopes, so y is not defined again while x is in use.
#include <algorithm>
#include <numeric>

#include "codegen/definitions.h"
#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

bool gives_its_array(const Instruction& instruction) {
  return instruction.op == Op::Primitive && instruction.args.size() == 3 &&
         (instruction.primitive == Primitive::ArrayWrite || item_bytes(instruction.primitive) > 0);
}

class Copies {
 public:
  explicit Copies(const Procedure& procedure)
      : procedure_(procedure),
        names_(procedure.locals.size()),
        sources_(procedure.locals.size()),
        is_original_(procedure.locals.size()) {
    std::iota(names_.begin(), names_.end(), 0);
    for (const Local param : procedure.params) is_original_[param] = true;
    for (const Node& node : procedure.nodes) {
      for (const Instruction& instruction : node.instructions) note(instruction);
    }
    for (bool again = true; std::exchange(again, false);) {
      for (Local local = 0; local < names_.size(); ++local) again = rename(local) || again;
    }
  }

  Local name_of(Local local) {
    while (names_[local] != local) local = names_[local] = names_[names_[local]];
    return local;
  }

 private:
  void note(const Instruction& instruction) {
    if (refines(instruction)) return;
    const bool copies = instruction.op == Op::Move || gives_its_array(instruction);
    for (size_t i = 0; i < instruction.results.size(); ++i) {
      const Local result = instruction.results[i];
      if (copies && may_stand_for(instruction.args[i], result)) {
        sources_[result].push_back(instruction.args[i].as_local());
      } else {
        is_original_[result] = true;
      }
    }
  }

  // A thunk's own local must name the thunk to the end, and so is never evaluated in place.
  [[nodiscard]] bool may_stand_for(const Atom& source, Local copy) const {
    if (!source.is_local() || procedure_.locals[source.as_local()] != procedure_.locals[copy]) return false;
    return !procedure_.is_thunk() || source.as_local() != procedure_.params.back();
  }

  bool rename(Local local) {
    if (is_original_[local] || names_[local] != local) return false;
    std::optional<Local> only;
    for (const Local source : sources_[local]) {
      const Local name = name_of(source);
      if (name == local) continue;
      if (only && *only != name) return false;
      only = name;
    }
    if (only) names_[local] = *only;
    return only.has_value();
  }

  const Procedure& procedure_;
  std::vector<Local> names_;
  std::vector<Locals> sources_;
  std::vector<bool> is_original_;
};

void drop_moves_to_self(Instruction& move) {
  for (size_t i = move.results.size(); i-- > 0;) {
    if (move.args[i] != Atom::local(move.results[i])) continue;
    move.results.erase(move.results.begin() + i);
    move.args.erase(move.args.begin() + i);
  }
}

}  // namespace

void propagate_copies(Procedure& procedure) {
  Copies copies(procedure);
  for (Node& node : procedure.nodes) {
    for (Instruction& instruction : node.instructions) {
      if (instruction.op == Op::Move || refines(instruction)) {
        for (Local& result : instruction.results) result = copies.name_of(result);
      }
      for (Atom& arg : instruction.args) {
        if (arg.is_local()) arg.value = copies.name_of(arg.as_local());
      }
      if (instruction.op == Op::Move) drop_moves_to_self(instruction);
    }
    std::erase_if(node.instructions,
                  [](const Instruction& move) { return move.op == Op::Move && move.results.empty(); });
  }
}

}  // namespace lazuli::codegen
