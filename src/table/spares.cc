#include "table/spares.h"

#include <algorithm>

namespace lazuli::table {

void Spares::keep(uint64_t exchange, Zone zone, std::string_view letter) {
  give_way();
  Sheet sheet(stock_, letter.size());
  sheet.bytes().append(letter);
  if (stock_.is_tight()) sheet.move_to_disk();
  const std::scoped_lock lock(mutex_);
  shelves_[exchange].try_emplace(zone.number, std::move(sheet));
  for (auto shelf = shelves_.begin(); stock_.is_over() && shelf != shelves_.end(); ++shelf)
    shed(shelf->second);
}

Letter Spares::find(uint64_t exchange, Zone zone) {
  const std::scoped_lock lock(mutex_);
  const auto shelf = shelves_.find(exchange);
  if (shelf == shelves_.end() || !shelf->second.contains(zone.number)) return {};
  const std::shared_ptr<const Letter> letter = shelf->second.at(zone.number).read();
  return letter ? *letter : Letter();
}

void Spares::forget(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  shelves_.erase(exchange);
}

void Spares::shed() {
  std::unique_lock lock(mutex_);
  for (auto shelf = shelves_.rbegin(); bytes() > 0 && shelf != shelves_.rend(); ++shelf) shed(shelf->second);
  lock.unlock();
  give_way();
}

void Spares::give_way() {
  const auto is_crowded = [disk = stock_.disk] {
    return disk != nullptr && disk->room_bytes() + disk->frozen_bytes() < disk->allowance_bytes() / 2;
  };
  if (!is_crowded()) return;
  const std::scoped_lock lock(mutex_);
  for (auto shelf = shelves_.begin(); shelf != shelves_.end() && is_crowded();) {
    std::erase_if(shelf->second, [](const auto& spare) { return spare.second.is_on_disk(); });
    shelf = shelf->second.empty() ? shelves_.erase(shelf) : std::next(shelf);
  }
}

void Spares::shed(Shelf& shelf) {
  for (auto spare = shelf.begin(); spare != shelf.end();)
    spare = spare->second.move_to_disk() ? std::next(spare) : shelf.erase(spare);
}

}  // namespace lazuli::table
