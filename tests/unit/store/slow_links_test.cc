// Links that are slow, but sound.
#include <gtest/gtest.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

// store-13. Every link is slow, so three chunks take longer than any call may.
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

}  // namespace
}  // namespace lazuli::store
