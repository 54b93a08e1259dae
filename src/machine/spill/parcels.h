// The body of a bale.
//
// Note [Parcels]
// A look-up should bring back little more than it reads, but a bale takes a block of the disk and 400 bytes
// of memory. So a bale can hold several *parcels*, which share its tag and its receipt and nothing else: a
// pointer from one to another is an exit and an entry. One that is opened alone gives up its exits and its
// weight, and leaves a *gap* on the disk, until Bales::close_gaps moves the others to a new bale.
//
// A body is a row of parcels. Each is a word of counts, and then its words, packed. The last one counts only
// its words, and has all the bytes and exits that are left.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "heap/heap.h"
#include "machine/spill/cellar.h"

namespace lazuli::machine {

struct Parcel {
  size_t words = 0;
  std::string_view packed;
  std::span<Value> exits;
  size_t offset_words = 0;  // In its bale.

  [[nodiscard]] bool has(bale::Spot spot) const { return spot.offset_words() - offset_words < words; }
};

class ParcelReader {
 public:
  ParcelReader(std::string_view body, Value tag) : in_(body), exits_(tag.pointers().subspan(1)) {}

  std::optional<Parcel> next();
  // Of the whole bale.
  [[nodiscard]] size_t words() const;

 private:
  ByteReader in_;
  std::span<Value> exits_;
  size_t offset_words_ = 0;
};

class ParcelWriter {
 public:
  // Only while it has room.
  void add(const Parcel& parcel);
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] size_t words() const { return words_; }
  // Stores the body, gives the tag, and starts afresh.
  Value finish(heap::Heap& heap, Cellar& cellar);

 private:
  std::string body_;
  size_t last_at_ = 0;  // Where the last parcel starts.
  size_t words_ = 0;
  std::vector<Value> exits_;
};

// Gives Bytes, with one parcel.
Value make_body(heap::Heap& heap, std::span<const uint64_t> words);
Value make_tag(heap::Heap& heap, Value body, std::span<const Value> exits);

}  // namespace lazuli::machine
