// Which rows of one unfinished sweep are still to be started, as one replica sees it. It only keeps accounts.
//
//                 is put in the queue                         has an outcome
//     free --------------------------------------> tracked -----------------> ended
//      ^ |  follows another: see Note [Batches]       ^                         ^
//      | +--------------------------------> following-+ outlasts its batch      |
//      +--------- its batch ends without it ------+ +---------------------------+
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/sweep.pb.h"

namespace lazuli::store {

class RowPool {
 public:
  enum class State : uint8_t { kFree, kFollowing, kTracked, kEnded };

  explicit RowPool(uint32_t rows) : states_(rows, State::kFree), free_(rows) {}

  [[nodiscard]] bool has(uint32_t row) const { return row >= 1 && row <= states_.size(); }
  [[nodiscard]] State state(uint32_t row) const { return states_.at(row - 1); }
  void set(uint32_t row, State state);
  [[nodiscard]] bool has_ended() const { return ended_ == states_.size(); }
  std::optional<uint32_t> first_free();

  // A row has run for so long.
  void learn(double seconds);
  // Free rows of one page that should follow the next row to start. It leaves them free.
  std::vector<uint32_t> choose_followers(const Rows& rows, size_t threads);

 private:
  std::vector<State> states_;
  size_t free_ = 0;
  size_t ended_ = 0;
  uint32_t least_free_ = 1;  // No row before it is.
  size_t timed_ = 0;
  double mean_seconds_ = 0;  // Of the latest.
};

}  // namespace lazuli::store
