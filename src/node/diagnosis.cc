#include "node/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "node/profile.h"
#include "node/tally.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

// Shorter jobs are over before they could be faster.
constexpr double kShortestExplainedSeconds = 0.2;
constexpr double kGoodEfficiency = 0.7;
// A cause is named if it took this much of the time.
constexpr double kNotable = 0.1;
constexpr size_t kEnoughSparksPerThread = 4;
constexpr double kNarrowSpeedup = 1.5;
constexpr double kLargeResultBytes = 32 << 10;
constexpr double kMostThreadsInAStretch = 1.25;
constexpr double kLeastRounds = 4;

// Seconds, by place_in_code.
using Profile = std::map<uint64_t, double>;

// `lead` and a name, or nothing.
template <typename Seconds>
std::string chief_function(std::string_view lead, const Seconds& profile,
                           const code::Executable& executable) {
  std::map<std::string, double> by_name = by_function(profile, executable);
  by_name.erase("");
  if (by_name.empty()) return "";
  const auto chief = std::ranges::max_element(by_name, {}, [](const auto& entry) { return entry.second; });
  // A program cannot change the library's inner modules.
  if (chief->first.starts_with("Lazuli.")) return "";
  // A function that is called once is usually part of its caller, and `main` seldom does the work itself.
  return fmt::format("{} `{}`{}", lead, chief->first,
                     chief->first.ends_with(".main") ? " or a function inlined there" : "");
}

struct Idleness {
  double stretch_seconds = 0;  // In which one thread worked alone.
  Profile in_stretches;
  Profile in_all;
};

Idleness blame_idleness(const wire::Tally& total, size_t threads) {
  const Occupancy occupancy(total);
  Idleness idleness;
  for (const wire::Timeline& timeline : total.timelines()) {
    for (int i = 0; i < timeline.places_size(); ++i) {
      const double own = threads_at_work(timeline, i);
      if (own == 0) continue;
      const double all = occupancy.threads[i * timeline.interval_ns() / occupancy.interval_ns];
      const double worked = own * seconds(Duration(timeline.interval_ns()));
      idleness.in_all[timeline.places(i)] +=
          worked * (static_cast<double>(threads) - all) / std::max(all, 1.0);
      if (all > kMostThreadsInAStretch) continue;
      idleness.in_stretches[timeline.places(i)] += worked;
      idleness.stretch_seconds += worked / std::max(all, 1.0);
    }
  }
  return idleness;
}

bool most_results_were(const store::Stats& stats, const char* kind) {
  return 2 * counter(stats, kind) > counter(stats, "results_sampled");
}

// The part of the run that the node of `main` spent moving data.
double moving_part(const store::Stats& total, const store::Stats& root) {
  return counter(root, "communicating_seconds") / counter(root, "threads") / total.run_seconds();
}

// They were seen to be large, and not only to point to large data that was there before. Or they came as
// streams, which are never seen whole.
bool has_large_results(const store::Stats& total, const store::Stats& root) {
  const auto held_bytes = static_cast<double>(std::max(total.peak_live_bytes(), total.graph_bytes_sent()));
  if (most_results_were(total, "results_sampled_large"))
    return held_bytes > kLargeResultBytes * counter(total, "results_sampled");
  const auto returned_bytes = static_cast<double>(total.graph_bytes_sent() - root.graph_bytes_sent());
  return moving_part(total, root) > 2 * kNotable &&
         returned_bytes > kLargeResultBytes * static_cast<double>(total.sparks_created());
}

// The part of the job that ran there because spreading did not pay.
double share_on_one_node(const store::Stats& total) {
  return counter(total, "races_lost") > 0 ? 1 : counter(total, "at_home_seconds") / total.run_seconds();
}

// The evaluators that the job could have used, and what its user would call one.
struct Capacity {
  size_t threads = 1;
  std::string_view noun;
  double seconds = 0;
};

// Nodes that the job never reached are taken to be like its root.
Capacity capacity_of(const store::Stats& total, const store::Stats& root, size_t nodes) {
  const double unheard = std::max(static_cast<double>(nodes) - counter(total, "nodes_with_code"), 0.0);
  const auto threads = static_cast<size_t>(counter(total, "threads") + unheard * counter(root, "threads"));
  const size_t count = std::max(threads, nodes);
  return {count, count == nodes ? "node" : "thread", total.run_seconds() * static_cast<double>(count)};
}

std::string explain_idleness(double moving, std::string_view noun, const std::string& where) {
  if (moving > 3 * kNotable) {
    return fmt::format(
        "the others waited for the node that runs `main`, which spent {:.0f}% of the run moving data: give "
        "sparks more work, or smaller inputs and results",
        100 * moving);
  }
  return fmt::format("{}s were often without work{}: the sparks are too few, too small or too uneven", noun,
                     where);
}

// Then its sparks, if it has any, say little of where the time went.
bool is_mostly_tables(const store::Stats& stats) {
  return counter(stats, "table_shards_lent") > static_cast<double>(stats.sparks_created());
}

// `idle` is the part of the capacity in which there was nothing of the job to evaluate.
std::vector<std::string> explain_idle_part(const wire::Tally& total, const store::Stats& root,
                                           const Capacity& capacity, double idle,
                                           const code::Executable& executable) {
  const store::Stats& stats = total.stats();
  const std::string_view noun = capacity.noun;
  const Idleness idleness = blame_idleness(total, capacity.threads);
  if (is_mostly_tables(stats) && idleness.stretch_seconds < 3 * kNotable * stats.run_seconds()) {
    return {fmt::format(
        "{}s waited {:.0f}% of the time for a table's rounds, each of which ends with the slowest "
        "node or link. The rounds sent {:.0f} MB",
        noun, 100 * idle, counter(stats, "table_bytes_sent") / 1e6)};
  }
  if (stats.sparks_created() == 0 && !is_mostly_tables(stats)) {
    return {
        fmt::format("the program ran on one {}{}. It made no sparks, or only of values already evaluated, "
                    "as `rseq` does on a list or a pair: `rdeepseq` evaluates what is inside",
                    noun, chief_function(", most of all in", idleness.in_all, executable))};
  }
  const std::string in_stretches = chief_function(", most of all in", idleness.in_stretches, executable);
  const bool was_narrow = stats.cpu_seconds() < kNarrowSpeedup * stats.run_seconds() ||
                          idleness.stretch_seconds > 3 * kNotable * stats.run_seconds();
  if (was_narrow && !has_large_results(stats, root) && most_results_were(stats, "results_sampled_lazy")) {
    return {fmt::format(
        "the sparks left their results unevaluated, so one {} did the work afterwards{}. `rseq` and "
        "`par` stop at the first constructor: use `rdeepseq`",
        noun, in_stretches)};
  }
  const std::string meanwhile =
      chief_function(fmt::format(", while the busy {}s ran", noun), idleness.in_all, executable);
  if (stats.sparks_created() < kEnoughSparksPerThread * capacity.threads && !is_mostly_tables(stats)) {
    return {fmt::format("too few sparks: {} for {} {}s. The rest stood idle{}", stats.sparks_created(),
                        capacity.threads, noun, meanwhile)};
  }

  const double waiting = counter(stats, "waiting_for_data_seconds") / capacity.seconds;
  const std::string on_waiting =
      fmt::format("waiting on fetches and shared thunks took {:.0f}% of the {}s' time{}", 100 * waiting, noun,
                  chief_function(", most of all in", total.waits(), executable));
  const double stretch =
      idleness.stretch_seconds * static_cast<double>(capacity.threads - 1) / capacity.seconds;
  const std::string on_stretch = fmt::format("a sequential stretch: one {} worked alone for {:.2f} s{}", noun,
                                             idleness.stretch_seconds, in_stretches);
  std::vector<std::string> notes;

  // Then the idleness is the scheduler's choice, and no fault of the sparks' number.
  if (const double share = share_on_one_node(stats); share > 5 * kNotable) {
    notes.push_back(
        fmt::format("spreading did not pay, so {:.0f}% of the job ran on one node: moving sparks and "
                    "their data took longer than running them. Give each more work for its input and result",
                    100 * std::min(share, 1.0)));
    if (stretch > kNotable) notes.push_back(on_stretch);
    if (waiting > kNotable) notes.push_back(on_waiting);
    return notes;
  }

  // Parts of the capacity. Threads that wait for a shared thunk count twice, if one thread evaluates it.
  double unexplained = idle;
  const auto is_notable = [&](double share) {
    if (share > kNotable) unexplained -= share;
    return share > kNotable;
  };
  if (is_notable(stretch)) notes.push_back(on_stretch);
  if (is_notable(waiting)) notes.push_back(on_waiting);
  if (const double share = counter(stats, "communicating_seconds") / capacity.seconds; is_notable(share)) {
    notes.push_back(fmt::format("moving sparks and data took {:.0f}% of the {}s' time", 100 * share, noun));
  }
  if ((unexplained > 2 * kNotable || notes.empty()) && !has_large_results(stats, root))
    notes.push_back(explain_idleness(moving_part(stats, root), noun, meanwhile));
  return notes;
}

// For a job that has lost much of its time to sharing data between nodes.
void suggest_table(const store::Stats& stats, const Capacity& capacity, std::vector<std::string>& notes) {
  const double lost = (counter(stats, "communicating_seconds") + counter(stats, "waiting_for_data_seconds")) /
                          capacity.seconds +
                      share_on_one_node(stats);
  if (counter(stats, "rounds_of_shards") < kLeastRounds || counter(stats, "table_rounds") > 0 ||
      lost < 2 * kNotable)
    return;
  notes.emplace_back(
      "the sparks work on shards of data in rounds. If those make up a set or a map, "
      "`Control.Parallel.Table` exchanges them far more cheaply");
}

// Samples go by a thunk's code, so they also blame the lists that a search makes and drops, once one of those
// has been copied. A table of cheap entries is kept, and grows by at least this much.
bool could_hold_table(const store::Stats& stats) {
  constexpr double kLeastBytesPerSecond = 1 << 20;
  return static_cast<double>(stats.peak_live_bytes()) >=
         kLeastBytesPerSecond * counter(stats, "repeated_seconds");
}

}  // namespace

std::vector<std::string> explain_speedup(const wire::Tally& total, const store::Stats& root, size_t nodes,
                                         const code::Executable& executable) {
  const store::Stats& stats = total.stats();
  const Capacity capacity = capacity_of(stats, root, nodes);
  const double work_seconds = counter(stats, "work_seconds");
  if (stats.run_seconds() < kShortestExplainedSeconds) return {};
  // Every thread is busy, so nothing else would show it. Samples miss some of it.
  if (const double share = counter(stats, "repeated_seconds") / work_seconds;
      share > 3 * kNotable && nodes > 1 && could_hold_table(stats)) {
    return {
        fmt::format("each node filled a shared lazy table for itself, which took {:.0f}% of the evaluation: "
                    "fill it first, with sparks that each take a part",
                    100 * std::min(share, 1.0))};
  }
  if (work_seconds / capacity.seconds >= kGoodEfficiency) return {};
  const double passed_over = counter(stats, "waiting_for_turn_seconds");
  const double used = (stats.cpu_seconds() + passed_over) / capacity.seconds;
  std::vector<std::string> notes;
  if (capacity.threads > 1 && used < kGoodEfficiency)
    notes = explain_idle_part(total, root, capacity, 1 - used, executable);
  if (const double share = (stats.cpu_seconds() - work_seconds) / capacity.seconds; share > 2 * kNotable) {
    notes.push_back(fmt::format(
        "collecting garbage took {:.0f}% of the threads' time: much of what the program makes stays live",
        100 * share));
  }
  // The notes so far are then its symptoms.
  if (capacity.threads > 1 && stats.sparks_created() >= kEnoughSparksPerThread * capacity.threads &&
      !is_mostly_tables(stats) && counter(stats, "rounds_of_shards") < kLeastRounds &&
      has_large_results(stats, root) && (used < kGoodEfficiency || !notes.empty())) {
    notes.insert(notes.begin(),
                 "the sparks' results are too large: moving, keeping and combining them costs more than "
                 "making them. Reduce each inside its spark, such as to a count or the best few");
  }
  suggest_table(stats, capacity, notes);
  if (const double share = passed_over / (passed_over + stats.cpu_seconds()); share > kNotable) {
    notes.push_back(fmt::format(
        "the cluster was shared: the job's work waited for other jobs {:.0f}% of the time", 100 * share));
  }
  return notes;
}

}  // namespace lazuli::node
