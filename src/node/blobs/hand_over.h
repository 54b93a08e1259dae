// Before a node leaves, has others copy the files on its own disk. Protocol logic, on the loop's thread.
//
// Note [Heirs]
// A running job sees to its own copies, at each snapshot. One that is queued, held or stopped cannot, and
// would lose its snapshots as the machines are replaced. So each of its files goes to the first few machines
// in an order that only the file's name decides. All who leave choose the same ones, so copies do not
// multiply, and a host that looks for the file asks those early.
#pragma once

#include <deque>
#include <set>

#include "node/blobs/partners.h"

namespace lazuli::node {

class HandOver {
 public:
  // The vault is not a shared one.
  HandOver(Vault& vault, Partners& partners) : vault_(vault), partners_(partners) {}

  // It leaves out the files of `tended_jobs`. Only the first call counts.
  void begin(const std::set<Hash>& tended_jobs);
  [[nodiscard]] bool is_done() const { return state_ == State::kDone; }

 private:
  enum class State : uint8_t { kNew, kUnderWay, kDone };

  void take_next_file();
  void ask_next_heir(const wire::PartRequest& plea);

  Vault& vault_;
  Partners& partners_;
  State state_ = State::kNew;
  std::deque<Vault::File> files_;
  Partners::Choice heirs_;  // Of the file in hand. Its `wanted` are the copies that it still lacks.
};

}  // namespace lazuli::node
