#include "graph/tables/ranges.h"

#include <algorithm>

namespace lazuli::graph {
namespace {

// A reader that drops a range is sent its survivors again, which then costs less than what has died did.
constexpr size_t kSparse = 2;
constexpr size_t kMostIndexBytes = 32;  // For each object.

void sweep_all(Range& range, const heap::Collector& collector) {
  size_t survivors = 0;
  bool has_moved = false;
  range.young.clear();
  for (Value& object : range.objects) {
    if (object.is_immediate()) continue;
    const Value before = object;
    if (!collector.survives(object)) {
      range.is_intact = false;
      object = {};
      continue;
    }
    ++survivors;
    // An eviction leaves a placeholder.
    range.is_intact = range.is_intact && object.is_evaluated();
    has_moved = has_moved || object != before;
    if (collector.is_young(object)) range.young.push_back(&object - range.objects.begin());
  }
  range.is_indexed = range.is_indexed && !has_moved;
  range.is_sparse = survivors * kSparse < range.objects.size();
}

// Those that have moved are put in the index again, if they are among the first `indexed`.
void sweep_young(Range& range, const heap::Collector& collector, ObjectIndex& index, uint32_t first_id,
                 size_t indexed) {
  std::erase_if(range.young, [&](uint32_t number) {
    Value& object = range.objects[number];
    if (!collector.survives(object)) {
      range.is_intact = false;
      object = {};
    }
    if (number < indexed && !object.is_immediate()) index.set(object, first_id + number);
    return !collector.is_young(object);
  });
}

}  // namespace

RangePointer Ranges::open() {
  open_ = std::make_shared<Range>();
  open_->first = {kSelf, next_slot_};
  by_address_[key(open_->first)] = open_.get();
  return open_;
}

void Ranges::close() {
  next_slot_ += open_->objects.size();
  open_index_.clear();
  open_indexed_ = 0;
  by_address_.erase(key(open_->first));
  recent_ = nullptr;
  publish(std::exchange(open_, nullptr));
}

RangePointer Ranges::make(Address first) {
  RangePointer range = std::make_shared<Range>();
  range->first = first;
  arriving_.push_back(range);
  return range;
}

RangePointer Ranges::publish(RangePointer range) {
  std::erase_if(arriving_,
                [&](const std::weak_ptr<Range>& other) { return other.expired() || other.lock() == range; });
  if (range->objects.size() == 0) return range;
  const auto [found, is_new] = by_address_.try_emplace(key(range->first), range.get());
  if (is_new) {
    give_ids(*range);
    all_.push_back(range);
    closed_objects_ += range->objects.size();
  } else {
    closed_objects_ += range->objects.size() - found->second->objects.size();
    found->second->objects = std::move(range->objects);
    found->second->young = std::move(range->young);
    found->second->is_sparse = false;
    found->second->is_intact = true;
    range = found->second->shared_from_this();
  }
  is_indexed_ = range->is_indexed = false;
  if (!range->young.empty()) with_young_.push_back(range);
  return range;
}

Range* Ranges::at(Address address) const {
  const auto has = [&](const Range& range) {
    return range.first.origin == address.origin && address.slot - range.first.slot < range.objects.size();
  };
  if (recent_ != nullptr && has(*recent_)) return recent_;
  const auto after = by_address_.upper_bound(key(address));
  return after != by_address_.begin() && has(*std::prev(after)->second) ? recent_ = std::prev(after)->second
                                                                        : nullptr;
}

RangePointer Ranges::range_of(Address address) const {
  Range* range = at(address);
  return range == nullptr ? nullptr : range->shared_from_this();
}

std::vector<Address> Ranges::largest(size_t count) const {
  std::vector<const Range*> ranges;
  for (const RangePointer& range : all_) {
    if (!range->is_sparse) ranges.push_back(range.get());
  }
  std::ranges::sort(ranges, std::greater{},
                    [](const Range* range) { return std::pair(range->objects.size(), range->first_id); });
  std::vector<Address> firsts;
  for (const Range* range : std::span(ranges).first(std::min(count, ranges.size())))
    firsts.push_back(range->first);
  return firsts;
}

Ranges::Found Ranges::find(Address address) const {
  Range* range = covers(address) ? at(address) : nullptr;
  if (range == nullptr) return {};
  const Found found{range, static_cast<uint32_t>(address.slot - range->first.slot)};
  return found.value().is_immediate() ? Found{} : found;
}

Ranges::Found Ranges::find(Value object, PeerId peer) {
  const Found last = find_last(object);
  if (const Found known = find_at(last, peer)) return known;
  const Found open = find_open(object);
  return open ? open : last;
}

Ranges::Found Ranges::find_open(Value object) {
  if (!open_) return {};
  for (; open_indexed_ < open_->objects.size(); ++open_indexed_) {
    const Value added = open_->objects[open_indexed_];
    if (!added.is_immediate()) open_index_.set(added, open_indexed_ + 1);
  }
  const uint32_t id = open_index_.find(object);
  return id != 0 && open_->objects[id - 1] == object ? Found{open_.get(), id - 1} : Found{};
}

void Ranges::give_ids(Range& range) {
  if (next_id_ + range.objects.size() > UINT32_MAX) {
    next_id_ = 1;
    range.earlier_ids = {};
    if (open_) open_->earlier_ids = {};
    clear_index();
    for (const RangePointer& other : all_) {
      other->earlier_ids = {};
      other->first_id = std::exchange(next_id_, next_id_ + other->objects.size());
    }
    if (next_id_ + range.objects.size() > UINT32_MAX)
      throw heap::OutOfMemory("out of memory: too many objects have moved between nodes");
  }
  range.first_id = std::exchange(next_id_, next_id_ + range.objects.size());
}

Ranges::Found Ranges::at_id(uint32_t id) const {
  const auto has = [&](const Range& range) { return id - range.first_id < range.objects.size(); };
  if (recent_by_id_ == nullptr || !has(*recent_by_id_)) {
    const auto after = std::ranges::upper_bound(all_, id, {}, &Range::first_id);
    if (after == all_.begin() || !has(*after[-1])) return {};
    recent_by_id_ = after[-1].get();
  }
  return {recent_by_id_, id - recent_by_id_->first_id};
}

Ranges::Found Ranges::find_last(Value object) {
  if (all_.empty()) return {};
  if (!is_indexed_) update_index();
  const Found last = at_id(index_.find(object));
  return last && last.value() == object ? last : Found{};
}

Ranges::Found Ranges::find_at(Found last, PeerId peer) const {
  constexpr int kMaxCopies = 16;
  Found found = last;
  for (int copies = 1; found && !found.range->is_at(peer); ++copies) {
    const std::vector<uint32_t>& earlier_ids = found.range->earlier_ids;
    if (found.number >= earlier_ids.size() || copies == kMaxCopies) return {};
    found = at_id(earlier_ids[found.number]);
  }
  return found && found.value() == last.value() ? found : Found{};
}

// What was first reached through an object follows it, so the way to the last of them goes by the greatest
// numbers.
size_t Ranges::extent(Found found) {
  constexpr int kMaxSteps = 64;
  constexpr size_t kMaxFields = 8;
  const Range& range = *found.range;
  uint32_t last = found.number;
  const int most_steps = std::ranges::binary_search(range.starts, last) ? 0 : kMaxSteps;
  for (int steps = 0; steps < most_steps; ++steps) {
    const Value object = range.objects[last];
    const uint32_t before = last;
    const std::span<Value> fields =
        object.is_evaluated() && !object.is_immediate() ? object.pointers() : std::span<Value>();
    for (size_t index = 0; index < fields.size(); index += fields.size() / kMaxFields + 1) {
      const Value child = follow(fields[fields.size() - 1 - index]);
      if (!child.is_evaluated() || child.is_immediate()) continue;
      const Found other = &range == open_.get() ? find_open(child) : find_last(child);
      if (other.range == &range) last = std::max(last, other.number);
    }
    if (last == before) return last - found.number + 1;
  }
  const auto next_root = std::ranges::upper_bound(range.starts, last);
  return (next_root == range.starts.end() ? range.objects.size() : *next_root) - found.number;
}

void Ranges::update_index() {
  is_indexed_ = true;
  for (const RangePointer& range : all_) {
    if (std::exchange(range->is_indexed, true)) continue;
    for (uint32_t number = 0; number < range->objects.size(); ++number) {
      if (!range->objects[number].is_immediate())
        index_.set(range->objects[number], range->first_id + number);
    }
  }
}

void Ranges::clear_index() {
  index_.clear();
  is_indexed_ = false;
  for (const RangePointer& range : all_) range->is_indexed = false;
}

void Ranges::sweep(const heap::Collector& collector) {
  std::erase_if(arriving_, [](const std::weak_ptr<Range>& range) { return range.expired(); });
  if (collector.is_major()) {
    is_indexed_ = false;
    open_index_.clear();
    open_indexed_ = 0;
    with_young_.clear();
    size_t objects = 0;
    size_t indexed = 0;
    for (const RangePointer& range : all_) {
      sweep_all(*range, collector);
      if (!range->young.empty()) with_young_.push_back(range);
      objects += range->objects.size();
      indexed += range->is_indexed ? range->objects.size() : 0;
    }
    // Otherwise it keeps the places that objects have left, up to some times the size of the rest.
    if (2 * indexed <= objects || index_.bytes() > objects * kMostIndexBytes) clear_index();
    for (const std::weak_ptr<Range>& range : arriving_) sweep_all(*range.lock(), collector);
    if (open_) sweep_all(*open_, collector);
    return;
  }
  std::erase_if(with_young_, [&](const std::weak_ptr<Range>& pointer) {
    const RangePointer range = pointer.lock();
    if (range) sweep_young(*range, collector, index_, range->first_id, range->is_indexed ? SIZE_MAX : 0);
    return !range || range->young.empty();
  });
  for (const std::weak_ptr<Range>& range : arriving_) sweep_young(*range.lock(), collector, index_, 0, 0);
  if (open_) sweep_young(*open_, collector, open_index_, 1, open_indexed_);
}

}  // namespace lazuli::graph
