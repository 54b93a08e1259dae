#include "memo/recursions.h"

#include <algorithm>

namespace lazuli::memo {
namespace {

void for_each_call(const OpenEntries& open, absl::FunctionRef<void(uint32_t task, uint64_t table)> see) {
  open.for_each([&](const OpenEntry& entry) {
    if (!entry.thunk.is_evaluated() && entry.thunk.header().is_blackhole())
      see(entry.thunk.header().task(), entry.table);
  });
}

}  // namespace

void Recursion::leave(Digest key, bool counts) {
  --depth_;
  const bool had_miss = std::exchange(has_missed_, true);
  if (!counts) return;
  evaluations_ += had_miss ? 1 : 0;
  if (least_keys_.size() < kSampledKeys || key.low < *least_keys_.rbegin()) least_keys_.insert(key.low);
  if (least_keys_.size() > kSampledKeys) least_keys_.erase(std::prev(least_keys_.end()));
  needs_disk_ = needs_disk_ || repetition() > kRepetitionForDisk;
}

double Recursion::repetition() const {
  const double share =
      least_keys_.size() < kSampledKeys ? 1 : static_cast<double>(*least_keys_.rbegin()) / 0x1p64;
  return static_cast<double>(evaluations_) * share / kSampledKeys;
}

// A task that has failed, or been split, has left its depth too high. So that is counted afresh.
void Recursions::watch(const OpenEntries& open, absl::FunctionRef<bool(uint64_t table)> exists) {
  const auto has_ended = [](const auto& each) { return each.second.depth_ == 0; };
  absl::erase_if(all_, has_ended);
  for (auto& [name, recursion] : all_) recursion.depth_ = 0;
  for_each_call(open, [&](uint32_t task, uint64_t table) { ++all_[{task, table}].depth_; });
  for (auto& [name, recursion] : all_) {
    if (have_unseen_calls_.contains(name.first) && exists(name.second)) ++recursion.depth_;
  }
  absl::erase_if(all_, has_ended);
}

void Recursions::lose_sight_of(const OpenEntries& open) {
  all_ = {};
  for_each_call(open, [&](uint32_t task, uint64_t /*table*/) { note_unseen_calls(task); });
}

}  // namespace lazuli::memo
