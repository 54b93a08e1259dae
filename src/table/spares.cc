#include "table/spares.h"

#include <span>

namespace lazuli::table {

void Spares::keep(uint64_t exchange, Zone zone, Letter pieces) {
  constexpr size_t kEntryBytes = 128;
  const size_t bytes = std::span(pieces).size_bytes() + kEntryBytes;
  const std::scoped_lock lock(mutex_);
  Shelf& shelf = shelves_[exchange];
  if (!shelf.by_zone.try_emplace(zone.number, std::move(pieces)).second) return;
  shelf.bytes += bytes;
  bytes_ += bytes;
  while (bytes_ > limit_bytes_) drop(shelves_.begin()->first);
}

Letter Spares::find(uint64_t exchange, Zone zone) {
  const std::scoped_lock lock(mutex_);
  const auto shelf = shelves_.find(exchange);
  if (shelf == shelves_.end()) return {};
  const auto found = shelf->second.by_zone.find(zone.number);
  return found == shelf->second.by_zone.end() ? Letter() : found->second;
}

void Spares::forget(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  drop(exchange);
}

void Spares::clear() {
  const std::scoped_lock lock(mutex_);
  shelves_.clear();
  bytes_ = 0;
}

void Spares::drop(uint64_t exchange) {
  if (const auto shelf = shelves_.extract(exchange)) bytes_ -= shelf.mapped().bytes;
}

}  // namespace lazuli::table
