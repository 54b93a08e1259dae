// One replica that is of no use must not keep nodes or clients from the other two.
#include <gtest/gtest.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

TEST(StalledDisk, ClientsGoRoundItsReplica) {
  World world;
  world.store.disk(0).max_sync_time = 1000h;
  world.finish(world.submit({}));
  const Time start = world.network.now();
  for (int client = 0; client < 20; ++client) {
    const World::User user = world.connect();
    EXPECT_EQ(world.run(user, user.session->list()).jobs.size(), 1);
  }
  EXPECT_LT(world.network.now() - start, 10s);
}

}  // namespace
}  // namespace lazuli::store
