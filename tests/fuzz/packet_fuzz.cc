// A packet of sparks. Whatever the unpacker makes of it must survive collection, and packing again.
#include "fuzz/target.h"
#include "unit/graph/heaps.h"

namespace lazuli::fuzz {
namespace {

using graph::Heaps;

// The last two are a shared cycle, and a thunk.
std::vector<Value> sample_values(Heaps::Node& node) {
  heap::Heap& heap = node.machine.heap();
  const Value array = heap.allocate(Header::make(Kind::Array, 40));
  for (Value& element : array.pointers()) element = Value::small_word(-300);
  const Value cycle = node.pair(array, {});
  cycle.pointer(1) = cycle;
  return {node.list(20),
          node.list(1000),
          heap.make_bytes(std::string(50, 'x')),
          machine::make_failure(heap, machine::Reason::Error, "boom"),
          node.make(Header::make(Kind::Constructor, 3, 1, 2), {array}, {7, ~uint64_t{0} / 3}),
          node.pair(cycle, cycle),
          node.spark(array)};
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> packets;
  for (const size_t packet_bytes : {0, 40}) {
    for (const bool has_regions : {false, true}) {
      Heaps heaps(2, packet_bytes, {graph::kSpark}, has_regions);
      for (const Value value : sample_values(heaps[0])) {
        const Value spark = heaps[0].spark(value);
        packets.push_back(heaps[0].graph.lend({&spark, 1}, Heaps::peer(1)));
      }
    }
  }
  return packets;
}

void try_input(std::string_view input) {
  graph::RegionHeaps heaps(3);
  Heaps::Node& node = heaps[1];
  std::vector<heap::Handle> sparks;
  // The second time, the node already has everything that the packet names.
  for (int round = 0; round < 2; ++round) {
    accepts([&] {
      for (const Value spark : node.graph.borrow(Heaps::peer(0), input)) sparks.push_back(node.keep(spark));
    });
    node.machine.heap().collect(round == 1);
  }
  for (const heap::Handle& spark : sparks) heaps.share(1, 2, spark.get());
}

}  // namespace lazuli::fuzz
