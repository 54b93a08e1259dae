// The part of Scheduler that places a whole list of sparks.
//
// Note [Dealing]
// Each spark of a round goes to the node that has its shard, and a thief seldom gains by taking one, since
// the shard is dearer to move than one spark to run. But a shard that has moved stays, and saves as much in
// every later round. So the maker of a list, who alone sees all of it, moves the surplus off any node that
// has far more than its share. If the next list is as uneven, the sparks only read their shards, and it tries
// again ever more seldom.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/switch.h"
#include "policy/placement.h"
#include "sched/scheduler.h"

namespace lazuli::sched {
namespace {

// A round that is shorter gains less than the move would cost it.
constexpr Duration kLeastRound = 2ms;

Switch kDealing{"dealing", true};

}  // namespace

void Scheduler::on_thief(const net::Peer& thief, size_t evaluators) {
  if (thieves_.size() < kMaxDealt) thieves_[thief] = evaluators;
}

void Scheduler::deal(std::span<const Notes::Spark> list, Time now) {
  std::vector<std::optional<net::Peer>> nodes{std::nullopt};
  std::vector<size_t> widths{evaluators()};
  for (const auto& [thief, width] : thieves_) {
    nodes.emplace_back(thief);
    widths.push_back(width);
  }
  std::vector<const Notes::Spark*> shards;
  std::vector<size_t> homes;
  for (const Notes::Spark& spark : list) {
    const Value sibling = (&spark == &list.front() ? list.back() : list.front()).thunk;
    if (!SparkQueue::is_waiting(spark.thunk) || listener_.recall(spark.thunk)) continue;
    pipelines_.note(spark.thunk);
    const std::optional<net::Peer> home = home_of(spark.thunk, sibling, nullptr, now);
    if (!home && !ballast_.is_heavy(spark.thunk, sibling)) continue;
    shards.push_back(&spark);
    homes.push_back(std::ranges::find(nodes, home) - nodes.begin());
    if (homes.back() < nodes.size()) continue;
    nodes.push_back(home);
    widths.push_back(evaluators());
  }
  if (shards.empty()) return;
  const uint32_t code = shards.front()->thunk.header().low();
  const Duration round = grains_.mean_at_any_depth(code).value_or(Duration{}) * std::ssize(shards);
  std::vector<size_t> places = homes;
  if (kDealing && round > kLeastRound * std::ssize(evaluators_) && !rests_.keeps(code, list.size(), now)) {
    places = policy::even_out(homes, widths);
    uint64_t& uneven = uneven_lists_[code];
    uneven = places == homes ? 0 : uneven + 1;
    if (!std::has_single_bit(uneven)) places = homes;
  }
  spdlog::debug("deal of {}: {} of {}, {} us, from {} to {}", code, shards.size(), list.size(), round / 1us,
                fmt::join(homes, ""), fmt::join(places, ""));
  for (size_t i = 0; i < shards.size(); ++i) {
    const Notes::Spark& spark = *shards[i];
    const bool moves = places[i] != homes[i];
    if (const std::optional<net::Peer>& node = nodes[places[i]]) {
      send_to(*node, spark.rank, spark.thunk, moves ? kMaxHops : 1, list.size());
    } else if (moves) {
      start_here(spark, now);
    }
  }
}

}  // namespace lazuli::sched
