// Computes some bytes in a forked copy of this process. It is for work that has no safe points, such as one
// operation on huge Integers: the node goes on with its other jobs, and can end the work at any moment. The
// copy reads its operands where they are, whatever the collector does here meanwhile. Not thread-safe.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>

#include "base/descriptor.h"
#include "base/time.h"

namespace lazuli::machine {

class SideProcess {
 public:
  // `compute` runs without the process's other threads and files. Throws heap::OutOfMemory.
  explicit SideProcess(const std::function<std::string()>& compute);
  SideProcess(const SideProcess&) = delete;
  SideProcess& operator=(const SideProcess&) = delete;
  ~SideProcess();

  // The bytes, if they are all there within the limit. Throws heap::OutOfMemory if the copy has died.
  std::optional<std::string> wait(Duration limit);
  // The time that this thread has spent in wait(), while copies worked in its place.
  static Duration waited() { return waited_; }

 private:
  static inline thread_local Duration waited_{};

  pid_t pid_ = 0;
  Descriptor pipe_;
  std::string received_;
};

}  // namespace lazuli::machine
