// A table's entries, as they lie in a block. lib/Lazuli/Table/Block.hs reads the same layout.
//
// An entry is its key's hash and a tail: the other words of its key, and then those of its value. Entries
// are ordered by hash, and then by those words of the key. A block is words:
//
//   count | shape | repeated hashes | hashes | index, if any | tails | 0
//
// If all tails are alike, the shape is (words of a tail) << 32 | (words of its key), and there is no index.
// Otherwise the shape is all ones, and the index has (start of the tail) << 32 | (words of its key) for each
// entry, and once more for the end.
//
// A block that lasts and has no tails is packed instead: see table/packed.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

namespace lazuli::table {

using Word = uint64_t;

// The most that a block weighs, unless its entries all have one hash. It bounds each call of a kernel.
inline constexpr size_t kMaxBlockWeight = size_t{1} << 16;
size_t max_block_weight();
// For tests alone, since it changes the order in which values are combined: a few entries make many blocks
// and shards. So does LAZULI_TINY_TABLES.
void make_tables_tiny();

// From one hash to another, both included.
struct Stretch {
  Word first = 0;
  Word last = ~Word{0};

  [[nodiscard]] bool covers(Stretch other) const { return first <= other.first && other.last <= last; }
  auto operator<=>(const Stretch&) const = default;
};

// The hashes that begin with some bits. Its number is a 1 and then those bits, so all hashes are zone 1, and
// zone z divides into 2z and 2z + 1.
struct Zone {
  static constexpr int kMaxDepth = 48;

  uint64_t number = 1;

  static Zone of_shard(int depth, size_t shard) { return {uint64_t{1} << depth | shard}; }
  static Zone of_hash(int depth, Word hash) { return of_shard(depth, hash >> 1 >> (63 - depth)); }
  [[nodiscard]] int depth() const { return 63 - std::countl_zero(number); }
  [[nodiscard]] Stretch stretch() const {
    const Word first = number << 1 << (63 - depth());
    return {first, first | ~Word{0} >> depth()};
  }
  auto operator<=>(const Zone&) const = default;
};

inline constexpr size_t kHeadWords = 3;
inline constexpr size_t kRepeatsWord = 2;
inline constexpr Word kIndexed = ~Word{0};

constexpr Word shape_of(uint32_t key_size, uint32_t size) { return Word{size} << 32 | key_size; }

constexpr size_t block_words(size_t count, Word shape, size_t tail_words) {
  return kHeadWords + count + (shape == kIndexed ? count + 1 : 0) + tail_words + 1;
}

inline void append_words(std::string& out, std::span<const Word> words) {
  out.append(reinterpret_cast<const char*>(words.data()), words.size_bytes());
}

// Gives room for the block that is a kernel's result. Its layout depends on its entries alone.
using Allocate = absl::FunctionRef<Word*(size_t words)>;

struct Tail {
  const Word* words = nullptr;
  uint32_t key_size = 0;
  uint32_t size = 0;

  [[nodiscard]] std::strong_ordering compare_keys(Tail other) const {
    return std::lexicographical_compare_three_way(words, words + key_size, other.words,
                                                  other.words + other.key_size);
  }
};

struct Entry {
  Word hash = 0;
  Tail tail;
};

// A view of some of a block's entries.
class Entries {
 public:
  Entries() = default;
  // For a block that a kernel has made, and that is not packed.
  explicit Entries(std::span<const Word> block);
  static Entries without_tails(std::span<const Word> hashes);
  // Throws Error unless every entry lies inside the words.
  static Entries checked(std::span<const Word> block);

  [[nodiscard]] size_t size() const { return hashes_.size(); }
  [[nodiscard]] bool empty() const { return hashes_.empty(); }
  [[nodiscard]] std::span<const Word> hashes() const { return hashes_; }
  [[nodiscard]] Word shape() const { return shape_; }
  void prefetch() const {
    __builtin_prefetch(hashes_.data());
    if (index_ == nullptr) __builtin_prefetch(tails_);
  }
  [[nodiscard]] Entry operator[](size_t i) const {
    const Word key_size = index_ == nullptr ? shape_ : index_[i];
    return {
        hashes_[i],
        {tails_ + start(i), static_cast<uint32_t>(key_size), static_cast<uint32_t>(start(i + 1) - start(i))}};
  }
  // The words of the hashes and the tails.
  [[nodiscard]] size_t weight() const { return size() + start(size()) - start(0); }

  [[nodiscard]] Entries slice(size_t from, size_t to) const;
  // They must be in order, at least as far as the ends of the stretch tell hashes apart.
  [[nodiscard]] Entries within(Stretch stretch) const;
  // Likewise. It keeps only those after the result.
  Entries take_up_to(Word last);

  // A block of the same layout.
  [[nodiscard]] size_t copy_words() const { return block_words(size(), shape_, weight() - size()); }
  void append_to(std::string& out, Word repeats = 0) const;

 private:
  [[nodiscard]] size_t start(size_t i) const {
    return index_ == nullptr ? i * (shape_ >> 32) : index_[i] >> 32;
  }

  std::span<const Word> hashes_;
  const Word* index_ = nullptr;
  const Word* tails_ = nullptr;
  Word shape_ = 0;
};

}  // namespace lazuli::table
