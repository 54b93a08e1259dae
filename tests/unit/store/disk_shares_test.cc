// What each user is counted as keeping.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

TEST(DiskShares, ALeaseThatIsWrittenAgainCountsOnce) {
  DataWorld world(1, 1);
  world.wait(world.submit({.run_ms = 40'000}));
  world.network.run_for(1s);
  const auto counted = world.store.replica(0).counters().bytes_by_user;
  ASSERT_EQ(counted.size(), 1);
  world.restart_all();
  EXPECT_EQ(world.store.replica(0).counters().bytes_by_user, counted);
}

}  // namespace
}  // namespace lazuli::store
