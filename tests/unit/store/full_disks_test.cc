// Disks that have no room for anything but deletions.
#include <gmock/gmock.h>

#include "simulation/known_bug.h"
#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class FullDisks : public testing::Test {
 protected:
  void set_room(std::initializer_list<size_t> replicas, SimDisk::Room room) {
    for (const size_t replica : replicas) world.store.disk(replica).room = room;
  }
  void restart(size_t replica) {
    world.store.kill(replica);
    world.store.start(replica);
    world.network.run_for(1s);
  }
  World::User add_user(const std::string& name) {
    Request request;
    request.mutable_add_user()->set_name(name);
    const User user = world.run(world.admin(), world.admin().session->ask(request)).users(0);
    return world.connect({user.name(), user.serial()});
  }
  Hash save(const Toy& toy = {}) {
    const Hash job = world.submit(toy);
    world.wait(job);
    world.network.run_for(1s);
    return job;
  }
  // The disks fill just after its claim, so its outcome is on replica 0 alone.
  Hash end_beside_two_full_disks() {
    const Hash job = world.submit({.run_ms = 2000});
    const auto has_claim = [&](size_t replica) {
      return !world.store.disk(replica).table().scan(key_of(Kind::kProposal, job), {}, 1).empty();
    };
    world.network.run_until([&] { return has_claim(1) || has_claim(2); }, world.network.now() + 5s);
    world.network.run_until([&] { return has_claim(0); }, world.network.now() + 1s);
    set_room({1, 2}, SimDisk::Room::kLast);
    world.network.run_for(5s);
    EXPECT_TRUE(world.store.disk(0).table().summary(key_of(Kind::kOutcome, job)));
    return job;
  }
  std::string remove(const Hash& job) {
    return exit_of([&] { world.run(world.admin(), world.admin().session->remove(job)); });
  }
  // Whichever replica is asked first.
  void expect_listed(size_t count) {
    for (uint64_t user = 0; user < 12; ++user) {
      const World::User asker = world.connect();
      const JobList list = world.run(asker, asker.session->list({}));
      EXPECT_TRUE(list.complete);
      EXPECT_EQ(list.jobs.size(), count);
    }
  }

  World world;
};

TEST_F(FullDisks, AResultThatOnlyOneReplicaHoldsWaits) {
  const Hash job = end_beside_two_full_disks();
  EXPECT_EQ(world.status(job).state(), RUNNING);
  expect_listed(1);
  set_room({1}, SimDisk::Room::kPlenty);
  EXPECT_EQ(world.finish(job), Toy().output());
  EXPECT_EQ(world.log.starts[job], 1);
}

TEST_F(FullDisks, SnapshotsNeitherHoldUpAMergeNorStay) {
  const Hash job = world.submit({.run_ms = 20000});
  world.network.run_for(1s);
  const std::string key = key_of(Kind::kSnapshot, job, Hash().view());
  plant(world, make_record(key, 1, "older"));
  set_room({2}, SimDisk::Room::kLast);
  plant(world, make_record(key, 2, "newer"));
  restart(2);
  EXPECT_EQ(world.store.disk(2).table().summary(key).value().rank(), 1);
  EXPECT_TRUE(world.store.replica(2).merged());
  world.wait(job);
  world.network.run_for(20s);
  EXPECT_EQ(world.store.disk(2).table().summary(key).value().value_bytes(), 0);
}

TEST_F(FullDisks, SuchAJobRunsAgainIfThatReplicaAndItsRootGoDown) {
  const Hash job = end_beside_two_full_disks();
  world.store.kill(0);
  world.network.crash(World::node_address(world.root_of(job)));
  world.network.run_for(5s);
  set_room({1, 2}, SimDisk::Room::kPlenty);
  world.network.run_for(30s);
  EXPECT_EQ(world.status(job).state(), SAVED);
}

TEST_F(FullDisks, SuchAJobCanBeCancelledAndDeleted) {
  const Hash job = end_beside_two_full_disks();
  EXPECT_EQ(world.run(world.admin(), world.admin().session->cancel(job)).state(), CANCELLED);
  EXPECT_EQ(remove(job), "0");
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("deleted"));
}

TEST_F(FullDisks, TwoThatRestartWithoutALeaseAndAnOutcomeStillAdmitReadAndDelete) {
  const Hash old = save();
  const World::User ann = add_user("ann");
  const Hash running = world.submit({.text = "forever"}, ann);
  const Hash ended = end_beside_two_full_disks();
  restart(1);
  restart(2);
  EXPECT_EQ(world.run(ann, ann.session->status(running)).state(), RUNNING);
  EXPECT_EQ(world.result(old), Toy().output());
  // Either may have forgotten that outcome, so nothing can be said of that job but by deleting it.
  EXPECT_THAT(exit_of([&] { world.status(ended); }), StartsWith("69"));
  const JobList list = world.run(world.admin(), world.admin().session->list({}));
  EXPECT_FALSE(list.complete);
  EXPECT_EQ(list.jobs.size(), 2);
  EXPECT_EQ(remove(ended), "0");
  expect_listed(2);
  EXPECT_EQ(world.run(world.admin(), world.admin().session->prune({})), 1);
}

// To show it as saved would rest on one disk, and to show it as running could deny a saved result.
TEST_F(FullDisks, AnOutcomeThatTwoRestartedOnesLackIsShown) {
  const Hash job = end_beside_two_full_disks();
  restart(1);
  restart(2);
  KNOWN_BUG(EXPECT_EQ(exit_of([&] { world.status(job); }), "0"), "69");
}

TEST_F(FullDisks, APruneThatCouldNotSeeEveryJobDeletesTheRestAndSaysSo) {
  const Hash old = save();
  end_beside_two_full_disks();
  restart(1);
  restart(2);
  EXPECT_THAT(exit_of([&] { world.run(world.admin(), world.admin().session->prune({})); }), StartsWith("69"));
  EXPECT_THAT(exit_of([&] { world.status(old); }), HasSubstr("deleted"));
}

TEST_F(FullDisks, OneWithNoRoomEvenForTombstonesServesAndRevivesNoJob) {
  const World::User ann = add_user("ann");
  const Hash kept = save();
  const Hash held = save();
  set_room({0}, SimDisk::Room::kFull);
  EXPECT_EQ(remove(save()), "0");
  EXPECT_EQ(remove(held), "0");
  restart(0);
  EXPECT_TRUE(world.store.replica(0).serving());
  EXPECT_FALSE(world.store.replica(0).merged());
  world.store.kill(1);
  EXPECT_EQ(exit_of([&] { world.run(ann, ann.session->list({})); }), "0");
  EXPECT_EQ(world.result(kept), Toy().output());
  EXPECT_THAT(exit_of([&] { world.status(held); }), HasSubstr("has been deleted"));
  expect_listed(1);

  world.store.start(1);
  set_room({0}, SimDisk::Room::kPlenty);
  world.network.run_for(2s);
  EXPECT_TRUE(world.store.replica(0).merged());
}

TEST_F(FullDisks, ADeletionThatFailsLeavesTheJobItsInput) {
  const Hash job = save({.text = "input", .input = toy_bytes("input", 2 * kChunkBytes)});
  const auto chunks = [&] { return world.store.disk(0).table().scan(prefix_of(Kind::kChunk), "", 9).size(); };
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).table().unwritable_key = key_of(Kind::kTombstone, job);
  EXPECT_THAT(remove(job), StartsWith("69"));
  EXPECT_EQ(world.status(job).state(), SAVED);
  EXPECT_EQ(chunks(), 2);
}

TEST_F(FullDisks, ADeletionThatLeftTheInputFreesItWhenRepeated) {
  const Hash job = save({.text = "input", .input = toy_bytes("input", 2 * kChunkBytes)});
  const auto chunks = [&] { return world.store.disk(0).table().scan(prefix_of(Kind::kChunk), "", 9); };
  const auto refuse_key = [&](const std::string& key) {
    for (size_t replica = 0; replica < kReplicas; ++replica)
      world.store.disk(replica).table().unwritable_key = key;
  };
  refuse_key(key_of(Kind::kTombstone, folder_of(chunks().at(0).key())));
  EXPECT_THAT(remove(job), StartsWith("69"));
  refuse_key({});
  EXPECT_THAT(remove(job), HasSubstr("deleted"));
  world.network.run_for(1s);
  EXPECT_TRUE(chunks().empty());
}

TEST_F(FullDisks, AListWaitsForReplicasThatAreJustStarting) {
  save();
  world.store.kill(1);
  world.store.kill(2);
  set_room({1, 2}, SimDisk::Room::kLast);
  world.store.start(1);
  world.network.run_for(1s);
  world.network.at(world.network.now() + 1s, [this] { world.store.start(2); });
  expect_listed(1);
}

TEST_F(FullDisks, AJobThatWasAtAMajorityIsReadWithOneOfThoseDown) {
  set_room({2}, SimDisk::Room::kLast);
  const Hash job = save();
  world.store.kill(0);
  EXPECT_EQ(world.status(job).state(), SAVED);
  EXPECT_EQ(world.result(job), Toy().output());
  EXPECT_EQ(remove(job), "0");
}

TEST_F(FullDisks, OneThatHasMissedManyJobsAndRestartedStillVouchesForAList) {
  set_room({2}, SimDisk::Room::kLast);
  for (int job = 0; job < 250; ++job) world.wait(world.submit({}));
  restart(2);
  world.network.run_for(5s);
  world.store.kill(0);
  expect_listed(250);
}

TEST_F(FullDisks, AnOutcomeThatNeverWasIsNotReportedAsSaved) {
  const Hash job = end_beside_two_full_disks();
  world.store.kill(1);
  EXPECT_THAT(exit_of([&] { world.status(job); }), StartsWith("69"));
}

TEST_F(FullDisks, AReplicaThatHasNoRoomForWhatItForgotDeniesNone) {
  const MemoryTable empty = world.store.disk(1).table();
  const Hash ended = world.submit({.run_ms = 2000});
  world.network.run_for(1s);
  const MemoryTable running = world.store.disk(1).table();
  set_room({2}, SimDisk::Room::kLast);
  world.wait(ended);
  const Hash newer = save();
  for (const MemoryTable& backup : {running, empty}) {
    world.store.kill(1);
    world.store.disk(1).table() = backup;
    set_room({1}, SimDisk::Room::kLast);
    world.store.start(0);
    world.store.start(1);
    world.network.run_for(2s);
    for (const bool is_alone : {false, true}) {
      if (is_alone) world.store.kill(0);
      for (const Hash& job : {ended, newer}) {
        EXPECT_THAT(exit_of([&] { EXPECT_EQ(world.status(job).state(), SAVED); }),
                    testing::AnyOf("0", StartsWith("69")));
      }
      const std::string listing = exit_of([&] {
        const JobList list = world.run(world.admin(), world.admin().session->list({}));
        EXPECT_TRUE(!list.complete || list.jobs.size() == 2);
      });
      EXPECT_THAT(listing, testing::AnyOf("0", StartsWith("69")));
    }
  }
}

TEST_F(FullDisks, TheResultOfAUserWhoKeepsMuchWaitsLikeAnyOther) {
  const World::User ann = add_user("ann");
  world.wait(world.submit({.output_bytes = kReserveBytes + 2 * kChunkBytes}, ann));
  const Toy toy{.output_bytes = kChunkBytes, .run_ms = 2000};
  const Hash job = world.submit(toy, ann);
  set_room({1, 2}, SimDisk::Room::kNearlyFull);
  world.network.run_for(10s);
  EXPECT_EQ(world.status(job).state(), RUNNING);
  set_room({1, 2}, SimDisk::Room::kPlenty);
  EXPECT_TRUE(world.finish(job) == toy.output());
}

TEST_F(FullDisks, APeerThatHasNotBeenHeardSinceTheStartCountsAsNoFullDisk) {
  const World::User ann = add_user("ann");
  world.wait(world.submit({.output_bytes = kReserveBytes + 8 * kChunkBytes}, ann));
  const Toy toy{.output_bytes = kChunkBytes, .run_ms = 5000};
  const Hash job = world.submit(toy, ann);
  world.network.run_for(1s);
  world.store.disk(0).plenty_bytes = kReserveBytes + kChunkBytes / 2;
  world.store.kill(2);
  restart(0);
  restart(1);
  world.network.run_for(20s);
  EXPECT_EQ(world.store.disk(0).table().summary(key_of(Kind::kOutcome, job)).value().rank(), Outcome::SAVED);
}

TEST_F(FullDisks, WhicheverIsFullLearnsThatJobsHaveEnded) {
  for (size_t full = 0; full < kReplicas; ++full) {
    set_room({full}, SimDisk::Room::kLast);
    const Time began = world.network.now();
    std::vector<Hash> jobs(60);
    for (Hash& job : jobs) job = world.submit({.run_ms = 50});
    for (const Hash& job : jobs) world.wait(job);
    world.network.run_for(100ms);
    EXPECT_EQ(world.store.replica(full).counters().unfinished_jobs, 0);
    EXPECT_LT(world.network.now() - began, 5s);
    for (const Hash& job : jobs) EXPECT_EQ(world.log.starts[job], 1);
    set_room({full}, SimDisk::Room::kPlenty);
    world.network.run_for(2s);
  }
}

}  // namespace
}  // namespace lazuli::store
