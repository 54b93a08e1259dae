// One long array on its way down a tree of readers. See Note [Relaying regions].
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

// Node 0 serves nodes 1 and 2, and sends node 3 to node 1. No part has arrived yet.
class LongPiece : public testing::Test {
 protected:
  static constexpr size_t kBytes = size_t{16} << 20;
  static constexpr size_t kParts = kBytes >> 18;

  LongPiece() {
    for (size_t index = 0; text.size() < kBytes; ++index) text += std::to_string(Heaps::element(index));
    const heap::Handle bytes = heaps[0].keep(heaps[0].machine.heap().make_bytes(text));
    for (const size_t reader : {1, 2, 3}) views.push_back(heaps.share(0, reader, bytes.get()));
    heaps.stop_bulk();
    for (const size_t reader : {1, 2, 3}) heaps[reader].graph.on_blocked(view(reader), true);
    heaps.settle();
  }

  Value view(size_t reader) { return follow(views[reader - 1].value.get()); }
  bool has_text(size_t reader) {
    const Value value = heaps[reader].force(view(reader));
    return value.is_evaluated() && value.bytes() == text;
  }
  uint64_t sent_bytes(size_t node) { return heaps[node].graph.counters().bytes_sent; }
  // Half of what the first two readers are sent.
  void pass_half() {
    for (size_t part = 0; part < kParts; ++part) heaps.pass_bulk();
  }

  RegionHeaps heaps{4};
  std::string text;
  std::vector<Heaps::Shared> views;
};

TEST_F(LongPiece, ARelayPassesOnItsPartsBeforeTheLastHasCome) {
  pass_half();
  EXPECT_FALSE(view(1).is_evaluated());
  const uint64_t midway_bytes = sent_bytes(1);
  heaps.resume_bulk();
  for (const size_t reader : {1, 2, 3}) EXPECT_TRUE(has_text(reader)) << reader;
  EXPECT_GT(midway_bytes, sent_bytes(1) / 3);
  EXPECT_LT(sent_bytes(0), 2.1 * static_cast<double>(sent_bytes(1)));
}

TEST_F(LongPiece, AReaderWhoseRelayDiesMidwayTurnsToTheHome) {
  pass_half();
  // The rest of the home's, and some of the relay's.
  for (size_t part = 0; part < kParts + kParts / 4; ++part) heaps.pass_bulk();
  ASSERT_FALSE(view(3).is_evaluated());
  heaps.kill(1);
  heaps.resume_bulk();
  EXPECT_TRUE(has_text(2));
  EXPECT_TRUE(has_text(3));
  EXPECT_EQ(heaps[3].graph.counters().repairs, 0);
}

TEST_F(LongPiece, ARelayThatIsFullMidwayStillPassesItOn) {
  pass_half();
  heaps[1].graph.shed();
  heaps[1].graph.collect();
  heaps.resume_bulk();
  for (const size_t reader : {1, 2, 3}) EXPECT_TRUE(has_text(reader)) << reader;
}

}  // namespace
}  // namespace lazuli::graph
