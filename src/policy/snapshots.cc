#include "policy/snapshots.h"

#include <algorithm>
#include <numeric>
#include <queue>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

constexpr Duration kLeastInterval = 250ms;
// A death costs at most one part in this of the run so far, unless that is too dear.
constexpr int kAgeParts = 32;
constexpr Duration kLongestCheapInterval = 30s;
constexpr int kIntervalPerCost = 50;
constexpr int kIntervalPerElapsed = 3;
constexpr Duration kIntervalPerReplicaByte = 500ns;

// Started tasks cannot move, so even the smallest part weighs something.
constexpr uint64_t kLeastPartWeight = uint64_t{64} << 20;

}  // namespace

Duration snapshot_interval(Duration age, const SnapshotCost& last) {
  return std::max({kLeastInterval, std::min(age / kAgeParts, kLongestCheapInterval),
                   kIntervalPerCost * last.evaluators, kIntervalPerElapsed * last.elapsed,
                   kIntervalPerReplicaByte * static_cast<int64_t>(last.replica_bytes)});
}

bool may_restore(uint32_t troubles, uint32_t troubles_of_snapshot, bool is_newest) {
  return troubles <= troubles_of_snapshot + (is_newest ? 1 : kTroublesOfDamage);
}

uint64_t probation_length(uint32_t troubles) {
  constexpr uint64_t kFirstProbation = 4;
  return kFirstProbation << std::min(troubles, 16U);
}

Duration wait_for_hosts(std::span<const uint64_t> part_bytes, size_t nodes, uint64_t node_bytes) {
  std::vector<uint64_t> loads(nodes);
  for (size_t part = 0; const size_t node : place_parts(part_bytes, nodes)) loads[node] += part_bytes[part++];
  if (nodes < part_bytes.size() && std::ranges::max(loads) > node_bytes / 4 * 3) return 30s;
  return 3 * nodes < 2 * part_bytes.size() && nodes + 1 < part_bytes.size() ? 300ms : 0ms;
}

std::vector<size_t> place_parts(std::span<const uint64_t> part_bytes, size_t nodes) {
  std::vector<size_t> hosts(part_bytes.size());
  std::vector<size_t> order(part_bytes.size() - 1);
  std::iota(order.begin(), order.end(), 1);
  std::ranges::stable_sort(order, std::greater{}, [&](size_t part) { return part_bytes[part]; });
  using Load = std::pair<uint64_t, size_t>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> lightest;
  for (size_t node = 0; node < nodes; ++node)
    lightest.emplace(node == 0 ? kLeastPartWeight + part_bytes[0] : 0, node);
  for (const size_t part : order) {
    const auto [load, node] = lightest.top();
    lightest.pop();
    lightest.emplace(load + kLeastPartWeight + part_bytes[part], node);
    const std::optional<uint64_t> any = whim();
    hosts[part] = any ? *any % nodes : node;
  }
  return hosts;
}

}  // namespace lazuli::policy
