// The entries of memo tables that are under way on this node. Each evaluator may add and end its own, under
// heap access. The rest needs a pause.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "heap/heap.h"
#include "memo/digest.h"

namespace lazuli::memo {

struct OpenEntry {
  // See Note [Claims on entries].
  //
  //   kFree --> kOpen --proves expensive--> kClaimed --another node was first--> kSetAside
  //                                           ^-----it has had to go on after all-----'
  enum class Stage : uint8_t { kFree, kOpen, kClaimed, kSetAside };

  Value thunk;  // Weak.
  uint64_t table = 0;
  Digest key;
  Time seen_at = kNever;  // When the loop first saw it.
  Stage stage = Stage::kFree;
  uint8_t waits = 0;       // For the claims of others.
  bool is_listed = false;  // Among the young.
};

class OpenEntries {
 public:
  // One that was kClaimed. If it was given up, it has neither thunk nor value.
  struct Ended {
    Digest key;
    heap::Handle thunk;
    std::string value;
  };

  explicit OpenEntries(heap::Heap& heap) : heap_(heap), parts_(heap.evaluators()) {}

  OpenEntry& add(Value thunk, uint64_t table, Digest key);
  void end(OpenEntry& entry, std::string_view value);

  // Shows about so many, from where the last call stopped.
  void visit(size_t most, absl::FunctionRef<void(OpenEntry&)> see);
  void for_each(absl::FunctionRef<void(const OpenEntry&)> see) const;
  std::vector<Ended> take_ended() { return std::exchange(ended_, {}); }
  // Ends those whose thunks have not been kept so far, after showing each. sweep() must follow the last call.
  void end_unreached(const heap::Collector& collector, absl::FunctionRef<void(const OpenEntry&)> see);
  void sweep(const heap::Collector& collector);

 private:
  struct alignas(128) Part {
    std::deque<OpenEntry> entries;
    std::vector<OpenEntry*> free;  // These two may be of any part.
    std::vector<OpenEntry*> young;
    size_t next_visit = 0;
  };

  heap::Heap& heap_;
  std::vector<Part> parts_;
  std::mutex mutex_;  // For the next.
  std::vector<Ended> ended_;
};

}  // namespace lazuli::memo
