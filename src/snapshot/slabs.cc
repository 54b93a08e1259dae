#include "snapshot/slabs.h"

namespace lazuli::snapshot {

void Slab::count() {
  for (size_t i = 0; i < marks_.size(); ++i) {
    marks_before_[i] = words_;
    words_ += std::popcount(marks_[i].load(kRelaxed));
  }
  if (!overhanging_.empty()) words_ += index_of(overhanging_.data()) + overhanging_.size() - kGranuleWords;
}

Slabs::Slabs(std::vector<uint64_t>& tracts) : tracts_(tracts) {
  for (const uint64_t tract : tracts) tract_numbers_.emplace(tract, tract_numbers_.size());
}

Slab& Slabs::add(const uint64_t* object) {
  const std::scoped_lock lock(mutex_);
  std::atomic<Middle*>& middle = top_[digit(object, 2)];
  if (middle == nullptr) middle = &middles_.emplace_back();
  std::atomic<Bottom*>& bottom = (*middle)[digit(object, 1)];
  if (bottom == nullptr) bottom = &bottoms_.emplace_back();
  std::atomic<Slab*>& slab = (*bottom)[digit(object, 0)];
  if (slab != nullptr) return *slab;
  const uint64_t granule = reinterpret_cast<uintptr_t>(object) >> kGranuleShift;
  const auto [tract, is_new] = tract_numbers_.emplace(granule / kTractSlabs, tracts_.size());
  if (is_new) tracts_.push_back(tract->first);
  slab = &slabs_.emplace_back(object, tract->second * kTractSlabs + granule % kTractSlabs);
  return *slab;
}

}  // namespace lazuli::snapshot
