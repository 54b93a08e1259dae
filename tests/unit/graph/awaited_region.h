// Node 1 has opened a region of node 0's with every kind of op in it, and the answer is held up.
#pragma once

#include <string>

#include "machine/failure.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {

struct AwaitedRegion {
  static constexpr size_t kPacketBytes = 4000;
  static constexpr uint32_t kLength = 1200;

  AwaitedRegion() {
    Heaps::Node& node = heaps[0];
    heap::Heap& heap = node.machine.heap();
    const auto array_of = [&](uint32_t length) {
      const Value array = heap.allocate(Header::make(Kind::Array, length));
      std::ranges::fill(array.pointers(), Value::nullary(9));
      return array;
    };
    base = heaps.share(0, 1, array_of(kLength));
    const Value small = node.pair(Value::small_word(-300), {});
    const Value array = array_of(kLength);
    std::ranges::copy(
        std::initializer_list<Value>{
            node.list(60), heap.make_bytes(std::string(50, 'x')), node.pair(small, node.pair(small, small)),
            machine::make_failure(heap, machine::Reason::Error, "boom"), array_of(3),
            node.make(Header::make(Kind::Constructor, 300, 1, 2), {small}, {7, ~uint64_t{0} / 3}),
            heaps.share(1, 0, base.value.get()).value.get()},
        array.pointers().begin());
    shared = heaps.share(0, 1, array);
    heaps[1].graph.on_blocked(shared.value.get(), true);
    heaps.hop();
    while (node.graph.has_seals()) node.graph.seal();
    node.graph.stream();
    answers = heaps.take_messages(1);
  }

  // Whatever node 1 makes of the bytes must survive decoding, collection, and packing again. Throws Error if
  // it refuses them.
  void deliver(std::string_view bytes) {
    heaps[1].graph.on_message(Heaps::peer(0), bytes);
    heaps.settle();
    const Value root = shared.value.get();
    if (root.is_evaluated() && !root.is_immediate()) {
      for (const Value field : root.pointers()) heaps[1].graph.look_at(follow(field));
    }
    heaps[1].machine.heap().collect(false);
    heaps[1].machine.heap().collect(true);
    heaps.share(1, 2, shared.value.get());
  }

  RegionHeaps heaps{3, kPacketBytes};
  Heaps::Shared base;
  Heaps::Shared shared;
  std::vector<std::string> answers;
};

}  // namespace lazuli::graph
