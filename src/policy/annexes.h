// Which other nodes keep some of a part that does not fit its host: see Note [Annexes].
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace lazuli::policy {

struct PlacedPart {
  size_t host = 0;
  uint64_t heap_bytes = 0;
  uint64_t spilled_bytes = 0;  // That its writer had on its disk.
};

struct Annex {
  size_t part = 0;
  size_t node = 0;
  uint64_t bytes = 0;
};

// None if every host has room, or if the other nodes cannot make up for all that they lack.
std::vector<Annex> choose_annexes(std::span<const PlacedPart> parts, std::span<const uint64_t> node_bytes,
                                  std::span<const uint64_t> disk_bytes);

}  // namespace lazuli::policy
