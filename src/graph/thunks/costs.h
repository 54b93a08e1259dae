// What the samples say of each thunk code. Evaluators call add() and is_repeated(); the rest is the loop's.
//
// Note [Cheap thunks]
// An evaluation *costs* its own time and that of the thunks which it makes and forces itself. It *leaves* the
// new thunks that are still unevaluated in its result. A code's *family* is itself and all that it leaves,
// directly or not: whoever takes a copy of the thunk may come to evaluate any of them. So a code is cheap
// only if its whole family has been seen to be, and none of them makes sparks.
//
// A code that is in its own family grows a structure. If a result ever holds two thunks that lead back to it,
// that is a tree, whose home cannot guess which way a reader will go. Otherwise it is a stream, which the
// home can evaluate ahead of all its readers, and which each would have to repeat from where its copy begins.
#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <utility>
#include <vector>

#include "base/time.h"

namespace lazuli::graph {

// A code's place in the CodeTable.
using CodeNumber = uint32_t;

struct Samples {
  uint32_t runs = 0;  // That were seen to end. The times include those that were not.
  Duration cost{};
  Duration worst{};    // The largest part of `cost`.
  Duration elapsed{};  // With every thunk that they forced.
  bool has_sparked = false;
  uint32_t looked_into = 0;  // Of the runs.
  uint32_t small_results = 0;
  absl::btree_set<CodeNumber> leaves;
  absl::btree_set<std::pair<CodeNumber, CodeNumber>> siblings;  // Left side by side in one result.

  void add_time(Duration own, Duration all);
};

class Costs {
 public:
  enum class Growth : uint8_t { None, Stream, Tree };

  struct Verdict {
    Growth growth = Growth::None;
    bool is_judged = false;         // The code itself needs no more samples.
    bool is_family_judged = false;  // Nor does any in its family.
    bool is_told = false;           // Its values are small, so they are passed on, and few are found twice.
    Duration dearest = Duration::max();  // The highest mean cost in its family, if that is known.
    Duration elapsed{};                  // Its own mean.
  };

  // Repeating a thunk that costs this much is as bad as waiting for it on the fastest of links.
  static constexpr Duration kCheap = 300us;
  static constexpr Duration kCheapIfTold = 1ms;
  // No sample counts for more, since the process may have been set aside.
  static constexpr Duration kLongestSample = 4ms;

  explicit Costs(size_t codes) : codes_(codes) {}

  void add(CodeNumber code, const Samples& samples);
  void note_spark(CodeNumber code);
  // Another node has found the code cheap, and sent a copy. Returns whether that is news.
  bool vouch(CodeNumber code);

  const Verdict& verdict(CodeNumber code) {
    if (codes_[code].epoch != epoch_.load(std::memory_order_relaxed)) judge(code);
    return codes_[code].verdict;
  }
  // Whether it is in the family of a copy that has come here, so that other nodes may evaluate the same.
  [[nodiscard]] bool is_repeated(CodeNumber code) const { return codes_[code].is_repeated; }
  [[nodiscard]] bool has_repeated() const { return has_repeated_; }

 private:
  struct Code {
    Samples samples;
    std::atomic<bool> is_repeated = false;
    bool is_vouched = false;
    bool is_spark = false;

    Verdict verdict;
    uint64_t epoch = 0;
    std::vector<CodeNumber> family;
    uint64_t family_epoch = 0;
  };

  void judge(CodeNumber number);
  // Sorted, and with the code itself only if it leads back to itself.
  const std::vector<CodeNumber>& descendants(CodeNumber number);
  Growth growth_of(CodeNumber number);
  void mark_repeated(CodeNumber number);

  std::mutex mutex_;
  std::deque<Code> codes_;
  std::atomic<bool> has_repeated_ = false;
  std::atomic<uint64_t> epoch_ = 1;  // Rises with every sample.
  uint64_t family_epoch_ = 1;        // Rises with every new leaf.
};

}  // namespace lazuli::graph
