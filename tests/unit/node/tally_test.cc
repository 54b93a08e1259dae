#include "node/tally.h"

#include <gtest/gtest.h>

#include "base/error.h"

#include "worker/seam.h"
#include "worker/tally_limits.h"

namespace lazuli::node {
namespace {

// Of a node that evaluated for the first 4 ms.
wire::Tally busy_node(uint64_t interval_ms) {
  wire::Tally tally;
  wire::Timeline& timeline = *tally.add_timelines();
  timeline.set_interval_ns(interval_ms * 1'000'000);
  timeline.mutable_evaluating()->Resize(static_cast<int>(4 / interval_ms), 1000);
  return tally;
}

TEST(Tally, ManyNodesShareTimelinesWithoutLosingTime) {
  constexpr uint64_t kNodes = 1000;
  wire::Tally total;
  for (uint64_t node = 0; node < kNodes; ++node) add_to(total, busy_node(1 << node % 3));

  EXPECT_EQ(total.timelines_size(), kMaxTimelines);
  uint64_t nodes = 0;
  uint64_t busy_ns = 0;
  for (const wire::Timeline& timeline : total.timelines()) {
    EXPECT_LT(timeline.other_nodes(), 2 * kNodes / kMaxTimelines);
    nodes += 1 + timeline.other_nodes();
    for (const uint32_t share : timeline.evaluating()) busy_ns += share * timeline.interval_ns() / 1000;
  }
  EXPECT_EQ(nodes, kNodes);
  EXPECT_EQ(busy_ns, kNodes * 4'000'000);
}

TEST(Tally, AWorkerCannotSpeakForItsNode) {
  wire::Tally claimed;
  claimed.mutable_progress()->set_live_bytes(7);
  claimed.mutable_progress()->set_crowded_bytes(1);
  claimed.mutable_stats()->set_restarts(1);
  (*claimed.mutable_machines())[1].set_lacking_bytes(1);
  const wire::Tally taken = take_from_worker(claimed);
  EXPECT_EQ(taken.progress().live_bytes(), 7);
  EXPECT_EQ(taken.progress().crowded_bytes() + taken.stats().restarts() + taken.machines().size(), 0);
}

TEST(Tally, SenselessCountersAreRefused) {
  wire::Tally claimed;
  claimed.add_timelines();
  EXPECT_THROW(take_from_worker(claimed), Error);
  claimed.Clear();
  claimed.mutable_stats()->set_cpu_seconds(-1);
  EXPECT_THROW(take_from_worker(claimed), Error);
}

TEST(Tally, AWorkerKeepsToWhatItsNodeTakes) {
  wire::Tally tally;
  for (int note = 0; note < 10 * worker::kMaxNotes; ++note)
    tally.mutable_stats()->add_notes(std::string(10 * worker::kMaxNoteBytes, 'x'));
  wire::Timeline& timeline = *tally.add_timelines();
  timeline.set_node(std::string(10 * worker::kMaxNameBytes, 'x'));
  timeline.set_interval_ns(worker::Timeline::kFirstInterval / 1ns);
  for (uint64_t place = 1; place <= 10 * worker::kMaxPlaces; ++place)
    (*tally.mutable_waits())[place] = static_cast<double>(place);
  EXPECT_THROW(take_from_worker(tally), Error);
  worker::keep_to_limits(tally);
  EXPECT_LT(tally.ByteSizeLong(), worker::kMaxNoticeBytes / 2);
  EXPECT_TRUE(take_from_worker(tally).waits().contains(10 * worker::kMaxPlaces));
}

}  // namespace
}  // namespace lazuli::node
