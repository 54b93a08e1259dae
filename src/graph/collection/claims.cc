#include "graph/collection/claims.h"

namespace lazuli::graph {

template <typename Visit>
void Claims::for_each_hold(const Visit& visit) const {
  const auto see = [&](const Placeholder& record, Value object) {
    if (record.hold.peer != kNoPeer && record.hold.peer != kSelf)
      visit(Key{record.hold.peer, record.hold.address.origin, record.hold.address.slot}, object);
  };
  for (const Id id : tables_.placeholders.ids()) {
    const Placeholder& record = *tables_.placeholders.find(id);
    see(record, record.remote);
  }
  tables_.copies.for_each(see);
  thunks_.for_each([&](const ThunkCopies::Copy& copy) {
    visit(Key{copy.holder, copy.address.origin, copy.address.slot}, copy.value);
  });
}

void Claims::reset() {
  claimed_ = {};
  unreached_ = {};
  marks_ = {};
}

void Claims::note_unreached(const heap::Collector& collector) {
  marks_ = {};
  unreached_.clear();
  std::vector<Key> reached;
  for_each_hold([&](const Key& key, Value object) {
    collector.survives(object) ? reached.push_back(key) : static_cast<void>(unreached_.insert(key));
  });
  // A copy and a placeholder may hold the same address.
  for (const Key& key : reached) unreached_.erase(key);
}

bool Claims::is_marked(Value object) const {
  const auto found = marks_.find(object.bits >> kPageShift);
  return found != marks_.end() && found->second[object.bits / sizeof(uint64_t) % Marks{}.size()];
}

void Claims::walk_from(Value value) {
  if (!has_unreached()) return;
  uint64_t page = 0;
  Marks* marks = nullptr;
  for (std::vector<Value> pending{value}; !pending.empty();) {
    const Value object = follow(pending.back());
    pending.pop_back();
    if (object.is_immediate()) continue;
    if (marks == nullptr || page != object.bits >> kPageShift)
      marks = &marks_[page = object.bits >> kPageShift];
    auto mark = (*marks)[object.bits / sizeof(uint64_t) % marks->size()];
    if (mark) continue;
    mark = true;
    // The first pointer is taken first, which is the order of the heap.
    for (size_t i = object.header().pointer_count(); i-- > 0;) {
      if (!object.pointer(i).is_immediate()) pending.push_back(object.pointer(i));
    }
  }
}

Claims::ByHolder Claims::take() {
  ByHolder claims;
  for_each_hold([&](const Key& key, Value object) {
    const auto [holder, origin, slot] = key;
    std::vector<Address>& addresses = claims[holder];
    if (is_marked(object)) unreached_.erase(key);
    if (!unreached_.contains(key) && claimed_.insert(key).second) addresses.push_back({origin, slot});
  });
  return claims;
}

}  // namespace lazuli::graph
