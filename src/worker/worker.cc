#include "worker/worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/memory.h"
#include "code/loader.h"
#include "store/batch.h"
#include "worker/packed_blocks.h"
#include "worker/tally_limits.h"

namespace lazuli::worker {
namespace {

constexpr Duration kBoardNewsInterval = 2ms;
// A run that spills in rounds soon needs again what it has just freed.
constexpr Duration kTrimInterval = 5s;
// For all the timelines of a job together.
constexpr size_t kTimelineIntervals = 8192;
// The node hears of a change in the memory that is used once it is this part of the whole.
constexpr size_t kMemoryNewsParts = 64;

size_t timeline_intervals(size_t threads) {
  return std::min(kTimelineIntervals / std::min(threads, kMaxTimelines), Timeline::kMaxIntervals);
}

Settings settings_of(const wire::Start& start) {
  return {.name = start.name(),
          .evaluators = start.evaluators(),
          .memory_limit_bytes = start.memory_limit_bytes(),
          .machine_cores = start.machine_cores(),
          .large_job_nodes = start.large_job_nodes(),
          .has_peers = start.has_peers(),
          .nursery_bytes = start.nursery_bytes(),
          .packet_bytes = start.packet_bytes(),
          .safe_points_per_run = start.safe_points_per_run()};
}

void load_code(std::string_view packed) {
  code::Loader& loader = code::Loader::instance();
  try {
    loader.add(unpack_blocks(packed));
  } catch (const Error& error) {
    throw Error("its code cannot be loaded: {}", error.what());
  }
  if (loader.is_full()) throw Error("its code is too large");
}

Duration evaluated_in(const Timeline::Totals& totals) {
  return totals[Activity::kEvaluating] + totals[Activity::kCollecting];
}

}  // namespace

Worker::Worker(Seam& node, sched::Clock& clock, Crew& crew, Disk& disk, const wire::Start& start, Time now)
    : snapshots_(node, [this] { tell_output(); }),
      context_{settings_of(start), snapshots_, clock, crew, disk},
      timeline_(Time(Duration(start.start_ns())), timeline_intervals(start.nodes() * start.evaluators()),
                start.evaluators()),
      processor_time_at_last_count_(clock.process_time()) {
  is_brief_ = start.is_brief();
  next_trim_ = now + kTrimInterval;
  try {
    load_code(start.code());
    evaluation_ = std::make_unique<Evaluation>(context_, start.key_range(), start.spec(),
                                               net::Peer::from_bytes(start.root()), timeline_, now);
    snapshots_.open(*evaluation_, start);
    evaluation_->set_room(start.room_bytes());
    crew.open(*evaluation_);
  } catch (const Error& error) {
    RefusedAddresses::exit_if_so();
    refuse(error.what());
  }
}

Worker::~Worker() {
  snapshots_.close();
  if (!is_stopped_) evaluation_->close();
}

void Worker::refuse(const std::string& reason) {
  wire::Notice notice;
  notice.set_cannot_start(reason);
  context_.node.tell(std::move(notice));
  stop();
}

void Worker::on_message(net::Message message, Time now) {
  if (!is_stopped_ && snapshots_.admit(message, now)) evaluation_->on_message(std::move(message), now);
}

void Worker::break_off(const std::exception& error) {
  const std::string message = fmt::format("internal error on {}: {}", context_.settings.name, error.what());
  spdlog::error("{}", message);
  if (std::exchange(is_stopped_, true)) return;
  tell_ending({Ending::Kind::kClusterError, message});
  evaluation_->close();
  tell_count(/*wants_timelines=*/true, /*is_last=*/true);
}

void Worker::on_order(const wire::Order& order, Time now) {
  if (is_stopped_) return;
  switch (order.body_case()) {
    case wire::Order::kRoster:
      return follow_roster(order.roster());
    case wire::Order::kStartRoot:
      return start_root(order.start_root());
    case wire::Order::kLookForSpare:
      owes_spare_ = true;
      return evaluation_->set_looks_for_spare(true);
    case wire::Order::kOutputTakenBytes:
      if (std::exchange(untaken_output_bytes_, untaken_output_bytes_ - order.output_taken_bytes()) >=
          kOutputWindowBytes)
        hold_root();
      return;
    case wire::Order::kPeerLost:
      snapshots_.on_peer_lost(net::Peer::from_bytes(order.peer_lost()), now);
      return evaluation_->on_peer_lost(net::Peer::from_bytes(order.peer_lost()), now);
    case wire::Order::kBoardNews:
      return evaluation_->board().hear(order.board_news());
    case wire::Order::kInput:
      return evaluation_->input().on_arrival(order.input());
    case wire::Order::kIsFetchingFiles:
      return evaluation_->set_is_fetching_files(order.is_fetching_files());
    case wire::Order::kRoomBytes:
      if (!evaluation_->ending()) ++rooms_heard_;
      return evaluation_->set_room(order.room_bytes());
    case wire::Order::kMeasure:
      ++measures_;
      return evaluation_->measure_for_another(now);
    case wire::Order::kRoomIsMeasured:
      return evaluation_->on_room_measured();
    case wire::Order::kCount:
      evaluation_->measure_if_stale(now);
      trim_disk(now);
      evaluation_->count(tally_);
      return tell_count(order.count().wants_timelines(), /*is_last=*/false);
    case wire::Order::kDrain:
      is_draining_ = true;
      return evaluation_->drain();
    case wire::Order::kSnapshot:
      return snapshots_.on_order(order.snapshot(), now);
    case wire::Order::kAwaitLull:
      return snapshots_.await_lull();
    case wire::Order::kStop:
      return stop();
    case wire::Order::kStart:
    case wire::Order::kFile:
    case wire::Order::BODY_NOT_SET:
      throw Error("a running worker cannot carry out order {}", static_cast<int>(order.body_case()));
  }
}

void Worker::on_file(uint32_t data, Descriptor copy) {
  if (!is_stopped_) evaluation_->input().on_file(data, std::move(copy));
}

void Worker::follow_roster(const wire::Order::Roster& order) {
  if (order.has_members()) members_ = sched::Members::decode(order.members());
  evaluation_->set_roster(
      sched::Roster::decode(order.roster(), members_),
      order.has_first_victim() ? std::optional(net::Peer::from_bytes(order.first_victim())) : std::nullopt);
}

void Worker::start_root(const wire::Entry& order) {
  const code::MappedEntry* entry =
      code::Loader::instance().find({Hash::from_bytes(order.block()), order.index()});
  if (entry == nullptr) return refuse("the compiled program lacks its entry");
  evaluation_->start_root(entry->header);
}

void Worker::hold_root() { evaluation_->hold_root(untaken_output_bytes_ >= kOutputWindowBytes); }

Time Worker::serve(Time& now) {
  if (is_stopped_) return kNever;
  const Time next = evaluation_->serve(now);
  tell_output();
  tell_memory();
  if (const std::optional<Ending>& ending = evaluation_->ending()) {
    tell_ending(*ending);
    stop();
    return kNever;
  }
  tell_state();
  return std::min({next, tell_board_news(now), snapshots_.serve(now)});
}

void Worker::tell_ending(const Ending& ending) {
  wire::Notice notice;
  notice.mutable_ending()->set_kind(static_cast<uint32_t>(ending.kind));
  notice.mutable_ending()->set_message(ending.message.substr(0, kMaxNoticeBytes / 2));
  notice.mutable_ending()->set_was_crawling(ending.was_crawling);
  context_.node.tell(std::move(notice));
}

void Worker::tell_output() {
  const std::string output = evaluation_->take_output();
  if (output.empty()) return;
  untaken_output_bytes_ += output.size();
  for (size_t start = 0; start < output.size(); start += kOutputWindowBytes) {
    wire::Notice notice;
    notice.set_output(output.substr(start, kOutputWindowBytes));
    context_.node.tell(std::move(notice));
  }
  if (untaken_output_bytes_ >= kOutputWindowBytes && !evaluation_->ending()) hold_root();
}

void Worker::tell_memory() {
  const size_t used_bytes = evaluation_->used_bytes();
  const uint64_t shortages = evaluation_->evictions() + evaluation_->global_heap().counters().short_offers;
  const auto [least, most] = std::minmax({used_bytes, told_memory_.used_bytes()});
  if (shortages == told_memory_.shortages() && rooms_heard_ == told_memory_.rooms_heard() &&
      evaluation_->appeals() == told_memory_.appeals() && measures_ == told_memory_.measures() &&
      context_.disk.refusals() == told_memory_.disk_refusals() && most - least <= most / kMemoryNewsParts)
    return;
  told_memory_.set_rooms_heard(rooms_heard_);
  told_memory_.set_used_bytes(used_bytes);
  told_memory_.set_shortages(shortages);
  told_memory_.set_appeals(evaluation_->appeals());
  told_memory_.set_measures(measures_);
  told_memory_.set_disk_refusals(context_.disk.refusals());
  wire::Notice notice;
  *notice.mutable_memory() = told_memory_;
  context_.node.tell(std::move(notice));
}

void Worker::trim_disk(Time now) {
  if (now < next_trim_) return;
  next_trim_ = now + kTrimInterval;
  context_.disk.trim();
}

void Worker::tell_state() {
  if (owes_spare_ && evaluation_->has_spare()) {
    owes_spare_ = false;
    evaluation_->set_looks_for_spare(false);
    wire::Notice notice;
    notice.mutable_has_spare();
    context_.node.tell(std::move(notice));
  }
  if (const std::optional<uint64_t> bytes = evaluation_->take_kept_tree()) {
    wire::Notice notice;
    notice.set_kept_tree_bytes(*bytes);
    context_.node.tell(std::move(notice));
  }
  if (!is_draining_) return;
  if (const bool is_idle = evaluation_->is_idle(); std::exchange(told_idle_, is_idle) != is_idle) {
    wire::Notice notice;
    notice.set_is_idle(is_idle);
    context_.node.tell(std::move(notice));
  }
}

Time Worker::tell_board_news(Time now) {
  if (!evaluation_->board().has_news()) return kNever;
  if (now < next_board_news_) return next_board_news_;
  next_board_news_ = now + kBoardNewsInterval;
  wire::Notice notice;
  notice.set_board_news(evaluation_->board().take_news(kMaxNoticeBytes / 2));
  context_.node.tell(std::move(notice));
  return evaluation_->board().has_news() ? next_board_news_ : kNever;
}

void Worker::tell_count(bool wants_timelines, bool is_last) {
  const Timeline::Totals totals = timeline_.totals();
  const Timeline::Totals before = std::exchange(totals_at_last_count_, totals);
  const Duration evaluated = evaluated_in(totals);
  // On a crowded machine, a slice takes longer than the processor spends on it.
  const Duration processor_time = context_.clock.process_time();
  const Duration had = processor_time - std::exchange(processor_time_at_last_count_, processor_time);
  const Duration wanted = totals.busy() - before.busy();
  store::Stats& stats = *tally_.mutable_stats();
  const double part_had = had < wanted ? seconds(had) / seconds(wanted) : 1;
  stats.set_cpu_seconds(stats.cpu_seconds() + seconds(evaluated - evaluated_in(before)) * part_had);
  stats.set_nodes_used(totals[Activity::kEvaluating] > Duration{} ? 1 : 0);
  auto& more = *stats.mutable_more();
  // Threads spend much of a collection waiting for each other, so the speedup counts it once.
  const double collecting_seconds = seconds(totals[Activity::kCollecting]);
  const double waste_seconds = std::max(collecting_seconds - more["max_collection_seconds"], 0.0);
  more["work_seconds"] =
      evaluated == Duration{} ? 0 : stats.cpu_seconds() * (1 - waste_seconds / seconds(evaluated));
  more["core_seconds_wanted"] += seconds(wanted);
  more["core_seconds_had"] += seconds(wanted) * part_had * context_.clock.speed();
  more["threads"] = static_cast<double>(context_.settings.evaluators);
  more["threads_used"] = static_cast<double>(timeline_.evaluators_used());
  more["collecting_seconds"] +=
      seconds(totals[Activity::kCollecting] - before[Activity::kCollecting]) * part_had;
  more["communicating_seconds"] = seconds(totals[Activity::kCommunicating]);
  more["waiting_for_data_seconds"] = seconds(totals[Activity::kWaitingForData]);
  more["waiting_for_turn_seconds"] = seconds(totals[Activity::kWaitingForTurn]);

  const std::optional<Ending> ending = is_last && evaluation_ ? evaluation_->ending() : std::nullopt;
  const bool is_reusable =
      ending && (ending->kind == Ending::Kind::kFinished || ending->kind == Ending::Kind::kProgramError);
  const bool is_brief = std::exchange(is_brief_, false) && is_reusable;
  if (is_brief) store::slim(stats);

  wire::Notice notice;
  wire::Notice::Counted& counted = *notice.mutable_counted();
  *counted.mutable_tally() = tally_;
  if (wants_timelines && !is_brief) timeline_.encode(context_.settings.name, *counted.mutable_tally());
  keep_to_limits(*counted.mutable_tally());
  counted.set_evaluated_ns(evaluated.count());
  counted.set_busy_ns(totals.busy().count());
  counted.set_is_last(is_last);
  counted.set_is_reusable(is_reusable);
  context_.node.tell(std::move(notice));
}

void Worker::stop() {
  snapshots_.close();
  if (evaluation_) evaluation_->count(tally_);
  is_stopped_ = true;
  tell_count(/*wants_timelines=*/true, /*is_last=*/true);
  if (evaluation_) evaluation_->close();
}

}  // namespace lazuli::worker
