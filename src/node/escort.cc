#include "node/escort.h"

#include <pthread.h>

#include <utility>

namespace lazuli::node {
namespace {

// A move costs as much as a few wake-ups.
constexpr Duration kInterval = 1ms;
constexpr size_t kBulkBytes = size_t{256} << 10;
constexpr Duration kQuietTime = 20ms;

}  // namespace

Escort::Escort() {
  if (sched_getaffinity(0, sizeof allowed_, &allowed_) != 0) return;
  // Or else a new thread would be kept to the processor that this one happens to be on.
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  pthread_attr_setaffinity_np(&attributes, sizeof allowed_, &allowed_);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

void Escort::on_message(size_t processor, size_t bytes) {
  if (processor < CPU_SETSIZE && CPU_ISSET(processor, &allowed_)) wanted_ = processor;
  bytes_ += bytes;
}

void Escort::step(Time now) {
  if (now < next_step_) return;
  next_step_ = now + kInterval;
  std::optional<size_t> processor = std::exchange(wanted_, std::nullopt);
  if (processor) last_message_ = now;
  if (!processor && now < last_message_ + kQuietTime) processor = kept_to_;
  if (std::exchange(bytes_, 0) >= kBulkBytes) processor.reset();
  if (std::exchange(kept_to_, processor) == processor) return;
  cpu_set_t one{};
  if (processor) CPU_SET(*processor, &one);
  sched_setaffinity(0, sizeof one, processor ? &one : &allowed_);
}

}  // namespace lazuli::node
