// What the loop does for the evaluators: all that concerns the global heap or other nodes.
#include <algorithm>
#include <functional>
#include <utility>

#include "policy/lending.h"
#include "policy/placement.h"
#include "policy/sowing.h"
#include "sched/scheduler.h"

namespace lazuli::sched {

void Scheduler::serve(Value value, bool demanded) {
  tasks_.start(value, scales_.rank_of(value), demanded ? Urgency::kDemanded : Urgency::kAwaited);
}

// A spark that slept with it would run only when it is needed, after all its siblings. Among many, one
// matters less than the search for it costs.
void Scheduler::park(machine::TaskId task) {
  constexpr size_t kMostSearched = 1024;
  tasks_.adopt_dormant(task);
  if (sparks_.size() > kMostSearched) return;
  sparks_.for_each([&](const Rank& /*rank*/, const auto& sparks) {
    for (const SparkQueue::Spark& spark : sparks) {
      const Value thunk = follow(spark.thunk);
      if (!thunk.is_evaluated() && thunk.header().is_blackhole() && thunk.header().task() == task)
        serve(thunk, /*demanded=*/false);
    }
  });
}

// The data may have moved on, or the sender may have known only the way to it.
void Scheduler::add_borrowed(const Batch& batch, const net::Peer& lender, Time now) {
  const Arrival arrival{batch.hops > 0 && batch.hops < kMaxHops ? &lender : nullptr, batch.hops};
  own().next_look = now;
  held_sparks_ = 0;
  auto thunk = batch.thunks.begin();
  for (const Batch::Run& run : batch.runs) {
    Rank rank = run.rank;
    if (batch.is_sown) {
      const std::span<const Value> siblings(thunk, run.count);
      for (const Value sown : siblings) scales_.remember(sown, rank.weight);
      sowing_.receive(rank, siblings, now);
      thunk += std::ssize(siblings);
      continue;
    }
    for (size_t i = 0; i < run.count; ++i, ++thunk, ++rank.steps.back()) {
      const Value sibling = thunk == batch.thunks.begin() ? batch.thunks.back() : batch.thunks.front();
      scales_.remember(*thunk, rank.weight);
      if (!stays(rank, *thunk, sibling, arrival)) continue;
      const bool leads_on = batch.hops > 0 && ballast_.leads_to_others(*thunk);
      if (!leads_on || !unfold(rank, *thunk, now)) sparks_.add(rank, *thunk, {now, {}, /*is_borrowed=*/true});
    }
  }
  push_leaving();
}

void Scheduler::add_returned(Value thunk, Time now) { sparks_.add(scales_.rank_of(thunk), thunk, {now, {}}); }

void Scheduler::settle(Time now) {
  needs_settling_ = false;
  if (root_end_) listener_.on_root_ended({*std::exchange(root_end_, std::nullopt), root_value_.get()});
  if (drops_sparks_) machine_.sparks().clear();
  if (machine_.sparks().size() > 0) {
    sparks_.add_made(machine_.sparks().all(), Rank::awaited(), sparks_made_, {now, {}});
    note_codes(machine_.sparks().all());
    note_sparks(machine_.sparks().all(), Rank::awaited(), sparks_made_);
    sparks_made_ += machine_.sparks().size();
    machine_.sparks().clear();
  }
  pass_on_codes();
  for (Notes::Page& page : notes_.pages()) read_notes(page, now);
  refused_ = 0;
  sowing_.step(now);
  push_leaving();
  tasks_.resume_paused();
  tasks_.drop_abandoned();
  for (tasks_.wake(/*takes_one=*/false); tasks_.has_news(); tasks_.wake(/*takes_one=*/false))
    pass_on(tasks_.take_news());
  if (std::exchange(known_waste_, wasted()) != wasted()) {
    calm_since_ = now;
    wasteful_until_ = now + kWasteMemory;
  }
  if (tasks_.waiting() != own().ranked_seen) own().next_look = now;
  offer_work(now);
}

void Scheduler::pass_on_codes() {
  for (Notes::Page& page : notes_.pages()) {
    for (const uint32_t code : page.codes) listener_.on_sparked(Header{code});
    page.codes.clear();
  }
}

void Scheduler::pass_on(const Tasks::News& news) {
  for (const uint64_t token : news.tokens) listener_.on_woken(token);
  for (const machine::TaskId id : news.remote_waits) {
    TaskRecord* task = tasks_.find(id);
    const Value awaited = task == nullptr ? Value{} : machine_.awaited(id).value_or(Value{});
    if (awaited.is_evaluated() || awaited.kind() != Kind::Remote) continue;
    if (task->sparks_made > 0 && task->last_code != 0 &&
        !listener_.is_input(awaited, Header{task->last_code}))
      tasks_.on_joining(*task);
    const bool reads_column = listener_.on_blocked(
        awaited, Tasks::urgency(*task) == Urgency::kDemanded,
        id + static_cast<uint64_t>(task->began_at.time_since_epoch().count()), readers_like(*task, awaited));
    if (reads_column && task->grain) column_code_ = task->grain->code;
  }
}

// Those of its own batch, which follow it in its list. The maker of a list keeps only its share.
size_t Scheduler::readers_like(const TaskRecord& task, Value awaited) {
  if (!task.grain || task.rank.steps.empty() ||
      machine::remote_kind(awaited) != machine::RemoteKind::Reference)
    return 1;
  size_t readers = 1;
  const size_t nodes = std::max<size_t>(shares_.width() / evaluators_.size(), 1);
  sparks_.shallowest([&](const Group& group) {
    const uint64_t started = group.rank().steps.back() - task.rank.steps.back();
    const size_t kept = (group.size() + group.gone()) / (group.is_borrowed() ? 1 : nodes);
    if (group.code() == task.grain->code && started <= std::min(group.gone() + 1, 2 * evaluators_.size()))
      readers = std::max(readers, started + std::min(group.size(), kept));
    return false;
  });
  return readers;
}

void Scheduler::read_notes(Notes::Page& page, Time now) {
  for (const Notes::List& round : std::exchange(page.rounds, {})) share_out(round, now);
  for (const Notes::Spark& spark : page.made) {
    if (!SparkQueue::is_waiting(spark.thunk)) continue;
    ballast_.on_spark(spark.thunk);
    if (!spark.is_wanted) {
      pipelines_.note(spark.thunk);
      continue;
    }
    // It has not been lent yet, even if it is to leave.
    const Value sibling = (&spark == &page.made.front() ? page.made.back() : page.made.front()).thunk;
    if (stays(spark.rank, spark.thunk, sibling) && ballast_.leads_to_others(spark.thunk))
      unfold(spark.rank, spark.thunk, now);
  }
  page.made.clear();
  for (const Notes::Listed& listed : page.listed) listener_.on_listed(listed.value, listed.header);
  page.listed.clear();
  for (const Notes::Spark& spark : page.refused) {
    if (!SparkQueue::is_waiting(spark.thunk)) continue;
    const uint32_t code = spark.thunk.header().low();
    leave_for_data(spark.rank, spark.thunk, {}) ? send_on_rest(code) : start_here(spark, now);
  }
  page.refused.clear();
}

// The inputs of a list may have left since it was made. Otherwise each of its sparks would find that out in a
// pause of its own.
void Scheduler::send_on_rest(uint32_t code) {
  const Group* group = sparks_.shallowest([&](const Group& one) { return one.code() == code; });
  if (group == nullptr || std::exchange(last_sent_on_, group->number()) == group->number()) return;
  Rank rank = group->rank();
  const std::span sparks = group->sparks().first(std::min(group->size(), policy::kMostSentOn));
  for (const SparkQueue::Spark& spark : sparks) {
    rank.steps.back() = spark.step;
    if (SparkQueue::is_waiting(spark.thunk) && may_leave(spark.thunk, code, /*is_sample=*/false))
      leave_for_data(rank, spark.thunk, {});
  }
  push_leaving();
}

void Scheduler::start_here(const Notes::Spark& spark, Time now) {
  note_start(tasks_.start(spark.thunk, spark.rank, Urgency::kSpeculative), spark.thunk, now);
}

// A walk of a spread tree would otherwise reach each node only once all the nodes above it had got there in
// their own work.
bool Scheduler::unfold(const Rank& rank, Value thunk, Time now) {
  if (!policy::kUnfolding || is_full_ || drops_sparks_ || !SparkQueue::is_waiting(thunk) ||
      tasks_.waiting() >= policy::kMostBegunPlots * evaluators_.size() || is_wasteful(now))
    return false;
  note_start(tasks_.start_ahead(thunk, rank), thunk, now);
  return true;
}

void Scheduler::note_start(TaskRecord& task, Value thunk, Time now) {
  const Grains::Key key{thunk.header().low(), task.rank.depth_words};
  last_spark_time_ = grains_.mean(key).value_or(Duration{});
  tasks_.stalls().on_started(key, last_spark_time_, now);
  task.grain = key;
  task.began_at = now;
}

bool Scheduler::stays(const Rank& rank, Value thunk, Value sibling, const Arrival& arrival) {
  if (!SparkQueue::is_waiting(thunk)) return false;
  pipelines_.note(thunk);
  return !leave_for_data(rank, thunk, sibling, arrival);
}

bool Scheduler::leave_for_data(const Rank& rank, Value thunk, Value sibling, const Arrival& arrival) {
  if (!SparkQueue::is_waiting(thunk)) return false;
  const std::optional<net::Peer> home =
      policy::kFollowing ? listener_.place_for(thunk, sibling, arrival.sender) : std::nullopt;
  if (home && arrival.hops == 0) ballast_.on_sent_from_maker(thunk.header().low());
  home ? send_to(*home, rank, thunk, arrival.hops + 1) : ballast_.on_unplaced(thunk.header().low());
  return home.has_value();
}

// Its first sparks may have been started or stolen already.
void Scheduler::share_out(const Notes::List& round, Time now) {
  const Group* group = sparks_.shallowest([&](const Group& one) {
    return one.code() == round.code && !one.is_borrowed() && one.size() <= round.length &&
           one.gone() + one.size() >= round.length;
  });
  if (group == nullptr || shares_.width() == 0) return;
  const Duration work =
      grains_.mean_at_any_depth(round.code).value_or(Duration{}) * static_cast<int64_t>(round.length);
  if (!policy::kShares.applies(round.length >= shares_.width() && !is_wasteful(now) &&
                               work > policy::kLeastSharedRound * std::ssize(evaluators_) &&
                               listener_.suits_share(group->thunk(), group->sibling())))
    return;
  const std::vector<Shares::Node> nodes = shares_.cut(round.length);
  auto node = nodes.end() - std::ssize(group->sparks());
  Rank rank = group->rank();
  for (const SparkQueue::Spark& spark : group->sparks()) {
    rank.steps.back() = spark.step;
    if (*node && SparkQueue::is_waiting(spark.thunk)) send_to(**node, rank, spark.thunk, kMaxHops);
    ++node;
  }
  push_leaving();
}

void Scheduler::send_to(const net::Peer& node, const Rank& rank, Value thunk, uint32_t hops) {
  ballast_.on_placed(thunk, /*is_arrival=*/false);
  Batch& batch = leaving_[{node, hops}];
  batch.runs.push_back({rank, 1});
  batch.thunks.push_back(thunk);
}

void Scheduler::send_sown(const net::Peer& node, const Rank& rank, std::span<const Value> thunks) {
  for (size_t first = 0; first < thunks.size(); first += policy::kMaxBatchSparks) {
    const auto part = thunks.subspan(first, std::min(policy::kMaxBatchSparks, thunks.size() - first));
    std::vector<Batch>& batches = sown_[node];
    if (batches.empty() || batches.back().thunks.size() + part.size() > policy::kMaxBatchSparks)
      batches.push_back({.hops = kMaxHops, .is_sown = true});
    batches.back().runs.push_back({rank.sibling(first), part.size()});
    batches.back().thunks.insert(batches.back().thunks.end(), part.begin(), part.end());
  }
}

void Scheduler::push_leaving() {
  if (leaving_.empty() && sown_.empty()) return;
  for (auto& [place, batch] : std::exchange(leaving_, {})) {
    batch.hops = place.second;
    push(place.first, std::move(batch));
  }
  for (auto& [node, batches] : std::exchange(sown_, {})) {
    for (Batch& batch : batches) push(node, std::move(batch));
  }
}

// Lending one spark may take another along.
void Scheduler::push(const net::Peer& node, Batch batch) {
  auto thunk = batch.thunks.begin();
  for (Batch::Run& run : batch.runs) {
    const auto end = thunk + static_cast<ptrdiff_t>(run.count);
    run.count = std::count_if(std::exchange(thunk, end), end, SparkQueue::is_waiting);
  }
  std::erase_if(batch.runs, [](const Batch::Run& run) { return run.count == 0; });
  std::erase_if(batch.thunks, std::not_fn(SparkQueue::is_waiting));
  if (!batch.thunks.empty()) listener_.push(node, batch);
}

}  // namespace lazuli::sched
