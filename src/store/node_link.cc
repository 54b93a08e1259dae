#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "store/finds.h"
#include "store/node_link_impl.h"
#include "store/row_ids.h"

namespace lazuli::store {
namespace {

constexpr Duration kReportInterval = 250ms;
// A root whose node gives no counters for this long repeats the last.
constexpr Duration kLongestSilence = 400ms;
constexpr Duration kRemainsPause = 500ms;  // Between tries, for each chunk's worth.
// For the last timelines of a job that has been stopped.
constexpr Duration kTracePatience = 3s;
// A store that is there answers sooner, and input is read ahead.
constexpr Duration kLateAnswer = 250ms;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kSnapshotPatience = 2s;
constexpr Duration kGoneDataInterval = 5s;
// Of the logs of a job's earlier runs, it keeps this much of the start and of the end.
constexpr size_t kEarlierLogEndBytes = size_t{32} << 10;

std::string shortened(std::string log) {
  if (log.size() > 2 * kEarlierLogEndBytes)
    log.replace(kEarlierLogEndBytes, log.size() - 2 * kEarlierLogEndBytes, "\n[...]\n");
  return log;
}

// Rows may run on every thread of a cluster, and then give a replica about 500 reports a second in all.
Duration pause_of_row(Duration age, size_t threads) {
  const Duration pause = std::min<Duration>({age / 2, 2ms * static_cast<int64_t>(threads), 10s});
  return pause > kLongestSilence ? pause : Duration{};
}

// Each report repeats the lease, and has the log anyway.
std::string without_log(Lease lease) {
  lease.clear_log();
  lease.clear_finds();
  return lease.SerializeAsString();
}

}  // namespace

void NodeLink::Impl::on_request(const Incoming& incoming) {
  const Request& request = incoming.request;
  Reply reply;
  if (request.has_member_changes()) {
    const MemberChanges& changes = request.member_changes();
    if (membership_.on_changes(incoming.from, changes))
      listener_.on_weights({changes.weights().begin(), changes.weights().end()});
  } else if (request.has_run_root()) {
    // Answered first, so that the replica knows of the start even if the job then kills this node.
    reply.set_running(!leaving_);
    rpc_.reply(incoming, reply);
    if (!leaving_) run(incoming.from, request.run_root());
  } else if (request.has_run_batch()) {
    reply.set_running(!leaving_);
    rpc_.reply(incoming, reply);
    if (!leaving_) executor_.spawn(run_batch(incoming.from, request.run_batch()));
  } else if (request.has_probe_root()) {
    reply.set_running(roots_.contains(Hash::from_bytes(request.probe_root().job())));
    rpc_.reply(incoming, reply);
  } else if (request.update_root().wants_snapshot()) {
    const Hash job = Hash::from_bytes(request.update_root().job());
    if (const RootPointer root = running(job)) root->is_parting = true;
    listener_.on_snapshot_wanted(job);
  } else if (request.update_root().freed_nodes_size() > 0) {
    for (const std::string& node : request.update_root().freed_nodes())
      listener_.on_node_freed(Hash::from_bytes(request.update_root().job()), net::Peer::from_bytes(node),
                              executor_.now());
  } else if (request.has_update_root()) {
    const Hash job = Hash::from_bytes(request.update_root().job());
    if (running(job)) listener_.on_user_breadth(job, request.update_root().user_breadth());
  } else if (request.has_peek_output()) {
    answer_output(incoming);
  } else if (request.has_peek_trace()) {
    answer_trace(incoming);
  } else if (request.has_stop_root()) {
    const Hash job = Hash::from_bytes(request.stop_root().job());
    for (const BatchPointer& batch : batches_) {
      if (batch->order.rows().job() == job.view()) close(*batch);
    }
    const RootPointer root = find(job);
    if (!root || root->order.attempt() > request.stop_root().attempt()) return;
    if (request.root_epoch() != 0 && request.root_epoch() != root->order.epoch()) return;
    if (running(job)) stop(job, request.stop_root());
  }
}

void NodeLink::Impl::answer_output(const Incoming& incoming) {
  const GetOutput& request = incoming.request.peek_output();
  const RootPointer root = find(Hash::from_bytes(request.job()));
  Reply reply;
  reply.set_running(root && root->result);
  if (reply.running() && root->result->output().size_bytes() > request.offset())
    *reply.mutable_result() = root->result->output().so_far();
  rpc_.reply(incoming, reply);
}

void NodeLink::Impl::answer_trace(const Incoming& incoming) {
  const Hash job = Hash::from_bytes(incoming.request.peek_trace().job());
  const RootPointer root = find(job);
  if (!root) return rpc_.reply(incoming, {});
  root->wanting_trace.push_back(incoming);
  if (root->last_trace) return give_trace(*root, *root->last_trace);
  if (running(job)) listener_.on_trace_wanted(job, executor_.now());
}

void NodeLink::Impl::give_trace(Root& root, std::string trace) {
  if (trace.size() > kMaxTraceBytes) trace.clear();
  Reply reply;
  if (!root.wanting_trace.empty() && !trace.empty()) reply.add_data(trace);
  for (const Incoming& wanting : std::exchange(root.wanting_trace, {})) rpc_.reply(wanting, reply);
  if (root.saving) root.last_trace = std::move(trace);
}

NodeState NodeLink::Impl::measure() {
  // So that a steady state is not told again.
  constexpr double kSteps = 20;
  constexpr size_t kStepBytes = 1'000'000;
  const NodeUse use = listener_.use();
  const Duration busy = use.busy - std::exchange(busy_at_measure_, use.busy);
  const Duration span = executor_.now() - std::exchange(measured_at_, executor_.now());
  NodeState state;
  state.set_name(name_);
  state.set_threads(threads_ = use.threads);
  state.set_is_preemptible(use.is_preemptible);
  state.set_has_snapshots_folder(use.has_snapshots_folder);
  state.set_disk_bytes(use.disk_bytes);
  if (busy > Duration{} && span > Duration{})
    state.set_busy_threads(std::round(kSteps * seconds(busy) / seconds(span)) / kSteps);
  state.set_memory_bytes(use.memory_limit_bytes);
  state.set_live_bytes(use.live_bytes);
  state.mutable_tenants()->Assign(use.tenants.begin(), use.tenants.end());
  if (!use.crash.job().empty()) *state.mutable_crash() = use.crash;
  if (use.kills_at_start) *state.mutable_kills_at_start() = *use.kills_at_start;
  state.set_resident_bytes(use.resident_bytes / kStepBytes * kStepBytes);
  return state;
}

void NodeLink::Impl::run(const net::Peer& replica, const RootOrder& order) {
  const Hash job = Hash::from_bytes(order.job());
  caller_.use(replica.address);
  // In another epoch, the id may have named other code or data.
  if (roots_.contains(job) && roots_.at(job)->order.epoch() != order.epoch()) {
    if (running(job)) stop(job, {});
    roots_.erase(job);
  }
  if (const auto found = roots_.find(job); found != roots_.end()) {
    // The job has come back to a root that was wrongly suspected, which carries on.
    RootOrder& current = found->second->order;
    if (order.attempt() > current.attempt()) {
      current.set_attempt(order.attempt());
      current.set_lease(without_log(decode<Lease>(order.lease())));
      close_batch_of(*found->second);
    }
    return;
  }
  add_root(order);
  listener_.run_root(order, executor_.now());
}

NodeLink::Impl::RootPointer NodeLink::Impl::add_root(const RootOrder& order) {
  const Hash job = Hash::from_bytes(order.job());
  const auto earlier = decode<Lease>(order.lease());
  const Time now = executor_.now();
  RootPointer root = roots_[job] = std::make_shared<Root>(order, now, now, JobMeter(order, now));
  root->order.clear_executable();
  root->order.set_lease(without_log(earlier));
  root->earlier = earlier;
  root->stats = earlier.finds();
  root->earlier.set_log(shortened(earlier.log()));
  root->result.emplace(executor_, caller_, order, [this, job] {
    if (running(job)) listener_.on_result_room(job, executor_.now());
  });
  executor_.spawn(keep_reporting(job, root));
  return root;
}

void NodeLink::Impl::stop(const Hash& job, const Attempt& order) {
  const RootPointer root = roots_.extract(job).mapped();
  close_batch_of(*root);
  if (order.keeps_remains()) {
    root->saving = true;
    ended_[job] = root;
    executor_.spawn(leave_remains(job, root));
  } else {
    give_trace(*root, {});
  }
  listener_.stop_root(job, order.has_ended(), executor_.now());
}

void NodeLink::Impl::abandon(const Hash& job, News news) {
  const RootPointer root = running(job);
  if (!root) return;
  roots_.erase(job);
  close_batch_of(*root);
  give_trace(*root, {});
  report(job, *root, news);
}

NodeLink::Impl::RootPointer NodeLink::Impl::find(const Hash& job) const {
  if (roots_.contains(job)) return roots_.at(job);
  return ended_.contains(job) ? ended_.at(job) : nullptr;
}

NodeLink::Impl::RootPointer NodeLink::Impl::running(const Hash& job) const {
  const auto found = roots_.find(job);
  return found == roots_.end() || found->second->saving ? nullptr : found->second;
}

// Which searches `main` drives depends on scheduling, so an earlier run may only seem to be ahead. Its record
// gives way to an open search once this run has used twice the processor time of the earlier ones.
void NodeLink::Impl::take_stats(Root& root, const Stats& stats) {
  const Stats before = std::exchange(root.stats, stats);
  const bool is_searching = stats.has_search() && stats.search().driver() != SearchSoFar::ATTEMPT;
  const double searches_of_main = counter(stats, "searches_of_main");
  root.have_sparks_searched = root.have_sparks_searched || counter(stats, "searches") > searches_of_main;
  if (is_searching && searches_of_main > 0 && root.have_sparks_searched)
    keep_later_find(before, root.stats);
  else
    keep_finds(before, root.stats);
  if (root.source == Source::kListed) root.source = Source::kChosen;
}

Stats NodeLink::Impl::totals(const Root& root) const {
  Stats stats = root.stats;
  stats.set_compile_seconds(root.order.compile_seconds());
  stats.set_run_seconds(root.order.earlier_seconds() +
                        seconds(root.ended.value_or(executor_.now()) - root.started));
  auto& more = *stats.mutable_more();
  if (const double cpu_seconds = cpu_seconds_of_all_runs(root.earlier); cpu_seconds > 0)
    more["earlier_cpu_seconds"] = cpu_seconds;
  stats.mutable_log()->insert(0, root.earlier.log());
  if (root.source != Source::kChosen)
    more["rollbacks"] = static_cast<double>(root.order.rollbacks() + (root.earlier.goes_back() ? 1 : 0));
  const auto rollbacks =
      static_cast<uint64_t>(counter(stats, "rollbacks", static_cast<double>(root.order.rollbacks())));
  stats.set_restarts(stats.restarts() + root.order.earlier_starts() - rollbacks);
  return stats;
}

void NodeLink::Impl::meter(const Hash& job, Root& root) {
  root.meter.advance(executor_.now(), cpu_seconds_of_run(root.stats), root.progress,
                     root.result && root.result->has_room() && !is_awaited(job) && membership_.is_current());
  if (const auto excess = root.meter.excess(); excess && running(job))
    listener_.on_limit(job, *excess, executor_.now());
}

Task<> NodeLink::Impl::keep_reporting(Hash job, std::weak_ptr<Root> weak_root) {
  for (Duration pause{};; co_await executor_.sleep(pause)) {
    const RootPointer root = weak_root.lock();
    if (!root || !roots_.contains(job) || roots_.at(job) != root) co_return;
    if (!root->saving && root->result && root->result->error()) {
      // It would wait for room for ever.
      root->obstacle = fmt::format("the store refused its output: {}", root->result->error().value().what());
      abandon(job, News::kAbandoned);
      co_return listener_.stop_root(job, /*has_ended=*/false, executor_.now());
    }
    if (pause != Duration{}) meter(job, *root);
    if (executor_.now() - root->reported >= kLongestSilence) report_if_due(job, *root);
    pause = root->meter.time_left(kReportInterval);
  }
}

void NodeLink::Impl::report_if_due(const Hash& job, Root& root) {
  if (root.batch.expired() && (root.is_parting || executor_.now() >= root.reported + root.pause))
    report(job, root, News::kRunning);
}

void NodeLink::Impl::report(const Hash& job, Root& root, News news) {
  root.reported = executor_.now();
  if (is_row(job))
    root.pause = pause_of_row(root.reported - root.started, membership_.members().size() * threads_);
  Request request = root.new_request();
  Attempt& attempt = *request.mutable_report();
  attempt.set_job(bytes_of(job));
  attempt.set_attempt(root.order.attempt());
  attempt.set_lease(root.order.lease());
  attempt.set_obstacle(root.obstacle);
  attempt.set_pause_ms(root.pause / 1ms);
  attempt.set_is_abandoned(news != News::kRunning);
  attempt.set_is_crowded(news == News::kCrowded);
  *attempt.mutable_spent() = root.meter.spent();
  *attempt.mutable_stats() = totals(root);
  *attempt.mutable_progress() = root.progress;
  if (root.result) attempt.mutable_progress()->set_result_bytes(root.result->output().size_bytes());
  for (const net::Address& replica : caller_.replicas()) rpc_.notify(net::Peer::any_at(replica), request);
}

void NodeLink::Impl::conclude(const Hash& job, Outcome::Kind kind, std::string_view error, const Stats& stats,
                              std::string trace) {
  const RootPointer root = running(job);
  if (!root) return;
  root->saving = true;
  take_stats(*root, stats);
  // The program has come to its end, so no search was stopped.
  if (kind != Outcome::CLUSTER_FAILURE) root->stats.clear_search();
  const bool joins_batch = !root->batch.expired();
  give_trace(*root, joins_batch ? std::string() : std::move(trace));
  Outcome outcome;
  outcome.set_kind(kind);
  outcome.set_error(std::string(error.substr(0, kMaxErrorBytes)));
  outcome.set_root(name_);
  if (joins_batch) return end_in_batch(root, std::move(outcome));
  ++deliveries_;
  executor_.spawn(deliver(job, root, std::move(outcome)));
}

Task<> NodeLink::Impl::deliver(Hash job, RootPointer root, Outcome outcome) {
  const bool is_saved = outcome.kind() == Outcome::SAVED;
  const bool stored = co_await succeeds(store_outcome(job, *root, std::move(outcome)));
  if (find(job) == root) roots_.erase(job);
  if (stored) {
    if (is_saved) root->result.reset();
    ended_[job] = root;
    listener_.on_saved(job, executor_.now());
    co_await leave_remains(job, root);
  } else {
    spdlog::warn("the store refused the outcome of job {}", job.hex());
  }
  --deliveries_;
}

Task<> NodeLink::Impl::store_outcome(const Hash& job, Root& root, Outcome outcome) {
  if (root.result && outcome.kind() == Outcome::SAVED)
    *outcome.mutable_result() = co_await root.result->finish();
  *outcome.mutable_stats() = totals(root);
  Request request = root.new_request();
  request.mutable_save()->set_job(bytes_of(job));
  request.mutable_save()->set_attempt(root.order.attempt());
  *request.mutable_save()->mutable_outcome() = std::move(outcome);
  const Reply reply = co_await caller_.call(std::move(request), ReplicaCaller::kForever);
  witness_.on_acknowledged(job, root.order.epoch(), reply);
}

Task<> NodeLink::Impl::find_gone_data(Request request, std::function<void(const std::vector<Hash>&)> done) {
  co_await executor_.sleep(kGoneDataInterval);
  std::vector<Hash> gone;
  try {
    const Reply reply = co_await caller_.call(std::move(request), Duration{});
    for (const std::string& folder : reply.data()) gone.push_back(Hash::from_bytes(folder));
  } catch (const StoreError& error) {
    spdlog::debug("{}", error.what());
  }
  done(gone);
}

Task<> NodeLink::Impl::leave_remains(Hash job, RootPointer root) {
  const Time start = executor_.now();
  while (!root->last_trace && executor_.now() < start + kTracePatience)
    co_await executor_.sleep(kPollInterval);
  if (!root->last_trace) give_trace(*root, {});
  // Once the store has the manifest, a missing chunk ends a `watch`.
  while (root->result && root->result->output().is_sending()) co_await executor_.sleep(kPollInterval);
  if (root->result && root->result->output().size_bytes() > 0) {
    Attempt remains;
    *remains.mutable_output() = root->result->output().so_far();
    co_await store_remains(job, *root, std::move(remains));
  }
  if (!root->last_trace.value_or("").empty()) {
    Attempt remains;
    remains.set_trace(root->last_trace.value_or(""));
    co_await store_remains(job, *root, std::move(remains));
  }
  ended_.erase(job);
}

// Like a result, they wait for room or for the replicas, unless the job is deleted.
Task<> NodeLink::Impl::store_remains(const Hash& job, const Root& root, Attempt remains) {
  remains.set_job(bytes_of(job));
  remains.set_attempt(root.order.attempt());
  Request request = root.new_request();
  *request.mutable_put_remains() = std::move(remains);
  for (;;
       co_await executor_.sleep(kRemainsPause * static_cast<int>(1 + request.ByteSizeLong() / kChunkBytes))) {
    try {
      co_await caller_.call(request, Duration{});
      co_return;
    } catch (const StoreError& error) {
      if (!error.worth_retrying()) co_return;
    }
  }
}

bool NodeLink::Impl::is_awaited(const Hash& job) const {
  const auto oldest = fetching_.lower_bound(job);
  return oldest != fetching_.end() && oldest->first == job && executor_.now() - oldest->second >= kLateAnswer;
}

std::shared_ptr<void> NodeLink::Impl::begin_wait(const Hash& job) {
  return {this,
          [entry = fetching_.emplace(job, executor_.now())](Impl* link) { link->fetching_.erase(entry); }};
}

Task<Reply> NodeLink::Impl::read_chunk(Request request) {
  while (chunk_callers_.size() < caller_.replicas().size()) {
    ReplicaCaller& caller = chunk_callers_.emplace_back(0, ReplicaCaller(rpc_, caller_.replicas())).second;
    caller.prefer(rpc_.transport().self().incarnation.low % kReplicas + chunk_callers_.size());
  }
  auto& [calls, caller] =
      *std::ranges::min_element(chunk_callers_, {}, [](const auto& one) { return one.first; });
  ++calls;
  try {
    Reply reply = co_await caller.call(std::move(request), ReplicaCaller::kForever);
    --calls;
    co_return reply;
  } catch (const StoreError&) {
    --calls;
    throw;
  }
}

Task<> NodeLink::Impl::fetch(Hash job, Request request,
                             std::function<void(std::optional<std::vector<std::string>>)> done) {
  std::optional<std::vector<std::string>> data;
  std::shared_ptr<void> wait = begin_wait(job);
  try {
    Reply reply = co_await (request.has_get_blocks() ? caller_.call_any(std::move(request))
                            : request.has_data()     ? read_chunk(std::move(request))
                                                 : caller_.call(std::move(request), ReplicaCaller::kForever));
    data.emplace(std::make_move_iterator(reply.mutable_data()->begin()),
                 std::make_move_iterator(reply.mutable_data()->end()));
  } catch (const StoreError& error) {
    spdlog::info("{}", error.what());
  }
  wait.reset();
  done(std::move(data));
}

Task<> NodeLink::Impl::ask_about_snapshots(Request request, Duration patience,
                                           std::function<void(const Reply&, std::string)> done) {
  try {
    done(co_await caller_.call(std::move(request), patience), {});
  } catch (const StoreError& error) {
    done({}, error.what());
  }
}

// A replica that is short of room leaves snapshots out, so no single one can tell.
Task<> NodeLink::Impl::if_snapshots_are_unused(Hash job, std::function<void()> act) {
  Request request;
  request.mutable_snapshot()->set_job(bytes_of(job));
  request.mutable_snapshot()->set_is_folder_unused(true);
  size_t witnesses = 0;
  for (const net::Address& replica : caller_.replicas()) {
    const Reply reply = co_await rpc_.call(net::Peer::any_at(replica), request, kSnapshotPatience);
    if (failed(reply)) continue;
    if (!reply.is_unused()) co_return;
    ++witnesses;
  }
  if (2 * witnesses > caller_.replicas().size()) act();
}

Task<> NodeLink::Impl::commit_snapshot(Hash job, RootPointer root, SnapshotSlot slot,
                                       std::function<void(std::string)> done) {
  if (running(job) != root) co_return;
  *slot.mutable_snapshot()->mutable_output() = root->result.value().so_far();
  for (const auto are_stored = root->result->are_stored(); !are_stored();
       co_await executor_.sleep(kPollInterval)) {
    if (running(job) != root) co_return;
  }
  slot.set_rank(root->order.attempt() << 32 | slot.rank());
  Request request = root->new_request();
  request.mutable_snapshot()->set_job(bytes_of(job));
  *request.mutable_snapshot()->mutable_commit() = std::move(slot);
  co_await ask_about_snapshots(
      std::move(request), kSnapshotPatience,
      [&](const Reply& /*reply*/, std::string refusal) { done(std::move(refusal)); });
}

NodeLink::NodeLink(net::Transport& transport, std::vector<net::Address> replicas, std::string name,
                   Listener& listener, std::filesystem::path witness_folder)
    : impl_(std::make_unique<Impl>(transport, std::move(replicas), std::move(name), listener,
                                   std::move(witness_folder))) {}

NodeLink::~NodeLink() = default;

void NodeLink::on_message(const net::Message& message, Time now) {
  impl_->executor_.set_now(now);
  if (std::optional<Incoming> incoming = impl_->rpc_.on_message(message)) {
    impl_->on_request(*incoming);
  }
}

void NodeLink::on_peer_lost(const net::Peer& peer, Time now) {
  impl_->executor_.set_now(now);
  impl_->membership_.on_peer_lost(peer);
  impl_->rpc_.on_peer_lost(peer);
  impl_->witness_.on_peer_lost(peer);
}

Time NodeLink::step(Time now) { return impl_->executor_.run(now); }

const std::vector<net::Peer>& NodeLink::members() const { return impl_->membership_.members(); }

bool NodeLink::is_in_cluster() const { return impl_->membership_.is_current(); }

bool NodeLink::may_be_listed(const net::Peer& node) const {
  if (impl_->leaving_) return false;
  return !impl_->membership_.is_current() || std::ranges::binary_search(members(), node);
}

void NodeLink::leave() {
  impl_->leaving_ = true;
  for (const Impl::BatchPointer& batch : impl_->batches_) batch->resting.set(true);
  impl_->membership_.leave();
}

void NodeLink::report(const Hash& job, const Stats& stats, const Progress& progress) {
  if (const Impl::RootPointer root = impl_->running(job)) {
    Impl::take_stats(*root, stats);
    // The store must know whether a last snapshot is worth waiting for.
    if (progress.parting_seconds() > 0 && root->progress.parting_seconds() <= 0) root->pause = {};
    root->progress = progress;
    // The listener is called only from step().
    impl_->executor_.after({}, [this, job, root] {
      if (impl_->running(job) != root) return;
      impl_->meter(job, *root);
      impl_->report_if_due(job, *root);
    });
  }
}

std::optional<NodeLink::Refusal> NodeLink::write_result(const Hash& job, std::string_view bytes) {
  const Impl::RootPointer root = impl_->running(job);
  if (!root || !root->result) return std::nullopt;
  if (root->result->stream_bytes() + bytes.size() > kMaxResultBytes)
    return Refusal{Blame::kCluster, fmt::format("{} of {} GiB", kLargeResultMessage, kMaxResultBytes >> 30)};
  try {
    root->result->append(bytes);
  } catch (const Error& error) {
    return Refusal{Blame::kProgram, error.what()};
  }
  return std::nullopt;
}

bool NodeLink::result_has_room(const Hash& job) const {
  const Impl::RootPointer root = impl_->running(job);
  return root && root->result && root->result->has_room();
}

void NodeLink::save(const Hash& job, const Stats& stats, std::string trace) {
  impl_->conclude(job, Outcome::SAVED, {}, stats, std::move(trace));
}

void NodeLink::fail(const Hash& job, Blame blame, std::string_view message, const Stats& stats,
                    std::string trace) {
  const auto kind = blame == Blame::kProgram ? Outcome::PROGRAM_FAILURE : Outcome::CLUSTER_FAILURE;
  impl_->conclude(job, kind, message, stats, std::move(trace));
}

void NodeLink::abandon(const Hash& job, std::string obstacle) {
  if (const Impl::RootPointer root = impl_->running(job)) root->obstacle = std::move(obstacle);
  impl_->abandon(job, Impl::News::kAbandoned);
}

void NodeLink::abandon_crowded(const Hash& job, const Stats& stats, const Progress& progress) {
  report(job, stats, progress);
  impl_->abandon(job, Impl::News::kCrowded);
}

void NodeLink::give_trace(const Hash& job, std::string trace) {
  if (const Impl::RootPointer root = impl_->find(job); root && !root->last_trace)
    impl_->give_trace(*root, std::move(trace));
}

void NodeLink::list_snapshots(const Hash& job, std::function<void(std::vector<SnapshotSlot>)> done) {
  Request request;
  request.mutable_snapshot()->set_job(bytes_of(job));
  request.mutable_snapshot()->set_list(true);
  const Impl::RootPointer root = impl_->running(job);
  if (root) root->source = Impl::Source::kListing;
  impl_->executor_.spawn(impl_->ask_about_snapshots(
      std::move(request), ReplicaCaller::kForever,
      [done = std::move(done), asker = std::weak_ptr(root), wait = share_wait(job)](
          const Reply& reply, const std::string& /*refusal*/) {
        if (const Impl::RootPointer same = asker.lock()) same->source = Impl::Source::kListed;
        std::vector<SnapshotSlot> slots;
        for (const std::string& bytes : reply.data()) {
          if (!slots.emplace_back().ParseFromString(bytes)) slots.pop_back();
        }
        done(std::move(slots));
      }));
}

void NodeLink::resume_result(const Hash& job, const Manifest& output) {
  if (const Impl::RootPointer root = impl_->running(job)) root->result.value().resume(output);
}

void NodeLink::commit_snapshot(const Hash& job, SnapshotSlot slot, std::function<void(std::string)> done) {
  if (const Impl::RootPointer root = impl_->running(job))
    impl_->executor_.spawn(impl_->commit_snapshot(job, root, std::move(slot), std::move(done)));
}

void NodeLink::if_snapshots_are_unused(const Hash& job, std::function<void()> act) {
  impl_->executor_.spawn(impl_->if_snapshots_are_unused(job, std::move(act)));
}

bool NodeLink::saving() const {
  return impl_->deliveries_ > 0 || !impl_->ended_.empty() || !impl_->batches_.empty();
}

bool NodeLink::is_in_batch(const Hash& job) const {
  const Impl::RootPointer root = impl_->running(job);
  return root && !root->batch.expired();
}

bool NodeLink::is_awaited(const Hash& job) const { return impl_->is_awaited(job); }

std::shared_ptr<void> NodeLink::share_wait(const Hash& job) { return impl_->begin_wait(job); }

void NodeLink::read_input(const Hash& job, uint64_t index,
                          std::function<void(std::optional<std::string>)> done) {
  std::optional<SharedInput::Key> key;
  if (const Impl::RootPointer root = impl_->running(job); root && is_row(job))
    key = {root->order.epoch(), submission_of(job), index};
  if (std::optional<std::string> kept = key ? impl_->shared_input_.find(*key) : std::nullopt) {
    impl_->executor_.after(
        {}, [done = std::move(done), kept = std::move(kept)]() mutable { done(std::move(kept)); });
    return;
  }
  Request request;
  request.mutable_get_input()->set_job(bytes_of(job));
  request.mutable_get_input()->set_index(index);
  impl_->executor_.spawn(
      impl_->fetch(job, std::move(request), [this, key, done = std::move(done)](auto data) {
        if (data && key) impl_->shared_input_.keep(*key, data->at(0));
        done(data ? std::optional(std::move(data->at(0))) : std::nullopt);
      }));
}

void NodeLink::read_data(const Hash& job, const DataVersion& data, const std::string& hash,
                         std::function<void(std::optional<std::string>)> done) {
  Request request;
  *request.mutable_data()->mutable_read()->mutable_data() = data;
  request.mutable_data()->mutable_read()->set_hash(hash);
  impl_->executor_.spawn(impl_->fetch(job, std::move(request), [done = std::move(done), hash](auto found) {
    done(found && Hash::of(found->at(0)).view() == hash ? std::optional(std::move(found->at(0)))
                                                        : std::nullopt);
  }));
}

void NodeLink::find_gone_data(const std::vector<Hash>& folders,
                              std::function<void(const std::vector<Hash>&)> done) {
  Request request;
  for (const Hash& folder : folders) request.mutable_find_gone_data()->add_keys(bytes_of(folder));
  impl_->executor_.spawn(impl_->find_gone_data(std::move(request), std::move(done)));
}

void NodeLink::fetch_blocks(const Hash& job, const std::vector<Hash>& hashes,
                            std::function<void(std::optional<std::vector<std::string>>)> done) {
  Request request;
  request.mutable_get_blocks()->set_job(bytes_of(job));
  for (const Hash& hash : hashes) request.mutable_get_blocks()->add_hashes(bytes_of(hash));
  impl_->executor_.spawn(impl_->fetch(job, std::move(request), std::move(done)));
}

}  // namespace lazuli::store
