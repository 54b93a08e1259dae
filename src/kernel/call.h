// One call of a kernel, which runs on its task's evaluator, in steps. Between two it holds no thread, and
// nothing in the heap. It is pure, so it may be dropped at any time, and made again.
//
// It is for one thread at a time, which must have its abi::Registers installed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "kernel/arena.h"
#include "kernel/wasi.h"

namespace lazuli::kernel {

class Call {
 public:
  struct Limits {
    int64_t memory_mib = 0;  // The caller's: to pass it is the call's error.
    size_t room_bytes = 0;   // The node's: to pass it says nothing about the call.
  };

  // `image` is the address of the kernel's block. The arena's memory is all zero.
  Call(uint32_t image, Limits limits, std::unique_ptr<Arena> arena);

  // Runs until it ends, or has done a part of some long request, or abi::Registers::heap_limit is 0. Gives
  // the exit code once it has ended. Throws Stopped and heap::OutOfMemory, which end it too.
  std::optional<int32_t> step(const Wasi::Given& given);

  [[nodiscard]] const Wasi& wasi() const { return wasi_; }
  [[nodiscard]] size_t bytes() const;
  // Once it has ended. The memory is all zero again.
  std::unique_ptr<Arena> take_arena();

 private:
  void begin();
  void resize(uint64_t pages);
  uint32_t grow(uint64_t pages);
  // Returns false if it has done only a part.
  bool serve(const Wasi::Given& given);
  void trim_stack();

  const char* image_;
  Head head_;
  Limits limits_;
  std::unique_ptr<Arena> arena_;
  Wasi wasi_;
  uint64_t steps_since_trim_ = 0;
  uint64_t steps_between_trims_ = 1;
  bool has_begun_ = false;
  bool is_served_ = true;
  std::optional<int32_t> exit_code_;
};

}  // namespace lazuli::kernel
