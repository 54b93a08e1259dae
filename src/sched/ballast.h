// Keeps a spark with its data. Not thread-safe.
//
// Some kinds of spark each read a part of a structure that is spread over the nodes, and are sent to their
// parts. The sparks that those make read smaller parts, and copying such a part costs more than reading it.
// So one with much input is lent only once this node has worked for as long, since a thief first wanted it,
// as its whole heap would take to move. That shows that the work is large for its data.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "heap/heap.h"
#include "sched/clock.h"
#include "sched/spark_queue.h"

namespace lazuli::sched {

class Ballast {
 public:
  Ballast(const heap::Heap& heap, Clock& clock) : heap_(heap), clock_(clock) {}

  // A spark has gone to its data, from this node or to it.
  void on_placed(Value thunk, bool is_arrival);
  void on_unplaced(uint32_t code) { ++unplaced_[code]; }
  // Whether so many in a row have stayed that evaluators need not ask.
  [[nodiscard]] bool seldom_leaves(uint32_t code) const;
  // Whether sparks with this code have been going to their data.
  [[nodiscard]] bool follows_data(uint32_t code) const;
  // Whether the next spark should be looked at before its creator can enter it, and so fetch its input.
  [[nodiscard]] bool expects_placement() const { return sparks_to_watch_ > 0; }
  void on_spark(uint32_t code);
  // Whether the group's sparks should stay here for now.
  bool holds(const SparkQueue::Group& group, Time now);

 private:
  struct Weighing {
    Duration first_processor_time{};
    Time next;  // kNever once the sparks may go.
  };

  // It counts a shared object each time that it meets it, but not a variable that the sibling has too.
  bool is_heavy(Value thunk, Value sibling);

  const heap::Heap& heap_;
  Clock& clock_;
  absl::flat_hash_map<uint32_t, size_t> placements_;   // By code.
  absl::flat_hash_map<uint64_t, Weighing> weighings_;  // By the group's number.
  absl::flat_hash_map<uint32_t, size_t> unplaced_;     // By code, in a row.
  size_t sparks_to_watch_ = 0;
  bool has_new_arrival_ = false;  // Of a new kind, and no spark has been made since.
  std::vector<Value> pending_;
};

}  // namespace lazuli::sched
