// Parts that build on what the last one found: see Note [Intact tracts].
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>

#include "machine/spill/bales.h"
#include "unit/snapshot/place.h"

namespace lazuli::snapshot {
namespace {

constexpr Header kThunk = Header::make(Kind::Thunk, 0x1000, 1);

// Keeps every file that it writes, and loads those that the last part names.
struct Lineage : Place {
  Lineage() { builds_on_last = true; }

  size_t save(Value root) {
    std::string file = write({root});
    return (files[epoch] = std::move(file)).size();
  }

  Value load_into(Place& to) {
    std::vector<std::string> named;
    for (const auto& [number, bytes] : last.catalogue.file_bytes) {
      if (number != epoch) named.push_back(files.at(number));
    }
    named.push_back(files.at(epoch));
    if (auto* heir = dynamic_cast<Lineage*>(&to)) {
      for (uint32_t number = blob::kFirstRestoredFile; const std::string& file : named)
        heir->files[number++] = file;
    }
    return to.load(named).values[0];
  }

  Value old_pair(Value first, Value second, Header header = Header::make(Kind::Constructor, 1, 2)) {
    const Value made = heap.allocate_small(header, /*is_lasting=*/true);
    heap.write(made.pointer(0), first);
    if (header.pointers() > 1) heap.write(made.pointer(1), second);
    return made;
  }

  // Its numbers do not compress.
  Value old_list(size_t count, Value end = {}) {
    while (count-- > 0) end = old_pair(Value::small_word(static_cast<int64_t>(random() >> 10)), end);
    return end;
  }

  void update(Value thunk, Value value) {
    heap.write(thunk.pointer(0), value);
    thunk.set_header(value.is_evaluated() ? abi::kIndirection : abi::kAlias);
  }

  std::map<uint32_t, std::string> files;
  std::mt19937_64 random;
};

// With the same sharing.
void expect_same(Value original, Value copy) {
  absl::flat_hash_map<uint64_t, uint64_t> copies;
  for (std::vector<std::pair<Value, Value>> open{{original, copy}}; !open.empty();) {
    const Value first = follow(open.back().first);
    const Value second = follow(open.back().second);
    open.pop_back();
    if (first.is_immediate()) {
      ASSERT_EQ(first, second);
    } else if (const auto [known, is_new] = copies.emplace(first.bits, second.bits); !is_new) {
      ASSERT_EQ(known->second, second.bits);
    } else {
      ASSERT_FALSE(second.is_immediate());
      ASSERT_EQ(first.header(), second.header());
      for (size_t field = 0; field < first.pointers().size(); ++field)
        open.emplace_back(first.pointer(field), second.pointer(field));
    }
  }
}

void expect_to_load(Lineage& from, Value root) {
  Place to;
  expect_same(root, from.load_into(to));
}

TEST(IntactTracts, AreNotTracedAgain) {
  Lineage from;
  const Value tail = from.old_list(100'000);
  const Value list = from.old_list(100'000, tail);
  const auto heap_bytes = [&](Value root) {
    return from.write({root}, [](std::string_view) {}).heap_bytes();
  };
  const size_t whole_bytes = heap_bytes(list);
  // Only the tract in which the two meet keeps its garbage.
  const size_t tail_bytes = heap_bytes(tail);
  EXPECT_GT(tail_bytes, whole_bytes / 2);
  EXPECT_LT(tail_bytes, whole_bytes / 2 + heap::kChunkWords * sizeof(uint64_t));
  const heap::Handle kept(from.heap, tail);
  from.heap.collect(true);
  EXPECT_EQ(heap_bytes(kept.get()), whole_bytes / 2);
}

TEST(IntactTracts, AreForgottenAtAMajorCollectionThoughItLeavesThemAsTheyWere) {
  Lineage from;
  const auto heap_bytes = [&](Value root) {
    return from.write({root}, [](std::string_view) {}).heap_bytes();
  };
  heap::Handle list(from.heap, from.old_list(100'000));
  const size_t whole_bytes = heap_bytes(list.get());
  list.set(list.get().pointer(1));
  {
    const heap::Heap::Exclusive pause(from.heap);
    from.heap.survey([](Value /*object*/) {});  // It moves nothing.
  }
  EXPECT_EQ(heap_bytes(list.get()), whole_bytes - 3 * sizeof(uint64_t));
}

TEST(IntactTracts, LoseTheirGarbageOnceThePartHasDoubled) {
  Lineage from;
  const Value garbage = from.heap.make_bytes(std::string(1 << 20, 0));
  const Value list = from.old_list(5000);
  const auto heap_bytes = [&](const std::vector<Value>& roots) {
    return from.write(roots, [](std::string_view) {}).heap_bytes();
  };
  const size_t first_bytes = heap_bytes({from.old_pair(garbage, list)});
  EXPECT_EQ(heap_bytes({list}), first_bytes);
  const Value more = from.heap.make_bytes(std::string(20 << 20, 0));
  const size_t grown_bytes = heap_bytes({list, more});
  EXPECT_LT(heap_bytes({list, more}), grown_bytes - (1 << 20));
}

TEST(IntactTracts, LeadToAThunkThatHasBeenUpdatedSince) {
  Lineage from;
  const Value thunk = from.old_pair({}, {}, kThunk);
  const Value list = from.old_list(100'000, thunk);
  const size_t first_bytes = from.save(list);
  from.update(thunk, from.numbers(10));
  EXPECT_LT(from.save(list), first_bytes / 3);
  expect_to_load(from, list);
}

TEST(IntactTracts, ThatGainAMarkAreWrittenAgainWithThoseThatPointToThem) {
  Lineage from;
  Value hidden;
  Value list;
  for (int turn = 0; turn < 1000; ++turn) {
    if (turn < 100) hidden = from.old_list(1, hidden);
    list = from.old_list(107, list);
  }
  from.save(list);
  const Value both = from.pair(list, hidden);
  from.save(both);
  expect_to_load(from, both);
}

TEST(IntactTracts, FollowAYoungLinkThatHasTakenAnothersAddress) {
  Lineage from;
  const std::array targets{from.old_list(20'000), from.old_list(20'000)};
  const Value holder = from.old_pair({}, from.old_pair(targets[0], targets[1]));
  const Value list = from.old_list(20'000, holder);
  const Value link = from.heap.allocate(kThunk);
  holder.pointer(0) = link;
  for (const Value target : targets) {
    from.update(link, target);
    from.save(list);
    expect_to_load(from, list);
  }
}

TEST(IntactTracts, StayRightThroughRandomChangesCollectionsAndRestores) {
  size_t spared = 0;
  for (uint64_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    auto from = std::make_unique<Lineage>();
    std::mt19937_64 random(seed);
    constexpr size_t kSlots = 40;
    // The first array is written, and the second only keeps what may be found again.
    std::vector<heap::Handle> arrays;
    const auto add_array = [&] {
      const Value array = from->heap.allocate(Header::of_length(Kind::Array, kSlots));
      std::ranges::fill(array.pointers(), Value{});
      arrays.emplace_back(from->heap, array);
    };
    add_array();
    add_array();
    const auto any_slot = [&]() -> Value& { return arrays[random() % 2].get().pointer(random() % kSlots); };
    const auto walk = [&](size_t steps) {
      Value value = follow(any_slot());
      for (; steps > 0 && !value.is_immediate() && value.is_evaluated(); --steps)
        value = follow(value.pointer(1));
      return value;
    };
    for (int round = 0; round < 40 && !HasFailure(); ++round) {
      for (size_t changes = random() % 6; changes > 0; --changes) {
        const Value fresh = random() % 2 == 0 ? from->numbers(5) : walk(random() % 20'000);
        if (const Value end = walk(30'000); random() % 2 == 0 && !end.is_evaluated()) {
          from->update(end, from->pair(fresh, {}));
        } else {
          const Value list = from->old_list(random() % 20'000, from->old_pair(fresh, {}, kThunk));
          from->heap.write(any_slot(), random() % 3 == 0 ? fresh : list);
        }
      }
      if (random() % 2 == 0) from->heap.collect(/*major=*/random() % 8 == 0);
      from->threads = 1 + random() % 3;
      from->save(arrays[0].get());
      spared += from->last.plain.size();
      auto heir = std::make_unique<Lineage>();
      const Value copy = from->load_into(*heir);
      expect_same(arrays[0].get(), copy);
      if (random() % 10 != 0) continue;
      arrays.clear();
      from = std::move(heir);
      arrays.emplace_back(from->heap, copy);
      add_array();
    }
  }
  EXPECT_GT(spared, 100);
}

TEST(LaterParts, BuildOnTheFilesThatTheirHeapWasRestoredFrom) {
  Lineage first;
  first.old_list(777);
  const size_t whole_bytes = first.save(first.old_list(500'000));
  Lineage second;
  second.old_list(30'000);
  const heap::Handle list(second.heap, first.load_into(second));
  EXPECT_GT(second.last.settled_bytes, 10'000'000);
  for (int collections = 0; collections < 2; ++collections, second.heap.collect(true)) {
    EXPECT_LT(second.save(list.get()), whole_bytes / 10);
    expect_to_load(second, list.get());
  }
}

TEST(LaterParts, DoNotReadSpilledDataThatABaseHas) {
  const Descriptor file(memfd_create("disk", 0));
  ASSERT_EQ(ftruncate(file.get(), 1 << 20), 0);
  Disk disk(Descriptor(dup(file.get())));
  Place from(size_t{64} << 20, &disk);
  from.builds_on_last = true;
  std::string bytes(100'000, 0);
  std::ranges::generate(bytes, std::mt19937());
  const Value receipt = from.machine.bales().cellar().store(bytes);
  const std::string first = from.write({receipt});
  ASSERT_EQ(ftruncate(file.get(), 0), 0);
  const std::string second = from.write({receipt});
  Place to;
  EXPECT_TRUE(to.machine.bales().read(to.load({first, second}).values[0]).bytes() == bytes);
}

}  // namespace
}  // namespace lazuli::snapshot
