// How long evaluation takes. A program reads the real time; a simulation makes it up, so that runs repeat.
#pragma once

#include <cstdint>

#include "base/processor_time.h"
#include "base/time.h"
#include "machine/side_work.h"

namespace lazuli::sched {

class Clock {
 public:
  virtual ~Clock() = default;
  // The time at the end of a run that began at `start`. Only a simulation counts safe points.
  virtual Time after_work(Time start, uint64_t safe_points) = 0;
  // The time, which was `known` at the last look.
  [[nodiscard]] virtual Time read(Time known) const = 0;
  // It advances only while the calling thread has a processor.
  [[nodiscard]] virtual Duration processor_time() const = 0;
  // The same, summed over all of this node's threads.
  [[nodiscard]] virtual Duration process_time() const { return processor_time(); }
  // Of the processor while it is the caller's, where 1 is about 4 GHz. It takes some microseconds.
  [[nodiscard]] virtual double speed() const { return 1; }
};

class RealClock : public Clock {
 public:
  Time after_work(Time /*start*/, uint64_t /*safe_points*/) override { return now(); }
  [[nodiscard]] Time read(Time /*known*/) const override { return now(); }
  [[nodiscard]] Duration processor_time() const override {
    return thread_processor_time() + machine::SideWork::waited();
  }
  [[nodiscard]] Duration process_time() const override {
    return process_processor_time() + machine::SideWork::forked_processor_time();
  }
  [[nodiscard]] double speed() const override;
};

}  // namespace lazuli::sched
