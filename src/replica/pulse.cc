#include "replica/pulse.h"

#include <ctime>
#include <utility>

namespace lazuli::replica {
namespace {

constexpr int kBeatsInLeastStop = 20;

}  // namespace

Time unadjusted_now() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Pulse::Pulse(Duration least_stop)
    : least_stop_(least_stop), thread_([this](const std::stop_token& stop) { beat_until_stopped(stop); }) {}

bool Pulse::has_stopped_since(Time since) {
  const std::scoped_lock lock(mutex_);
  // After a stop, the caller may run before the thread does.
  beat();
  return last_stop_ended_ > since;
}

void Pulse::beat_until_stopped(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    beat();
    rest_.wait_for(lock, stop, least_stop_ / kBeatsInLeastStop, [] { return false; });
  }
}

void Pulse::beat() {
  const Time now = unadjusted_now();
  if (now - std::exchange(last_beat_, now) >= least_stop_) last_stop_ended_ = now;
}

}  // namespace lazuli::replica
