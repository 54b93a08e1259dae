#include "policy/snapshots.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

constexpr Duration kLeastInterval = 250ms;
// A death costs at most one part in this of the run so far, unless that is too dear.
constexpr int kAgeParts = 32;
constexpr Duration kLongestCheapInterval = 30s;
constexpr int kIntervalPerCost = 50;
// A run may end before it has paid for this much of its last snapshot.
constexpr Duration kCredit = 64ms;
constexpr int kIntervalPerElapsed = 3;
constexpr Duration kIntervalPerReplicaByte = 500ns;

// Started tasks cannot move, so even the smallest part weighs something.
constexpr uint64_t kLeastPartWeight = uint64_t{64} << 20;

// The price of a byte starts as a guess, which weighs as much as having written a small heap.
Duration expected_cost(const SnapshotCost& last, uint64_t heap_bytes) {
  constexpr uint64_t kGuessBytes = uint64_t{16} << 20;
  constexpr Duration kGuessTime = 16ms;
  const double growth = (static_cast<double>(heap_bytes) - static_cast<double>(last.heap_bytes)) /
                        static_cast<double>(last.heap_bytes + kGuessBytes);
  return last.evaluators + std::chrono::duration_cast<Duration>((last.evaluators + kGuessTime) * growth);
}

}  // namespace

Duration snapshot_interval(Duration age, const SnapshotCost& last, uint64_t heap_bytes) {
  const Duration cost = std::max(last.evaluators, expected_cost(last, heap_bytes) - kCredit);
  return std::max({kLeastInterval, std::min(age / kAgeParts, kLongestCheapInterval), kIntervalPerCost * cost,
                   kIntervalPerElapsed * last.elapsed,
                   kIntervalPerReplicaByte * static_cast<int64_t>(last.replica_bytes)});
}

bool may_restore(uint32_t troubles, uint32_t troubles_of_snapshot, bool is_newest) {
  return troubles <= troubles_of_snapshot + (is_newest ? 1 : kTroublesOfDamage);
}

uint64_t probation_length(uint32_t troubles) {
  constexpr uint64_t kFirstProbation = 4;
  return kFirstProbation << std::min(troubles, 16U);
}

Duration patience_with_hindrances(Duration work) { return std::max<Duration>(2min, work); }

Duration hindered_run_length(Duration so_far) { return std::clamp<Duration>(so_far / 2, 250ms, 15s); }

Placement place_parts(std::span<const uint64_t> part_bytes, std::span<const uint64_t> node_bytes) {
  const size_t parts = part_bytes.size();
  const size_t nodes = node_bytes.size();
  std::vector<size_t> order(parts);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(std::span(order).subspan(1), std::greater{},
                           [&](size_t part) { return part_bytes[part]; });
  Placement placement{.hosts = std::vector<size_t>(parts)};
  std::vector<uint64_t> loads(nodes);
  std::vector<uint64_t> weights(nodes);
  bool is_tight = false;
  for (const size_t part : order) {
    const auto demerit = [&](size_t node) {
      const uint64_t load = loads[node] + part_bytes[part];
      return std::tuple(load >= node_bytes[node], load > node_bytes[node] / 4 * 3, weights[node]);
    };
    size_t host = 0;
    for (size_t node = 1; part > 0 && node < nodes; ++node) {
      if (demerit(node) < demerit(host)) host = node;
    }
    if (const std::optional<uint64_t> any = whim(); any && part > 0 && !std::get<1>(demerit(*any % nodes)))
      host = *any % nodes;
    placement.fits = placement.fits && !std::get<0>(demerit(host));
    is_tight = is_tight || std::get<1>(demerit(host));
    placement.hosts[part] = host;
    loads[host] += part_bytes[part];
    weights[host] += kLeastPartWeight + part_bytes[part];
  }
  if (nodes < parts && is_tight)
    placement.wait = 30s;
  else if (3 * nodes < 2 * parts && nodes + 1 < parts)
    placement.wait = 300ms;
  return placement;
}

}  // namespace lazuli::policy
