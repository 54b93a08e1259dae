#include "kernel/arena.h"

#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>
#include <atomic>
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

constinit thread_local Arena* running = nullptr;
struct sigaction former_action;

// Any other fault comes again, and then has its usual effect. So does one on a page that the system will not
// open.
void on_fault(int number, siginfo_t* fault, void* state) {
  if (fault->si_code <= 0) __builtin_trap();  // Another process has sent it.
  const uint64_t address = running == nullptr ? kReachBytes
                                              : reinterpret_cast<uintptr_t>(fault->si_addr) -
                                                    reinterpret_cast<uintptr_t>(running->memory());
  if (address >= kReachBytes || address < running->context().memory_bytes) {
    if (address >= kReachBytes || !running->pages().open(address)) sigaction(number, &former_action, nullptr);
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

// Gives the address of the memory.
char* reserve() {
  constexpr size_t kBytes = 2 * kStackBytes + kReachBytes;
  void* mapped = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) refused(kBytes);
  const auto address = reinterpret_cast<uintptr_t>(mapped);
  const size_t before = heap::round_up(address, kStackBytes) - address;
  char* const start = static_cast<char*>(mapped) + before;
  if (before > 0) munmap(mapped, before);
  munmap(start + kStackBytes + kReachBytes, kStackBytes - before);
  // A snapshot's writer has no use for it, and would take long to fork.
  madvise(start, kStackBytes + kReachBytes, MADV_DONTFORK);
  madvise(start, kStackBytes + kReachBytes, MADV_NOHUGEPAGE);
  if (mprotect(start + kHugePageBytes, kStackBytes - kHugePageBytes, PROT_READ | PROT_WRITE) != 0) {
    munmap(start, kStackBytes + kReachBytes);
    refused(kStackBytes);
  }
  return start + kStackBytes;
}

}  // namespace

Arena::Visit::Visit(Arena& arena) {
  catch_faults_of_this_thread();
  running = &arena;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

Arena::Visit::~Visit() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  running = nullptr;
}

Arena::Arena() : memory_(reserve()) {
  context().move = std::memmove;
  context().fill = std::memset;
  context().suspend = lazuli_kernel_suspend;
}

Arena::~Arena() { munmap(memory_ - kStackBytes, kStackBytes + kReachBytes); }

size_t Arena::stack_bytes() const { return memory_ - static_cast<char*>(context().own_stack); }

void Arena::resize(uint64_t bytes) {
  if (!pages_.resize(bytes)) refused(bytes);
  context().memory_bytes = bytes;
  std::atomic_signal_fence(std::memory_order_seq_cst);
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
  context().request = static_cast<uint64_t>(Request::kPause);
  lazuli_kernel_resume(memory_);
}

void Arena::clear() {
  pages_.clear();
  // A stack that has passed this page has almost surely left a return address in it.
  const auto* const page = reinterpret_cast<uint64_t*>(memory_ - kKeptStackBytes - kSmallPageBytes);
  if (std::any_of(page, page + kSmallPageBytes / sizeof *page, std::identity()))
    madvise(memory_ - kStackBytes, kStackBytes - kKeptStackBytes, MADV_DONTNEED);
}

}  // namespace lazuli::kernel
