#include "heap/signal.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "heap/asleep.h"

namespace lazuli::heap {
namespace {

constinit thread_local Duration slept{};

}  // namespace

Duration time_asleep() { return slept; }

void Signal::sleep(uint32_t seen) {
  const Time start = now();
  syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, seen, nullptr);
  slept += now() - start;
}

void Signal::wake(int most) {
  ++count_;
  syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, most);
}

}  // namespace lazuli::heap
