#include "sched/audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace lazuli::sched {
namespace {

// Reports are late by well under the ledger's budget.
constexpr int kReportsPerAge = 128;
constexpr Duration kLeastInterval = 2ms;
constexpr Duration kLongestInterval = 250ms;
// The same work takes longer away from its data, and nothing measures by how much. Collections are left out
// altogether, since copies and their tables cause most of them in a job that does not pay.
constexpr int kWorthPercent = 75;
constexpr int kMostlyPercent = 75;
constexpr int64_t kPercent = 100;
constexpr int kSilentIntervals = 4;
// The work that waits is taken to be at most so many times that which has been done.
constexpr int kMostExtrapolation = 64;
constexpr uint64_t kLongestNs = uint64_t{1} << 50;  // Of any time in a message.

}  // namespace

Audit::Audit(Scheduler& scheduler, graph::GlobalHeap& heap, Send send, Time now)
    : scheduler_(scheduler),
      heap_(heap),
      send_(std::move(send)),
      start_(now),
      last_step_(now),
      ledger_(now, static_cast<int64_t>(scheduler.evaluators())) {}

void Audit::set_roster(const Roster& roster, size_t place) {
  is_root_ = place == 0;
  nodes_ = static_cast<int64_t>(roster.size());
  children_.clear();
  for (const size_t child : roster.children(place)) {
    if (roster.is_present(child)) children_.push_back(roster.at(child));
  }
  if (is_root_) return;
  parent_ = roster.at(roster.present_parent(place));
}

Duration Audit::report_interval(Time now) const {
  return std::clamp((now - start_) / kReportsPerAge, kLeastInterval, kLongestInterval);
}

// Work on copies of thunks may be work that has been done here too.
void Audit::on_report(const wire::Report& report) {
  has_news_ = true;
  unreported_ += Duration(std::min(report.work_ns(), kLongestNs));
  unreported_repeated_ += Duration(std::min(report.repeated_ns(), kLongestNs));
  unreported_wanted_ += Duration(std::min(report.wanted_ns(), kLongestNs));
  has_traffic_ = has_traffic_ || report.has_fetched() || heap_.counters().thunks_copied > 0;
}

void Audit::on_rest(const wire::Rest& rest, Time now) {
  if (is_root_) return;
  announce(now + Duration(std::min(rest.time_ns(), kLongestNs)), now);
}

void Audit::announce(Time rests_until, Time now) {
  rests_until_ = rests_until;
  wire::Steal message;
  message.mutable_rest()->set_time_ns(std::max(rests_until - now, Duration{}).count());
  for (const net::Peer& child : children_) send_(child, message);
}

// An evaluator that has work counts as working, even if another job or program has its core: that would be so
// on the root's node too.
Time Audit::step(Time now) {
  const Duration passed = std::max(now - std::exchange(last_step_, now), Duration{});
  const Duration served = std::min(scheduler_.served() - std::exchange(served_, scheduler_.served()), passed);
  const Duration work = (passed - served) * busy_;
  const int64_t was_busy = busy_;
  const Duration wanted = passed * wanted_;
  const auto width = static_cast<int64_t>(scheduler_.evaluators());
  const Scheduler::Load load = scheduler_.load();
  const size_t startable = scheduler_.admission_time() <= now ? scheduler_.sparks().size() : 0;
  busy_ = std::min(static_cast<int64_t>(load.ready + startable), width);
  // The root lends only when all its evaluators are busy, so alone they would have stayed so.
  const bool is_held_up = is_root_ && scheduler_.tasks().blocked() > 0 && !load.has_demanded;
  const auto stalled = static_cast<int64_t>(is_root_ ? 0 : scheduler_.tasks().stalled());
  wanted_ = is_held_up ? width : std::min(busy_ + stalled, width);
  if (children_.empty() && !parent_) return kNever;
  if (!is_root_) {
    unreported_wanted_ += wanted;
    const Duration repeated = heap_.repeated_work() - std::exchange(repeated_, heap_.repeated_work());
    unreported_repeated_ += repeated * kWorthPercent / kPercent;
    const Duration collected = scheduler_.collected() - std::exchange(collected_, scheduler_.collected());
    return report(std::max(work - collected * was_busy, Duration{}) * kWorthPercent / kPercent, now);
  }
  worked_ += work;
  unreported_wanted_ += passed * was_busy;
  book(std::max(wanted - work, Duration{}), served * width, now);
  return decide(now);
}

Time Audit::report(Duration work, Time now) {
  const Duration before = std::exchange(unreported_, unreported_ + work);
  has_news_ = has_news_ || has_traffic_ || unreported_ != before;
  if (!has_news_) return busy_ > 0 ? now + report_interval(now) : kNever;
  if (now < next_report_) return next_report_;
  wire::Steal message;
  message.mutable_report()->set_work_ns(std::exchange(unreported_, {}).count());
  message.mutable_report()->set_wanted_ns(std::exchange(unreported_wanted_, {}).count());
  message.mutable_report()->set_repeated_ns(std::exchange(unreported_repeated_, {}).count());
  has_news_ = false;
  message.mutable_report()->set_has_fetched(std::exchange(has_traffic_, false));
  send_(*parent_, message);
  next_report_ = now + report_interval(now);
  return busy_ > 0 ? next_report_ : kNever;
}

// While no data moves, the root waits for evaluation, or for a node that has failed. Such a wait is set
// against the work that is reported, but is no loss by itself.
void Audit::book(Duration loss, Duration served, Time now) {
  const Duration interval = report_interval(now);
  const bool was_quiet = now > quiet_from_ + interval;
  if (std::exchange(has_news_, false) || has_traffic_) silent_from_ = now + kSilentIntervals * interval;
  if (std::exchange(has_traffic_, false)) quiet_from_ = now + 2 * interval;
  const Duration cost = was_quiet ? std::min(served, loss) : loss;
  ledger_.set_investing(heap_.is_sending_whole(), now);
  ledger_.lose(cost);
  quiet_wait_ += loss - cost;
  const Duration work = std::exchange(unreported_, {});
  reported_ += work;
  // Samples of repeated work come late, and miss some. So where they show most of it, they stand for all.
  const Duration repeated =
      kPercent * unreported_repeated_ >= kMostlyPercent * work ? work : unreported_repeated_;
  unreported_repeated_ = std::max(unreported_repeated_ - repeated, Duration{});
  // At worst every node does the same, and then half of one node's work is counted.
  ledger_.gain_perhaps(repeated / (2 * nodes_));
  const Duration gain = (work - repeated) * shortfall(now) / kPercent;
  ledger_.gain(std::max(gain - quiet_wait_, Duration{}));
  quiet_wait_ = now < quiet_from_ ? Duration{} : std::clamp(quiet_wait_ - gain, Duration{}, 2 * interval);
}

// While the whole cluster has fewer tasks than the root has evaluators, as when a round waits for its longest
// spark, the root would have had idle ones alone too. The work of those few then stands for all of its time.
int64_t Audit::shortfall(Time now) {
  const Duration period = now - period_began_;
  if (period < kSilentIntervals * report_interval(now)) return shortfall_;
  const Duration wanted = std::max(std::exchange(unreported_wanted_, {}), period);
  period_began_ = now;
  const auto width = static_cast<int64_t>(scheduler_.evaluators());
  return shortfall_ = std::max(kPercent * width * period / wanted, kPercent);
}

Duration Audit::pending(Time now) {
  if (now < next_guess_) return pending_;
  next_guess_ = now + report_interval(now);
  return pending_ = std::min(scheduler_.waiting_work() / kMostExtrapolation, worked_ + reported_) *
                    kMostExtrapolation;
}

Time Audit::decide(Time now) {
  using State = Ledger::State;
  const State before = ledger_.state();
  const State state = ledger_.step(ledger_.needs_pending() ? pending(now) : Duration{}, now);
  if (state != before)
    spdlog::debug("the ledger is in state {} at {:.3f} s", static_cast<int>(state), seconds(now - start_));
  if (ledger_.take_call()) heap_.recall_loans(ledger_.is_starved());

  const Time next_look = now < quiet_from_ ? now + report_interval(now) : kNever;
  if (state == State::kSpreading) {
    if (rests_until_ > now) announce(now, now);
    return next_look;
  }
  // A rest may grow with every message, but the other nodes hear of that only when theirs is over.
  if (rests_until_ <= now || before != state) announce(ledger_.rests_until(), now);
  return std::min(next_look, rests_until_);
}

}  // namespace lazuli::sched
