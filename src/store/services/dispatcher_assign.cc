// How the dispatcher gives a job a root, and replaces one that has died.
#include <spdlog/spdlog.h>

#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

constexpr Duration kPatrolInterval = 50ms;
constexpr Duration kIdlePatrolInterval = 10s;
// A round of the patrol looks at all that runs. However often it is woken, it takes a small part of the time.
constexpr size_t kFreeVisits = 100;
constexpr Duration kRestPerVisit = 20us;
constexpr Duration kCompileTimeout = 30min;
constexpr Duration kRestWithoutNode = 250ms;
constexpr Duration kLongestWaitForNodes = 30s;
// What a job has spent is stored once it has grown by this much, so a restart of everything forgets little.
constexpr double kLeastUnsavedSeconds = 5;
constexpr double kLeastUnsavedPart = 0.02;
constexpr double kLeastUnsavedReports = 20;

std::string restart_cause(const Lease& lease, const Attempt& report) {
  if (lease.has_made_way()) return "it had made way for its user's other jobs";
  if (lease.was_held()) return "it had been held";
  if (!report.progress().loss().empty()) return report.progress().loss();
  if (lease.lost_result()) return "the store had lost a part of its result or input";
  if (lease.is_over()) return "it had too little memory";
  return fmt::format("{}, which ran its main, {}", lease.node_name(),
                     report.is_abandoned() ? "gave it back" : "was lost");
}

Task<> try_to_write(Quorum& quorum, Record record) { co_await succeeds(quorum.write(std::move(record))); }

void list_odd_nodes(const Roster::Nodes& nodes, const net::Peer& root, RootOrder& order) {
  const auto found = nodes.find(root);
  if (found == nodes.end()) return;
  const NodeState& usual = found->second;
  for (const auto& [node, state] : nodes) {
    if (state.memory_bytes() == usual.memory_bytes() && state.disk_bytes() == usual.disk_bytes() &&
        state.has_snapshots_folder() == usual.has_snapshots_folder())
      continue;
    OddNode& odd = *order.add_odd_nodes();
    odd.set_peer(node.bytes());
    odd.set_memory_bytes(state.memory_bytes());
    odd.set_disk_bytes(state.disk_bytes());
    odd.set_has_snapshots_folder(state.has_snapshots_folder());
  }
}

}  // namespace

// A queue may be thousands long, and the rest of it needs nothing.
std::set<Hash> Dispatcher::jobs_to_visit() {
  std::set<Hash> ids = queue_.active();
  for (const Hash& id : std::exchange(needy_, {})) {
    if (jobs_.contains(id)) ids.insert(id);
  }
  for (const auto& [name, user] : revoked_) {
    for (const Hash& id : queue_.waiting(name)) {
      if (is_revoked(*jobs_.at(id)->record, user)) ids.insert(id);
    }
  }
  return ids;
}

void Dispatcher::note_crash(const std::string& node_name, const Crash& crash) {
  const auto found =
      crash.job().size() == sizeof(Hash) ? jobs_.find(Hash::from_bytes(crash.job())) : jobs_.end();
  if (found != jobs_.end() && found->second->crashes.insert(crash.incarnation()).second)
    found->second->last_crash = fmt::format("{} {}", node_name, crash.cause());
}

void Dispatcher::follow_roster() {
  if (now() >= awaits_nodes_until_) awaited_nodes_.clear();
  for (const auto& [node, state] : roster_.nodes()) {
    awaited_nodes_.erase(state.name());
    note_crash(state.name(), state.crash());
  }
  for (const KillWarnings::Warning& warning : kill_warnings_.take_proven(roster_.nodes(), now()))
    note_crash(warning.name, warning.crash);
  if (!roster_.nodes().empty()) return;
  for (const Hash& id : queue_.active()) {
    std::optional<Root>& root = jobs_.at(id)->root;
    if (!root) continue;
    note_out_of_reach(*root);
    root->is_displaced = true;
    awaited_nodes_.insert(root->lease.node_name());
    awaits_nodes_until_ = now() + kLongestWaitForNodes;
  }
}

Task<> Dispatcher::patrol() {
  while (!co_await succeeds(load())) co_await rpc_.executor().sleep(kPatrolInterval);
  while (true) {
    if (has_unstored_ends_ && ledger_.room() > Room::kLast) has_unstored_ends_ = !co_await succeeds(load());
    resting_ = Future<bool>(rpc_.executor());
    note_if_alone();
    std::erase_if(shunned_until_, [this](const auto& entry) { return entry.second <= now(); });
    drop_batches([this](const Hash& /*id*/, const Batch& batch) { return batch.silent_at <= now(); },
                 RowPool::kGrace);
    plan();
    follow_roster();
    std::map<std::string_view, double> breadths;
    const std::set<Hash> ids = jobs_to_visit();
    for (const Hash& id : ids) {
      const JobPointer job = jobs_.at(id);
      set_aside(*job);
      if (!queue_.is_waiting(id) && job->root && !job->tending) {
        const auto [breadth, is_new] = breadths.try_emplace(job->record->user());
        if (is_new) breadth->second = queue_.breadth(job->record->user());
        tell_breadth(*job, breadth->second);
        tell_of_freed_nodes(*job);
        save_spending(*job);
      }
      if (merger_.serving() && job->crashes.size() >= kMaxCrashes && !std::exchange(job->tending, true)) {
        rpc_.executor().spawn(tend(job, &Dispatcher::give_up_after_crashes));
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
    resting_.set_after(jobs_.empty() && sweeps_.empty() ? kIdlePatrolInterval : kPatrolInterval, true);
    const size_t visits = ids.size() + batches_.size();
    if (visits > kFreeVisits) co_await rpc_.executor().sleep(kRestPerVisit * static_cast<int64_t>(visits));
    co_await resting_;
  }
}

void Dispatcher::store_lease(const Job& job, const Lease& lease) {
  rpc_.executor().spawn(try_to_write(quorum_, lease_record(job.id, lease)));
}

void Dispatcher::save_spending(Job& job) {
  Root& root = job.root.value();
  const double saved = root.lease.earlier_seconds();
  const bool is_last = root.lost || root.report.is_abandoned();
  const double of_reports = kLeastUnsavedReports * seconds(std::chrono::milliseconds(root.report.pause_ms()));
  const double least = is_last ? 0 : std::max({kLeastUnsavedSeconds, kLeastUnsavedPart * saved, of_reports});
  if (root.report.stats().run_seconds() <= saved + least || wait_for_turn(job) > Duration{}) return;
  root.lease = root.renewed_lease();
  root.lease.set_revision(root.lease.revision() + 1);
  store_lease(job, root.lease);
}

bool Dispatcher::awaits_evidence(const Job& job) const {
  if (job.crashes.empty() || !job.root || !job.root->lost) return false;
  const Root& root = *job.root;
  if (job.crashes.contains(root.node.incarnation.low)) return false;
  if (root.lease.starts() < kMaxCrashes || now() - root.heard >= kLongestWaitForEvidence) return false;
  return std::ranges::none_of(roster_.nodes(), [&](const auto& entry) {
    return entry.first != root.node && entry.second.name() == root.lease.node_name();
  });
}

bool Dispatcher::is_needy(const Job& job) const {
  if (job.ended || queue_.is_held(job.id) || job.crashes.size() >= kMaxCrashes || awaits_evidence(job))
    return false;
  if (job.root && now() - job.root->since < restart_interval(job.root->lease)) return false;
  if (queue_.is_waiting(job.id)) return queue_.may_start(job.id);
  // A replica that was cut off itself has lost every root, and gives them time to be heard again.
  if (job.root && job.root->seen_alive && job.root->since <= alone_at_ && now() < alone_at_ + kQuietRoot)
    return false;
  if (job.root && job.root->report.is_abandoned() && now() - job.root->since >= kLeastRestartInterval)
    return true;
  return !job.root || job.root->lost ||
         now() - job.root->heard >= kQuietRoot + std::chrono::milliseconds(job.root->report.pause_ms());
}

Duration Dispatcher::wait_for_turn(const Job& job) const {
  // Displaced jobs all need a root at the same moment, and three replicas would give them the same nodes.
  const Turns::Order order = job.root ? Turns::from(job.root->is_displaced ? 0 : job.root->lease.attempt())
                                      : turns_.for_first_root(job.record->coordinator(), now());
  Duration wait{};
  for (const size_t replica : order) {
    if (replica == peers_.self()) break;
    if (peers_.up(replica)) wait += Turns::kTurn;
  }
  return wait;
}

Task<> Dispatcher::tend(JobPointer job, Task<> (Dispatcher::*care)(Job&)) {
  co_await succeeds((this->*care)(*job));
  job->tending = false;
}

Task<> Dispatcher::rescue(Job& job) {
  const JobView seen = co_await read_job(quorum_, job.id);
  co_await quorum_.write_back(seen.view);
  if (seen.outcome && ledger_.room() == Room::kLast) has_unstored_ends_ = true;
  const Hash submission = submission_of(job.id);
  if (seen.deleted || outcome_in(seen.view.find(Kind::kOutcome, submission))) co_return end(submission);
  if (seen.outcome) co_return end(job.id);
  if (means_held(seen.hold_rank)) co_return;
  // The record of a submission that was cut short may be here alone, and a root must find it at any replica.
  if (!seen.job)
    co_await quorum_.write(make_record(key_of(Kind::kJob, submission), 0, job.record->SerializeAsString()));
  // Blocks are served from the stored record. Up to release 0.3.0, a job could get two.
  if (seen.job && !is_row(job.id)) job.record = std::make_shared<const JobRecord>(*seen.job);
  if (seen.lease) {
    const bool newer = !job.root || seen.lease->attempt() > job.root->lease.attempt();
    adopt(job, *seen.lease);
    if (newer) co_return;
  }
  // A revocation is written before it looks for jobs, and this record before it looks for that.
  if (!job.root && job.record->user() != kOperator) {
    const UserView owner = co_await read_user(quorum_, job.record->user());
    if (is_revoked(*job.record, owner.user)) co_return co_await cancel_if_revoked(job);
  }
  if (is_needy(job) && co_await root_is_gone(job)) co_await assign(job);
}

std::optional<JobQueue::Choice> Dispatcher::choose_node(Job& job) {
  if (job.root && job.root->keeps_room() && lists_node_of(job.root->lease) &&
      !shunned_until_.contains(job.root->node))
    return JobQueue::Choice{job.root->node};
  const bool waits_for_thread = job.root && job.root->is_displaced && !awaited_nodes_.empty();
  // A node that has paused before would take the whole job with it.
  Lease lease = next_lease(job);
  for (const Lessons::Suspect& suspect : lease.lessons().suspects())
    lease.add_failed_on(net::Peer::from_bytes(suspect.node()).incarnation.low);
  const auto choice = queue_.choose_node(
      job.id, waits_for_thread, lease.failed_on(),
      [&](const net::Peer& peer) { return shunned_until_.contains(peer) || job.late_nodes.contains(peer); });
  if (choice) return choice;
  job.late_nodes.clear();
  job.needy_since = now() + kRestWithoutNode;
  return std::nullopt;
}

// A peer may give its compiler more memory, or have the code already. It starts the job in its own turn.
Task<bool> Dispatcher::may_compile_elsewhere(Hash id) {
  Request request;
  request.mutable_get_blocks()->set_job(bytes_of(id));
  for (const size_t peer : peers_.others()) {
    const Reply reply = co_await rpc_.call(peers_.peer(peer), request, kCompileTimeout);
    if (!failed(reply) || error_of(reply).worth_retrying()) co_return true;
  }
  co_return false;
}

Task<> Dispatcher::assign(Job& job) {
  const auto attempt = [&job] { return job.root ? job.root->lease.attempt() : 0; };
  const uint64_t replaced = attempt();
  CodeService::Code code;
  std::string compile_error;
  try {
    const std::shared_ptr<const JobRecord> record = job.record;
    code = co_await code_.code_of(*record);
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
    compile_error = error.what();
  }
  if (job.ended || attempt() != replaced || !is_needy(job)) co_return;
  if (!code && co_await may_compile_elsewhere(job.id)) {
    job.needy_since = now() + static_cast<int>(kReplicas) * Turns::kTurn;
    co_return;
  }
  if (!code) co_return co_await give_up(job, "the job no longer compiles:\n" + compile_error);

  Lease lease = next_lease(job);
  if (job.root && lease.failed_starts() >= kMaxFailedStarts) {
    co_return co_await give_up(
        job, fmt::format("the job was given up because it cannot start, most recently on {}: {}",
                         job.root->lease.node_name(), job.root->report.obstacle()));
  }
  const std::optional<JobQueue::Choice> choice = choose_node(job);
  if (!choice) co_return;
  lease.set_goes_back(job.root && has_snapshot(job.id));
  if (lease.first_start() == 0) lease.set_first_start(next_first_start());
  lease.set_node(choice->node.bytes());
  lease.set_node_name(roster_.nodes().at(choice->node).name());
  if (starts_batch(job)) co_return co_await order_batch(job, choice->node, std::move(lease), std::move(code));
  co_await order_root(job, *choice, std::move(lease), std::move(code));
}

// An order that is refused or not delivered leaves everything as it was.
Task<> Dispatcher::order_root(Job& job, JobQueue::Choice choice, Lease lease, CodeService::Code code) {
  const net::Peer node = choice.node;
  const std::string last_node = job.root ? job.root->lease.node_name() : "";
  const uint64_t replaced = job.root ? job.root->lease.attempt() : 0;
  const bool was_waiting = queue_.is_waiting(job.id);
  queue_.on_start(job.id, lease, now());
  // A paused node would find the order when it resumed, and take the job from the root that it had by then.
  const bool is_there = co_await answers_in_time(job, choice);
  RootOrder rows;
  const bool has_rows = !is_there || !is_row(job.id) || co_await succeeds(add_words(job, rows));
  if (job.ended) co_return;
  const bool is_wanted =
      !job.root || (job.root->lease.attempt() == replaced && (job.root->lease.is_over() || is_needy(job)));
  if (!is_there || !has_rows || !is_wanted || queue_.is_held(job.id)) co_return tell_queue(job);

  job.last_order = lease.attempt();
  job.late_nodes.clear();
  Request request;
  *request.mutable_run_root() = order_for(job, lease, code->bundle);
  request.mutable_run_root()->MergeFrom(rows);
  const bool has_begun = (co_await rpc_.call(node, request, kOrderTimeout)).running();
  if (job.ended) co_return doubt(node, job.id, lease.attempt());
  if (has_begun) {
    if (!last_node.empty())
      spdlog::info("job {} moves from {} to {}", job.id.hex(), last_node, lease.node_name());
    begin(job, lease);
    ++assignments_;
    for (const Hash& other : was_waiting ? queue_.end_turns_for(job.id, now()) : std::vector<Hash>())
      rpc_.executor().spawn(end_turn(jobs_.at(other)));
  } else {
    shun(node);
  }
  if (!job.root || job.root->lease.attempt() != lease.attempt()) tell_queue(job);
}

bool Dispatcher::has_snapshot(const Hash& id) {
  return std::ranges::any_of(ledger_.scan(key_of(Kind::kSnapshot, id)),
                             [](const Record& slot) { return slot.value_bytes() > 0; });
}

Lease Dispatcher::next_lease(const Job& job) const {
  Lease lease;
  if (job.root) {
    const Root& old = *job.root;
    lease = old.renewed_lease();
    lease.clear_revision();
    lease.clear_is_over();
    lease.clear_lost_result();
    lease.clear_was_held();
    lease.clear_has_made_way();
    lease.clear_awaits_nodes();
    lease.set_troubles(lease.troubles() + old.report.progress().troubles());
    note_end_of_wait(job.id, lease);
    lease.set_rollbacks(lease.rollbacks() + (lease.goes_back() ? 1 : 0));
    if (old.report.progress().is_excused()) lease.set_is_excused(true);
    if (old.report.progress().was_narrow()) lease.set_was_narrow(true);
    if (old.report.progress().needs_frugal_run()) lease.set_is_frugal(true);
    if (old.report.progress().needs_run_in_order()) lease.set_is_in_order(true);
    const bool was_futile =
        old.heard - old.since < kYoungRoot && counter(old.report.stats(), "snapshots") == 0;
    if (old.seen_alive && !old.lease.was_held())
      lease.set_quick_restarts(was_futile ? lease.quick_restarts() + 1 : 0);
    lease.set_failed_starts(old.report.obstacle().empty() ? 0 : lease.failed_starts() + 1);
    lease.add_failed_on(old.node.incarnation.low);
    // The hindrance may be the root's own.
    const double hindered_seconds = old.report.progress().hindered_seconds();
    if (lease.failed_starts() == 0 && hindered_seconds <= lease.hindered_seconds() &&
        !old.report.progress().is_root_slow())
      lease.clear_failed_on();
    lease.set_hindered_seconds(hindered_seconds);
    if (old.report.progress().has_lessons()) *lease.mutable_lessons() = old.report.progress().lessons();
  }
  lease.mutable_crashes()->Assign(job.crashes.begin(), job.crashes.end());
  *lease.mutable_usual() = usual_capacity();
  lease.set_starts(lease.starts() + 1);
  uint64_t attempt = std::max(lease.attempt(), job.last_order) + 1;
  while (attempt % kReplicas != peers_.self()) ++attempt;
  lease.set_attempt(attempt);
  return lease;
}

RootOrder Dispatcher::order_for(const Job& job, const Lease& lease, const Bundle& bundle) const {
  RootOrder order;
  order.set_job(bytes_of(job.id));
  order.set_attempt(lease.attempt());
  order.set_epoch(ledger_.epoch().id());
  order.set_user(job.record->user());
  *order.mutable_arguments() = job.record->arguments();
  *order.mutable_limits() = job.record->limits();
  order.set_executable(bundle.executable());
  *order.mutable_files() = job.record->input().files();
  *order.mutable_data() = job.record->data();
  feeder_.add_data(job.id, order);
  order.set_input_bytes(job.record->input().size_bytes());
  order.set_earlier_starts(lease.starts() - 1);
  if (job.root) order.set_restart_cause(restart_cause(job.root->lease, job.root->report));
  order.set_is_frugal(lease.is_frugal());
  order.set_troubles(lease.troubles() + lease.crashes_size());
  order.set_rollbacks(lease.rollbacks());
  order.set_resumes(!job.record->resumes().empty());
  order.set_hindered_seconds(lease.hindered_seconds());
  if (lease.has_lessons()) *order.mutable_lessons() = lease.lessons();
  if (order.resumes() || order.earlier_starts() > 0)
    list_odd_nodes(roster_.nodes(), net::Peer::from_bytes(lease.node()), order);
  order.set_is_in_order(lease.is_in_order());
  order.set_earlier_seconds(lease.earlier_seconds());
  *order.mutable_spent() = lease.spent();
  order.set_compile_seconds(job.record->compile_seconds());
  order.set_user_breadth(queue_.breadth(job.record->user()));
  order.set_lease(lease.SerializeAsString());
  order.set_largest_node_bytes(queue_.largest_node_bytes());
  *order.mutable_usual() = lease.usual();
  order.set_is_excused(lease.is_excused());
  order.set_was_narrow(lease.was_narrow());
  order.set_waits_for_nodes(lease.waits_for_nodes());
  order.set_first_start(lease.first_start());
  for (const net::Peer& node : queue_.full_nodes(job.id)) order.add_full_nodes(node.bytes());
  return order;
}

Task<> Dispatcher::give_up_after_crashes(Job& job) {
  std::string reason = "the job was given up because the nodes that ran it kept dying of it";
  if (!job.last_crash.empty()) reason += ". Most recently, " + job.last_crash;
  co_await give_up(job, std::move(reason));
}

Task<> Dispatcher::give_up(Job& job, std::string reason) {
  spdlog::warn("job {}: {}", job.id.hex(), reason);
  Outcome outcome;
  outcome.set_kind(Outcome::CLUSTER_FAILURE);
  outcome.set_error(std::move(reason));
  if (job.root) *outcome.mutable_stats() = job.root->stats();
  co_await settle(quorum_, job.id, std::move(outcome));
}

}  // namespace lazuli::store
