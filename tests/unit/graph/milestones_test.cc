#include "graph/repair/milestones.h"

#include "graph/repair/open_ways.h"
#include "graph/repair/waypoints.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

// Cell n holds n, and every third has its tail in another field.
class MixedList : public testing::Test {
 protected:
  static constexpr int64_t kLength = 600;

  MixedList() { make_list(); }

  void make_list() {
    head_.set(Value::nullary(0));
    for (int64_t index = kLength - 1; index >= 0; --index) {
      const Value number = Value::small_word(index);
      head_.set(tail_of(index) == 1
                    ? node_.pair(number, head_.get())
                    : node_.make(Header::make(Kind::Constructor, 2, 3), {number, {}, head_.get()}));
    }
  }

  static uint64_t tail_of(int64_t index) { return index % 3 == 2 ? 2 : 1; }

  static Path path_to(int64_t cell) {
    Path path;
    while (--cell >= 0) {
      if (path.empty() || path.back().field != tail_of(cell)) path.push_back({tail_of(cell), 0});
      ++path.back().count;
    }
    return path;
  }

  void expect_short_walk_to(int64_t cell) {
    Path path = path_to(cell);
    const Value reached = milestones_.skip(head_.get(), path);
    int64_t left = 0;
    for (const graph::Run& run : path) left += static_cast<int64_t>(run.count);
    EXPECT_LT(left, 32);
    EXPECT_EQ(reached.pointer(0), Value::small_word(cell - left));
  }

  Heaps heaps_{1};
  Heaps::Node& node_ = heaps_[0];
  Tables tables_{{.self = Heaps::peer(0), .root = Heaps::peer(0)}, node_.machine, node_};
  Milestones milestones_{tables_};
  heap::Handle head_ = node_.keep(Value::nullary(0));
};

TEST_F(MixedList, IsWalkedOnlyOnceAlsoAfterCollections) {
  expect_short_walk_to(kLength - 1);
  // No walk from the head can get past this.
  const heap::Handle rest = node_.keep(std::exchange(head_.get().pointer(1), Value::nullary(0)));
  for (const bool is_major : {false, true}) {
    node_.machine.heap().collect(is_major);
    for (int64_t cell = 0; cell < kLength; ++cell) expect_short_walk_to(cell * 7 % kLength);
  }
}

TEST_F(MixedList, EachCellIsAskedForByAShortPathAlsoAfterCollections) {
  Waypoints waypoints(tables_);
  // Nothing traces the recipes of these tables, so after a collection only the waypoints lead anywhere.
  std::vector<heap::Handle> routes;
  routes.push_back(node_.keep(tables_.routes.from_recipe(head_.get())));
  for (int64_t cell = 1; cell < kLength; ++cell)
    routes.push_back(node_.keep(tables_.routes.extend(routes.back().get(), {tail_of(cell - 1), 1})));
  const auto expect_short_path_to = [&](int64_t cell) {
    const Anchor anchor = waypoints.anchor(routes[cell].get(), 0).value_or(Anchor{});
    int64_t left = 0;
    for (const graph::Run& run : anchor.path) left += static_cast<int64_t>(run.count);
    EXPECT_LE(anchor.path.size(), 2);
    ASSERT_TRUE(anchor.value.has_value());
    EXPECT_EQ(anchor.value->pointer(0), Value::small_word(cell - left));
  };
  expect_short_path_to(kLength - 1);
  for (const bool is_major : {false, true}) {
    node_.machine.heap().collect(is_major);
    for (int64_t cell = 0; cell < kLength; ++cell) expect_short_path_to(100 + cell * 7 % (kLength - 100));
  }
}

// A full node drops the cells that a walk has passed, so a cycle of repairs meets new ones each time round.
TEST_F(MixedList, OneWayIsOpenedOnlyAFewTimesThoughItsWaypointsChange) {
  Waypoints waypoints(tables_);
  OpenWays ways(tables_.placeholders);
  const Value first = head_.get();
  const Value recipe = tables_.routes.from_recipe(first);
  const auto try_open = [&](int64_t cell) {
    make_list();
    first.pointer(1) = head_.get().pointer(1);
    Value route = recipe;
    for (int64_t step = 0; step < cell; ++step) route = tables_.routes.extend(route, {tail_of(step), 1});
    Anchor anchor = waypoints.anchor(route, 0).value_or(Anchor{});
    EXPECT_NE(anchor.value, first);
    anchor.address = tables_.directory.address(tables_.directory.name(anchor.value.value_or(first)));
    return ways.try_open(
        tables_.placeholders.make({.state = Placeholder::Repair{}, .request = {.peer = kSelf}}, route),
        anchor);
  };
  for (int round = 0; round < 5; ++round) EXPECT_EQ(try_open(100), round < 3);
  for (int64_t cell = 101; cell < 200; ++cell) EXPECT_TRUE(try_open(cell));
}

TEST_F(MixedList, APathThatLeadsNowhereIsLeftWhole) {
  Path path = path_to(kLength - 1);
  const size_t runs = path.size();
  path[runs - 3].field = 5;
  EXPECT_EQ(milestones_.skip(head_.get(), path), head_.get());
  EXPECT_EQ(path.size(), runs);
}

}  // namespace
}  // namespace lazuli::graph
