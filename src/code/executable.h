// A compiled program. Names are kept beside the blocks, so that they never change a hash.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "code/block.h"

namespace lazuli::code {

// A stretch of a block's image, for profiles.
struct Symbol {
  uint32_t offset = 0;
  uint32_t size = 0;
  std::string name;

  bool operator==(const Symbol&) const = default;
};

struct NamedBlock {
  Hash hash;
  std::string bytes;
  std::vector<Symbol> symbols;

  bool operator==(const NamedBlock&) const = default;
};

// A constructor whose values the program makes as it runs, for profiles.
struct Shape {
  uint64_t header = 0;
  std::string constructor;

  bool operator==(const Shape&) const = default;
};

struct Executable {
  EntryName entry;  // A thunk without free variables. Evaluating it runs `main`.
  bool uses_input = false;
  std::vector<NamedBlock>
      blocks;                 // All that the entry needs, each after those that it uses, and then kernels.
  std::vector<Shape> shapes;  // Those that its own code makes come first.
  bool may_spark = false;     // Only a hint.

  [[nodiscard]] std::string serialise() const;
  // Throws Error. Hashes are left for the loader to check.
  static Executable parse(std::string_view bytes);

  // The function at an offset in a block, or an empty name. Takes time linear in the number of blocks.
  [[nodiscard]] std::string_view function_at(const Hash& block, uint32_t offset) const;
  // Whether any function's name has this in it.
  [[nodiscard]] bool mentions(std::string_view part) const;

  bool operator==(const Executable&) const = default;
};

}  // namespace lazuli::code
