// One failure can stand for many different values. Nothing may take them for one.
#include <set>

#include "graph/codec/regions/regions.h"
#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "machine/spill/bales.h"
#include "unit/graph/trees.h"

namespace lazuli::graph {
namespace {

constexpr size_t kParts = 4;

Value array_of(Heaps::Node& node, size_t length, const std::function<Value(size_t)>& element) {
  const Value array = node.machine.heap().allocate(Header::make(Kind::Array, length));
  for (size_t i = 0; i < length; ++i) array.pointer(i) = element(i);
  return array;
}

TEST(Failures, EachEntryOfALostBaleHasItsOwn) {
  Heaps heaps(2);
  Heaps::Node& node = heaps[0];
  const heap::Handle rows = node.keep(array_of(node, kParts, [&](size_t) { return node.list(20); }));
  node.graph.bale([] { return machine::BalingPlan{size_t{1} << 20, SIZE_MAX}; });
  ASSERT_EQ(node.machine.bales().size(), 1);
  node.graph.deposit({{Heaps::peer(1)}});
  heaps[1].graph.accept_deposits(SIZE_MAX);
  heaps.settle();
  heaps.kill(1);
  for (size_t i = 0; i < kParts; ++i) ASSERT_TRUE(is_lost(node.force(rows.get().pointer(i))));
  std::set<uint64_t> failures;
  for (const Value row : rows.get().pointers()) failures.insert(follow(row).bits);
  EXPECT_EQ(failures.size(), kParts);
}

// Node 1 has made a long array for node 0, and its first elements have become one failure there.
class FailuresInARegion : public testing::TestWithParam<bool> {
 protected:
  static constexpr size_t kLength = 100'000;

  // Node 0 waits for them all at once, or else for one after another once their home has died.
  void repair_with(const std::function<Value(size_t)>& part) {
    const bool does_home_die = GetParam();
    Heaps::Node& lender = heaps_[0];
    const Value lost = make_lost(heaps_[1].machine.heap());
    array_ = trees::result(
        heaps_, 1, array_of(heaps_[1], kLength, [&](size_t i) { return i < kParts ? lost : Value{}; }));
    ASSERT_TRUE(lender.force(array_.get()).is_evaluated());
    ASSERT_TRUE(Reference::is(array_.get().pointer(0)));
    if (does_home_die) heaps_.kill(1);
    for (size_t i = 0; i < (does_home_die ? 1 : kParts); ++i) lender.force(array_.get().pointer(i));
    ASSERT_FALSE(lender.wanted.empty());
    lender.machine.resolve(lender.wanted.front().get(), array_of(lender, kLength, [&](size_t i) {
                             return i < kParts ? part(i) : Value{};
                           }));
  }
  Value part(size_t index) { return heaps_[0].force(array_.get().pointer(index)); }

  RegionHeaps heaps_{2};
  heap::Handle array_;
};
INSTANTIATE_TEST_SUITE_P(HomeDies, FailuresInARegion, testing::Bool());

TEST_P(FailuresInARegion, EachIsRepairedWithItsOwnValue) {
  repair_with([&](size_t i) { return heaps_[0].list(static_cast<int64_t>(i) + 1); });
  for (size_t i = 0; i < kParts; ++i) EXPECT_EQ(read_list(heaps_[0], part(i)), i + 1);
}

// Generated code would read the fields of one as another's, and crash.
TEST_P(FailuresInARegion, NoneIsGivenAValueOfAnotherType) {
  const auto layout = [](size_t i) { return Header::make(Kind::Constructor, i, 1, i % 2); };
  repair_with([&](size_t i) {
    return i % 2 == 0 ? heaps_[0].make(layout(i), {Value{}}) : heaps_[0].make(layout(i), {Value{}}, {7});
  });
  for (size_t i = 0; i < kParts; ++i) EXPECT_EQ(part(i).header().unmarked().bits, layout(i).bits);
}

TEST(Failures, OneInATreeIsNoBranch) {
  Heaps heaps(2);
  Heaps::Node& node = heaps[1];
  Tables& tables = node.graph.innards().tables;
  Copying& copying = node.graph.innards().copying;
  const Address address{tables.links.id_of(Heaps::peer(0)), 1};
  const Value lost = make_lost(tables.heap);
  const Value limb = node.list(2);
  const Value tree = node.spark({});
  tables.directory.bind(address, tree);
  copying.trees.receive(tree, address, address.origin);
  node.machine.resolve(tree, node.pair(lost, limb));
  copying.trees.name();
  copying.branches.start_packet();
  ASSERT_TRUE(copying.branches.find(limb, tables.code.of(kSpark)));
  EXPECT_FALSE(copying.branches.find(lost, tables.code.of(kSpark)));
}

}  // namespace
}  // namespace lazuli::graph
