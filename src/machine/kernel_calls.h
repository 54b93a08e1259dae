// The primitives of Control.Kernel, for one machine. Thread-safe, but a PausedCall is its task's alone.
//
// Note [Calls of kernels]
// A primitive runs a call for one step, and the library makes the next after a safe point. So a long call is
// like any loop that allocates nothing: it is timed, takes turns, and stops for collections. Its state hangs
// on its task, and goes when that does. A task that finds none begins the call again: so does one that was
// restored from a snapshot, or whose call was dropped to make room.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/time.h"
#include "code/object.h"
#include "heap/heap.h"

namespace lazuli::kernel {
class Arena;
class Call;
}  // namespace lazuli::kernel

namespace lazuli::machine {

class Host;

// A call between two steps.
class PausedCall {
 public:
  PausedCall(std::unique_ptr<kernel::Call> call, std::atomic<size_t>& total_bytes, Time began_at);
  PausedCall(const PausedCall&) = delete;
  PausedCall& operator=(const PausedCall&) = delete;
  ~PausedCall();

  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] Time began_at() const { return began_at_; }

 private:
  friend class KernelCalls;

  void count_bytes();

  std::unique_ptr<kernel::Call> call_;
  std::atomic<size_t>& total_bytes_;
  size_t bytes_ = 0;
  Time began_at_;
};

class KernelCalls {
 public:
  // The kernels are among `blocks`, which are mapped.
  KernelCalls(heap::Heap& heap, Host& host, std::span<const Hash> blocks, std::function<Time()> clock);
  ~KernelCalls();

  // The arguments and the result are those of the primitive KernelResume, or else it gives a Failure. Throws
  // heap::OutOfMemory.
  Value step(std::unique_ptr<PausedCall>& paused, std::string_view order, std::string_view input);

  // Of all that are paused.
  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  heap::Heap& heap_;
  Host& host_;
  std::function<Time()> clock_;
  absl::flat_hash_map<std::string, uint32_t> images_;         // By name.
  std::vector<std::unique_ptr<kernel::Arena>> spare_arenas_;  // One for each evaluator, or null.
  std::atomic<size_t> bytes_ = 0;
};

}  // namespace lazuli::machine
