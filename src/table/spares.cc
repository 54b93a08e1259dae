#include "table/spares.h"

#include <algorithm>

namespace lazuli::table {

// A spare that is posted again is the same, so a part is needed only if it is the next.
bool Spares::keep(uint64_t exchange, Name name, std::string bytes, Part part) {
  give_way();
  Sheet sheet(stock_, std::move(bytes));
  if (stock_.is_tight()) sheet.move_to_disk();
  const std::scoped_lock lock(mutex_);
  Spare& spare = shelves_[exchange].try_emplace(name, Spare{{}, part.count, part.head_bytes}).first->second;
  if (spare.sheets.size() == part.number && spare.count == part.count)
    spare.sheets.push_back(std::move(sheet));
  for (auto shelf = shelves_.begin(); stock_.is_over() && shelf != shelves_.end(); ++shelf)
    shed(shelf->second);
  return part.number + 1 == part.count;
}

Letter Spares::find(uint64_t exchange, Name name) {
  const std::scoped_lock lock(mutex_);
  const auto shelf = shelves_.find(exchange);
  if (shelf == shelves_.end() || !shelf->second.contains(name)) return {};
  const Spare& spare = shelf->second.at(name);
  if (spare.sheets.size() != spare.count) return {};
  Letter letter;
  for (const Sheet& sheet : spare.sheets) {
    const std::shared_ptr<const std::string> bytes = sheet.read();
    if (!bytes) return {};
    letter.append(*bytes, spare.head_bytes);
  }
  return letter;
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
    std::erase_if(shelf->second, [](const auto& spare) {
      return std::ranges::any_of(spare.second.sheets, &Sheet::is_on_disk);
    });
    shelf = shelf->second.empty() ? shelves_.erase(shelf) : std::next(shelf);
  }
}

void Spares::shed(Shelf& shelf) {
  for (auto spare = shelf.begin(); spare != shelf.end();)
    spare = std::ranges::all_of(spare->second.sheets, &Sheet::move_to_disk) ? std::next(spare)
                                                                            : shelf.erase(spare);
}

}  // namespace lazuli::table
