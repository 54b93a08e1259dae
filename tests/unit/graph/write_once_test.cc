#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <thread>

#include "graph/hints/entries/entry_exchange.h"
#include "graph/hints/entries/entry_values.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr size_t kMiB = size_t{1} << 20;
constexpr auto kClaims = WriteOnceTable::Marks::kClaims;
constexpr Time kStart = Time{} + 1s;

Digest key(int number) { return Digest::of(Digest::Of::kThunk, std::to_string(number)); }

std::string entry(int number, std::string_view value) {
  EntryBatch batch;
  batch.add(key(number), value);
  return std::string(batch.view());
}

std::string value_at(WriteOnceTable& table, int number) { return std::string(table.find(key(number)).value); }

TEST(WriteOnceTable, KeepsTheFirstValueOfAnyLength) {
  memo::Budget budget{kMiB};
  WriteOnceTable table(budget, kClaims, 0);
  for (int length = 1; length < 200; ++length) {
    table.file(entry(length, std::string(length, 'a')) + entry(length, "b"), {});
  }
  for (int length = 1; length < 200; ++length) EXPECT_EQ(value_at(table, length), std::string(length, 'a'));
  EXPECT_EQ(value_at(table, 0), "");
}

TEST(WriteOnceTable, AClaimEndsWithAValueOrAWithdrawalAndHidesNoValue) {
  memo::Budget budget{kMiB};
  WriteOnceTable table(budget, kClaims, 0);
  EntryBatch batch;
  batch.add(key(0), "early");
  for (int number = 0; number < 4; ++number) batch.claim(key(number));
  batch.add(key(1), "late");
  batch.withdraw(key(0));
  batch.withdraw(key(2));
  table.file(batch.view(), kStart);
  EXPECT_EQ(value_at(table, 0), "early");
  EXPECT_EQ(value_at(table, 1), "late");
  for (int number = 0; number < 4; ++number)
    EXPECT_EQ(Time{Duration(WriteOnceTable::Place(table, key(number)).mark().value_or(0))},
              number == 3 ? kStart : Time{});
}

TEST(WriteOnceTable, DropsEntriesToStayWithinItsLimit) {
  memo::Budget budget{kMiB};
  WriteOnceTable table(budget, kClaims, 0);
  int kept = 0;
  for (int number = 0; number < 200'000; ++number) {
    table.file(entry(number, "a value of some length"), {});
    table.tidy();
    while (budget.is_spent()) table.thin();
    ASSERT_LE(table.bytes(), kMiB);
    kept += value_at(table, number).empty() ? 0 : 1;
  }
  EXPECT_GT(kept, 190'000);
  table.clear();
  EXPECT_EQ(table.bytes(), 0);
}

TEST(WriteOnceTable, KeepsItsValuesAndMarksAsItSplitsIntoShards) {
  memo::Budget budget{64 * kMiB};
  WriteOnceTable table(budget, WriteOnceTable::Marks::kOwn, 0);
  WriteOnceTable::Place(table, key(0)).set_mark(77);
  table.file(entry(1, "longer than a word"), {});
  EXPECT_LT(sizeof table + table.bytes(), 512);
  for (int number = 2; number < 400'000; ++number) table.file(entry(number, "v"), {});
  table.tidy();
  EXPECT_EQ(WriteOnceTable::Place(table, key(0)).mark(), 77);
  EXPECT_EQ(value_at(table, 1), "longer than a word");
  for (int number = 2; number < 400'000; ++number) ASSERT_EQ(value_at(table, number), "v");
  table.clear();
  EXPECT_EQ(budget.bytes, 0);
}

TEST(WriteOnceTable, FilesNothingMoreIfNobodyThinsIt) {
  memo::Budget budget{kMiB};
  WriteOnceTable table(budget, kClaims, 0);
  for (int number = 0; number < 100'000; ++number) table.file(entry(number, "a value of some length"), {});
  EXPECT_LT(table.bytes(), kMiB * 5 / 4);
}

TEST(WriteOnceTable, AnOwnMarkOutlastsBatchesAndThinning) {
  memo::Budget budget{kMiB};
  WriteOnceTable table(budget, WriteOnceTable::Marks::kOwn, 0);
  WriteOnceTable::Place(table, key(1)).set_mark(77);
  EntryBatch batch;
  batch.claim(key(1));
  batch.withdraw(key(1));
  batch.add(key(1), "value");
  table.file(batch.view(), kStart);
  for (size_t turn = 0; turn < 20 * WriteOnceTable::kShards; ++turn) table.thin();
  EXPECT_EQ(WriteOnceTable::Place(table, key(1)).mark(), 77);
}

TEST(WriteOnceTable, AReaderSeesOnlyWholeValuesWhileOthersMakeItGrow) {
  constexpr int kEntries = 40'000;
  constexpr int kThreads = 4;
  memo::Budget budget{64 * kMiB};
  WriteOnceTable table(budget, kClaims, 0);
  const auto value_for = [](int number) { return std::to_string(number) + std::string(number % 9, 'x'); };
  std::vector<std::jthread> threads(kThreads);
  for (int first = 0; first < kThreads; ++first) {
    threads[first] = std::jthread([&, first] {
      for (int number = first; number < kEntries; number += kThreads) {
        WriteOnceTable::Place(table, key(number)).set_mark(1);
        table.file(entry(number, value_for(number)), {});
        const std::string next = value_at(table, number + 1);
        EXPECT_TRUE(next.empty() || next == value_for(number + 1));
      }
    });
  }
  threads.clear();
  for (int number = 0; number < kEntries; ++number) ASSERT_EQ(value_at(table, number), value_for(number));
}

TEST(WriteOnceTable, RefusesABatchThatIsCutShort) {
  memo::Budget budget{kMiB};
  WriteOnceTable table(budget, kClaims, 0);
  const std::string batch = entry(1, "value");
  for (size_t size = 1; size < batch.size(); ++size)
    EXPECT_THROW(table.file(batch.substr(0, size), {}), Error);
  EXPECT_EQ(value_at(table, 1), "");
}

class Parts : public testing::Test {
 protected:
  // Returns the bytes that were sent.
  size_t write(int number, Value value, bool is_delivered = true) {
    EntryBatch batch;
    EXPECT_TRUE(writer_.write(key(number), value, kMostSmallWords, batch));
    if (is_delivered) table_.file(batch.view(), {});
    return batch.view().size();
  }
  std::optional<Value> read(int number) { return reader_.read(value_at(table_, number)); }

  Heaps heaps_{2};
  memo::Budget budget_{64 * kMiB};
  WriteOnceTable table_{budget_, kClaims, 0};
  EntryValues writer_{heaps_[0].machine.heap(), table_};
  EntryValues reader_{heaps_[1].machine.heap(), table_};
};

TEST_F(Parts, WhatValuesShareIsSentOnceAndIsSharedByTheirReader) {
  const heap::Handle shared = heaps_[0].keep(heaps_[0].list(300));
  const size_t first_bytes = write(1, heaps_[0].pair(Value::small_word(1), shared.get()));
  const heap::Handle first = heaps_[1].keep(read(1).value());
  heaps_.collect_everywhere();
  EXPECT_LT(write(2, heaps_[0].pair(Value::small_word(2), shared.get())), first_bytes / 10);
  const Value second = read(2).value();
  EXPECT_EQ(second.pointer(0), Value::small_word(2));
  const auto last_cell = [](Value list) {
    while (!list.pointer(1).is_immediate()) list = list.pointer(1);
    return list;
  };
  EXPECT_EQ(last_cell(second), last_cell(first.get()));
  EXPECT_EQ(read_list(heaps_[1], second.pointer(1)), 300);
}

TEST_F(Parts, AValueIsAMissWhileOneIsLost) {
  const Value shared = heaps_[0].list(300);
  write(1, shared, /*is_delivered=*/false);
  write(2, heaps_[0].pair({}, shared));
  EXPECT_EQ(read(2), std::nullopt);
}

TEST_F(Parts, AChainOfValuesThatEachExtendTheLastIsReadFromItsEnd) {
  constexpr int kLength = 50'000;
  Value list = Value::nullary(0);
  for (int i = kLength; i > 0; --i) {
    list = heaps_[0].pair(heaps_[0].machine.heap().make_word(Heaps::element(i - 1)), list);
    write(i, list);
  }
  EXPECT_EQ(read_list(heaps_[1], read(1).value()), kLength);
}

TEST_F(Parts, ArraysCrossButThunksDoNot) {
  Heaps::Node& node = heaps_[0];
  EntryBatch batch;
  EXPECT_FALSE(writer_.write(key(1), node.pair(node.list(100), node.spark({})), kMostSmallWords, batch));
  write(2, node.make(Header::make(Kind::Array, 2),
                     {node.list(100), node.make(Header::make(Kind::Array, 0), {})}));
  const Value array = read(2).value();
  EXPECT_EQ(array.pointer(1).header(), Header::make(Kind::Array, 0));
  EXPECT_EQ(read_list(heaps_[1], array.pointer(0)), 100);
}

TEST(EntryClaims, AnOwnerAnswersManyClaimsOnALargeValueInBoundedLetters) {
  Heaps heaps(2);
  heaps[0].machine.memo().own(key(1), std::string(kMiB, 'v'));
  ByteWriter claims;
  claims.byte(static_cast<uint8_t>(Letter::kClaims));
  for (int slot = 0; slot < 40; ++slot) {
    claims.byte(0);
    claims.raw(key(1).view());
    claims.word(0);
    claims.varint(slot);
  }
  heaps[0].graph.on_message(Heaps::peer(1), claims.view());
  EXPECT_GT(heaps[0].graph.counters().bytes_sent, 40 * kMiB);
  EXPECT_LT(heaps[0].largest_message_bytes, 3 * kMiB);
}

class Exchanges : public testing::Test {
 protected:
  struct Node : Host {
    Node(Exchanges& all, size_t index)
        : all(all), options{.self = Heaps::peer(index), .root = Heaps::peer(0)} {}
    void send(const net::Peer& to, std::string bytes, net::Priority) override {
      all.longest_letter_bytes_ = std::max(all.longest_letter_bytes_, bytes.size());
      all.letters_.emplace_back(options.self, to.incarnation.low - 1, std::move(bytes));
    }
    void watch(const net::Peer&) override {}
    void unwatch(const net::Peer&) override {}
    net::LinkEstimate estimate(const net::Peer&) const override { return {}; }
    Time now() const override { return all.now_; }
    void evaluate(Value, bool) override {}
    void respark(Value) override {}
    void park(machine::TaskId) override {}

    Exchanges& all;
    Options options;
    Counters counters;
    memo::Budget budget{256 * kMiB};
    WriteOnceTable table{budget, kClaims, options.self.incarnation.low};
    EntryExchange exchange{options, *this, counters, table};
  };

  Node& join() {
    Node& node = nodes_.emplace_back(*this, nodes_.size());
    node.exchange.set_use(true);
    pass(10ms);
    return node;
  }
  void pass(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += 5ms) {
      for (Node& node : nodes_) node.exchange.push(now_);
      for (; !letters_.empty(); letters_.pop_front()) {
        const auto& [from, to, bytes] = letters_.front();
        nodes_[to].exchange.on_letter(from, bytes);
        nodes_[to].exchange.push(now_);
      }
    }
  }

  Time now_ = kStart;
  size_t longest_letter_bytes_ = 0;
  std::deque<Node> nodes_;
  std::deque<std::tuple<net::Peer, size_t, std::string>> letters_;
};

TEST_F(Exchanges, EntriesGoStraightToEveryMemberAndALateOneCatchesUp) {
  Node& root = join();
  Node& first = join();
  Node& second = join();
  const uint64_t root_bytes = root.counters.bytes_sent;
  first.exchange.publish(entry(1, "value"));
  pass(10ms);
  EXPECT_EQ(value_at(second.table, 1), "value");
  EXPECT_EQ(root.counters.bytes_sent, root_bytes);
  EXPECT_EQ(value_at(join().table, 1), "value");
}

TEST_F(Exchanges, ALateMemberGetsAFewLargeEntriesInBoundedLetters) {
  constexpr int kEntries = 40;
  Node& root = join();
  for (int number = 0; number < kEntries; ++number)
    root.table.file(entry(number, std::string(kMiB, 'v')), {});
  const std::string huge = entry(kEntries, std::string(12 * kMiB, 'v'));
  root.table.file(huge, {});
  Node& late = join();
  root.exchange.publish(huge);
  pass(30s);
  EXPECT_LT(longest_letter_bytes_, 3 * kMiB);
  for (int number = 0; number < kEntries; ++number) EXPECT_EQ(value_at(late.table, number).size(), kMiB);
}

TEST_F(Exchanges, ANodeWithoutWorkKeepsUp) {
  Node& sender = join();
  Node& idle = join();
  const std::string value(2000, 'v');
  for (int number = 0; number < 20'000; ++number) {
    sender.exchange.publish(entry(number, value));
    if (number % 20 == 0) pass(5ms);
  }
  pass(100ms);
  EXPECT_EQ(value_at(idle.table, 19'999), value);
}

TEST_F(Exchanges, AnEntryIsSentToNoMoreThanAGroup) {
  while (nodes_.size() < 100) join();
  nodes_[50].table.file(entry(1, "value"), {});
  nodes_[50].exchange.publish(entry(1, "value"));
  pass(10ms);
  EXPECT_EQ(std::ranges::count_if(nodes_, [](Node& node) { return !value_at(node.table, 1).empty(); }),
            policy::group_size());
}

TEST_F(Exchanges, ANodeThatReadsNoEntriesRestsAndOneThatGainsDoesNot) {
  Node& sender = join();
  Node& idle = join();
  Node& reader = join();
  int number = 0;
  for (int round = 0; round < 700; ++round) {
    for (int i = 0; i < 1000; ++i) sender.exchange.publish(entry(++number, "v"));
    idle.exchange.note_use(500, {});
    reader.exchange.note_use(1000, 1ms);
    pass(5ms);
  }
  pass(100ms);
  EXPECT_EQ(value_at(idle.table, number), "");
  EXPECT_EQ(value_at(reader.table, number), "v");
  pass(5s);
  sender.exchange.publish(entry(0, "v"));
  pass(10ms);
  EXPECT_EQ(value_at(idle.table, 0), "v");
}

}  // namespace
}  // namespace lazuli::graph
