// Takes from a process, for good, all means to reach beyond itself and the descriptors that it has. It keeps
// memory, threads, clocks and fork, and its children are confined as it is. It cannot open a file or a
// socket, run a program, look into another process or send a signal. Any such call fails with EPERM.
//
// This is a seccomp filter, which needs no privileges.
#pragma once

#include <linux/filter.h>

#include <vector>

namespace lazuli {

class Sandbox {
 public:
  // Making one takes longer than entering it. Throws Error.
  Sandbox();

  // The process must have one thread. Throws Error.
  void enter() const;

 private:
  std::vector<sock_filter> filter_;
};

}  // namespace lazuli
