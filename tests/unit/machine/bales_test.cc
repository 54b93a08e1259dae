#include "machine/spill/bales.h"

#include <gtest/gtest.h>

#include <random>

#include "machine/big.h"
#include "machine/spill/baler.h"
#include "simulation/known_bug.h"

namespace lazuli::machine {
namespace {

class Baling : public testing::Test, private Host {
 protected:
  // Its raw word is its number.
  Value make(Kind kind, uint64_t number, Value first, Value second) {
    const Value made = heap_.allocate(Header::make(kind, 2, 2, 1));
    made.pointer(0) = first;
    made.pointer(1) = second;
    made.raw(0) = number;
    return made;
  }
  Value list(uint64_t length, Value last = {}) {
    while (length > 0) last = make(Kind::Constructor, --length, {}, last);
    return last;
  }
  void bale(size_t bale_bytes = 4096) { Baler(machine_).run({bale_bytes, SIZE_MAX}); }
  Value open(Value value) {
    while (is_spilled(value = follow(value))) bales_.open(value);
    return value;
  }
  [[nodiscard]] size_t live_bytes() const { return heap_.statistics().live_bytes; }

  Machine machine_{{.heap = {.limit_bytes = size_t{8} << 20}}, *this};
  heap::Heap& heap_ = machine_.heap();
  Bales& bales_ = machine_.bales();

 private:
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }
};

TEST_F(Baling, AGraphWithThunksKeepsItsShapeAndHasOneOfEach) {
  constexpr size_t kCount = 20'000;
  std::minstd_rand random(1);
  for (const size_t reach : {size_t{3}, size_t{300}, kCount}) {
    std::vector<Value> objects(kCount);
    std::vector<size_t> seconds(kCount);
    for (size_t i = 0; i < kCount; ++i)
      objects[i] = make(i % 3 == 0 ? Kind::Thunk : Kind::Constructor, i, {}, {});
    for (size_t i = 0; i < kCount; ++i) {
      objects[i].pointer(0) = objects[(i + 1) % kCount];
      objects[i].pointer(1) = objects[seconds[i] = (i + kCount - random() % reach) % kCount];
    }
    const heap::Handle root(heap_, objects[0]);
    for (const size_t steps : {kCount / 2, kCount / 4, kCount}) {
      bale();
      objects[0] = root.get();
      for (size_t i = 1; i < steps; ++i) objects[i] = open(objects[i - 1].pointer(0));
    }
    for (size_t i = 0; i < kCount; ++i) {
      ASSERT_EQ(objects[i].raw(0), i);
      ASSERT_EQ(objects[i].is_evaluated(), i % 3 != 0);
      ASSERT_EQ(open(objects[i].pointer(1)), objects[seconds[i]]);
    }
  }
  EXPECT_GT(bales_.counters().baled_bytes, kCount * 32);
}

TEST_F(Baling, AListLeavesLittleBehindWhicheverFieldIsItsTail) {
  for (const bool is_tail_first : {false, true}) {
    Value rest;
    for (int i = 0; i < 10'000; ++i)
      rest = is_tail_first ? make(Kind::Thunk, i, rest, list(2)) : make(Kind::Thunk, i, list(2), rest);
    const heap::Handle root(heap_, rest);
    bale(size_t{64} << 10);
    EXPECT_LT(live_bytes(), 10'000);
  }
}

// A bale holds 131,072 words.
TEST_F(Baling, ALongArrayOfSmallElementsLeavesLittleBehind) {
  for (const uint32_t length : {3000, 26'214, 26'215, 100'000, 140'000}) {
    const Value array = heap_.allocate(Header::of_length(Kind::Array, length));
    for (uint32_t i = 0; i < length; ++i) array.pointer(i) = make(Kind::Constructor, i, {}, {});
    const heap::Handle root(heap_, make(Kind::Constructor, 0, array, array));
    for (int round = 0; round < 2; ++round) {
      bale();
      EXPECT_LT(live_bytes(), 1000) << length;
      const Value back = open(root.get().pointer(0));
      ASSERT_EQ(back, open(root.get().pointer(1)));
      ASSERT_EQ(back.pointers().size(), length);
      for (uint32_t i = 0; i < length; ++i) ASSERT_EQ(open(back.pointer(i)).raw(0), i);
    }
  }
}

TEST_F(Baling, SoDoesOneOfThunksThatShareMuchAndPointToIt) {
  constexpr uint32_t kLength = 100'000;
  const Value array = heap_.allocate(Header::of_length(Kind::Array, kLength));
  const Value shared = list(1000);
  for (uint32_t i = 0; i < kLength; ++i) array.pointer(i) = make(Kind::Thunk, i, array, shared);
  array.pointer(kLength - 1) = array.pointer(1);
  const heap::Handle root(heap_, make(Kind::Constructor, 0, array, array.pointer(50'000)));
  bale();
  // This opens one slice alone.
  EXPECT_EQ(open(root.get().pointer(1)).raw(0), 50'000);
  bale();
  EXPECT_LT(live_bytes(), 10'000);
  const Value back = open(root.get().pointer(0));
  EXPECT_EQ(open(back.pointer(kLength - 1)), open(back.pointer(1)));
  EXPECT_EQ(open(back.pointer(50'000)), open(root.get().pointer(1)));
  for (uint32_t i = 0; i < kLength - 1; ++i) {
    const Value thunk = open(back.pointer(i));
    ASSERT_EQ(thunk.raw(0), i);
    ASSERT_EQ(open(thunk.pointer(0)), back);
    ASSERT_EQ(open(thunk.pointer(1)), open(open(back.pointer(0)).pointer(1)));
  }
}

TEST_F(Baling, AnArrayWaitsForASliceThatIsAwayAndIsLostWithIt) {
  const Value array = heap_.allocate(Header::of_length(Kind::Array, 300'000));
  std::ranges::fill(array.pointers(), Value{});
  const heap::Handle root(heap_, make(Kind::Constructor, 0, array, {}));
  bale();
  ASSERT_TRUE(is_spilled(root.get().pointer(0)));
  const auto slice = [&](size_t number) { return follow(root.get().pointer(0).pointer(0).pointer(number)); };
  const heap::Handle away(heap_, machine_.make_remote(0, 1));
  machine_.resolve(slice(2).pointer(0).pointer(0), away.get());
  EXPECT_EQ(bales_.open(root.get().pointer(0)), away.get());
  bale();
  EXPECT_TRUE(slice(1).is_evaluated());
  machine_.resolve(away.get(), make_failure(heap_, Reason::Lost, "lost"));
  EXPECT_TRUE(is_failure(open(root.get().pointer(0))));
}

TEST_F(Baling, ListsOfTheSameBoxedNumbersLeaveLittleBehind) {
  constexpr uint64_t kLength = 20'000;
  constexpr Header kBox = Header::make(Kind::Constructor, 0, 0, 2);
  for (const uint32_t count : {2, 4, 6}) {
    const heap::Handle lists(heap_, heap_.allocate(Header::of_length(Kind::Array, count + 1)));
    std::ranges::fill(lists.get().pointers(), Value{});
    for (uint64_t i = kLength; i-- > 0;) {
      const Value box = heap_.allocate(kBox);
      box.raw(0) = ~i;
      box.raw(1) = i;
      for (Value& rest : lists.get().pointers().first(count)) rest = make(Kind::Constructor, i, box, rest);
      lists.get().pointer(count) = box;
    }
    bale(size_t{64} << 10);
    if (count <= 4) EXPECT_LT(live_bytes(), 20'000);
    EXPECT_EQ(open(lists.get().pointer(count)).header(), kBox);
    for (Value rest : lists.get().pointers().first(count)) {
      for (uint64_t i = 0; i < kLength; ++i, rest = open(rest).pointer(1)) {
        const Value box = open(open(rest).pointer(0));
        ASSERT_EQ(box.header(), kBox);
        ASSERT_EQ(std::pair(box.raw(0), box.raw(1)), std::pair(~i, i));
      }
    }
  }
}

TEST_F(Baling, SoDoesADenseGraph) {
  std::minstd_rand random(1);
  std::vector<Value> objects(50'000);
  for (Value& object : objects) object = make(Kind::Constructor, 0, {}, {});
  for (size_t i = 0; i < objects.size(); ++i) {
    objects[i].pointer(0) = objects[(i + 1) % objects.size()];
    objects[i].pointer(1) = objects[random() % objects.size()];
  }
  const heap::Handle root(heap_, objects[0]);
  bale();
  KNOWN_BUG(EXPECT_LT(live_bytes(), objects.size() * 32 / 2), "live_bytes");
}

TEST_F(Baling, ACycleThroughBalesIsFreed) {
  heap::Handle root(heap_, list(1));
  root.get().pointer(1) = list(1000, root.get());
  bale();
  ASSERT_GT(bales_.size(), 1);
  root = {};
  heap_.collect(true);
  EXPECT_EQ(bales_.size() + bales_.cellar().bytes(), 0);
}

TEST_F(Baling, GarbageThatSharesABaleGoesOnceThatIsOpened) {
  const heap::Handle both(heap_, make(Kind::Constructor, 0, list(10), list(10'000)));
  bale();
  both.get().pointer(1) = {};
  heap_.collect(true);
  for (const Value entry : bales_.stale_entries(1)) open(entry);
  heap_.collect(true);
  EXPECT_EQ(bales_.size(), 0);
  EXPECT_LT(live_bytes(), 1000);
}

TEST_F(Baling, AnIntegerKeepsItsDigitsAndACellItsContents) {
  const std::string digits(10'000, '7');
  const Value bytes = heap_.make_bytes(digits);
  const auto make_big = [&] {
    const Value big = heap_.allocate(kBig);
    big.pointer(0) = bytes;
    return big;
  };
  const Value cell = heap_.allocate(abi::kCell);
  cell.pointer(0) = list(100);
  cell.pointer(1) = {};
  const heap::Handle root(
      heap_, make(Kind::Constructor, 0, bytes, list(3, make(Kind::Constructor, 1, make_big(), cell))));
  const heap::Handle held(heap_, make_big());
  bale();
  ASSERT_TRUE(held.get().pointer(0).is_evaluated());
  EXPECT_EQ(held.get().pointer(0).bytes(), digits);
  EXPECT_EQ(open(root.get().pointer(0)).bytes(), digits);
  ASSERT_TRUE(is_spilled(root.get().pointer(1)));
  const Value rest = open(root.get().pointer(1)).pointer(1).pointer(1).pointer(1);
  EXPECT_EQ(rest.pointer(0).pointer(0).bytes(), digits);
  EXPECT_TRUE(rest.pointer(1).pointer(0).is_evaluated());
  EXPECT_TRUE(is_spilled(rest.pointer(1).pointer(0).pointer(1)));
}

}  // namespace
}  // namespace lazuli::machine
