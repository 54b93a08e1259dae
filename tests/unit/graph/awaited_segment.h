// Node 1 has asked node 0 for a segment with every kind of object in it, and the messages that bring it are
// held up.
#pragma once

#include "unit/graph/heaps.h"

namespace lazuli::graph {

struct AwaitedSegment {
  AwaitedSegment() {
    Heaps::Node& node = heaps[0];
    heap::Heap& heap = node.machine.heap();
    const Value array = heap.allocate(Header::make(Kind::Array, 8200));
    std::ranges::fill(array.pointers(), Value::small_word(1));
    const Value cycle = node.pair(array, {});
    cycle.pointer(1) = cycle;
    std::ranges::copy(
        std::initializer_list<Value>{
            node.list(20), heap.make_bytes(std::string(50, 'x')),
            machine::make_failure(heap, machine::Reason::Error, "boom"),
            node.make(Header::make(Kind::Constructor, 3, 1, 2), {array}, {7, ~uint64_t{0} / 3}),
            node.pair(cycle, cycle)},
        array.pointers().begin());
    shared = heaps.share(0, 1, array);
    heaps.stop_bulk();
    heaps[1].force(shared.value.get());
  }

  // Whatever node 1 makes of the bytes must survive collection, and packing again. Throws Error if it refuses
  // them.
  void deliver_first(std::string_view bytes) {
    heaps[1].graph.on_message(Heaps::peer(0), bytes);
    heaps.settle();
    heaps[1].machine.heap().collect(false);
    heaps[1].graph.on_message(Heaps::peer(0), heaps.stuck_bulk().back());
    heaps.settle();
    heaps[1].machine.heap().collect(true);
    heaps.share(1, 2, shared.value.get());
  }

  PacketHeaps heaps{3};
  Heaps::Shared shared;
};

}  // namespace lazuli::graph
