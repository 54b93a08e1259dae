// What the loop does for a run: its messages, its timers and its upkeep.
#include <algorithm>

#include "heap/asleep.h"
#include "policy/stealing.h"
#include "policy/threads.h"
#include "store/store_error.h"
#include "worker/evaluation.h"

namespace lazuli::worker {
namespace {

// A timer may be put off to a routine pause, but a step that is due at once may not: a task can be waiting
// for it, as for each of the messages that a node sends itself in a repair.
constexpr Time kAtOnce{};

// Whether a message about stealing carries no sparks or results.
bool is_hint(const std::string& bytes) {
  constexpr size_t kMostHintBytes = 4096;
  sched::wire::Steal steal;
  return bytes.size() <= kMostHintBytes && steal.ParseFromString(bytes) && !steal.has_grant() &&
         !steal.has_answer() && !steal.has_claim();
}

}  // namespace

template <typename Work>
void Evaluation::perform(Activity activity, Time& now, const Work& work) {
  if (ending_) return;
  pauses_.begin(now);
  const Duration collected_before = machine_.heap().statistics().collection_time;
  const Duration ahead_before = global_heap_.counters().ahead_time;
  const Time start = now_ = std::max(now_, now);
  try {
    work();
    if (!ending_) scheduler_.settle(now_);
  } catch (const heap::OutOfMemory& error) {
    end({Ending::Kind::kOutOfMemory, error.what(), guard_.has_given_up()});
  }
  now = now_ = context_.clock.read(now_);
  const Duration collected =
      std::min(machine_.heap().statistics().collection_time - collected_before, now - start);
  const Duration ahead = std::min(global_heap_.counters().ahead_time - ahead_before, now - collected - start);
  timeline_.add(Activity::kEvaluating, start, start + ahead);
  timeline_.add(activity, start + ahead, now - collected);
  timeline_.add(Activity::kCollecting, now - collected, now);
}

void Evaluation::on_bulk(const net::Message& message, Time now) {
  if (ending_) return;
  // An earlier message may have stopped the evaluators, who need not wait while bytes are copied.
  if (pauses_.is_under_way()) news_ |= kAttention;
  pauses_.end(now);
  const heap::Heap::Access access(machine_.heap());
  now_ = std::max(now_, now);
  if (global_heap_.on_bulk(message.from, message.bytes)) next_graph_step_ = kAtOnce;
  if (global_heap_.has_seals()) {
    constexpr Duration kSealWatch = 250ms;  // The step sees whether any evaluator has come.
    next_graph_step_ = std::min(next_graph_step_, now + kSealWatch);
    context_.crew.summon_all();
  }
  timeline_.add(Activity::kCommunicating, now, context_.clock.read(now));
}

void Evaluation::on_shard_message(net::Message message, Time now) {
  if (sched::ShardCourier::needs_pause(message.bytes)) {
    next_graph_step_ = std::min(next_graph_step_, now + policy::kWriteBackDelay);
    return perform(Activity::kCommunicating, now,
                   [&] { courier_.on_message(message.from, std::move(message.bytes), now_); });
  }
  if (!ending_) courier_.on_message(message.from, std::move(message.bytes), now);
  if (courier_.unfiled_letters() > 1) context_.crew.on_work();
  timeline_.add(Activity::kCommunicating, now, context_.clock.read(now));
}

void Evaluation::on_message(net::Message message, Time now) {
  now = context_.clock.read(now);
  if (message.channel == net::Channel::kGraph && graph::GlobalHeap::is_bulk(message.bytes))
    return on_bulk(message, now);
  if (message.channel == net::Channel::kSched && sched::ShardCourier::is_message(message.bytes))
    return on_shard_message(std::move(message), now);
  perform(Activity::kCommunicating, now, [&] {
    if (message.channel != net::Channel::kGraph) {
      next_graph_step_ = std::min(next_graph_step_, now_ + policy::kWriteBackDelay);
      return stealing_.on_message(message.from, message.bytes, now_);
    }
    next_graph_step_ = kAtOnce;
    contacts_.try_emplace(message.from);
    stealing_.on_data_received(message.bytes.size(), now_);
    global_heap_.on_message(message.from, message.bytes);
  });
}

void Evaluation::set_is_fetching_files(bool is_fetching) {
  is_fetching_files_ = is_fetching;
  next_timer_ = {};
}

void Evaluation::pause_for(Time& now, absl::FunctionRef<void()> work) {
  now = context_.clock.read(now);
  perform(Activity::kCollecting, now, work);
  next_graph_step_ = kAtOnce;
}

void Evaluation::on_peer_lost(const net::Peer& peer, Time now) {
  perform(Activity::kCommunicating, now, [&] {
    next_graph_step_ = kAtOnce;
    stealing_.on_peer_lost(peer);
    courier_.on_peer_lost(peer, now_);
    global_heap_.on_peer_lost(peer);
  });
}

Time Evaluation::serve(Time& now) {
  if (!ending_) courier_.send_letters(now);
  if (!ending_ && (pauses_.is_under_way() || now >= due(now))) {
    pauses_.begin(now);
    attend(now);
  }
  pauses_.end(now);
  if (ending_) return kNever;
  if (scheduler_.next_work(now) > now) global_heap_.on_idle();
  is_streaming_ = global_heap_.is_streaming() && stream(now);
  const Time next_push = global_heap_.has_entries() ? push_entries(now) : kNever;
  return is_streaming_ ? now : std::min({courier_.send_letters(now), next_push, due(now)});
}

Time Evaluation::push_entries(Time& now) {
  const heap::Heap::Access access(machine_.heap());
  const Time start = context_.clock.read(now);
  const Time next = global_heap_.push_entries(start);
  now = context_.clock.read(start);
  timeline_.add(Activity::kCommunicating, start, now);
  return next;
}

// The other evaluators run meanwhile. Returns whether there is more.
bool Evaluation::stream(Time& now) {
  const Time start = now;
  try {
    const heap::Heap::Access access(machine_.heap());
    if (machine_.evaluators() > 1) scheduler_.release();
    if (global_heap_.stream()) next_graph_step_ = kAtOnce;
    if (global_heap_.has_seals()) context_.crew.summon_all();
  } catch (const heap::OutOfMemory& error) {
    end({Ending::Kind::kOutOfMemory, error.what()});
  }
  now = context_.clock.read(now);
  timeline_.add(Activity::kCommunicating, start, now);
  return global_heap_.is_streaming();
}

Time Evaluation::due(Time now) const {
  using Haste = Pauses::Haste;
  if (const Duration calm = courier_.calm(now); calm > Duration{} && may_run_ && now < attended_at_ + calm)
    return attended_at_ + calm;
  const uint8_t news = news_;
  if ((news & kAttention) != 0 || input_.has_arrivals() || next_graph_step_ == kAtOnce) return kAtOnce;
  if (courier_.due() == kAtOnce) return kAtOnce;
  const Time routine = pauses_.earliest(Haste::kRoutine);
  const Time timer = std::min({next_graph_step_, next_timer_, courier_.due()});
  const Time next = scheduler_.are_peers_at_work() ? timer : std::max(timer, routine);
  if ((news & kRan) == 0) return next;
  const bool is_prompt = scheduler_.are_peers_at_work() && (news & kChanged) != 0;
  const bool is_watched = scheduler_.has_sleepers() || looks_for_spare_;
  return std::min(next, pauses_.earliest(is_prompt    ? Haste::kPrompt
                                         : is_watched ? Haste::kSoon
                                                      : Haste::kRoutine));
}

void Evaluation::attend(Time& now) {
  attended_at_ = now;
  if (const uint8_t news = news_.fetch_and(kOutput) & ~kOutput; news != 0) follow_evaluators(news, now);
  if (input_.exchange(machine_.stored_data())) scheduler_.tasks().wake_readers_of_input();
  if (input_.is_gone()) end({Ending::Kind::kClusterError, std::string(store::kLostInputMessage)});
  if (now >= bundles_.due() || (bundles_.has_results() && scheduler_.next_work(now) > now))
    perform(Activity::kCommunicating, now, [&] { bundles_.answer(now_); });
  if (stealing_.has_waiters()) perform(Activity::kCommunicating, now, [&] { stealing_.serve_waiters(now_); });
  if (now >= courier_.due()) {
    perform(Activity::kCommunicating, now, [&] { courier_.step(now_); });
    next_graph_step_ = kAtOnce;
  }
  if (now >= next_graph_step_) {
    perform(Activity::kCommunicating, now, [&] {
      next_graph_step_ = global_heap_.step(now_);
      if (next_graph_step_ <= now_) next_graph_step_ = kAtOnce;
      scheduler_.settle(now_);
      const bool was_waiting = guard_.is_waiting();
      guard_.step(room_bytes_, now_);
      if (guard_.is_waiting())
        next_graph_step_ =
            was_waiting ? std::min(next_graph_step_, now_ + sched::MemoryGuard::kWaitStep) : kAtOnce;
    });
  }
  if (ending_) return;
  const std::optional<sched::CoreUse> use = core_meter_.sample(timeline_.own_totals().busy());
  crowding_.step(use, now);
  if (policy::kStragglers && use && pace_.note(*use, heap::time_asleep(), context_.clock))
    stealing_.on_pace(pace_, now);
  stealing_.rest_until(is_fetching_files_ ? kNever : crowding_.rests_until());
  next_timer_ = std::min(stealing_.step(now), bundles_.due());
  used_bytes_ = guard_.used_bytes() + scheduler_.sowing().untraced_bytes();
  if (machine_.heap().statistics().major_collections != collections_at_restore_) restored_bytes_ = 0;
  // Probes still come to a node that is cut off from its parent, and so is asked for no counters.
  global_heap_.set_wait_for_turns(timeline_.totals()[Activity::kWaitingForTurn]);
  if (const std::string_view warning = guard_.spiller().take_warning(); !warning.empty()) log(warning);
  has_waiters_ = stealing_.has_waiters();
  has_spare_ = looks_for_spare_ &&
               (courier_.wants_roster() || guard_.spiller().wants_peers() || stealing_.has_spare(now));
  const bool may_run = !guard_.is_waiting();
  if (may_run != may_run_) {
    may_run_ = may_run;
    if (may_run) context_.crew.summon_all();
  }
  note_waiting(now);
}

void Evaluation::follow_evaluators(uint8_t news, Time& now) {
  perform(Activity::kEvaluating, now, [&] {
    if (const std::scoped_lock lock(mutex_); trouble_) std::rethrow_exception(trouble_);
    scheduler_.settle(now_);
    if (ending_) return;
    guard_.step(room_bytes_, now_);
    const bool can_wait =
        policy::kGatheredResults && (news & (kRanUrgently | kChanged)) == 0 && !guard_.is_waiting();
    const Duration delay =
        scheduler_.is_ordered(now_) ? policy::kOrderedWriteBackDelay : policy::kWriteBackDelay;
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

void Evaluation::send(const net::Peer& to, std::string bytes, net::Priority priority) {
  contacts_.try_emplace(to);
  context_.node.send(to, net::Channel::kGraph, std::move(bytes), priority);
}

void Evaluation::send_steal(const net::Peer& to, std::string bytes) {
  next_graph_step_ = std::min(next_graph_step_, now_ + policy::kWriteBackDelay);  // It may hold a loan.
  contacts_.try_emplace(to);
  const net::Channel channel = is_hint(bytes) ? net::Channel::kHints : net::Channel::kSched;
  context_.node.send(to, channel, std::move(bytes), net::Priority::kUrgent);
}

void Evaluation::send_about_shards(const net::Peer& to, std::string bytes, net::Priority priority) {
  contacts_.try_emplace(to);
  context_.node.send(to, net::Channel::kSched, std::move(bytes), priority);
}

void Evaluation::watch(const net::Peer& peer) {
  Contact& contact = contacts_[peer];
  ++watches_;
  if (contact.watches++ == 0) context_.node.watch(peer);
}

void Evaluation::unwatch(const net::Peer& peer) {
  Contact& contact = contacts_.at(peer);
  --watches_;
  if (--contact.watches == 0) context_.node.unwatch(peer);
}

net::LinkEstimate Evaluation::estimate(const net::Peer& peer) const { return context_.node.estimate(peer); }

bool Evaluation::on_blocked(Value remote, bool demanded, uint64_t task, size_t readers) {
  next_graph_step_ = kAtOnce;
  return global_heap_.on_blocked(remote, demanded, task, readers);
}

void Evaluation::on_woken(uint64_t token) {
  next_graph_step_ = kAtOnce;
  global_heap_.on_woken(token);
}

}  // namespace lazuli::worker
