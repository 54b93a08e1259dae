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
  Seat& seat = seats_[self];
  while (is_awaited(self)) {
    seat.state = State::Parked;
    arrival_.notify();
    while (is_stopped_) {
      crew_.help(self);
      resumption_.await([&] { return !is_stopped_ || crew_.has_work(self); });
    }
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
