// Clocks that advance only while a thread has a processor. Reading one is a system call.
#pragma once

#include <ctime>

#include "base/time.h"

namespace lazuli {

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

inline Duration thread_processor_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }
// Of all of this process's threads.
inline Duration process_processor_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

}  // namespace lazuli
