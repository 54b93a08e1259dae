// Injects random faults, within the store's one assumption: at most one replica at a time has lost part of
// its disk and not yet merged from both peers.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "unit/store/world.h"

namespace lazuli::store {

class Nemesis {
 public:
  explicit Nemesis(World& world);

  // Injects one fault or ends one, and returns how long to wait for the next.
  Duration strike();
  // Likewise, but always the rare fault that takes the most steps: see leave_the_forgetful.
  Duration strike_memory();
  // Likewise, but replicas often hand over, and return behind a cut link.
  Duration strike_heirs();
  void heal_all();
  // Whether some replica is missing what it once held.
  bool has_amnesiac();
  [[nodiscard]] uint64_t disks_lost() const { return disks_lost_; }

 private:
  size_t below(size_t bound) { return world_.network.random()() % bound; }
  net::Address any_process();
  void stop_replica(size_t replica);
  void lose_disk(size_t replica);
  void leave_the_forgetful(size_t behind);
  void strike_node();
  void resume_all();

  World& world_;
  const Duration mean_gap_;
  std::array<std::vector<MemoryTable>, kReplicas> backups_;
  std::optional<size_t> amnesiac_;
  std::set<net::Address> paused_;
  uint64_t disks_lost_ = 0;
};

bool all_intact(MemoryTable& table);

}  // namespace lazuli::store
