// See Note [Stored data].
#include "machine/stored_data.h"

#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr Header kRead = Header::make(Kind::Thunk, 0x2000'1000, 0, 1);
constexpr uint64_t kFile = uint64_t{1} << 32;

class StoredStrings : public testing::Test {
 protected:
  // As the library does.
  heap::Handle read(size_t node, uint64_t first) {
    const Value bytes = heaps_[node].machine.heap().make_bytes(
        std::string(machine::StoredData::kLeastBytes, static_cast<char>(first / kFile)));
    stored(node).note(bytes, heaps_[node].make(kRead, {}, {first}));
    return heaps_[node].keep(bytes);
  }
  // As a task does with a thunk that has come.
  heap::Handle enter(size_t node, const heap::Handle& thunk) {
    heap::Handle bytes = read(node, thunk.get().raw(0));
    heaps_[node].machine.resolve(thunk.get(), bytes.get());
    return bytes;
  }
  machine::StoredData& stored(size_t node) { return heaps_[node].machine.stored_data(); }

  Heaps heaps_{3, 0, {kSpark, kRead}};
};

TEST_F(StoredStrings, ArriveAsOneThunkForEachFileAndThenAsTheReadersOwnString) {
  const heap::Handle one = read(0, kFile);
  const heap::Handle other = read(0, 2 * kFile);
  const Heaps::Shared first = heaps_.share(0, 1, one.get());
  ASSERT_EQ(first.value.get().header(), kRead);
  EXPECT_EQ(first.value.get().raw(0), kFile);
  EXPECT_EQ(heaps_.share(0, 1, other.get()).value.get().raw(0), 2 * kFile);
  heaps_.collect_everywhere();
  EXPECT_EQ(heaps_.share(0, 1, one.get()).value.get(), first.value.get());
  EXPECT_EQ(heaps_.share(1, 2, first.value.get()).value.get().header(), kRead);
  EXPECT_EQ(heaps_.share(1, 0, first.value.get()).value.get(), one.get());

  const heap::Handle copy = enter(1, first.value);
  EXPECT_EQ(heaps_.share(0, 1, one.get()).value.get(), copy.get());
  EXPECT_EQ(heaps_.share(1, 0, copy.get()).value.get(), one.get());
  EXPECT_LT(heaps_[0].graph.counters().bytes_sent + heaps_[1].graph.counters().bytes_sent, 1000);
}

TEST_F(StoredStrings, SlicesInALargeValueCostNoFetchEach) {
  const heap::Handle file = read(0, kFile);
  Value slices = Value::nullary(0);
  for (int i = 0; i < 20'000; ++i) slices = heaps_[0].pair(file.get(), slices);
  const Heaps::Shared shared = heaps_.share(0, 1, slices);
  const heap::Handle thunk = heaps_[1].keep(stored(1).value_of({kRead, kFile}));
  int count = 0;
  for (heap::Handle rest = heaps_[1].keep(shared.value.get()); !heaps_[1].force(rest.get()).is_immediate();
       rest.set(rest.get().pointer(1)))
    count += follow(rest.get().pointer(0)) == thunk.get() ? 1 : 0;
  EXPECT_EQ(count, 20'000);
  EXPECT_LT(heaps_[1].graph.counters().fetch_round_trips, 20);
}

TEST_F(StoredStrings, AreSentIfTheyAreOnlyAttachedFiles) {
  const heap::Handle attached = read(0, 0);
  EXPECT_EQ(heaps_[1].force(heaps_.share(0, 1, attached.get()).value.get()).bytes(), attached.get().bytes());
}

TEST_F(StoredStrings, AreNotKeptAlive) {
  read(0, kFile);
  heaps_.collect_everywhere();
  EXPECT_LT(heaps_[0].machine.heap().statistics().live_bytes, machine::StoredData::kLeastBytes);
  EXPECT_EQ(stored(0).value_of({kRead, kFile}).header(), kRead);
}

TEST_F(StoredStrings, AFailureThatTheirThunkLeadsToIsNotTakenForThem) {
  const heap::Handle thunk = heaps_[0].keep(stored(0).value_of({kRead, kFile}));
  heaps_[0].machine.resolve(thunk.get(),
                            machine::make_failure(heaps_[0].machine.heap(), machine::Reason::Memory, "full"));
  heaps_.collect_everywhere();
  EXPECT_EQ(stored(0).recipe_of(thunk.get()), std::nullopt);
  EXPECT_EQ(stored(0).value_of({kRead, kFile}).header(), kRead);
}

TEST_F(StoredStrings, AFullNodeTurnsItsCopiesBackIntoThunksAndMaySpillItsOwn) {
  const heap::Handle thunk = heaps_[0].keep(stored(0).value_of({kRead, kFile}));
  const heap::Handle pair = heaps_[0].keep(heaps_[0].pair(enter(0, thunk).get(), read(0, 2 * kFile).get()));
  stored(0).evict();
  stored(0).forget_own();
  EXPECT_EQ(follow(pair.get().pointer(0)), stored(0).value_of({kRead, kFile}));
  EXPECT_EQ(follow(pair.get().pointer(0)).header(), kRead);
  EXPECT_EQ(pair.get().pointer(1).bytes(), std::string(machine::StoredData::kLeastBytes, 2));
  EXPECT_FALSE(stored(0).recipe_of(pair.get().pointer(1)));
}

}  // namespace
}  // namespace lazuli::graph
