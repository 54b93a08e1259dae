#include "heap/signal.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace lazuli::heap {

void Signal::sleep(uint32_t seen) { syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, seen, nullptr); }

void Signal::wake(int most) {
  ++count_;
  syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, most);
}

}  // namespace lazuli::heap
