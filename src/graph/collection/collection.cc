#include "graph/collection/collection.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lazuli::graph {
namespace {

constexpr size_t kLeastGrowthBytes = size_t{4} << 20;
constexpr size_t kSmallHeapBytes = size_t{32} << 20;
constexpr Duration kCachePeriod = 2s;
// The least costs of a major collection. The last one's time counts if it is more, but it may have lost its
// core.
constexpr Duration kFixedCost = 50us;
constexpr Duration kCostPerByte = 1ns;
constexpr Duration kCostPerPage = 1us;
constexpr int kMostCostPerGuess = 8;
constexpr int kRestPerCost = 100;
constexpr int kHurriedRestPerCost = 10;
constexpr size_t kGainParts = 10;
constexpr int kRestsInVain = 8;
constexpr int kPinRestPerCost = 30;
constexpr size_t kLimitPerRoomyHeap = 16;
constexpr Duration kLeastRest = 20ms;
constexpr Duration kLeastHurriedRest = 2ms;

size_t with_growth(size_t bytes) { return bytes + bytes / 4 + kLeastGrowthBytes; }

}  // namespace

Collection::Collection(Tables& tables, Regions& regions, ThunkCopies& thunks, Reruns& reruns,
                       DroppedInputs& dropped_inputs, Census& census)
    : tables_(tables),
      regions_(regions),
      thunks_(thunks),
      reruns_(reruns),
      dropped_inputs_(dropped_inputs),
      census_(census),
      collected_at_(tables.host.now()),
      cache_aged_at_(collected_at_) {
  tables_.heap.add_roots(this);
}

Collection::~Collection() { tables_.heap.remove_roots(this); }

// The head of a stream is looked for before the heap has grown by much. A reader's hold hides a recipe that
// pins the same cells, until it is released.
bool Collection::may_pin_stream() const {
  const size_t old_bytes = tables_.heap.old_bytes();
  const size_t live_bytes = tables_.heap.statistics().live_bytes + tables_.heap.lasting_bytes();
  if (is_mostly_spare_ && (tables_.routes.has_rising_recipe() || cache_growth_.is_rising())) {
    // The recipes of a search in rounds rise too, and its peers wait while this node collects.
    const bool can_wait = live_bytes >= kSmallHeapBytes &&
                          old_bytes < tables_.heap.limit_bytes() / kLimitPerRoomyHeap &&
                          tables_.host.now() < collected_at_ + kPinRestPerCost * likely_cost();
    return old_bytes > with_growth(live_bytes) && !can_wait;
  }
  return has_releases_ && live_bytes < kSmallHeapBytes && old_bytes > live_bytes + kSmallHeapBytes / 2;
}

Duration Collection::likely_cost() const {
  const Duration guess = kFixedCost +
                         (tables_.heap.old_bytes() + tables_.machine.stack_bytes()) * kCostPerByte +
                         tables_.directory.page_count() * kCostPerPage;
  return std::clamp(tables_.heap.statistics().last_major_time, guess, kMostCostPerGuess * guess);
}

// A large heap that is kept gains nothing by being traced, and every walk of it waits for the node that is.
bool Collection::was_in_vain() const {
  const size_t live_bytes = tables_.heap.statistics().live_bytes;
  return live_bytes >= kSmallHeapBytes && live_bytes > old_before_bytes_ - old_before_bytes_ / kGainParts;
}

void Collection::note_cancelled(Value spark) {
  if (cancelled_.empty()) cancelled_at_ = tables_.host.now();
  cancelled_.push_back(spark);
}

Time Collection::step(Time now) {
  heap::Heap& heap = tables_.heap;
  if (may_pin_stream() || regions_.is_bloated()) heap.collect(true);
  has_changed_ = has_changed_ || has_releases_ || tables_.machine.runs() != runs_at_collection_;
  while (!cancelled_.empty() && follow(cancelled_.back()).is_evaluated()) cancelled_.pop_back();
  const bool is_hurried = is_hurried_ || !cancelled_.empty();
  if (!is_hurried &&
      (!has_changed_ || tables_.placeholders.size() + tables_.copies.size() + thunks_.size() == 0))
    return kNever;
  const Duration cost = likely_cost();
  const Duration rest =
      (is_hurried ? std::max(kLeastHurriedRest, kHurriedRestPerCost * cost)
                  : std::max(kLeastRest, kRestPerCost * cost * (was_in_vain() ? kRestsInVain : 1)));
  const Time rested = collected_at_ + nodes_per_core_ * rest;
  const Time due = is_hurried && !is_hurried_ ? std::max(rested, cancelled_at_ + cost) : rested;
  if (now < due) return due;
  heap.collect(true);

  return kNever;
}

void Collection::trace(heap::Collector& collector) {
  phase_ = Phase::Roots;
  held_bytes_ = 0;
  has_changed_ = !collector.is_major();
  if (collector.is_major()) {
    collected_at_ = tables_.host.now();
    old_before_bytes_ = tables_.heap.old_bytes();
    runs_at_collection_ = tables_.machine.runs();
    is_hurried_ = has_releases_ = false;
    age_cache();
  }
  tables_.holds.trace(collector);
}

// What a cached input keeps on other nodes cannot be seen from here. So time passes faster for the cache
// while the heap grows.
void Collection::age_cache() {
  const size_t live_bytes = tables_.heap.statistics().live_bytes;
  live_at_ageing_bytes_ = std::min(live_at_ageing_bytes_, live_bytes);
  if (collected_at_ <= cache_aged_at_ + kCachePeriod && live_bytes <= with_growth(live_at_ageing_bytes_))
    return;
  cache_aged_at_ = collected_at_;
  live_at_ageing_bytes_ = live_bytes;
  tables_.directory.age_cache();
}

void Collection::trace_cache(heap::Collector& collector) {
  const size_t before = collector.is_major() ? collector.kept_bytes() : 0;
  tables_.directory.trace_cached(collector);
  if (!collector.is_major()) return;
  if (tables_.directory.take_cache_hit()) cache_growth_ = {};
  if (cache_growth_.is_runaway(collector.kept_bytes() - before)) tables_.directory.drop_cache();
  remains_.trace(collector);
}

// The heap calls this only when the machine has nothing more to trace. For a census, the cache is a root.
bool Collection::trace_dependents(heap::Collector& collector) {
  if (phase_ != Phase::Recipes && regions_.trace_rooted(collector)) return true;
  const bool is_for_census = collector.is_major() && census_.is_open();
  const size_t before = collector.is_major() ? collector.kept_bytes() : 0;
  switch (phase_) {
    case Phase::Roots:
      if (collector.is_major()) task_bytes_ = before;
      if (is_for_census) {
        tables_.holds.trace_undoubted(collector);
        held_bytes_ = collector.kept_bytes() - before;
        trace_cache(collector);
      }
      phase_ = Phase::Undoubted;
      return true;
    case Phase::Undoubted:
      if (collector.is_major()) census_.note_unreached(collector);
      tables_.directory.trace_pinned(collector);
      if (collector.is_major()) census_.note_held(held_bytes_ + collector.kept_bytes() - before);
      phase_ = Phase::Held;
      return true;
    case Phase::Held:
      used_bytes_ = before;
      if (!is_for_census) trace_cache(collector);
      phase_ = Phase::Cache;
      return true;
    case Phase::Cache:
      if (collector.is_major()) needed_bytes_ = before;
      tables_.directory.sweep(collector, [&](Address address, Value value) {
        if (tables_.options.self == tables_.options.root) dropped_inputs_.add(address, value);
      });
      regions_.cut_off_unreached(collector);
      tables_.placeholders.let_go_of_unreached(collector);
      tables_.copies.sweep(collector);
      thunks_.sweep(collector);
      tables_.machine.memo().forget_unreached(collector);
      tables_.routes.begin_collection(collector);
      phase_ = Phase::Recipes;
      return true;
    case Phase::Recipes:
      break;
  }
  return tables_.routes.trace_recipes(collector);
}

void Collection::sweep(heap::Collector& collector) {
  tables_.routes.end_collection(collector);
  tables_.placeholders.sweep(collector);
  reruns_.sweep(collector);
  std::erase_if(cancelled_, [&](Value& spark) {
    return collector.is_major() || spark.is_immediate() || !collector.survives(spark);
  });
  dropped_inputs_.sweep(collector);
  regions_.sweep(collector);
  tables_.directory.sweep_placeholders(collector);
  if (!collector.is_major()) return;
  is_mostly_spare_ = collector.kept_bytes() > 2 * used_bytes_;
  spdlog::debug("kept {} MiB for tasks, {} with holds, {} with the cache, {} with recipes; regions {}",
                task_bytes_ >> 20, used_bytes_ >> 20, needed_bytes_ >> 20, collector.kept_bytes() >> 20,
                regions_.bytes() >> 20);
}

}  // namespace lazuli::graph
