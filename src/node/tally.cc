#include "node/tally.h"

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <vector>

#include "base/error.h"
#include "heap/world.h"
#include "node/machine_use.h"
#include "store/finds.h"
#include "worker/job_log.h"
#include "worker/tally_limits.h"

namespace lazuli::node {
namespace {

bool is_amount(double value) { return value >= 0 && value < 0x1p63; }

bool is_sound(const wire::Timeline& timeline) {
  constexpr uint64_t kLeastIntervalNs = worker::Timeline::kFirstInterval / 1ns;
  constexpr uint64_t kMostDoublings = 30;
  const int size = timeline.evaluating_size();
  const uint64_t times = timeline.interval_ns() / kLeastIntervalNs;
  return timeline.node().size() <= worker::kMaxNameBytes && timeline.other_nodes() == 0 &&
         timeline.interval_ns() % kLeastIntervalNs == 0 && std::has_single_bit(times) &&
         times >> kMostDoublings == 0 && static_cast<size_t>(size) <= worker::Timeline::kMaxIntervals &&
         std::ranges::all_of(std::array{timeline.collecting_size(), timeline.communicating_size(),
                                        timeline.waiting_for_data_size(), timeline.waiting_for_turn_size(),
                                        timeline.places_size()},
                             [&](int other) { return other == size; });
}

bool is_sound(const google::protobuf::Map<uint64_t, double>& by_place) {
  return by_place.size() <= worker::kMaxPlaces &&
         std::ranges::all_of(by_place, [](const auto& one) { return is_amount(one.second); });
}

bool is_sound(const google::protobuf::Map<std::string, uint64_t>& heap) {
  return heap.size() <= worker::kMaxCounters &&
         std::ranges::all_of(heap, [](const auto& one) { return one.first.size() <= worker::kMaxNameBytes; });
}

bool is_sound(const store::Stats& stats) {
  const auto is_counter = [](const auto& one) {
    return one.first.size() <= worker::kMaxNameBytes && is_amount(one.second);
  };
  return is_amount(stats.cpu_seconds()) && stats.nodes_used() <= 1 &&
         stats.more().size() <= worker::kMaxCounters && std::ranges::all_of(stats.more(), is_counter);
}

void add_to(store::Stats& total, const store::Stats& part) {
  total.set_cpu_seconds(total.cpu_seconds() + part.cpu_seconds());
  total.set_nodes_used(total.nodes_used() + part.nodes_used());
  total.set_sparks_created(total.sparks_created() + part.sparks_created());
  total.set_sparks_stolen(total.sparks_stolen() + part.sparks_stolen());
  total.set_peak_live_bytes(total.peak_live_bytes() + part.peak_live_bytes());
  total.set_fetch_round_trips(total.fetch_round_trips() + part.fetch_round_trips());
  total.set_graph_bytes_sent(total.graph_bytes_sent() + part.graph_bytes_sent());
  total.set_max_node_bytes_sent(std::max(total.max_node_bytes_sent(), part.max_node_bytes_sent()));
  total.set_code_bytes_sent(total.code_bytes_sent() + part.code_bytes_sent());
  total.set_max_block_sends(std::max(total.max_block_sends(), part.max_block_sends()));
  total.set_repairs(total.repairs() + part.repairs());
  total.set_duplicate_evaluations(total.duplicate_evaluations() + part.duplicate_evaluations());
  if (!part.log().empty()) worker::JobLog::shorten(total.mutable_log()->append(part.log()));
  if (part.has_search() && (!total.has_search() || part.search().driver() < total.search().driver()))
    *total.mutable_search() = part.search();
  total.set_searches_ended(total.searches_ended() + part.searches_ended());
  store::keep_later_find(part, total);
  for (const std::string& note : part.notes()) {
    if (total.notes_size() < worker::kMaxNotes) total.add_notes(note);
  }
  for (const auto& [name, value] : part.more()) {
    double& sum = (*total.mutable_more())[name];
    sum = name.starts_with("max_") ? std::max(sum, value) : sum + value;
  }
}

void add_to(store::Progress& total, const store::Progress& part) {
  total.set_nodes_working(total.nodes_working() + part.nodes_working());
  total.set_sparks_waiting(total.sparks_waiting() + part.sparks_waiting());
  total.set_weight_waiting(total.weight_waiting() + part.weight_waiting());
  total.set_weight_running(total.weight_running() + part.weight_running());
  total.set_live_bytes(total.live_bytes() + part.live_bytes());
  total.set_held_bytes(total.held_bytes() + part.held_bytes());
  total.set_crowded_bytes(std::max(total.crowded_bytes(), part.crowded_bytes()));
  total.set_demand(total.demand() + part.demand());
  total.set_lost_to_own_jobs(total.lost_to_own_jobs() + part.lost_to_own_jobs());
  total.set_waits_for_store(total.waits_for_store() || part.waits_for_store());
  total.set_result_bytes(total.result_bytes() + part.result_bytes());
}

using Shares = google::protobuf::RepeatedField<uint32_t>;

// Adds shares of intervals to those of intervals that are `ratio` times as long.
void add_to(Shares& total, const Shares& part, uint64_t ratio) {
  std::vector<uint64_t> sums((part.size() + ratio - 1) / ratio);
  for (int i = 0; i < part.size(); ++i) sums[i / ratio] += part[i];
  total.Resize(std::max(total.size(), static_cast<int>(sums.size())), 0);
  for (size_t i = 0; i < sums.size(); ++i) total[static_cast<int>(i)] += sums[i] / ratio;
}

// It has the name of the first.
wire::Timeline merged(const wire::Timeline& first, const wire::Timeline& second) {
  wire::Timeline both;
  both.set_node(first.node());
  both.set_other_nodes(first.other_nodes() + 1 + second.other_nodes());
  both.set_interval_ns(std::max(first.interval_ns(), second.interval_ns()));
  for (const wire::Timeline* part : {&first, &second}) {
    if (part->interval_ns() == 0) continue;
    const uint64_t ratio = both.interval_ns() / part->interval_ns();
    add_to(*both.mutable_evaluating(), part->evaluating(), ratio);
    add_to(*both.mutable_collecting(), part->collecting(), ratio);
    add_to(*both.mutable_communicating(), part->communicating(), ratio);
    add_to(*both.mutable_waiting_for_data(), part->waiting_for_data(), ratio);
    add_to(*both.mutable_waiting_for_turn(), part->waiting_for_turn(), ratio);
    both.mutable_places()->Resize(both.evaluating_size(), 0);
    for (int i = 0; i < std::min(part->places_size(), part->evaluating_size()); ++i) {
      if (part->places(i) != 0) both.set_places(static_cast<int>(i / ratio), part->places(i));
    }
  }
  return both;
}

// Neighbours in the list are neighbours in the roster, and so tend to share a machine.
void merge_smallest_pair(google::protobuf::RepeatedPtrField<wire::Timeline>& timelines) {
  const auto weight = [&](int i) { return timelines[i].other_nodes() + timelines[i + 1].other_nodes(); };
  const int first = std::ranges::min(std::views::iota(0, timelines.size() - 1), {}, weight);
  timelines[first] = merged(timelines[first], timelines[first + 1]);
  timelines.DeleteSubrange(first + 1, 1);
}

}  // namespace

wire::Tally take_from_worker(wire::Tally claimed) {
  if (!is_sound(claimed.stats()) || static_cast<size_t>(claimed.timelines_size()) > heap::kMaxEvaluators ||
      !std::ranges::all_of(claimed.timelines(), [](const auto& one) { return is_sound(one); }) ||
      !is_sound(claimed.waits()) || !is_sound(claimed.profile()) || !is_sound(claimed.heap()) ||
      !is_amount(claimed.progress().weight_waiting()) || !is_amount(claimed.progress().weight_running()))
    throw Error("its counters make no sense");
  wire::Tally tally;
  add_to(*tally.mutable_stats(), claimed.stats());
  for (std::string& note : *tally.mutable_stats()->mutable_notes())
    note.resize(std::min(note.size(), worker::kMaxNoteBytes));
  tally.mutable_timelines()->Swap(claimed.mutable_timelines());
  tally.mutable_waits()->swap(*claimed.mutable_waits());
  tally.mutable_profile()->swap(*claimed.mutable_profile());
  tally.mutable_heap()->swap(*claimed.mutable_heap());
  store::Progress& progress = *tally.mutable_progress();
  progress.set_top_sparks(claimed.progress().top_sparks());
  progress.set_top_sparks_done(claimed.progress().top_sparks_done());
  progress.set_outermost_sparks(claimed.progress().outermost_sparks());
  progress.set_weight_waiting(claimed.progress().weight_waiting());
  progress.set_weight_running(claimed.progress().weight_running());
  progress.set_sparks_waiting(claimed.progress().sparks_waiting());
  progress.set_waits_for_store(claimed.progress().waits_for_store());
  progress.set_live_bytes(claimed.progress().live_bytes());
  progress.set_stake_seconds(claimed.progress().stake_seconds());
  progress.set_held_bytes(claimed.progress().held_bytes());
  return tally;
}

void add_to(wire::Tally& total, const wire::Tally& part) {
  add_to(*total.mutable_stats(), part.stats());
  add_to(*total.mutable_progress(), part.progress());
  total.mutable_timelines()->MergeFrom(part.timelines());
  while (static_cast<size_t>(total.timelines_size()) > kMaxTimelines)
    merge_smallest_pair(*total.mutable_timelines());
  for (const auto& [function, seconds] : part.waits()) (*total.mutable_waits())[function] += seconds;
  for (const auto& [place, seconds] : part.profile()) (*total.mutable_profile())[place] += seconds;
  for (const auto& [name, bytes] : part.heap()) (*total.mutable_heap())[name] += bytes;
  for (const auto& [id, machine] : part.machines()) add_to((*total.mutable_machines())[id], machine);
}

}  // namespace lazuli::node
