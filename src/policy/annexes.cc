#include "policy/annexes.h"

#include <algorithm>
#include <set>

#include "base/switch.h"
#include "policy/snapshots.h"

namespace lazuli::policy {
namespace {

// Every part gets two other hosts as annexes, so that small programs reach that code. It is off because it
// slows a restore, and makes data remote. Turn it on in tests: journal/annexes.md.
const Switch kAlwaysAnnexes{"annexes", false};

std::vector<Annex> needless_annexes(std::span<const PlacedPart> parts) {
  std::vector<Annex> annexes;
  for (size_t part = 0; part < parts.size(); ++part) {
    std::set<size_t> keepers{parts[part].host};
    const uint64_t bytes = parts[part].heap_bytes + parts[part].spilled_bytes;
    for (const PlacedPart& other : parts) {
      if (keepers.size() < 3 && keepers.insert(other.host).second)
        annexes.push_back({part, other.host, bytes / keepers.size()});
    }
  }
  return annexes;
}

uint64_t less_or_zero(uint64_t from, uint64_t taken) { return from - std::min(from, taken); }

struct Load {
  uint64_t heap_bytes = 0;
  uint64_t spilled_bytes = 0;
  uint64_t largest_heap_bytes = 0;

  [[nodiscard]] uint64_t bytes() const { return heap_bytes + spilled_bytes; }
};

}  // namespace

std::vector<Annex> choose_annexes(std::span<const PlacedPart> parts, std::span<const uint64_t> node_bytes,
                                  std::span<const uint64_t> disk_bytes) {
  if (kAlwaysAnnexes) return needless_annexes(parts);
  std::vector<Load> loads(node_bytes.size());
  for (const PlacedPart& part : parts) {
    Load& load = loads[part.host];
    load = {load.heap_bytes + part.heap_bytes, load.spilled_bytes + part.spilled_bytes,
            std::max(load.largest_heap_bytes, part.heap_bytes)};
  }
  // What a node should hold afterwards leaves it room to work in.
  const auto easy_bytes = [&](size_t node) { return node_bytes[node] / 2 + disk_bytes[node] / 8 * 7; };
  const auto most_bytes = [&](size_t node) { return node_bytes[node] / 4 * 3 + disk_bytes[node]; };
  const auto has_room = [&](size_t node) {
    const Load& load = loads[node];
    const uint64_t in_memory = load.heap_bytes + less_or_zero(load.spilled_bytes, disk_bytes[node]);
    return load.bytes() < most_bytes(node) ||
           (load.largest_heap_bytes < node_bytes[node] && in_memory < most_loaded_bytes(node_bytes[node]));
  };
  std::vector<uint64_t> spare_bytes;
  std::vector<uint64_t> excess_bytes;
  for (size_t node = 0; node < loads.size(); ++node) {
    spare_bytes.push_back(disk_bytes[node] > 0 ? less_or_zero(easy_bytes(node), loads[node].bytes()) : 0);
    excess_bytes.push_back(has_room(node) ? 0 : loads[node].bytes() - easy_bytes(node));
  }

  std::vector<Annex> annexes;
  for (size_t part = 0; part < parts.size(); ++part) {
    const size_t host = parts[part].host;
    // Each of a host's parts gives up the same share.
    const double share =
        static_cast<double>(excess_bytes[host]) / static_cast<double>(loads[host].bytes() + 1);
    const uint64_t part_bytes = parts[part].heap_bytes + parts[part].spilled_bytes;
    for (auto left = static_cast<uint64_t>(share * static_cast<double>(part_bytes)); left > 0;) {
      const auto roomiest = std::ranges::max_element(spare_bytes);
      const uint64_t bytes = std::min(left, *roomiest);
      if (bytes == 0) break;
      annexes.push_back({part, static_cast<size_t>(roomiest - spare_bytes.begin()), bytes});
      *roomiest -= bytes;
      left -= bytes;
    }
  }
  std::vector<uint64_t> given_bytes(loads.size());
  for (const Annex& annex : annexes) given_bytes[parts[annex.part].host] += annex.bytes;
  for (size_t node = 0; node < loads.size(); ++node) {
    if (excess_bytes[node] > 0 && loads[node].bytes() - given_bytes[node] >= most_bytes(node)) return {};
  }
  return annexes;
}

}  // namespace lazuli::policy
