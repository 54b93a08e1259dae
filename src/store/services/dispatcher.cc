// What the dispatcher knows of each job. dispatcher_assign.cc acts on it.
#include "store/services/dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "store/batch.h"
#include "store/finds.h"

namespace lazuli::store {
namespace {

constexpr Duration kShunFor = 2s;
constexpr Duration kAskTimeout = 5s;
constexpr double kTolerance = 0.05;

}  // namespace

Stats Dispatcher::Root::stats() const {
  const bool is_newest = report.has_stats() && cpu_seconds_of_all_runs(report.stats()) >= lease.cpu_seconds();
  return is_newest ? report.stats() : stats_of(lease);
}

Lease Dispatcher::Root::renewed_lease() const {
  Lease renewed = lease;
  const Stats newest = stats();
  renewed.set_cpu_seconds(cpu_seconds_of_all_runs(newest));
  renewed.set_log(newest.log());
  *renewed.mutable_finds() = finds_of(newest);
  renewed.set_goes_back(counter(newest, "rollbacks") > static_cast<double>(lease.rollbacks()));
  if (lease.is_over()) return renewed;
  renewed.set_earlier_seconds(std::max(lease.earlier_seconds(), report.stats().run_seconds()));
  if (report.spent().seconds() >= lease.spent().seconds()) *renewed.mutable_spent() = report.spent();
  // The root's meter lacks the end of a run that it gives back.
  const double cpu_seconds =
      lease.spent().cpu_seconds() + renewed.cpu_seconds() - cpu_seconds_of_all_runs(lease);
  renewed.mutable_spent()->set_cpu_seconds(std::max(renewed.spent().cpu_seconds(), cpu_seconds));
  return renewed;
}

// It takes several runs with room to show that a job does not fit: from its snapshots, from `main`, and
// without sparks. Only the first waits for room. On another node the next could run short again, for ever.
bool Dispatcher::Root::keeps_room() const {
  return lease.needed_bytes() > 0 &&
         (report.progress().troubles() > 0 || report.progress().needs_frugal_run());
}

Dispatcher::Dispatcher(Rpc& rpc, const Peers& peers, Ledger& ledger, Merger& merger, Quorum& quorum,
                       const Roster& roster, CodeService& code, Feeder& feeder, const WallClock& clock)
    : rpc_(rpc),
      peers_(peers),
      ledger_(ledger),
      merger_(merger),
      quorum_(quorum),
      roster_(roster),
      code_(code),
      feeder_(feeder),
      clock_(clock),
      queue_(roster.nodes()),
      resting_(rpc.executor()) {
  rpc_.executor().spawn(patrol());
}

Task<> Dispatcher::load() {
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kUser))) note_user(folder_of(summary.key()));
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kJob))) {
    const Hash id = folder_of(summary.key());
    if (ledger_.has_ended(id)) continue;
    const auto record = ledger_.get_as<JobRecord>(summary.key());
    if (record && record->has_rows()) track_sweep(id, *record);
    if (record && !record->has_rows()) track(id, *record);
  }
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kHold))) on_hold(folder_of(summary.key()));
  if (!std::exchange(is_loaded_, true) && !ledger_.note().has_usual()) note_last_lease();
  co_return;
}

// On an idle cluster whose notes do not have it yet, nothing else says which nodes are to come.
void Dispatcher::note_last_lease() {
  try {
    const std::vector<Record> leases = ledger_.scan(prefix_of(Kind::kLease));
    if (leases.empty()) return;
    const Record& last = *std::ranges::max_element(leases, {}, &Record::position);
    if (const auto lease = ledger_.get_as<Lease>(last.key())) before_start_.note(lease->usual(), now());
  } catch (const Error& error) {
    // It is only a hint, and must not keep jobs from starting.
    spdlog::warn("the last lease: {}", error.what());
  }
}

void Dispatcher::note_user(const Hash& folder) {
  const auto user = ledger_.get_as<User>(key_of(Kind::kUser, folder));
  if (user && (user->revoked() || user->last_revocation() != 0)) {
    revoked_[user->name()] = *user;
  } else if (user) {
    revoked_.erase(user->name());
  }
}

Dispatcher::JobPointer Dispatcher::track(const Hash& id, const JobRecord& record) {
  if (!record.has_rows()) return track(id, std::make_shared<const JobRecord>(record));
  if (!sweeps_.contains(id)) track_sweep(id, record);
  return nullptr;
}

Dispatcher::JobPointer Dispatcher::track(const Hash& id, std::shared_ptr<const JobRecord> record) {
  if (jobs_.contains(id)) return jobs_.at(id);
  std::optional<Lease> lease;
  try {
    if (ledger_.has_ended(id)) return nullptr;
    lease = ledger_.get_as<Lease>(key_of(Kind::kLease, id));
  } catch (const StoreError& error) {
    // This must not fail a commit that has succeeded. A rescue reads both from a majority.
    spdlog::warn("job {}: {}", id.hex(), error.what());
  }
  if (jobs_.empty()) resting_.set(true);
  JobPointer job = jobs_[id] = std::make_shared<Job>(Job{id, std::move(record)});
  if (is_row(id)) job->last_order = kLastAttemptInBatch;
  if (!is_row(id)) feeder_.add(id, job->record);
  queue_.add(id, *job->record);
  if (lease && !is_loaded_ && !ledger_.note().has_usual()) before_start_.note(lease->usual(), now());
  if (lease) adopt(*job, *lease);
  follow_hold(*job);
  return job;
}

std::vector<Hash> Dispatcher::unfinished_jobs(const std::string& user) const {
  std::vector<Hash> ids;
  for (const auto& [id, job] : jobs_) {
    if (job->record->user() == user && !is_row(id)) ids.push_back(id);
  }
  for (const auto& [id, sweep] : sweeps_) {
    if (sweep.record->user() == user) ids.push_back(id);
  }
  return ids;
}

Capacity Dispatcher::usual_capacity() const { return before_start_.at(now(), roster_.usual_capacity()); }

void Dispatcher::plan() {
  queue_.set_weights(roster_.weights());
  queue_next_rows();
  const Capacity present = roster_.capacity();
  const Capacity usual = usual_capacity();
  queue_.set_nodes_away(lacks_nodes(present.nodes(), usual.nodes()) ||
                        present.node_bytes() < nearly(usual.node_bytes()));
  queue_.plan(now());
}

void Dispatcher::start(const Hash& id, const JobRecord& record) {
  const JobPointer job = track(id, record);
  plan();
  if (job && !job->root && is_needy(*job) && !seems_revoked(*job) && wait_for_turn(*job) == Duration{} &&
      !std::exchange(job->tending, true))
    rpc_.executor().spawn(tend(job, &Dispatcher::assign));
}

void Dispatcher::adopt(Job& job, const Lease& lease) {
  if (job.ended) return;
  if (job.root && rank_of(job.root->lease) >= rank_of(lease)) return;
  const bool is_new = !job.root || job.root->lease.attempt() != lease.attempt();
  if (!is_new) {
    job.root.value().lease = lease;
  } else {
    if (!job.root) {
      turns_.on_first_root(job.record->coordinator(), lease.attempt() % kReplicas,
                           now() - job.needy_since.value_or(now()), now());
    }
    const net::Peer node = net::Peer::from_bytes(lease.node());
    job.root = Root{lease, node, net::Watch(rpc_.transport(), node), now(), now()};
    job.needy_since.reset();
    if (Sweep* sweep = sweep_of(job.id)) sweep->next_rows.erase(row_number(job.id));
  }
  job.crashes.insert(lease.crashes().begin(), lease.crashes().end());
  if (is_new || lease.is_over()) tell_queue(job);
}

void Dispatcher::tell_queue(const Job& job) {
  if (job.root) queue_.on_start(job.id, job.root->lease, now());
  if (!job.root || job.root->lease.is_over())
    queue_.put_back(job.id, job.root ? job.root->lease.needed_bytes() : 0);
  if (job.root) limit_wait_for_full_nodes(job.id, job.root->lease);
}

// The lease's root has been heard to run. It replaces any earlier one.
void Dispatcher::begin(Job& job, const Lease& lease) {
  if (job.root && job.root->lease.attempt() >= lease.attempt()) return;
  if (job.root && job.root->lease.node() != lease.node())
    stop(job.root->node, job.id, job.root->lease.attempt());
  adopt(job, lease);
  job.root.value().seen_alive = true;
  store_lease(job, lease);
}

// The time that it loses was not its own doing, and does not count against its limit. Processor time does.
void Dispatcher::requeue(Job& job, const Progress& progress) {
  Lease lease = job.root.value().renewed_lease();
  lease.set_is_over(true);
  lease.clear_earlier_seconds();
  lease.mutable_spent()->clear_seconds();
  if (!progress.awaits_nodes()) {
    // Nodes count memory to about a 64th.
    const uint64_t short_bytes = std::min(progress.crowded_bytes(), UINT64_MAX / 4);
    lease.set_needed_bytes(std::max(lease.needed_bytes(), short_bytes + short_bytes / 64 + 1));
  } else {
    lease.set_awaits_nodes(true);
    lease.set_needs_every_node(progress.needs_every_node());
    lease.set_waits_for_nodes(lease.waits_for_nodes() + 1);
    lease.clear_is_frugal();
    lease.clear_is_in_order();
    lease.clear_is_excused();
    lease.clear_was_narrow();
  }
  adopt(job, lease);
  store_lease(job, lease);
}

void Dispatcher::on_stored(const Record& record) {
  const Hash id = folder_of(record.key());
  const Kind kind = kind_of(record.key());
  if (kind == Kind::kJob) track(id, decode<JobRecord>(record.value()));
  if (const JobPointer job = kind == Kind::kLease ? find_or_track(id) : nullptr)
    adopt(*job, decode<Lease>(record.value()));
  if (kind == Kind::kUser) note_user(id);
  if (kind == Kind::kHold) on_hold(id);
  if (kind == Kind::kOutcome) on_outcome(id, record);
  if (kind == Kind::kTombstone) end(id);
}

void Dispatcher::on_outcome(const Hash& id, const Record& outcome) {
  // It may have come late: see Note [Taking back].
  if (round_of(outcome) < round_of(ledger_.summary(outcome.key()).value_or(Record()))) return;
  if (outcome_kind(outcome) == Outcome::SAVED) return end(id, decode<Outcome>(outcome.value()).stats());
  if (Sweep* sweep = sweep_of(id); sweep != nullptr && outcome_kind(outcome) > Outcome::CANCELLED)
    sweep->pool.learn(decode<Outcome>(outcome.value()).stats().run_seconds());
  if (outcome_kind(outcome) == Outcome::CANCELLED) close_batch_with(id);
  if (outcome_kind(outcome) != Outcome::NONE) return end(id);
  const auto record = ledger_.get_as<JobRecord>(key_of(Kind::kJob, submission_of(id)));
  if (record && record->has_rows()) track_sweep(submission_of(id), *record);
  if (record && !record->has_rows()) track(id, *record);
}

void Dispatcher::on_left_out(const Record& record) {
  has_unstored_ends_ = has_unstored_ends_ || kind_of(record.key()) == Kind::kOutcome;
  on_stored(record);
}

void Dispatcher::wake_waiters(const Hash& id) {
  const auto [first, last] = awaiting_end_.equal_range(id);
  for (auto waiter = first; waiter != last; ++waiter) waiter->second.set(true);
}

void Dispatcher::end(const Hash& id, const std::optional<Stats>& saved) {
  if (is_sweep(id)) return end_sweep(id);
  feeder_.remove(id);
  wake_waiters(id);
  const auto entry = jobs_.extract(id);
  if (is_row(id)) end_row(id, saved);
  if (entry.empty()) return;
  Job& job = *entry.mapped();
  job.ended = true;
  queue_.remove(id, saved);
  if (queue_.has_waiting() || is_row(id)) resting_.set(true);
  // The root of a saved job has ended by itself, and any other is stopped when it reports.
  if (job.root && !saved) doubt(job.root->node, id, job.root->lease.attempt());
}

void Dispatcher::stop(const net::Peer& node, const Hash& id, uint64_t attempt, const JobView& end) {
  Request request;
  request.mutable_stop_root()->set_job(bytes_of(id));
  request.mutable_stop_root()->set_attempt(attempt);
  request.mutable_stop_root()->set_keeps_remains(end.outcome && end.outcome->kind() != Outcome::SAVED);
  request.mutable_stop_root()->set_has_ended(end.outcome || end.deleted);
  rpc_.notify(node, request);
}

void Dispatcher::doubt(const net::Peer& node, const Hash& id, uint64_t attempt) {
  if (strays_.insert(id).second) rpc_.executor().spawn(stop_if_over(node, id, attempt));
}

// See Note [Final steps]. If this fails, the root's next report has it tried again.
Task<> Dispatcher::stop_if_over(net::Peer node, Hash id, uint64_t attempt) {
  try {
    JobView seen = co_await read_job(quorum_, id);
    if (seen.deleted || seen.outcome) co_await write_back(quorum_, id, seen);
    // After a restore, or the loss of two disks, nobody could see or cancel it.
    const bool is_lost = !seen.job && seen.view.certain() && !jobs_.contains(id);
    if (seen.deleted || seen.outcome || is_lost) stop(node, id, attempt, seen);
  } catch (const StoreError& error) {
    spdlog::debug("job {}: {}", id.hex(), error.what());
  }
  strays_.erase(id);
}

void Dispatcher::on_report(const net::Peer& node, const Attempt& report) {
  const Hash id = Hash::from_bytes(report.job());
  const JobPointer job = find_or_track(id);
  if (!job) return doubt(node, id, report.attempt());
  kill_warnings_.on_sign_of_life(node, now());
  std::optional<Root>& root = job->root;
  if (report.has_crash()) {
    // It must not go back into a batch, where its crashes would not be counted.
    if (Sweep* sweep = sweep_of(id)) sweep->next_rows.erase(row_number(id));
    const auto listed = roster_.nodes().find(node);
    const std::string name = listed == roster_.nodes().end() ? node.address.str() : listed->second.name();
    if (report.crash().has_kills()) return kill_warnings_.on_warning(node, name, report.crash(), now());
    return note_crash(name, report.crash());
  }
  // The replica that ordered it may have died, or lost patience, before it stored the lease. Or nobody has
  // ordered it: see Note [Batches].
  if (!root || report.attempt() > root->lease.attempt()) begin(*job, decode<Lease>(report.lease()));
  if (report.attempt() < root.value().lease.attempt()) return stop(node, id, report.attempt());
  if (!root || node != root->node) return;
  set_aside(*job);
  if (root->lease.was_held()) return stop(node, id, report.attempt());
  root->heard = now();
  root->lost = false;
  root->seen_alive = true;
  root->was_out_of_reach = false;
  root->is_displaced = false;
  root->report = report;
  queue_.on_report(id, report.stats(), report.progress());
  if (report.is_crowded()) requeue(*job, report.progress());
}

void Dispatcher::note_if_alone() {
  if (std::ranges::none_of(peers_.others(), [this](size_t peer) { return peers_.up(peer); }))
    alone_at_ = now();
}

void Dispatcher::shun(const net::Peer& node) { shunned_until_[node] = now() + kShunFor; }

void Dispatcher::on_peer_lost(const net::Peer& peer) {
  note_if_alone();
  // The loss of a replica may make it this one's turn.
  bool matters = peers_.index_of(peer.address).has_value();
  for (const auto& [id, job] : jobs_) {
    if (!job->root || job->root->node != peer) continue;
    shun(peer);
    if (!std::exchange(job->root->lost, true)) matters = true;
  }
  const auto is_there = [&](const Hash& /*id*/, const Batch& batch) { return batch.node == peer; };
  drop_batches(is_there, {});
  if (matters) resting_.set(true);
}

Task<> Dispatcher::await_end(Hash id, Duration limit) {
  if (ledger_.has_ended(id)) co_return;
  const auto waiter = awaiting_end_.emplace(id, Future<bool>(rpc_.executor()));
  waiter->second.set_after(limit, false);
  co_await waiter->second;
  awaiting_end_.erase(waiter);
}

Task<> Dispatcher::await_last_snapshot(Hash id) {
  const auto patience = [&] {
    const auto found = jobs_.find(id);
    if (found == jobs_.end()) return 0.0;
    const std::optional<Root>& root = found->second->root;
    return root && !root->lost ? root->report.progress().parting_seconds() : 0;
  };
  const double most_seconds = patience();
  if (most_seconds <= 0) co_return;
  Request request;
  request.mutable_update_root()->set_job(bytes_of(id));
  request.mutable_update_root()->set_wants_snapshot(true);
  rpc_.notify(jobs_.at(id)->root.value().node, request);
  for (const Time start = now(); patience() > 0 && seconds(now() - start) < most_seconds;)
    co_await rpc_.executor().sleep(10ms);
}

Future<Reply> Dispatcher::ask_root(const Lease& lease, const Request& request) {
  return rpc_.call(net::Peer::from_bytes(lease.node()), request, kAskTimeout);
}

void Dispatcher::describe(const Hash& id, JobStatus& status) const {
  if (const Feed* feed = feeder_.awaited_by(id); feed != nullptr && status.state() == QUEUED)
    status.mutable_progress()->set_awaited_job(feed->job());
  if (is_sweep(id)) return describe_sweep(id, status);
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return;
  const std::optional<Root>& root = found->second->root;
  if (!root || queue_.is_waiting(id) || (root->lost && (root->is_displaced || roster_.nodes().empty()))) {
    // The lease that the caller read may be newer than this replica's.
    if (!root && status.state() == RUNNING) return;
    status.set_state(QUEUED);
    status.clear_root();
    if (root && cpu_seconds_of_all_runs(root->stats()) >= cpu_seconds_of_all_runs(status.stats()))
      *status.mutable_stats() = stats_of(root->renewed_lease());
    if (queue_.is_waiting(id)) status.mutable_progress()->set_jobs_ahead(queue_.place_of(id));
    status.mutable_progress()->set_awaits_nodes(queue_.awaits_nodes(id));
  } else if (root->report.has_stats() && root->lease.node_name() == status.root()) {
    *status.mutable_stats() = root->stats();
    *status.mutable_progress() = root->report.progress();
  }
}

void Dispatcher::tell_breadth(Job& job, double breadth) {
  Root& root = job.root.value();
  // Nobody competes with a user who is alone.
  if (!root.seen_alive || queue_.user_count() < 2 ||
      std::abs(breadth - root.told_breadth) < kTolerance * breadth)
    return;
  root.told_breadth = breadth;
  Request request;
  request.mutable_update_root()->set_job(bytes_of(job.id));
  request.mutable_update_root()->set_user_breadth(breadth);
  rpc_.notify(root.node, request);
}

}  // namespace lazuli::store
