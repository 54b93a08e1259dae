// A set of addresses, as ranges that do not touch. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>

namespace lazuli::heap {

using Words = std::span<uint64_t>;

class Ranges {
 public:
  // Gives the range that it has become part of.
  Words add(Words range);
  // It must be within the set.
  void remove(Words range);
  // Removes the lowest range of that size. Empty if there is none.
  Words take(size_t words);

  [[nodiscard]] size_t words() const { return words_; }
  // The end of each, by its beginning.
  [[nodiscard]] const std::map<uint64_t*, uint64_t*>& all() const { return ends_; }

 private:
  std::map<uint64_t*, uint64_t*> ends_;
  size_t words_ = 0;
};

}  // namespace lazuli::heap
