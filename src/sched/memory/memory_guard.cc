#include "sched/memory/memory_guard.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "machine/eviction.h"
#include "machine/heap_summary.h"
#include "machine/spill/bales.h"
#include "machine/stored_data.h"

namespace lazuli::sched {
namespace {

constexpr size_t kMaxHoardBytes = size_t{512} << 20;
constexpr size_t kLeastTrimmedBytes = size_t{64} << 20;
constexpr size_t kLimitPerTaskInTurn = size_t{8} << 20;  // One that works on a table holds about 1 MiB.

size_t full_bytes(size_t limit_bytes) { return limit_bytes / 4 * 3; }

// A collection that looks for useless sparks may take one part in so many of the time. Once one has found
// some, more are likely.
struct Pace {
  Duration least_interval;
  int64_t parts;
};
constexpr Pace kCalm{40ms, 100};
constexpr Pace kAfterWaste{4ms, 20};

// A guess that does not depend on the clock.
Duration collection_cost(const heap::Heap& heap) {
  const size_t live_bytes = heap.statistics().live_bytes;
  return 30us + Duration(live_bytes / 2 + std::max(live_bytes, heap.old_bytes()) / 4);
}

}  // namespace

MemoryGuard::MemoryGuard(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap,
                         Time now)
    : machine_(machine), scheduler_(scheduler), global_heap_(global_heap), measured_at_(now) {}

void MemoryGuard::set_roster(const Roster& roster, const net::Peer& self, size_t cores) {
  nodes_per_core_ = std::max<int64_t>(static_cast<int64_t>(roster.on_machine_of(self).size() / cores), 1);
  global_heap_.set_nodes_per_core(nodes_per_core_);
  // A roster keeps the places of nodes that have left.
  const size_t own = roster.place_of(self).value_or(0);
  std::vector<net::Peer> nodes;
  for (size_t step = 1; step < roster.size(); ++step) {
    if (const size_t place = (own + step) % roster.size(); roster.is_present(place))
      nodes.push_back(roster.at(place));
  }
  has_peers_ = !nodes.empty();
  spiller_.set_peers(nodes, self.incarnation.low);
  nodes.insert(nodes.begin(), roster.at(own));
  global_heap_.set_nodes(nodes.size());
  global_heap_.set_key_owners(std::move(nodes));
}

size_t MemoryGuard::held_bytes() const {
  return machine_.stack_bytes() + machine_.kernel_bytes() + scheduler_.sparks().bytes() + surge_bytes_ +
         global_heap_.table_bytes() + machine_.tables().bytes() + machine_.memo().bytes() +
         machine_.bales().held_bytes();
}

size_t MemoryGuard::used_bytes() const { return machine_.heap().statistics().live_bytes + held_bytes(); }

// Data that is in use comes straight back, so none leaves a node on which it fits. The heap itself must stay
// within the limit, and grows between two steps.
bool MemoryGuard::is_overfull(size_t limit_bytes) const {
  constexpr size_t kLeastStepBytes = size_t{192} << 10;
  const size_t step_bytes = std::max(limit_bytes / 32, kLeastStepBytes);
  return used_bytes() > limit_bytes || machine_.heap().statistics().live_bytes + step_bytes > limit_bytes;
}

// Bales for other nodes need room in memory until they have gone. Parcels stay on this one.
size_t MemoryGuard::round_bytes(size_t limit_bytes) const {
  if (spiller_.makes_parcels()) return limit_bytes / 16 * 15;
  return limit_bytes / 16 * (spiller_.has_disk_for(limit_bytes / 2) ? 14 : 13);
}

// Speculation must be stopped before it has passed the limit. Young objects and packets come on top of what
// this sees, so the steps shorten as the limit nears.
bool MemoryGuard::has_outgrown(size_t limit_bytes) const {
  const size_t old_bytes = machine_.heap().old_bytes();
  const size_t live_bytes = machine_.heap().statistics().live_bytes;
  if (old_bytes + held_bytes_ <= limit_bytes / 2) return false;
  const size_t held_bytes = held_bytes_ + std::max(machine_.stack_bytes(), stack_bytes_) - stack_bytes_;
  const size_t room_bytes = limit_bytes - std::min(limit_bytes, live_bytes + held_bytes);
  if (is_overflowing_)
    return old_bytes + held_bytes > round_bytes(limit_bytes) && old_bytes > live_bytes + limit_bytes / 32;
  if (is_lingering_) return old_bytes > live_bytes + limit_bytes / 8;
  const size_t step_bytes =
      may_hurry_ ? room_bytes / 8 * 7 : std::min(std::max(room_bytes / 8, limit_bytes / 32), room_bytes / 2);
  return old_bytes + held_bytes > full_bytes(limit_bytes) &&
         old_bytes > live_bytes + std::max(step_bytes, limit_bytes / 128);
}

bool MemoryGuard::is_pressed(size_t limit_bytes) const {
  return machine_.heap().statistics().major_collections != collections_ || has_outgrown(limit_bytes);
}

// The sum reads every evaluator's count, so it is taken only by one that has many.
bool MemoryGuard::is_flooded(size_t limit_bytes) const {
  constexpr size_t kLeastGrowthParts = 64;
  if (has_outgrown(limit_bytes)) return true;
  const Sparks& sparks = scheduler_.sparks();
  return sparks.bytes_of(heap::this_evaluator()) > limit_bytes / 4 / machine_.evaluators() &&
         sparks.bytes() > spark_bytes_ + limit_bytes / kLeastGrowthParts;
}

void MemoryGuard::step(size_t limit_bytes, Time now) {
  const heap::Heap& heap = machine_.heap();
  const size_t before_bytes = std::exchange(spark_bytes_, scheduler_.sparks().bytes());
  surge_bytes_ = std::max(spark_bytes_ - std::min(spark_bytes_, before_bytes), surge_bytes_ / 2);
  global_heap_.accept_deposits(
      std::max(limit_bytes / 8 * 5, static_cast<size_t>(crowded_share_ * static_cast<double>(limit_bytes))));
  // No task runs during a census, but other nodes' fetches still bring deposits back, and nothing can be
  // baled.
  if (awaits_census_ && is_overflowing_ && used_bytes() <= limit_bytes &&
      heap.old_bytes() + held_bytes_ > limit_bytes / 16 * 15 && has_outgrown(limit_bytes)) {
    global_heap_.cut_census_short();
    awaits_census_ = false;
  }
  if (is_held_ || appeal_ == Appeal::kMade || spiller_.is_busy(now) ||
      (awaits_census_ && global_heap_.is_in_census()))
    return;
  if (is_overflowing_ && !is_waiting() && (has_outgrown(limit_bytes) || used_bytes() > limit_bytes / 8 * 7)) {
    // What has come from other nodes leaves its bytes as garbage.
    spill(spiller_.is_reading() ? limit_bytes / 2 : round_bytes(limit_bytes) - limit_bytes / 8, limit_bytes,
          now);
    if (spiller_.is_busy(now)) return;
  }

  const bool has_collected = heap.statistics().major_collections != collections_;
  const bool has_lost_room = limit_bytes < checked_limit_bytes_ && used_bytes() > limit_bytes;
  if (!has_collected && (must_measure_ || has_lost_room || has_outgrown(limit_bytes) || may_hold_waste(now)))
    collect(now);

  if (heap.statistics().major_collections != collections_) {
    must_measure_ = false;
    measured_at_ = now;
    note_collection(limit_bytes);
  } else if (!is_waiting() && !has_held_changed(limit_bytes)) {
    return;
  }
  const size_t found_bytes = held_bytes();
  scheduler_.settle(now);
  park_hoarders(limit_bytes);
  if (!is_waiting() && (needs_copies() ? is_overfull(limit_bytes) : used_bytes() > limit_bytes))
    note_overflow();
  do {
    relieve(limit_bytes, now);
  } while (spilled_from_bytes_ && !spiller_.is_busy(now));
  if (used_bytes() <= limit_bytes / 8 * 7) vain_reliefs_ = 0;
  if (!is_waiting() && used_bytes() > limit_bytes / 8 * 7) park_all();
  // Queues and tables that have grown leave their old copies with the allocator, and nothing counts those.
  if (used_bytes() > std::max(full_bytes(limit_bytes), kLeastTrimmedBytes)) malloc_trim(0);
  scheduler_.set_full(used_bytes() > full_bytes(limit_bytes));
  const bool has_spilled = machine_.bales().size() + machine_.bales().cellar().size() > 0;
  scheduler_.ballast().set_has_spilled(has_spilled);
  scheduler_.tasks().limit_turns(
      has_spilled || used_bytes() > limit_bytes / 2 ? limit_bytes / kLimitPerTaskInTurn : SIZE_MAX);
  is_overflowing_ = is_overflowing_ && has_spilled && !spiller_.was_mostly_copies();
  may_hurry_ = !scheduler_.is_speculating() && machine_.stack_bytes() < limit_bytes / 16 &&
               spiller_.has_disk_for(limit_bytes);
  machine_.heap().expect_growth(is_overflowing_ ? round_bytes(limit_bytes) + limit_bytes / 32 : 0);
  collections_ = heap.statistics().major_collections;
  checked_limit_bytes_ = limit_bytes;
  held_bytes_ = held_bytes();
  stack_bytes_ = machine_.stack_bytes();
  shed_bytes_ = found_bytes - std::min(found_bytes, held_bytes_);
}

// A check on a full node takes a collection. Some of what it frees, such as an index of the heap, is back
// with the next fetch, and that alone must not bring the next check.
bool MemoryGuard::has_held_changed(size_t limit_bytes) const {
  const size_t most_bytes = std::min(limit_bytes, kMaxHoardBytes);
  const size_t step_bytes = most_bytes / (used_bytes() > full_bytes(limit_bytes) ? 64 : 16);
  const size_t bytes = held_bytes();
  return bytes + step_bytes <= held_bytes_ ||
         bytes >= held_bytes_ + std::min(shed_bytes_, limit_bytes / 16) + step_bytes;
}

bool MemoryGuard::may_hold_waste(Time now) const {
  const Pace pace = scheduler_.is_wasteful(now) ? kAfterWaste : kCalm;
  const Duration since = (scheduler_.worked() - worked_at_collection_) / nodes_per_core_;
  if (since < pace.least_interval || since < pace.parts * collection_cost(machine_.heap())) return false;
  return scheduler_.is_speculating() ||
         (scheduler_.tasks().ready() > 0 && global_heap_.counters().loans_made > 0);
}

// Other nodes can let go of its data while it does no work.
bool MemoryGuard::measure_after(Duration least_age, Time now) {
  const bool may_have_changed = has_peers_ || scheduler_.worked() > worked_at_collection_;
  must_measure_ = must_measure_ || (may_have_changed && now >= measured_at_ + least_age);
  return must_measure_;
}

// Others' appeals take no more than a part of its time.
bool MemoryGuard::measure_for_another(Time now) {
  constexpr int kParts = 4;
  return measure_after(kParts * collection_cost(machine_.heap()), now);
}

bool MemoryGuard::measure_if_stale(Time now) {
  constexpr Duration kLeastAge = 5s;
  constexpr size_t kNoticeableParts = 256;
  const size_t most_bytes =
      std::max(used_bytes(), machine_.heap().old_bytes()) + machine_.bales().cellar().disk_bytes();
  const bool is_noticeable = most_bytes > machine_.heap().limit_bytes() / kNoticeableParts;
  return is_noticeable &&
         measure_after(std::max(kLeastAge, kCalm.parts * collection_cost(machine_.heap())), now);
}

void MemoryGuard::park_hoarders(size_t limit_bytes) {
  const size_t budget_bytes = std::min(limit_bytes / 4, kMaxHoardBytes);
  if (used_bytes() <= limit_bytes / 2) return;
  Tasks& tasks = scheduler_.tasks();
  std::vector<TaskRecord*> hoarders = tasks.hoarders();
  std::erase_if(hoarders, [&](const TaskRecord* task) {
    return tasks.hoard_bytes(*task) < budget_bytes / 8 || Tasks::urgency(*task) != Urgency::kSpeculative;
  });
  size_t total_bytes = 0;
  for (const TaskRecord* task : hoarders) total_bytes += tasks.hoard_bytes(*task);
  // Each evaluator has a budget, as if it were a node.
  if (total_bytes <= std::min(limit_bytes / 4, machine_.evaluators() * budget_bytes))
    std::erase_if(hoarders, [&](const TaskRecord* task) { return tasks.hoard_bytes(*task) <= budget_bytes; });
  for (TaskRecord* task : hoarders) tasks.set_aside(*task, Aside::kParked);
}

// Whoever holds the memory, what is left of it is for the work that is needed.
void MemoryGuard::park_all() {
  Tasks& tasks = scheduler_.tasks();
  for (TaskRecord* task : tasks.hoarders()) {
    if (Tasks::urgency(*task) == Urgency::kSpeculative) tasks.set_aside(*task, Aside::kParked);
  }
}

// A call loses only time by that. Attempts are left to eviction, since two that take turns would never end.
void MemoryGuard::drop_kernel_calls(size_t limit_bytes) {
  if (machine_.kernel_bytes() == 0) return;
  Tasks& tasks = scheduler_.tasks();
  const auto call_of = [&](const TaskRecord* task) { return machine_.task(task->id).kernel_call.get(); };
  std::vector<TaskRecord*> callers = tasks.hoarders();
  std::erase_if(callers, [&](const TaskRecord* task) {
    return call_of(task) == nullptr || task->attempter != nullptr || Tasks::is_dormant(*task);
  });
  std::ranges::stable_sort(callers, std::greater{},
                           [&](const TaskRecord* task) { return call_of(task)->began_at(); });
  for (TaskRecord* task : callers) {
    if (used_bytes() <= limit_bytes) return;
    machine_.drop_kernel_call(task->id);
    tasks.set_aside(*task, Aside::kParked);
  }
}

bool MemoryGuard::spills_copies(size_t limit_bytes) const {
  return needs_copies() && spiller_.has_disk_for(limit_bytes / 2);
}

void MemoryGuard::shed(size_t limit_bytes) {
  constexpr int kWorkPerCollection = 8;
  const heap::Heap& heap = machine_.heap();
  const Duration worked = scheduler_.worked() - worked_at_shedding_;
  const Duration cost = collection_cost(heap);
  if (worked > kWorkPerCollection * cost) vain_sheddings_ = std::min(vain_sheddings_, 1);
  if (needs_copies() && !is_overfull(limit_bytes)) return;
  const size_t before_bytes = used_bytes();
  const uint64_t collections = heap.statistics().major_collections;
  const bool is_overfull_now = is_overfull(limit_bytes);
  if (is_overfull_now) machine_.stored_data().evict();
  global_heap_.shed(is_overfull_now);
  if (heap.statistics().major_collections == collections) return;
  spdlog::debug("shedding took a node from {} to {} bytes, after {} ms of work", before_bytes, used_bytes(),
                worked / 1ms);
  const bool was_vain = used_bytes() + limit_bytes / 8 > before_bytes || worked < cost;
  vain_sheddings_ = was_vain ? vain_sheddings_ + 1 : 0;
  worked_at_shedding_ = scheduler_.worked();
}

void MemoryGuard::note_shedding_round() {
  const Duration worked = scheduler_.worked() - std::exchange(worked_at_shedding_, scheduler_.worked());
  if (worked < collection_cost(machine_.heap())) ++vain_sheddings_;
}

void MemoryGuard::relieve(size_t limit_bytes, Time now) {
  constexpr size_t kLeastGainParts = 64;
  constexpr size_t kRetryParts = 16;
  const bool has_appealed = std::exchange(appeal_, Appeal::kNone) == Appeal::kAnswered;
  if (has_appealed && used_bytes() > limit_bytes) return make_room(limit_bytes, now);
  const std::optional<size_t> before_bytes = std::exchange(spilled_from_bytes_, std::nullopt);
  if (used_bytes() > full_bytes(limit_bytes)) machine_.tables().spares().shed();
  while (used_bytes() > full_bytes(limit_bytes) && machine_.memo().shed()) {
  }
  drop_kernel_calls(limit_bytes);
  const bool is_cramped = needs_copies() && is_overfull(limit_bytes);
  const bool spills_first = is_cramped && spills_copies(limit_bytes) && stuck_at_bytes_ == 0;
  if (before_bytes ? is_cramped : used_bytes() > full_bytes(limit_bytes) && !spills_first) shed(limit_bytes);
  if (used_bytes() > limit_bytes) machine_.tables().mailbox().shed();
  if (before_bytes) spdlog::debug("spilling took a node from {} to {} bytes", *before_bytes, used_bytes());
  if (!std::exchange(awaits_census_, false) && !before_bytes && used_bytes() > full_bytes(limit_bytes)) {
    if ((used_bytes() > limit_bytes && !spiller_.has_disk_for(limit_bytes)) || global_heap_.is_census_due())
      global_heap_.begin_census();
    awaits_census_ = global_heap_.is_in_census();
    if (awaits_census_) return;
  }
  const bool is_stuck = before_bytes && used_bytes() + limit_bytes / kLeastGainParts > *before_bytes;
  if (before_bytes) stuck_at_bytes_ = is_stuck ? used_bytes() : 0;
  if (before_bytes && !is_stuck) spiller_.on_relief();
  if (before_bytes)
    is_overflowing_ =
        used_bytes() <= full_bytes(limit_bytes) && used_bytes() + limit_bytes / 8 <= *before_bytes;
  const size_t retry_bytes = std::min(stuck_at_bytes_ + limit_bytes / kRetryParts, limit_bytes);
  const bool is_due =
      (((is_cramped && needs_copies()) || is_hovering(limit_bytes)) && used_bytes() > retry_bytes) ||
      (is_overfull(limit_bytes) && used_bytes() > (puts_off_spilling_ ? limit_bytes : retry_bytes));
  const bool is_unfinished = before_bytes && spiller_.can_go_on() && used_bytes() > limit_bytes / 8 * 5;
  const bool may_help = spiller_.take_wait_for_disk() || spiller_.take_held_back() || !is_stuck;
  if (may_help && spiller_.has_outlet() && (is_due || is_unfinished)) spill(0, limit_bytes, now);
  if (!is_waiting() && used_bytes() > limit_bytes && spiller_.insist(now)) spilled_from_bytes_ = used_bytes();
  if (is_waiting() || used_bytes() <= limit_bytes) return;
  if (limit_bytes >= machine_.heap().limit_bytes()) return make_room(limit_bytes, now);
  appeal_ = Appeal::kMade;
  ++appeals_;
}

void MemoryGuard::note_collection(size_t limit_bytes) {
  const Duration worked = scheduler_.worked() - std::exchange(worked_at_collection_, scheduler_.worked());
  const bool is_dear = used_bytes() > limit_bytes / 8 * 7 && worked < collection_cost(machine_.heap());
  dear_collections_ = is_dear ? dear_collections_ + 1 : dear_collections_ / 2;
  is_lingering_ = (is_lingering_ || dear_collections_ >= kMostVainReliefs) &&
                  used_bytes() > limit_bytes / 8 * 7 && used_bytes() <= limit_bytes &&
                  !spiller_.has_disk_for(limit_bytes);
}

bool MemoryGuard::is_hovering(size_t limit_bytes) const {
  return dear_collections_ >= kMostVainReliefs && used_bytes() > limit_bytes / 8 * 7 &&
         spiller_.has_disk_for(limit_bytes);
}

// The last relief was in vain if the tasks have since worked for less than the time of one collection.
void MemoryGuard::note_overflow() {
  const Duration worked = scheduler_.worked() - std::exchange(worked_at_overflow_, scheduler_.worked());
  vain_reliefs_ = worked < collection_cost(machine_.heap()) ? vain_reliefs_ + 1 : vain_reliefs_ / 2;
  if (has_given_up()) throw heap::OutOfMemory("out of memory: the job stays at its limit on one node");
}

// Until they have gone, bales for other nodes take the process over its limit.
void MemoryGuard::spill(size_t least_bytes, size_t limit_bytes, Time now) {
  awaits_census_ = global_heap_.is_in_census();
  if (awaits_census_) return;
  if (!spiller_.has_disk_for(limit_bytes)) global_heap_.yield_old_recipes();
  const size_t taken_bytes = std::min(machine_.heap().old_bytes() + held_bytes(), limit_bytes);
  const bool keeps_copies = spills_copies(limit_bytes);
  spiller_.spill(
      limit_bytes + limit_bytes / 16 - taken_bytes, keeps_copies,
      [&]() -> std::optional<size_t> {
        if (used_bytes() <= least_bytes) return std::nullopt;
        park_hoarders(limit_bytes);
        spilled_from_bytes_ = used_bytes();
        if (!keeps_copies && global_heap_.sizes().copies > 0) note_shedding_round();
        return spilled_from_bytes_;
      },
      now);
  scheduler_.settle(now);
}

void MemoryGuard::make_room(size_t limit_bytes, Time now) {
  constexpr double kBytesPerMiB = 1 << 20;
  global_heap_.yield_old_recipes();
  collect(now);
  if (used_bytes() <= limit_bytes) return;
  if (global_heap_.has_deposit_missed_peer()) ++unanswered_deposits_;
  has_lacked_disk_ = has_lacked_disk();
  Tasks& tasks = scheduler_.tasks();
  const uint64_t large_bytes = limit_bytes / 32;
  std::vector<TaskRecord*> suspects = tasks.victims(large_bytes);
  if (suspects.empty()) suspects = tasks.hoarders();
  const uint32_t running = suspects.empty() ? scheduler_.code_address().value_or(0)
                                            : machine_.task(suspects.front()->id).stack.code_address();
  const std::string message =
      fmt::format("out of memory: the job needs more than its limit of {:.0f} MiB on one node{}{}",
                  static_cast<double>(limit_bytes) / kBytesPerMiB, machine::summarise_heap(machine_, running),
                  spiller_.explain());
  spdlog::debug("a node with {} tasks is out of memory, and {} bytes stay", tasks.size(), used_bytes());
  scheduler_.settle(now);  // The summary has collected.
  const uint64_t evictions_before = evictions_;
  for (int turn = 0; turn <= machine::kLoneVictims && used_bytes() > limit_bytes; ++turn) {
    std::vector<TaskRecord*> victims = tasks.victims(large_bytes);
    if (turn < machine::kLoneVictims && !victims.empty()) victims.resize(1);
    for (int round = 0; !victims.empty() && used_bytes() > limit_bytes; ++round)
      victims = evict(victims, message, round, now);
  }
  if (used_bytes() <= limit_bytes) return;
  // A hoard of which a part was deposited is garbage now, but other nodes still have holds on it.
  if (evictions_ > evictions_before) global_heap_.begin_census();
  awaits_census_ = evictions_ > evictions_before && global_heap_.is_in_census();
  if (awaits_census_) return;
  for (const size_t percent : {50, 75, 100}) {
    if (used_bytes() > limit_bytes && machine_.cells().let_go(percent)) collect(now);
  }
  if (used_bytes() > limit_bytes) machine_.memo().drop_tables();
  if (used_bytes() > limit_bytes) throw heap::OutOfMemory("{}", message);
}

std::vector<TaskRecord*> MemoryGuard::evict(const std::vector<TaskRecord*>& victims,
                                            const std::string& message, int round, Time now) {
  Tasks& tasks = scheduler_.tasks();
  const Value failure = machine::make_failure(machine_.heap(), machine::Reason::Memory, message);
  std::vector<Stamp> spared;
  for (TaskRecord* task : victims) {
    if (const std::optional<Stamp> inner = tasks.evict(*task, failure, round)) spared.push_back(*inner);
  }
  evictions_ += victims.size();
  collect(now);
  std::vector<TaskRecord*> left;
  for (const Stamp& inner : spared) {
    TaskRecord* task = tasks.find(inner.task);
    if (task != nullptr && Tasks::stamp(*task).serial == inner.serial) left.push_back(task);
  }
  return left;
}

void MemoryGuard::collect(Time now) {
  machine_.heap().collect(true);
  scheduler_.settle(now);
}

}  // namespace lazuli::sched
