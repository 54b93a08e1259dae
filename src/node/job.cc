#include "node/job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "node/tally.h"
#include "store/limits.h"
#include "store/row_ids.h"
#include "worker/seam.h"

namespace lazuli::node {
namespace {

constexpr Duration kLongestWaitForEnd = 5s;
// A younger run has little to lose.
constexpr Duration kLeastAgeToHandOver = 100ms;
// The worker hears of a change in its room once it is this part of the whole.
constexpr size_t kRoomNewsParts = 256;
constexpr Duration kRoomInterval = 20ms;
constexpr Duration kLongestAppeal = 10s;
constexpr Duration kLongestWaitForCounters = 2s;

// A run keeps to its limit by itself, but needs room for garbage, copies, nurseries and snapshots besides.
// One that holds more than this has gone wrong.
size_t most_resident_bytes(const Settings& settings) {
  constexpr size_t kResidentPerLimit = 4;
  constexpr size_t kFixedBytes = size_t{256} << 20;
  constexpr size_t kEvaluatorBytes = size_t{16} << 20;
  return kResidentPerLimit * settings.memory_limit_bytes + kFixedBytes +
         settings.evaluators * kEvaluatorBytes;
}

// Only the rows of one sweep may share a worker's process.
std::string kin_of(const wire::Spec& spec) {
  return std::string(store::submission_of(Hash::from_bytes(spec.job())).view()) + spec.blocks();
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
      last_tally_(context.clock.read(start)) {
  const Hash id = Hash::from_bytes(spec_.job());
  context.cores.add(run, spec_.user(), spec_.limits().priority(), store::is_row(id) ? id.prefix() : 0);
}

Job::~Job() {
  context_.cores.remove(run_);
  context_.blocks.close(run_);
}

void Job::on_control(const net::Peer& from, wire::Control control, Time now) {
  switch (control.body_case()) {
    case wire::Control::kPulse:
      if (tree_.on_pulse(from, control.pulse(), now)) count(now);
      if (tree_.state() != JobTree::State::kRunning) {
        stop_worker(now);
      } else if (!is_draining_) {
        for (const uint32_t data : tree_.read_data()) files_.expect(data, now);
      }
      return follow_roster({}, now);
    case wire::Control::kReport:
      return tree_.on_report(from, std::move(*control.mutable_report()), now);
    case wire::Control::kBoardNews: {
      wire::Order news;
      news.set_board_news(control.board_news());
      return order(news, now);
    }
    case wire::Control::kSnapshot:
      return gathering_.on_message(from, std::move(*control.mutable_snapshot()));
    case wire::Control::kCopyNews:
      return on_copy_news(from, control.copy_news(), now);
    case wire::Control::kCopyTakenBytes:
      if (copy_) copy_->on_taken(control.copy_taken_bytes(), now);
      return;
    case wire::Control::kWantsChunk:
      return data_relay_.on_want(from, control.wants_chunk());
    case wire::Control::kChunk:
      return data_relay_.on_chunk(control.chunk());
    case wire::Control::kGone:
      tree_.on_gone(from);
      return forget(from, /*has_left=*/true, now);
    case wire::Control::kAbort:
      if (!tree_.is_root() || !is_running()) return;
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
  if (is_running() && gathering_.loading().has_begun()) {
    relay_.on_delivered(message);
    return worker_->deliver(std::move(message), now);
  }
  // Once the run is ending, the sender hears of that. Until then it gets an answer, or is told by leave().
  if (tree_.state() != JobTree::State::kRunning) return;
  if (const net::Peer from = message.from; !early_.keep(std::move(message))) send_gone(from);
}

void Job::on_peer_lost(const net::Peer& peer, Time now) {
  if (tree_.roster().place_of(peer) && lost_peers_.insert(peer).second) ++own_counters_["peers_lost"];
  forget(peer, /*has_left=*/false, now);
}

void Job::forget(const net::Peer& peer, bool has_left, Time now) {
  gathering_.tell_if_child(peer, has_left);
  tree_.on_peer_lost(peer, now);
  gathering_.on_peer_lost(peer);
  data_relay_.on_peer_lost(peer);
  tell_loss(peer, now);
}

void Job::tell_loss(const net::Peer& peer, Time now) {
  wire::Order loss;
  loss.set_peer_lost(peer.bytes());
  order(loss, now);
}

Time Job::serve(Time& now) {
  if (is_over_) return kNever;
  if (phase_ == Phase::kLoading) load(now);
  Time next = serve_worker(now);
  next = std::min({next, serve_copy(now), data_relay_.step(now)});
  if (now >= leaves_at_ && !is_over_ && tree_.state() == JobTree::State::kRunning) leave(now);
  if (is_over_) return kNever;
  if (tree_.state() == JobTree::State::kRunning) next = std::min(next, leaves_at_);
  if (tree_.take_silence(now)) tree_.report(own_tally());
  next = std::min(next, tree_.step(now, context_.store.may_be_listed(tree_.roster().root())));
  if (tree_.state() == JobTree::State::kEnded && phase_ != Phase::kStopping) on_tree_ended(now);
  return next;
}

Time Job::serve_worker(Time& now) {
  if (!worker_ && tree_.state() == JobTree::State::kRunning) gathering_.step(now);
  if (!worker_) return kNever;
  for (const wire::Order& input : input_.take_orders()) order(input, now);
  if (is_running()) files_.serve(*worker_, now);
  if (is_running() && now >= next_room_) follow_room(now);
  Time next = kNever;
  do {
    has_new_orders_ = false;
    next = worker_->serve(now);
    hear_worker(now);
    next = std::min(next, answer_appeal(now));
    if (tree_.state() == JobTree::State::kRunning) gathering_.step(now);
    if (!is_running() || !gathering_.loading().has_begun()) continue;
    for (net::Message& message : early_.take()) {
      on_message(std::move(message), now);
      has_new_orders_ = true;
    }
  } while (worker_ && has_new_orders_);
  if (now >= stopped_by_) dismiss_worker();
  if (!worker_) return kNever;
  return std::min({next, stopped_by_, used_bytes() >= kSmallJobBytes ? next_room_ : kNever});
}

void Job::hear_worker(Time now) {
  std::optional<Death> death = worker_->death();
  try {
    while (std::optional<wire::Notice> notice = worker_ ? worker_->take_notice() : std::nullopt)
      on_notice(*notice, now);
  } catch (const Error& error) {
    death = {Death::Kind::kCrashed, fmt::format("broke the rules of its node: {}", error.what())};
  }
  for (const net::Peer& peer : relay_.take_losses()) tell_loss(peer, now);
  if (!death) return;
  if (is_running()) {
    spdlog::warn("the worker of job {} {}", Hash::from_bytes(spec_.job()).hex(), death->cause);
    append_to_log(fmt::format("the job's worker on {} {}, so its work is done again", context_.settings.name,
                              death->cause));
    on_death(*death, now);
  }
  dismiss_worker();
}

void Job::on_death(const Death& /*death*/, Time now) {
  own_counters_["workers_lost"] = 1;
  tree_.report(own_tally());
  leave(now);
}

void Job::dismiss_worker() {
  context_.cores.set_worker(run_, nullptr);
  worker_.reset();
  phase_ = Phase::kStopped;
}

void Job::order(const wire::Order& order, Time now) {
  if (!is_running()) return;
  has_new_orders_ = true;
  worker_->order(order, now);
}

void Job::on_notice(wire::Notice& notice, Time now) {
  switch (notice.body_case()) {
    case wire::Notice::kCannotStart:
      if (is_running()) refuse_to_load(notice.cannot_start(), now);
      return;
    case wire::Notice::kBoardNews: {
      // Each node passes on what is new to it, so news floods the job's tree.
      wire::Control control;
      control.set_board_news(notice.board_news());
      for (const net::Peer& peer : tree_.relatives()) {
        send(peer, control);
        relay_.on_sent(peer);
      }
      return;
    }
    case wire::Notice::kWantsInput:
      return input_.fetch(notice.wants_input());
    case wire::Notice::kWantsFile:
      return files_.fetch(notice.wants_file(), now);
    case wire::Notice::kMemory:
      return take_memory(notice.memory(), now);
    case wire::Notice::kSnapshot:
      return gathering_.on_notice(*notice.mutable_snapshot());
    case wire::Notice::kCounted:
      return take_count(*notice.mutable_counted(), now);
    case wire::Notice::kIsIdle:
      is_worker_idle_ = notice.is_idle();
      return;
    case wire::Notice::kEnding: {
      const wire::Notice::Ending& ending = notice.ending();
      if (ending.kind() > static_cast<uint32_t>(Ending::Kind::kOutOfMemory)) break;
      if (is_running() && !gathering_.loading().has_failed())
        on_ending({static_cast<Ending::Kind>(ending.kind()), ending.message(), ending.was_crawling()}, now);
      return;
    }
    case wire::Notice::kOutput:
    case wire::Notice::kHasSpare:
    case wire::Notice::kKeptTreeBytes:
    case wire::Notice::kLull:
    case wire::Notice::BODY_NOT_SET:
      break;
  }
  throw Error("it gave a senseless notice");
}

void Job::take_memory(const wire::Notice::Memory& memory, Time now) {
  const wire::Notice::Memory before = std::exchange(memory_, memory);
  // Younger jobs give way to this claim.
  memory_.set_used_bytes(std::min(memory_.used_bytes(), 2 * context_.settings.memory_limit_bytes));
  if (!is_running()) return;
  if (memory.disk_refusals() > before.disk_refusals()) context_.data.give_way();
  if (memory.appeals() > before.appeals()) {
    appeal_ends_at_ = now + kLongestAppeal;
    context_.measure_older(run_, now);
  }
  follow_room(now);
}

void Job::measure(Time now) {
  if (is_measuring()) return;
  ++measures_ordered_;
  wire::Order measure;
  measure.mutable_measure();
  order(measure, now);
}

Time Job::answer_appeal(Time now) {
  if (appeal_ends_at_ == kNever || !is_running()) return kNever;
  if (now < appeal_ends_at_ && !context_.are_older_measured(run_)) return now + kRoomInterval;
  appeal_ends_at_ = kNever;
  follow_room(now);
  wire::Order answer;
  answer.mutable_room_is_measured();
  order(answer, now);
  return kNever;
}

// It always hears when it has all that it may use, since a want of memory is then final.
bool Job::is_new_room(size_t room_bytes) const {
  const auto [least, most] = std::minmax(room_bytes, room_bytes_);
  const size_t whole_bytes =
      store::uncrowded_bytes(context_.settings.memory_limit_bytes, spec_.limits().memory_bytes());
  return most - least > most / kRoomNewsParts || (room_bytes_ < whole_bytes && room_bytes >= whole_bytes);
}

void Job::follow_room(Time now) {
  // Working it out takes a look at every job, and a small job's own growth brings that about in any case.
  const auto runs = static_cast<int64_t>(context_.blocks.open_runs());
  next_room_ = now + kRoomInterval + (used_bytes() < kSmallJobBytes ? runs * 1ms : 0ms);
  const size_t room_bytes = context_.room_bytes(run_);
  if (!is_new_room(room_bytes)) return;
  ++rooms_ordered_;
  wire::Order room;
  room.set_room_bytes(room_bytes_ = room_bytes);
  order(room, now);
}

// It runs from when the roster names this node, for as long as this node's own worker does.
Time Job::serve_copy(Time& now) {
  const bool is_named = !tree_.is_root() && tree_.roster().closure().copy_place == tree_.place();
  if (is_named && is_running() && !copy_)
    copy_.emplace(context_, run_, start_order(0).start(), most_resident_bytes(context_.settings), now);
  if (!copy_) return kNever;
  if (!is_named || !is_running() || is_draining_) copy_->give_up();
  return copy_->serve(now);
}

void Job::load(Time now) {
  const BlockExchange::State state = context_.blocks.state(run_);
  // It may be another run that has asked the store for the blocks.
  if (state != BlockExchange::State::kFetching) {
    wait_for_code_.reset();
  } else if (root_of_ && !wait_for_code_) {
    wait_for_code_ = context_.store.share_wait(*root_of_);
  }
  if (!is_prepared() || state == BlockExchange::State::kFetching) return;
  if (state == BlockExchange::State::kUnavailable) return refuse_to_load(context_.blocks.obstacle(run_), now);
  own_counters_["nodes_with_code"] = 1;
  own_counters_["code_requests_to_store"] =
      static_cast<double>(context_.blocks.counters(run_).store_requests);
  own_counters_["max_seconds_to_code"] = seconds(context_.clock.read(now) - tree_.start());
  phase_ = Phase::kRunning;
  const std::string name = Hash::from_bytes(spec_.job()).hex();
  if (root_of_ && store::is_row(*root_of_))
    worker_ = context_.workshop.hire_again(kin_of(spec_), relay_, name);
  const size_t allowed_bytes = disk_allowance(
      spec_.limits().memory_bytes(), context_.settings.memory_limit_bytes, context_.settings.disk_bytes);
  const size_t disk_bytes = context_.disk_room.begin_run(spec_.job(), allowed_bytes, now);
  if (disk_bytes < allowed_bytes) own_counters_["disks_outgrown"] = 1;
  if (!worker_)
    worker_ = context_.workshop.hire(relay_, name, most_resident_bytes(context_.settings), disk_bytes);
  context_.cores.set_worker(run_, worker_.get());
  order(start_order(room_bytes_ = context_.room_bytes(run_)), now);
  files_.serve(*worker_, now);
  gathering_.loading().begin(now);
  if (is_draining_) drain(now);
  on_loaded(now);
}

wire::Order Job::start_order(size_t room_bytes) const {
  const Settings& settings = context_.settings;
  wire::Order order;
  wire::Start& start = *order.mutable_start();
  *start.mutable_spec() = spec_;
  start.set_key_range(tree_.key_range());
  start.set_self(context_.transport.self().bytes());
  start.set_root(tree_.roster().root().bytes());
  start.set_start_ns(tree_.start().time_since_epoch().count());
  start.set_nodes(tree_.roster().size());
  start.set_has_peers(context_.members.all().size() > 1);
  start.set_room_bytes(room_bytes);
  if (!worker_->has_code()) start.set_code(context_.blocks.packed(run_));
  start.set_is_brief(root_of_ && context_.store.is_in_batch(*root_of_));
  start.set_name(settings.name);
  start.set_evaluators(settings.evaluators);
  start.set_memory_limit_bytes(settings.memory_limit_bytes);
  start.set_machine_cores(settings.machine_cores);
  start.set_large_job_nodes(settings.large_job_nodes);
  start.set_nursery_bytes(settings.nursery_bytes);
  start.set_packet_bytes(settings.packet_bytes);
  start.set_safe_points_per_run(settings.safe_points_per_run);
  return order;
}

void Job::refuse_to_load(const std::string& reason, Time now) {
  spdlog::warn("cannot take part in job {}: {}", Hash::from_bytes(spec_.job()).hex(), reason);
  on_cannot_load(reason, now);
}

void Job::on_loaded(Time now) { follow_roster(first_parent_, now); }

void Job::stop_worker(Time now) {
  if (phase_ == Phase::kLoading) phase_ = Phase::kStopped;
  if (!is_running()) return;
  wire::Order stop;
  stop.mutable_stop();
  order(stop, now);
  phase_ = Phase::kStopping;
  stopped_by_ = now + kLongestWaitForCounters;
  if (tree_.state() == JobTree::State::kRunning) return;
  has_ended_everywhere_ = true;
}

void Job::follow_roster(const std::optional<net::Peer>& first_victim, Time now) {
  const sched::Roster& roster = tree_.roster();
  if (!is_running() || !tree_.has_spread() || roster.version() == roster_version_) return;
  wire::Order news;
  news.mutable_roster()->set_roster(roster.encode());
  if (std::exchange(roster_version_, roster.version()) == 0)
    news.mutable_roster()->set_members(roster.members().encode());
  if (first_victim) news.mutable_roster()->set_first_victim(first_victim->bytes());
  order(news, now);
}

void Job::on_ending(const Ending& ending, Time now) {
  wire::Control control;
  control.mutable_abort()->set_reason(ending.message);
  control.mutable_abort()->set_crowded_bytes(crowded_bytes_);
  ran_short_at_bytes_ = crowded_bytes_;
  control.mutable_abort()->set_is_out_of_memory(ending.kind == Ending::Kind::kOutOfMemory);
  control.mutable_abort()->set_was_crawling(ending.was_crawling);
  send(tree_.roster().root(), control);
  stop_worker(now);
  leaves_at_ = now + kLongestWaitForEnd;
}

void Job::on_tree_ended(Time now) {
  if (phase_ != Phase::kStopped) return leave(now);
  tree_.report(own_tally());
  has_ended_everywhere_ = true;
  is_over_ = true;
}

// `main` may meet the failure of an ended task long after the crowd has gone, so the run stays crowded.
// Likewise if the crowd has kept another node's data out. And a worker can fail in its old room until it has
// heard of the new one.
void Job::note_neighbours(size_t room_bytes, size_t crowded_bytes, MachineUse::Shortage shortage) {
  const uint64_t shortages = memory_.shortages();
  if (std::exchange(shortages_seen_, shortages) != shortages) {
    ran_short_at_bytes_ = crowded_bytes_;
    machine_use_.on_ran_short();
  }
  if (memory_.rooms_heard() == rooms_ordered_ && !is_new_room(room_bytes)) {
    crowded_bytes_ = ran_short_at_bytes_;
    machine_use_.on_room_known();
  }
  if (crowded_bytes > 0) crowded_bytes_ = std::max(crowded_bytes, ran_short_at_bytes_);
  machine_use_.note(used_bytes(), shortage);
  has_been_large_ = has_been_large_ || used_bytes() >= kSmallJobBytes;
}

bool Job::is_crowded_by_other_programs(Duration most_age) const {
  const Settings& settings = context_.settings;
  const size_t lacking_bytes = worker_ && settings.lacking_bytes ? settings.lacking_bytes(most_age) : 0;
  if (lacking_bytes == 0) return false;
  const wire::Tally below = tree_.below();
  const auto& machines = below.machines();
  const auto found = machines.find(settings.machine_id);
  return lacking_bytes > worker_->footprint().childrens_bytes +
                             (found == machines.end() ? 0 : found->second.resident_bytes());
}

void Job::drain(Time now) {
  if (is_running() && (spec_.has_restore() || now - start() >= kLeastAgeToHandOver))
    gathering_.give_notice(tally_.progress().stake_seconds());
  is_draining_ = true;
  wire::Order drain;
  drain.mutable_drain();
  order(drain, now);
}

// A host asks once it has a worker.
bool Job::owes_snapshot() const {
  return is_running() ? gathering_.awaits_leave()
                      : phase_ == Phase::kLoading && gathering_.is_host() && !is_over_;
}

bool Job::is_idle() const { return !owes_snapshot() && (is_running() ? is_worker_idle_ : !tree_.is_root()); }

void Job::send_gone(const net::Peer& to) {
  wire::Control control;
  control.mutable_gone();
  send(to, control);
}

void Job::leave(Time now) {
  for (const net::Peer& peer : early_.senders()) send_gone(peer);
  if (is_running() || leaves_at_ != kNever) {
    for (const net::Peer& peer : relay_.contacts()) send_gone(peer);
  }
  for (const net::Peer& peer : tree_.relatives()) send_gone(peer);
  stop_worker(now);
  has_ended_everywhere_ = false;
  is_over_ = true;
}

void Job::count(Time now) {
  if (copy_) copy_->count(now);
  if (!is_running()) return on_counted(now);
  if (std::exchange(is_counting_, true)) return;
  wire::Order count;
  count.mutable_count()->set_wants_timelines(tree_.wants_timelines());
  order(count, now);
}

void Job::on_counted(Time /*now*/) {
  if (tree_.state() == JobTree::State::kRunning) tree_.report(own_tally());
}

void Job::take_count(wire::Notice::Counted& counted, Time now) {
  tally_ = take_from_worker(std::move(*counted.mutable_tally()));
  busy_ = Duration(counted.busy_ns());
  const Duration evaluated(counted.evaluated_ns());
  const Duration lately = evaluated - std::exchange(evaluated_, evaluated);
  tally_.mutable_progress()->set_nodes_working(lately > Duration{} || has_copy() ? 1 : 0);
  // A crowd on another node excuses a run only if something of the run was ended there.
  tally_.mutable_progress()->set_crowded_bytes(tree_.is_root() ? crowded_bytes_ : ran_short_at_bytes_);
  // The worker sets it while it waits for a full disk, or for a node that does not answer.
  tally_.mutable_progress()->set_waits_for_store(tally_.progress().waits_for_store() ||
                                                 counted.is_held_up() ||
                                                 context_.store.is_awaited(Hash::from_bytes(spec_.job())));
  machine_use_.count(context_.settings.machine_id, tally_);
  const auto [own_bytes, childrens_bytes] = worker_->footprint();
  (*tally_.mutable_machines())[context_.settings.machine_id].set_resident_bytes(own_bytes + childrens_bytes);
  note_turns(lately);
  if (turns_) {
    tally_.mutable_progress()->set_demand(turns_->demand);
    tally_.mutable_progress()->set_lost_to_own_jobs(turns_->lost_to_own_jobs);
  }
  if (counted.is_last() && is_running() && !gathering_.loading().has_failed())
    throw Error("it stopped without a reason");
  if (counted.is_last()) {
    if (counted.is_reusable() && root_of_ && store::is_row(*root_of_) && !tree_.has_spread() &&
        !has_been_large_ && !spec_.has_restore()) {
      context_.cores.set_worker(run_, nullptr);
      context_.workshop.put_by(std::move(worker_), kin_of(spec_));
    }
    dismiss_worker();
  }
  if (std::exchange(is_counting_, false)) on_counted(now);
}

void Job::append_to_log(const std::string& line) {
  tally_.mutable_stats()->mutable_log()->append(fmt::format("lazuli: {}\n", line));
}

const wire::Tally& Job::own_tally() {
  const BlockExchange::Counters& code = context_.blocks.counters(run_);
  store::Stats& stats = *tally_.mutable_stats();
  stats.set_code_bytes_sent(code.bytes_sent);
  stats.set_max_block_sends(code.max_block_sends);
  if (const uint64_t bytes = data_relay_.bytes_sent() + files_.bytes_sent())
    own_counters_["data_bytes_sent"] = own_counters_["max_data_bytes_sent"] = static_cast<double>(bytes);
  if (const uint64_t bytes = files_.bytes_from_store())
    own_counters_["data_bytes_from_store"] = static_cast<double>(bytes);
  for (const auto& [name, value] : own_counters_) (*stats.mutable_more())[name] = value;
  return tally_;
}

// Other users' turns slow the user's jobs alike, so the part that is lost is one of what those turns leave.
void Job::note_turns(Duration evaluated) {
  const Time now = context_.clock.read(last_tally_);
  unjudged_ += evaluated;
  // The figures stand for all the time until the next, so they must not come from a moment.
  constexpr Duration kLeastSpan = 50ms;
  if (now <= last_tally_ + (turns_ ? kLeastSpan : Duration{})) return;
  evaluated = std::exchange(unjudged_, {});
  const double span = seconds(now - std::exchange(last_tally_, now));
  const CoreShares::Turns turns = context_.cores.take_turns(run_);
  const double own = seconds(turns.of_own_user);
  const double others = seconds(turns.of_other_users);
  const double demand = std::min(1.0, (seconds(evaluated) + own + others) / span);
  turns_ = {demand, own > 0 && !has_copy() ? demand * own / std::max(own, span - others) : 0};
}

void Job::send(const net::Peer& to, const wire::Control& control, net::Priority priority) {
  send_in_run(context_.transport, to, net::Channel::kJobs, run_, control.SerializeAsString(), priority);
}

}  // namespace lazuli::node
