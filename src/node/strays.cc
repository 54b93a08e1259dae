#include "node/strays.h"

#include <algorithm>

namespace lazuli::node {

void Strays::keep(RunId run, net::Message message, Time now) {
  if (runs_.size() == kMaxRuns && !runs_.contains(run)) give_up(oldest());
  Waiting& waiting = runs_.try_emplace(run, Waiting{now + kPatience}).first->second;
  if (const net::Peer from = message.from; !waiting.messages.keep(std::move(message))) refuse_(run, from);
}

std::vector<net::Message> Strays::take(RunId run) {
  auto found = runs_.extract(run);
  return found ? found.mapped().messages.take() : std::vector<net::Message>();
}

void Strays::on_peer_lost(const net::Peer& peer) {
  for (auto& [run, waiting] : runs_) {
    if (waiting.messages.drop(peer)) refuse_(run, peer);
  }
}

Time Strays::step(Time now) {
  while (!runs_.empty() && oldest()->second.deadline <= now) give_up(oldest());
  return runs_.empty() ? kNever : oldest()->second.deadline;
}

void Strays::give_up(Runs::iterator run) {
  for (const net::Peer& sender : run->second.messages.senders()) refuse_(run->first, sender);
  runs_.erase(run);
}

Strays::Runs::iterator Strays::oldest() {
  return std::ranges::min_element(runs_, {}, [](const auto& run) { return run.second.deadline; });
}

}  // namespace lazuli::node
