#include "node/root_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "code/code_place.h"
#include "machine/failure.h"
#include "node/diagnosis.h"
#include "node/profile.h"
#include "node/tally.h"
#include "node/trace.h"
#include "store/encoding.h"
#include "store/row_ids.h"
#include "worker/seam.h"

namespace lazuli::node {
namespace {

// A job that ends sooner is not worth telling other nodes about.
constexpr Duration kLeastSpreadAge = 300us;
// How long the result may wait for the last counters: a part of the run's time, within bounds.
constexpr int kPatienceParts = 50;
constexpr Duration kMinPatience = 200ms;
constexpr Duration kMaxPatience = 2s;
// A change of the roster is told sooner than the next pulse, but changes often come together.
constexpr Duration kNewsInterval = 20ms;
// The queue waits for the first report to learn whether the job makes sparks.
constexpr Duration kFirstPulse = 50ms;
// Until all nodes are invited, pulses come this often in each doubling of the run's age.
constexpr int kWavePulses = 16;
// Each pulse brings the timelines one level up the tree.
constexpr int kPulsesForTrace = 10;
constexpr size_t kMostCauseBytes = 400;
constexpr double kUsualDataBytesPerSecond = 100e6;

wire::Spec make_spec(const store::RootOrder& order, const code::Executable& executable) {
  wire::Spec spec;
  spec.set_job(order.job());
  spec.set_attempt(order.attempt());
  spec.set_is_restart(order.earlier_starts() > 0);
  spec.set_is_frugal(order.is_frugal());
  spec.set_is_in_order(order.is_in_order());
  spec.set_may_crawl(order.is_frugal() || order.waits_for_nodes() > 0);
  spec.set_first_start(order.first_start());
  spec.set_user(order.user());
  *spec.mutable_arguments() = order.arguments();
  *spec.mutable_limits() = order.limits();
  *spec.mutable_files() = order.files();
  *spec.mutable_data() = order.data();
  spec.set_input_bytes(order.input_bytes());
  for (const code::NamedBlock& block : executable.blocks) spec.mutable_blocks()->append(block.hash.view());
  spec.mutable_entry()->set_block(std::string(executable.entry.block.view()));
  spec.mutable_entry()->set_index(executable.entry.index);
  return spec;
}

std::set<net::Peer> full_nodes_of(const store::RootOrder& order) {
  std::set<net::Peer> nodes;
  for (const std::string& node : order.full_nodes()) nodes.insert(net::Peer::from_bytes(node));
  return nodes;
}

std::vector<net::Peer> without(std::vector<net::Peer> members, const std::set<net::Peer>& full_nodes) {
  std::erase_if(members, [&](const net::Peer& node) { return full_nodes.contains(node); });
  return members;
}

// A later run replaces an earlier one wherever that still runs, and may need any node's memory or files. Each
// wave would give a memo table's keys other owners, which would not know what is under way or done.
sched::Roster first_roster(const Context& context, const store::RootOrder& order,
                           const code::Executable& executable, Time now) {
  const bool has_waves =
      order.earlier_starts() == 0 && !order.resumes() && !executable.mentions("Control.Parallel.Memo.");
  if (has_waves) return {context.transport.self(), context.members, context.settings.waves.first_nodes};
  return {context.transport.self(),
          sched::Members(without(Quarantine(order.lessons(), now).admit(context.members.all(), now),
                                 full_nodes_of(order)))};
}

// Sparks can need more memory than the program does, even those that have ended, and so can the attempts of a
// search. Only a run without them shows what the job needs. Returns false if this was one.
bool ask_for_leaner_run(const wire::Spec& spec, wire::Tally& tally) {
  const bool has_sparked = tally.stats().sparks_created() > 0 && !spec.is_frugal();
  const auto searched = tally.stats().more().find("nodes_searching");
  const bool has_searched = searched != tally.stats().more().end() && searched->second > 0;
  if (!has_sparked && (!has_searched || spec.is_in_order())) return false;
  tally.mutable_progress()->set_needs_frugal_run(true);
  tally.mutable_progress()->set_needs_run_in_order(!has_sparked);
  return true;
}

}  // namespace

RootJob::RootJob(const Context& context, RunId run, const store::RootOrder& order,
                 std::shared_ptr<const code::Executable> executable, Time now)
    : Job(context, run, make_spec(order, *executable), first_roster(context, order, *executable, now), now),
      job_(Hash::from_bytes(order.job())),
      shared_executable_(std::move(executable)),
      largest_node_bytes_(order.largest_node_bytes()),
      full_nodes_(full_nodes_of(order)),
      usual_(order.usual()),
      is_excused_(order.is_excused()),
      was_narrow_(order.was_narrow()),
      restart_cause_(order.restart_cause()),
      earlier_cpu_seconds_(order.spent().cpu_seconds()),
      last_pulse_(now),
      pulse_interval_(kFirstPulse),
      lost_workers_(order.rollbacks(), order.earlier_starts()),
      quarantine_(order.lessons(), now),
      next_release_(quarantine_.next_release(now)),
      director_(context, order, mutable_spec(), tree(), gathering()),
      race_(context, run, order, spec(), tree()) {
  context.blocks.open(run, job_, split_hashes(spec().blocks()), 0, {});
  count_members(tree().roster().whole_size() + full_nodes_.size());
}

void RootJob::on_loaded(Time now) {
  if (director_.is_restored()) {
    result_bytes_ = director_.stored_bytes();
    printed_bytes_ = result_bytes_ - director_.repeated_bytes();
    return follow_roster({}, now);
  }
  wire::Order start;
  *start.mutable_start_root() = spec().entry();
  order(start, now);
  // A later attempt replaces the earlier one wherever that still runs.
  if (spec().is_restart()) spread(now);
}

void RootJob::on_cannot_load(const std::string& reason, Time now) {
  obstacle_ = reason;
  on_ending({Ending::Kind::kLost, reason}, now);
}

Time RootJob::serve(Time& now) {
  direct_snapshots(now);
  const bool pulses = tree().state() == JobTree::State::kRunning && (is_running() || tree().has_spread());
  if (pulses && now >= last_pulse_ + pulse_interval_) pulse(now);
  Time next = Job::serve(now);
  next = std::min(next, direct_snapshots(now));
  if (!is_running()) return pulses ? std::min(next, last_pulse_ + pulse_interval_) : next;
  next = std::min(next, look_for_spare(now));
  return std::min(next, last_pulse_ + pulse_interval_);
}

Time RootJob::direct_snapshots(Time now) {
  if (tree().state() != JobTree::State::kRunning || is_over()) return kNever;
  const Time next = std::min({director_.step(now, is_running()), parted_by_, next_release_});
  if (!full_nodes_.empty() && director_.lacks_room()) {
    full_nodes_.clear();
    has_taken_full_nodes_ = true;
    on_members(context().members.all(), now);
    return now;
  }
  if (next_release_ != kNever && (now >= next_release_ || director_.lacks_room())) {
    if (director_.lacks_room()) quarantine_.lift();
    next_release_ = quarantine_.next_release(now);
    on_members(context().members.all(), now);
    return now;
  }
  if (passed_limit_ && (now >= parted_by_ || director_.parting_patience(now) == Duration{})) {
    on_ending({Ending::Kind::kClusterError}, now);
    return now;
  }
  if (director_.should_end()) {
    quarantine_.blame(director_.lost_nodes(), tree().roster().present(), now);
    const std::string reason = director_.reason_to_end();
    if (!reason.empty()) spdlog::warn("job {} ends a run, as {}", job_.hex(), reason);
    on_ending({Ending::Kind::kLost, reason}, now);
    return now;
  }
  if (director_.commits() >= most_commits_) {
    has_worker_died_ = true;
    on_ending({Ending::Kind::kLost, "nodes whose workers had died could join only a new run"}, now);
    return now;
  }
  if (director_.take_wish_for_lull()) {
    wire::Order wish;
    wish.mutable_await_lull();
    order(wish, now);
    return now;
  }
  if (!director_.take_news()) return next;
  if (director_.is_restored() && !tree().has_spread()) {
    tree().spread(now);
    race_.begin(now);
  } else if (director_.has_chosen()) {
    pulse(now);
    if (is_running() && !director_.is_restoring()) return now;
  }
  // Or else its death would count it among the starts from `main`.
  const wire::Tally tally = total(now);
  context().store.report(job_, tally.stats(), tally.progress());
  return now;
}

void RootJob::drain(Time now) {
  Job::drain(now);
  is_handing_over_ = gathering().is_cut_wanted();
  if (is_handing_over_) director_.hand_over();
}

Time RootJob::look_for_spare(Time now) {
  if (looks_for_spare_ || (tree().has_spread() && !has_spread_only_data_) || tree().roster().size() == 1)
    return kNever;
  if (now < tree().start() + kLeastSpreadAge) return tree().start() + kLeastSpreadAge;
  looks_for_spare_ = true;
  wire::Order look;
  look.mutable_look_for_spare();
  order(look, now);
  return now;
}

void RootJob::spread(Time now) {
  if (!is_running() || (tree().has_spread() && !has_spread_only_data_)) return;
  has_spread_only_data_ = false;
  tree().spread(now);
  race_.begin(now);
  pulse_interval_ =
      std::min(pulse_interval_, now - last_pulse_ + std::min(race_.interval(now), pulse_interval_));
  follow_roster({}, now);
}

// The other nodes fetch it while the root does, and as many are invited as that wait pays for. A sweep's
// other rows keep the nodes busy meanwhile.
void RootJob::share_data(uint32_t data, Time now) {
  if (!is_running() || !executable_.may_spark || spec().is_frugal()) return;
  tree().add_read_data(data);
  const store::DataVersion& version = spec().data(static_cast<int>(data));
  if (context().shelf.has(version) || store::is_row(job_) || director_.is_restored() ||
      tree().roster().size() == 1)
    return;
  tree().invite(context().settings.waves.next(
      tree().roster().size(), static_cast<double>(version.size_bytes()) / kUsualDataBytesPerSecond));
  if (!tree().has_spread()) has_spread_only_data_ = true;
  tree().spread(now);
  follow_roster({}, now);
}

void RootJob::sow(uint64_t tree_bytes, Time now) {
  if (!is_running()) return;
  tree().sow(tree_bytes);
  tree().pulse(now);
  follow_roster({}, now);
}

void RootJob::invite_more(const store::Stats& stats, Time now) {
  if (!tree().has_spread() || tree().roster().is_whole()) return;
  const bool lacks_memory =
      store::counter(stats, "spilled_bytes") + store::counter(stats, "tasks_evicted") > 0;
  const double used_seconds = store::counter(stats, "work_seconds") +
                              store::counter(stats, "communicating_seconds") +
                              store::counter(stats, "waiting_for_data_seconds");
  if (tree().invite(lacks_memory ? SIZE_MAX
                                 : context().settings.waves.next(tree().roster().size(), used_seconds))) {
    tree().pulse(now);
    follow_roster({}, now);
  }
  pulse_interval_ = std::min(pulse_interval_, std::max(kNewsInterval, (now - tree().start()) / kWavePulses));
}

void RootJob::pulse(Time now) {
  last_pulse_ = now;
  pulse_interval_ =
      pulses_until_trace_ > 1 ? kNewsInterval : std::min(JobTree::kPulseInterval, race_.interval(now));
  tree().pulse(now);
  count(now);
}

void RootJob::on_counted(Time now) {
  if (!is_running()) return;
  const store::Progress& progress = own_tally().progress();
  forecast_.note(progress.top_sparks(), progress.top_sparks_done(), now);
  const wire::Tally tally = total(now);
  outlook_.note({tally.stats().run_seconds(), tally.stats().cpu_seconds(), tally.progress().weight_waiting(),
                 tally.progress().weight_running(), progress.outermost_sparks()});
  context().store.report(job_, tally.stats(), tally.progress());
  if (has_spread_only_data_ && tally.stats().sparks_created() > 0) spread(now);
  // That would look like a loss from spreading, and a retreat would drop the other nodes' entries.
  if (!director_.is_refilling_memo(tally.stats(), now) && race_.on_counted(own_tally(), tally, now))
    follow_roster({}, now);
  invite_more(tally.stats(), now);
  director_.on_counted(own_tally().stats(), tally.stats(), now);
  const LostWorkers::NewRun due = lost_workers_.note(tally.stats(), tree().roster().size());
  if (most_commits_ == UINT64_MAX && due != LostWorkers::NewRun::kNotYet) {
    most_commits_ = director_.commits() + 1;
    gathering().ask_for_cut();
  } else if (due == LostWorkers::NewRun::kEvenWithout && director_.has_last_cut_failed()) {
    most_commits_ = director_.commits();
  }
  if (pulses_until_trace_ == 0) return;
  if (--pulses_until_trace_ > 0) return;
  tree().set_wants_timelines(false);
  context().store.give_trace(job_, render_trace(tally, executable_));
}

void RootJob::on_trace_wanted() {
  if (pulses_until_trace_ == 0) pulses_until_trace_ = tree().has_spread() ? kPulsesForTrace : 1;
  pulse_interval_ = kNewsInterval;
  tree().set_wants_timelines(true);
}

void RootJob::on_limit(const std::string& message, Time now) {
  if (tree().state() != JobTree::State::kRunning || passed_limit_) return;
  passed_limit_ = message;
  parted_by_ = now + director_.parting_patience(now);
  if (parted_by_ == now) return on_ending({Ending::Kind::kClusterError}, now);
  director_.part();
}

void RootJob::on_notice(wire::Notice& notice, Time now) {
  if (notice.has_has_spare()) return spread(now);
  if (notice.has_wants_file()) {
    Job::on_notice(notice, now);
    return share_data(notice.wants_file().data(), now);
  }
  if (notice.has_kept_tree_bytes()) return sow(notice.kept_tree_bytes(), now);
  if (notice.has_lull()) return director_.on_lull();
  if (!notice.has_output()) return Job::on_notice(notice, now);
  if (!is_running()) return;
  untaken_bytes_ += notice.output().size();
  if (untaken_bytes_ > worker::most_untaken_bytes(context().settings.memory_limit_bytes))
    throw Error("it went on printing");
  write_output(notice.output(), printed_bytes_ += notice.output().size(), now);
  if (context().store.result_has_room(job_)) on_result_room(now);
}

void RootJob::on_copy_news(const net::Peer& from, const wire::CopyNews& news, Time now) {
  if (!is_running() || !race_.on_news(from, news, now)) return;
  write_output(news.output(), news.printed_bytes(), now);
  if (news.has_outcome() && is_running()) {
    const bool is_error = news.outcome().has_error();
    return on_ending(
        {is_error ? Ending::Kind::kProgramError : Ending::Kind::kFinished, news.outcome().error()}, now);
  }
  if (context().store.result_has_room(job_)) on_result_room(now);
}

void RootJob::write_output(std::string_view output, uint64_t end, Time now) {
  if (end <= result_bytes_) return;
  const uint64_t new_bytes = end - std::exchange(result_bytes_, end);
  const auto refusal = context().store.write_result(job_, output.substr(output.size() - new_bytes));
  if (!refusal) return;
  if (refusal->blame == store::Blame::kCluster) passed_limit_ = refusal->message;
  on_ending({Ending::Kind::kProgramError, refusal->message}, now);
}

void RootJob::on_result_room(Time now) {
  race_.take_output();
  if (untaken_bytes_ < worker::kOutputWindowBytes / 2) return;
  wire::Order taken;
  taken.set_output_taken_bytes(std::exchange(untaken_bytes_, 0));
  order(taken, now);
}

void RootJob::on_members(std::span<const net::Peer> members, Time now) {
  count_members(members.size());
  tree().update_roster(without(quarantine_.admit(members, now), full_nodes_));
  pulse_interval_ = kNewsInterval;
  follow_roster({}, now);
}

void RootJob::on_node_freed(const net::Peer& node, Time now) {
  if (full_nodes_.erase(node) > 0) on_members(context().members.all(), now);
}

void RootJob::cancel(Time now) {
  if (tree().state() == JobTree::State::kRunning) end_run(now);
  ending_.reset();
}

// A job that finishes during its last snapshot is saved.
void RootJob::on_ending(const Ending& ending, Time now) {
  ending_ = passed_limit_ && ending.kind != Ending::Kind::kFinished
                ? Ending{Ending::Kind::kClusterError, *passed_limit_}
                : ending;
  end_run(now);
}

void RootJob::on_death(const Death& death, Time now) {
  has_worker_died_ = true;
  was_refused_memory_ = death.kind == Death::Kind::kRefusedMemory;
  // What other jobs have taken of the node comes back in time.
  if (death.kind == Death::Kind::kUnborn && context().blocks.open_runs() == 1)
    obstacle_ = "its worker " + death.cause;
  if (death.kind == Death::Kind::kCrashed ||
      (death.kind == Death::Kind::kStarved && !is_crowded_by_other_programs(/*most_age=*/{}))) {
    store::Crash crash;
    crash.set_job(spec().job());
    crash.set_incarnation(absl::Uint128Low64(run_id()));
    crash.set_cause(death.cause);
    context().on_crash(crash);
  }
  on_ending({Ending::Kind::kLost, fmt::format("its worker on {} {}", context().settings.name, death.cause)},
            now);
}

void RootJob::end_run(Time now) {
  tree().end(std::clamp((now - tree().start()) / kPatienceParts, kMinPatience, kMaxPatience), now);
  stop_worker(now);
}

void RootJob::on_tree_ended(Time now) {
  Job::on_tree_ended(now);
  if (ending_ && ending_->kind == Ending::Kind::kOutOfMemory) quarantine_.lift();
  const bool is_hindered =
      ending_ && ending_->kind == Ending::Kind::kOutOfMemory && director_.excuse_want_of_room(now);
  wire::Tally tally = total(now);
  if (!ending_) return context().store.give_trace(job_, render_trace(tally, executable_));
  store::Stats& stats = *tally.mutable_stats();
  // The counters are only this run's, which may have been the job's last moments.
  if (2 * (now - tree().start()) >= director_.saved_work()) {
    for (std::string& note :
         explain_speedup(tally, own_tally().stats(), tree().roster().peers().size(), executable_))
      stats.add_notes(std::move(note));
  }
  tally.mutable_progress()->set_loss(
      code::name_places(ending_->message, executable_).substr(0, kMostCauseBytes));
  store::NodeLink& store = context().store;
  const bool is_for_memory = ending_->kind == Ending::Kind::kOutOfMemory;
  if (is_for_memory ? reprieve(tally, is_hindered) : blame_recovery(tally, is_hindered)) return;
  switch (ending_->kind) {
    case Ending::Kind::kFinished:
      return store.save(job_, stats, render_trace(tally, executable_));
    case Ending::Kind::kProgramError:
      return store.fail(job_, store::Blame::kProgram, ending_->message, stats,
                        render_trace(tally, executable_));
    case Ending::Kind::kClusterError:
    case Ending::Kind::kOutOfMemory:
      return store.fail(job_, store::Blame::kCluster, code::name_places(ending_->message, executable_), stats,
                        render_trace(tally, executable_));
    case Ending::Kind::kLost:
      store.report(job_, stats, tally.progress());
      return store.abandon(job_, obstacle_);
  }
}

// A job fails for the cluster's reasons only in a run from `main`. So it does for a cycle of waits, which the
// joining of parts could have closed.
bool RootJob::is_troubled(const store::Stats& stats) const {
  if (!director_.is_restored() || passed_limit_ || director_.should_end()) return false;
  switch (ending_.value().kind) {
    case Ending::Kind::kFinished:
      return false;
    case Ending::Kind::kProgramError:
      return ending_->message == machine::kLoopMessage;
    case Ending::Kind::kLost:
      return obstacle_.empty() && !has_worker_died_ && store::counter(stats, "peers_lost") == 0;
    case Ending::Kind::kClusterError:
    case Ending::Kind::kOutOfMemory:
      break;
  }
  return true;
}

bool RootJob::is_smaller_than(uint64_t node_bytes) {
  return context().settings.memory_limit_bytes <
         store::uncrowded_bytes(store::nearly(node_bytes), spec().limits().memory_bytes());
}

// The one place that decides whether "out of memory" is stored. docs/memory.md has the same rows.
bool RootJob::reprieve(wire::Tally& tally, bool is_hindered) {
  store::Progress& progress = *tally.mutable_progress();
  const store::Stats& stats = tally.stats();
  const auto queue = [&](bool awaits_nodes) {
    progress.set_awaits_nodes(awaits_nodes);
    context().store.abandon_crowded(job_, stats, progress);
    return true;
  };
  const auto await_every_node = [&] {
    progress.set_loss("it ran out of memory without the nodes that older jobs had filled");
    progress.set_needs_every_node(true);
    return queue(/*awaits_nodes=*/true);
  };
  progress.set_crowded_bytes(crowded_bytes(tally));
  // Its snapshot needs the full nodes, so room on the others would not do.
  if (progress.crowded_bytes() > 0 && has_taken_full_nodes_) return await_every_node();
  if (progress.crowded_bytes() > 0) {
    progress.set_loss(fmt::format("older jobs, other programs or a small node left it only {} MB",
                                  progress.crowded_bytes() / 1'000'000));
    return queue(/*awaits_nodes=*/false);
  }
  if (store::counter(stats, "disks_damaged") > 0) {
    progress.set_loss("a node's disk damaged what it had spilled");
    return start_again(tally);
  }
  if (store::counter(stats, "disks_full") > 0) {
    progress.set_loss("a node's disk was full, or could not be written");
    return queue(/*awaits_nodes=*/true);
  }
  // Its snapshot is not to blame.
  if (store::counter(stats, "unanswered_deposits") > 0 && director_.is_restored()) {
    progress.set_loss("it ran out of memory while nodes were away");
    return queue(/*awaits_nodes=*/true);
  }
  // A job that has neither sparked nor searched is not spread to get round a limit of its own.
  const uint64_t own_bytes = spec().limits().memory_bytes();
  const bool uses_peers =
      spec().is_frugal() || own_bytes == 0 || own_bytes > context().settings.memory_limit_bytes;
  const bool lacks_full_nodes = uses_peers && !was_narrow_ && !full_nodes_.empty();
  // Nor is its snapshot to blame if this run has left out nodes that the snapshot may need.
  if (lacks_full_nodes && director_.is_restored()) return await_every_node();
  if (blame_recovery(tally, is_hindered)) return true;
  if (ask_for_leaner_run(spec(), tally)) {
    progress.set_is_excused(has_lacked_nodes(stats) || ending_.value().was_crawling);
    progress.set_was_narrow(!tree().has_spread());
    return start_again(tally);
  }
  if (lacks_full_nodes) return await_every_node();
  const bool lacks_nodes = (uses_peers && has_lacked_nodes(stats)) || is_smaller_than(usual_.node_bytes());
  if (lacks_nodes) progress.set_loss("it ran out of memory while nodes were away");
  return (lacks_nodes || is_excused_ || ending_.value().was_crawling) && queue(/*awaits_nodes=*/true);
}

// It might have had more beside fewer jobs or other programs, or with its root on a larger node.
uint64_t RootJob::crowded_bytes(const wire::Tally& tally) {
  // A job that had no work for other nodes may use what they have free, but does not wait for their jobs.
  if (const uint64_t bytes = (was_narrow_ ? own_tally() : tally).progress().crowded_bytes()) return bytes;
  if (const uint64_t bytes = room_beside_other_programs(tally)) return bytes;
  return is_smaller_than(largest_node_bytes_) ? context().settings.memory_limit_bytes : 0;
}

bool RootJob::blame_recovery(wire::Tally& tally, bool is_hindered) {
  const Ending& ending = ending_.value();
  if (is_troubled(tally.stats())) {
    const bool is_doubt_borne_out = ending.kind == Ending::Kind::kLost && director_.is_in_doubt();
    const uint32_t troubles = ending.message == machine::kLoopMessage ? policy::kTroublesOfLoop
                              : is_doubt_borne_out                    ? policy::kTroublesOfLack
                                                                      : 1;
    if (!is_hindered) tally.mutable_progress()->set_troubles(troubles);
    return start_again(tally);
  }
  // A repair can need more memory than the program does, as when it makes a stream again.
  const bool is_clusters =
      ending.kind == Ending::Kind::kClusterError || ending.kind == Ending::Kind::kOutOfMemory;
  return is_clusters && !passed_limit_ && tally.stats().repairs() > 0 && start_again(tally);
}

bool RootJob::start_again(const wire::Tally& tally) {
  context().store.report(job_, tally.stats(), tally.progress());
  context().store.abandon(job_);
  return true;
}

void RootJob::count_members(size_t members) {
  usual_.set_nodes(std::max<uint64_t>(usual_.nodes(), members));
  has_lacked_members_ = has_lacked_members_ || store::lacks_nodes(members, usual_.nodes());
}

bool RootJob::has_lacked_nodes(const store::Stats& stats) const {
  return has_lacked_members_ || (tree().has_spread() && !tree().roster().is_whole()) ||
         store::counter(stats, "unanswered_deposits") > 0;
}

void RootJob::explain_losses(store::Stats& stats) const {
  std::string& log = *stats.mutable_log();
  if (!restart_cause_.empty())
    log.insert(
        0, fmt::format("lazuli: the job has {}, because {}\n",
                       director_.has_source() ? "gone back to a snapshot" : "started again", restart_cause_));
  if (director_.has_lost_inheritance())
    log.insert(0,
               "lazuli: the job can use none of the snapshots that it was to resume, and starts from main\n");
  if (store::counter(stats, "disks_outgrown") > 0)
    log += "lazuli: the job needs more than a node's disk usually has free, so it may spill less there\n";
  if (stats.repairs() > 0 && store::counter(stats, "peers_lost") > 0)
    log += "lazuli: a node or a link was lost, so some of the job's work was done again\n";
}

wire::Tally RootJob::total(Time now) {
  wire::Tally tally = own_tally();
  add_to(tally, tree().below());
  for (std::string& note : *tally.mutable_stats()->mutable_notes())
    note = code::name_places(note, executable_);
  tally.mutable_stats()->set_run_seconds(seconds(now - tree().start()));
  tally.mutable_progress()->set_result_bytes(result_bytes_);
  race_.describe(tally);
  name_profile(tally, executable_);
  if (earlier_cpu_seconds_ > 0)
    (*tally.mutable_stats()->mutable_more())["earlier_cpu_seconds"] = earlier_cpu_seconds_;
  // A search makes new sparks in every turn.
  if (const std::optional<Duration> left = forecast_.time_left(now); left && !tally.stats().has_search())
    tally.mutable_progress()->set_top_sparks_seconds_left(seconds(*left));
  if (const auto estimate = outlook_.estimate(director_.has_source());
      estimate && !tally.stats().has_search()) {
    tally.mutable_progress()->set_share_done(estimate->share_done);
    tally.mutable_progress()->set_seconds_left(estimate->seconds_left);
  }
  explain_losses(*tally.mutable_stats());
  director_.describe(*tally.mutable_stats(), *tally.mutable_progress(), now);
  quarantine_.describe(*tally.mutable_progress()->mutable_lessons(), now);
  if (was_refused_memory_) tally.mutable_progress()->set_is_root_slow(true);
  return tally;
}

}  // namespace lazuli::node
