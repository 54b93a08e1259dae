#include "codegen/loops.h"

#include <absl/container/btree_set.h>

#include <algorithm>

namespace lazuli::codegen {

Flow::Flow(const Procedure& procedure)
    : predecessors_(procedure.nodes.size()), dominators_(procedure.nodes.size()) {
  for (Label label = 0; label < procedure.nodes.size(); ++label) {
    for (const Label target : procedure.nodes[label].last().targets) predecessors_[target].push_back(label);
  }
  // A node's first predecessor comes before it, so these start as a tree, and only move towards its root.
  for (Label label = 1; label < dominators_.size(); ++label) dominators_[label] = predecessors_[label][0];
  for (bool again = true; std::exchange(again, false);) {
    for (Label label = 1; label < dominators_.size(); ++label) {
      Label common = dominators_[label];
      for (const Label from : predecessors_[label]) common = common_dominator(common, from);
      again = std::exchange(dominators_[label], common) != common || again;
    }
  }
}

Label Flow::common_dominator(Label a, Label b) const {
  while (a != b) a > b ? a = dominators_[a] : b = dominators_[b];
  return a;
}

bool Flow::dominates(Label first, Label second) const {
  while (second > first) second = dominators_[second];
  return second == first;
}

bool Flow::is_in_every_round(Label label, const Loop& loop) const {
  return std::ranges::all_of(loop.latches, [&](Label latch) { return dominates(label, latch); });
}

std::vector<Label> Flow::latches_of(Label head) const {
  std::vector<Label> latches = predecessors_[head];
  std::erase_if(latches, [&](Label from) { return from < head || !dominates(head, from); });
  return latches;
}

std::vector<Loop> Flow::innermost_loops() const {
  std::vector<Loop> loops;
  for (Label head = 0; head < predecessors_.size(); ++head) {
    const std::vector<Label> latches = latches_of(head);
    absl::btree_set<Label> nodes{head};
    bool is_innermost = !latches.empty();
    for (std::vector<Label> left = latches; is_innermost && !left.empty();) {
      const Label label = left.back();
      left.pop_back();
      if (!nodes.insert(label).second) continue;
      is_innermost = predecessors_[label].back() < label;
      left.insert(left.end(), predecessors_[label].begin(), predecessors_[label].end());
    }
    if (is_innermost) loops.push_back({{nodes.begin(), nodes.end()}, latches});
  }
  return loops;
}

}  // namespace lazuli::codegen
