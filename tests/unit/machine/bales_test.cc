#include "machine/spill/bales.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>

#include "machine/big.h"
#include "machine/spill/baler.h"
#include "simulation/known_bug.h"

namespace lazuli::machine {
namespace {

Descriptor file_in_memory(size_t bytes) {
  Descriptor file(memfd_create("disk", 0));
  LAZULI_CHECK(ftruncate(file.get(), static_cast<off_t>(bytes)) == 0);
  return file;
}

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
  void make_parcels() {
    Baler(machine_).run({.bale_bytes = 256, .most_loose_bytes = SIZE_MAX, .makes_parcels = true});
  }
  // Its numbers are those of a binary heap.
  Value tree(int depth, uint64_t number = 1) {
    if (depth == 0) return {};
    return make(Kind::Constructor, number, tree(depth - 1, 2 * number), tree(depth - 1, 2 * number + 1));
  }
  Value look_up(Value root, uint64_t number) {
    return number == 1 ? root : open(look_up(root, number / 2).pointer(number % 2));
  }
  Value open(Value value) {
    while (is_spilled(value = follow(value))) bales_.open(value);
    return value;
  }
  [[nodiscard]] size_t live_bytes() const { return heap_.statistics().live_bytes; }

  Disk disk_{file_in_memory(size_t{64} << 20)};
  Machine machine_{{.heap = {.limit_bytes = size_t{8} << 20}, .disk = &disk_}, *this};
  heap::Heap& heap_ = machine_.heap();
  Bales& bales_ = machine_.bales();

 private:
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }
};

TEST_F(Baling, AMemoEntryThatIsUnderWayWhileItsTablesNameIsSpilledIsStillKept) {
  memo::Service& memo = machine_.memo();
  const Value key = Value::small_word(7);
  const heap::Handle name(heap_, memo.open());
  const heap::Handle ticket(heap_, memo.find(name.get(), key));
  const heap::Handle thunk(heap_, make(Kind::Thunk, 0, {}, {}));
  // Spilling changes a field in just this way.
  const heap::Handle bulk(heap_, list(20'000));
  bale();
  Value spilled = bulk.get();
  while (!is_spilled(spilled = follow(spilled))) spilled = spilled.pointer(1);
  heap_.write(ticket.get().pointer(0), spilled);

  EXPECT_EQ(memo.begin(0, ticket.get(), thunk.get()).pointer(0), thunk.get());
  memo.store(0, ticket.get(), Value::small_word(49));
  EXPECT_EQ(memo.find(name.get(), key).pointer(0), Value::small_word(49));
}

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

TEST_F(Baling, SoDoSmallElementsThatShareLargeThings) {
  for (const auto& [length, count] : {std::pair(2000U, 1U), {2000, 50}, {50'000, 1}, {50'000, 50}}) {
    std::vector<Value> shared(count);
    for (Value& thing : shared) thing = count == 1 ? heap_.make_bytes(std::string(20'000, 'x')) : list(30);
    const Value array = heap_.allocate(Header::of_length(Kind::Array, length));
    for (uint32_t i = 0; i < length; ++i)
      array.pointer(i) = make(Kind::Constructor, i, shared[i % count], {});
    const heap::Handle root(heap_, make(Kind::Constructor, 0, array, {}));
    bale();
    EXPECT_LT(live_bytes(), 10'000) << length << " share " << count;
    const Value back = open(root.get().pointer(0));
    for (uint32_t i = 0; i < length; ++i) {
      ASSERT_EQ(open(back.pointer(i)).raw(0), i);
      ASSERT_EQ(open(open(back.pointer(i)).pointer(0)), open(open(back.pointer(i % count)).pointer(0)));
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

TEST_F(Baling, ALookUpOpensOneParcelWhichThenWeighsNothing) {
  const heap::Handle root(heap_, tree(15));
  make_parcels();
  EXPECT_LT(live_bytes(), (32 << 15) / 4);
  const size_t weight_bytes = bales_.cellar().bytes();
  EXPECT_EQ(look_up(root.get(), 20'000).raw(0), 20'000);
  EXPECT_EQ(bales_.counters().opened_bytes, 15 * 32);
  EXPECT_EQ(bales_.cellar().bytes(), weight_bytes - 15 * 32);
}

TEST_F(Baling, ClosingGapsGivesTheDiskBack) {
  const heap::Handle root(heap_, tree(15));
  make_parcels();
  const auto taken_bytes = [&] { return disk_.allowance_bytes() - disk_.room_bytes(); };
  const size_t before_bytes = taken_bytes();
  for (uint64_t i = 0; i < 1024; ++i) look_up(root.get(), 2048 + i * 1265 % 2048);
  heap_.collect(true);
  const size_t weight_bytes = bales_.cellar().bytes();
  ASSERT_EQ(taken_bytes(), before_bytes);
  bales_.close_gaps(SIZE_MAX);
  EXPECT_LT(taken_bytes(), before_bytes / 10 * 6);
  EXPECT_EQ(bales_.cellar().bytes(), weight_bytes);
  heap_.collect(true);
  for (uint64_t number = 1; number < 1 << 15; ++number) ASSERT_EQ(look_up(root.get(), number).raw(0), number);
}

TEST_F(Baling, ParcelsThatPointToEachOtherKeepOneOfEachThunk) {
  constexpr size_t kCount = 8191;
  std::minstd_rand random(1);
  std::vector<Value> objects(2 * kCount + 2);
  std::vector<size_t> others(kCount + 1);
  for (size_t i = kCount; i > 0; --i) objects[i] = make(Kind::Thunk, i, objects[2 * i], objects[2 * i + 1]);
  for (size_t i = kCount; i > kCount / 2; i -= 7)
    objects[i].pointer(0) = objects[others[i] = 1 + random() % kCount];
  const heap::Handle root(heap_, objects[1]);
  for (int round = 0; round < 30; ++round) {
    make_parcels();
    for (int look = 0; look < 100; ++look) {
      const size_t number = kCount - 7 * (random() % (kCount / 14));
      const Value other = open(look_up(root.get(), number).pointer(0));
      ASSERT_EQ(other, look_up(root.get(), others[number]));
      ASSERT_EQ(other.raw(0), others[number]);
    }
    bales_.close_gaps(round % 3 == 0 ? SIZE_MAX : 0);
  }
}

TEST_F(Baling, AnOpenedParcelKeepsNothingAlive) {
  const heap::Handle root(heap_, tree(6));
  look_up(root.get(), 32).pointer(0) = heap_.make_bytes(std::string(100'000, 'x'));
  make_parcels();
  look_up(root.get(), 32).pointer(0) = {};
  heap_.collect(true);
  EXPECT_GT(bales_.size(), 0);
  EXPECT_LT(bales_.cellar().bytes(), 10'000);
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
