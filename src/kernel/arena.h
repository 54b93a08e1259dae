// The addresses in which one call of a kernel runs: its memory, its Context and its native stack, as abi.h
// lays them out. It is for one thread at a time, and a suspended call may go on on another.
#pragma once

#include <cstddef>
#include <cstdint>

#include "kernel/abi.h"
#include "kernel/pages.h"
#include "kernel/stack.h"

namespace lazuli::kernel {

class Arena {
 public:
  // While one exists, its thread may touch the arena's memory, or resume it.
  class Visit {
   public:
    explicit Visit(Arena& arena);
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;
    ~Visit();
  };

  // This, resize() and resume() throw heap::OutOfMemory if the system refuses them.
  Arena();
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  [[nodiscard]] char* memory() const { return memory_; }
  [[nodiscard]] Context& context() const { return reinterpret_cast<Context*>(memory_)[-1]; }
  Pages& pages() { return pages_; }
  Stack& stack() { return stack_; }

  // Any access from there on is a trap. It may shrink only while all is zero.
  void resize(uint64_t bytes);
  // Has the next resume() begin at that code.
  void start(uintptr_t entry);
  // Runs the kernel until it makes a request. A bad access is one for a trap.
  void resume();
  // Makes the memory zero again, and gives all but a little back to the system.
  void clear();

 private:
  char* memory_;
  Pages pages_{memory_};
  Stack stack_{memory_};
};

}  // namespace lazuli::kernel
