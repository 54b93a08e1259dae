#include "heap/collection.h"

#include <algorithm>

#include "heap/world.h"

namespace lazuli::heap {
namespace {

constexpr size_t kChancesBeforeRecruiting = 50;  // About 0.2 ms of copying, which waking threads would cost.
constexpr size_t kChunksWorthSharing = 64;
constexpr uint64_t kFewRootWords = 512;
constexpr uint64_t kAllocatedPerRoot = 64;

}  // namespace

Collection::Collection(Spaces& spaces, Signal& signal)
    : spaces_(spaces), crew_(spaces.allocators.size(), *this, signal) {
  for (size_t i = 0; i < spaces.allocators.size(); ++i) collectors_.emplace_back(*this, spaces, i);
}

Collection::Result Collection::run(const Plan& plan, std::span<Roots* const> roots) {
  plan_ = plan;
  roots_ = roots;
  leader_ = this_evaluator();
  is_shared_ = plan.has_helpers && !is_solitary();
  chances_ = 0;
  ++number_;
  spaces_.side ^= 1;
  if (plan.is_major) {
    for (Collector& collector : collectors_) collector.begin_sample(spaces_.old.bytes());
    condemn();
  }
  Collector& leader = collectors_[leader_];
  leader.join();

  for (Roots* one : roots) one->trace(leader);
  const Time start = now();
  run_parts(Step::Trace);
  tracing_ = now() - start;
  do {
    finish_tracing();
  } while (std::ranges::any_of(roots, [&](Roots* one) { return one->trace_dependents(leader); }));
  finish_tracing();
  leader.reached_tasks_.clear();
  run_parts(Step::Sweep);
  for (Roots* one : roots) one->sweep(leader);

  Result result{.tally = settle(), .tracing = tracing_};
  for (Collector& collector : collectors_) {
    const uint64_t words = collector.tally_.copied_words() + collector.tally_.marked_words;
    result.busiest_words =
        std::max(result.busiest_words, words - std::exchange(collector.reported_words_, words));
  }
  before_ += result.tally;
  spaces_.note_survivors(result.tally.survivor_words);
  const size_t kept_bytes = result.tally.old_words() * kWordBytes;
  if (plan.is_major) {
    spaces_.old.condemned_chunks() < kChunksWorthSharing ? spaces_.old.measure(0, 1)
                                                         : run_parts(Step::Measure);
    result.hole_bytes = spaces_.old.sweep(kept_bytes);
    note_contents(kept_bytes + result.tally.survivor_words * kWordBytes);
  } else {
    spaces_.old.count(kept_bytes);
    may_linger_ =
        result.tally.root_words <= std::max(kFewRootWords, result.tally.allocated_words / kAllocatedPerRoot);
  }
  if (wants_help()) wants_help_ = false;
  if (!is_shared_ && spaces_.old.stock().is_low() && recruiter_) recruiter_();
  return result;
}

void Collection::note_contents(size_t live_bytes) {
  constexpr size_t kPeakPerStep = 16;
  if (live_bytes <= peak_contents_bytes_ + peak_contents_bytes_ / kPeakPerStep) return;
  std::vector<const ContentsSample*> samples;
  for (const Collector& collector : collectors_) samples.push_back(&collector.sample_);
  Contents contents = ContentsSample::estimate(samples, live_bytes);
  if (contents.empty()) return;
  peak_contents_ = std::move(contents);
  peak_contents_bytes_ = live_bytes;
}

void Collection::condemn() {
  for (Allocator& allocator : spaces_.allocators) {
    allocator.uncounted_words = 0;
    allocator.old.top = allocator.old.end = nullptr;
  }
  for (Collector& collector : collectors_) collector.lanes_ = {};
  spaces_.old.condemn(plan_.in_place);
}

void Collection::finish_tracing() {
  Collector& leader = collectors_[leader_];
  const Time start = plan_.is_major ? now() : Time{};
  leader.drain();
  crew_.finish(leader_);
  if (!plan_.is_major) return;
  tracing_ += now() - start;
  for (Collector& other : collectors_) {
    if (&other == &leader || other.reached_tasks_.empty()) continue;
    leader.reached_tasks_.insert(leader.reached_tasks_.end(), other.reached_tasks_.begin(),
                                 other.reached_tasks_.end());
    other.reached_tasks_.clear();
  }
}

void Collection::for_each_part(const PartStep& step) {
  const Time start = now();
  dependents_step_ = &step;
  run_parts(Step::Dependents);
  tracing_ += now() - start;
  finish_tracing();
}

void Collection::run_parts(Step step) {
  step_ = step;
  if (is_shared_) return crew_.run_round(leader_);
  for (size_t part = 0; part < collectors_.size(); ++part) do_part(leader_, part);
}

void Collection::do_part(size_t self, size_t part) {
  Collector& collector = collectors_[self];
  collector.join();
  switch (step_) {
    case Step::Trace:
      return trace_part(collector, part);
    case Step::Dependents:
      (*dependents_step_)(collector, part);
      return collector.drain();
    case Step::Sweep:
      for (Roots* one : roots_) one->sweep_part(collector, part);
      return;
    case Step::Measure:
      return spaces_.old.measure(part, collectors_.size());
  }
}

void Collection::trace_part(Collector& collector, size_t part) {
  Allocator& allocator = spaces_.allocators[part];
  const uint64_t copied_before = collector.tally_.copied_words();
  collector.tally_.allocated_words += spaces_.empty_nursery(part);
  collector.trace_allocations(allocator);
  for (Roots* one : roots_) one->trace_part(collector, part);
  collector.drain();
  allocator.copied_words = collector.tally_.copied_words() - copied_before;
}

void Collection::take_slots(size_t self, std::span<Value* const> slots) {
  collectors_[self].join();
  collectors_[self].push(slots);
}

bool Collection::may_share() {
  if (collectors_.size() == 1 || is_solitary()) return false;
  if (this_evaluator() == leader_ && ++chances_ == kChancesBeforeRecruiting) {
    if (!is_shared_) is_shared_ = true;
    wants_help_ = true;
    if (recruiter_) recruiter_();
  }
  return is_shared_;
}

Tally Collection::settle() {
  finish_tracing();
  Tally total;
  for (const Collector& collector : collectors_) total += collector.tally_;
  return total -= before_;
}

}  // namespace lazuli::heap
