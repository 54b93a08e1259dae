// What the samples say of each thunk code. Evaluators call cheap(), add(), is_repeated() and is_pooled(); the
// rest is the loop's.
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
// A table whose rows are lazy tables counts as a tree.
#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"

namespace lazuli::graph {

// A code's place in the CodeTable.
using CodeNumber = uint32_t;

struct Samples {
  // Which of them apply depends on the links, and is not known when the first samples are taken. A thunk
  // whose value is not passed on is repeated by every reader, with all that it needs. That pays only under
  // the first limit, which is what the messages of a fetch cost.
  static constexpr std::array<Duration, 6> kLimits{25us, 750us, 1500us, 3ms, 6ms, 12ms};

  uint32_t runs = 0;
  std::array<uint32_t, kLimits.size()> over{};
  Duration cost{};
  Duration elapsed{};         // With every thunk that they forced.
  uint32_t results = 0;       // That were looked into.
  uint32_t told_results = 0;  // That are worth passing on.
  bool has_sparked = false;
  bool makes_table = false;  // It has left thunks in an array.
  absl::btree_set<CodeNumber> leaves;
  absl::btree_set<std::pair<CodeNumber, CodeNumber>> siblings;  // Left side by side in one result.
};

class Costs {
 public:
  enum class Growth : uint8_t { None, Stream, Tree };

  struct Verdict {
    Growth growth = Growth::None;
    bool is_judged = false;         // The code itself needs no more samples.
    bool is_family_judged = false;  // Nor does any in its family.
    bool is_cheap = false;
    bool is_told = false;   // Its values are passed on, as far as is known.
    bool is_spark = false;  // The scheduler places such thunks, so only a lazy array has copies of them.
    // These three leave out what the thunk itself costs.
    bool grows_tree = false;
    bool is_tree_judged = false;
    bool grows_cheap_tree = false;
    Duration cost{};  // These two are means.
    Duration elapsed{};

    [[nodiscard]] bool is_repeatable() const { return is_cheap && growth != Growth::Stream; }
    [[nodiscard]] bool is_copyable() const { return is_repeatable() && !is_spark; }
  };

  explicit Costs(size_t codes) : codes_(codes) {}

  // What grows from a copy may cost as much as a wait, since it spares many. A thunk whose value is passed on
  // may cost twice as much, since few are then repeated.
  [[nodiscard]] Duration cheap() const { return Samples::kLimits[limit_.load(std::memory_order_relaxed)]; }
  void set_round_trip(Duration round_trip);

  void add(CodeNumber code, const Samples& samples);
  // With the evaluators stopped.
  [[nodiscard]] const Samples& samples(CodeNumber code) const { return codes_[code].samples; }
  void note_spark(CodeNumber code);
  // Another node has found the code cheap, and sent a copy. Returns whether that is news.
  bool vouch(CodeNumber code);

  const Verdict& verdict(CodeNumber code) {
    if (codes_[code].epoch != epoch_.load(std::memory_order_relaxed)) judge(code);
    return codes_[code].verdict;
  }
  // All that the code leaves, directly or not.
  std::vector<CodeNumber> family(CodeNumber code);
  // Whether it is in the family of a copy that has come here, so that other nodes may evaluate the same.
  [[nodiscard]] bool is_repeated(CodeNumber code) const { return codes_[code].is_repeated; }
  // Whether its thunks are entries, so that few are really repeated. See Note [Findings].
  [[nodiscard]] bool is_pooled(CodeNumber code) const { return codes_[code].is_pooled; }
  void set_pooled(CodeNumber code, bool is_pooled) { codes_[code].is_pooled = is_pooled; }
  [[nodiscard]] bool has_repeated() const { return has_repeated_; }

 private:
  enum class Part : uint8_t { Copy, Growth };

  struct Judgement {
    bool is_judged = true;
    bool is_cheap = true;
  };
  struct Family {
    std::vector<CodeNumber> members;  // Sorted, and with the code itself only if it leads back to itself.
    Growth growth = Growth::None;
    uint64_t epoch = 0;  // Of the next two.
    Judgement judgement;
    bool has_tree = false;
  };
  struct Code {
    Samples samples;
    std::atomic<bool> is_repeated = false;
    std::atomic<bool> is_pooled = false;
    bool is_grown = false;  // Below some copy.
    bool is_vouched = false;
    bool is_spark = false;

    Verdict verdict;
    uint64_t epoch = 0;
    std::shared_ptr<Family> family;
    uint64_t family_epoch = 0;
  };

  [[nodiscard]] bool is_cheap(const Samples& samples, Part part) const;
  [[nodiscard]] bool is_enough(const Samples& samples) const;
  void judge(CodeNumber number);
  void judge_members(Family& family);
  void include(Judgement& judgement, const Code& member, Part part) const;
  Family& family_of(CodeNumber number);
  [[nodiscard]] std::vector<CodeNumber> descendants(CodeNumber number) const;
  [[nodiscard]] std::vector<bool> ancestors(CodeNumber number, std::span<const CodeNumber> among) const;
  void mark_grown(CodeNumber number);

  std::mutex mutex_;
  std::deque<Code> codes_;
  std::atomic<size_t> limit_ = Samples::kLimits.size() - 2;  // The highest, until a link has been measured.
  std::atomic<bool> has_repeated_ = false;
  std::atomic<uint64_t> epoch_ = 1;  // Rises with every sample.
  uint64_t family_epoch_ = 1;        // Rises with every new leaf, and every new pair of siblings.
};

}  // namespace lazuli::graph
