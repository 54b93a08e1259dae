// A seeded heap of every kind of object, which can be built on any node and compared with a copy of it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "heap/heap.h"

namespace lazuli::snapshot {

class RandomHeap {
 public:
  static constexpr Header kThunk = Header::make(Kind::Thunk, 0x2000'1000, 2, 1);
  static constexpr Header kFunction = Header::make(Kind::Function, 0x2000'2000, 1, 1, 2);

  // What it may have, beside constructors, arrays, bytes and immediates.
  struct Traits {
    size_t most_objects = 20'000;
    size_t longest = 3000;  // Of an array, or of bytes.
    bool has_functions = true;
    bool has_thunks = true;
    bool has_sharing = true;
    bool has_cycles = true;
  };

  // How a copy is read.
  struct Reader {
    heap::Heap& heap;
    // Gives what a field stands for. It may collect.
    std::function<Value(Value)> open = follow;
    bool keeps_sharing = false;
    // If it is set, thunks are not copied. It checks what stands for the object of this number.
    std::function<void(Value, size_t)> expect_thunk;
  };

  RandomHeap(uint64_t seed, const Traits& traits);

  // Gives every object, by its number. The first is the root. Some fields go through indirections.
  [[nodiscard]] std::vector<heap::Handle> build(heap::Heap& heap) const;
  void expect_copy(Value root, const Reader& reader) const;

 private:
  struct Field {
    Value immediate;
    std::optional<size_t> object;
    bool is_indirect = false;
  };
  struct Object {
    Header header;
    std::vector<Field> fields;
    std::string data;                // Its bytes, or its raw words.
    bool may_be_duplicated = false;  // It is a boxed number, or the digits of an Integer.
  };

  size_t below(size_t bound) { return random_() % bound; }
  // Each power of two is as likely.
  size_t any_size(size_t most) { return below(1 + (most >> below(std::bit_width(most)))); }
  int64_t any_word() { return static_cast<int64_t>(random_()) >> below(64); }
  Value any_immediate();
  Header any_header(const Traits& traits, bool needs_field);
  size_t add(Header header);

  std::mt19937_64 random_;
  std::vector<Object> objects_;
};

}  // namespace lazuli::snapshot
