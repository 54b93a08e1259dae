#include "policy/owners.h"

#include <algorithm>
#include <cstdint>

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
  return kSharedSources.applies(left.waiting >= left.begun && lag >= kLeastLag) ? (left.waiting + 1) / 2 : 0;
}

std::vector<size_t> owners(size_t shards, size_t founders, const std::vector<bool>& is_able) {
  std::vector<size_t> able;
  for (size_t place = 0; place < is_able.size(); ++place)
    if (is_able[place]) able.push_back(place);
  std::vector<size_t> owner(shards);
  if (const std::optional<uint64_t> any = whim()) {
    for (size_t shard = 0; shard < shards; ++shard)
      owner[shard] = able[*any == 0 ? 0 : scramble(*any, shard) % able.size()];
    return owner;
  }
  std::vector<size_t> orphans;
  for (size_t shard = 0; shard < shards; ++shard) {
    const uint64_t position = shard * kPositions / shards;
    size_t place = position * founders / kPositions;
    for (size_t later = founders; later < is_able.size(); ++later)
      if (scramble(position, later) % (later + 1) == 0) place = later;
    owner[shard] = place;
    if (!is_able[place]) orphans.push_back(shard);
  }
  for (size_t i = 0; i < orphans.size(); ++i) owner[orphans[i]] = able[i * able.size() / orphans.size()];
  return owner;
}

}  // namespace lazuli::policy
