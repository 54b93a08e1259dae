#include "graph/repair/sightings.h"

#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

// The root has seen a pair in an old spark's result. It holds a thunk that was set aside later, and a plain
// placeholder. If the first took the spark for its own evaluation, it would become that spark's whole result.
TEST(Sightings, AnEvaluationThatWasSetAsideKeepsItsOwnRoute) {
  Heaps heaps(1);
  Heaps::Node& node = heaps[0];
  Tables tables{{.self = Heaps::peer(0), .root = Heaps::peer(0)}, node.machine, node};
  Routes& routes = tables.routes;
  const Value spark = node.spark(Value::small_word(1));
  const Value own = node.spark(Value::small_word(2));
  const Value older = routes.from_recipe(spark);
  const PeerId lender = tables.links.id_of(Heaps::peer(1));
  const Value name = routes.through_peer(lender, {lender, 7}, {});
  const Value overrun = tables.placeholders
                            .make({.source = lender, .role = Placeholder::Role::Overrun},
                                  routes.either(routes.from_recipe(own), name))
                            .remote;
  const Value plain = tables.placeholders.make({.source = lender}, name).remote;
  routes.add_sighting({node.pair(overrun, plain), older});

  spread_sightings(tables);

  const auto anchor = [&](Value remote, size_t number) {
    return routes.anchor(tables.placeholders.of(remote)->route(), number).value();
  };
  EXPECT_EQ(anchor(overrun, 0).value, own);
  EXPECT_EQ(anchor(overrun, 1).address.slot, 7);
  EXPECT_EQ(anchor(plain, 0).value, spark);
}

}  // namespace
}  // namespace lazuli::graph
