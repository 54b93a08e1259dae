#include "graph/hints/copies/branches.h"

#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

TEST(Branches, APathIsFollowedFromItsTree) {
  Heaps heaps(1);
  Heaps::Node& node = heaps[0];
  Tables tables{{.self = Heaps::peer(0), .root = Heaps::peer(0)}, node.machine, node};
  Copying copying(tables);
  const Value left_then_right = node.list(1);
  const Value right_then_left = node.list(2);
  const Value tree = node.pair(node.pair({}, left_then_right), node.pair(right_then_left, {}));
  // A path has its last step first.
  const Branches::Name name{tables.directory.name(tree), {{1, 1}, {0, 1}}};
  const Value stand_in = copying.branches.stand_in(name);
  copying.branches.take(name, stand_in);
  EXPECT_EQ(follow(stand_in), left_then_right);
}

}  // namespace
}  // namespace lazuli::graph
