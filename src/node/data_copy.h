// A file of stored data in memory, which workers map: see Note [Copies of stored data]. One thread.
//
// It is laid out as a string in a heap: a word for the header, the bytes, and zeros up to the end of a page.
// Once it is sealed nobody can change it or cut it short, so no access to a mapping can fault.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/descriptor.h"

namespace lazuli::node {

class DataCopy {
 public:
  // These three throw Error if the system refuses.
  explicit DataCopy(uint64_t size_bytes);
  void write(uint64_t offset, std::string_view bytes);
  void seal();

  [[nodiscard]] std::optional<std::string> read(uint64_t offset, size_t count) const;
  // Only a sealed one may leave the node.
  [[nodiscard]] const Descriptor& descriptor() const { return file_; }

 private:
  void try_huge_page(size_t number);

  Descriptor file_;
  std::vector<bool> is_touched_;  // For each whole huge page.
};

}  // namespace lazuli::node
