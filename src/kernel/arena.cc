#include "kernel/arena.h"

#include <sys/mman.h>
#include <ucontext.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <memory>
#include <mutex>
#include <utility>

#include "base/error.h"
#include "base/memory.h"
#include "heap/region.h"

extern "C" void lazuli_kernel_resume(char* memory);
extern "C" void lazuli_kernel_suspend();

namespace lazuli::kernel {
namespace {

constexpr size_t kKeptStackBytes = size_t{256} << 10;
constexpr size_t kSignalStackBytes = size_t{256} << 10;
constexpr uint64_t kStackIsRefused = UINT64_MAX;  // In place of a request.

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

// Ends the running call. Its stack is of no more use, and may have no room.
void leave_with(uint64_t request, void* state) {
  greg_t* const registers = static_cast<ucontext_t*>(state)->uc_mcontext.gregs;
  running->context().request = request;
  registers[REG_RSP] = reinterpret_cast<greg_t>(&running->context());
  registers[REG_RIP] = reinterpret_cast<greg_t>(&lazuli_kernel_suspend);
}

// Any other fault comes again, and then has its usual effect. So does one on a page of the memory that the
// system will not open.
void on_fault(int number, siginfo_t* fault, void* state) {
  if (fault->si_code <= 0) __builtin_trap();  // Another process has sent it.
  if (running != nullptr && running->stack().can_open(fault->si_addr)) {
    if (!running->stack().open(fault->si_addr)) leave_with(kStackIsRefused, state);
    return;
  }
  const uint64_t address = running == nullptr ? kReachBytes
                                              : reinterpret_cast<uintptr_t>(fault->si_addr) -
                                                    reinterpret_cast<uintptr_t>(running->memory());
  if (address >= kReachBytes || address < running->context().memory_bytes) {
    if (address >= kReachBytes || !running->pages().open(address)) sigaction(number, &former_action, nullptr);
    return;
  }
  running->context().words[0] = static_cast<uint64_t>(Trap::kAccess);
  leave_with(static_cast<uint64_t>(Request::kTrap), state);
}

// For the handler, on a thread that has none. It cannot run on the stack that it is to open.
class SignalStack {
 public:
  SignalStack() {
    stack_t stack{};
    LAZULI_CHECK(sigaltstack(nullptr, &stack) == 0);
    if ((stack.ss_flags & SS_DISABLE) == 0) return;
    bytes_ = std::make_unique_for_overwrite<std::array<char, kSignalStackBytes>>();
    stack = {bytes_->data(), 0, bytes_->size()};
    LAZULI_CHECK(sigaltstack(&stack, nullptr) == 0);
  }
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;
  ~SignalStack() {
    const stack_t none{.ss_flags = SS_DISABLE};
    if (bytes_) sigaltstack(&none, nullptr);
  }

 private:
  std::unique_ptr<std::array<char, kSignalStackBytes>> bytes_;
};

// Evaluators block all signals.
void catch_faults_of_this_thread() {
  static constinit thread_local bool catches = false;
  if (std::exchange(catches, true)) return;
  static thread_local const SignalStack stack;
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
  if (!stack_.open(reinterpret_cast<FirstFrame*>(&context()) - 1)) {
    munmap(memory_ - kStackBytes, kStackBytes + kReachBytes);
    refused(kStackBytes);
  }
  context().move = std::memmove;
  context().fill = std::memset;
  context().suspend = lazuli_kernel_suspend;
}

Arena::~Arena() { munmap(memory_ - kStackBytes, kStackBytes + kReachBytes); }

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
  if (context().request == kStackIsRefused) refused(stack_.open_bytes());
}

void Arena::clear() {
  pages_.clear();
  stack_.close_below(memory_ - kKeptStackBytes);
}

}  // namespace lazuli::kernel
