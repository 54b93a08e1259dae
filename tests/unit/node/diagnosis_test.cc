#include "node/diagnosis.h"

#include <gmock/gmock.h>

namespace lazuli::node {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

TEST(Diagnosis, ARetreatDoesNotHideASequentialStretch) {
  wire::Tally tally;
  store::Stats& stats = *tally.mutable_stats();
  stats.set_run_seconds(1);
  stats.set_cpu_seconds(1);
  stats.set_sparks_created(100);
  for (const char* name : {"threads", "nodes_with_code", "work_seconds", "at_home_seconds"})
    (*stats.mutable_more())[name] = 1;
  wire::Timeline& timeline = *tally.add_timelines();
  timeline.set_interval_ns(1'000'000'000);
  timeline.add_evaluating(1000);
  timeline.add_collecting(0);
  timeline.add_communicating(0);
  timeline.add_waiting_for_data(0);
  timeline.add_waiting_for_turn(0);
  timeline.add_places(0);
  EXPECT_THAT(explain_speedup(tally, stats, 8, {}),
              ElementsAre(StartsWith("spreading did not pay"), StartsWith("a sequential stretch")));
}

TEST(Diagnosis, ATablesWaitsAreNotBlamedOnSparks) {
  for (const uint64_t sparks : {0, 10, 400}) {
    wire::Tally tally;
    store::Stats& stats = *tally.mutable_stats();
    stats.set_run_seconds(10);
    stats.set_cpu_seconds(20);
    stats.set_sparks_created(sparks);
    stats.set_peak_live_bytes(1'000'000'000);
    for (const char* name : {"threads", "nodes_with_code", "results_sampled", "results_sampled_large"})
      (*stats.mutable_more())[name] = 8;
    (*stats.mutable_more())["work_seconds"] = 20;
    (*stats.mutable_more())["table_shards_lent"] = 1000;
    EXPECT_THAT(explain_speedup(tally, stats, 8, {}),
                ElementsAre(StartsWith("nodes waited 75% of the time for a table's rounds")));
  }
}

TEST(Diagnosis, RepeatedWorkIsBlamedOnATableOnlyIfSomethingWasKept) {
  wire::Tally tally;
  store::Stats& stats = *tally.mutable_stats();
  stats.set_run_seconds(2);
  stats.set_cpu_seconds(8);
  for (const char* name : {"threads", "nodes_with_code", "repeated_seconds"})
    (*stats.mutable_more())[name] = 4;
  (*stats.mutable_more())["work_seconds"] = 8;
  stats.set_peak_live_bytes(800'000);
  EXPECT_THAT(explain_speedup(tally, stats, 4, {}), ElementsAre());
  stats.set_peak_live_bytes(80'000'000);
  EXPECT_THAT(explain_speedup(tally, stats, 4, {}),
              ElementsAre(StartsWith("each node filled a shared lazy table")));
}

}  // namespace
}  // namespace lazuli::node
