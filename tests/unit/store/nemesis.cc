#include "unit/store/nemesis.h"

#include <algorithm>

namespace lazuli::store {

bool all_intact(MemoryTable& table) {
  return std::ranges::all_of(table.scan("", "", Ledger::kEveryRecord), [&](const Record& summary) {
    return is_intact(table.get(summary.key()).value());
  });
}

Nemesis::Nemesis(World& world) : world_(world), mean_gap_(std::array{10ms, 50ms, 400ms}.at(below(3))) {}

bool Nemesis::has_amnesiac() {
  SimCluster& store = world_.store;
  if (amnesiac_ && store.alive(*amnesiac_) && store.replica(*amnesiac_).merged() &&
      all_intact(store.disk(*amnesiac_).table())) {
    amnesiac_.reset();
  }
  return amnesiac_.has_value();
}

net::Address Nemesis::any_process() {
  return below(3) == 0 ? World::node_address(below(world_.nodes.size()))
                       : world_.store.addresses().at(below(kReplicas));
}

void Nemesis::stop_replica(size_t replica) {
  paused_.erase(world_.store.addresses().at(replica));
  if (below(4) == 0) {
    world_.store.power_off(replica);
  } else {
    world_.store.kill(replica);
  }
}

void Nemesis::lose_disk(size_t replica) {
  if (has_amnesiac() && amnesiac_ != replica) return;
  amnesiac_ = replica;
  ++disks_lost_;
  MemoryTable& table = world_.store.disk(replica).table();
  const size_t how = below(4);
  if (how == 0) {
    table.flip_bit(world_.network.random());
    return;
  }
  stop_replica(replica);
  const std::vector<MemoryTable>& backups = backups_.at(replica);
  table = how == 1 || backups.empty() ? MemoryTable() : backups[below(backups.size())];
  if (how == 2) table.set_companion({});
  if (below(3) != 0) world_.store.start(replica);
}

// One replica misses some writes. Then, of the two that have them, one stops and the other loses its disk.
void Nemesis::leave_the_forgetful(size_t behind) {
  const size_t forgetful = (behind + 1) % kReplicas;
  heal_all();
  world_.network.run_for(300ms);
  stop_replica(behind);
  world_.network.run_for(200ms);
  stop_replica((behind + 2) % kReplicas);
  lose_disk(forgetful);
  world_.store.start(forgetful);
  world_.store.start(behind);
}

void Nemesis::strike_node() {
  const size_t node = below(world_.nodes.size());
  paused_.erase(World::node_address(node));
  if (below(2) == 0) world_.network.power_off(World::node_address(node));
  world_.start_node(node);
}

void Nemesis::resume_all() {
  for (const net::Address& address : std::exchange(paused_, {})) world_.network.resume(address);
}

Duration Nemesis::strike() {
  net::SimNetwork& network = world_.network;
  SimCluster& store = world_.store;
  const size_t replica = below(kReplicas);
  const net::Address one = any_process();
  const net::Address other = any_process();
  switch (below(21)) {
    case 0:
      stop_replica(replica);
      break;
    case 1:
    case 2:
    case 3:
      lose_disk(replica);
      break;
    case 4:
    case 5:
      backups_.at(replica).push_back(store.disk(replica).table());
      break;
    case 6:
      store.disk(replica).room =
          std::array{SimDisk::Room::kFull, SimDisk::Room::kLast, SimDisk::Room::kNearlyFull}.at(below(3));
      break;
    case 7:
    case 8:
      store.disk(replica).max_sync_time = std::array{1ms, 30ms, 300ms}.at(below(3));
      break;
    case 9:
      strike_node();
      break;
    case 10:
      if (one != other) network.cut_one_way(one, other);
      break;
    case 11:
      network.isolate(one);
      break;
    case 12:
      if (network.alive(one) && paused_.insert(one).second) network.pause(one);
      break;
    case 13:
      if (one != other && network.alive(one) && network.alive(other)) network.suspect(one, other);
      break;
    case 14:
      for (size_t each = 0; each < kReplicas; ++each) stop_replica(each);
      store.start(replica);
      store.start((replica + 1) % kReplicas);
      break;
    case 15:
    case 16:
      store.start(replica);
      break;
    case 17:
      // It takes long, and would crowd out the quick faults.
      if (below(800ms / mean_gap_) != 0) break;
      leave_the_forgetful(replica);
      return 300ms;
    default:
      heal_all();
  }
  // Now and then the faults outlast a client's patience.
  if (below(4s / mean_gap_) == 0) return 5s;
  return Duration(below(2 * mean_gap_.count()));
}

Duration Nemesis::strike_memory() {
  heal_all();
  world_.network.run_for(300ms);
  const size_t behind = below(kReplicas);
  const size_t forgetful = (behind + 1) % kReplicas;
  backups_.at(forgetful) = {world_.store.disk(forgetful).table()};
  leave_the_forgetful(behind);
  return 300ms;
}

Duration Nemesis::strike_heirs() {
  net::SimNetwork& network = world_.network;
  const std::vector<net::Address>& addresses = world_.store.addresses();
  const auto wait = [&] { network.run_for(Duration(below(Duration(400ms).count()))); };
  const size_t leaver = below(kReplicas);
  const size_t heir = (leaver + 1) % kReplicas;
  const size_t forgetful = (leaver + 2) % kReplicas;
  heal_all();
  network.run_for(300ms);
  backups_.at(forgetful) = {world_.store.disk(forgetful).table()};
  world_.retire(leaver);
  if (below(2) == 0) network.cut(addresses[heir], addresses[leaver]);
  if (below(4) != 0) world_.store.start(leaver);
  wait();
  network.isolate(addresses[heir]);
  wait();
  stop_replica(leaver);
  lose_disk(forgetful);
  world_.store.start(forgetful);
  network.heal();
  return 300ms;
}

void Nemesis::heal_all() {
  world_.network.heal();
  resume_all();
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world_.store.disk(replica).room = SimDisk::Room::kPlenty;
    world_.store.start(replica);
  }
}

}  // namespace lazuli::store
