#include "node/machine_use.h"

#include <algorithm>

namespace lazuli::node {
namespace {

// The most that a run adds to a node's process: garbage and copies for its live data, and nurseries.
constexpr size_t kResidentPerUsed = 3;
constexpr size_t kLeastResidentBytes = size_t{16} << 20;

MachineUse::Shortage worse(const MachineUse::Shortage& one, const MachineUse::Shortage& other) {
  return one.lacking_bytes > other.lacking_bytes ? one : other;
}

}  // namespace

void MachineUse::note(size_t used_bytes, Shortage shortage) {
  peak_bytes_ = std::max(peak_bytes_, used_bytes);
  if (shortage.lacking_bytes > 0) present_ = shortage;
}

void MachineUse::on_ran_short() { suffered_ = worse(suffered_, present_); }

void MachineUse::count(uint64_t machine, wire::Tally& tally) const {
  wire::Machine& part = (*tally.mutable_machines())[machine];
  part.set_taken_bytes(kLeastResidentBytes + kResidentPerUsed * peak_bytes_);
  const Shortage shortage = worse(suffered_, present_);
  part.set_lacking_bytes(shortage.lacking_bytes == 0 ? 0 : shortage.lacking_bytes + part.taken_bytes());
  part.set_room_bytes(shortage.room_bytes);
}

void add_to(wire::Machine& total, const wire::Machine& part) {
  total.set_taken_bytes(total.taken_bytes() + part.taken_bytes());
  total.set_resident_bytes(total.resident_bytes() + part.resident_bytes());
  if (part.lacking_bytes() <= total.lacking_bytes()) return;
  total.set_lacking_bytes(part.lacking_bytes());
  total.set_room_bytes(part.room_bytes());
}

size_t room_beside_other_programs(const wire::Tally& tally) {
  size_t room_bytes = 0;
  for (const auto& [id, machine] : tally.machines()) {
    if (machine.lacking_bytes() > machine.taken_bytes())
      room_bytes = std::max(room_bytes, machine.room_bytes());
  }
  return room_bytes;
}

}  // namespace lazuli::node
