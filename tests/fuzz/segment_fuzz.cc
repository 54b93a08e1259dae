// The chunk of a segment that a node waits for.
#include "fuzz/target.h"
#include "unit/graph/awaited_segment.h"

namespace lazuli::fuzz {

std::vector<std::string> seeds() { return {graph::AwaitedSegment().heaps.stuck_bulk().front()}; }

void try_input(std::string_view input) {
  graph::AwaitedSegment awaited;
  accepts([&] { awaited.deliver_first(input); });
}

}  // namespace lazuli::fuzz
