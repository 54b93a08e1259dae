#include "sched/remote/audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/switch.h"

namespace lazuli::sched {
namespace {

// Reports are late by well under the ledger's budget.
constexpr int kReportsPerAge = 128;
constexpr Duration kLeastInterval = 2ms;
constexpr Duration kLongestInterval = 250ms;
// The same work takes longer away from its data, and nothing measures by how much.
constexpr int kWorthPercent = 75;
// Tasks decode as they run, in steps that are too short to time.
constexpr Duration kDecodingPerByte = 4ns;
constexpr int kReportsPerPeriod = 4;
// The work that waits is taken to be at most so many times that which has been done.
constexpr int kMostExtrapolation = 64;
constexpr uint64_t kLongestNs = uint64_t{1} << 50;  // Of any time in a message.

Switch kRests{"rests", true};

Duration read_time(uint64_t ns) { return Duration(std::min(ns, kLongestNs)); }

}  // namespace

Audit::Audit(Scheduler& scheduler, graph::GlobalHeap& heap, Send send, Time now)
    : scheduler_(scheduler),
      heap_(heap),
      send_(std::move(send)),
      start_(now),
      ledger_(now, scheduler.evaluators()) {}

void Audit::set_roster(const Roster& roster, size_t place) {
  is_root_ = place == 0;
  children_.clear();
  for (const size_t child : roster.children(place)) {
    if (roster.is_present(child)) children_.push_back(roster.at(child));
  }
  if (!is_root_) parent_ = roster.at(roster.present_parent(place));
}

Duration Audit::report_interval(Time now) const {
  return std::clamp((now - start_) / kReportsPerAge, kLeastInterval, kLongestInterval);
}

void Audit::on_report(const wire::Report& report) {
  has_news_ = true;
  has_lent_ = has_lent_ || report.has_lent();
  const Duration work = read_time(report.work_ns());
  effort_.work += is_root_ ? work * kWorthPercent / 100 : work;
  effort_.overhead += read_time(report.overhead_ns());
  effort_.collected += read_time(report.collected_ns());
}

void Audit::on_grant() { has_news_ = has_lent_ = true; }

void Audit::on_rest(const wire::Rest& rest, Time now) {
  if (!is_root_) this->rest(read_time(rest.time_ns()), now);
}

void Audit::rest(Duration time, Time now) {
  scheduler_.rests().begin(now + time);
  has_lent_ = false;
  wire::Steal message;
  message.mutable_rest()->set_time_ns(time.count());
  for (const net::Peer& child : children_) send_(child, message);
}

Time Audit::step(Duration delay, Time now) {
  measure(delay);
  if (children_.empty() && !parent_) return kNever;
  return is_root_ ? decide(now) : report(now);
}

// Work on copies of thunks may be work that every node does.
void Audit::measure(Duration delay) {
  const graph::Counters& counters = heap_.counters();
  const Duration in_vain = (is_root_ ? Duration{} : heap_.repeated_work()) +
                           kDecodingPerByte * static_cast<int64_t>(heap_.decoded_bytes());
  const policy::Effort total{scheduler_.all_worked() + counters.ahead_time - in_vain,
                             scheduler_.served() - counters.ahead_time + in_vain};
  const uint64_t round_trips =
      scheduler_.round_trips() - std::exchange(round_trips_, scheduler_.round_trips());
  has_news_ = has_news_ || (!is_root_ && total.work != measured_.work);
  effort_.work += total.work - measured_.work;
  effort_.overhead += total.overhead - measured_.overhead + delay * static_cast<int64_t>(round_trips);
  measured_ = total;
  if (!is_root_) effort_.collected += take_collected();
}

Duration Audit::take_collected() {
  return scheduler_.collected() - std::exchange(collected_, scheduler_.collected());
}

Time Audit::report(Time now) {
  const bool is_busy = scheduler_.tasks().ready() > 0;
  if (!has_news_) return is_busy ? now + report_interval(now) : kNever;
  if (now < next_report_) return next_report_;
  // Samples of repeated work come late, and are set against later work.
  const Duration work = std::max(effort_.work, Duration{});
  wire::Steal message;
  message.mutable_report()->set_work_ns(work.count());
  message.mutable_report()->set_overhead_ns(std::max(effort_.overhead, Duration{}).count());
  message.mutable_report()->set_collected_ns(effort_.collected.count());
  message.mutable_report()->set_has_lent(std::exchange(has_lent_, false));
  send_(*parent_, message);
  effort_ = {effort_.work - work};
  has_news_ = false;
  next_report_ = now + report_interval(now);
  return is_busy ? next_report_ : kNever;
}

Time Audit::decide(Time now) {
  const Duration period = kReportsPerPeriod * report_interval(now);
  const Time last = std::exchange(decided_at_, now);
  if (now < scheduler_.rests().until() && !scheduler_.sparks().empty()) rested_ += now - last;
  if (std::exchange(has_news_, false)) silent_from_ = now + period;
  if (now >= next_report_) {
    next_report_ = now + period;
    all_work_ += effort_.work;
    spdlog::debug("at {:.3f} s: work {:.3f}, overhead {:.3f}", seconds(now - start_), seconds(effort_.work),
                  seconds(effort_.overhead));
    ledger_.book(std::exchange(effort_, {}), take_collected(), now);
    if (std::exchange(has_lent_, false)) ledger_.reopen();
    const Duration pending = ledger_.is_overdrawn() ? scheduler_.waiting_work() : Duration{};
    const Duration time =
        ledger_.judge(std::min(pending / kMostExtrapolation, all_work_) * kMostExtrapolation);
    if (time > Duration{} && kRests) {
      spdlog::debug("at {:.3f} s the job rests for {:.3f} s", seconds(now - start_), seconds(time));
      ++rests_;
      rest(time, now);
    }
  }
  return now < silent_from_ ? next_report_ : kNever;
}

}  // namespace lazuli::sched
