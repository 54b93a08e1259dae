#include "sched/remote/dealer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "policy/placement.h"

namespace lazuli::sched {

void Dealer::on_thief(const net::Peer& thief, size_t evaluators) {
  if (widths_.size() < kMostShards) widths_[thief] = evaluators;
}

void Dealer::keep_only(absl::FunctionRef<bool(const net::Peer&)> takes_work) {
  std::erase_if(widths_, [&](const auto& entry) { return entry.first && !takes_work(*entry.first); });
  rounds_.clear();
}

Dealer::Node Dealer::deal(uint32_t code, const Node& home) {
  Round& round = rounds_[code];
  if (round.homes.size() < kMostShards) round.homes.push_back(home);
  const auto move = round.moves.extract(home);
  round.has_moved = round.has_moved || !move.empty();
  return move.empty() ? home : move.mapped();
}

void Dealer::end_list(uint32_t code, bool is_worthwhile) {
  Round& round = rounds_[code];
  const std::vector<Node> list = std::exchange(round.homes, {});
  round.moves.clear();
  if (std::ranges::adjacent_find(list, std::not_equal_to{}) != list.end()) ++spread_lists_;
  if (std::exchange(round.has_moved, false) || !is_worthwhile || list.size() < 2) return;
  std::vector<Node> nodes;
  std::vector<size_t> widths;
  for (const auto& [node, width] : widths_) {
    nodes.push_back(node);
    widths.push_back(width);
  }
  std::vector<size_t> homes;
  for (const Node& home : list) {
    if (widths_.contains(home)) homes.push_back(std::ranges::lower_bound(nodes, home) - nodes.begin());
  }
  const std::vector<size_t> places = policy::even_out(homes, widths);
  spdlog::debug("the shards of code {} are on nodes {}", code, fmt::join(homes, ""));
  round.uneven = places == homes ? 0 : round.uneven + 1;
  for (size_t i = 0; std::has_single_bit(round.uneven) && i < homes.size(); ++i) {
    if (places[i] != homes[i]) round.moves.emplace(nodes[homes[i]], nodes[places[i]]);
  }
}

}  // namespace lazuli::sched
