// Pairs of inputs that a fast hash takes for one: XXH3 gives each pair the same 128 bits.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace lazuli {

// Matrices of eight columns, which differ in the order of one.
inline std::array<std::vector<uint64_t>, 2> look_alike_matrices() {
  const auto matrix = [](std::array<uint64_t, 16> column) {
    std::vector<uint64_t> words(160);
    for (size_t row = 0; row < column.size(); ++row) words[1 + 8 * row] = column[row];
    return words;
  };
  return {matrix({15, 13, 6, 12, 2, 0, 5, 10, 9, 11, 14, 4, 7, 3, 8, 1}),
          matrix({0, 14, 13, 2, 4, 1, 7, 5, 6, 8, 11, 9, 15, 3, 12, 10})};
}

}  // namespace lazuli
