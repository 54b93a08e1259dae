#include "kernel/arena.h"

#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <utility>

#include "base/memory.h"
#include "heap/region.h"

extern "C" void lazuli_kernel_resume(char* memory);
extern "C" void lazuli_kernel_suspend();

namespace lazuli::kernel {
namespace {

constexpr size_t kSmallPageBytes = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;
// Up to here, writing zeros is quicker than taking the pages anew.
constexpr size_t kKeptMemoryBytes = size_t{512} << 10;
constexpr size_t kKeptStackBytes = size_t{256} << 10;

// What lazuli_kernel_resume takes from the stack.
struct FirstFrame {
  std::array<char, 512> vectors;
  char* memory;
  uint64_t budget;
  std::array<uint64_t, 12> other_registers;
  uintptr_t entry;
  uint64_t return_address;
};

static_assert(sizeof(Context) % 16 == 0 && kStackBytes == 0x3fffffff + 1);

constinit thread_local const Arena* running = nullptr;
struct sigaction former_action;

// Any other fault comes again, and then has its usual effect.
void on_fault(int number, siginfo_t* fault, void* state) {
  const auto address = reinterpret_cast<uintptr_t>(fault->si_addr);
  const bool was_sent = fault->si_code <= 0;
  if (was_sent || running == nullptr ||
      address - reinterpret_cast<uintptr_t>(running->memory()) >= kReachBytes) {
    sigaction(number, &former_action, nullptr);
    if (was_sent) __builtin_trap();
    return;
  }
  running->context().request = static_cast<uint64_t>(Request::kTrap);
  running->context().words[0] = static_cast<uint64_t>(Trap::kAccess);
  static_cast<ucontext_t*>(state)->uc_mcontext.gregs[REG_RIP] =
      reinterpret_cast<greg_t>(&lazuli_kernel_suspend);
}

// Evaluators block all signals.
void catch_faults_of_this_thread() {
  static constinit thread_local bool catches = false;
  if (std::exchange(catches, true)) return;
  static std::once_flag handled;
  std::call_once(handled, [] {
    struct sigaction action{};
    action.sa_sigaction = on_fault;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    sigaction(SIGSEGV, &action, &former_action);
  });
  sigset_t faults;
  sigemptyset(&faults);
  sigaddset(&faults, SIGSEGV);
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
}

[[noreturn]] void refused(size_t bytes) {
  RefusedAddresses::exit_if_so(bytes);
  throw heap::OutOfMemory("out of memory: the system refuses a kernel {} bytes of address space", bytes);
}

}  // namespace

Arena::Arena() {
  constexpr size_t kBytes = 2 * kStackBytes + kReachBytes;
  void* mapped = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) refused(kBytes);
  const auto address = reinterpret_cast<uintptr_t>(mapped);
  const size_t before = heap::round_up(address, kStackBytes) - address;
  char* const start = static_cast<char*>(mapped) + before;
  memory_ = start + kStackBytes;
  if (before > 0) munmap(mapped, before);
  munmap(memory_ + kReachBytes, kStackBytes - before);
  // A snapshot's writer has no use for it, and would take long to fork.
  madvise(start, kStackBytes + kReachBytes, MADV_DONTFORK);
  madvise(start, kStackBytes + kReachBytes, MADV_NOHUGEPAGE);
  if (mprotect(start + kHugePageBytes, kStackBytes - kHugePageBytes, PROT_READ | PROT_WRITE) != 0) {
    munmap(start, kStackBytes + kReachBytes);
    refused(kStackBytes);
  }
  context().move = std::memmove;
  context().fill = std::memset;
  context().suspend = lazuli_kernel_suspend;
}

Arena::~Arena() { munmap(memory_ - kStackBytes, kStackBytes + kReachBytes); }

size_t Arena::stack_bytes() const { return memory_ - static_cast<char*>(context().own_stack); }

void Arena::resize(uint64_t bytes) {
  const auto [low, high] = std::minmax(bytes, context().memory_bytes);
  if (low < high &&
      mprotect(memory_ + low, high - low, bytes == high ? PROT_READ | PROT_WRITE : PROT_NONE) != 0)
    refused(high - low);
  context().memory_bytes = bytes;
}

void Arena::start(uintptr_t entry) {
  // As after a call, the return address lies just under a multiple of 16.
  auto* const frame = reinterpret_cast<FirstFrame*>(&context()) - 1;
  frame->memory = memory_;
  frame->budget = kBudget;
  frame->entry = entry;
  context().own_stack = frame;
}

void Arena::resume() {
  catch_faults_of_this_thread();
  context().request = static_cast<uint64_t>(Request::kPause);
  running = this;
  lazuli_kernel_resume(memory_);
  running = nullptr;
}

void Arena::use_huge_pages() {
  if (!std::exchange(has_huge_pages_, true)) madvise(memory_, kReachBytes, MADV_HUGEPAGE);
}

void Arena::clear() {
  if (std::exchange(has_huge_pages_, false)) madvise(memory_, kReachBytes, MADV_NOHUGEPAGE);
  if (const uint64_t bytes = context().memory_bytes; bytes <= kKeptMemoryBytes) {
    std::memset(memory_, 0, bytes);
  } else {
    madvise(memory_, bytes, MADV_DONTNEED);
  }
  // A stack that has passed this page has almost surely left a return address in it.
  const auto* const page = reinterpret_cast<uint64_t*>(memory_ - kKeptStackBytes - kSmallPageBytes);
  if (std::any_of(page, page + kSmallPageBytes / sizeof *page, std::identity()))
    madvise(memory_ - kStackBytes, kStackBytes - kKeptStackBytes, MADV_DONTNEED);
}

}  // namespace lazuli::kernel
