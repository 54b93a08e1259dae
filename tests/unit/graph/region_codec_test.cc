// What sealing and decoding make of each shape of data.
#include <spdlog/spdlog.h>

#include <absl/container/flat_hash_set.h>

#include <random>

#include "graph/codec/regions/reference.h"
#include "unit/graph/awaited_region.h"
#include "unit/graph/trees.h"

namespace lazuli::graph {
namespace {

using namespace trees;  // NOLINT(google-build-using-namespace)

class RegionCodec : public testing::TestWithParam<size_t> {
 protected:
  heap::Handle cross(Value value) {
    original_ = heaps_[0].keep(value);
    kept_.push_back(heaps_.share(0, 1, value));
    return heaps_[1].keep(kept_.back().value.get());
  }
  Value array_of(size_t length, Value element) {
    const Value array = heaps_[0].machine.heap().allocate(Header::make(Kind::Array, length));
    std::ranges::fill(array.pointers(), element);
    return array;
  }
  // Compares them all the way down, and returns how many different objects node 1 has for them.
  size_t expect_same(const heap::Handle& copy) {
    absl::flat_hash_set<uint64_t> seen;
    for (std::vector<std::pair<Value, Value>> pending{{original_.get(), copy.get()}}; !pending.empty();) {
      const Value own = follow(pending.back().first);
      const Value other = heaps_[1].force(pending.back().second);
      pending.pop_back();
      if (own.is_immediate() || other.is_immediate()) {
        EXPECT_EQ(own, other);
      } else if (seen.insert(other.bits).second) {
        const Header header = own.header().unmarked();
        if (header != other.header().unmarked()) return ADD_FAILURE(), 0;
        const size_t pointers = header.pointer_count();
        EXPECT_TRUE(std::equal(own.object() + 1 + pointers, own.object() + header.words(),
                               other.object() + 1 + pointers));
        for (size_t i = 0; i < pointers; ++i) pending.emplace_back(own.pointer(i), other.pointer(i));
      }
    }
    EXPECT_GT(counters(heaps_[0]).regions, 0);
    return seen.size();
  }

  RegionHeaps heaps_{2, GetParam()};
  heap::Handle original_;
  std::vector<Heaps::Shared> kept_;
};
INSTANTIATE_TEST_SUITE_P(Sizes, RegionCodec, testing::Values(0, 1, 300));

TEST_P(RegionCodec, EveryKindOfObjectAndNumberCrosses) {
  Heaps::Node& node = heaps_[0];
  heap::Heap& heap = node.machine.heap();
  const Value array = array_of(70'000, Value::nullary(7));
  size_t next = 0;
  for (int bits = 0; bits < 64; ++bits) {
    for (const uint64_t word : {uint64_t{1} << bits, (uint64_t{1} << bits) - 1, 0 - (uint64_t{1} << bits)}) {
      array.pointer(next++) = heap.make_word(static_cast<int64_t>(word));
      array.pointer(next++) = node.make(Header::make(Kind::Constructor, bits, 1, 2), {{}}, {word, ~word});
    }
    array.pointer(next++) = Value::nullary(bits * bits * bits);
    array.pointer(next++) = heap.make_bytes(std::string(bits * bits, static_cast<char>(bits)));
    array.pointer(next++) = array_of(size_t{5} * bits, Value::small_word(bits));
  }
  const Value widest = heap.allocate(Header::make(Kind::Constructor, 70'000, kMaxFields, kMaxFields));
  std::ranges::fill(widest.pointers(), Value::small_word(-1));
  std::fill_n(&widest.raw(0), kMaxFields, uint64_t{1} << 62);
  array.pointer(next) = widest;
  expect_same(cross(array));
}

TEST_P(RegionCodec, TheDigitsOfAnIntegerAreNeverAReference) {
  const Value digits = heaps_[0].machine.heap().make_bytes(std::string(100'000, '7'));
  const Value integer = heaps_[0].make(Header::make(Kind::Constructor, 1, 1), {digits});
  const Value array = array_of(70'000, {});
  std::ranges::copy(std::array{digits, integer, digits}, array.pointers().begin());
  const heap::Handle copy = cross(array);
  EXPECT_TRUE(heaps_[1].force(heaps_[1].force(copy.get()).pointer(1)).pointer(0).is_evaluated());
}

TEST_P(RegionCodec, ADenseGraphGrowsThreefoldAtMost) {
  constexpr size_t kObjects = 20'000;
  std::mt19937_64 random(1);
  const Value array = array_of(kObjects, {});
  for (size_t i = 1; i < kObjects; ++i) {
    array.pointer(kObjects - 1 - i) = heaps_[0].make(
        Header::make(Kind::Constructor, 0, 2, 1),
        {array.pointer(kObjects - 1 - random() % i), array.pointer(kObjects - 1 - random() % i)}, {i});
  }
  EXPECT_LE(expect_same(cross(array)), 3 * kObjects);
}

TEST_P(RegionCodec, ListsThatShareTheirTailsStillDo) {
  Heaps::Node& node = heaps_[0];
  std::vector<Value> paths{node.list(60)};
  for (int level = 0; level < 13; ++level) {
    std::vector<Value> longer;
    for (const Value path : paths) {
      for (const int64_t turn : {0, 1}) longer.push_back(node.pair(Value::small_word(turn), path));
    }
    paths = std::move(longer);
  }
  Value list = Value::nullary(0);
  for (const Value path : paths) list = node.pair(path, list);
  EXPECT_LE(expect_same(cross(list)), 3 * paths.size() + 1000);
}

TEST_P(RegionCodec, ACycleStaysACycle) {
  const Value list = heaps_[0].list(20'000);
  Value last = list;
  while (!last.pointer(1).is_immediate()) last = last.pointer(1);
  last.pointer(1) = list;
  EXPECT_LE(expect_same(cross(list)), 3 * 2 * 20'000);
}

TEST_P(RegionCodec, CollectionsMayComeBetweenSlices) {
  // Its levels differ, so it is one region.
  const auto striped = [&](const auto& self, uint32_t depth) -> Value {
    if (depth == 0) return Value::small_word(1);
    return heaps_[0].make(Header::make(Kind::Constructor, 1 + depth % 2, 2),
                          {self(self, depth - 1), self(self, depth - 1)});
  };
  const heap::Handle copy = cross(heaps_[0].pair({}, striped(striped, GetParam() == 0 ? 19 : 15)));
  heaps_[0].is_sealing_held = true;
  heaps_[1].force(heaps_[1].force(copy.get()).pointer(1));
  int slices = 0;
  for (; heaps_[0].graph.has_seals(); ++slices) {
    heaps_[0].graph.seal();
    if (slices < 6) heaps_[0].machine.heap().collect(slices % 3 == 2);
  }
  EXPECT_GT(slices, 6);
  heaps_[0].is_sealing_held = false;
  heaps_.settle();
  EXPECT_EQ(sum(heaps_[1], copy.get().pointer(1)), GetParam() == 0 ? 1 << 19 : 1 << 15);
}

TEST(RegionCodec, WhatIsBeingSealedMayLoseItsLastReference) {
  RegionHeaps heaps(2);
  Heaps::Node& node = heaps[0];
  heap::Heap& heap = node.machine.heap();
  const std::string digits(size_t{1} << 20, '7');
  const heap::Handle original = node.keep(heap.allocate(Header::make(Kind::Array, 8200)));
  std::ranges::fill(original.get().pointers(), Value{});
  const Value integer = node.make(Header::make(Kind::Constructor, 1, 1), {heap.make_bytes(digits)});
  original.get().pointer(0) = node.pair(tree(node, kDepth), integer);
  const auto shared = heaps.share(0, 1, original.get());
  node.is_sealing_held = true;
  heaps[1].force(shared.value.get());
  node.graph.seal();
  ASSERT_TRUE(node.graph.has_seals());
  original.get().pointer(0) = {};
  heap.collect(true);
  node.is_sealing_held = false;
  heaps.settle();
  const heap::Handle copy = heaps[1].keep(heaps[1].force(heaps[1].force(shared.value.get()).pointer(0)));
  EXPECT_EQ(sum(heaps[1], copy.get().pointer(0)), kLeaves);
  EXPECT_TRUE(heaps[1].force(copy.get().pointer(1)).pointer(0).bytes() == digits);
}

TEST(RegionCodec, ASmallObjectThatManyShareIsDecodedOnce) {
  RegionHeaps heaps(2);
  const Value array = heaps[0].machine.heap().allocate(Header::make(Kind::Array, 70'000));
  std::ranges::fill(array.pointers(), heaps[0].list(2));
  const Value copy = heaps[1].force(heaps.share(0, 1, array).value.get());
  EXPECT_EQ(std::ranges::count(copy.pointers(), copy.pointer(1)), 70'000 - 1);
}

TEST(RegionCodec, ADeepGraphIsSealedOnce) {
  RegionHeaps heaps(2);
  std::array<Value, 2> layer{Value::small_word(1), Value::small_word(1)};
  for (int depth = 0; depth < 5000; ++depth) {
    const Header node = Header::make(Kind::Constructor, 2, 2, 1);
    layer = {heaps[1].make(node, {layer[0], layer[1]}, {0}), heaps[1].make(node, {layer[1], layer[0]}, {1})};
  }
  const heap::Handle graph = result(heaps, 1, layer[0]);
  Value place = graph.get();
  for (int depth = 0; depth < 5000; ++depth) place = heaps[0].force(place).pointer(depth % 2);
  EXPECT_EQ(heaps[0].force(place), Value::small_word(1));
  EXPECT_LE(counters(heaps[1]).regions, 2);
  EXPECT_LT(counters(heaps[1]).bytes_sent, 2 * 5000 * 10);
  EXPECT_LT(counters(heaps[0]).fetch_round_trips, 50);
}

TEST(RegionCodec, BytesThatManyShareCrossTwiceAtMost) {
  constexpr uint32_t kSlices = 70'000;
  RegionHeaps heaps(2);
  const Value array = heaps[0].machine.heap().allocate(Header::make(Kind::Array, kSlices));
  std::ranges::fill(array.pointers(), heaps[0].machine.heap().make_bytes(std::string(500, 'x')));
  const heap::Handle copy = heaps[1].keep(heaps[1].force(heaps.share(0, 1, array).value.get()));
  EXPECT_EQ(heaps[1].force(copy.get().pointer(1)), heaps[1].force(copy.get().pointer(kSlices - 1)));
  EXPECT_LT(counters(heaps[0]).bytes_sent, 4 * kSlices);
}

TEST(RegionCodec, AListWhoseTailComesFirstTakesFewWaits) {
  constexpr int64_t kCells = 300'000;
  RegionHeaps heaps(2);
  Value list = Value::nullary(0);
  for (int64_t i = 0; i < kCells; ++i) list = heaps[0].pair(list, Value::small_word(i));
  const auto shared = heaps.share(0, 1, list);
  int64_t cells = 0;
  for (Value cell = heaps[1].force(shared.value.get()); !cell.is_immediate();
       cell = heaps[1].force(cell.pointer(0)))
    ASSERT_EQ(cell.pointer(1), Value::small_word(kCells - ++cells));
  EXPECT_EQ(cells, kCells);
  EXPECT_LT(counters(heaps[1]).fetch_round_trips, 20);
}

TEST(RegionCodec, DataThatTurnsOutToHaveManyThunksComesInPackets) {
  RegionHeaps heaps(2);
  Heaps::Node& node = heaps[0];
  Value list = node.list(3);
  for (int i = 0; i < 2000; ++i)
    list = node.pair(machine::make_failure(node.machine.heap(), machine::Reason::Error, "no"), list);
  for (int i = 0; i < 60'000; ++i) list = node.pair({}, list);
  const auto shared = heaps.share(0, 1, list);
  heap::Handle cell = heaps[1].keep(shared.value.get());
  for (int i = 0; i < 62'000; ++i) {
    ASSERT_EQ(machine::is_failure(heaps[1].force(heaps[1].force(cell.get()).pointer(0))), i >= 60'000);
    cell.set(cell.get().pointer(1));
  }
  EXPECT_EQ(read_list(heaps[1], cell.get()), 3);
  EXPECT_LT(counters(heaps[1]).fetch_round_trips, 40);
  EXPECT_EQ(counters(heaps[1]).detours, 0);
}

TEST(RegionCodec, DamageIsAnErrorOrALossAndNeverACrash) {
  AwaitedRegion intact;
  const std::string answer = intact.answers.back();
  intact.deliver(answer);
  ASSERT_TRUE(intact.shared.value.get().is_evaluated());

  const spdlog::level::level_enum level = spdlog::get_level();
  spdlog::set_level(spdlog::level::err);
  std::mt19937_64 random(7);
  int refused = 0;
  for (int round = 0; round < 400; ++round) {
    std::string damaged = answer;
    for (int i = 0; i < 2; ++i)
      damaged[random() % (round % 4 < 2 ? 40 : damaged.size())] =
          static_cast<char>(round % 2 == 0 ? random() : random() % 12);
    AwaitedRegion awaited;
    try {
      awaited.deliver(damaged);
      refused += counters(awaited.heaps[1]).detours > 0 || !awaited.shared.value.get().is_evaluated() ? 1 : 0;
    } catch (const Error&) {
      ++refused;
    }
  }
  spdlog::set_level(level);
  EXPECT_GT(refused, 50);
}

}  // namespace
}  // namespace lazuli::graph
