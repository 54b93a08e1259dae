#include "worker/shared_memory.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/error.h"
#include "base/memory_reserve.h"

namespace lazuli::worker {

bool LoopBell::ring() {
  const uint32_t before = state_.exchange(kRung);
  if (before == kAsleep) syscall(SYS_futex, &state_, FUTEX_WAKE, 1);
  return before == kInSlice;
}

bool LoopBell::sleep(Time deadline) {
  if (!change(kAwake, kAsleep) && state_ != kAsleep) return true;
  // Without a time limit the kernel would go on waiting after a signal, and the ticks would never be stopped.
  const Duration end = std::min(deadline, now() + 24h).time_since_epoch();
  const timespec timeout{end / 1s, end % 1s / 1ns};
  return syscall(SYS_futex, &state_, FUTEX_WAIT_BITSET, kAsleep, &timeout, nullptr, FUTEX_BITSET_MATCH_ANY) ==
             0 ||
         errno != EINTR;
}

Descriptor SharedMemory::make_file(size_t wanted_bytes) {
  constexpr rlim_t kLeastBytes = 4096;
  static_assert(sizeof(Head) <= kLeastBytes / 2);
  rlimit limit{};  // It counts for a file in memory too.
  getrlimit(RLIMIT_FSIZE, &limit);
  const auto bytes = static_cast<off_t>(std::clamp<rlim_t>(limit.rlim_cur, kLeastBytes, wanted_bytes));
  Descriptor file(memfd_create("lazuli-worker", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.valid() || ftruncate(file.get(), bytes) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0)
    throw Error("cannot make memory to share with a worker: {}", system_reason());
  return file;
}

SharedMemory::SharedMemory(const Descriptor& file) {
  const auto bytes = static_cast<size_t>(lseek(file.get(), 0, SEEK_END));
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) throw NoMemory("cannot map memory to share with a worker: {}", system_reason());
  bytes_ = {static_cast<char*>(memory), bytes};
}

SharedMemory::~SharedMemory() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace lazuli::worker
