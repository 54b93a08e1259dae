// An address, a path or a key means one value, or none.
#include "graph/codec/packets/mentions.h"
#include "graph/collection/collection.h"
#include "graph/hints/copies/thunk_keys.h"
#include "graph/names/tables.h"
#include "machine/joint.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr Header kFunction = Header::make(Kind::Function, 0x2000'0100, 2, 0, 1);
constexpr Header kOtherFunction = Header::make(Kind::Function, 0x2000'0200, 2, 0, 1);
constexpr Header kFirst = Header::make(Kind::Selector, 0x2000'0300, 1);
constexpr int64_t kLong = 20'000;

std::vector<Header> code() { return {kSpark, kFunction, kOtherFunction, kFirst}; }

// A spark returns a function, whose variables stay behind and are lost. It is evaluated again, to `again`.
// Gives the first variable.
Value repaired_variable(Heaps& heaps, Header again) {
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  heaps[1].machine.resolve(borrowed.get(),
                           heaps[1].make(kFunction, {heaps[1].spark({}), heaps[1].spark({})}));
  heaps.settle();
  const heap::Handle variable = heaps[0].keep(heaps[0].force(home.get()).pointer(0));
  heaps.kill(1);
  heaps[0].force(variable.get());
  EXPECT_EQ(heaps[0].wanted.size(), 1);
  heaps[0].machine.resolve(heaps[0].wanted.at(0).get(),
                           heaps[0].make(again, {Value::small_word(1), Value::small_word(2)}));
  heaps.settle();
  return heaps[0].force(variable.get());
}

TEST(Paths, ARouteLeadsThroughAFunctionOfTheSameCode) {
  Heaps heaps(2, 0, code());
  EXPECT_EQ(repaired_variable(heaps, kFunction), Value::small_word(1));
}

TEST(Paths, ARouteThroughAFunctionOfAnotherCodeLeadsNowhere) {
  Heaps heaps(2, 0, code());
  EXPECT_TRUE(is_lost(repaired_variable(heaps, kOtherFunction)));
}

TEST(Paths, AKeyNamesTheCodeOfAFunctionThatItPasses) {
  Heaps heaps(1, 0, code());
  const CodeTable table(code());
  const auto key_below = [&](Header function) {
    const Value variable = heaps[0].list(kLong);
    ObjectNames names(heaps[0].machine.heap());
    names.add(variable, Digest::of(Digest::Of::kName, "list"));
    const Value thunk = heaps[0].spark(heaps[0].make(function, {variable, {}}));
    return ThunkKeys(table, names).key_of(thunk, kSpark).value();
  };
  EXPECT_EQ(key_below(kFunction), key_below(kFunction));
  EXPECT_NE(key_below(kFunction), key_below(kOtherFunction));
}

TEST(Keys, NeedANameForLargeDataAndTellNamesApart) {
  Heaps heaps(1, 0, code());
  const CodeTable table(code());
  ObjectNames names(heaps[0].machine.heap());
  const auto key_of = [&](Value variable) {
    return ThunkKeys(table, names).key_of(heaps[0].spark(variable), kSpark);
  };
  const Value first = heaps[0].list(kLong);
  const Value second = heaps[0].list(kLong + 1);
  EXPECT_EQ(key_of(first), std::nullopt);
  names.add(first, Digest::of(Digest::Of::kName, "first"));
  names.add(second, Digest::of(Digest::Of::kName, "second"));
  EXPECT_NE(key_of(first).value(), key_of(second).value());
  EXPECT_EQ(key_of(heaps[0].list(3)).value(), key_of(heaps[0].list(3)).value());
  EXPECT_NE(key_of(heaps[0].list(3)).value(), key_of(heaps[0].list(4)).value());
}

TEST(Keys, AgreeThoughOnlyOneNodeHasNamedAVariableOfSomeSize) {
  Heaps heaps(1, 0, code());
  const CodeTable table(code());
  ObjectNames names(heaps[0].machine.heap());
  ThunkKeys keys(table, names);
  const auto key_of = [&](Value variable) { return keys.key_of(heaps[0].spark(variable), kSpark).value(); };
  for (const int length : {3, 40}) {
    const Value named = heaps[0].list(length);
    names.add(named, Digest::of(Digest::Of::kName, "named"));
    EXPECT_EQ(key_of(named), key_of(heaps[0].list(length)));
    EXPECT_NE(key_of(named), key_of(heaps[0].list(length + 1)));
  }
}

TEST(Keys, TellApartFunctionsThatLeadBackToDifferentOnes) {
  Heaps heaps(1, 0, code());
  const CodeTable table(code());
  const ObjectNames names(heaps[0].machine.heap());
  const auto key_of = [&](bool leads_to_outer) {
    const Value inner = heaps[0].make(kOtherFunction, {{}, {}});
    const Value outer = heaps[0].make(kFunction, {inner, {}});
    inner.pointer(0) = leads_to_outer ? outer : inner;
    return ThunkKeys(table, names).key_of(heaps[0].spark(outer), kSpark).value();
  };
  EXPECT_EQ(key_of(true), key_of(true));
  EXPECT_NE(key_of(true), key_of(false));
}

TEST(Addresses, AJointDoesNotGoByThoseOfItsThunks) {
  Heaps heaps(2, 0, code());
  const heap::Handle outer = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle inner = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle there_outer = heaps.lend(0, 1, outer.get());
  const heap::Handle there_inner = heaps.lend(0, 1, inner.get());
  const machine::TaskId task = heaps[1].machine.spawn({});
  there_outer.get().set_header(machine::as_joint(machine::blackhole_of(task)));
  heaps[1].machine.resolve(there_inner.get(), there_outer.get());
  heaps[1].machine.heap().collect(true);

  const Heaps::Shared seen = heaps.share(1, 0, heaps[1].pair(there_inner.get(), there_outer.get()));
  EXPECT_EQ(seen.value.get().pointer(0), seen.value.get().pointer(1));
  EXPECT_NE(follow(seen.value.get().pointer(0)), outer.get());
  EXPECT_NE(follow(seen.value.get().pointer(0)), inner.get());
}

// The lender would put the selector's recipe in the very field that it reads.
TEST(Addresses, AFieldDoesNotGoByThatOfItsSelector) {
  Heaps heaps(2, 0, code());
  const heap::Handle pair = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle there_pair = heaps.lend(0, 1, pair.get());
  const heap::Handle selector = heaps[0].keep(heaps[0].make(kFirst, {pair.get()}));
  const heap::Handle there_selector = heaps.lend(0, 1, selector.get());
  const heap::Handle field = heaps[1].keep(heaps[1].spark({}));
  heaps[1].machine.resolve(there_pair.get(), heaps[1].pair(field.get(), {}));
  heaps[1].machine.heap().collect(true);
  ASSERT_EQ(there_selector.get(), field.get());

  EXPECT_NE(follow(heaps[0].force(pair.get()).pointer(0)), selector.get());
}

// The borrower still has the selector, which would come to read itself.
TEST(Addresses, NorAfterTheSelectorsLoanIsRepaired) {
  Heaps heaps(2, 0, code());
  const heap::Handle pair = heaps[0].keep(heaps[0].spark({}));
  ASSERT_TRUE(heaps[0].machine.try_claim(pair.get()));
  const heap::Handle selector = heaps[0].keep(heaps[0].make(kFirst, {pair.get()}));
  const heap::Handle there_selector = heaps.lend(0, 1, selector.get());
  const heap::Handle field = heaps[0].keep(heaps[0].spark({}));
  heaps[0].machine.resolve(pair.get(), heaps[0].pair(field.get(), {}));
  heaps[0].machine.heap().collect(true);
  ASSERT_TRUE(heaps[0].graph.take_back(Heaps::peer(1)));
  ASSERT_EQ(follow(selector.get()), field.get());

  const Value there_pair = heaps[1].force(there_selector.get().pointer(0));
  EXPECT_NE(follow(there_pair.pointer(0)), there_selector.get());
}

// The value may lie where the thunk reads it, so a reader's copy of the thunk would come to need itself.
void expect_own_address_after_eviction(bool has_regions) {
  Heaps heaps(3, 0, code(), has_regions);
  const Heaps::Shared list = heaps.share(2, 1, heaps[2].list(kLong));
  Value cell = list.value.get();
  while (cell.is_evaluated()) cell = follow(cell.pointer(1));
  const heap::Handle value = heaps[1].keep(cell);
  ASSERT_TRUE(heaps[1].force(value.get()).is_evaluated());
  const heap::Handle thunk = heaps[1].keep(heaps[1].spark({}));
  ASSERT_TRUE(heaps[1].machine.try_claim(thunk.get()));
  const Heaps::Shared there_thunk = heaps.share(1, 0, thunk.get());
  heaps[1].machine.resolve(thunk.get(), value.get());
  const heap::Handle holder = heaps[1].keep(heaps[1].pair(value.get(), {}));
  heaps[1].graph.shed();
  ASSERT_FALSE(follow(holder.get().pointer(0)).is_evaluated());

  EXPECT_NE(heaps.share(1, 0, holder.get().pointer(0)).value.get(), there_thunk.value.get());
}

TEST(Addresses, AnEvictedValueDoesNotGoByThatOfItsThunk) {
  for (const bool has_regions : {false, true}) expect_own_address_after_eviction(has_regions);
}

// A packet has named a value by one of its two addresses, so the other leads to
// the tripwire. That would be taken for the value, which has been evicted, and so come to lead to itself.
TEST(Addresses, AValueEvictedBehindATripwireComesAgainByEither) {
  Heaps heaps(1);
  Heaps::Node& node = heaps[0];
  Tables tables({.self = Heaps::peer(0), .root = Heaps::peer(0), .code = code()}, node.machine, node);
  Copying copying(tables);
  Regions regions(tables);
  Reruns reruns;
  DroppedInputs dropped_inputs;
  Census census(tables, regions, copying);
  const Collection collection(tables, regions, copying.thunks, reruns, dropped_inputs, census);
  const PeerId source = tables.links.id_of(Heaps::peer(1));
  const Placeholder record{
      .address = {source, 1}, .source = source, .hold = {.peer = source, .address = {source, 1}}};
  const Address other{source, 2};

  const Value copy = node.pair(Value::small_word(1), {});
  tables.directory.bind(record.address, copy);
  tables.copies.add(copy, record, {});
  const Value holder = node.pair(tables.placeholders.make_tripwire(copy, {}), copy);
  tables.directory.bind(other, holder.pointer(0));
  const heap::Handle reader = node.keep(holder);
  tables.copies.evict({}, {});
  ASSERT_FALSE(follow(reader.get().pointer(1)).is_evaluated());

  Positions positions(tables.routes, tables.code);
  const Value again = node.pair(Value::small_word(1), {});
  EXPECT_EQ(
      Mentions(tables, copying.thunks, dropped_inputs, positions).adopt(tables.directory.find(other), again),
      again);
  for (const Value field : reader.get().pointers()) EXPECT_EQ(follow(field), again);
}

}  // namespace
}  // namespace lazuli::graph
