#include "graph/protocol/cycles.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

constexpr Duration kFirstProbe = 20ms;
// A repair may have many useless routes to get through.
constexpr Duration kFirstRepairProbe = 100us;
constexpr Duration kLongestInterval = 2s;

}  // namespace

Time Cycles::step(Time now) {
  for (const Id request : fetcher_.take_demanded()) {
    timers_.push({now + kFirstProbe, kFirstProbe, request});
    passages_[request] = {};
  }
  for (const Id request : fetcher_.take_repairs()) {
    const Placeholder* record = tables_.placeholders.find(request);
    if (record == nullptr) continue;
    timers_.push({now + kFirstRepairProbe, kFirstRepairProbe, request, record->request.count});
    if (record->is_in_repair() && record->role != Placeholder::Role::Branch) ++tables_.counters.detours;
  }
  while (!timers_.empty()) {
    Timer timer = timers_.top();
    Placeholder* record = tables_.placeholders.find(timer.request);
    const bool is_waiting =
        record != nullptr &&
        (timer.repair_try ? record->is_asked() && record->request.count == timer.repair_try
                          : record->is_demanded());
    if (is_waiting && timer.at > now) return timer.at;
    timers_.pop();
    if (!is_waiting && !timer.repair_try) passages_.erase(timer.request);
    if (!is_waiting) continue;
    if (record->is_asked()) send_probe(*record, timer, now);
    timer.interval = std::min(2 * timer.interval, kLongestInterval);
    timer.at = now + timer.interval;
    if (!timer.is_extra || timer.interval < kLongestInterval) timers_.push(timer);
  }
  return kNever;
}

void Cycles::send_probe(Placeholder& record, const Timer& timer, Time now) {
  constexpr uint64_t kRanks = 1 << 21;
  const auto last = passages_.find(timer.request);
  if (timer.repair_try || timer.is_extra || last == passages_.end()) return pass_on(record, {});
  if (last->second.at != Time{} && now - last->second.at < timer.interval) return;
  pass_on(record, {.interval_ms = static_cast<uint64_t>(timer.interval / 1ms), .rank = random_() % kRanks});
}

bool Cycles::gives_way(const Placeholder& record, const Probe& probe) const {
  const auto last = passages_.find(Placeholders::id(record));
  return last != passages_.end() && probe.rank < last->second.rank &&
         static_cast<uint64_t>((tables_.host.now() - last->second.at) / 1ms) < probe.interval_ms / 2;
}

void Cycles::on_probe(PeerId from, Probe probe) {
  const std::optional<Value> awaited = demands_.awaited(from, probe.request);
  if (!awaited) return standstill_.on_end(from, probe.request, std::nullopt);
  const WaitsEnd end = follow_waits(tables_, *awaited);
  Placeholder* record = request_at(from, probe.request, end);
  if (record == nullptr) return;
  if (probe.ends_attempt && end.attempt) return end_attempt(*end.attempt, *record);
  probe.passed_task = probe.passed_task || end.task;
  probe.passed_attempt = probe.passed_attempt || end.attempt;
  if (probe.marked == kSelf && probe.marked_request == Placeholders::id(*record) &&
      probe.marked_try == record->request.count)
    return end_cycle(*record, probe);
  if (!gives_way(*record, probe)) pass_on(*record, probe);
}

std::string Cycles::standstill(std::optional<machine::TaskId> root) {
  if (root) request_at(kSelf, 0, follow_waits(tables_, *root));
  return standstill_.report();
}

Placeholder* Cycles::request_at(PeerId asker, Id request, const WaitsEnd& end) {
  Placeholder* record = tables_.placeholders.of(end.value);
  if (record != nullptr && record->is_asked()) return record;
  standstill_.on_end(asker, request, end);
  return nullptr;
}

// The search's next attempt may wait for the same request, whose probes have become rare.
void Cycles::end_attempt(machine::TaskId attempt, const Placeholder& record) {
  tables_.host.give_up_stuck(attempt);
  timers_.push({.at = tables_.host.now() + kFirstProbe,
                .interval = kFirstProbe,
                .request = Placeholders::id(record),
                .is_extra = true});
}

void Cycles::pass_on(Placeholder& record, Probe probe) {
  if (probe.ends_shortcut && record.takes_shortcut()) return fetcher_.fail_over(record);
  probe.request = Placeholders::id(record);
  // Once a repair is known to be ahead, only a repair is worth marking.
  const bool is_due = ++probe.hops >= probe.next_mark;
  if (is_due && (record.is_detour() || !probe.passed_repair || probe.hops >= 2 * probe.next_mark)) {
    probe = {.request = probe.request,
             .marked_request = probe.request,
             .marked_try = record.request.count,
             .hops = probe.hops,
             .next_mark = 2 * probe.hops,
             .interval_ms = probe.interval_ms,
             .rank = probe.rank,
             .ends_shortcut = probe.ends_shortcut,
             .ends_attempt = probe.ends_attempt};
  }
  probe.passed_repair = probe.passed_repair || record.is_detour();
  probe.passed_shortcut = probe.passed_shortcut || record.takes_shortcut();
  if (const auto last = passages_.find(probe.request); last != passages_.end() && probe.interval_ms > 0)
    last->second = {tables_.host.now(), probe.rank};
  probe.write(tables_.links, record.request.peer);
}

void Cycles::end_cycle(Placeholder& record, const Probe& probe) {
  spdlog::debug("a cycle of waits, through a task: {}, through a repair: {}", probe.passed_task,
                probe.passed_repair);
  if (probe.passed_attempt) return pass_on(record, {.ends_attempt = true});
  if (probe.passed_task && !probe.passed_repair) {
    return tables_.placeholders.resolve(
        record, machine::make_failure(tables_.heap, machine::Reason::Loop, machine::kLoopMessage));
  }
  Probe onward = probe;
  onward.interval_ms = 0;
  if (std::exchange(onward.passed_shortcut, false)) {
    onward.ends_shortcut = true;
  } else if (record.is_detour() || !probe.passed_repair) {
    return fetcher_.fail_over(record, /*gives_way=*/true);
  } else {
    // It is the repair that must give way, so go on to mark that.
    onward.next_mark = probe.hops;
    onward.marked_request = 0;
  }
  pass_on(record, onward);
}

}  // namespace lazuli::graph
