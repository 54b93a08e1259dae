// A job's snapshots go neither on one replica's word nor before their time.
#include <gmock/gmock.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

// The parameter is the replica that is short of room, since a node may use any.
class ShortReplica : public testing::TestWithParam<size_t> {
 protected:
  ShortReplica() { world_.root_of(job_); }

  void run_node() {
    world_.network.transport(World::node_address(0)).wake();
    world_.network.run_for(10s);
  }

  // Gives why it failed.
  std::string commit() {
    SnapshotSlot slot;
    slot.set_rank(2);
    slot.mutable_snapshot()->set_folder(bytes_of(job_));
    const auto refusal = std::make_shared<std::string>("no answer");
    world_.nodes[0]->link().commit_snapshot(job_, slot, [=](std::string why) { *refusal = std::move(why); });
    run_node();
    return *refusal;
  }

  bool may_remove_files() {
    const auto is_unused = std::make_shared<bool>();
    world_.nodes[0]->link().if_snapshots_are_unused(job_, [=] { *is_unused = true; });
    run_node();
    return *is_unused;
  }

  World world_{1, 1};
  Session& session_ = *world_.admin().session;
  SimDisk& disk_ = world_.store.disk(GetParam());
  Hash job_ = world_.submit({.text = "forever"});
};

TEST_P(ShortReplica, StopsNoSnapshot) {
  disk_.plenty_bytes = 100 << 20;
  EXPECT_EQ(commit(), "");
}

TEST_P(ShortReplica, DoesNotHaveTheFilesOfAResumedJobRemoved) {
  ASSERT_EQ(commit(), "");
  world_.run(world_.admin(), session_.cancel(job_));
  disk_.room = SimDisk::Room::kNearlyFull;
  const Hash heir = world_.run(world_.admin(), session_.resume(job_, {}, "heir"));
  world_.run(world_.admin(), session_.remove(job_));
  world_.network.run_for(10s);
  EXPECT_FALSE(may_remove_files());

  world_.run(world_.admin(), session_.cancel(heir));
  world_.run(world_.admin(), session_.remove(heir));
  world_.network.run_for(10s);
  EXPECT_TRUE(may_remove_files());
}

TEST_P(ShortReplica, DoesNotHaveTheFilesOfAStoppedJobRemoved) {
  disk_.room = SimDisk::Room::kNearlyFull;
  ASSERT_EQ(commit(), "");
  world_.run(world_.admin(), session_.cancel(job_));
  EXPECT_FALSE(may_remove_files());
}

TEST_P(ShortReplica, LetsTheFilesOfAnUnknownJobGoAfterAWeekButNotThoseOfOneThatRuns) {
  const Hash running = job_;
  for (const Duration time : {0h, 6 * 24h, 8 * 24h}) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world_.store.set_clock(replica, time);
    job_ = running;
    EXPECT_FALSE(may_remove_files());
    job_ = Hash::of("undone by a restore");
    EXPECT_EQ(may_remove_files(), time > 7 * 24h);
    disk_.room = SimDisk::Room::kNearlyFull;
  }
}

INSTANTIATE_TEST_SUITE_P(Snapshots, ShortReplica, testing::Values(0, 1, 2));

TEST(Snapshots, CopiesForResumedJobsKeepToTheQuota) {
  World world;
  Session& session = *world.admin().session;
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.disk(replica).plenty_bytes = 130 << 20;
  const Hash job = world.submit({.text = "forever"});
  world.commit_snapshot(job, 12 << 20);
  world.run(world.admin(), session.cancel(job));
  world.network.run_for(10s);
  const Hash heir = world.run(world.admin(), session.resume(job, {}, "first"));
  world.network.run_for(10s);
  const auto resume_again = [&] { world.run(world.admin(), session.resume(job, {}, "second")); };
  EXPECT_THAT(exit_of(resume_again), testing::StartsWith("69: the replicas have no room for snapshots"));

  world.run(world.admin(), session.cancel(heir));
  world.run(world.admin(), session.remove(heir));
  world.network.run_for(10s);
  EXPECT_EQ(exit_of(resume_again), "0");
}

TEST(Snapshots, LastAWeekFromTheStopThoughAReplicaSawThemBeforeTheirJob) {
  const Toy toy{.text = "forever", .key = "key"};
  const Hash job = World().submit(toy);
  World world;
  Session& session = *world.admin().session;
  const auto resume_after = [&](Duration time) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.set_clock(replica, time);
    world.finish(world.submit({}));
    world.network.run_for(20s);
    return exit_of([&] { world.run(world.admin(), session.resume(job, {}, std::to_string(time.count()))); });
  };
  world.commit_snapshot(job, 1);
  world.network.run_for(20s);
  ASSERT_EQ(world.submit(toy), job);
  EXPECT_THAT(resume_after(8 * 24h), testing::HasSubstr("has not stopped"));

  world.run(world.admin(), session.cancel(job));
  world.network.run_for(20s);
  EXPECT_EQ(resume_after(14 * 24h), "0");
  EXPECT_THAT(resume_after(16 * 24h), testing::HasSubstr("has no snapshot"));
}

}  // namespace
}  // namespace lazuli::store
