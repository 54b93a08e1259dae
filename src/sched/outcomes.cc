// One run of a task on the calling evaluator, and what follows from it.
#include <algorithm>
#include <utility>

#include "policy/lending.h"
#include "policy/placement.h"
#include "policy/sowing.h"
#include "policy/threads.h"
#include "sched/local/thunks.h"
#include "sched/scheduler.h"

namespace lazuli::sched {
namespace {

using machine::Outcome;

bool is_list(std::span<const machine::Spark> made) {
  return made.size() > 1 && made.front().depth_words == made.back().depth_words;
}

// Whether one of the sparks that a task has just made is to be sown, with its siblings.
bool is_sown(const TaskRecord& task, std::span<const machine::Spark> made, const machine::Spark& spark) {
  if (task.rank.plot.weight == 0) return false;
  const auto siblings = std::ranges::count(made, spark.depth_words, &machine::Spark::depth_words);
  return Rank::fills(task.lists.of_spark(spark.depth_words).value() * static_cast<float>(siblings),
                     task.rank.plot.weight);
}

}  // namespace

bool Scheduler::run_slice(TaskRecord& task, Time& now) {
  Evaluator& self = own();
  const bool is_first_run = task.ran.load(std::memory_order_relaxed) == Duration{};
  const Value goal = is_first_run ? machine_.task(task.id).value : Value{};
  if (is_first_run && !task.grain) task.began_at = now;
  const bool shows_nodes = has_sleepers_ && policy::kPromptLooks.applies(now >= next_prompt_look_.load());
  // A list that is to be placed is shown whole, so that the loop stops the others once for it.
  const bool awaits_list = ballast_.expects_list();
  if (awaits_list) self.hides_sparks.store(false, std::memory_order_relaxed);
  machine_.set_yields_at_spark((!awaits_list && (shows_sparks(now) || shows_nodes)) ||
                               ballast_.expects_spark());
  machine_.sparks().set_awaits_list(awaits_list || ballast_.expects_spark() ||
                                    (task.is_root && are_peers_at_work_ && now >= next_root_list_));
  // Choosing it was no work.
  if (!std::exchange(self.is_in_batch, false)) now = clock_.read(now);
  const uint64_t created = machine_.sparks().created();
  const uint64_t born_old_bytes = machine_.heap().own_born_old_bytes();
  machine_.memo().set_needed(Tasks::urgency(task) == Urgency::kDemanded);
  const Outcome outcome = machine_.run_slice(task.id);
  task.born_old_bytes += machine_.heap().own_born_old_bytes() - born_old_bytes;
  if (task.is_root) root_sparks_ += machine_.sparks().created() - created;
  if (task.is_root && machine_.sparks().created() != created)
    next_root_list_ = now + policy::kGapBeforeShowing;
  machine_.set_yields_at_spark(false);
  machine_.sparks().set_awaits_list(false);
  const Time start = std::exchange(now, clock_.after_work(now, machine_.safe_points_passed()));
  const Duration took = now - start;

  self.worked.store(self.worked.load(std::memory_order_relaxed) + took, std::memory_order_relaxed);
  share_with_long(Tasks::band(task), took);
  if (drops_sparks_) machine_.sparks().clear();
  const bool made_sparks = machine_.sparks().size() > 0;
  if (has_peers_) self.longest_task = std::max(self.longest_task, task.ran_alone + took);
  if (!made_sparks && task.ran_alone + took > policy::kLongestUnfolding) task.is_ahead = false;
  bool awaits_loop = made_sparks && publish_sparks(task, machine_.sparks().created() - created, took, now);
  if (const size_t length = machine_.sparks().take_list(); length > 0) {
    task.lists.end_last(length);
    awaits_loop = (has_peers_ && note_list(length)) || awaits_loop;
  }
  if (made_sparks && shows_nodes)
    next_prompt_look_ = std::max(next_prompt_look_.load(), now - policy::kPromptLookCredit) +
                        (are_peers_at_work_ ? policy::kPromptLookCost : policy::kFruitlessLookCost);
  if (evaluators_.size() > 1) pay(task, outcome, took, now);

  const bool has_ended = outcome.kind == Outcome::Kind::Finished || outcome.kind == Outcome::Kind::Failed;
  judge_stretch(task, task.ran_alone + took, has_ended || made_sparks, now);
  if (has_ended) {
    on_ended(task, outcome, took, now);
  } else if (machine_.task(task.id).state == machine::Task::State::Abandoned) {
    tasks_.lose();
    call_loop();
  } else if (outcome.kind == Outcome::Kind::Attempting) {
    tasks_.begin_attempt(outcome, took, made_sparks, now);
  } else {
    // Another task has entered its spark first, so it has no work of its own to time or to waste.
    if (outcome.kind == Outcome::Kind::Blocked && outcome.value == goal) task.grain.reset();
    if (outcome.kind == Outcome::Kind::NeedsInput) call_loop();
    task.attempter == nullptr ? tasks_.account(outcome, took, made_sparks)
                              : tasks_.account_attempt(outcome, took, made_sparks, now);
    if (awaits_loop && tasks_.held() == &task) {
      tasks_.pause();
      call_loop();
    }
    if (tasks_.held() == nullptr) self.next_look = now;
  }
  const bool was_free = tasks_.held() == nullptr;
  const bool has_woken = tasks_.wake(/*takes_one=*/true);
  self.has_woken = has_woken && !was_free;
  // On one evaluator the order is exact. Several would meet at the lock, and keep each other busy anyway.
  if (has_woken && evaluators_.size() == 1) self.next_look = now;
  if (tasks_.has_news()) call_loop();
  return !machine_.was_interrupted() && !machine_.heap().needs_collection();
}

// Sparks stay in a private log until the run ends, which costs almost nothing. So that they do not hide there
// from idle evaluators, a run then ends at its first spark, or soon after one of those has asked.
bool Scheduler::shows_sparks(Time now) {
  Evaluator& self = own();
  const bool shows = !std::exchange(self.has_shown, false) &&
                     idle_.load(std::memory_order_relaxed) > sparks_.size_of(heap::this_evaluator()) &&
                     allowance_.may_show_sparks(now);
  if (self.hides_sparks.load(std::memory_order_relaxed) == shows)
    self.hides_sparks.store(!shows, std::memory_order_relaxed);
  return shows;
}

void Scheduler::pay(const TaskRecord& task, const Outcome& outcome, Duration took, Time& now) {
  Evaluator& self = own();
  const bool has_blocked = outcome.kind == Outcome::Kind::Blocked && outcome.value.kind() != Kind::Remote;
  // Tasks that only hand work to and fro must not keep every spark from starting.
  if (has_blocked && ((task.grain && !task.has_blocked) || allowance_.next_start() + 32ms < now))
    allowance_.charge(policy::kBlockCost, now);
  // Just after a task has changed hands, its time goes on cache misses.
  const Duration work = std::max(took - machine_.take_waited(), Duration{});
  self.resumed_in_vain = has_blocked && task.has_blocked && work < policy::kBlockCost;
  self.unpaid_work += has_blocked || task.has_blocked ? std::max(work - policy::kBlockCost, Duration{})
                                                      : work - policy::kStartCost;
  if (self.unpaid_work >= policy::kLeastRepayment) allowance_.repay(std::exchange(self.unpaid_work, {}), now);
  if (self.unpaid_work <= -policy::kLeastRepayment / 4)
    allowance_.charge(-std::exchange(self.unpaid_work, {}), now);

  if (outcome.kind != Outcome::Kind::Yielded || self.hides_sparks || machine_.was_interrupted() ||
      machine_.heap().should_stop())
    return;
  // Waking a thread takes far longer than the rest.
  const Time start = std::exchange(now, clock_.read(now));
  allowance_.charge(policy::kShowCost + std::min(now - start, 20 * policy::kShowCost), now);
  self.has_shown = true;
  if (ask_at_.load() == kNever) ask_at_ = now + policy::kShowDelay;
}

bool Scheduler::publish_sparks(TaskRecord& task, uint64_t created, Duration took, Time now) {
  const std::span<const machine::Spark> made = machine_.sparks().all();
  Stamp creator = Tasks::stamp(task);
  creator.ran += took;
  if (task.is_root) listener_.on_root_sparked(made, task.rank, now);
  note_codes(made);
  const bool is_outermost =
      task.lists.add(made, created > made.size(), task.rank.weight, scales_.corrections());
  // A scout shows that they are the next of a stream.
  if (task.is_root && (is_outermost || machine_.sparks().scout())) outermost_sparks_ = root_sparks_.load();
  sparks_.add_made(made, task.rank, task.sparks_made, {now, creator}, task.lists);
  if (is_sown(task, made, made.front())) {
    sowing_.on_made();
    call_loop();
  }
  task.is_ahead = task.is_ahead && (is_sown(task, made, made.back()) ||
                                    may_leave(made.back().thunk, made.back().code, /*is_sample=*/true));
  own().last_code = task.last_code = made.back().code;
  if (has_peers_) ballast_.on_shown(made.back().code, took);
  const bool awaits_loop = has_peers_ && note_sparks(made, task.rank, task.sparks_made, task.lists);
  const bool is_held = !is_list(made) && ballast_.holds_at_first(made.front().code);
  if (task.sparks_made == 0) task.node_worked = has_peers_ ? all_worked() : Duration{};
  task.sparks_made += made.size();
  if (held_sparks_.load(std::memory_order_relaxed) > 0) held_sparks_ = 0;
  machine_.sparks().clear();
  offer_work(now);
  if (has_sleepers_ && !is_held && (are_peers_at_work_ || now >= next_prompt_look_.load())) call_loop();
  return awaits_loop;
}

// The loop sees one spark of each kind, and all those that it may send to their data.
bool Scheduler::note_sparks(std::span<const machine::Spark> made, const Rank& parent, uint64_t serial,
                            const OpenLists& lists) {
  constexpr size_t kMaxSamples = 64;
  std::vector<Notes::Spark>& notes = notes_.own().made;
  bool is_pressing = false;
  bool follows_data = false;
  bool matters = false;
  for (size_t i = 0; i < made.size(); ++i) {
    const bool is_first = i == 0 || made[i].depth_words != made[i - 1].depth_words;
    // One spark of a list speaks for those after it.
    if (is_first || (i < kMaxSamples && !matters))
      matters =
          may_leave(made[i].thunk, made[i].code, /*is_sample=*/is_list(made) && i % (kMaxSamples / 2) == 0);
    follows_data = follows_data || (matters && ballast_.follows_data(made[i].code));
    const bool is_sample = (is_first || made[i].code != made[i - 1].code) && notes.size() < kMaxSamples;
    if (matters || is_sample)
      notes.push_back({made[i].thunk,
                       parent.child(made[i].depth_words, serial + i, lists.of_spark(made[i].depth_words)),
                       matters});
    is_pressing = is_pressing || matters;
  }
  note_listed(made);
  if (is_pressing) call_loop();
  return follows_data && evaluators_.size() > 1;
}

bool Scheduler::note_list(size_t length) {
  const uint32_t code = own().last_code;
  ballast_.on_list(code, length);
  if (!policy::kShares.applies(ballast_.is_in_rounds(code))) return false;
  notes_.own().rounds.push_back({code, length});
  call_loop();
  return evaluators_.size() > 1;
}

// A thunk that went along with another's loan would be a spark no more, so the packer must know their codes.
void Scheduler::note_codes(std::span<const machine::Spark> made) {
  std::vector<uint32_t>& codes = notes_.own().codes;
  for (const machine::Spark& spark : made) {
    uint32_t& noted = own().noted_codes[(Grains::Key{spark.code}.hash() >> 32) % own().noted_codes.size()];
    if (std::exchange(noted, spark.code) != spark.code && std::ranges::count(codes, spark.code) == 0)
      codes.push_back(spark.code);
  }
}

// The sparks of a list may be shown one at a time, so a code that has once made a list is remembered.
void Scheduler::note_listed(std::span<const machine::Spark> made) {
  constexpr size_t kLeastList = 8;
  constexpr size_t kMostListed = 512;
  Notes::Page& page = notes_.own();
  for (size_t i = 0; i < made.size() && page.listed.size() < kMostListed; ++i) {
    const machine::Spark& spark = made[i];
    std::atomic<uint32_t>& known = listed_codes_[listed_slot(spark.code)];
    const machine::Spark& later = made[std::min(i + kLeastList, made.size()) - 1];
    if (known.load(std::memory_order_relaxed) != spark.code) {
      if (i + kLeastList > made.size() || later.code != spark.code || later.depth_words != spark.depth_words)
        continue;
      known.store(spark.code, std::memory_order_relaxed);
    }
    page.listed.push_back({spark.thunk, Header{spark.code}});
  }
}

// Other evaluators may have done most of it, in the sparks that it made. A node that waits for data does
// none.
Duration Scheduler::work_of(const TaskRecord& task, Duration took, Time now) const {
  const Duration own = task.ran.load(std::memory_order_relaxed) + took;
  if (task.sparks_made == 0 || !task.has_blocked) return own;
  return std::min(now - task.began_at, has_peers_ ? own + all_worked() - task.node_worked : Duration::max());
}

void Scheduler::on_ended(TaskRecord& task, const Outcome& outcome, Duration took, Time now) {
  if (task.attempter != nullptr) return tasks_.end_attempt(outcome, took);
  Evaluator& self = own();
  if (task.grain) {
    const Duration total = work_of(task, took, now);
    if (total > policy::kShortestLooking) self.next_look = {};
    self.timings.record(*task.grain, total);
    if (tasks_.stalls().on_ended(*task.grain)) held_sparks_ = 0;
  }
  if (task.grain && outcome.kind == Outcome::Kind::Finished) {
    self.search_kind.on_result(outcome.value);
    self.result_samples.on_result(outcome.value);
    self.has_results = true;
    if (has_peers_ && heap::this_evaluator() == 0) listener_.on_spark_ended(outcome.value);
  }
  if (task.is_root) {
    root_value_ = {machine_.heap(), outcome.value};
    root_end_ = outcome.kind;
    call_loop();
  }
  tasks_.end();
}

// Long tasks run whatever their ranks. If all of a search's leaves were long, it would have no order. But
// once few sparks are left, its last leaves end sooner if they share the threads.
void Scheduler::judge_stretch(TaskRecord& task, Duration stretch, bool is_over, Time now) {
  if (!task.grain || stretch < Tasks::kLongAfter / policy::kLongStretches) return;
  if (is_over) grains_.record_stretch(task.grain->code, stretch);
  const bool keeps_order = is_ordered(now) && sparks_.size() >= evaluators_.size();
  const Duration usual = keeps_order ? grains_.longest_stretch(task.grain->code) : Duration{};
  task.long_after = std::max(Tasks::kLongAfter, policy::kLongStretches * usual);
}

// A long task may be endless, or it may be the longest leaf of the search. So such tasks get half of the
// time.
void Scheduler::share_with_long(Band band, Duration took) {
  Duration& owed = own().owed_to_long;
  if (band == Band::kLong) {
    owed = std::max(owed - took, -policy::kLongCredit);
  } else if (band == Band::kRanked && tasks_.waiting(Band::kLong) > 0) {
    owed = std::min(owed + took, policy::kLongCredit);
  }
}

void Scheduler::call_loop() {
  if (!needs_settling_ && !needs_settling_.exchange(true)) listener_.on_attention();
}

void Scheduler::offer_work(Time now) {
  if (idle_ > 0 &&
      (tasks_.waiting() > 0 || (sparks_.empty() ? ask_at_.load() != kNever : next_start(now) <= now)))
    listener_.on_work();
}

}  // namespace lazuli::sched
