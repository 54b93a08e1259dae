// What collections have done.
#pragma once

#include <cstdint>

namespace lazuli::heap {

struct Tally {
  uint64_t allocated_words = 0;  // In the nurseries that they have emptied.
  uint64_t survivor_words = 0;
  uint64_t promoted_words = 0;  // Copied into the old space, from anywhere.
  uint64_t recopied_words = 0;  // Of those two, roughly, what did not come from a nursery.
  uint64_t marked_words = 0;
  uint64_t root_words = 0;

  [[nodiscard]] uint64_t copied_words() const { return survivor_words + promoted_words; }
  [[nodiscard]] uint64_t old_words() const { return promoted_words + marked_words; }

  Tally& operator+=(const Tally& other) { return add(other, 1); }
  Tally& operator-=(const Tally& other) { return add(other, -1); }

 private:
  Tally& add(const Tally& other, int64_t times) {
    allocated_words += times * other.allocated_words;
    survivor_words += times * other.survivor_words;
    promoted_words += times * other.promoted_words;
    recopied_words += times * other.recopied_words;
    marked_words += times * other.marked_words;
    root_words += times * other.root_words;
    return *this;
  }
};

}  // namespace lazuli::heap
