// The manifest and the pieces of a region that a node waits for.
#include "fuzz/target.h"
#include "unit/graph/awaited_region.h"

namespace lazuli::fuzz {

std::vector<std::string> seeds() { return graph::AwaitedRegion().answers; }

void try_input(std::string_view input) {
  graph::AwaitedRegion awaited;
  accepts([&] { awaited.deliver(input); });
}

}  // namespace lazuli::fuzz
