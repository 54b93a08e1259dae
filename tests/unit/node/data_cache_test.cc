#include "node/data_cache.h"

#include "unit/store/data_world.h"

namespace lazuli::node {
namespace {

TEST(DataCache, EveryJobThatWaitsForAChunkWaitsForTheStore) {
  store::DataWorld world(1, 1);
  const store::DataVersion data = world.put("t", "bytes");
  store::NodeLink& link = world.nodes.at(0)->link();
  DataCache cache(link, {});
  for (size_t replica = 0; replica < store::kReplicas; ++replica) world.store.kill(replica);
  const std::array jobs{Hash::of("first"), Hash::of("second")};
  std::string read;
  for (const Hash& job : jobs)
    cache.read(job, data, 0, [&](const std::optional<std::string>& bytes) { read += bytes.value(); });
  world.network.transport(store::World::node_address(0)).wake();
  world.network.run_for(5s);
  for (const Hash& job : jobs) EXPECT_TRUE(link.is_awaited(job));
  world.restart_all();
  EXPECT_EQ(read, "bytesbytes");
  for (const Hash& job : jobs) EXPECT_FALSE(link.is_awaited(job));
}

}  // namespace
}  // namespace lazuli::node
