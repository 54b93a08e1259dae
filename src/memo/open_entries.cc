#include "memo/open_entries.h"

#include <algorithm>
#include <utility>

namespace lazuli::memo {

OpenEntry& OpenEntries::add(Value thunk, uint64_t table, Digest key) {
  Part& own = parts_[heap::this_evaluator()];
  if (own.free.empty()) own.free.push_back(&own.entries.emplace_back());
  OpenEntry& entry = *own.free.back();
  own.free.pop_back();
  if (!entry.is_listed) own.young.push_back(&entry);
  return entry = {
             .thunk = thunk, .table = table, .key = key, .stage = OpenEntry::Stage::kOpen, .is_listed = true};
}

void OpenEntries::end(OpenEntry& entry, std::string_view value) {
  if (std::exchange(entry.stage, OpenEntry::Stage::kFree) == OpenEntry::Stage::kClaimed) {
    const std::scoped_lock lock(mutex_);
    ended_.push_back(
        {entry.key, value.empty() ? heap::Handle() : heap::Handle(heap_, entry.thunk), std::string(value)});
  }
  parts_[heap::this_evaluator()].free.push_back(&entry);
}

void OpenEntries::visit(size_t most, absl::FunctionRef<void(OpenEntry&)> see) {
  for (Part& part : parts_) {
    for (size_t left = std::min(part.entries.size(), 1 + most / parts_.size()); left > 0; --left) {
      OpenEntry& entry = part.entries[part.next_visit++ % part.entries.size()];
      if (entry.stage == OpenEntry::Stage::kFree) continue;
      see(entry);
      LAZULI_CHECK_JOB(entry.is_listed || !heap_.is_young(entry.thunk));
    }
  }
}

void OpenEntries::for_each(absl::FunctionRef<void(const OpenEntry&)> see) const {
  for (const Part& part : parts_) {
    for (const OpenEntry& entry : part.entries) {
      if (entry.stage != OpenEntry::Stage::kFree) see(entry);
    }
  }
}

void OpenEntries::end_unreached(const heap::Collector& collector,
                                absl::FunctionRef<void(const OpenEntry&)> see) {
  const auto check = [&](OpenEntry& entry) {
    if (Value thunk = entry.thunk; entry.stage == OpenEntry::Stage::kFree || collector.survives(thunk))
      return;
    see(entry);
    end(entry, {});
  };
  for (Part& part : parts_) {
    if (collector.is_major()) std::ranges::for_each(part.entries, check);
    for (OpenEntry* entry : part.young) check(*entry);
  }
}

void OpenEntries::sweep(const heap::Collector& collector) {
  const auto stays_young = [&](OpenEntry& entry) {
    return entry.is_listed = entry.stage != OpenEntry::Stage::kFree && collector.survives(entry.thunk) &&
                             collector.is_young(entry.thunk);
  };
  for (Part& part : parts_) {
    if (!collector.is_major()) {
      std::erase_if(part.young, [&](OpenEntry* entry) { return !stays_young(*entry); });
      continue;
    }
    part.young.clear();
    for (OpenEntry& entry : part.entries) {
      if (stays_young(entry)) part.young.push_back(&entry);
    }
  }
}

}  // namespace lazuli::memo
