#include "worker/input_cache.h"

#include <gtest/gtest.h>

#include <numeric>

#include "machine/stored_data.h"
#include "store/limits.h"

namespace lazuli::worker {
namespace {

struct FakeNode : Seam {
  [[nodiscard]] net::Peer self() const override { return {}; }
  void send(const net::Peer& /*to*/, net::Channel /*channel*/, std::string /*bytes*/,
            net::Priority /*priority*/) override {}
  void watch(const net::Peer& /*peer*/) override {}
  void unwatch(const net::Peer& /*peer*/) override {}
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& /*peer*/) const override { return {}; }
  void wake() override {}
  void tell(wire::Notice notice) override { awaited.push_back(notice.wants_input()); }

  std::vector<uint64_t> awaited;
};

TEST(InputCache, ThousandsOfReadersKeepToTheWindowAndEachGetsItsChunk) {
  std::vector<uint64_t> readers(2560);
  std::iota(readers.begin(), readers.end(), 0);
  wire::Spec spec;
  spec.set_input_bytes(readers.size() * store::kChunkBytes);
  FakeNode node;
  InputCache cache(node, spec);
  heap::Heap heap({});
  machine::StoredData stored_data(heap, /*first_file=*/1);
  for (size_t rounds_left = readers.size(); !readers.empty(); --rounds_left) {
    ASSERT_GT(rounds_left, 0);
    std::erase_if(readers, [&](uint64_t index) { return cache.chunk(index) == std::to_string(index); });
    cache.exchange(stored_data);
    ASSERT_LE(node.awaited.size(), kInputWindowChunks);
    for (const uint64_t index : std::exchange(node.awaited, {})) {
      wire::Order::Input input;
      input.set_index(index);
      input.set_chunk(std::to_string(index));
      cache.on_arrival(input);
    }
    cache.exchange(stored_data);
  }
}

}  // namespace
}  // namespace lazuli::worker
