// The dominators and innermost loops of a procedure whose nodes are in order.
#pragma once

#include <vector>

#include "codegen/flat.h"

namespace lazuli::codegen {

// It is entered only at its first node.
struct Loop {
  std::vector<Label> nodes;    // In order.
  std::vector<Label> latches;  // Those that jump back.
};

class Flow {
 public:
  explicit Flow(const Procedure& procedure);

  [[nodiscard]] const std::vector<Label>& predecessors(Label label) const { return predecessors_[label]; }
  // The last node that is on every path to this one. Not for the first.
  [[nodiscard]] Label dominator(Label label) const { return dominators_[label]; }
  [[nodiscard]] bool dominates(Label first, Label second) const;
  // Whether every whole round of the loop passes the node.
  [[nodiscard]] bool is_in_every_round(Label label, const Loop& loop) const;
  [[nodiscard]] std::vector<Loop> innermost_loops() const;

 private:
  [[nodiscard]] Label common_dominator(Label a, Label b) const;
  [[nodiscard]] std::vector<Label> latches_of(Label head) const;

  std::vector<std::vector<Label>> predecessors_;
  std::vector<Label> dominators_;
};

}  // namespace lazuli::codegen
