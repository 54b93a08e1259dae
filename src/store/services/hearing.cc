#include "store/services/hearing.h"

#include <algorithm>

namespace lazuli::store {
namespace {

// A node that runs finds a replica within this.
constexpr Duration kPatience = 1s;
constexpr Duration kPatienceAfterLoss = 4s;
// For one that answers, and has more to give.
constexpr Duration kLongestStall = 5s;
constexpr Duration kAskInterval = 20ms;

}  // namespace

Hearing::Hearing(Rpc& rpc, const Ledger& ledger, Merger& merger, const LossAlarm& loss_alarm,
                 const Roster& roster)
    : rpc_(rpc), ledger_(ledger), merger_(merger), loss_alarm_(loss_alarm), roster_(roster) {
  rpc_.executor().spawn(hear_in_each_life());
}

Task<> Hearing::hear_in_each_life() {
  while (true) {
    co_await merger_.await_hearing();
    const uint64_t life = ledger_.life();
    co_await hear(life);
    merger_.on_nodes_heard(life);
  }
}

Task<> Hearing::hear(uint64_t life) {
  Executor& executor = rpc_.executor();
  const Time start = executor.now();
  Time stalls = start;
  Request request;
  request.set_hearing(life);
  std::map<net::Peer, uint64_t> left;  // To be offered, by each node that has answered.
  const auto is_heard = [&](const net::Peer& node) { return left.contains(node) && left.at(node) == 0; };
  for (; life == ledger_.life(); co_await executor.sleep(kAskInterval)) {
    std::vector<std::pair<net::Peer, Future<Reply>>> calls;
    for (const auto& [node, state] : roster_.nodes()) {
      if (!is_heard(node)) calls.emplace_back(node, rpc_.call(node, request, kPatience));
    }
    bool is_giving = false;
    for (const auto& [node, call] : calls) {
      const Reply reply = co_await call;
      if (failed(reply)) continue;
      if (std::exchange(left[node], reply.unoffered()) != reply.unoffered())
        stalls = executor.now() + kLongestStall;
      is_giving = is_giving || reply.unoffered() > 0;
    }
    const Roster::Nodes& nodes = roster_.nodes();
    const bool has_all = nodes.size() >= roster_.usual_capacity().nodes() &&
                         std::ranges::all_of(nodes, is_heard, &Roster::Nodes::value_type::first);
    // After a loss, the usual number of nodes may be lost too.
    const bool has_lost = loss_alarm_.is_raised();
    const Duration least = has_lost ? kPatience : Duration{};
    const Duration most = has_lost ? kPatienceAfterLoss : kPatience;
    if (executor.now() >= start + (has_all ? least : most) && (!is_giving || executor.now() >= stalls))
      co_return;
  }
}

}  // namespace lazuli::store
