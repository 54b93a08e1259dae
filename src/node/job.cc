#include "node/job.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "code/loader.h"
#include "node/crash_record.h"
#include "node/tally.h"

namespace lazuli::node {
namespace {

constexpr Duration kBoardNewsInterval = 2ms;
constexpr Duration kLongestWaitForEnd = 5s;
// For all the timelines of a job together, and for one.
constexpr size_t kTimelineIntervals = 8192;
constexpr size_t kMaxTimelineIntervals = 512;

size_t timeline_intervals(size_t threads) {
  return std::min(kTimelineIntervals / std::min(threads, kMaxTimelines), kMaxTimelineIntervals);
}

}  // namespace

std::unique_ptr<Job> Job::join(const Context& context, RunId run, const net::Peer& parent,
                               const wire::Pulse& pulse, sched::Roster roster, Time now) {
  auto job =
      std::make_unique<Job>(context, run, pulse.spec(), std::move(roster), now - Duration(pulse.age_ns()));
  const JobTree& tree = job->tree_;
  if (tree.is_root()) throw Error("malformed roster: its root is another node");
  job->first_parent_ = parent;
  // Its ancestors are sure to know of the run, and name their children once they have served enough.
  std::deque<net::Peer> sources{parent};
  for (size_t place = tree.place(); place > 0;) {
    place = tree.roster().parent(place);
    sources.push_back(tree.roster().at(place));
  }
  const size_t depth = sources.size() - 1;
  context.blocks.open(run, Hash::from_bytes(pulse.spec().job()), split_hashes(pulse.spec().blocks()), depth,
                      std::move(sources));
  return job;
}

Job::Job(const Context& context, RunId run, wire::Spec spec, sched::Roster roster, Time start)
    : context_(context),
      run_(run),
      spec_(std::move(spec)),
      tree_(context.transport, run, spec_, std::move(roster), start),
      root_of_(tree_.is_root() ? std::optional(Hash::from_bytes(spec_.job())) : std::nullopt),
      timeline_(start, timeline_intervals(tree_.roster().size() * context.settings.evaluators),
                context.settings.evaluators),
      kept_(context.kept.open(Hash::of(spec_.job() + spec_.blocks())), tree_, spec_.is_restart(),
            std::bind_front(&Job::send_kept_work, this)),
      root_work_(context.kept.open(Hash::of(spec_.job() + spec_.blocks() + "root")), tree_,
                 spec_.is_restart(), std::bind_front(&Job::send_root_work, this)),
      last_tally_(context.clock.read(start)),
      processor_time_at_last_tally_(context.clock.process_time()),
      node_busy_at_last_tally_(context.rota.busy()) {
  context.rota.add(run, spec_.user(), root_of_);
}

Job::~Job() {
  if (evaluation_) evaluation_->close();
  context_.rota.remove(run_);
  evaluation_.reset();
  stopped_.reset();
  // Or else the C library would keep what the job's tables have freed.
  malloc_trim(0);
  context_.blocks.close(run_);
}

void Job::on_control(const net::Peer& from, wire::Control control, Time now) {
  switch (control.body_case()) {
    case wire::Control::kPulse:
      if (tree_.on_pulse(from, control.pulse(), now)) tree_.report(own_tally());
      if (tree_.state() != JobTree::State::kRunning) stop_evaluation();
      return follow_roster({});
    case wire::Control::kReport:
      return tree_.on_report(from, std::move(*control.mutable_report()), now);
    case wire::Control::kKeptWork:
      return kept_.on_records(control.kept_work(), now);
    case wire::Control::kRootWork:
      return root_work_.on_message(from, control.root_work());
    case wire::Control::kBoardNews:
      if (evaluation_) evaluation_->board().hear(control.board_news());
      return;
    case wire::Control::kGone:
      tree_.on_gone(from);
      return forget(from, now);
    case wire::Control::kAbort:
      if (!tree_.is_root() || !evaluation_) return;
      crowded_bytes_ = control.abort().crowded_bytes();
      return on_ending(
          {control.abort().is_out_of_memory() ? Ending::Kind::kOutOfMemory : Ending::Kind::kClusterError,
           control.abort().reason(), control.abort().was_crawling()},
          now);
    case wire::Control::BODY_NOT_SET:
      throw Error("empty message about a job");
  }
}

void Job::on_message(net::Message message, Time now) {
  const CrashRecord::Blame blame(root_of_);
  if (evaluation_ && !evaluation_->ending()) return evaluation_->on_message(message, now);
  // Once the run is ending, the sender hears of that. Until then it gets an answer, or is told by leave().
  if (tree_.state() != JobTree::State::kRunning) return;
  if (const net::Peer from = message.from; !early_.keep(std::move(message))) send_gone(from);
}

void Job::on_peer_lost(const net::Peer& peer, Time now) {
  ++(*tally_.mutable_stats()->mutable_more())["peers_lost"];
  forget(peer, now);
}

void Job::forget(const net::Peer& peer, Time now) {
  kept_.on_peer_lost(peer);
  root_work_.on_peer_lost(peer);
  tree_.on_peer_lost(peer, now);
  if (evaluation_) evaluation_->on_peer_lost(peer, now);
}

Time Job::serve(Time& now) {
  const CrashRecord::Blame blame(root_of_);
  if (is_over_) return kNever;
  if (is_loading_) load(now);
  Time next = evaluation_ ? evaluation_->serve(now) : kNever;
  if (evaluation_) on_served();
  if (evaluation_ && evaluation_->ending()) on_ending(*evaluation_->ending(), now);
  if (now >= leaves_at_ && !is_over_ && tree_.state() == JobTree::State::kRunning) leave();
  if (is_over_) return kNever;
  if (tree_.state() == JobTree::State::kRunning)
    next = std::min({next, leaves_at_, kept_.step(now), root_work_.step(now), spread_board_news(now)});
  if (tree_.take_silence(now)) tree_.report(own_tally());
  next = std::min(next, tree_.step(now, context_.store.may_be_listed(tree_.roster().root())));
  if (tree_.state() == JobTree::State::kEnded) on_tree_ended(now);
  return next;
}

// Each node passes on what is new to it, so news floods the job's tree.
Time Job::spread_board_news(Time now) {
  if (!evaluation_ || !evaluation_->board().has_news()) return kNever;
  if (now < next_board_news_) return next_board_news_;
  next_board_news_ = now + kBoardNewsInterval;
  wire::Control control;
  control.set_board_news(evaluation_->board().take_news());
  for (const net::Peer& peer : tree_.relatives()) send(peer, control);
  return kNever;
}

void Job::load(Time now) {
  const BlockExchange::State state = context_.blocks.state(run_);
  if (state == BlockExchange::State::kFetching) return;
  try {
    if (state == BlockExchange::State::kUnavailable) throw Error("{}", context_.blocks.obstacle(run_));
    is_loading_ = false;
    auto& more = *tally_.mutable_stats()->mutable_more();
    more["nodes_with_code"] = 1;
    more["code_requests_to_store"] = static_cast<double>(context_.blocks.counters(run_).store_requests);
    more["max_seconds_to_code"] = seconds(context_.clock.read(now) - tree_.start());
    evaluation_ = std::make_unique<Evaluation>(context_, run_, spec_, tree_.roster().root(), timeline_,
                                               kept_.work(), root_work_.work(), now);
    if (is_draining_) drain();
    on_loaded();
    context_.rota.open(run_, *evaluation_);
    for (net::Message& message : early_.take()) on_message(std::move(message), now);
  } catch (const Error& error) {
    const bool lacks_room = state == BlockExchange::State::kMapped && code::Loader::instance().is_full();
    const std::string reason = lacks_room ? "the node has no room for more code" : error.what();
    spdlog::warn("cannot take part in job {}: {}", Hash::from_bytes(spec_.job()).hex(), reason);
    on_cannot_load(reason, now);
  }
}

void Job::send_kept_work(const net::Peer& to, std::string_view records) {
  wire::Control control;
  control.set_kept_work(records.data(), records.size());
  send(to, control, net::Priority::kBulk);
}

void Job::send_root_work(const net::Peer& to, const wire::RootWork& message) {
  wire::Control control;
  *control.mutable_root_work() = message;
  send(to, control, net::Priority::kBulk);
}

void Job::on_loaded() { follow_roster(first_parent_); }

void Job::stop_evaluation() {
  is_loading_ = false;
  if (!evaluation_) return;
  own_tally();
  evaluation_->close();
  stopped_ = std::move(evaluation_);
  if (tree_.state() == JobTree::State::kRunning) return;
  has_ended_everywhere_ = true;
}

void Job::follow_roster(const std::optional<net::Peer>& first_victim) {
  const sched::Roster& roster = tree_.roster();
  if (!evaluation_ || !tree_.has_spread() || roster.version() == roster_version_) return;
  roster_version_ = roster.version();
  evaluation_->set_roster(roster, first_victim);
}

void Job::on_ending(const Ending& ending, Time now) {
  wire::Control control;
  control.mutable_abort()->set_reason(ending.message);
  control.mutable_abort()->set_crowded_bytes(crowded_bytes_);
  ran_short_at_bytes_ = crowded_bytes_;
  control.mutable_abort()->set_is_out_of_memory(ending.kind == Ending::Kind::kOutOfMemory);
  control.mutable_abort()->set_was_crawling(ending.was_crawling);
  send(tree_.roster().root(), control);
  stop_evaluation();
  leaves_at_ = now + kLongestWaitForEnd;
}

void Job::break_off(const std::exception& error, Time now) {
  const std::string message = fmt::format("internal error on {}: {}", context_.settings.name, error.what());
  spdlog::error("job {}: {}", Hash::from_bytes(spec_.job()).hex(), message);
  on_ending({Ending::Kind::kClusterError, message}, now);
}

void Job::on_tree_ended(Time /*now*/) {
  if (is_loading_ || evaluation_) return leave();
  tree_.report(own_tally());
  has_ended_everywhere_ = true;
  is_over_ = true;
}

// `main` may meet the failure of an ended task long after the crowd has gone, so the run stays crowded.
// Likewise if the crowd has kept another node's data out.
void Job::note_neighbours(size_t crowded_bytes, MachineUse::Shortage shortage) {
  const uint64_t shortages =
      evaluation_ ? evaluation_->evictions() + evaluation_->global_heap().counters().short_offers
                  : shortages_seen_;
  if (std::exchange(shortages_seen_, shortages) != shortages) {
    ran_short_at_bytes_ = crowded_bytes_;
    machine_use_.on_ran_short();
  }
  crowded_bytes_ = std::max(crowded_bytes, ran_short_at_bytes_);
  machine_use_.note(used_bytes(), shortage);
}

void Job::drain() {
  is_draining_ = true;
  if (evaluation_) evaluation_->drain();
}

bool Job::is_idle() const {
  if (!evaluation_) return !tree_.is_root();
  return evaluation_->is_idle();
}

void Job::send_gone(const net::Peer& to) {
  wire::Control control;
  control.mutable_gone();
  send(to, control);
}

void Job::leave() {
  for (const net::Peer& peer : early_.senders()) send_gone(peer);
  if (const Evaluation* last = leaves_at_ == kNever ? evaluation_.get() : stopped_.get()) {
    for (const net::Peer& peer : last->contacts()) send_gone(peer);
  }
  for (const net::Peer& peer : tree_.relatives()) send_gone(peer);
  stop_evaluation();
  has_ended_everywhere_ = false;
  is_over_ = true;
}

const wire::Tally& Job::own_tally() {
  const BlockExchange::Counters& code = context_.blocks.counters(run_);
  store::Stats& stats = *tally_.mutable_stats();
  stats.set_code_bytes_sent(code.bytes_sent);
  stats.set_max_block_sends(code.max_block_sends);
  if (!evaluation_) return tally_;

  evaluation_->count(tally_);
  const Timeline::Totals totals = timeline_.totals();
  const Duration evaluated = totals[Activity::kEvaluating] + totals[Activity::kCollecting];
  const Duration lately = evaluated - std::exchange(evaluated_at_last_tally_, evaluated);
  // On a crowded machine, a slice takes longer than the processor spends on it.
  const Duration processor_time = context_.clock.process_time();
  const Duration had = processor_time - std::exchange(processor_time_at_last_tally_, processor_time);
  const Duration busy = context_.rota.busy();
  const Duration wanted = std::max(busy - std::exchange(node_busy_at_last_tally_, busy), lately);
  stats.set_cpu_seconds(stats.cpu_seconds() +
                        seconds(lately) * (had < wanted ? seconds(had) / seconds(wanted) : 1));
  stats.set_nodes_used(totals[Activity::kEvaluating] > Duration{} ? 1 : 0);
  auto& more = *stats.mutable_more();
  // Threads spend much of a collection waiting for each other, so the speedup counts it once.
  const double collecting_seconds = seconds(totals[Activity::kCollecting]);
  const double waste_seconds = std::max(collecting_seconds - more["max_collection_seconds"], 0.0);
  more["work_seconds"] =
      evaluated == Duration{} ? 0 : stats.cpu_seconds() * (1 - waste_seconds / seconds(evaluated));
  more["threads"] = static_cast<double>(context_.settings.evaluators);
  more["threads_used"] = static_cast<double>(timeline_.evaluators_used());
  more["collecting_seconds"] = collecting_seconds;
  more["communicating_seconds"] = seconds(totals[Activity::kCommunicating]);
  more["waiting_for_data_seconds"] = seconds(totals[Activity::kWaitingForData]);
  more["waiting_for_turn_seconds"] = seconds(totals[Activity::kWaitingForTurn]);
  tally_.mutable_progress()->set_nodes_working(lately > Duration{} ? 1 : 0);
  // A crowd on another node excuses a run only if something of the run was ended there.
  tally_.mutable_progress()->set_crowded_bytes(tree_.is_root() ? crowded_bytes_ : ran_short_at_bytes_);
  tally_.mutable_progress()->set_waits_for_store(context_.store.is_awaited(Hash::from_bytes(spec_.job())));
  machine_use_.count(context_.settings.machine_id, tally_);
  note_turns(lately);
  tally_.clear_timelines();
  if (stats.nodes_used() > 0 && (tree_.wants_timelines() || tree_.state() != JobTree::State::kRunning))
    timeline_.encode(context_.settings.name, tally_);
  return tally_;
}

// Other users' turns slow the user's jobs alike, so the part that is lost is one of what those turns leave.
void Job::note_turns(Duration evaluated) {
  const Time now = context_.clock.read(last_tally_);
  if (now <= last_tally_) return;
  const double span = seconds(now - std::exchange(last_tally_, now));
  const Rota::Turns turns = context_.rota.take_turns(run_);
  const double own = seconds(turns.of_own_user);
  const double others = seconds(turns.of_other_users);
  const double demand = std::min(1.0, (seconds(evaluated) + own + others) / span);
  tally_.mutable_progress()->set_demand(demand);
  tally_.mutable_progress()->set_lost_to_own_jobs(own > 0 ? demand * own / std::max(own, span - others) : 0);
}

void Job::send(const net::Peer& to, const wire::Control& control, net::Priority priority) {
  send_in_run(context_.transport, to, net::Channel::kJobs, run_, control.SerializeAsString(), priority);
}

}  // namespace lazuli::node
