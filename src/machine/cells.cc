#include "machine/cells.h"

#include <algorithm>

#include "base/error.h"

namespace lazuli::machine {
namespace {

bool has_ended(Value region) { return __atomic_load_n(region.data(), __ATOMIC_RELAXED) != 0; }

}  // namespace

Value Cells::key_of(Value cell) {
  const std::scoped_lock lock(mutex_);
  Value& owner = cell.pointer(1);
  if (owner.is_immediate()) return owner;
  if (has_ended(owner)) return Value::nullary(kSpentKey);
  entries_.push_back({++last_key_, cell, owner});
  return owner = Value::nullary(last_key_);
}

Value Cells::find(Value key) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::lower_bound(entries_, key.payload(), {}, &Entry::key);
  LAZULI_CHECK_JOB(found != entries_.end() && key == Value::nullary(found->key));
  return found->cell;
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
    if (entry->is_kept) reached.push_back(entry);
    return has_region;
  });
  for (Entry* entry : reached) collector.trace(entry->cell, heap::Ageing::AtOnce);
  return !reached.empty();
}

void Cells::sweep(heap::Collector& collector) {
  if (!collector.is_major()) return;
  first_young_ = 0;
  undecided_ = {};
  std::erase_if(entries_, [](const Entry& entry) { return !entry.is_kept; });
}

}  // namespace lazuli::machine
