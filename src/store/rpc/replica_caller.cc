#include "store/rpc/replica_caller.h"

#include <algorithm>

namespace lazuli::store {
namespace {

constexpr Duration kFirstPingTimeout = 100ms;
constexpr Duration kLaterPingTimeout = 1s;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 250ms;
constexpr Duration kTurnedAwayPatience = 3s;

// A dead replica is noticed long before this, by the transport.
Duration timeout_for(const Request& request) {
  const bool may_compile = request.has_prepare() || request.has_push() || request.has_get_blocks();
  return may_compile ? 30min : 1min;
}

// See services/mending.h.
bool may_mend(const Request& request) { return request.has_commit() || request.data().has_put(); }

bool is_change(const Request& request) {
  return request.remove().is_announced() || request.push().version() != 0 ||
         request.add_user().serial() != 0 || request.set_allowance().serial() != 0 ||
         request.hold().serial() != 0 || request.revoke_user().serial() != 0 || request.data().has_remove() ||
         request.data().put().version() != 0;
}

}  // namespace

ReplicaCaller::ReplicaCaller(Rpc& rpc, std::vector<net::Address> replicas)
    : rpc_(rpc), replicas_(std::move(replicas)) {
  if (replicas_.empty()) throw Error("the cluster has no replicas");
  prefer(rpc_.transport().self().incarnation.low);
}

void ReplicaCaller::prefer(uint64_t choice) {
  if (!answering_) current_ = choice % replicas_.size();
}

void ReplicaCaller::use(const net::Address& replica) {
  const auto found = std::ranges::find(replicas_, replica);
  if (found == replicas_.end()) return;
  current_ = found - replicas_.begin();
  answering_ = true;
}

void ReplicaCaller::move_on() {
  current_ = (current_ + 1) % replicas_.size();
  answering_ = false;
}

// A replica that accepts the key is then without a majority. A node waits even so: it may hold a result, and
// the operator is sure to notice it.
bool ReplicaCaller::is_turned_away() const {
  const net::Transport& transport = rpc_.transport();
  const size_t refusals = std::ranges::count_if(
      replicas_, [&](const net::Address& replica) { return transport.is_refused_at(replica); });
  return transport.self().is_client() && 2 * refusals > replicas_.size();
}

Task<Reply> ReplicaCaller::call_any(Request request) {
  std::exception_ptr refusal;
  try {
    co_return co_await call(request, kForever);
  } catch (const StoreError&) {
    refusal = std::current_exception();
  }
  for (const net::Address& replica : replicas_) {
    Reply reply = co_await rpc_.call(net::Peer::any_at(replica), request, timeout_for(request));
    if (!failed(reply)) co_return reply;
  }
  std::rethrow_exception(refusal);
}

Task<Reply> ReplicaCaller::call(Request request, Duration patience, const bool* abandoned) {
  Executor& executor = rpc_.executor();
  Request ping;
  ping.mutable_ping();
  std::optional<Time> failing_since;
  bool may_have_committed = false;
  bool was_sent = false;
  std::string reason;
  Duration backoff = kMinBackoff;
  const auto note_commit = [&] {
    may_have_committed = true;
    // That try may still be under way.
    request.mutable_commit()->clear_first_use_of_key();
  };

  for (size_t tries = 0, replica = current_;; replica = (replica + 1) % replicas_.size()) {
    const net::Peer peer = net::Peer::any_at(replicas_[replica]);
    Reply reply;
    if (!answering_ || replica != current_) {
      reply =
          co_await rpc_.call(peer, ping, tries < replicas_.size() ? kFirstPingTimeout : kLaterPingTimeout);
    }
    const bool sent = !failed(reply);
    if (sent) {
      was_sent = true;
      use(peer.address);
      reply = co_await rpc_.call(peer, request, timeout_for(request));
      while (reply.more() && may_mend(request)) {
        if (request.has_commit()) note_commit();
        reply = co_await rpc_.call(peer, request, timeout_for(request));
      }
      if (!failed(reply)) co_return reply;
    }

    const StoreError error = error_of(reply);
    if (sent && request.has_commit() && error.kind() == StoreError::Kind::kUnknown) note_commit();
    if (sent && request.has_remove() && error.worth_retrying()) request.mutable_remove()->set_is_retry(true);
    // What a replica said tells more than that another is unreachable.
    if (sent || reason.empty() || error.kind() != StoreError::Kind::kUnknown) reason = error.what();
    if (!error.worth_retrying() && !may_have_committed) throw error_of(reply);
    if (replica == current_) answering_ = false;
    failing_since = failing_since.value_or(executor.now());
    const bool tried_all = ++tries >= 2 * replicas_.size();
    const Duration limit = is_turned_away() ? std::min(patience, kTurnedAwayPatience) : patience;
    if (!error.worth_retrying() || (abandoned != nullptr && *abandoned) ||
        (tried_all && executor.now() - *failing_since >= limit)) {
      if (was_sent && is_change(request))
        reason += ". The change may still take effect: repeat the command to be sure";
      throw StoreError(may_have_committed ? StoreError::Kind::kUnknown : StoreError::Kind::kUnavailable,
                       reason);
    }
    if (tries % replicas_.size() == 0) {
      co_await executor.sleep(backoff);
      backoff = std::min(2 * backoff, kMaxBackoff);
    }
  }
}

}  // namespace lazuli::store
