// A run's counters on one node.
#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include "code/code_place.h"
#include "graph/names/tables.h"
#include "graph/snapshots/innards.h"
#include "machine/heap_summary.h"
#include "machine/spill/bales.h"
#include "machine/stored_data.h"
#include "worker/evaluation.h"

namespace lazuli::worker {
namespace {

// Nothing if it has been given up.
std::optional<store::SearchSoFar::Driver> as_driver(const sched::TaskRecord& task) {
  if (task.is_root) return store::SearchSoFar::MAIN;
  const bool is_demanded = sched::Tasks::urgency(task) == sched::Urgency::kDemanded;
  if (task.attempter != nullptr) return store::SearchSoFar::ATTEMPT;
  if (sched::Tasks::is_dormant(task))
    return is_demanded ? std::optional(store::SearchSoFar::ATTEMPT) : std::nullopt;
  return is_demanded ? store::SearchSoFar::DEMANDED : store::SearchSoFar::SPARK;
}

// Among searches with like drivers, the oldest is shown.
void describe_searches(machine::Machine& machine, const sched::Tasks& tasks, store::Stats& stats) {
  stats.clear_found();
  stats.clear_search();
  const machine::Board::Find find = machine.board().last_find();
  stats.set_finds(find.number);
  if (find.text) stats.set_found(*find.text);
  if (tasks.root() != nullptr) stats.set_searches_ended(machine.task(tasks.root()->id).searches.ended);
  if (!machine.board().has_been_used()) return;
  auto& more = *stats.mutable_more();
  more["searches"] = static_cast<double>(machine.board().driven());
  if (tasks.root() != nullptr)
    more["searches_of_main"] = static_cast<double>(machine.task(tasks.root()->id).searches.begun);

  std::optional<std::pair<store::SearchSoFar::Driver, uint64_t>> first;
  for (const sched::TaskRecord* task : tasks.all()) {
    const uint64_t id = machine.task(task->id).searches.outermost;
    const auto driver = id == 0 ? std::nullopt : as_driver(*task);
    if (driver && (!first || std::pair(*driver, id) < *first)) first.emplace(*driver, id);
  }
  if (!first) return;
  const machine::Board::Outlook outlook = machine.board().outlook(first->second);
  store::SearchSoFar& search = *stats.mutable_search();
  search.set_driver(first->first);
  if (outlook.best_cost) search.set_best_cost(*outlook.best_cost);
  if (outlook.lower_bound) search.set_lower_bound(*outlook.lower_bound);
  if (outlook.best) search.set_best(*outlook.best);
}

// See Note [Stakes].
double stake_seconds(const graph::Directory& directory, const sched::Tasks& tasks, Time now) {
  const std::optional<Duration> work = directory.has_holds() ? std::nullopt : tasks.longest_work(now);
  return work ? seconds(*work) : std::numeric_limits<double>::infinity();
}

}  // namespace

void Evaluation::count(wire::Tally& tally) {
  const heap::Heap::Exclusive stop(machine_.heap());
  const heap::Statistics& heap = machine_.heap().statistics();
  const graph::Counters& graph = global_heap_.counters();
  const sched::Stealing::Counters& stealing = stealing_.counters();
  const size_t live_bytes = heap.major_collections == 0
                                ? machine_.heap().old_bytes()
                                : heap.live_bytes + scheduler_.sowing().untraced_bytes();

  store::Stats& stats = *tally.mutable_stats();
  stats.set_log(log_.text());
  stats.clear_notes();
  describe_searches(machine_, scheduler_.tasks(), stats);
  global_heap_.set_wait_for_turns(timeline_.totals()[Activity::kWaitingForTurn]);
  const sched::TaskRecord* root = scheduler_.tasks().root();
  if (std::string note = global_heap_.standstill(root == nullptr ? std::nullopt : std::optional(root->id));
      !note.empty())
    stats.add_notes(std::move(note));
  if (!guard_.hindrance().empty()) stats.add_notes(std::string(guard_.hindrance()));
  uint64_t sparks = 0;
  for (size_t evaluator = 0; evaluator < machine_.evaluators(); ++evaluator)
    sparks += machine_.sparks(evaluator).created();
  stats.set_sparks_created(sparks);
  stats.set_sparks_stolen(stealing.sparks_stolen);
  stats.set_peak_live_bytes(std::max(heap.peak_live_bytes, live_bytes));
  stats.set_fetch_round_trips(graph.fetch_round_trips);
  stats.set_graph_bytes_sent(graph.bytes_sent);
  stats.set_max_node_bytes_sent(graph.bytes_sent);
  stats.set_repairs(graph.repairs + bundles_.repairs());
  stats.set_duplicate_evaluations(global_heap_.count_reruns() + bundles_.repairs());
  const auto more = [&](const char* name, uint64_t value) {
    (*stats.mutable_more())[name] = static_cast<double>(value);
  };
  more("allocated_bytes", heap.allocated_bytes);
  more("minor_collections", heap.minor_collections);
  more("pauses", pauses_.count());
  more("major_collections", heap.major_collections);
  more("max_node_live_bytes", stats.peak_live_bytes());
  more("nodes_searching", machine_.board().has_been_used() ? 1 : 0);
  more("max_node_contacts", contacts_.size());
  if (const table::Service::Level level = machine_.tables().last_level(); is_root_ && level.states > 0) {
    more("table_level", level.number);
    more("table_level_states", level.states);
    more("table_states_per_second", static_cast<uint64_t>(level.states_per_second));
  }
  more("table_rounds", courier_.counters().rounds);
  more("table_shards_lent", courier_.counters().shards_lent);
  more("table_shards_sent_on", courier_.counters().shards_sent_on);
  more("table_rounds_repeated", courier_.counters().rounds_repeated);
  more("table_inquiries", courier_.inquiries());
  more("table_bytes_sent", courier_.bytes_sent());
  more("table_spares_recalled", courier_.spares_recalled());
  more("table_pasts_posted", courier_.pasts_posted());
  more("table_spares_lost", courier_.spares_lost());
  more("table_sources_shared", courier_.sources_shared());
  more("table_mail_missed", machine_.tables().misses());
  more("steal_requests", stealing.requests);
  more("steals", stealing.grants);
  more("steals_of_earlier_work", stealing.earlier_grants);
  more("tasks_evicted", guard_.evictions());
  more("sparks_wasted", scheduler_.wasted());
  const sched::ResultSamples::Counts samples = scheduler_.result_samples();
  more("results_sampled", samples.sampled);
  more("results_sampled_lazy", samples.lazy);
  more("results_sampled_large", samples.large);
  more("trees_sent", graph.trees_sent);
  more("thunks_copied", graph.thunks_copied);
  more("thunks_forced", graph.thunks_forced);
  more("forcings_given_up", graph.forcings_given_up);
  more("findings_read", graph.findings_read);
  more("findings_made", graph.findings_made);
  more("claims_awaited", graph.claims_awaited);
  more("memo_entries_made", machine_.memo().counts().made);
  more("memo_entries_dropped", machine_.memo().counts().dropped);
  more("memo_entries_read", graph.memo_entries_read);
  more("memo_claims", graph.memo_claims);
  more("abandoned_copies", graph.abandoned_copies);
  more("resumed_copies", graph.resumed_copies);
  more("loans_taken_back", graph.loans_taken_back);
  more("sparks_sown", scheduler_.sowing().sparks_sown());
  more("rounds_of_shards", scheduler_.shares().rounds());
  (*stats.mutable_more())["max_task_seconds"] = seconds(scheduler_.longest_task());
  const Time time = context_.clock.read(now_);
  (*stats.mutable_more())["max_kernel_call_seconds"] =
      seconds(time - std::min(time, machine_.first_kernel_call().value_or(kNever)));
  (*stats.mutable_more())["repeated_seconds"] = seconds(global_heap_.repeated_work());
  more("loans_cancelled", graph.loans_cancelled);
  more("detours", graph.detours);
  more("standstills", graph.standstills);
  more("regions", graph.regions);
  more("censuses", graph.censuses);
  more("census_collections", graph.census_collections);
  more("spilled_bytes", machine_.bales().counters().baled_bytes);
  more("disk_bytes_written", machine_.bales().cellar().written_bytes());
  more("gifts", graph.gifts);
  more("given_bytes", graph.given_bytes);
  more("deposited_bytes", graph.deposited_bytes);
  more("short_offers", graph.short_offers);
  more("unanswered_deposits", guard_.unanswered_deposits());
  more("disks_full", guard_.has_lacked_disk() ? 1 : 0);
  more("disks_damaged", context_.disk.is_damaged() ? 1 : 0);
  more("holds_dropped", graph.holds_dropped);
  const graph::Sizes sizes = global_heap_.sizes();
  more("live_bytes", live_bytes);
  more("mapped_bytes", machine_.stored_data().mapped_bytes());
  more("max_node_mapped_bytes", machine_.stored_data().mapped_bytes());
  more("addresses", sizes.addresses);
  more("placeholders", sizes.placeholders);
  more("copies", sizes.copies);
  (*stats.mutable_more())["max_collection_seconds"] = seconds(heap.collection_time);
  (*stats.mutable_more())["max_pause_seconds"] = seconds(pauses_.total());
  timeline_.encode_profile(tally);
  tally.clear_heap();
  for (const auto& [name, bytes] : machine::profile_heap(machine_.heap()))
    (*tally.mutable_heap())[name] = bytes;
  tally.clear_waits();
  for (const auto& [address, time] : waits_)
    (*tally.mutable_waits())[code::place_in_code(address)] += seconds(time);

  const sched::TopSparks::Counts top = top_sparks_.count(scheduler_.root_sparks());
  tally.mutable_progress()->set_top_sparks(top.made);
  tally.mutable_progress()->set_top_sparks_done(top.done);
  const sched::Scales::Left left = sched::Scales::weigh(scheduler_.sparks(), scheduler_.tasks());
  tally.mutable_progress()->set_weight_waiting(left.waiting);
  tally.mutable_progress()->set_weight_running(left.running);
  tally.mutable_progress()->set_outermost_sparks(scheduler_.outermost_sparks());
  tally.mutable_progress()->set_sparks_waiting(scheduler_.sparks().size());
  tally.mutable_progress()->set_waits_for_store(!guard_.hindrance().empty());
  tally.mutable_progress()->set_stake_seconds(
      stake_seconds(global_heap_.innards().tables.directory, scheduler_.tasks(), context_.clock.read(now_)));
  tally.mutable_progress()->set_live_bytes(live_bytes);
  tally.mutable_progress()->set_held_bytes(std::max(live_bytes, machine_.heap().old_bytes()) +
                                           machine_.kernel_bytes());
}

}  // namespace lazuli::worker
