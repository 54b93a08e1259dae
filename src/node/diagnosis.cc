#include "node/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "node/code_place.h"
#include "node/timeline.h"

namespace lazuli::node {
namespace {

// Shorter jobs are over before they could be faster.
constexpr double kShortestExplainedSeconds = 0.2;
constexpr double kGoodEfficiency = 0.7;
// A cause is named if it took this much of the time.
constexpr double kNotable = 0.1;
constexpr size_t kEnoughSparksPerNode = 4;
constexpr double kMostNodesInAStretch = 1.25;

// Seconds, by place_in_code.
using Profile = std::map<uint64_t, double>;

// `lead` and a name, or nothing.
template <typename Seconds>
std::string chief_function(std::string_view lead, const Seconds& profile,
                           const code::Executable& executable) {
  std::map<std::string, double> by_name;
  for (const auto& [place, time] : profile) by_name[function_at(place, executable)] += time;
  by_name.erase("");
  if (by_name.empty()) return "";
  const auto chief = std::ranges::max_element(by_name, {}, [](const auto& entry) { return entry.second; });
  // A function that is called once is usually part of its caller, and `main` seldom does the work itself.
  return fmt::format("{} `{}`{}", lead, chief->first,
                     chief->first.ends_with(".main") ? " or a function inlined there" : "");
}

struct Idleness {
  double stretch_seconds = 0;  // In which one node worked alone.
  Profile in_stretches;
  Profile in_all;
};

Idleness blame_idleness(const wire::Tally& total, size_t nodes) {
  const Occupancy occupancy(total);
  Idleness idleness;
  for (const wire::Timeline& timeline : total.timelines()) {
    for (int i = 0; i < timeline.places_size(); ++i) {
      const double own = threads_at_work(timeline, i);
      if (own == 0) continue;
      const double all = occupancy.threads[i * timeline.interval_ns() / occupancy.interval_ns];
      const double worked = own * seconds(Duration(timeline.interval_ns()));
      idleness.in_all[timeline.places(i)] += worked * (static_cast<double>(nodes) - all) / std::max(all, 1.0);
      if (all > kMostNodesInAStretch) continue;
      idleness.in_stretches[timeline.places(i)] += worked;
      idleness.stretch_seconds += worked / std::max(all, 1.0);
    }
  }
  return idleness;
}

double counter(const store::Stats& stats, const char* name) {
  const auto found = stats.more().find(name);
  return found == stats.more().end() ? 0 : found->second;
}

std::string explain_idleness(const store::Stats& root, double run_seconds, const std::string& where) {
  if (const double moving = counter(root, "communicating_seconds") / run_seconds; moving > 3 * kNotable) {
    return fmt::format(
        "the others waited for the node that runs `main`, which spent {:.0f}% of the run moving data: give "
        "sparks more work, or smaller inputs and results",
        100 * moving);
  }
  return fmt::format("nodes were often without work{}: the sparks are too few, too small or too uneven",
                     where);
}

// `idle` is the part of the nodes' time in which they had nothing of the job to evaluate.
std::vector<std::string> explain_idle_part(const wire::Tally& total, const store::Stats& root, size_t nodes,
                                           double idle, const code::Executable& executable) {
  const store::Stats& stats = total.stats();
  const double capacity = stats.run_seconds() * static_cast<double>(nodes);
  const Idleness idleness = blame_idleness(total, nodes);
  if (stats.sparks_created() == 0) {
    return {
        fmt::format("the program ran on one node{}. It made no sparks, or only of values already evaluated, "
                    "as `rseq` does on a list",
                    chief_function(", most of all in", idleness.in_all, executable))};
  }
  const std::string meanwhile = chief_function(", while the busy nodes ran", idleness.in_all, executable);
  if (stats.sparks_created() < kEnoughSparksPerNode * nodes) {
    return {fmt::format("too few sparks: {} for {} nodes. The rest stood idle{}", stats.sparks_created(),
                        nodes, meanwhile)};
  }

  std::vector<std::string> notes;
  // Parts of the capacity. Nodes that wait for a shared thunk count twice, if one node evaluates it.
  double unexplained = idle;
  const auto is_notable = [&](double share) {
    if (share > kNotable) unexplained -= share;
    return share > kNotable;
  };
  if (is_notable(idleness.stretch_seconds * static_cast<double>(nodes - 1) / capacity)) {
    notes.push_back(fmt::format("a sequential stretch: one node worked alone for {:.2f} s{}",
                                idleness.stretch_seconds,
                                chief_function(", most of all in", idleness.in_stretches, executable)));
  }
  if (const double share = counter(stats, "waiting_for_data_seconds") / capacity; is_notable(share)) {
    notes.push_back(fmt::format("waiting on fetches and shared thunks took {:.0f}% of the nodes' time{}",
                                100 * share, chief_function(", most of all in", total.waits(), executable)));
  }
  if (const double share = counter(stats, "communicating_seconds") / capacity; is_notable(share)) {
    notes.push_back(fmt::format("moving sparks and data took {:.0f}% of the nodes' time", 100 * share));
  }
  if (unexplained > 2 * kNotable || notes.empty())
    notes.push_back(explain_idleness(root, stats.run_seconds(), meanwhile));
  return notes;
}

}  // namespace

std::vector<std::string> explain_speedup(const wire::Tally& total, const store::Stats& root, size_t nodes,
                                         const code::Executable& executable) {
  const store::Stats& stats = total.stats();
  const double capacity = stats.run_seconds() * static_cast<double>(nodes);
  const double efficiency = stats.cpu_seconds() / capacity;
  if (stats.run_seconds() < kShortestExplainedSeconds || efficiency >= kGoodEfficiency) return {};
  const double passed_over = counter(stats, "waiting_for_turn_seconds");
  const double used = efficiency + passed_over / capacity;
  std::vector<std::string> notes;
  if (nodes > 1 && used < kGoodEfficiency)
    notes = explain_idle_part(total, root, nodes, 1 - used, executable);
  if (const double share = passed_over / (passed_over + stats.cpu_seconds()); share > kNotable) {
    notes.push_back(fmt::format(
        "the cluster was shared: the job's work waited for other jobs {:.0f}% of the time", 100 * share));
  }
  return notes;
}

}  // namespace lazuli::node
