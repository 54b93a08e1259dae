#include "snapshot/slabs.h"

namespace lazuli::snapshot {

void Slab::count() {
  for (size_t i = 0; i < marks_.size(); ++i) {
    marks_before_[i] = words_;
    words_ += std::popcount(marks_[i].load(kRelaxed));
  }
  if (!overhanging_.empty()) words_ += index_of(overhanging_.data()) + overhanging_.size() - kGranuleWords;
}

Slab& Slabs::add(const uint64_t* object) {
  const std::scoped_lock lock(mutex_);
  std::atomic<Middle*>& middle = top_[digit(object, 2)];
  if (middle == nullptr) middle = &middles_.emplace_back();
  std::atomic<Bottom*>& bottom = (*middle)[digit(object, 1)];
  if (bottom == nullptr) bottom = &bottoms_.emplace_back();
  std::atomic<Slab*>& slab = (*bottom)[digit(object, 0)];
  if (slab == nullptr) slab = &slabs_.emplace_back(object, slabs_.size());
  return *slab;
}

}  // namespace lazuli::snapshot
