#include "graph/regions/seals.h"

#include <utility>

namespace lazuli::graph {

void Seals::add(Region& region, bool is_awaited) {
  region.set_state(Region::State::Busy);
  ++counters_.regions;
  push({{regions_.heap(), region.card}}, is_awaited);
}

void Seals::push(Seal seal, bool is_first) {
  const std::scoped_lock lock(mutex_);
  seals_.insert(is_first ? seals_.begin() : seals_.end(), std::move(seal));
  waiting_ = seals_.size();
}

bool Seals::run() {
  constexpr int kStretchesPerSlice = 16;
  std::unique_lock lock(mutex_);
  if (seals_.empty()) return false;
  Seal seal = std::move(seals_.front());
  seals_.pop_front();
  waiting_ = seals_.size();
  lock.unlock();

  if (!seal.sealer) seal.sealer = std::make_unique<Sealer>(regions_, Card::region(seal.card.get()));
  for (int stretch = 0; stretch < kStretchesPerSlice; ++stretch) {
    if (seal.sealer->run(regions_.sizes().slice_steps)) return has_ended_ = true;
    regions_.heap().safe_point();
  }
  push(std::move(seal), true);
  return false;
}

}  // namespace lazuli::graph
