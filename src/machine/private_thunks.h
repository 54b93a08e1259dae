// Spares most claims of a thunk their locked instruction. Thread-safe under heap::Heap::Access.
//
// An evaluator's nursery starts out private: the evaluator claims the thunks in it with a plain store. Anyone
// else who would claim one first makes the nursery shared, and waits until the evaluator has noticed, at a
// safe point, or is not running. Both then use compare-and-swap. Reading a value needs none of this.
//
//   private --share()--> asked --its evaluator notices--> shared --it is empty again--> private
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "code/abi.h"
#include "heap/heap.h"

namespace lazuli::machine {

class PrivateThunks {
 public:
  // Who must see each thunk before it is claimed.
  enum class Checks : uint8_t { kNone, kByStub, kByRuntime };

  explicit PrivateThunks(const heap::Heap& heap);

  // These four are for the calling evaluator's runs, and set its registers. It notices after each time that
  // it raises its heap limit.
  void begin_run(Checks checks);
  void begin_eden();  // After begin_run(Checks::kNone), once the heap has opened one.
  void notice();
  void end_run() { own().claims_plainly.store(false, std::memory_order_release); }

  // Afterwards the calling evaluator may claim the object by compare-and-swap.
  void share(Value object);

 private:
  static constexpr uint32_t kNoPages = UINT32_MAX;

  struct alignas(heap::kCacheLineBytes) Nursery {
    std::atomic<bool> is_asked = true;
    std::atomic<bool> claims_plainly = false;
    size_t first_page = 0;
    size_t end_page = 0;
  };

  Nursery& own() { return nurseries_[heap::this_evaluator()]; }
  [[nodiscard]] size_t page_of(uint64_t address) const { return (address - base_) >> abi::kNurseryPageShift; }
  void make_private(Nursery& nursery);
  void mark(const Nursery& nursery, size_t owner);

  const heap::Heap& heap_;
  uint64_t base_;
  std::vector<Nursery> nurseries_;
  // See abi::Registers::page_owners.
  alignas(heap::kCacheLineBytes) std::array<std::atomic<uint16_t>, abi::kNurseryPages> owners_{};
};

}  // namespace lazuli::machine
