#include "machine/cells.h"

#include <algorithm>

#include "base/error.h"
#include "heap/region.h"

namespace lazuli::machine {
namespace {

bool has_ended(Value region) { return __atomic_load_n(region.data(), __ATOMIC_RELAXED) != 0; }
bool is_anchored(Value region) { return region.data()[1] != 0; }

}  // namespace

Value Cells::key_of(Value cell) {
  const std::scoped_lock lock(mutex_);
  Value& owner = cell.pointer(1);
  if (owner.is_immediate()) return owner;
  if (has_ended(owner)) return Value::nullary(kSpentKey);
  entries_.push_back({++last_key_, cell, owner, ++uses_});
  return owner = Value::nullary(last_key_);
}

Value Cells::find(Value key) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::lower_bound(entries_, key.payload(), {}, &Entry::key);
  const bool is_found = found != entries_.end() && key == Value::nullary(found->key);
  if (!is_found && key.is_immediate() && is_state(key) && key.payload() > kSpentKey &&
      key.payload() <= last_let_go_)
    throw heap::OutOfMemory(
        "out of memory: mutable state that a spark gave back had been freed to make room");
  LAZULI_CHECK_JOB(is_found);
  found->last_use = ++uses_;
  return found->cell;
}

bool Cells::let_go(size_t percent) {
  const std::scoped_lock lock(mutex_);
  std::vector<Entry*> kept;
  kept.reserve(entries_.size());
  for (Entry& entry : entries_) kept.push_back(&entry);
  std::ranges::sort(kept, {}, &Entry::last_use);
  kept.resize((kept.size() * percent + 99) / 100);
  for (Entry* entry : kept) let_go_of(*entry);
  return !kept.empty();
}

void Cells::let_go_of(Entry& entry) {
  entry.last_use = 0;
  last_let_go_ = std::max(last_let_go_, entry.key);
}

void Cells::trace(heap::Collector& collector) {
  if (collector.is_major()) {
    for (Entry& entry : entries_) undecided_.push_back(&entry);
    return;
  }
  for (size_t i = first_young_; i < entries_.size(); ++i) {
    Entry& entry = entries_[i];
    collector.trace(entry.cell, heap::Ageing::AtOnce);
    collector.trace(entry.region, heap::Ageing::AtOnce);
    if (i == first_young_ && !collector.is_young(entry.cell) && !collector.is_young(entry.region))
      ++first_young_;
  }
}

// A `runST` holds its region, since it has yet to write there.
bool Cells::trace_dependents(heap::Collector& collector) {
  std::vector<Entry*> reached;
  std::erase_if(undecided_, [&](Entry* entry) {
    const bool has_region = collector.survives(entry->region);
    entry->is_kept = has_region && !has_ended(entry->region);
    if (entry->is_kept && is_anchored(entry->region)) let_go_of(*entry);
    if (entry->is_kept && entry->last_use != 0) reached.push_back(entry);
    return has_region;
  });
  for (Entry* entry : reached) collector.trace(entry->cell, heap::Ageing::AtOnce);
  return !reached.empty();
}

void Cells::sweep(heap::Collector& collector) {
  if (!collector.is_major()) return;
  first_young_ = 0;
  undecided_ = {};
  // One that was let go and has survived is in use, so its key may be given out again.
  for (Entry& entry : entries_) {
    if (!entry.is_kept || entry.last_use != 0) continue;
    entry.is_kept = collector.survives(entry.cell);
    entry.last_use = ++uses_;
  }
  std::erase_if(entries_, [](const Entry& entry) { return !entry.is_kept; });
}

}  // namespace lazuli::machine
