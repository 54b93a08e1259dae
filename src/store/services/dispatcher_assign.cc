// How the dispatcher gives a job a root, and replaces one that has died.
#include <spdlog/spdlog.h>

#include <tuple>

#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

constexpr Duration kPatrolInterval = 50ms;
constexpr Duration kIdlePatrolInterval = 10s;
constexpr Duration kTurn = 1s;
// A root that keeps its link but does not report is asked whether it still has the job.
constexpr Duration kQuietRoot = 1500ms;
// A link can break with both ends alive, as when this replica was paused. The root gets this long to say so.
constexpr Duration kProbeTimeout = 300ms;
// A root that gives up is replaced at once, unless it has only just begun.
constexpr Duration kLeastRestartInterval = 250ms;
constexpr Duration kOrderTimeout = 10s;
// About how long a busy node takes to restore the credit that a user's short job has spent there.
constexpr Duration kRecentRoot = 10s;

uint64_t affinity(std::string_view program_hash, const net::Peer& node) {
  constexpr uint64_t kOddConstant = 0x9e3779b97f4a7c15;
  return (Hash::from_bytes(program_hash).prefix() ^ node.incarnation) * kOddConstant;
}

Task<> try_to_write(Quorum& quorum, Record record) { co_await succeeds(quorum.write(std::move(record))); }

}  // namespace

Task<> Dispatcher::patrol() {
  while (!co_await succeeds(load())) co_await rpc_.executor().sleep(kPatrolInterval);
  while (true) {
    resting_ = Future<bool>(rpc_.executor());
    note_if_alone();
    std::erase_if(shunned_until_, [this](const auto& entry) { return entry.second <= now(); });
    std::erase_if(recent_roots_, [this](const auto& entry) { return entry.second + kRecentRoot <= now(); });
    for (const auto& [id, job] : jobs_) {
      if (merger_.serving() && revoked_.contains(job->record.user()) && !std::exchange(job->tending, true)) {
        rpc_.executor().spawn(tend(job, &Dispatcher::cancel_if_revoked));
      }
      if (!merger_.serving() || roster_.nodes().empty() || !is_needy(*job)) {
        job->needy_since.reset();
        continue;
      }
      job->needy_since = job->needy_since.value_or(now());
      if (now() - *job->needy_since >= wait_for_turn(*job) && !std::exchange(job->tending, true)) {
        rpc_.executor().spawn(tend(job, &Dispatcher::rescue));
      }
    }
    tell_breadths();
    resting_.set_after(jobs_.empty() ? kIdlePatrolInterval : kPatrolInterval, true);
    co_await resting_;
  }
}

bool Dispatcher::is_needy(const Job& job) const {
  // A replica that was cut off itself has lost every root, and gives them time to be heard again.
  if (job.root && job.root->seen_alive && job.root->since <= alone_at_ && now() < alone_at_ + kQuietRoot)
    return false;
  if (job.root && job.root->report.is_abandoned() && now() - job.root->since >= kLeastRestartInterval)
    return true;
  return !job.root || job.root->lost || now() - job.root->heard >= kQuietRoot;
}

Duration Dispatcher::wait_for_turn(const Job& job) const {
  Duration wait{};
  const uint64_t first = job.root ? job.root->lease.attempt() : job.record.coordinator();
  for (uint64_t turn = first; turn % kReplicas != peers_.self(); ++turn) {
    if (peers_.up(turn % kReplicas)) wait += kTurn;
  }
  return wait;
}

Task<> Dispatcher::tend(JobPointer job, Task<> (Dispatcher::*care)(Job&)) {
  co_await succeeds((this->*care)(*job));
  job->tending = false;
}

// This replica may not yet know that the user has been added again.
Task<> Dispatcher::cancel_if_revoked(Job& job) {
  const Hash folder = Hash::of(job.record.user());
  const View view = co_await quorum_.read({key_of(Kind::kUser, folder)});
  view.require_certain();
  co_await quorum_.write_back(view);
  if (!view.get<User>(Kind::kUser, folder).value_or(User()).revoked()) co_return;
  Outcome outcome;
  outcome.set_kind(Outcome::CANCELLED);
  outcome.set_error(fmt::format("the credential of {} was revoked", job.record.user()));
  if (job.root) *outcome.mutable_stats() = job.root->report.stats();
  co_await settle(quorum_, job.id, std::move(outcome));
}

Task<bool> Dispatcher::root_is_fine(Job& job) {
  if (!job.root) co_return false;
  const uint64_t attempt = job.root->lease.attempt();
  Request request;
  request.mutable_probe_root()->set_job(bytes_of(job.id));
  request.mutable_probe_root()->set_attempt(attempt);
  const Reply reply = co_await rpc_.call(job.root->node, request, kProbeTimeout);
  if (!job.root || job.root->lease.attempt() != attempt || !is_needy(job)) co_return true;
  Root& root = *job.root;
  // A node whose link is up and that does not answer is only busy.
  if (failed(reply)) co_return !root.lost;
  root.lost = false;
  shunned_until_.erase(root.node);
  if (reply.running()) root.heard = now();
  co_return reply.running();
}

Task<> Dispatcher::rescue(Job& job) {
  const JobView seen = co_await read_job(quorum_, job.id);
  co_await quorum_.write_back(seen.view);
  if (seen.deleted || seen.outcome) co_return end(job.id);
  // The record of a submission that was cut short may be here alone, and a root must find it at any replica.
  if (!seen.job)
    co_await quorum_.write(make_record(key_of(Kind::kJob, job.id), 0, job.record.SerializeAsString()));
  if (seen.lease) {
    const bool newer = !job.root || seen.lease->attempt() > job.root->lease.attempt();
    if (newer) co_return adopt(job, *seen.lease);
  }
  if (is_needy(job) && !co_await root_is_fine(job)) co_await assign(job);
}

Task<> Dispatcher::assign(Job& job) {
  const auto attempt = [&job] { return job.root ? job.root->lease.attempt() : 0; };
  const uint64_t replaced = attempt();
  CodeService::Code code;
  std::string compile_error;
  try {
    code = co_await code_.code_of(job.record);
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
    compile_error = error.what();
  }
  if (job.ended || attempt() != replaced || !is_needy(job)) co_return;
  if (!code) co_return co_await give_up(job, "the job no longer compiles:\n" + compile_error);

  Lease lease = next_lease(job);
  if (job.root && lease.strikes() >= kMaxStrikes) {
    co_return co_await give_up(
        job, fmt::format("the job was given up because the nodes that ran it kept dying, most recently {}. "
                         "It may be what kills them: see their logs",
                         job.root->lease.node_name()));
  }
  const std::optional<net::Peer> node = choose_node(job);
  if (!node) co_return;
  lease.set_node(node->bytes());
  lease.set_node_name(roster_.nodes().at(*node).name());
  if (job.root) {
    spdlog::info("job {} moves from {} to {}", job.id.hex(), job.root->lease.node_name(), lease.node_name());
    if (job.root->node != *node) stop(job.root->node, job.id, replaced);
  }

  Request request;
  *request.mutable_run_root() = order_for(job, lease, code->bundle);
  Executor& executor = rpc_.executor();
  executor.spawn(await_start(jobs_.at(job.id), lease.attempt(), rpc_.call(*node, request, kOrderTimeout)));
  executor.spawn(try_to_write(
      quorum_, make_record(key_of(Kind::kLease, job.id), lease.attempt(), lease.SerializeAsString())));
  adopt(job, lease);
  recent_roots_[{job.record.user(), *node}] = now();
  ++assignments_;
}

Lease Dispatcher::next_lease(const Job& job) const {
  Lease lease;
  if (job.root) {
    const Root& old = *job.root;
    lease = old.lease;
    lease.set_earlier_seconds(std::max(lease.earlier_seconds(), old.report.stats().run_seconds()));
    if (old.never_began) lease.set_starts(lease.starts() - 1);
    if (old.lost && old.seen_alive) {
      lease.set_strikes(lease.strikes() + (old.heard - old.since < kYoungRoot ? kStrikesForYoungRoot : 1));
    } else if (old.never_began) {
      // An order may kill a node before it can answer.
      lease.set_strikes(lease.strikes() + 1);
    }
  }
  lease.set_starts(lease.starts() + 1);
  uint64_t attempt = lease.attempt() + 1;
  while (attempt % kReplicas != peers_.self()) ++attempt;
  lease.set_attempt(attempt);
  return lease;
}

RootOrder Dispatcher::order_for(const Job& job, const Lease& lease, const Bundle& bundle) const {
  RootOrder order;
  order.set_job(bytes_of(job.id));
  order.set_attempt(lease.attempt());
  order.set_user(job.record.user());
  *order.mutable_arguments() = job.record.arguments();
  *order.mutable_limits() = job.record.limits();
  order.set_executable(bundle.executable());
  *order.mutable_files() = job.record.input().files();
  order.set_input_bytes(job.record.input().size_bytes());
  order.set_earlier_starts(lease.starts() - 1);
  order.set_earlier_seconds(lease.earlier_seconds());
  order.mutable_spent()->set_seconds(lease.earlier_seconds());
  order.set_pace(1);
  order.set_compile_seconds(job.record.compile_seconds());
  order.set_user_breadth(breadths().at(job.record.user()));
  return order;
}

// The node with the fewest roots, and among those the same one for the same program, which has its blocks.
// But each node shares its time by itself, so among other users' jobs a user's roots go round the nodes.
std::optional<net::Peer> Dispatcher::choose_node(const Job& job) {
  const std::string& user = job.record.user();
  absl::flat_hash_map<net::Peer, size_t> roots;
  bool is_shared = false;
  for (const auto& [id, other] : jobs_) {
    if (other->root) ++roots[other->root->node];
    is_shared = is_shared || other->record.user() != user;
  }
  std::optional<std::tuple<Time, size_t, uint64_t, net::Peer>> best;
  for (const auto& [node, state] : roster_.nodes()) {
    if (shunned_until_.contains(node)) continue;
    const auto found = roots.find(node);
    const auto recent = is_shared ? recent_roots_.find({user, node}) : recent_roots_.end();
    const std::tuple candidate{recent == recent_roots_.end() ? Time::min() : recent->second,
                               found == roots.end() ? size_t{0} : found->second,
                               affinity(job.record.program_hash(), node), node};
    if (!best || candidate < *best) best = candidate;
  }
  if (!best) return std::nullopt;
  return std::get<net::Peer>(*best);
}

Task<> Dispatcher::await_start(JobPointer job, uint64_t attempt, Future<Reply> call) {
  const Reply reply = co_await call;
  std::optional<Root>& root = job->root;
  if (!root || root->lease.attempt() != attempt || root->seen_alive) co_return;
  root->seen_alive = reply.running();
  root->never_began = !reply.running();
}

Task<> Dispatcher::give_up(Job& job, std::string reason) {
  spdlog::warn("job {}: {}", job.id.hex(), reason);
  Outcome outcome;
  outcome.set_kind(Outcome::CLUSTER_FAILURE);
  outcome.set_error(std::move(reason));
  if (job.root) outcome.mutable_stats()->set_restarts(job.root->lease.starts() - 1);
  co_await settle(quorum_, job.id, std::move(outcome));
}

}  // namespace lazuli::store
