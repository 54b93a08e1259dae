#include <random>

#include "graph/names/pieces.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

class AnyPacketSize : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Packets, AnyPacketSize, testing::Values(0, 1, 40));

TEST_P(AnyPacketSize, AListArrivesWhole) {
  PacketHeaps heaps(2, GetParam());
  const auto shared = heaps.share(0, 1, heaps[0].list(3000));
  EXPECT_EQ(read_list(heaps[1], shared.value.get()), 3000);
}

TEST_P(AnyPacketSize, ACycleStaysACycle) {
  PacketHeaps heaps(2, GetParam());
  const Value list = heaps[0].list(1000);
  Value last = list;
  while (!last.pointer(1).is_immediate()) last = last.pointer(1);
  last.pointer(1) = list;
  const auto shared = heaps.share(0, 1, list);
  Value cell = heaps[1].force(shared.value.get());
  for (int i = 0; i < 1000; ++i) cell = heaps[1].force(cell.pointer(1));
  EXPECT_EQ(cell, shared.value.get());
}

TEST_P(AnyPacketSize, ADagIsNotUnfolded) {
  PacketHeaps heaps(2, GetParam());
  Value dag = Value::nullary(0);
  for (int i = 0; i < 2000; ++i) dag = heaps[0].pair(dag, dag);
  const auto shared = heaps.share(0, 1, dag);
  int depth = 0;
  for (Value fork = heaps[1].force(shared.value.get()); !fork.is_immediate(); ++depth) {
    const Value left = heaps[1].force(fork.pointer(0));
    ASSERT_EQ(left, heaps[1].force(fork.pointer(1)));
    fork = left;
  }
  EXPECT_EQ(depth, 2000);
}

TEST(Packets, NoMessageIsAsLargeAsAHugeObject) {
  PacketHeaps heaps(2);
  std::string text(5 * Pieces::kBytes + 3, 'x');
  for (size_t i = 0; i < text.size(); i += 1000) text[i] = static_cast<char>(i / 1000);
  const auto shared = heaps.share(0, 1, heaps[0].machine.heap().make_bytes(text));
  EXPECT_TRUE(heaps[1].force(shared.value.get()).bytes() == text);
  EXPECT_LT(heaps[0].largest_message_bytes, Pieces::kBytes + 64);
}

TEST(Packets, FewPiecesAreUnderWayAndLaterMessagesWait) {
  Pieces pieces;
  pieces.add(std::string(4 * Pieces::kBytes + 1, 'x'));
  ASSERT_TRUE(pieces.takes(5));
  pieces.add("later");
  for (int sent = 0; sent < 4; ++sent) EXPECT_TRUE(pieces.next(""));
  EXPECT_FALSE(pieces.next(""));
  pieces.on_answer();
  pieces.on_answer();
  EXPECT_TRUE(pieces.next("").value_or("").ends_with('x'));
  EXPECT_EQ(pieces.next(""), "later");
}

TEST(Packets, SmallMessagesDoNotOverfillALinkThatNobodyReads) {
  const std::string chunk(size_t{1} << 20, 'x');
  Pieces sender;
  Pieces reader;
  size_t sent_bytes = 0;
  for (;; sent_bytes += chunk.size()) {
    ASSERT_LT(sent_bytes, net::kMaxQueuedBytes / 4);
    sender.add(chunk);
    const std::optional<std::string> bytes = sender.next("");
    if (!bytes) break;
    if (ByteReader in(*bytes); *bytes != chunk) ASSERT_TRUE(reader.join(in) == chunk);
  }
  sender.on_answer();
  EXPECT_TRUE(sender.next("") == chunk);
}

TEST_P(AnyPacketSize, ArraysBytesAndFailuresCross) {
  PacketHeaps heaps(2, GetParam());
  heap::Heap& heap = heaps[0].machine.heap();
  const std::string text(100'000, 'x');
  const Value array = heap.allocate(Header::make(Kind::Array, 50'000));
  for (size_t i = 0; i < 50'000; ++i) array.pointer(i) = Value::small_word(-static_cast<int64_t>(i));
  array.pointer(1) = heaps[0].pair(heap.make_bytes(text), heap.make_bytes(""));
  array.pointer(2) = machine::make_failure(heap, machine::Reason::Error, "boom");

  const auto shared = heaps.share(0, 1, array);
  const Value copy = heaps[1].force(shared.value.get());
  ASSERT_EQ(copy.pointers().size(), 50'000);
  EXPECT_EQ(copy.pointer(49'999), Value::small_word(-49'999));
  const Value strings = heaps[1].force(copy.pointer(1));
  EXPECT_EQ(strings.pointer(1).bytes(), "");
  ASSERT_TRUE(heaps[1].force(strings.pointer(0)).bytes() == text);
  EXPECT_EQ(machine::message_of(heaps[1].force(shared.value.get().pointer(2))), "boom");
}

TEST(Packets, ALongListTakesFewWaitsAndTenBytesACell) {
  PacketHeaps heaps(2);
  const auto shared = heaps.share(0, 1, heaps[0].list(1'000'000));
  EXPECT_EQ(read_list(heaps[1], shared.value.get()), 1'000'000);
  EXPECT_LE(heaps[1].graph.counters().fetch_round_trips, 10);
  EXPECT_LE(heaps[0].graph.counters().bytes_sent, 10'000'000);
}

TEST(Packets, APeekCostsOneSmallPacket) {
  PacketHeaps heaps(2);
  const auto shared = heaps.share(0, 1, heaps[0].list(100'000));
  EXPECT_EQ(read_list(heaps[1], shared.value.get(), 10), 10);
  EXPECT_LE(heaps[0].graph.counters().bytes_sent, 4096);
}

TEST(Packets, AnInputCrossesOnceWhoeverLendsIt) {
  PacketHeaps heaps(3);
  const heap::Handle list = heaps[0].keep(heaps[0].list(20'000));
  const auto first = heaps.share(0, 1, list.get());
  const auto second = heaps.share(0, 2, list.get());
  read_list(heaps[1], first.value.get());
  read_list(heaps[2], second.value.get());
  heaps.collect_everywhere();

  const uint64_t before = heaps[0].graph.counters().bytes_sent;
  EXPECT_EQ(heaps.share(0, 1, list.get()).value.get(), first.value.get());
  EXPECT_LE(heaps[0].graph.counters().bytes_sent - before, 64);
  EXPECT_EQ(heaps.share(2, 1, second.value.get()).value.get(), first.value.get());
  EXPECT_EQ(heaps.share(1, 0, first.value.get()).value.get(), list.get());
}

TEST(Packets, ACopyThatWasDroppedIsSentAgainInLargePackets) {
  PacketHeaps heaps(2);
  const heap::Handle list = heaps[0].keep(heaps[0].list(50'000));
  for (int round = 0; round < 2; ++round) {
    {
      const auto shared = heaps.share(0, 1, list.get());
      EXPECT_EQ(read_list(heaps[1], shared.value.get()), 50'000);
    }
    heaps.collect_everywhere();
    heaps[1].graph.shed();
    heaps.collect_everywhere();
  }
  EXPECT_GE(heaps[0].graph.counters().bytes_sent, 2 * 9 * 50'000);
  EXPECT_LE(heaps[1].graph.counters().fetch_round_trips, 20);
}

TEST(Packets, ARandomGraphTakesFewWaitsWhateverTheOrder) {
  constexpr size_t kCells = 100'000;
  PacketHeaps heaps(2);
  std::mt19937_64 random(1);
  std::vector<Value> cells(kCells);
  for (Value& cell : cells) cell = heaps[0].pair({}, {});
  for (size_t i = 0; i < kCells; ++i) {
    cells[i].pointer(0) = cells[(i + 1) % kCells];
    cells[i].pointer(1) = cells[random() % kCells];
  }
  const auto shared = heaps.share(0, 1, cells[0]);
  heap::Handle at = heaps[1].keep(shared.value.get());
  for (size_t step = 0; step < 10 * kCells; ++step) at.set(heaps[1].force(at.get()).pointer(random() % 2));
  EXPECT_LE(heaps[1].graph.counters().fetch_round_trips, 100);
}

TEST(Packets, TheHomeOfAHotValueSendsFewCopies) {
  constexpr size_t kReaders = 40;
  constexpr int64_t kLength = 50'000;
  PacketHeaps heaps(kReaders + 1);
  const heap::Handle list = heaps[0].keep(heaps[0].list(kLength));
  std::vector<Heaps::Shared> shared;
  for (size_t i = 1; i <= kReaders; ++i) shared.push_back(heaps.share(0, i, list.get()));
  for (size_t i = 1; i <= kReaders; ++i) EXPECT_EQ(read_list(heaps[i], shared[i - 1].value.get()), kLength);
  for (size_t i = 0; i <= kReaders; ++i) EXPECT_LE(heaps[i].graph.counters().bytes_sent, 8 * 10 * kLength);
}

Value radix_tree(Heaps::Node& node, int depth) {
  if (depth == 0) return node.machine.heap().make_word(Heaps::element(0));
  const Value array = node.machine.heap().allocate(Header::make(Kind::Array, 16));
  for (Value& child : array.pointers()) child = radix_tree(node, depth - 1);
  return array;
}

// The readers take turns, so each relay is asked for what it has yet to fetch.
TEST(Packets, ReadersOfAHotMapStayWithTheirRelays) {
  constexpr size_t kReaders = 24;
  constexpr size_t kLeaves = size_t{1} << 16;
  PacketHeaps heaps(kReaders + 1);
  const heap::Handle map = heaps[0].keep(heaps[0].pair({}, radix_tree(heaps[0], 4)));
  std::vector<Heaps::Shared> shared;
  for (size_t i = 1; i <= kReaders; ++i) shared.push_back(heaps.share(0, i, map.get()));
  for (size_t key = 0; key < kLeaves; key += 16) {
    for (size_t i = 1; i <= kReaders; ++i) {
      Value value = heaps[i].force(heaps[i].force(shared[i - 1].value.get()).pointer(1));
      for (int shift = 12; shift >= 0; shift -= 4) value = heaps[i].force(value.pointer(key >> shift & 15));
      ASSERT_EQ(word_of(value), Heaps::element(0));
    }
  }
  EXPECT_LE(heaps[0].graph.counters().bytes_sent, 8 * 9 * kLeaves);
}

TEST(Packets, DamageIsAnErrorAndNeverACrash) {
  std::mt19937_64 random(7);
  PacketHeaps heaps(2);
  const Value spark =
      heaps[0].spark(heaps[0].pair(heaps[0].list(300), heaps[0].machine.heap().make_bytes("abc")));
  const std::string bytes = heaps[0].graph.lend({&spark, 1}, Heaps::peer(1));
  for (size_t length = 0; length < bytes.size(); length += 7) {
    EXPECT_THROW(heaps[1].graph.borrow(Heaps::peer(0), bytes.substr(0, length)), Error);
  }
  int rejected = 0;
  for (int round = 0; round < 3000; ++round) {
    std::string damaged = bytes;
    for (int i = 0; i < 3; ++i)
      damaged[random() % (round % 2 == 0 ? 40 : damaged.size())] = static_cast<char>(random());
    try {
      heaps[1].graph.borrow(Heaps::peer(0), damaged);
    } catch (const Error&) {
      ++rejected;
    }
    if (round % 100 == 0) heaps[1].machine.heap().collect(round % 200 == 0);
  }
  EXPECT_GT(rejected, 0);
}

TEST(Selectors, TheRestOfTheRecordStaysAtHome) {
  PacketHeaps heaps(2);
  const Value record = heaps[0].pair(heaps[0].list(3), heaps[0].list(1000));
  const Value front = heaps[0].make(Header::make(Kind::Selector, kSpark.low(), 1, 0, 0), {record});
  const auto shared = heaps.share(0, 1, front);
  EXPECT_EQ(read_list(heaps[1], shared.value.get()), 3);
  EXPECT_LT(heaps[0].graph.counters().bytes_sent, 128);
}

}  // namespace
}  // namespace lazuli::graph
