#include "node/evaluation.h"

#include <algorithm>

#include "code/code_place.h"
#include "code/loader.h"

namespace lazuli::node {
namespace {

// While a node has more work, the results of short sparks gather for this long, and go in one message.
constexpr Duration kWriteBackDelay = 8ms;
// In a search that may stop early, one of them may make all that work useless.
constexpr Duration kOrderedWriteBackDelay = 500us;

std::vector<Header> code_of(const wire::Spec& spec) {
  const code::Loader& loader = code::Loader::instance();
  std::vector<Header> headers;
  for (const Hash& block : split_hashes(spec.blocks())) {
    if (!loader.is_mapped(block)) throw Error("block {} needs one that the job does not list", block.hex());
    for (uint32_t index = 0; const code::MappedEntry* entry = loader.find({block, index}); ++index) {
      headers.push_back(entry->header);
    }
  }
  return headers;
}

std::vector<std::string> file_names(const wire::Spec& spec) {
  std::vector<std::string> names;
  for (const store::AttachedFile& file : spec.files()) names.push_back(file.name());
  return names;
}

size_t limit_of(const wire::Spec& spec, const Settings& settings) {
  const uint64_t asked_bytes = spec.limits().memory_bytes();
  return asked_bytes == 0 ? settings.memory_limit_bytes : std::min(asked_bytes, settings.memory_limit_bytes);
}

}  // namespace

Evaluation::Evaluation(const Context& context, RunId run, const wire::Spec& spec, const net::Peer& root,
                       Timeline& timeline, sched::KeptWork& kept, Time now)
    : context_(context),
      run_(run),
      timeline_(timeline),
      limit_bytes_(limit_of(spec, context.settings)),
      room_bytes_(limit_bytes_),
      now_(now),
      code_(code_of(spec)),
      input_(context.store, Hash::from_bytes(spec.job()), spec.input_bytes(), spec.files()),
      machine_({{.nursery_bytes = context.settings.nursery_bytes,
                 .limit_bytes = limit_bytes_,
                 .evaluators = context.settings.evaluators},
                {spec.arguments().begin(), spec.arguments().end()},
                context.settings.safe_points_per_run,
                file_names(spec),
                {.seed = Hash::of(fmt::format("{} {} {}", context.transport.self().bytes(), run,
                                              now.time_since_epoch().count()))
                             .prefix(),
                 .clock = [this] { return context_.clock.read({}); },
                 .on_news = [this] { context_.transport.wake(); }}},
               *this),
      scheduler_(machine_, context.clock, *this, now),
      global_heap_({.self = context.transport.self(),
                    .root = root,
                    .code = code_.headers(),
                    .packet_bytes = context.settings.packet_bytes},
                   machine_, *this),
      stealing_(scheduler_, global_heap_, bundles_, *this, context.transport.self(), code_, now),
      guard_(machine_, scheduler_, global_heap_),
      keeper_(machine_, scheduler_, global_heap_, code_, kept, context.clock, timeline.start()) {
  if (spec.is_restart()) keeper_.on_loss();
  machine_.heap().set_recruiter([this] { context_.rota.summon_all(); });
}

void Evaluation::set_roster(const sched::Roster& roster, const std::optional<net::Peer>& first_victim) {
  const heap::Heap::Exclusive stop(machine_.heap());
  next_timer_ = {};
  nodes_ = roster.peers().size();
  guard_.set_roster(roster, context_.transport.self(), context_.settings.machine_cores);
  stealing_.set_roster(roster, first_victim);
  crowding_.set_roster(roster, context_.transport.self(), context_.settings.machine_cores);
  if (roster.has_absent()) keeper_.on_loss();
  size_t above = roster.place_of(context_.transport.self()).value_or(0);
  if (above == 0 || nodes_ <= context_.settings.large_job_nodes) return;
  do {
    above = roster.parent(above);
  } while (above != 0 && !roster.is_present(above));
  global_heap_.set_parent(roster.at(above));
}

void Evaluation::start_root(Header entry) {
  const heap::Heap::Exclusive stop(machine_.heap());
  scheduler_.tasks().start_root(machine_.heap().allocate(entry));
}

void Evaluation::hold_root(bool is_held) {
  const heap::Heap::Exclusive stop(machine_.heap());
  sched::Tasks& tasks = scheduler_.tasks();
  if (tasks.root() != nullptr)
    tasks.set_aside(*tasks.root(), is_held ? sched::Aside::kHeld : sched::Aside::kNo);
  if (!is_held) on_work();
}

std::string Evaluation::take_output() {
  if ((news_ & kOutput) != 0) news_ &= ~kOutput;
  if (!machine_.has_output()) return {};
  const heap::Heap::Access access(machine_.heap());
  return machine_.take_output();
}

void Evaluation::drain() {
  stealing_.stop_asking();
  next_timer_ = {};
}

bool Evaluation::is_idle() {
  const heap::Heap::Exclusive stop(machine_.heap());
  return scheduler_.tasks().size() == 0 && scheduler_.next_work({}) == kNever;
}

void Evaluation::close() {
  may_run_ = false;
  context_.rota.close(run_);
  pauses_.end(now_);
}

void Evaluation::end(Ending ending) {
  ending_ = std::move(ending);
  may_run_ = false;
}

template <typename Work>
void Evaluation::perform(Activity activity, Time& now, const Work& work) {
  if (ending_) return;
  pauses_.begin(now);
  const Duration collected_before = machine_.heap().statistics().collection_time;
  const Time start = now_ = std::max(now_, now);
  try {
    work();
    if (!ending_) scheduler_.settle(now_);
  } catch (const heap::OutOfMemory& error) {
    end({Ending::Kind::kClusterError, error.what()});
  }
  now = now_ = context_.clock.read(now_);
  const Duration collected =
      std::min(machine_.heap().statistics().collection_time - collected_before, now - start);
  if (activity == Activity::kCommunicating) scheduler_.on_served(now - collected - start);
  timeline_.add(activity, start, now - collected);
  timeline_.add(Activity::kCollecting, now - collected, now);
}

void Evaluation::on_message(const net::Message& message, Time now) {
  now = context_.clock.read(now);
  perform(Activity::kCommunicating, now, [&] {
    if (message.channel == net::Channel::kSched) {
      next_graph_step_ = std::min(next_graph_step_, now_ + kWriteBackDelay);
      return stealing_.on_message(message.from, message.bytes, now_);
    }
    next_graph_step_ = {};
    contacts_.try_emplace(message.from);
    stealing_.on_data_received(message.bytes.size());
    global_heap_.on_message(message.from, message.bytes);
  });
}

void Evaluation::on_peer_lost(const net::Peer& peer, Time now) {
  perform(Activity::kCommunicating, now, [&] {
    next_graph_step_ = {};
    if (contacts_.contains(peer)) keeper_.on_loss();
    stealing_.on_peer_lost(peer);
    global_heap_.on_peer_lost(peer);
  });
}

Time Evaluation::serve(Time& now) {
  if (!ending_ && (pauses_.is_under_way() || now >= due())) {
    pauses_.begin(now);
    room_bytes_ = std::min(context_.room_bytes(run_), limit_bytes_);
    attend(now);
  }
  pauses_.end(now);
  if (ending_) return kNever;
  return global_heap_.is_streaming() && stream(now) ? now : due();
}

// The other evaluators run meanwhile. Returns whether there is more.
bool Evaluation::stream(Time& now) {
  constexpr int kChunksPerTurn = 4;
  const Time start = now;
  try {
    const heap::Heap::Access access(machine_.heap());
    if (machine_.evaluators() > 1) scheduler_.release();
    for (int chunks = 0; chunks < kChunksPerTurn && global_heap_.is_streaming(); ++chunks) {
      if (global_heap_.stream()) next_graph_step_ = {};
    }
  } catch (const heap::OutOfMemory& error) {
    end({Ending::Kind::kClusterError, error.what()});
  }
  now = context_.clock.read(now);
  scheduler_.on_streamed(now - start);
  timeline_.add(Activity::kCommunicating, start, now);
  return global_heap_.is_streaming();
}

Time Evaluation::due() const {
  using Haste = Pauses::Haste;
  const uint8_t news = news_;
  if ((news & kAttention) != 0 || input_.has_arrivals()) return {};
  const Time routine = pauses_.earliest(Haste::kRoutine);
  const Time timer = std::min(next_graph_step_, next_timer_);
  const Time next = std::min(nodes_ > 1 ? timer : std::max(timer, routine), std::max(next_keeping_, routine));
  if ((news & kRan) == 0) return next;
  const bool is_prompt = nodes_ > 1 && (news & kChanged) != 0;
  const bool is_watched = has_waiters_ || looks_for_spare_;
  return std::min(next, pauses_.earliest(is_prompt    ? Haste::kPrompt
                                         : is_watched ? Haste::kSoon
                                                      : Haste::kRoutine));
}

void Evaluation::attend(Time& now) {
  if (const uint8_t news = news_.fetch_and(kOutput) & ~kOutput; news != 0) follow_evaluators(news, now);
  if (input_.exchange()) scheduler_.tasks().wake_readers_of_input();
  if (input_.is_gone()) end({Ending::Kind::kClusterError, "the store no longer has the job's input"});
  if (now >= keeper_.due()) {
    perform(Activity::kEvaluating, now, [&] { keeper_.step(nodes_, now_); });
    next_graph_step_ = std::min(next_graph_step_, now + kWriteBackDelay);
  }
  if (now >= bundles_.due() || (bundles_.has_results() && scheduler_.next_work(now) > now))
    perform(Activity::kCommunicating, now, [&] { bundles_.answer(now_); });
  if (stealing_.has_waiters()) perform(Activity::kCommunicating, now, [&] { stealing_.serve_waiters(now_); });
  if (now >= next_graph_step_) {
    perform(Activity::kCommunicating, now, [&] {
      next_graph_step_ = global_heap_.step(now_);
      scheduler_.settle(now_);
      const bool was_waiting = guard_.is_waiting();
      guard_.step(room_bytes_, now_);
      if (guard_.is_waiting() && !was_waiting) next_graph_step_ = now_;
    });
  }
  if (ending_) return;
  crowding_.measure(timeline_.own_totals().busy(), now);
  stealing_.rest_until(crowding_.rests_until());
  next_timer_ = std::min(stealing_.step(now), bundles_.due());
  next_keeping_ = keeper_.due();
  used_bytes_ = guard_.used_bytes();
  has_waiters_ = stealing_.has_waiters();
  has_spare_ = looks_for_spare_ && stealing_.has_spare(now);
  const bool may_run = !guard_.is_waiting();
  if (may_run != may_run_) {
    may_run_ = may_run;
    if (may_run) context_.rota.summon_all();
  }
  note_waiting(now);
}

void Evaluation::follow_evaluators(uint8_t news, Time& now) {
  if (const std::scoped_lock lock(mutex_); trouble_) end({Ending::Kind::kClusterError, *trouble_});
  perform(Activity::kEvaluating, now, [&] {
    scheduler_.settle(now_);
    if (ending_) return;
    keeper_.step(nodes_, now_);
    guard_.step(room_bytes_, now_);
    const bool can_wait = (news & (kRanUrgently | kChanged)) == 0 && !guard_.is_waiting();
    const Duration delay = scheduler_.is_ordered(now_) ? kOrderedWriteBackDelay : kWriteBackDelay;
    next_graph_step_ = std::min(next_graph_step_, can_wait ? now_ + delay : now_);
  });
}

void Evaluation::note_waiting(Time now) {
  const std::optional<uint32_t> stalled_at =
      next_work(now) > now ? scheduler_.tasks().stalled_at() : std::nullopt;
  if (!stalled_at && !stalled_at_) return;
  timeline_.set_waiting(stalled_at.has_value(), now);
  const Duration waited = timeline_.totals()[Activity::kWaitingForData];
  if (stalled_at_) waits_[*stalled_at_] += waited - waited_;
  waited_ = waited;
  stalled_at_ = stalled_at;
}

Time Evaluation::next_work(Time now) {
  if (machine_.heap().wants_help()) return now;
  return may_run_ ? scheduler_.next_work(now) : kNever;
}

void Evaluation::run(Time& now) {
  timeline_.end_wait(now);
  const Time arrival = now;
  const Duration paused_at_arrival = pauses_.total();
  const heap::Heap::Access access(machine_.heap());
  const Time start = now = context_.clock.read(now);
  const Duration paused_at_start = pauses_.total();
  const Duration collected_at_start = machine_.heap().statistics().collection_time;
  const uint8_t news = may_run_ ? run_tasks(now) : 0;

  const Duration paused = pauses_.total() - paused_at_start;
  const Duration collected = machine_.heap().statistics().collection_time - collected_at_start;
  const Time resumed = std::min(arrival + (paused_at_start - paused_at_arrival), start);
  const Time stopped = std::max(now - collected - paused, start);
  const Time collecting = std::max(now - collected, start);
  timeline_.add(Activity::kCommunicating, arrival, resumed);
  timeline_.add(Activity::kCollecting, resumed, start);
  timeline_.add(Activity::kEvaluating, start, stopped);
  timeline_.add(Activity::kCommunicating, stopped, collecting);
  timeline_.add(Activity::kCollecting, collecting, now);
  if (const std::optional<uint32_t> address = may_run_ ? scheduler_.code_address() : std::nullopt)
    timeline_.sample(*address);
  report(news);
}

uint8_t Evaluation::run_tasks(Time& now) {
  const bool was_urgent = scheduler_.is_urgent();
  try {
    now = scheduler_.run(now);
  } catch (const heap::OutOfMemory& error) {
    const std::scoped_lock lock(mutex_);
    trouble_ = error.what();
    may_run_ = false;
    return kAttention;
  }
  const bool has_changed = scheduler_.next_work(now) > now || (was_urgent && !scheduler_.is_urgent());
  return kRan | (was_urgent ? kRanUrgently : 0) | (has_changed ? kChanged : 0) |
         (guard_.is_pressed(room_bytes_) ? kAttention : 0) | (machine_.has_output() ? kOutput : 0);
}

// The loop comes round at each tick in any case.
void Evaluation::report(uint8_t news) {
  if ((news & ~news_) == 0) return;
  const uint8_t fresh = news & ~news_.fetch_or(news);
  const uint8_t pressing = kAttention | kOutput | (nodes_ > 1 ? kChanged : 0);
  if ((fresh & pressing) != 0 && heap::this_evaluator() != 0) context_.transport.wake();
}

void Evaluation::release() {
  const heap::Heap::Access access(machine_.heap());
  scheduler_.release();
}

std::optional<std::string_view> Evaluation::input_chunk(uint64_t index) {
  const std::optional<std::string_view> chunk = input_.chunk(index);
  if (input_.has_wishes()) report(kAttention);
  return chunk;
}

void Evaluation::send(const net::Peer& to, std::string bytes, net::Priority priority) {
  contacts_.try_emplace(to);
  send_in_run(context_.transport, to, net::Channel::kGraph, run_, std::move(bytes), priority);
}

void Evaluation::send_steal(const net::Peer& to, std::string bytes) {
  next_graph_step_ = std::min(next_graph_step_, now_ + kWriteBackDelay);  // It may hold a loan.
  contacts_.try_emplace(to);
  send_in_run(context_.transport, to, net::Channel::kSched, run_, std::move(bytes));
}

void Evaluation::watch(const net::Peer& peer) {
  Contact& contact = contacts_[peer];
  if (contact.watches++ == 0) contact.watch = net::Watch(context_.transport, peer);
}

void Evaluation::unwatch(const net::Peer& peer) {
  Contact& contact = contacts_.at(peer);
  if (--contact.watches == 0) contact.watch = {};
}

net::LinkEstimate Evaluation::estimate(const net::Peer& peer) const {
  return context_.transport.estimate(peer);
}

void Evaluation::on_blocked(Value remote, bool demanded) {
  next_graph_step_ = {};
  global_heap_.on_blocked(remote, demanded);
}

void Evaluation::on_woken(uint64_t token) {
  next_graph_step_ = {};
  global_heap_.on_woken(token);
}

void Evaluation::on_root_ended(const machine::Outcome& outcome) {
  end({});
  if (outcome.kind == machine::Outcome::Kind::Finished) return;
  ending_->message = machine::message_of(outcome.value);
  switch (machine::reason_of(outcome.value)) {
    case machine::Reason::Error:
    case machine::Reason::Loop:
      ending_->kind = Ending::Kind::kProgramError;
      break;
    case machine::Reason::Lost:
      ending_->kind = Ending::Kind::kLost;
      break;
    case machine::Reason::Exit:
      break;
    case machine::Reason::Memory:
      ending_->kind = Ending::Kind::kClusterError;
      break;
  }
}

std::vector<net::Peer> Evaluation::contacts() const {
  std::vector<net::Peer> peers;
  for (const auto& [peer, contact] : contacts_) peers.push_back(peer);
  return peers;
}

void Evaluation::count(wire::Tally& tally) {
  const heap::Heap::Exclusive stop(machine_.heap());
  const heap::Statistics& heap = machine_.heap().statistics();
  const graph::Counters& graph = global_heap_.counters();
  const sched::Stealing::Counters& stealing = stealing_.counters();
  const size_t live_bytes = heap.major_collections == 0 ? machine_.heap().old_bytes() : heap.live_bytes;

  store::Stats& stats = *tally.mutable_stats();
  stats.set_log(log_.text());
  uint64_t sparks = 0;
  for (size_t evaluator = 0; evaluator < machine_.evaluators(); ++evaluator)
    sparks += machine_.sparks(evaluator).created();
  stats.set_sparks_created(sparks);
  stats.set_sparks_stolen(stealing.sparks_stolen);
  stats.set_peak_live_bytes(std::max(heap.peak_live_bytes, live_bytes));
  stats.set_fetch_round_trips(graph.fetch_round_trips);
  stats.set_graph_bytes_sent(graph.bytes_sent);
  stats.set_max_node_bytes_sent(graph.bytes_sent);
  stats.set_repairs(graph.repairs - graph.loans_taken_back + bundles_.repairs());
  stats.set_duplicate_evaluations(graph.duplicate_evaluations - graph.loans_taken_back + bundles_.repairs());
  const auto more = [&](const char* name, uint64_t value) {
    (*stats.mutable_more())[name] = static_cast<double>(value);
  };
  more("allocated_bytes", heap.allocated_bytes);
  more("minor_collections", heap.minor_collections);
  more("pauses", pauses_.count());
  more("major_collections", heap.major_collections);
  more("max_node_live_bytes", stats.peak_live_bytes());
  more("max_node_contacts", contacts_.size());
  more("steal_requests", stealing.requests);
  more("steals", stealing.grants);
  more("steals_of_earlier_work", stealing.earlier_grants);
  more("sparks_wasted", scheduler_.wasted());
  const sched::ResultSamples::Counts samples = scheduler_.result_samples();
  more("results_sampled", samples.sampled);
  more("results_sampled_lazy", samples.lazy);
  more("results_sampled_large", samples.large);
  more("results_kept", keeper_.results_kept());
  more("results_recalled", keeper_.results_recalled());
  more("thunks_copied", graph.thunks_copied);
  more("abandoned_copies", graph.abandoned_copies);
  more("resumed_copies", graph.resumed_copies);
  more("loans_taken_back", graph.loans_taken_back);
  more("rests", stealing_.rests());
  more("loans_cancelled", graph.loans_cancelled);
  more("segments", graph.segments);
  more("censuses", graph.censuses);
  more("census_collections", graph.census_collections);
  more("deposited_bytes", graph.deposited_bytes);
  more("holds_dropped", graph.holds_dropped);
  const graph::Sizes sizes = global_heap_.sizes();
  more("live_bytes", live_bytes);
  more("addresses", sizes.addresses);
  more("placeholders", sizes.placeholders);
  more("copies", sizes.copies);
  (*stats.mutable_more())["max_collection_seconds"] = seconds(heap.collection_time);
  (*stats.mutable_more())["max_pause_seconds"] = seconds(pauses_.total());
  tally.clear_waits();
  for (const auto& [address, time] : waits_)
    (*tally.mutable_waits())[code::place_in_code(address)] += seconds(time);

  const sched::TopSparks::Counts top = keeper_.count_top_sparks();
  tally.mutable_progress()->set_top_sparks(top.made);
  tally.mutable_progress()->set_top_sparks_done(top.done);
  tally.mutable_progress()->set_sparks_waiting(scheduler_.sparks().size());
  tally.mutable_progress()->set_live_bytes(live_bytes);
}

}  // namespace lazuli::node
