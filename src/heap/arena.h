// The addresses from which all of a process's old spaces are cut, and the tables that describe them. One
// reservation serves every heap, so any of a thousand may grow to fill the machine without moving.
//
// Thread-safe. A chunk's entries in the tables belong to the heap that has the chunk.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "heap/ranges.h"
#include "heap/region.h"

namespace lazuli::heap {

inline constexpr int kChunkShift = 18;
inline constexpr size_t kChunkWords = (size_t{1} << kChunkShift) / kWordBytes;
inline constexpr size_t kHugePageWords = kHugePageBytes / kWordBytes;

// What the major collection under way does with the objects of a chunk.
enum class Fate : uint8_t {
  None,    // They have been copied here.
  Copied,  // They move.
  Marked,  // They stay, and the words of the live ones get marks.
};

class Arena {
 public:
  enum class Pages : uint8_t { Small, Huge };
  static constexpr size_t kBytes = size_t{1} << 41;
  static constexpr size_t kMarksPerWord = 64;

  // Copied into the collector's registers.
  struct Tables {
    uintptr_t base;
    Fate* fates;
    uint64_t* marks;  // A bit for each word. All are clear between collections.

    [[nodiscard]] size_t offset(const void* address) const {
      return reinterpret_cast<uintptr_t>(address) - base;
    }
    [[nodiscard]] bool contains(const void* address) const { return offset(address) < kBytes; }
    [[nodiscard]] Fate& fate(const void* address) const { return fates[offset(address) >> kChunkShift]; }
    [[nodiscard]] uint64_t& mark_word(const void* address) const {
      return marks[offset(address) / kWordBytes / kMarksPerWord];
    }
    static size_t mark_index(const void* address) {
      return reinterpret_cast<uintptr_t>(address) / kWordBytes % kMarksPerWord;
    }
  };

  static Arena& instance();

  // Both deal in multiples of a huge page. Throws OutOfMemory.
  Words take(size_t words, Pages pages);
  void give_back(Words range);

  [[nodiscard]] const Tables& tables() const { return tables_; }

 private:
  Arena();

  Region region_;
  Region fates_;
  Region marks_;
  Tables tables_;
  std::mutex mutex_;
  std::array<Ranges, 2> free_;  // By Pages.
};

}  // namespace lazuli::heap
