// Jobs that two lost disks take away from under their roots: see Note [Lost jobs].
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

class LostJobs : public testing::Test {
 protected:
  LostJobs() {
    world.put("d", "monday");
    world.network.run_for(1s);
    world.store.kill(2);
    world.network.run_for(3s);
  }
  Hash submit(const std::string& key, bool reads_data) {
    Submission submission = Toy{.run_ms = 20'000, .key = key}.submission();
    if (reads_data) submission.data["d"] = 0;
    return world.run(world.admin(), world.admin().session->submit(submission, ""));
  }
  // The root has ended, and the store hears of that only once the operator has recovered it.
  void lose_both_disks() {
    world.network.pause(World::node_address(0));
    world.restart_all([&](size_t replica) {
      if (replica != 2) world.store.disk(replica).wipe();
    });
    world.accept_loss();
    world.network.resume(World::node_address(0));
    world.network.run_for(5s);
  }

  DataWorld world{1, 1};
};

TEST_F(LostJobs, AnIdIsNotGivenToOtherData) {
  world.put("d", "tuesday");
  const Hash job = submit("k", true);
  const std::string key = world.admin().session->receipt().repeat_key;
  world.root_of(job);
  lose_both_disks();
  world.put("d", "wednesday");
  EXPECT_THAT(exit_of([&] { submit(key, true); }), testing::HasSubstr("have changed since"));
  EXPECT_NE(submit("k", true), job);
}

TEST_F(LostJobs, ButItIsToTheSameData) {
  const Hash job = submit("k", true);
  const std::string key = world.admin().session->receipt().repeat_key;
  lose_both_disks();
  EXPECT_EQ(submit(key, true), job);
  EXPECT_EQ(world.wait(job).state(), SAVED);
}

TEST_F(LostJobs, ARootStoresNoOutcomeWithoutItsJob) {
  const Hash job = submit("k", false);
  world.root_of(job);
  world.nodes[0]->link().fail(job, Blame::kCluster, kLostInputMessage, {});
  lose_both_disks();
  EXPECT_EQ(world.count(Kind::kOutcome), 0);
}

TEST_F(LostJobs, AJobThatIsMadeAnewInheritsNoFailure) {
  const Hash job = submit("k", false);
  lose_both_disks();
  Outcome failure;
  failure.set_kind(Outcome::CLUSTER_FAILURE);
  plant(world, outcome_record(job, 0, failure));
  ASSERT_EQ(submit("k", false), job);
  EXPECT_EQ(world.wait(job).state(), SAVED);
}

}  // namespace
}  // namespace lazuli::store
