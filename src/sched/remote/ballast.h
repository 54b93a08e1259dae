// Keeps a spark with its data. Not thread-safe; evaluators may call what is const.
//
// Some kinds of spark each read a part of a structure that is spread over the nodes, and are sent to their
// parts. Whoever took one away would have to fetch its part. So one of such a kind is lent only if it takes
// longer to run than its input does to move.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "graph/codec/size_estimate.h"
#include "graph/hints/placement/inputs.h"
#include "heap/heap.h"
#include "sched/clock.h"
#include "sched/local/spark_queue.h"

namespace lazuli::sched {

class Ballast {
 public:
  Ballast(const heap::Heap& heap, Clock& clock) : heap_(heap), clock_(clock) {}

  // A spark has gone to its data, from this node or to it.
  void on_placed(Value thunk, bool is_arrival);
  // A spark of any code may now read a husk. See Note [Gifts].
  void on_given() { has_given_ = true; }
  // Likewise a plot, and no result will take the place of its input. See Note [Sowing].
  void on_sown() { has_sown_ = true; }
  [[nodiscard]] bool has_sown() const { return has_sown_; }
  void on_sent_from_maker(uint32_t code) { recursions_.insert(code); }
  // Whether a spark that has come to its input seems about to make sparks for other nodes.
  [[nodiscard]] bool leads_to_others(Value thunk) const;
  // Whether it has next to no input of its own, here or elsewhere.
  bool is_free_to_go(Value spark, Value sibling);
  void on_unplaced(uint32_t code) { ++unplaced_[code]; }
  // Whether so many in a row have stayed that evaluators need not ask.
  [[nodiscard]] bool seldom_leaves(uint32_t code) const;
  // Whether sparks with this code have been going to their data.
  [[nodiscard]] bool follows_data(uint32_t code) const;
  // Whether a spark of this code that is in no list stays for a moment, whatever its input.
  [[nodiscard]] bool holds_at_first(uint32_t code) const;
  // Whether the next spark, or the next list of them, should be looked at before its creator can enter it,
  // and so fetch its input.
  [[nodiscard]] bool expects_spark() const { return sparks_to_watch_.load(std::memory_order_relaxed) > 0; }
  [[nodiscard]] bool expects_list() const { return lists_to_watch_.load(std::memory_order_relaxed) > 0; }
  // These two come from any evaluator: a run has made sparks, and one has ended with a list of this code.
  void on_shown(uint32_t code, Duration took);
  void on_list(uint32_t code, size_t length);
  [[nodiscard]] bool is_listed(uint32_t code) const { return lists_[slot_of(code)].code == code; }
  // Whether its lists are long, and each as long as the last, as those of a program with shards are.
  [[nodiscard]] bool is_in_rounds(uint32_t code) const {
    return is_listed(code) && lists_[slot_of(code)].is_steady;
  }
  void on_spark(Value thunk);
  void set_has_spilled(bool has_spilled) {
    has_spilled_ = has_spilled;
    unspilled_.clear();
  }
  // Whether the group's first spark, which should take `each`, is to stay here for now. Only a thief that is
  // idle gains by what it would wait.
  bool holds(const SparkQueue::Group& group, Duration each, bool is_thief_idle, Time now);
  // Those of its input, if holds() has found that heavy. Otherwise 0.
  [[nodiscard]] size_t heavy_objects(const SparkQueue::Group& group) const;

 private:
  static constexpr int kListedBits = 6;

  struct Lists {
    std::atomic<uint32_t> code = 0;
    std::atomic<size_t> length = 0;
    std::atomic<bool> is_steady = false;
  };
  // Of a group's first spark.
  struct Weighing {
    Duration first_processor_time{};
    size_t gone = 0;
    std::optional<size_t> objects;  // Of its input. 0 if it is free to go to any thief.
    bool is_lazy = false;
    Time next;  // kNever once it may go.
  };

  bool is_spilled(const SparkQueue::Group& group);
  bool is_spread(Value spark, Value sibling);
  bool is_lazy_tree(const SparkQueue::Group& group, size_t objects);
  size_t weigh(Value spark, Value sibling, size_t most_steps);
  static size_t slot_of(uint32_t code) { return Grains::Key{code}.hash() >> (64 - kListedBits); }

  const heap::Heap& heap_;
  Clock& clock_;
  bool has_spilled_ = false;
  bool has_given_ = false;
  bool has_sown_ = false;
  absl::flat_hash_map<uint32_t, size_t> placements_;   // By code.
  absl::flat_hash_set<uint32_t> recursions_;           // Codes whose sparks this node has made and placed.
  absl::flat_hash_map<uint64_t, Weighing> weighings_;  // By the group's number.
  absl::flat_hash_map<uint32_t, int64_t> unplaced_;    // By code, in a row.
  absl::flat_hash_map<uint32_t, size_t> light_;        // Likewise.
  absl::flat_hash_set<std::pair<uint64_t, size_t>> unspilled_;  // A group's number, and how many have gone.
  std::atomic<int64_t> sparks_to_watch_ = 0;
  std::atomic<int64_t> lists_to_watch_ = 0;
  std::array<Lists, 1 << kListedBits> lists_;  // By the hash of their code.
  size_t sparks_to_learn_ = 0;                 // Since an arrival.
  graph::Inputs inputs_{heap_};
  graph::SizeEstimate estimate_;
  std::vector<Value> pending_;
};

}  // namespace lazuli::sched
