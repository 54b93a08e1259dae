// Names a thunk by what it will compute: a hash of its code and of everything that it reaches. Equal names
// mean equal values, in any run of the job and on any node. Not thread-safe.
//
// The name ignores addresses and sharing, but it changes when a free variable gets evaluated. So data must be
// fully evaluated and local, and only thunks that the named one reaches through thunks alone may be
// unevaluated.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "machine/machine.h"
#include "sched/code_numbers.h"

namespace lazuli::sched {

struct Name {
  uint64_t low = 0;
  uint64_t high = 0;

  auto operator<=>(const Name&) const = default;

  template <typename H>
  friend H AbslHashValue(H state, const Name& name) {
    return H::combine(std::move(state), name.low);
  }
};

class Namer : private heap::Roots {
 public:
  static constexpr size_t kMaxWords = size_t{1} << 21;

  struct Result {
    enum class Kind : uint8_t { kNamed, kOpen, kTooLarge };
    Kind kind = Kind::kNamed;
    Name name;
    std::vector<Value> open;  // Some of the thunks, blackholes and Remotes that stand in the way.
    size_t words_read = 0;
    size_t objects_read = 0;  // Boxed numbers apart.

    // In words.
    [[nodiscard]] size_t cost() const { return words_read + 6 * objects_read; }
  };

  Namer(machine::Machine& machine, const CodeNumbers& code);
  Namer(const Namer&) = delete;
  Namer& operator=(const Namer&) = delete;
  ~Namer() override;

  // Of a thunk, or of data with fields. Large data that it has named before costs nothing.
  Result name(Value value, size_t most_words = kMaxWords);

 private:
  struct Frame {
    Value object;
    size_t next = 0;        // The pointer to visit.
    size_t first_word = 0;  // Of its description, in words_.
    size_t words = 0;       // That naming it again would read.
    size_t reaches = 0;     // The outermost frame that it leads back to, or its own.
    bool is_data = false;
    bool is_open = false;
  };

  void visit(Value value, bool is_in_data, Result& result);
  void finish(Result& result);
  void sweep(heap::Collector& collector) override;

  machine::Machine& machine_;
  const CodeNumbers& code_;
  std::vector<Frame> frames_;  // The first stands for the caller, so that every object has a parent.
  std::vector<uint64_t> words_;
  absl::flat_hash_map<uint64_t, size_t> open_frames_;
  absl::flat_hash_map<uint64_t, Name> seen_;  // In this call.
  size_t open_count_ = 0;                     // Likewise.
  // These two are weak, and for large, evaluated data.
  absl::flat_hash_map<uint64_t, Name> young_;
  absl::flat_hash_map<uint64_t, Name> old_;
};

}  // namespace lazuli::sched
