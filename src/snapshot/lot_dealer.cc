#include "snapshot/lot_dealer.h"

#include <algorithm>

#include "machine/spill/bales.h"

namespace lazuli::snapshot {

// Neighbours stay together, since they are likely to be read together.
void LotDealer::deal(uint64_t name, size_t weight_bytes) {
  const auto room =
      std::ranges::find_if(split_.annex_bytes, [&](uint64_t bytes) { return bytes >= weight_bytes; });
  if (room == split_.annex_bytes.end()) return;
  *room -= weight_bytes;
  annexes_[name] = 1 + (room - split_.annex_bytes.begin());
}

size_t LotDealer::keeper_of(uint64_t name) const {
  const auto found = annexes_.find(name);
  return found == annexes_.end() ? 0 : found->second;
}

Value LotDealer::store(uint64_t name, std::string_view bytes, size_t weight_bytes) {
  const Value receipt = machine_.bales().cellar().store_packed(bytes, weight_bytes);
  if (!is_host()) shared_.push_back({name, split_.own_keeper, receipt});
  return receipt;
}

Value LotDealer::leave(uint64_t name) {
  if (!is_host()) return {};
  return shared_.emplace_back(name, keeper_of(name), make_stand_in(machine_)).value;
}

Value make_stand_in(machine::Machine& machine) {
  const Value stand_in = machine.make_remote(0, 1, machine::RemoteKind::StandIn);
  stand_in.raw(0) = 0;  // No placeholder's id.
  return stand_in;
}

}  // namespace lazuli::snapshot
