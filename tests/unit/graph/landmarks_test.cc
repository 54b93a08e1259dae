#include <random>
#include <vector>

#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr int kDepth = 14;
constexpr int64_t kLeaves = 1 << kDepth;
constexpr size_t kCells = 50'000;

Value tree(Heaps::Node& node, int depth) {
  return depth == 0 ? Value::small_word(1) : node.pair(tree(node, depth - 1), tree(node, depth - 1));
}

int64_t sum(Heaps::Node& node, Value value) {
  const heap::Handle whole = node.keep(node.force(value));
  if (whole.get().is_immediate()) return whole.get().payload();
  const int64_t left = sum(node, whole.get().pointer(0));
  return left + sum(node, whole.get().pointer(1));
}

// Cell i has the number i, the next cell, and a chord to any cell.
heap::Handle ring(Heaps::Node& node) {
  std::mt19937_64 random(1);
  std::vector<Value> cells(kCells);
  for (size_t i = 0; i < kCells; ++i)
    cells[i] = node.make(Header::make(Kind::Constructor, 0, 2, 1), {{}, {}}, {i});
  for (size_t i = 0; i < kCells; ++i) {
    cells[i].pointer(0) = cells[(i + 1) % kCells];
    cells[i].pointer(1) = cells[random() % kCells];
  }
  return node.keep(cells[0]);
}

// A digest of the numbers on a random path.
uint64_t wander(Heaps::Node& node, Value start) {
  std::mt19937_64 random(2);
  uint64_t digest = 0;
  heap::Handle at = node.keep(start);
  for (size_t step = 0; step < 4 * kCells; ++step) {
    const Value cell = node.force(at.get());
    digest = 31 * digest + cell.raw(0);
    at.set(cell.pointer(random() % 2));
  }
  return digest;
}

size_t addresses(Heaps::Node& node) {
  size_t count = 0;
  node.graph.observe([&](const net::Peer&, uint64_t, Value) { ++count; });
  return count;
}

uint64_t bytes_sent(Heaps::Node& node) { return node.graph.counters().bytes_sent; }

TEST(Landmarks, FewObjectsOfATreeGetAnAddress) {
  PacketHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth));
  EXPECT_EQ(sum(heaps[1], shared.value.get()), kLeaves);
  EXPECT_LT(addresses(heaps[1]), kLeaves / 20);
}

// K45
TEST(Landmarks, TheSpinesOfResultsComeWithoutTheirElements) {
  constexpr int kRows = 20;
  constexpr int kColumns = 100;
  PacketHeaps heaps(2);
  std::vector<heap::Handle> rows;
  for (int i = 0; i < kRows; ++i) {
    rows.push_back(heaps[0].keep(heaps[0].spark({})));
    const heap::Handle borrowed = heaps.lend(0, 1, rows.back().get());
    Value row = Value::nullary(0);
    for (int j = 0; j < kColumns; ++j) row = heaps[1].pair(tree(heaps[1], 9), row);
    heaps[1].machine.resolve(borrowed.get(), row);
    heaps.settle();
  }
  for (int j = 0; j < kColumns; ++j) {
    for (heap::Handle& row : rows) row.set(heaps[0].force(row.get()).pointer(1));
  }
  EXPECT_EQ(heaps[0].graph.counters().fetch_round_trips, 0);  // They come with the results.
  EXPECT_LT(bytes_sent(heaps[1]), kRows * 1024);
}

TEST(Landmarks, PackingLeavesTheObjectsAsTheyWere) {
  PacketHeaps heaps(2);
  const Value array = heaps[0].machine.heap().allocate(Header::make(Kind::Array, 3));
  std::ranges::fill(array.pointers(), heaps[0].make(Header::make(Kind::Constructor, 300, 1), {{}}));
  const heap::Handle value = heaps[0].keep(heaps[0].pair(array, array));
  const auto shared = heaps.share(0, 1, value.get());
  for (const Value pair : {value.get(), shared.value.get()}) {
    EXPECT_EQ(pair.pointer(0), pair.pointer(1));
    ASSERT_EQ(pair.pointer(0).header().unmarked(), Header::make(Kind::Array, 3));
    EXPECT_EQ(pair.pointer(0).pointer(0), pair.pointer(0).pointer(2));
    EXPECT_EQ(pair.pointer(0).pointer(0).header().low(), 300);
  }
}

// Either node makes a new version, as an insertion into a map does, and sends it to the other.
TEST(Landmarks, ANewVersionOfATreeCostsLittle) {
  for (const size_t from : {0, 1}) {
    PacketHeaps heaps(2);
    const heap::Handle original = heaps[0].keep(tree(heaps[0], kDepth));
    const auto shared = heaps.share(0, 1, original.get());
    ASSERT_EQ(sum(heaps[1], shared.value.get()), kLeaves);
    const uint64_t whole_bytes = bytes_sent(heaps[0]);

    const auto update = [&](const auto& self, Value value) -> Value {
      if (value.is_immediate()) return Value::small_word(2);
      return heaps[from].pair(value.pointer(0), self(self, follow(value.pointer(1))));
    };
    const uint64_t before = bytes_sent(heaps[from]);
    const auto version =
        heaps.share(from, 1 - from, update(update, from == 0 ? original.get() : shared.value.get()));
    EXPECT_EQ(sum(heaps[1 - from], version.value.get()), kLeaves + 1);
    EXPECT_LT(bytes_sent(heaps[from]) - before, whole_bytes / 10);
  }
}

class Graphs : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(WithRegionsOrNot, Graphs, testing::Bool());

TEST_P(Graphs, AGraphCrossesAfterAFewWaitsWithFewAddresses) {
  Heaps heaps(2, 0, {kSpark}, GetParam());
  const heap::Handle graph = ring(heaps[0]);
  const auto shared = heaps.share(0, 1, graph.get());
  EXPECT_EQ(wander(heaps[1], shared.value.get()), wander(heaps[0], graph.get()));
  EXPECT_LT(heaps[1].graph.counters().fetch_round_trips, 20);
  EXPECT_LT(addresses(heaps[1]), kCells / 4);
}

TEST_P(Graphs, ManyWaysIntoAGraphDoNotCopyItManyTimes) {
  constexpr size_t kReaders = 8;
  constexpr int kWays = 10;
  Heaps heaps(1 + kReaders, 0, {kSpark}, GetParam());
  const heap::Handle graph = ring(heaps[0]);
  const auto total_bytes = [&] {
    uint64_t bytes = 0;
    for (size_t i = 0; i <= kReaders; ++i) bytes += bytes_sent(heaps[i]);
    return bytes;
  };
  std::vector<Heaps::Shared> kept;
  heap::Handle way = heaps[0].keep(graph.get());
  uint64_t first_bytes = 0;
  for (int round = 0; round < kWays; ++round, way.set(way.get().pointer(1))) {
    for (size_t i = 1; i <= kReaders; ++i) {
      kept.push_back(heaps.share(0, i, way.get()));
      ASSERT_EQ(wander(heaps[i], kept.back().value.get()), wander(heaps[0], way.get()));
    }
    if (round == 0) first_bytes = total_bytes();
  }
  EXPECT_LT(first_bytes, kReaders * kCells * 10);
  EXPECT_LT(total_bytes(), 3 * first_bytes);
}

}  // namespace
}  // namespace lazuli::graph
