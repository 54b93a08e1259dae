// Which rows of one unfinished sweep are still to be started, as one replica sees it. It only keeps accounts.
//
//                 is put in the queue                         has an outcome
//     free --------------------------------------> tracked -----------------> ended
//      ^ |    is dealt: see Note [Batches]          |   ^ leaves its batch      ^
//      | +--------------------------------> batched <-+ |                       |
//      +------ is returned, or its node is lost --+ +---+-----------------------+
//      |                                            | its batch lists it no more |
//      +------------------ after a grace ------- awaited ------------------------+
//
// An awaited row has most likely been saved at the other two replicas, or was dealt after the list was made.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"

namespace lazuli::store {

class RowPool {
 public:
  enum class State : uint8_t { kFree, kBatched, kAwaited, kTracked, kEnded };
  static constexpr Duration kGrace = 5s;

  explicit RowPool(uint32_t rows) : states_(rows, State::kFree), free_(rows) {}

  [[nodiscard]] bool has(uint32_t row) const { return row >= 1 && row <= states_.size(); }
  [[nodiscard]] State state(uint32_t row) const { return states_.at(row - 1); }
  void set(uint32_t row, State state);
  [[nodiscard]] bool has_ended() const { return ended_ == states_.size(); }
  [[nodiscard]] size_t free_rows() const { return free_; }
  std::optional<uint32_t> first_free();
  // If it is in a batch, it is free again after the grace.
  void release(uint32_t row, Time now, Duration grace);
  void free_overdue(Time now);

  // A row has run for so long.
  void learn(double seconds);
  // Of the latest rows, or 0.
  [[nodiscard]] double mean_seconds() const { return mean_seconds_; }
  // Whether its rows are many, and are not known to outlast that patience often.
  [[nodiscard]] bool suits_batches(Duration patience) const;

 private:
  std::vector<State> states_;
  std::deque<std::pair<Time, uint32_t>> awaited_;  // Until when. Some have moved on.
  size_t free_ = 0;
  size_t ended_ = 0;
  uint32_t least_free_ = 1;  // No row before it is.
  size_t timed_ = 0;
  double mean_seconds_ = 0;
};

}  // namespace lazuli::store
