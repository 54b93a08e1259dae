// Links that are slow, but sound.
#include <gtest/gtest.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

// Every link is slow, so three chunks take longer than any call may.
TEST(SlowLinks, AnInputAndAResultOnlyTakeLonger) {
  constexpr size_t kBytes = 3 * kChunkBytes;
  World world(1, 1, Rule::kNone, {.bytes_per_second = 45'000});
  const Toy toy{.text = "input", .output_bytes = kBytes, .input = toy_bytes("in", kBytes)};
  const Hash job = world.submit(toy);
  world.network.run_for(20min);
  EXPECT_EQ(world.wait(job).state(), SAVED);
  EXPECT_EQ(world.log.starts[job], 1);
  const uint64_t before = world.network.bytes_delivered();
  EXPECT_TRUE(world.result(job) == toy.output());
  EXPECT_LT(world.network.bytes_delivered() - before, kBytes + kChunkBytes);
}

// Every link between the replicas has 45 s of data queued, and each lacks the others' chunk.
TEST(SlowLinks, LargeTransfersGetNobodyRefused) {
  World world(1, 1, Rule::kNone, {.bytes_per_second = 2'000'000});
  Request filler;
  filler.mutable_copy()->add_keys(std::string(kChunkBytes, '?'));
  for (const net::Address& replica : world.store.addresses()) {
    const auto send = [&](const net::Address& to, const Request& request, net::Priority priority) {
      world.network.transport(replica).send(net::Peer::any_at(to), net::Channel::kStore,
                                            std::string{1, 0} + request.SerializeAsString(), priority);
    };
    for (const net::Address& peer : world.store.addresses()) {
      for (int i = 0; i < 90 && peer != replica; ++i) send(peer, filler, net::Priority::kBulk);
    }
    Request write;
    *write.mutable_write()->add_records() = chunk_record(Hash(), toy_bytes(replica.str(), kChunkBytes));
    send(replica, write, net::Priority::kUrgent);
  }
  world.network.run_for(2s);
  const Toy upload{.text = "input", .input = toy_bytes("in", 2 * kChunkBytes)};
  const Time start = world.network.now();
  EXPECT_EQ(exit_of([&] { world.submit({}); }), "0");
  EXPECT_EQ(
      exit_of([&] { EXPECT_EQ(world.run(world.admin(), world.admin().session->list({})).jobs.size(), 1); }),
      "0");
  EXPECT_LT(world.network.now() - start, 1s);
  EXPECT_EQ(exit_of([&] { EXPECT_EQ(world.finish(world.submit(upload)), upload.output()); }), "0");
}

}  // namespace
}  // namespace lazuli::store
