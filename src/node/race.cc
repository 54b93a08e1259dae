#include "node/race.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/encoding.h"
#include "store/finds.h"

namespace lazuli::node {

using store::counter;

namespace {

// What describes the program comes from the evaluation that has ended. The other counters describe the
// spreading, which only the run has done.
void adopt(const wire::Tally& winner, wire::Tally& tally) {
  *tally.mutable_profile() = winner.profile();
  *tally.mutable_heap() = winner.heap();
  store::Stats& stats = *tally.mutable_stats();
  stats.set_log(winner.stats().log());
  stats.set_sparks_created(winner.stats().sparks_created());
  for (const auto& [name, value] : winner.stats().more()) {
    if (name == "allocated_bytes" || name == "memo_entries_made" || name.starts_with("table_level"))
      (*stats.mutable_more())[name] = value;
  }
}

}  // namespace

Race::Race(const Context& context, RunId run, const store::RootOrder& order, const wire::Spec& spec,
           JobTree& tree)
    : context_(context),
      run_(run),
      spec_(spec),
      tree_(tree),
      odd_nodes_(order.odd_nodes().begin(), order.odd_nodes().end()) {}

// A run without sparks spreads only for the other nodes' memory.
void Race::begin(Time now) {
  if (!spec_.is_frugal()) referee_.emplace(/*is_from_main=*/!spec_.has_restore());
  spread_at_ = now;
}

Duration Race::interval(Time now) const {
  return referee_ ? referee_->interval(now - spread_at_, tree_.roster().size()) : Duration::max();
}

policy::Referee::Reading Race::read(const wire::Tally& own, const wire::Tally& all, Time now) const {
  const store::Stats& stats = all.stats();
  const sched::Roster& roster = tree_.roster();
  const uint64_t own_limit_bytes = spec_.limits().memory_bytes();
  const auto limit_bytes = static_cast<double>(std::min<uint64_t>(
      context_.settings.memory_limit_bytes, own_limit_bytes == 0 ? UINT64_MAX : own_limit_bytes));
  const net::LinkEstimate link =
      context_.transport.estimate(roster.at(std::min<size_t>(roster.size() - 1, 1)));
  const double round_trips = static_cast<double>(stats.fetch_round_trips()) + counter(stats, "steals");
  policy::Referee::Reading run;
  run.age = seconds(now - tree_.start());
  run.work = (counter(stats, "work_seconds") + counter(stats, "waiting_for_turn_seconds")) / threads();
  run.allocated_bytes = counter(stats, "allocated_bytes");
  run.moving = (counter(stats, "communicating_seconds") + counter(stats, "repeated_seconds")) / threads() +
               round_trips * seconds(link.round_trip) +
               static_cast<double>(stats.graph_bytes_sent()) / link.bytes_per_second;
  run.longest_thunk = counter(stats, "max_task_seconds");
  run.nodes = roster.present();
  run.live_share = static_cast<double>(all.progress().live_bytes()) / limit_bytes;
  run.root_live_share = static_cast<double>(own.progress().live_bytes()) / limit_bytes;
  run.lacks_memory = counter(stats, "spilled_bytes") + counter(stats, "tasks_evicted") > 0 ||
                     own.progress().crowded_bytes() > 0;
  run.has_owned_tables = counter(stats, "table_rounds") > 0;
  if (const double wanted = counter(stats, "core_seconds_wanted"); wanted > 0)
    run.core_share = stats.cpu_seconds() / wanted;
  run.has_given = counter(stats, "gifts") > 0;
  return run;
}

// The last to hear of the run has least of it, and differs from root to root.
size_t Race::choose_host() const {
  const sched::Roster& roster = tree_.roster();
  for (size_t place = roster.size() - 1; place > 0; --place) {
    const auto odd = std::ranges::find(odd_nodes_, roster.at(place).bytes(), &store::OddNode::peer);
    if (roster.is_present(place) &&
        (odd == odd_nodes_.end() || odd->memory_bytes() >= context_.settings.memory_limit_bytes))
      return place;
  }
  return 0;
}

bool Race::on_counted(const wire::Tally& own, const wire::Tally& all, Time now) {
  if (!referee_) return false;
  const sched::Roster::Closure before = tree_.roster().closure();
  size_t host = before.copy_place;
  if (host != 0 && (!tree_.roster().is_present(host) || now > heard_at_ + JobTree::kOrphanLife))
    referee_->on_copy_lost();
  referee_->note(read(own, all, now));
  if (referee_->wants_copy() && host == 0) {
    host = choose_host();
    heard_at_ = now;
    host == 0 ? referee_->on_copy_lost() : void(pace_.emplace());
  }
  const sched::Roster::Closure closure{referee_->wants_copy() ? host : 0, referee_->is_home()};
  if (closure == before) return false;
  spdlog::debug("after {:.3f} s, job {} has {} copy, and {}", seconds(now - tree_.start()),
                Hash::from_bytes(spec_.job()).hex(), closure.copy_place == 0 ? "no" : "a",
                closure.is_home ? "keeps to its root" : "spreads");
  tree_.close(closure, now);
  return true;
}

bool Race::on_news(const net::Peer& from, const wire::CopyNews& news, Time now) {
  if (!referee_ || !referee_->wants_copy() || from != tree_.roster().at(tree_.roster().closure().copy_place))
    return false;
  printed_bytes_ += news.output().size();
  if (news.has_given_up() || news.printed_bytes() != printed_bytes_) {
    referee_->on_copy_lost();
    return false;
  }
  heard_at_ = now;
  if (news.has_pace()) {
    pace_ = news.pace();
    finds_ = news.finds();
    referee_->note_copy({pace_->age_seconds(), pace_->work_seconds() / threads(), pace_->allocated_bytes()});
  }
  if (news.has_outcome()) tally_of_winner_ = news.outcome().tally();
  return true;
}

void Race::take_output() {
  const size_t host = tree_.roster().closure().copy_place;
  if (host == 0 || printed_bytes_ == 0) return;
  wire::Control control;
  control.set_copy_taken_bytes(printed_bytes_);
  send_in_run(context_.transport, tree_.roster().at(host), net::Channel::kJobs, run_,
              control.SerializeAsString());
}

void Race::describe(wire::Tally& tally) const {
  store::Stats& stats = *tally.mutable_stats();
  auto& more = *stats.mutable_more();
  more["at_home_seconds"] = referee_ ? referee_->seconds_at_home() : 0;
  more["races"] = pace_ ? 1 : 0;
  more["races_lost"] = has_copy_won() ? 1 : 0;
  if (!pace_) return;
  more["copy_seconds"] = pace_->age_seconds();
  more["copy_processor_seconds"] = pace_->cpu_seconds();
  // The job pays for one of the two.
  if (pace_->cpu_seconds() > store::cpu_seconds_of_run(stats))
    more["processor_seconds"] = pace_->cpu_seconds();
  // Not the copy's search: `main` may drive other searches there, so their counts do not compare.
  store::keep_later_find(finds_, stats);
  if (tally_of_winner_) adopt(*tally_of_winner_, tally);
}

}  // namespace lazuli::node
