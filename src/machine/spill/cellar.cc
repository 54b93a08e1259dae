#include "machine/spill/cellar.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace lazuli::machine {

bool Cellar::Lot::read(char* to) const {
  if (extent_) return extent_->read(to);
  loose_.copy(to, loose_.size());
  return true;
}

Value Cellar::store_packed(std::string_view bytes, size_t weight_bytes) {
  const Value receipt = heap_.allocate_small(kReceipt, /*is_lasting=*/true);
  receipt.raw(1) = weight_bytes;
  receipt.raw(2) = Value{}.bits;
  store(bytes, receipt);
  return receipt;
}

void Cellar::store(std::string_view bytes, Value receipt) {
  Lot lot;
  lot.receipt_ = receipt;
  lot.weight_bytes_ = receipt.raw(1);
  if (!write(lot, bytes)) lot.loose_ = bytes;
  bytes_ += lot.weight_bytes_;
  if (!lot.extent_) loose_bytes_ += lot.weight_bytes_;
  resident_bytes_ += lot.loose_.size();
  const std::scoped_lock lock(mutex_);
  receipt.raw(0) = ++last_number_;
  lots_.emplace_hint(lots_.end(), last_number_, std::move(lot));
}

size_t Cellar::disk_room_bytes() const {
  const size_t allowance_bytes = disk_.allowance_bytes();
  return std::min(disk_.room_bytes(), allowance_bytes - std::min(allowance_bytes, disk_bytes()));
}

bool Cellar::write(Lot& lot, std::string_view bytes) {
  if (!may_overdraw_ && lot.weight_bytes_ > disk_room_bytes()) return false;
  lot.extent_ = disk_.write(bytes);
  if (lot.extent_) written_bytes_ += lot.weight_bytes_;
  return lot.extent_.has_value();
}

Cellar::Lot* Cellar::find(Value receipt) {
  if (!is_receipt(receipt)) return nullptr;
  const std::scoped_lock lock(mutex_);
  const auto found = lots_.find(receipt.raw(0));
  return found == lots_.end() || !is_receipt(found->second.receipt_) ? nullptr : &found->second;
}

void Cellar::lighten(Lot& lot, size_t weight_bytes) {
  lot.receipt_.raw(1) = lot.weight_bytes_ -= weight_bytes;
  bytes_ -= weight_bytes;
}

const Cellar::Lot* Cellar::numbered(uint64_t number) const {
  const auto found = lots_.find(number);
  return found == lots_.end() || !is_receipt(found->second.receipt_) ? nullptr : &found->second;
}

std::vector<uint64_t> Cellar::tidy() {
  std::vector<uint64_t> numbers;
  for (const auto& [number, lot] : lots_) {
    if (!lot.extent_) numbers.push_back(number);
  }
  std::ranges::sort(numbers, std::greater{});
  std::erase_if(numbers, [&](uint64_t number) {
    Lot& lot = lots_.at(number);
    if (!write(lot, lot.loose_)) return false;
    loose_bytes_ -= lot.weight_bytes_;
    resident_bytes_ -= std::exchange(lot.loose_, {}).size();
    return true;
  });
  return numbers;
}

void Cellar::drop(uint64_t number) {
  const Lot& lot = lots_.at(number);
  bytes_ -= lot.weight_bytes_;
  if (!lot.extent_) loose_bytes_ -= lot.weight_bytes_;
  resident_bytes_ -= lot.loose_.size();
  lots_.erase(number);
}

void Cellar::sweep(const heap::Collector& collector) {
  for (auto next = lots_.begin(); next != lots_.end();) {
    auto& [number, lot] = *next++;
    // survives() would show the baler what a resolved one has become, and that would stay.
    if (lot.receipt_.header().is_link() || !collector.survives(lot.receipt_) || !is_receipt(lot.receipt_) ||
        lot.receipt_.raw(0) != number)
      drop(number);
  }
}

}  // namespace lazuli::machine
