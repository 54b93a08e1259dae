#include "store/services/kill_warnings.h"

#include <algorithm>

#include "store/memory_kills.h"

namespace lazuli::store {
namespace {

// A node warns once a second.
constexpr Duration kLongestGap = 2s;
// A later kill may well be another program's.
constexpr Duration kLongestAbsence = std::chrono::minutes(10);

}  // namespace

void KillWarnings::on_warning(const net::Peer& node, const std::string& name, const Crash& crash, Time now) {
  warnings_[node] = {name, crash, now};
}

void KillWarnings::on_sign_of_life(const net::Peer& node, Time now) {
  const auto found = warnings_.find(node);
  if (found != warnings_.end() && now - found->second.heard > kLongestGap) warnings_.erase(found);
}

std::vector<KillWarnings::Warning> KillWarnings::take_proven(const std::map<net::Peer, NodeState>& nodes,
                                                             Time now) {
  std::vector<Warning> proven;
  std::erase_if(warnings_, [&](const auto& entry) {
    const auto& [node, warning] = entry;
    if (now - warning.heard > kLongestAbsence) return true;
    if (nodes.contains(node)) return false;
    for (const auto& [other, state] : nodes) {
      if (!have_grown(warning.crash.kills(), state.kills_at_start())) continue;
      proven.push_back(warning);
      return true;
    }
    return std::ranges::any_of(nodes, [&](const auto& other) { return other.second.name() == warning.name; });
  });
  return proven;
}

}  // namespace lazuli::store
