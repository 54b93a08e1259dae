// Writing a heap, and loading it into another.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/word_packing.h"
#include "machine/big.h"
#include "machine/spill/bales.h"
#include "simulation/known_bug.h"
#include "unit/snapshot/place.h"

namespace lazuli::snapshot {
namespace {

using blob::Sink;
using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_numbers(Value list, int64_t count) {
  int64_t next = 0;
  for (; !list.is_immediate(); list = list.pointer(1)) ASSERT_EQ(list.pointer(0), Value::small_word(next++));
  EXPECT_EQ(next, count);
}

TEST(Heaps, KeepTheirSharingAndCyclesThroughCollections) {
  Place from;
  const Value shared = from.numbers(50'000);
  const Value knot = from.pair(shared, {});
  knot.pointer(1) = from.pair(shared, knot);
  Place to;
  const heap::Handle loaded(to.heap, to.load(from.write({knot})).values[0]);
  to.heap.collect(true);
  to.heap.collect(true);
  EXPECT_EQ(loaded.get().pointer(1).pointer(1), loaded.get());
  EXPECT_EQ(loaded.get().pointer(1).pointer(0), loaded.get().pointer(0));
  expect_numbers(loaded.get().pointer(0), 50'000);
}

Value brought_back(Place& place, Value value) {
  if (machine::is_spilled(follow(value))) place.machine.bales().open(follow(value));
  return follow(value);
}

TEST(Heaps, ThatAreSpilledAsTheyLoadComeBackTheSame) {
  constexpr int64_t kCount = 400'000;
  const std::string text(700'001, 'x');
  Place from;
  const Value shared = from.numbers(kCount);
  const Value knot = from.pair(from.pair(shared, from.heap.make_bytes(text)), {});
  knot.pointer(1) = from.pair(shared, knot);
  Place to;
  to.spills = true;
  const heap::Handle loaded(to.heap, to.load(from.write({knot})).values[0]);
  to.heap.collect(true);
  EXPECT_LT(to.heap.statistics().live_bytes, 100'000);

  const auto field = [&](Value object, size_t index) { return brought_back(to, object.pointer(index)); };
  const Value first = field(loaded.get(), 0);
  const Value second = field(loaded.get(), 1);
  EXPECT_EQ(field(second, 1), loaded.get());
  EXPECT_EQ(field(second, 0), field(first, 0));
  EXPECT_TRUE(field(first, 1).bytes() == text);
  int64_t next = 0;
  for (Value list = field(first, 0); !list.is_immediate(); list = field(list, 1))
    ASSERT_EQ(list.pointer(0), Value::small_word(next++));
  EXPECT_EQ(next, kCount);
}

TEST(Heaps, ThatAreSpilledAsTheyLoadTakeTheirLongArraysAlong) {
  constexpr size_t kLength = 200'000;
  Place from;
  const auto make_array = [&](const auto& element) {
    const Value array = from.heap.allocate(Header::of_length(Kind::Array, kLength));
    for (size_t index = 0; index < kLength; ++index) array.pointer(index) = element(index);
    return array;
  };
  const auto number = [](size_t index) { return Value::small_word(static_cast<int64_t>(index)); };
  const Value pairs = make_array([&](size_t index) { return from.pair(number(index), {}); });
  const Value sparse =
      make_array([&](size_t index) { return index % 1000 == 0 ? pairs.pointer(index) : number(index); });
  pairs.pointer(5).pointer(1) = pairs;
  Place to;
  to.spills = true;
  const std::vector<Value> values = to.load(from.write({from.pair(pairs, sparse), pairs.pointer(7)})).values;
  const heap::Handle both(to.heap, values[0]);
  const heap::Handle held(to.heap, values[1]);
  to.heap.collect(true);
  EXPECT_LT(to.heap.statistics().live_bytes, kLength);

  const Value first = brought_back(to, both.get().pointer(0));
  const Value second = brought_back(to, both.get().pointer(1));
  ASSERT_EQ(first.pointers().size(), kLength);
  ASSERT_EQ(second.pointers().size(), kLength);
  for (size_t index = 0; index < kLength; ++index) {
    const Value pair = brought_back(to, first.pointer(index));
    ASSERT_EQ(pair.pointer(0), number(index));
    ASSERT_EQ(brought_back(to, second.pointer(index)), index % 1000 == 0 ? pair : number(index));
  }
  EXPECT_EQ(follow(first.pointer(7)), held.get());
  EXPECT_EQ(brought_back(to, follow(first.pointer(5)).pointer(1)), first);
}

// With a step of 1, the elements lie in the array's order.
size_t bytes_left_of_array(size_t length, size_t step) {
  Place from;
  const Value array = from.heap.allocate(Header::of_length(Kind::Array, length));
  for (size_t made = 0; made < length; ++made)
    array.pointer(made * step % length) = from.pair(Value::small_word(static_cast<int64_t>(made)), {});
  Place to;
  to.spills = true;
  const heap::Handle loaded(to.heap, to.load(from.write({from.pair(array, {})})).values[0]);
  to.heap.collect(true);
  return to.heap.statistics().live_bytes;
}

TEST(Heaps, ThatAreSpilledAsTheyLoadTakeArraysOfScatteredElementsToo) {
  constexpr size_t kLength = 200'000;
  EXPECT_LT(bytes_left_of_array(kLength, 1), kLength);
  const size_t left_bytes = bytes_left_of_array(kLength, 7919);
  KNOWN_BUG(EXPECT_LT(left_bytes, 8 * kLength), "left_bytes");
}

TEST(Heaps, ThatAreSpilledAsTheyLoadPartNoIntegerFromItsDigitsAndNoCellFromItsContents) {
  Place from;
  const auto big = [&](Value digits) {
    const Value made = from.heap.allocate(machine::kBig);
    made.pointer(0) = digits;
    return made;
  };
  const Value far_digits = from.heap.make_bytes("far away");
  const Value padding = from.numbers(50'000);
  const Value near_digits = from.heap.make_bytes("close by");
  const Value both = from.pair(big(far_digits), big(near_digits));
  Place to;
  to.spills = true;
  const std::vector<Value> values =
      to.load(from.write({from.pair(both, padding), big(near_digits), from.cell(from.numbers(100), {})}))
          .values;
  ASSERT_TRUE(machine::is_spilled(values[0].pointer(0)));
  const Value pair = brought_back(to, values[0].pointer(0));
  EXPECT_EQ(brought_back(to, pair.pointer(0)).pointer(0).bytes(), "far away");
  EXPECT_EQ(brought_back(to, pair.pointer(1)).pointer(0).bytes(), "close by");
  EXPECT_EQ(values[1].pointer(0).bytes(), "close by");
  EXPECT_TRUE(values[2].pointer(0).is_evaluated());
}

TEST(Heaps, HoldObjectsOfEverySize) {
  Place from;
  std::vector<Value> objects;
  for (const uint32_t length : {0, 1, 63, 64, 1022, 1023, 1024, 2047, 16'383, 16'384, 100'000}) {
    const Value bytes = from.heap.make_bytes(std::string(size_t{length} * 8 + 3, static_cast<char>(length)));
    const Value array = objects.emplace_back(from.heap.allocate(Header::make(Kind::Array, length + 1)));
    std::ranges::fill(array.pointers(), bytes);
  }
  Place to;
  std::vector<heap::Handle> loaded;
  for (const Value value : to.load(from.write(objects)).values) loaded.emplace_back(to.heap, value);
  to.heap.collect(true);
  for (size_t i = 0; i < objects.size(); ++i) {
    ASSERT_EQ(loaded[i].get().header(), objects[i].header());
    EXPECT_EQ(loaded[i].get().pointers().back().bytes(), objects[i].pointer(0).bytes());
  }
}

TEST(Heaps, AreWrittenAlikeBySeveralThreads) {
  constexpr uint32_t kRows = 5000;
  Place from;
  const Value shared = from.numbers(20'000);
  const Value rows = from.heap.allocate(Header::make(Kind::Array, kRows));
  Value list;
  for (uint32_t row = kRows; row-- > 0;) {
    const Value remote = from.machine.make_remote(1, 0);
    remote.pointer(0) = from.numbers(row % 50);
    rows.pointer(row) = from.pair(from.pair(from.numbers(row % 70), remote), shared);
    list = from.pair(rows.pointer(row), list);
  }
  const size_t bytes = from.write({rows, list}, [](const auto&) {}).heap_bytes();
  from.threads = 4;
  EXPECT_EQ(from.write({rows, list}, [](const auto&) {}).heap_bytes(), bytes);

  Place to;
  to.threads = 4;
  const LoadedHeap loaded = to.load(from.write({rows, list, shared}));
  expect_numbers(loaded.values[2], 20'000);
  list = loaded.values[1];
  for (uint32_t row = 0; row < kRows; ++row, list = list.pointer(1)) {
    const Value item = loaded.values[0].pointer(row);
    ASSERT_EQ(list.pointer(0), item);
    ASSERT_EQ(item.pointer(1), loaded.values[2]);
    expect_numbers(item.pointer(0).pointer(0), row % 70);
    expect_numbers(item.pointer(0).pointer(1), row % 50);
  }
}

std::string noise(size_t bytes, int seed) {
  std::string made;
  for (int i = 0; made.size() < bytes; ++i) made += Hash::of(fmt::format("{} {}", seed, i)).view();
  return made;
}

TEST(Annexes, AndTheirHostEachStockOnlyTheirOwnBytes) {
  Place from;
  Value rows;
  for (int row = 0; row < 12; ++row) rows = from.pair(from.heap.make_bytes(noise(300'000, row)), rows);
  const std::string file = from.write({rows});
  for (const size_t keeper : {0, 1, 2}) {
    Place to;
    to.load(file, {{1'250'000, 1'250'000}, keeper});
    EXPECT_NEAR(to.stocked_bytes, 1'200'000, 10'000) << keeper;
    EXPECT_NEAR(to.machine.bales().cellar().bytes(), 1'200'000, 10'000) << keeper;
  }
}

TEST(LaterParts, HoldOnlyWhatHasChanged) {
  Place from;
  from.builds_on_last = true;
  const heap::Handle list(from.heap, from.numbers(300'000));
  const heap::Handle bytes(from.heap, from.heap.make_bytes(noise(4 << 20, 1)));
  const std::string first = from.write({list.get(), bytes.get()});
  bytes.get().data()[1 << 20] ^= 1;
  const std::string second = from.write({from.numbers(10), bytes.get(), list.get()});
  EXPECT_LT(second.size(), blob::kFrameWords * sizeof(uint64_t) + 40'000);

  Place to;
  const LoadedHeap loaded = to.load({first, second});
  expect_numbers(loaded.values[0], 10);
  EXPECT_TRUE(loaded.values[1].bytes() == bytes.get().bytes());
  expect_numbers(loaded.values[2], 300'000);
  EXPECT_THAT([&] { Place().load(second); }, ThrowsMessage<Error>(HasSubstr("lacks")));
}

TEST(LaterParts, GiveUpABaseThatIsMostlyDead) {
  Place from;
  from.builds_on_last = true;
  const Value kept = from.heap.make_bytes(noise(1 << 20, 1));
  from.write({kept, from.heap.make_bytes(noise(2 << 20, 2))});
  Place to;
  EXPECT_TRUE(to.load(from.write({kept})).values[0].bytes() == kept.bytes());
}

TEST(LaterParts, OfAGrowingHeapHaveFewBases) {
  Place from;
  from.builds_on_last = true;
  std::vector<Value> rows;
  std::vector<std::string> files{""};
  for (int row = 0; row < 20; ++row) {
    rows.push_back(from.heap.make_bytes(noise(50'000, row)));
    files.push_back(from.write(rows));
  }
  std::vector<std::string> named;
  for (const auto& [epoch, bytes] : from.last.catalogue.file_bytes) named.push_back(files[epoch]);
  EXPECT_EQ(named.size(), 8);
  Place to;
  const LoadedHeap loaded = to.load(named);
  for (size_t row = 0; row < rows.size(); ++row) EXPECT_TRUE(loaded.values[row].bytes() == rows[row].bytes());
}

TEST(Heaps, ThatGainARemoteAfterTracingAreNotWritten) {
  Place from;
  const Value top = from.pair({}, {});
  HeapWriter writer(from.machine, [](Value /*remote*/) { return Value{}; }, from.last, 1);
  writer.keep(top);
  writer.trace();
  top.pointer(0) = from.machine.make_remote(0, 1);
  blob::Output out([](std::string_view /*frame*/) {}, from.last.catalogue, 1, 1);
  EXPECT_THAT([&] { writer.write(out); }, ThrowsMessage<Error>(HasSubstr("has changed")));
}

TEST(Words, OfEveryLengthArePackedAndRepeatsTakeOneByte) {
  std::vector<uint64_t> words;
  for (int bits = 0; bits < 64; ++bits)
    words.insert(words.end(), {0, UINT64_MAX >> bits, uint64_t{1} << bits});
  std::string bytes(most_packed_bytes(words.size() + 100), 0);
  const size_t before = pack(words, bytes.data());
  words.insert(words.end(), 100, words.back());
  bytes.resize(pack(words, bytes.data()));
  EXPECT_EQ(bytes.size(), before + 100);
  std::vector<uint64_t> again(words.size());
  unpack(bytes, again);
  EXPECT_EQ(again, words);
  EXPECT_THROW(unpack(bytes + 'x', again), Error);
  EXPECT_THROW(unpack(bytes.substr(0, bytes.size() - 1), again), Error);
  EXPECT_THROW(unpack(bytes.substr(0, 5), again), Error);
}

TEST(Heaps, LeaveOutWhatIsOnlyMentioned) {
  Place from;
  const Value inner = from.numbers(3);
  Place to;
  const LoadedHeap loaded = to.load(from.write({from.pair({}, inner)}, {inner, from.numbers(3)}));
  EXPECT_EQ(loaded.values[1], loaded.values[0].pointer(1));
  EXPECT_TRUE(loaded.values[2].is_immediate());
}

TEST(Heaps, HaveOneStandInForEachRemoteThatIsNotReplaced) {
  Place from;
  const Value unknown = from.machine.make_remote(0, 1);
  const Value known = from.machine.make_remote(1, 0);
  known.pointer(0) = from.numbers(4);
  Place to;
  const LoadedHeap loaded = to.load(from.write({from.pair(unknown, from.pair(known, unknown))}));
  ASSERT_EQ(loaded.stand_ins.size(), 1);
  const heap::Handle top(to.heap, loaded.values[0]);
  to.machine.resolve(loaded.stand_ins[0], to.numbers(7));
  to.heap.collect();
  expect_numbers(follow(top.get().pointer(0)), 7);
  expect_numbers(top.get().pointer(1).pointer(0), 4);
  EXPECT_EQ(follow(top.get().pointer(1).pointer(1)), follow(top.get().pointer(0)));
}

TEST(Heaps, KeepTheStateThatOnlyAKeyNamesApartFromAnotherNodes) {
  Place to;
  to.machine.cells().use_range(2);
  std::vector<Value> keys;
  for (const int node : {0, 1}) {
    Place from;
    from.machine.cells().use_range(node);
    const Value region = from.heap.make_bytes(std::string(1, 0));
    keys.push_back(from.machine.cells().key_of(from.cell(from.numbers(5 + node), region)));
    to.load(from.write({region}));
  }
  expect_numbers(to.machine.cells().find(keys[0]).pointer(0), 5);
  expect_numbers(to.machine.cells().find(keys[1]).pointer(0), 6);
}

TEST(Heaps, AreRefusedIfTheirKeysClash) {
  Place from;
  const Value region = from.heap.make_bytes(std::string(1, 0));
  from.machine.cells().key_of(from.cell({}, region));
  Place to;
  to.machine.cells().use_range(1);
  to.load(from.write({region}));
  EXPECT_THAT([&] { to.load(from.write({region})); }, ThrowsMessage<Error>(HasSubstr("the same key")));
}

TEST(Heaps, AreRefusedIfTheyDoNotFit) {
  Place from;
  Place to(size_t{1} << 20);
  EXPECT_THROW(to.load(from.write({from.numbers(100'000)})), heap::OutOfMemory);
}

TEST(Heaps, AreRefusedIfTheyEndEarly) {
  Place from;
  const std::string bytes = from.write({from.numbers(1000)});
  for (const size_t size : {size_t{0}, size_t{9}, bytes.size() / 2, bytes.size() - 1})
    EXPECT_THROW(Place().load(bytes.substr(0, size)), Error) << size;
}

std::pair<std::string, wire::Summary> take_all(Writing& writing) {
  for (std::string bytes;; std::this_thread::yield()) {
    bytes += writing.take(100'000);
    if (const std::optional<wire::Summary> summary = writing.summary()) return {bytes, *summary};
  }
}

TEST(Children, WriteTheHeapAsItWasAtTheFork) {
  Place from;
  std::string noise;
  for (int i = 0; noise.size() < size_t{10} << 20; ++i) noise += Hash::of(std::to_string(i)).view();
  const Value top = from.pair(from.numbers(1000), from.heap.make_bytes(noise));
  const auto writing = Writing::in_child([&](const Sink& sink) { return from.write({top}, sink); });
  top.pointer(1).data()[noise.size() - 1] ^= 1;
  top.pointer(0) = {};
  const auto [bytes, summary] = take_all(*writing);
  EXPECT_EQ(summary.obstacle(), "");
  EXPECT_GT(summary.heap_bytes(), noise.size());
  Place to;
  const Value loaded = to.load(bytes).values[0];
  expect_numbers(loaded.pointer(0), 1000);
  EXPECT_TRUE(loaded.pointer(1).bytes() == noise);
}

TEST(Children, ThatFailOrDieGiveNoPart) {
  const auto failing =
      Writing::in_child([](const Sink& /*sink*/) -> wire::Summary { throw Error("no way"); });
  EXPECT_EQ(take_all(*failing).second.obstacle(), "no way");
  const auto dying = Writing::in_child([](const Sink& sink) -> wire::Summary {
    sink("half");
    _exit(1);
  });
  EXPECT_EQ(take_all(*dying).second.obstacle(), "its writer has died");
}

}  // namespace
}  // namespace lazuli::snapshot
