// Repairs far down a list whose tail keeps changing its field.
#include <algorithm>
#include <bit>
#include <random>

#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr int64_t kCells = 30'000;

// It has no period.
size_t tail_of(int64_t cell) { return std::popcount(static_cast<uint64_t>(cell)) % 2; }

Value make_list(Heaps::Node& node, bool is_lazy) {
  Value list = Value::nullary(0);
  for (int64_t cell = kCells - 1; cell >= 0; --cell) {
    const Value element = is_lazy ? node.spark({}) : Value::small_word(cell);
    list = tail_of(cell) == 1 ? node.pair(element, list) : node.pair(list, element);
  }
  return list;
}

TEST(LongRoutes, EveryElementIsRepairedInAnyOrder) {
  PacketHeaps heaps(2);
  Heaps::Node& root = heaps[0];
  const heap::Handle result = root.keep(root.spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, result.get());
  ASSERT_TRUE(heaps[1].machine.try_claim(borrowed.get()));
  heaps[1].machine.resolve(borrowed.get(), make_list(heaps[1], /*is_lazy=*/true));
  std::vector<std::pair<int64_t, heap::Handle>> elements;
  heap::Handle rest = root.keep(result.get());
  for (int64_t cell = 0; cell < kCells; ++cell) {
    const Value object = root.force(rest.get());
    elements.emplace_back(cell, root.keep(object.pointer(1 - tail_of(cell))));
    rest.set(object.pointer(tail_of(cell)));
  }

  heaps.kill(1);
  root.force(elements.back().second.get());
  ASSERT_FALSE(root.wanted.empty());
  root.machine.heap().collect(true);
  ASSERT_TRUE(root.machine.try_claim(root.wanted.front().get()));
  root.machine.resolve(root.wanted.front().get(), make_list(root, /*is_lazy=*/false));
  root.wanted.clear();
  std::ranges::shuffle(elements, std::mt19937(1));
  for (const auto& [cell, element] : elements) {
    ASSERT_EQ(root.force(element.get()), Value::small_word(cell)) << cell;
    if (cell % 1000 == 0) root.machine.heap().collect(cell % 3000 == 0);
  }
}

TEST(LongRoutes, ThoseOfManyStreamsTakeASmallPartOfTheLimit) {
  Heaps heaps(1);
  heap::Heap& heap = heaps[0].machine.heap();
  Routes& routes = heaps[0].graph.innards().tables.routes;
  std::vector<heap::Handle> streams;
  for (int count = 0; count < 40; ++count)
    streams.push_back(heaps[0].keep(routes.from_recipe(heaps[0].spark({}))));
  for (int round = 0; round < 10; ++round) {
    for (heap::Handle& route : streams) {
      for (uint64_t cell = 0; cell < 4000; ++cell) route.set(routes.extend(route.get(), {cell % 2, 1}));
    }
    for (const bool is_major : {false, true}) heap.collect(is_major);
    ASSERT_LT(heap.statistics().live_bytes, heap.limit_bytes() / 24);
  }
  EXPECT_TRUE(routes.find_anchor(streams.back().get(), 0).has_value());
}

TEST(LongRoutes, TheCellsOfOneRunCountTheirRouteOnce) {
  Heaps heaps(1);
  Routes& routes = heaps[0].graph.innards().tables.routes;
  heap::Handle route = heaps[0].keep(routes.from_recipe(heaps[0].spark({})));
  std::vector<heap::Handle> cells;
  for (uint64_t run = 0; run < 4200; ++run) {
    for (int cell = 0; cell < (run < 4000 ? 1 : 200); ++cell) {
      route.set(routes.extend(route.get(), {run % 2, 1}));
      cells.push_back(heaps[0].keep(route.get()));
    }
  }
  for (const bool is_major : {false, true}) heaps[0].machine.heap().collect(is_major);
  EXPECT_TRUE(routes.find_anchor(route.get(), 0).has_value());
}

}  // namespace
}  // namespace lazuli::graph
