#include "heap/crew.h"

#include <algorithm>
#include <bit>

namespace lazuli::heap {

Crew::Crew(size_t evaluators, Work& work, Signal& signal)
    : work_(work), signal_(signal), parts_(evaluators), offers_(std::min(evaluators, kMaxOffers)) {}

void Crew::help(size_t self) {
  if (!try_part(self, self)) try_offer(self);
}

void Crew::run_round(size_t self) {
  unfinished_ += parts_.size() - 1;
  ++round_;
  signal_.notify();
  try_part(self, self);
  for (const Part& part : parts_) __builtin_prefetch(&part);
  for (size_t part = 0; part < parts_.size(); ++part) try_part(self, part);
  await_all(self);
}

void Crew::finish(size_t self) {
  if (is_alone()) return;
  --unfinished_;
  await_all(self);
}

void Crew::await_all(size_t self) {
  while (unfinished_ != 0) {
    if (!try_offer(self)) done_.await([&] { return unfinished_ == 0 || offered_ != 0; });
  }
  unfinished_ = 1;
}

bool Crew::try_part(size_t self, size_t part) {
  const uint64_t round = round_;
  uint64_t last = parts_[part].round;
  if (last >= round || !parts_[part].round.compare_exchange_strong(last, round)) return false;
  work_.do_part(self, part);
  note_done();
  return true;
}

bool Crew::offer(size_t self, std::span<Value* const> slots) {
  Offer& offer = offers_[self % kMaxOffers];
  if (offer.is_in_use.exchange(true)) return false;
  offer.slots.assign(slots.begin(), slots.end());
  ++unfinished_;
  offered_ |= uint64_t{1} << self % kMaxOffers;
  done_.notify();
  return true;
}

// Its own comes first, and then its neighbours', which spreads the takers.
bool Crew::try_offer(size_t self) {
  const uint64_t offered = offered_;
  if (offered == 0) return false;
  const size_t index = (self + std::countr_zero(std::rotr(offered, static_cast<int>(self)))) % kMaxOffers;
  const uint64_t bit = uint64_t{1} << index;
  if ((offered_.fetch_and(~bit) & bit) == 0) return false;
  work_.take_slots(self, offers_[index].slots);
  offers_[index].is_in_use.store(false, std::memory_order_release);
  work_.do_slots(self);
  note_done();
  return true;
}

void Crew::note_done() {
  if (--unfinished_ == 0) done_.notify();
}

}  // namespace lazuli::heap
