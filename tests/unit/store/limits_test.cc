// Histories that the replicas which are left cannot tell from others. docs/promises.md states these limits.
#include "simulation/known_bug.h"
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

// Replica 2 is away. The other two and the job's node then forget it.
Hash save_and_forget(DataWorld& world) {
  world.store.kill(2);
  const std::array copies{world.store.disk(0).table(), world.store.disk(1).table(),
                          world.store.disk(2).table()};
  const Hash job = world.submit({});
  world.wait(job);
  world.network.crash(World::node_address(0));
  world.restart_all([&](size_t replica) { world.store.disk(replica).table() = copies.at(replica); });
  return job;
}

TEST(Limits, AResultOutlivesBothOfItsDisksAndItsNode) {
  DataWorld world(1, 1);
  const Hash job = save_and_forget(world);
  KNOWN_BUG(EXPECT_EQ(exit_of([&] { world.finish(job); }), "0"), "there is no job");
}

TEST(Limits, ALossThatNothingHasSeenIsTold) {
  DataWorld world(1, 1);
  save_and_forget(world);
  KNOWN_BUG(EXPECT_TRUE(world.store.replica(2).counters().results_may_be_lost), "results_may_be_lost");
}

TEST(Limits, ADeletionOutlivesBothOfItsDisks) {
  DataWorld world(1, 1);
  const Hash job = world.submit({});
  world.wait(job);
  world.network.run_for(1s);
  world.store.kill(2);
  world.network.run_for(3s);
  world.run(world.admin(), world.admin().session->remove(job));
  world.restart_all([&](size_t replica) {
    if (replica != 2) world.store.disk(replica).wipe();
  });
  KNOWN_BUG(EXPECT_NE(exit_of([&] { world.status(job); }), "0"), "world.status(job)");
}

// Replica 0 is as it was at the snapshot. Replica 1 has missed the deletion that it took with replica 2
// since.
TEST(Limits, AReplicaThatIsResumedWithinASecondShowsNoDeletedJob) {
  DataWorld world;
  const Hash job = world.submit({});
  world.wait(job);
  world.network.run_for(5s);
  world.network.isolate(world.store.addresses()[1]);
  world.network.pause(world.store.addresses()[0]);
  world.network.run_for(kLeastSnapshotTime / 2);
  world.store.kill(2);
  merge_into(world.store.disk(2).table(), tombstone(job));
  world.network.heal();
  world.network.resume(world.store.addresses()[0]);
  KNOWN_BUG(EXPECT_NE(exit_of([&] { world.status(job); }), "0"), "world.status(job)");
}

}  // namespace
}  // namespace lazuli::store
