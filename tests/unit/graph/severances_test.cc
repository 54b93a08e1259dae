#include "graph/snapshots/crossings.h"
#include "graph/snapshots/reliance.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

TEST(Severances, AReaderLearnsOfABreakThatOnlyTheHolderSaw) {
  PacketHeaps heaps(2, 64);
  const auto rest_of_new_list = [&] {
    const Heaps::Shared shared = heaps.share(0, 1, heaps[0].list(10'000));
    Value rest = shared.value.get();
    while (rest.is_evaluated()) rest = follow(rest.pointer(1));
    return heaps[1].keep(rest);
  };
  const auto has_gap = [&](const heap::Handle& remote) {
    return Reliance(heaps[1].graph.innards(), std::array{remote.get()}).has_gap();
  };
  const auto deserted = [&] { return Reliance(heaps[0].graph.innards(), {}).deserted().size(); };
  const heap::Handle before = rest_of_new_list();
  EXPECT_FALSE(has_gap(before));

  heaps[0].graph.on_peer_lost(Heaps::peer(1));
  EXPECT_EQ(deserted(), 1);
  const heap::Handle after = rest_of_new_list();
  heaps.pass(60ms);
  heaps.pass(60ms);
  EXPECT_EQ(deserted(), 0);
  EXPECT_TRUE(has_gap(before));
  EXPECT_FALSE(has_gap(rest_of_new_list()));
}

}  // namespace
}  // namespace lazuli::graph
