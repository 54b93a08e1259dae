#include "heap/world.h"

#include <algorithm>

namespace lazuli::heap {

void World::enter(size_t self) {
  Seat& seat = seats_[self];
  if (seat.entries++ > 0) return;
  seat.state = State::Running;
  park(self);
}

void World::leave(size_t self) {
  Seat& seat = seats_[self];
  if (--seat.entries > 0) return;
  seat.state = State::Away;
  arrival_.notify();
}

void World::park(size_t self) noexcept {
  constexpr int kMostPagesAfterStop = 8;  // Its task waits meanwhile.
  Seat& seat = seats_[self];
  while (is_awaited(self)) {
    seat.state = State::Parked;
    arrival_.notify();
    // It touches no page before it has done its own part.
    resumption_.await([&] { return !is_stopped_ || crew_.has_work(self); });
    while (is_stopped_) {
      if (crew_.has_work(self)) {
        crew_.help(self);
      } else {
        stock_.touch();
      }
      resumption_.await([&] { return !is_stopped_ || crew_.has_work(self) || stock_.wants_touch(); });
    }
    for (int pages = 0; pages < kMostPagesAfterStop && stock_.is_low() && stock_.touch(); ++pages) continue;
    seat.state = State::Running;
  }
}

bool World::try_stop(size_t self) {
  if (seats_[self].stops == 0) {
    if (is_stopped_.exchange(true)) return false;
    const auto runs = [&](size_t other) { return other != self && seats_[other].state == State::Running; };
    for (size_t other = 0; interrupter_ && other < seats_.size(); ++other) {
      if (runs(other)) interrupter_(other);
    }
    for (size_t other = 0; other < seats_.size(); ++other) arrival_.await([&] { return !runs(other); });
  }
  ++seats_[self].stops;
  return true;
}

bool World::has_parked() const {
  return std::ranges::any_of(seats_, [](const Seat& seat) { return seat.state == State::Parked; });
}

void World::resume(size_t self) {
  if (--seats_[self].stops > 0) return;
  is_stopped_ = false;
  resumption_.notify();
}

}  // namespace lazuli::heap
