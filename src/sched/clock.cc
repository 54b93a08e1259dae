#include "sched/clock.h"

#include <algorithm>

namespace lazuli::sched {

// Each multiplication needs the last, and takes three cycles. The best try is one that nothing interrupted.
double RealClock::speed() const {
  constexpr int kSteps = 8000;
  constexpr Duration kNominal = 6us;
  constexpr int kTries = 3;
  Duration best = Duration::max();
  for (int tries = 0; tries < kTries; ++tries) {
    const Time start = now();
    uint64_t value = 3;
    for (int step = 0; step < kSteps; ++step) asm volatile("imul %0, %0" : "+r"(value));
    best = std::min(best, now() - start);
  }
  return seconds(kNominal) / seconds(std::max(best, kNominal));
}

}  // namespace lazuli::sched
