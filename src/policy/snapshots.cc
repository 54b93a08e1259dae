#include "policy/snapshots.h"

#include <algorithm>
#include <cmath>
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
// So much of a run's first snapshot is paid for afterwards, so that most jobs soon have one.
constexpr uint64_t kCreditBytes = uint64_t{64} << 20;
constexpr int kIntervalPerElapsed = 3;
constexpr Duration kIntervalPerReplicaByte = 500ns;
// It leaves a minute of the promised ten for the snapshot itself.
constexpr Duration kLongestInterval = 9min;
constexpr size_t kMostUsefulThreads = 10;
constexpr Duration kLeastRestoreTime = 250ms;
constexpr Duration kLoadingPerByte = 2ns;

// Deposits cannot fill the nodes quite evenly.
constexpr double kDepositSlack = 1.0 / 8;
constexpr double kMostCrowdedShare = 15.0 / 16;
// Of its memory, for a host whose disk is full. The rest is for the ways into what it has spilled.
constexpr double kUnspilledShare = 3.0 / 4;

// Started tasks cannot move, so even the smallest part weighs something.
constexpr uint64_t kLeastPartWeight = uint64_t{64} << 20;

// The price of a byte starts as a guess, which weighs as much as having written a small heap.
Duration expected_cost(const SnapshotCost& last, uint64_t heap_bytes) {
  constexpr uint64_t kGuessBytes = uint64_t{16} << 20;
  constexpr Duration kGuessTime = 60ms;
  const Duration guess = kGuessTime / static_cast<int64_t>(std::min(last.threads, kMostUsefulThreads));
  const double growth = (static_cast<double>(heap_bytes) - static_cast<double>(last.heap_bytes)) /
                        static_cast<double>(last.heap_bytes + kGuessBytes);
  return last.evaluators + std::chrono::duration_cast<Duration>((last.evaluators + guess) * growth);
}

// From the cut to the commit.
Duration expected_time(const SnapshotCost& last, uint64_t heap_bytes) {
  return std::max(last.elapsed, 2 * expected_cost(last, heap_bytes));
}

Duration loading_time(uint64_t heap_bytes, size_t threads) {
  return kLoadingPerByte * static_cast<int64_t>(heap_bytes / std::min(threads, kMostUsefulThreads));
}

double sum_of(std::span<const uint64_t> bytes) { return std::accumulate(bytes.begin(), bytes.end(), 0.0); }

}  // namespace

Duration snapshot_interval(Duration age, const SnapshotCost& last, uint64_t heap_bytes,
                           const LossRecord& losses) {
  const Duration cost = std::max(last.evaluators, expected_cost(last, heap_bytes));
  if (last.elapsed == Duration{}) heap_bytes -= std::min(heap_bytes, kCreditBytes);
  Duration earning = kIntervalPerCost * std::max(last.evaluators, expected_cost(last, heap_bytes));
  // What the run has not spent is not spent all at once.
  if (last.spent) earning -= std::clamp(age - kIntervalPerCost * *last.spent, Duration{}, earning / 3 * 2);
  // The first may have come while the heap was being built, and the second need not write that again.
  if (last.is_first && heap_bytes <= kCreditBytes) earning = std::min(earning, 3 * age);
  Duration interval = std::max(
      {std::min(age / kAgeParts, kLongestCheapInterval), earning, kIntervalPerElapsed * last.elapsed});
  // Young's rule: snapshots then cost as much as the work that is lost between them.
  if (const std::optional<Duration> between = losses.time_between_losses()) {
    const auto best =
        std::chrono::duration_cast<Duration>(std::sqrt(2 * seconds(cost) * seconds(*between)) * 1s);
    interval = std::min(interval, std::max(best, 2 * last.evaluators));
  }
  if (losses.futile_runs > 0 && !last.spent) interval = std::min(interval, losses.futile_time / 2);
  return std::max(
      {kLeastInterval, interval, kIntervalPerReplicaByte * static_cast<int64_t>(last.replica_bytes)});
}

// The job gets some time for its work between them, however long they take.
Duration longest_snapshot_interval(Duration asked, const SnapshotCost& last) {
  const Duration longest = asked > Duration{} ? std::min(asked, kLongestInterval) : kLongestInterval;
  return std::max(longest, last.evaluators + longest / 4);
}

// The least fits well into a notice.
Duration patience_for_lull(Duration interval) { return std::max<Duration>(2s, 8 * interval); }

// A cut that is early loses only its margin. One that is late loses all since the cut before.
Duration lead_before_loss(const SnapshotCost& last, uint64_t heap_bytes, Duration unsaved) {
  constexpr Duration kLeastMargin = 100ms;
  constexpr int kUnsavedPerMargin = 8;
  const Duration storing = last.elapsed - std::min(last.elapsed, last.evaluators);
  const Duration pause = std::max(expected_cost(last, heap_bytes), last.evaluators / 2);
  const Duration time = pause + storing;
  return time + std::clamp(unsaved / kUnsavedPerMargin, time / 4, time) + kLeastMargin;
}

Duration restore_time(uint64_t heap_bytes, size_t threads) {
  return kLeastRestoreTime + loading_time(heap_bytes, threads);
}

Duration wait_for_successors(uint64_t excess_bytes, size_t threads) {
  constexpr uint64_t kNegligibleBytes = uint64_t{1} << 20;
  return excess_bytes < kNegligibleBytes ? Duration{} : restore_time(excess_bytes, threads);
}

// They are written whole each time, which the interval does not foresee. So until the job has gone back, they
// get a small part of its time. And the next run may be no longer than this one, and should not go in filing.
double share_of_memo_entries(const MemoEntries& entries) {
  constexpr size_t kLeastBytes = size_t{4} << 20;
  constexpr size_t kMostBytesPerThread = size_t{128} << 20;
  constexpr size_t kLimitPerByte = 16;
  constexpr Duration kAgePerOwnByte = 2us;
  constexpr Duration kAgePerGroupByte = 40ns;
  const auto earned = [&](Duration age_per_byte) {
    return std::max<size_t>(entries.age / age_per_byte, kLeastBytes);
  };
  const auto share = [](size_t most, size_t all) {
    return most < all ? static_cast<double>(most) / static_cast<double>(all) : 1;
  };
  const size_t thread_bytes =
      entries.is_restored ? kMostBytesPerThread : std::min(earned(kAgePerOwnByte), kMostBytesPerThread);
  return std::min(
      share(std::min(thread_bytes * entries.threads, entries.limit_bytes / kLimitPerByte), entries.own_bytes),
      share(earned(kAgePerGroupByte), entries.group_bytes));
}

Duration time_to_refill_memo(uint64_t group_bytes) { return 20ns * static_cast<int64_t>(group_bytes); }

Duration parting_patience(Duration work, Duration unsaved, const SnapshotCost& last, uint64_t heap_bytes,
                          double link_bytes_per_second) {
  constexpr int kNegligibleParts = 20;
  // A wait in vain costs only time, so this takes the part to compress well.
  constexpr double kBestCompression = 8;
  if (unsaved < std::max<Duration>(1s, work / kNegligibleParts)) return {};
  const double new_bytes = static_cast<double>(heap_bytes - std::min(heap_bytes, last.heap_bytes));
  const double sending_seconds =
      link_bytes_per_second > 0 ? new_bytes / kBestCompression / link_bytes_per_second : 0;
  const Duration expected =
      std::max(expected_time(last, heap_bytes), std::chrono::duration_cast<Duration>(sending_seconds * 1s));
  const Duration most = std::min<Duration>(unsaved / 2, 1min);
  return expected > most ? Duration{} : std::min(most, 1s + 8 * expected);
}

// It rises, in case the job takes the slowness with it.
Duration price_of_moving(uint64_t rollbacks, const SnapshotCost& last, uint64_t heap_bytes) {
  constexpr uint64_t kMostDoublings = 7;
  return (1500ms + expected_time(last, heap_bytes)) * (1 << std::min(rollbacks, kMostDoublings));
}

bool may_restore(uint32_t troubles, uint32_t troubles_of_snapshot, bool is_newest) {
  return troubles <= troubles_of_snapshot + (is_newest ? 1 : 2);
}

uint64_t probation_length(uint32_t troubles) {
  constexpr uint64_t kFirstProbation = 4;
  return kFirstProbation << std::min(troubles, 16U);
}

Duration patience_with_hindrances(Duration work) { return std::max<Duration>(2min, work); }

Duration patience_with_keepers(Duration work) { return std::max<Duration>(3s, work / 4); }

Duration patience_with_hosts(Duration work) { return patience_with_hindrances(work) + 1min; }

Duration hindered_run_length(Duration so_far) { return std::clamp<Duration>(so_far / 2, 250ms, 15s); }

Placement place_parts(std::span<const uint64_t> part_bytes, std::span<const uint64_t> node_bytes,
                      std::span<const size_t> homes, std::span<const uint64_t> disk_bytes,
                      uint64_t writers_bytes) {
  const bool have_disks = sum_of(disk_bytes) > 0;
  const size_t parts = part_bytes.size();
  const size_t nodes = node_bytes.size();
  std::vector<size_t> order(parts);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(std::span(order).subspan(1), std::greater{},
                           [&](size_t part) { return part_bytes[part]; });
  // Those that get a node to themselves may choose in any order.
  const auto home_of = [&](size_t part) {
    return part < homes.size() && homes[part] > 0 ? homes[part] : SIZE_MAX;
  };
  std::ranges::stable_sort(std::span(order).first(std::min(parts, nodes)).subspan(1), {},
                           [&](size_t part) { return home_of(part) >= nodes; });
  Placement placement{.hosts = std::vector<size_t>(parts)};
  std::vector<uint64_t> loads(nodes);
  std::vector<uint64_t> weights(nodes);
  const auto can_load = [&](size_t node, size_t part) {
    const uint64_t load = loads[node] + part_bytes[part];
    return (part_bytes[part] < node_bytes[node] && load < most_loaded_bytes(node_bytes[node])) ||
           static_cast<double>(load) < kUnspilledShare * static_cast<double>(node_bytes[node]) +
                                           static_cast<double>(have_disks ? disk_bytes[node] : 0);
  };
  bool is_tight = false;
  bool is_overloaded = false;
  for (const size_t part : order) {
    const auto demerit = [&](size_t node) {
      const uint64_t load = loads[node] + part_bytes[part];
      return std::tuple(load >= node_bytes[node], load > node_bytes[node] / 4 * 3, !can_load(node, part),
                        load >= most_loaded_bytes(node_bytes[node]), weights[node], node != home_of(part));
    };
    size_t host = 0;
    for (size_t node = 1; part > 0 && node < nodes; ++node) {
      if (demerit(node) < demerit(host)) host = node;
    }
    if (const std::optional<uint64_t> any = whim(); any && part > 0 && !std::get<1>(demerit(*any % nodes)))
      host = *any % nodes;
    placement.fits = placement.fits && can_load(host, part);
    is_overloaded = is_overloaded || std::get<0>(demerit(host));
    is_tight = is_tight || std::get<1>(demerit(host));
    placement.hosts[part] = host;
    loads[host] += part_bytes[part];
    weights[host] += kLeastPartWeight + part_bytes[part];
  }
  if (nodes < parts) placement.excess_bytes = std::ranges::max(loads) - std::ranges::max(part_bytes);
  const double share = sum_of(part_bytes) / sum_of(node_bytes);
  if (is_overloaded || share > 0.5)
    placement.crowded_share = std::min(share + kDepositSlack, kMostCrowdedShare);
  if (is_overloaded && !have_disks && share + kDepositSlack / 2 > kMostCrowdedShare) placement.fits = false;
  if (writers_bytes > 0 && sum_of(node_bytes) >= static_cast<double>(writers_bytes)) return placement;
  if ((nodes < parts && is_tight) || is_overloaded)
    placement.wait = 30s;
  else if (3 * nodes < 2 * parts && nodes + 1 < parts)
    placement.wait = 300ms;
  return placement;
}

// Machines keep copies for each other in fixed groups, so that few sets of them can take a part with them.
// Those of a group lie far apart, since neighbours are likely to share a rack.
Partnership choose_partners(std::span<const uint32_t> machines, size_t writer) {
  constexpr size_t kMachinesPerLoss = 10;
  constexpr size_t kMostPartners = 3;
  constexpr size_t kSpareCandidates = 3;
  std::vector<size_t> firsts;  // Each machine's first node. On a single machine, every node counts as one.
  for (size_t node = 0; node < machines.size(); ++node) {
    if (node == 0 || machines[node] != machines[node - 1] || machines.front() == machines.back())
      firsts.push_back(node);
  }
  const size_t count = firsts.size();
  firsts.push_back(machines.size());
  const size_t own = std::ranges::upper_bound(firsts, writer) - firsts.begin() - 1;
  Partnership plan{std::min({(count + kMachinesPerLoss - 1) / kMachinesPerLoss, kMostPartners, count - 1})};

  const size_t groups = count / (plan.wanted + 1);
  std::vector<size_t> others;
  for (size_t step = 1; step < count; ++step) others.push_back((own + step) % count);
  std::ranges::stable_sort(others, {}, [&](size_t other) { return other % groups != own % groups; });
  others.resize(std::min(others.size(), plan.wanted + kSpareCandidates));
  for (const size_t other : others)
    plan.candidates.push_back(firsts[other] + (writer - firsts[own]) % (firsts[other + 1] - firsts[other]));
  return plan;
}

}  // namespace lazuli::policy
