#include "net/arrival_signal.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <csignal>

#include "base/error.h"

namespace lazuli::net {
namespace {

constexpr int kArrivalSignal = SIGURG;
constexpr size_t kSignalStackBytes = 256 << 10;

thread_local std::atomic<const std::function<void()>*> current_action = nullptr;

void handle(int /*number*/) {
  const int saved = errno;
  if (const std::function<void()>* action = current_action) (*action)();
  errno = saved;
}

}  // namespace

// The stack lasts as long as the process, since a signal may still be on its way.
void ensure_signal_stack() {
  stack_t stack{};
  LAZULI_CHECK(sigaltstack(nullptr, &stack) == 0);
  if ((stack.ss_flags & SS_DISABLE) == 0) return;
  stack = {mmap(nullptr, kSignalStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 0,
           kSignalStackBytes};
  LAZULI_CHECK(stack.ss_sp != MAP_FAILED && sigaltstack(&stack, nullptr) == 0);
}

ArrivalSignal::ArrivalSignal(std::function<void()> action) : action_(std::move(action)), thread_(gettid()) {
  ensure_signal_stack();
  current_action = &action_;
  struct sigaction setting{};
  setting.sa_handler = handle;
  setting.sa_flags = SA_ONSTACK | SA_RESTART;
  LAZULI_CHECK(sigaction(kArrivalSignal, &setting, nullptr) == 0);
}

ArrivalSignal::~ArrivalSignal() {
  if (current_action == &action_) current_action = nullptr;
}

void ArrivalSignal::hold_back(bool held) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kArrivalSignal);
  pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

void request_arrival_signal(const Descriptor& socket, pid_t thread) {
  const f_owner_ex owner{F_OWNER_TID, thread};
  if (fcntl(socket.get(), F_SETOWN_EX, &owner) != 0 || fcntl(socket.get(), F_SETSIG, kArrivalSignal) != 0 ||
      fcntl(socket.get(), F_SETFL, O_NONBLOCK | O_ASYNC) != 0) {
    throw Error("cannot configure a socket: {}", system_reason());
  }
}

}  // namespace lazuli::net
