// How the dispatcher gives a job a root, and replaces one that has died.
#include <spdlog/spdlog.h>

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
// What a job has spent is stored once it has grown by this much, so a restart of everything forgets little.
constexpr double kLeastUnsavedSeconds = 5;
constexpr double kLeastUnsavedPart = 0.02;

void add_spending(Lease& lease, const Attempt& report) {
  lease.set_earlier_seconds(std::max(lease.earlier_seconds(), report.stats().run_seconds()));
  if (report.spent().seconds() >= lease.spent().seconds()) *lease.mutable_spent() = report.spent();
}

Task<> try_to_write(Quorum& quorum, Record record) { co_await succeeds(quorum.write(std::move(record))); }

}  // namespace

// A queue may be thousands long, and the rest of it needs nothing.
std::set<Hash> Dispatcher::jobs_to_visit() {
  std::set<Hash> ids = queue_.active();
  for (const Hash& id : std::exchange(needy_, {})) {
    if (jobs_.contains(id)) ids.insert(id);
  }
  for (const auto& [name, user] : revoked_) {
    for (const Hash& id : queue_.waiting(name)) {
      if (is_revoked(jobs_.at(id)->record, user)) ids.insert(id);
    }
  }
  return ids;
}

Task<> Dispatcher::patrol() {
  while (!co_await succeeds(load())) co_await rpc_.executor().sleep(kPatrolInterval);
  while (true) {
    resting_ = Future<bool>(rpc_.executor());
    note_if_alone();
    std::erase_if(shunned_until_, [this](const auto& entry) { return entry.second <= now(); });
    queue_.plan(now());
    std::map<std::string_view, JobQueue::Load> loads;
    for (const Hash& id : jobs_to_visit()) {
      const JobPointer job = jobs_.at(id);
      if (!queue_.is_waiting(id)) {
        const auto [load, is_new] = loads.try_emplace(job->record.user());
        if (is_new) load->second = queue_.load(job->record.user());
        tell_load(*job, load->second);
        save_spending(*job);
      }
      if (merger_.serving() && seems_revoked(*job) && !std::exchange(job->tending, true)) {
        rpc_.executor().spawn(tend(job, &Dispatcher::cancel_if_revoked));
      }
      if (!merger_.serving() || roster_.nodes().empty() || !is_needy(*job)) {
        job->needy_since.reset();
        continue;
      }
      needy_.push_back(id);
      job->needy_since = job->needy_since.value_or(now());
      if (now() - *job->needy_since >= wait_for_turn(*job) && !std::exchange(job->tending, true)) {
        rpc_.executor().spawn(tend(job, &Dispatcher::rescue));
      }
    }
    resting_.set_after(jobs_.empty() ? kIdlePatrolInterval : kPatrolInterval, true);
    co_await resting_;
  }
}

void Dispatcher::store_lease(const Job& job, const Lease& lease) {
  rpc_.executor().spawn(try_to_write(
      quorum_, make_record(key_of(Kind::kLease, job.id), rank_of(lease), lease.SerializeAsString())));
}

void Dispatcher::save_spending(Job& job) {
  Root& root = job.root.value();
  const double saved = root.lease.earlier_seconds();
  if (root.report.stats().run_seconds() < saved + std::max(kLeastUnsavedSeconds, kLeastUnsavedPart * saved) ||
      wait_for_turn(job) > Duration{}) {
    return;
  }
  add_spending(root.lease, root.report);
  root.lease.set_revision(root.lease.revision() + 1);
  store_lease(job, root.lease);
}

bool Dispatcher::is_needy(const Job& job) const {
  if (job.ended) return false;
  if (queue_.is_waiting(job.id)) return queue_.may_start(job.id);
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
  // Blocks are served from the stored record. Up to release 0.3.0, a job could get two.
  if (seen.job) job.record = *seen.job;
  if (seen.lease) {
    const bool newer = !job.root || seen.lease->attempt() > job.root->lease.attempt();
    adopt(job, *seen.lease);
    if (newer) co_return;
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
  if (lease.crowdings() >= kMaxCrowdings) {
    co_return co_await give_up(
        job, fmt::format("out of memory: the job ran short {} times beside other jobs", lease.crowdings()));
  }
  const std::optional<net::Peer> node =
      queue_.choose_node(job.id, [this](const net::Peer& peer) { return shunned_until_.contains(peer); });
  if (!node) co_return;
  lease.set_node(node->bytes());
  lease.set_node_name(roster_.nodes().at(*node).name());
  if (job.root) {
    spdlog::info("job {} moves from {} to {}", job.id.hex(), job.root->lease.node_name(), lease.node_name());
    if (job.root->node != *node) stop(job.root->node, job.id, replaced);
  }

  adopt(job, lease);
  Request request;
  *request.mutable_run_root() = order_for(job, lease, code->bundle);
  job.root.value().told = {request.run_root().user_breadth(), request.run_root().pace()};
  rpc_.executor().spawn(
      await_start(jobs_.at(job.id), lease.attempt(), rpc_.call(*node, request, kOrderTimeout)));
  store_lease(job, lease);
  ++assignments_;
}

Lease Dispatcher::next_lease(const Job& job) const {
  Lease lease;
  if (job.root) {
    const Root& old = *job.root;
    lease = old.lease;
    lease.clear_revision();
    lease.clear_is_over();
    if (old.report.progress().needs_frugal_run()) lease.set_is_frugal(true);
    if (old.never_began) lease.set_starts(lease.starts() - 1);
    if (!old.lease.is_over()) add_spending(lease, old.report);
    if (old.lost && old.seen_alive && !old.lease.is_over()) {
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
  order.set_is_frugal(lease.is_frugal());
  order.set_earlier_seconds(lease.earlier_seconds());
  *order.mutable_spent() = lease.spent();
  order.set_compile_seconds(job.record.compile_seconds());
  const JobQueue::Load load = queue_.load(job.record.user());
  order.set_user_breadth(load.breadth);
  order.set_pace(load.pace);
  return order;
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
