// Has the kernel signal one thread when a socket has news, so that a busy thread learns of a message without
// any other thread being woken. The signal is SIGURG, which is ignored once nothing handles it.
#pragma once

#include <sys/types.h>

#include <functional>

#include "base/descriptor.h"

namespace lazuli::net {

// While it lives, signals to the thread that made it call `action`, which must be safe in a signal handler.
// The handler has a stack of its own, because generated code runs on small ones. Destroy it on the same
// thread.
class ArrivalSignal {
 public:
  explicit ArrivalSignal(std::function<void()> action);
  ArrivalSignal(const ArrivalSignal&) = delete;
  ArrivalSignal& operator=(const ArrivalSignal&) = delete;
  ~ArrivalSignal();

  // While it is held back, a signal costs its sender no interprocessor interrupt.
  static void hold_back(bool held);

  [[nodiscard]] pid_t thread() const { return thread_; }

 private:
  std::function<void()> action_;
  pid_t thread_;
};

// Gives the calling thread a stack for handlers, unless it has one.
void ensure_signal_stack();

// Throws Error.
void request_arrival_signal(const Descriptor& socket, pid_t thread);

}  // namespace lazuli::net
