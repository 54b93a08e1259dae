// The job's thunks and functions: their numbers on the wire, and how long their thunks take here.
// Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "code/object.h"

namespace lazuli::graph {

class CodeTable {
 public:
  // Below these, a thunk is cheaper to evaluate than to lend along with others, or than to wait a round trip
  // for.
  static constexpr Duration kTrivial = 2us;
  static constexpr Duration kCheap = 100us;
  static constexpr Duration kLong = 10ms;  // The cost after five overruns in a row.

  // One slow run may only mean that the process was set aside. So a cost rises step by step, and one that is
  // too high is measured again now and then.
  struct Code {
    Header header;
    uint32_t number = 0;
    bool is_sparked = false;  // Its thunks have been lent as sparks, so they are left to the scheduler.
    bool is_shared = false;   // One was lent with a spark, and turned out to be needed elsewhere meanwhile.
    bool is_wanted = false;   // A reader has asked for one of its thunks, or for what lay just above.
    bool takes_branches = false;  // See Note [Branches].
    uint64_t loans_without_branches = 0;
    // A bit for each free variable that was new when such a spark was last lent. The others may be shared.
    uint64_t new_variables = 0;
    uint64_t runs = 0;  // Ahead of a reader.
    int64_t waits =
        0;             // Those in a row that waited for other work. Each that ends in time makes it negative.
    int64_t left = 0;  // Its thunks that packets have left behind, less those that then went as extras.
    int64_t asked = 0;
    uint32_t refusals = 0;  // Since its cost last fell by much.
    Duration cost{};

    [[nodiscard]] bool is_lendable() const { return !is_sparked && !is_shared; }
    // A reader that goes one way down a tree asks for half of what it is left, at most.
    [[nodiscard]] bool is_read_whole() const { return asked > 0 && 3 * asked >= 2 * left; }
    bool should_try(Duration limit) {
      constexpr uint32_t kFirstRetry = 16;
      if (is_sparked || cost < limit) return !is_sparked;
      ++refusals;
      return refusals >= kFirstRetry && std::has_single_bit(refusals);
    }
    void measure(Duration time, bool has_overrun) {
      if (has_overrun) {
        cost = std::min<Duration>(4 * cost + kCheap / 4, 1s);
      } else if (time < cost / 4) {
        cost = 2 * time;
        refusals = 0;
      } else {
        cost += (std::min(time, 4 * cost + kTrivial) - cost) / 2;
      }
    }
  };

  explicit CodeTable(const std::vector<Header>& headers) {
    for (const Header header : headers) {
      numbers_[header.low()] = codes_.size();
      codes_.push_back({.header = header, .number = static_cast<uint32_t>(codes_.size())});
    }
  }

  Code& of(Header header) {
    const auto found = numbers_.find(header.low());
    LAZULI_CHECK_JOB(found != numbers_.end());
    return codes_[found->second];
  }
  [[nodiscard]] const Code& of(Header header) const { return const_cast<CodeTable*>(this)->of(header); }
  void note_wanted(Code& code) { code.is_wanted = has_wanted_ = true; }
  [[nodiscard]] bool has_wanted() const { return has_wanted_; }
  // Throws Error.
  Code& at(uint64_t number) {
    if (number >= codes_.size()) throw Error("malformed graph message: the job has no code {}", number);
    return codes_[number];
  }

 private:
  std::vector<Code> codes_;
  bool has_wanted_ = false;
  absl::flat_hash_map<uint32_t, uint32_t> numbers_;
};

}  // namespace lazuli::graph
