// What one replica's want of room may cost a job's snapshots: nothing.
#include <gtest/gtest.h>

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

INSTANTIATE_TEST_SUITE_P(Snapshots, ShortReplica, testing::Values(0, 1, 2));

}  // namespace
}  // namespace lazuli::store
