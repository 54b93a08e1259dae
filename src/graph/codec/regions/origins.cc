#include "graph/codec/regions/origins.h"

#include <utility>

namespace lazuli::graph {

Value Origins::fill(Origin origin, Value object, bool is_notable) {
  if (Value earlier; !origin.region->cell(origin.piece)->compare_exchange_strong(earlier, object))
    return earlier;
  is_notable = is_notable && can_have(object);
  Fresh& fresh = fresh_[heap::this_evaluator()];
  const std::scoped_lock lock(fresh.lock);
  fresh.items.push_back({object, origin.region, origin.piece, is_notable});
  if (is_notable && can_mark(object)) add_hint(object, Mark::Piece);
  return object;
}

Origin Origins::find(Value object) {
  const std::scoped_lock lock(mutex_);
  if (const Origin origin = young_.find(object)) return origin;
  if (const Origin origin = old_.find(object)) return origin;
  gather();
  return young_.find(object);
}

Origin Origins::List::find(Value object) {
  constexpr size_t kAhead = 8;
  if (indexed == 0) index.reserve(items.size());
  for (; indexed < items.size(); ++indexed) {
    if (indexed + kAhead < items.size()) index.prefetch(items[indexed + kAhead].object.bits);
    const Item& item = items[indexed];
    if (item.is_notable) index[item.object.bits] = indexed;
  }
  const auto found = index.find(object.bits);
  if (found == index.end() || items[found->second].region->is_cut_off) return {};
  return {items[found->second].region, items[found->second].piece};
}

std::vector<Origins::Item> Origins::List::take() {
  if (std::exchange(indexed, 0) > 0) index = {};
  return std::exchange(items, {});
}

void Origins::gather() {
  for (Fresh& fresh : fresh_) {
    const std::scoped_lock lock(fresh.lock);
    young_.items.insert(young_.items.end(), fresh.items.begin(), fresh.items.end());
    fresh.items.clear();
  }
}

void Origins::forget_own() {
  gather();
  for (List* list : {&young_, &old_}) {
    for (const Item& item : list->take())
      item.region->is_own() ? item.cell().store(Value{}) : list->items.push_back(item);
  }
}

void Origins::sweep(const heap::Collector& collector) {
  gather();
  const std::vector<Item> young = young_.take();
  if (collector.is_major()) place(old_.take(), collector);
  place(young, collector);
}

// An object may have been given up for a placeholder.
void Origins::place(std::span<const Item> items, const heap::Collector& collector) {
  constexpr size_t kAhead = 16;
  for (size_t i = 0; i < items.size(); ++i) {
    if (i + kAhead < items.size()) {
      __builtin_prefetch(items[i + kAhead].object.object());
      __builtin_prefetch(&items[i + kAhead].region->is_cut_off);
    }
    Item item = items[i];
    const bool stays = !(collector.is_major() && item.region->is_cut_off) &&
                       collector.survives(item.object) && item.object.is_evaluated();
    if (!stays || item.object != items[i].object)
      item.cell().store(stays ? item.object : Value{}, std::memory_order_relaxed);
    if (stays) (collector.is_young(item.object) ? young_ : old_).items.push_back(item);
  }
}

}  // namespace lazuli::graph
