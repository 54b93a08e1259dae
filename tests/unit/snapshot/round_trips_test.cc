// Every encoding of the heap gives back the random heaps that it is given. LAZULI_HEAP_SEEDS=N tries more of
// them.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "graph/hints/entries/entry_values.h"
#include "machine/spill/baler.h"
#include "machine/spill/bales.h"
#include "policy/reading.h"
#include "sched/remote/flat_value.h"
#include "unit/graph/heaps.h"
#include "unit/snapshot/place.h"
#include "unit/snapshot/random_heap.h"

namespace lazuli::snapshot {
namespace {

using graph::Heaps;

constexpr RandomHeap::Traits kAnything;

void for_each_heap(const RandomHeap::Traits& traits,
                   const std::function<void(const RandomHeap&, uint64_t seed)>& check) {
  const char* given = std::getenv("LAZULI_HEAP_SEEDS");
  const uint64_t seeds = given == nullptr ? 60 : std::stoull(given);
  for (uint64_t seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    check(RandomHeap(seed, traits), seed);
  }
}

// Thunks stay at their home, which evaluates each once the reader has come to it. Returns the home's regions.
uint64_t expect_to_cross(const RandomHeap& original, uint64_t seed, bool has_regions) {
  const ScopedSwitch has_no_code(policy::kEvaluatingAhead, false);
  constexpr std::array<size_t, 3> kPacketBytes{0, 64, 1024};
  Heaps heaps(2, kPacketBytes.at(seed % 3), {graph::kSpark, RandomHeap::kThunk, RandomHeap::kFunction},
              has_regions);
  const std::vector<heap::Handle> objects = original.build(heaps[0].machine.heap());
  const Heaps::Shared shared = heaps.share(0, 1, objects[0].get());
  size_t reads = 0;
  const auto open = [&](Value field) {
    const heap::Handle kept = heaps[1].keep(field);
    if (++reads % 4096 == 0) heaps.collect_everywhere();
    // A home holds a large array back for a while, to learn what its thunks cost.
    for (int waits = 0; waits < 100 && !heaps[1].force(kept.get()).is_evaluated(); ++waits) heaps.pass(5ms);
    return kept.get();
  };
  const auto expect_thunk = [&](Value field, size_t number) {
    const heap::Handle kept = heaps[1].keep(field);
    const Value value = Value::small_word(static_cast<int64_t>(number));
    if (const Value thunk = follow(objects[number].get()); !thunk.is_evaluated()) {
      EXPECT_FALSE(follow(field).is_evaluated());
      heaps[0].machine.resolve(thunk, value);
      heaps.settle();
    }
    EXPECT_EQ(open(kept.get()), value);
  };
  original.expect_copy(shared.value.get(),
                       {.heap = heaps[1].machine.heap(), .open = open, .expect_thunk = expect_thunk});
  return heaps[0].graph.counters().regions;
}

TEST(RoundTrips, PacketsKeepAnyHeap) {
  for_each_heap(kAnything,
                [](const RandomHeap& original, uint64_t seed) { expect_to_cross(original, seed, false); });
}

TEST(RoundTrips, RegionsKeepAnyHeap) {
  uint64_t regions = 0;
  for_each_heap(kAnything, [&](const RandomHeap& original, uint64_t seed) {
    regions += expect_to_cross(original, seed, true);
  });
  EXPECT_GT(regions, 0);
}

// It counts the bales that it opens.
RandomHeap::Reader reader_of_spills(machine::Machine& machine, size_t& opened) {
  const auto open = [&](Value field) {
    for (; machine::is_spilled(field = follow(field)); ++opened) machine.bales().open(field);
    return field;
  };
  return {.heap = machine.heap(), .open = open, .keeps_sharing = true};
}

TEST(RoundTrips, BalesAndParcelsKeepAnyHeapWithItsSharing) {
  size_t opened = 0;
  for_each_heap(kAnything, [&](const RandomHeap& original, uint64_t seed) {
    Descriptor file(memfd_create("disk", 0));
    ASSERT_EQ(ftruncate(file.get(), 64 << 20), 0);
    Disk disk(std::move(file));
    Place host;
    machine::Machine machine({.heap = {.limit_bytes = size_t{64} << 20}, .disk = &disk}, host);
    const heap::Handle root(machine.heap(), original.build(machine.heap())[0].get());
    // A second round finds bales that have been read, and are still on the disk.
    for (const uint64_t round : {seed, seed / 4}) {
      const size_t bytes = size_t{256} << 3 * (round % 4);
      machine::Baler(machine).run(
          {.bale_bytes = bytes, .most_loose_bytes = SIZE_MAX, .makes_parcels = bytes == 256});
      original.expect_copy(root.get(), reader_of_spills(machine, opened));
    }
  });
  EXPECT_GT(opened, 0);
}

// Returns how many bales it was loaded as.
size_t expect_snapshots_to_load(bool spills) {
  size_t opened = 0;
  for_each_heap(kAnything, [&](const RandomHeap& original, uint64_t seed) {
    Place from;
    Place to;
    from.threads = 1 + seed % 3;
    to.spills = spills;
    const heap::Handle root(from.heap, original.build(from.heap)[0].get());
    if (seed % 2 == 0) from.heap.collect(true);
    const heap::Handle copy(to.heap, to.load(from.write({root.get()})).values[0]);
    to.heap.collect(true);
    original.expect_copy(copy.get(), reader_of_spills(to.machine, opened));
  });
  return opened;
}

TEST(RoundTrips, SnapshotsKeepAnyHeapWithItsSharing) { EXPECT_EQ(expect_snapshots_to_load(false), 0); }

TEST(RoundTrips, SnapshotsThatLoadAsBalesKeepAnyHeapWithItsSharing) {
  EXPECT_GT(expect_snapshots_to_load(true), 0);
}

TEST(RoundTrips, SnapshotsThatAreSplitWithAnnexesKeepAnyHeapWithItsSharing) {
  size_t annexed = 0;
  for_each_heap(kAnything, [&](const RandomHeap& original, uint64_t seed) {
    Place from;
    const heap::Handle root(from.heap, original.build(from.heap)[0].get());
    if (seed % 3 == 0) machine::Baler(from.machine).run({.bale_bytes = 4096, .most_loose_bytes = SIZE_MAX});
    const std::string file = from.write({root.get()});
    const std::vector<uint64_t> annex_bytes{size_t{1000} << seed % 8, size_t{4000} << seed % 9};
    Place host;
    const LoadedHeap loaded = host.load(file, {annex_bytes, 0});
    const heap::Handle copy(host.heap, loaded.values[0]);
    std::map<std::pair<size_t, uint64_t>, std::string> lots;
    for (const size_t keeper : {1, 2}) {
      Place annex;
      for (const LotDealer::Lot& lot : annex.load(file, {annex_bytes, keeper}).shared_lots)
        lots[{keeper, lot.name}] = annex.machine.bales().read(lot.value).bytes();
      annex.heap.collect(true);
      EXPECT_EQ(annex.machine.bales().size(), 0);
    }
    for (const LotDealer::Lot& lot : loaded.shared_lots)
      host.machine.resolve(lot.value, host.heap.make_bytes(lots.at({lot.keeper, lot.name})));
    annexed += loaded.shared_lots.size();
    host.heap.collect(true);
    size_t opened = 0;
    original.expect_copy(copy.get(), reader_of_spills(host.machine, opened));
  });
  EXPECT_GT(annexed, 30);
}

// The last two take only small trees.
constexpr RandomHeap::Traits kSmallTree{
    .most_objects = 60, .longest = 20, .has_thunks = false, .has_sharing = false, .has_cycles = false};

TEST(RoundTrips, EntriesKeepSmallTreesOfData) {
  RandomHeap::Traits data = kSmallTree;
  data.has_functions = false;
  for_each_heap(data, [](const RandomHeap& original, uint64_t /*seed*/) {
    Place from;
    Place to;
    memo::Budget budget{size_t{1} << 20};
    memo::WriteOnceTable table(budget, memo::WriteOnceTable::Marks::kClaims, 0);
    const memo::Digest key = memo::Digest::of(memo::Digest::Of::kThunk, "key");
    memo::EntryBatch batch;
    graph::EntryValues writer(from.heap, table);
    graph::EntryValues reader(to.heap, table);
    ASSERT_TRUE(writer.write(key, original.build(from.heap)[0].get(), graph::kMostSmallWords, batch));
    table.file(batch.view(), {});
    original.expect_copy(reader.read(table.find(key).value).value(), {.heap = to.heap});
  });
}

TEST(RoundTrips, FlatValuesKeepSmallTrees) {
  const sched::CodeNumbers code({RandomHeap::kFunction});
  int written = 0;
  for_each_heap(kSmallTree, [&](const RandomHeap& original, uint64_t /*seed*/) {
    Place from;
    Place to;
    ByteWriter out;
    if (!sched::write_closed(out, from.machine, code, original.build(from.heap)[0].get(),
                             sched::kMaxFlatBytes))
      return;
    ++written;
    ByteReader in(out.view());
    original.expect_copy(sched::read_flat(in, to.heap, code), {.heap = to.heap});
  });
  EXPECT_GT(written, 30);
}

}  // namespace
}  // namespace lazuli::snapshot
