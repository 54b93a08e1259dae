#include "policy/owners.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <utility>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

constexpr uint64_t kPositions = uint64_t{1} << 16;
// Nodes of equal speed often differ by less.
constexpr Duration kLeastLag = 30ms;

uint64_t scramble(uint64_t a, uint64_t b) {
  const uint64_t x = (a * kPositions + b + 1) * 0x9e3779b97f4a7c15;
  return (x ^ x >> 32) * 0xd6e8feb86659fd93 >> 32;
}

std::vector<size_t> in_order(size_t shards, std::span<const double> shares) {
  constexpr double kRounding = 1e-6;
  std::vector<size_t> owner;
  double end = 0;
  for (size_t place = 0; place < shares.size(); ++place) {
    end += shares[place] * static_cast<double>(shards);
    owner.resize(std::min(shards, static_cast<size_t>(std::ceil(end - kRounding))), place);
  }
  owner.resize(shards, owner.back());
  return owner;
}

// Rounds each share up or down, and rather to what it has.
std::vector<size_t> quotas(std::span<const double> shares, std::span<const size_t> counts, size_t shards) {
  std::vector<size_t> quota;
  std::vector<std::pair<double, size_t>> wishes;
  for (size_t place = 0; place < shares.size(); ++place) {
    const double exact = shares[place] * static_cast<double>(shards);
    const size_t whole = quota.emplace_back(static_cast<size_t>(exact));
    if (exact > 0) wishes.emplace_back(std::floor(exact) - exact - (counts[place] > whole ? 0.5 : 0), place);
  }
  std::ranges::sort(wishes);
  const size_t left = shards - std::reduce(quota.begin(), quota.end());
  for (size_t i = 0; i < left; ++i) ++quota[wishes[i % wishes.size()].second];
  return quota;
}

// Each is a length and a start.
std::vector<std::pair<size_t, size_t>> stretches_of(std::span<const size_t> owner) {
  std::vector<std::pair<size_t, size_t>> stretches;
  for (size_t shard = 0; shard < owner.size(); ++shard) {
    if (shard == 0 || owner[shard] != owner[shard - 1]) stretches.emplace_back(0, shard);
    ++stretches.back().first;
  }
  return stretches;
}

// Those with too many give up their shortest stretches. So a node that replaces another gets that one's.
std::vector<size_t> evened(std::vector<size_t> owner, std::span<const double> shares) {
  std::vector<size_t> counts(shares.size());
  for (const size_t place : owner) ++counts[place];
  const std::vector<size_t> quota = quotas(shares, counts, owner.size());
  std::vector<std::pair<size_t, size_t>> stretches = stretches_of(owner);
  std::ranges::sort(stretches);
  std::vector<size_t> freed;
  for (const auto& [length, start] : stretches) {
    const size_t place = owner[start];
    for (size_t end = start + length; end > start && counts[place] > quota[place]; --counts[place])
      freed.push_back(--end);
  }
  std::ranges::sort(freed);
  for (size_t place = 0; const size_t shard : freed) {
    while (counts[place] == quota[place]) ++place;
    ++counts[owner[shard] = place];
  }
  return owner;
}

}  // namespace

bool spreads(const TableRound& round) {
  constexpr size_t kFewShards = 32;
  constexpr Duration kLongSpark = 500ms;
  constexpr Duration kAmpleWork = 50ms;
  if (const std::optional<uint64_t> any = whim()) return *any % 4 != 0;
  const bool has_other_work = !round.is_demanded && round.waiting_work >= kAmpleWork;
  return !kLocalRounds.applies(round.shards <= kFewShards &&
                               (round.spark_age < kLongSpark || has_other_work));
}

bool offers_help(Duration took) {
  if (const std::optional<uint64_t> any = whim()) return *any % 4 != 0;
  return kSharedSources.applies(took >= kLeastLag / 3);
}

size_t sources_to_share(const SourcesLeft& left) {
  if (const std::optional<uint64_t> any = whim()) return *any % (left.waiting + 1);
  // To move a source's input can cost as much as to run it, so the node must be far behind.
  const Duration lag = left.so_far * static_cast<int64_t>(left.waiting) / static_cast<int64_t>(left.begun);
  constexpr Duration kLongLag = 1s;
  const bool is_behind =
      left.waiting >= left.begun ? lag >= kLeastLag : 3 * left.waiting >= left.begun && lag >= kLongLag;
  return kSharedSources.applies(is_behind) ? (left.waiting + 1) / 2 : 0;
}

Duration gap_between_pauses(Duration since_posting, size_t waiting_tasks, size_t threads) {
  constexpr Duration kGap = 30ms;
  // After that, the tasks that wait are probably no shards.
  constexpr Duration kLongestSilence = 100ms;
  return waiting_tasks >= threads && since_posting < kLongestSilence ? kGap : Duration{};
}

std::vector<size_t> owners(size_t shards, std::span<const double> shares, std::span<const size_t> earlier) {
  // Each stretch adds a label to every block that is posted.
  constexpr size_t kMostStretchesEach = 4;
  constexpr size_t kFewStretches = 64;
  std::vector<size_t> able;
  for (size_t place = 0; place < shares.size(); ++place)
    if (shares[place] > 0) able.push_back(place);
  std::vector<size_t> before(shards);
  if (const std::optional<uint64_t> any = whim()) {
    for (size_t shard = 0; shard < shards; ++shard)
      before[shard] = able[*any == 0 ? 0 : scramble(*any, shard) % able.size()];
    return before;
  }
  std::vector<size_t> afresh = in_order(shards, shares);
  if (earlier.empty()) return afresh;
  for (size_t shard = 0; shard < shards; ++shard) before[shard] = earlier[shard * earlier.size() / shards];
  std::vector<size_t> kept = evened(before, shares);
  const auto moves = [&](std::span<const size_t> after) {
    return std::inner_product(after.begin(), after.end(), before.begin(), size_t{0}, std::plus(),
                              std::not_equal_to());
  };
  // Finer shards round the shares differently, at the ends of each node's stretch.
  const size_t allowed = moves(kept) + (shards == earlier.size() ? 0 : able.size());
  const bool is_scattered = stretches_of(kept).size() > kMostStretchesEach * able.size() + kFewStretches;
  return (moves(kept) > 0 && moves(afresh) <= allowed) || is_scattered ? afresh : kept;
}

}  // namespace lazuli::policy
