// Moves a full node's data out of its heap: into bales, which go to its disk, and when that is full to other
// nodes. MemoryGuard says when. It is the loop's, under Exclusive.
//
// Note [Overdrafts]
// A job that nearly fills both memory and disk has little room to read into, and look-ups would bring a round
// every moment. But data takes less on the disk than it weighs. So once a run has made parcels, and for as
// long as all its data would fit memory and disk together, a round may put more weight there than is allowed.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "graph/global_heap.h"
#include "machine/machine.h"

namespace lazuli::sched {

class Spiller {
 public:
  Spiller(machine::Machine& machine, graph::GlobalHeap& global_heap)
      : machine_(machine), global_heap_(global_heap) {}

  // The run's other nodes, in the order of its roster from this one on.
  void set_peers(const std::vector<net::Peer>& peers, uint64_t seed);
  void leave_thunks() { takes_thunks_ = false; }
  // For a root, which has none until it asks.
  void let_recruit() { may_recruit_ = !has_roster_; }
  [[nodiscard]] bool wants_peers() const { return may_recruit_ && patient_until_; }

  // Whether bales would have somewhere to go.
  [[nodiscard]] bool has_outlet() const;
  [[nodiscard]] bool has_disk_for(size_t bytes) const;
  // Gives the memory in use, or nothing if no bales are needed. It may not change the heap.
  using Measure = absl::FunctionRef<std::optional<size_t>()>;
  // Makes a major collection, measures, and makes bales. What the disk cannot take stays in memory, up to
  // `spare_bytes`, and is then deposited.
  void spill(size_t spare_bytes, bool keeps_copies, Measure measure, Time now);
  // Whether another round could free more than the last: that kept forks, or a snapshot kept room from it.
  bool take_held_back() { return std::exchange(has_held_back_, false); }
  [[nodiscard]] bool makes_parcels() const { return makes_parcels_; }
  // Whether much has come back since the last round.
  [[nodiscard]] bool is_reading() const;
  // Whether the last round stopped for want of spare memory, and all that it made has since gone.
  [[nodiscard]] bool can_go_on() const;
  // Whether shedding would have done in place of the last round.
  [[nodiscard]] bool was_mostly_copies() const { return was_mostly_copies_; }
  // Whether tasks must wait for other nodes to take bales.
  [[nodiscard]] bool is_busy(Time now);
  // Soon tries again a disk that was full and peers that have not answered, unless they have had their time.
  // Returns whether it is busy.
  bool insist(Time now);
  // Whether its last wait was for the disk, so that a round is worth another try.
  bool take_wait_for_disk() { return std::exchange(has_waited_for_disk_, false); }
  // Whether the file system has refused anything since the last round began.
  [[nodiscard]] bool is_disk_full() const;
  void on_relief() { patient_until_.reset(); }
  // What it has last insisted on, as a note for the job's status. Empty once there has been relief.
  [[nodiscard]] std::string_view hindrance() const { return patient_until_ ? hindrance_ : ""; }
  // For the message of a run that ends for memory: lines about the disk, or none.
  [[nodiscard]] std::string explain() const;
  // A line for the job's log, once, if look-ups keep missing, or the disk is full.
  std::string_view take_warning();

 private:
  [[nodiscard]] bool fits_here(size_t used_bytes) const;
  machine::BalingPlan plan(size_t used_bytes, size_t spare_bytes);
  void deposit(bool insists, Time now);

  machine::Machine& machine_;
  graph::GlobalHeap& global_heap_;
  std::vector<net::Peer> candidates_;
  std::minstd_rand random_;
  bool takes_thunks_ = true;
  bool may_recruit_ = false;
  bool has_roster_ = false;
  bool owes_deposit_ = false;
  std::optional<Time> insists_at_;
  bool has_waited_for_disk_ = false;
  bool has_named_disk_ = false;  // In the log.
  bool was_mostly_copies_ = false;
  bool was_cut_short_ = false;
  bool has_held_back_ = false;
  bool makes_parcels_ = false;
  bool has_made_parcels_ = false;
  std::optional<Time> patient_until_;  // With nodes that do not answer, or a full disk.
  std::string_view hindrance_;
  size_t bale_bytes_ = SIZE_MAX;
  int scattered_rounds_ = 0;  // In a row.
  bool has_warned_ = false;
  // These four are as of the last round.
  uint64_t refusals_ = 0;
  uint64_t opened_bytes_ = 0;
  uint64_t scanned_bytes_ = 0;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace lazuli::sched
