// A small space that one evaluator allocates in and collects by itself, while the others run on.
//
// Note [Edens]
// Nurseries that are collected together must be large, since every stop waits for the thread that has most to
// copy. Then they fit no cache. So running code allocates in an eden, which does fit, and copies what
// survives to its nursery: it *evacuates* the eden. Nurseries then fill with survivors only, in order, and
// slowly.
//
// That needs no stop because nobody else can reach an eden. Only these point into one:
//
//   the stack and the sparks of the run      The eden is evacuated before the run ends, and before any call
//                                            of the runtime that might keep a value or wait.
//   arrays and cells that the run has written    Others can reach those only through a thunk that it updates.
//   thunks outside the eden that it has updated  Such an update is *deferred*: the thunk has its value, but
//   it
//                                            stays a blackhole to all others until the evacuation.
//
//   Blackhole --updated in an eden--> deferred --evacuation--> Indirection
//
// So all code but a run's own sees a heap without edens, in which some updates come a little late. Whoever
// enters a deferred thunk has its owner evacuate at once. machine/edens.cc has the machine's side.
//
// An eden costs a copy, and work that is shared finely has it evacuated all the time. So it is used only
// while that costs little beside what was allocated in it. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/switch.h"
#include "heap/collector.h"
#include "heap/spaces.h"

namespace lazuli::heap {

// See Note [Edens].
inline Hint kEdens{"edens"};

class alignas(kCacheLineBytes) Eden {
 public:
  // Since the last collection.
  struct Use {
    uint64_t allocated_words = 0;
    uint64_t evacuated_words = 0;  // To the nursery.
    uint64_t promoted_words = 0;
  };

  Eden(Collection& collection, Spaces& spaces, size_t evaluator);

  [[nodiscard]] bool is_open() const { return nursery_.top != nullptr; }
  [[nodiscard]] bool has_paid() const { return nursery_words() >= rest_until_words_; }
  // Its evaluator's Allocator then stands for the eden.
  void open();
  // Between these two, the collector is given all that points into the eden. Slots outside it may be old.
  Collector& begin_evacuation();
  // Gives the words that were promoted. `cost_words` is for whatever else the evacuation has cost.
  size_t end_evacuation(size_t cost_words);

  [[nodiscard]] const Use& use() const { return use_; }
  Use take_use() { return std::exchange(use_, {}); }

 private:
  struct Place {
    uint64_t* top = nullptr;
    uint64_t* begin = nullptr;
    size_t room_words = 0;
  };

  void swap_with_nursery();
  // All that has ever been put in it.
  [[nodiscard]] uint64_t nursery_words() const {
    return allocator_.allocated_words + (allocator_.top - allocator_.nursery);
  }

  Collector collector_;
  Allocator& allocator_;
  uint64_t* const begin_;
  Place nursery_;  // While the eden is open.
  size_t filled_words_ = 0;
  Use use_;
  ptrdiff_t credit_words_;
  uint64_t rest_until_words_ = 0;  // Of nursery_words().
};

}  // namespace lazuli::heap
