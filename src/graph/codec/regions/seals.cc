#include "graph/codec/regions/seals.h"

#include <utility>

namespace lazuli::graph {

void Seals::add(Region& region, bool is_awaited) {
  region.set_state(Region::State::Busy);
  ++counters_.regions;
  push({{regions_.heap(), region.card}, is_awaited});
}

void Seals::push(Seal seal) {
  const std::scoped_lock lock(mutex_);
  const auto middle = std::ranges::partition_point(seals_, &Seal::is_awaited);
  const auto place =
      seal.sealer ? (seal.is_awaited ? seals_.begin() : middle) : (seal.is_awaited ? middle : seals_.end());
  seals_.insert(place, std::move(seal));
  waiting_ = seals_.size();
}

// Small ones that end together are answered in one message.
bool Seals::run() {
  constexpr int kStretchesPerSlice = 16;
  has_run_ = true;
  bool has_ended = false;
  for (int stretches = kStretchesPerSlice; stretches > 0 && run_next(stretches);) has_ended = true;
  if (has_ended) has_ended_ = true;
  return has_ended;
}

Time Seals::decline_starved(absl::FunctionRef<bool(const Region&)> is_wanted, Time now) {
  constexpr Duration kPatience = 2s;
  constexpr Duration kLookInterval = 250ms;
  if (!has_waiting()) return kNever;
  // In a longer gap, nothing was waiting, or the whole process stood still.
  starved_ += std::min(now - std::exchange(looked_at_, now), kLookInterval);
  if (has_run_.exchange(false)) starved_ = {};
  if (starved_ >= kPatience) {
    const std::scoped_lock lock(mutex_);
    for (Seal& seal : std::exchange(seals_, {})) {
      is_wanted(Card::region(seal.card.get())) ? sealer_of(seal).decline()
                                               : seals_.push_back(std::move(seal));
    }
    waiting_ = seals_.size();
  }
  return now + kLookInterval;
}

Sealer& Seals::sealer_of(Seal& seal) {
  if (!seal.sealer) seal.sealer = std::make_unique<Sealer>(regions_, Card::region(seal.card.get()));
  return *seal.sealer;
}

bool Seals::run_next(int& stretches) {
  std::unique_lock lock(mutex_);
  if (seals_.empty()) return false;
  Seal seal = std::move(seals_.front());
  seals_.pop_front();
  waiting_ = seals_.size();
  lock.unlock();

  while (stretches-- > 0) {
    const bool has_ended = sealer_of(seal).run(regions_.sizes().slice_steps);
    if (has_ended) seal.sealer.reset();
    regions_.heap().safe_point();
    if (has_ended) return true;
  }
  push(std::move(seal));
  return false;
}

}  // namespace lazuli::graph
