// One named fault at a time. chaos_test.cc mixes them.
#include <gmock/gmock.h>

#include "base/bytes.h"
#include "unit/store/nemesis.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

const Toy kSlow{.run_ms = 20'000};

Duration time_until_started(World& world, const Hash& job, int starts) {
  const Time before = world.network.now();
  world.network.run_until([&] { return world.log.starts[job] >= starts; }, before + 1min);
  return world.network.now() - before;
}

size_t assigner(World& world) {
  size_t replica = 0;
  while (world.store.replica(replica).counters().assignments == 0) ++replica;
  return replica;
}

TEST(Roots, AKilledRootIsReplacedAtOnceAndASilentOneWithinTwoSeconds) {
  World world;
  const Hash job = world.submit(kSlow);
  world.network.crash(World::node_address(world.root_of(job)));
  EXPECT_LT(time_until_started(world, job, 2), 10ms);
  const net::Address paused = World::node_address(world.root_of(job));
  const size_t paused_node = world.root_of(job);
  world.network.pause(paused);
  EXPECT_LT(time_until_started(world, job, 3), 2s);
  world.network.resume(paused);
  world.network.run_for(1s);
  EXPECT_EQ(world.nodes[paused_node]->roots(), 0);
  EXPECT_EQ(world.wait(job).stats().restarts(), 2);
  EXPECT_EQ(world.result(job), kSlow.output());
}

TEST(Roots, ARootThatDiesWithItsReplicaIsReplacedAtOnce) {
  World world;
  const Hash job = world.submit(kSlow);
  world.network.crash(World::node_address(world.root_of(job)));
  world.store.kill(assigner(world));
  EXPECT_LT(time_until_started(world, job, 2), 100ms);
  EXPECT_EQ(world.finish(job), kSlow.output());
}

TEST(Roots, NoFaultOfTheStoreRestartsARunningJob) {
  World world;
  const Hash job = world.submit(kSlow);
  world.root_of(job);
  const net::Address first = world.store.addresses()[assigner(world)];
  world.network.pause(first);
  world.network.run_for(4s);
  world.network.resume(first);
  world.network.run_for(2s);
  world.network.isolate(first);
  world.network.run_for(4s);
  world.network.heal();
  world.network.run_for(2s);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
  world.network.run_for(1min);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  EXPECT_EQ(world.finish(job), kSlow.output());
  EXPECT_EQ(world.log.starts[job], 1);
}

TEST(Roots, AJobOutlivesManyRestartsOfTheWholeCluster) {
  World world;
  const Hash job = world.submit(kSlow);
  for (int restarts = 1; restarts <= 20; ++restarts) {
    world.root_of(job);
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
    for (size_t each = 0; each < kReplicas; ++each) {
      world.store.start(each);
      world.start_node(each);
    }
    EXPECT_LT(time_until_started(world, job, restarts + 1), 500ms);
  }
  EXPECT_EQ(world.wait(job).stats().restarts(), 20);
  EXPECT_EQ(world.result(job), kSlow.output());
}

TEST(Roots, AJobThatKillsEveryRootFailsAfterTenTries) {
  World world;
  const Hash job = world.submit(kSlow);
  for (int deaths = 0; deaths < 10; ++deaths) {
    const size_t root = world.root_of(job);
    Crash crash;
    crash.set_job(bytes_of(job));
    crash.set_incarnation(world.network.transport(World::node_address(root)).self().incarnation.low);
    crash.set_cause("crashed");
    world.nodes[root] = &world.network.emplace<ToyNode>(World::node_address(root), world.store.addresses(),
                                                        std::to_string(root), world.log, crash);
    world.network.run_for(100ms);
    ASSERT_EQ(world.status(job).state() == FAILED, deaths == 9);
  }
  const JobStatus status = world.wait(job);
  EXPECT_THAT(status.error(), HasSubstr("kept dying"));
  EXPECT_TRUE(status.cluster_failure());
  EXPECT_EQ(world.log.starts[job], 10);
}

TEST(Roots, AHealthyJobOutlivesAnyNumberOfKilledRootsAndItsRestartsArePaced) {
  World world;
  const Hash job = world.submit(kSlow);
  Duration last_wait{};
  for (int deaths = 1; deaths <= 120; ++deaths) {
    world.start_node(world.root_of(job));
    last_wait = time_until_started(world, job, deaths + 1);
    ASSERT_LT(last_wait, 10s);
  }
  EXPECT_GT(last_wait, 5s);
  EXPECT_EQ(world.finish(job), kSlow.output());
  EXPECT_EQ(world.status(job).stats().restarts(), 120);
}

TEST(Roots, AJobThatCannotStartFailsWithItsObstacle) {
  World world;
  const Hash job = world.submit(kSlow);
  for (int starts = 1; std::cmp_less_equal(starts, kMaxFailedStarts); ++starts) {
    ASSERT_LT(time_until_started(world, job, starts), 10s);
    for (const auto& [number, node] : world.nodes) node->give_back(job, "it has no code");
  }
  EXPECT_THAT(world.wait(job).error(), HasSubstr("it has no code"));
  EXPECT_EQ(world.log.starts[job], kMaxFailedStarts);
}

// It has the fewest roots, so it seems the best place.
TEST(Roots, ANodeOnWhichNothingCanStartFailsNoJob) {
  World world;
  std::vector<Hash> jobs;
  for (int user = 0; user < 9; ++user) {
    Submission submission = Toy{"forever"}.submission();
    submission.user = fmt::format("user{}", user);
    jobs.push_back(world.run(world.admin(), world.admin().session->submit(submission, "")));
  }
  for (int turn = 0; turn < 1500; ++turn) {
    for (const Hash& job : jobs) world.nodes[0]->give_back(job, "it has no room for code");
    world.network.run_for(100ms);
  }
  for (const Hash& job : jobs) {
    EXPECT_EQ(world.status(job).state(), RUNNING);
    EXPECT_LE(world.log.starts[job], 2);
  }
}

TEST(Roots, AJobWhoseOutputIsRefusedForGoodDoesNotWaitForEver) {
  World world;
  const Toy toy{.output_bytes = 40 * kChunkBytes};
  bool has_struck = false;
  world.network.set_tap([&](const net::Address&, net::Message& message) {
    ByteReader in(message.bytes);
    if (has_struck || in.byte() != 1) return;
    in.varint();
    const std::string head = message.bytes.substr(0, message.bytes.size() - in.rest().size());
    auto request = decode<Request>(std::string_view(message.bytes).substr(head.size()));
    if (!request.has_put_result()) return;
    has_struck = true;
    request.mutable_put_result()->mutable_data()->push_back('?');
    message.bytes = head + request.SerializeAsString();
  });
  EXPECT_TRUE(world.finish(world.submit(toy)) == toy.output());
}

// One, two or all three replicas.
TEST(Roots, ReplicasThatLoseTheNodesForAnyTimeRestartNothing) {
  for (size_t cut_off = 1; cut_off < 1 << kReplicas; ++cut_off) {
    World world(cut_off);
    const Hash job = world.submit({"forever"});
    world.root_of(job);
    for (Duration outage = 300ms; outage < 12s; outage += 700ms) {
      for (size_t replica = 0; replica < kReplicas; ++replica) {
        if ((cut_off >> replica & 1) == 0) continue;
        for (const auto& [number, node] : world.nodes)
          world.network.cut(world.store.addresses()[replica], World::node_address(number));
      }
      world.network.run_for(outage);
      world.network.heal();
      world.network.run_for(5s);
      ASSERT_EQ(world.log.starts[job], 1) << cut_off << ", " << seconds(outage);
    }
    EXPECT_EQ(world.status(job).stats().restarts(), 0);
  }
}

TEST(Roots, ANodeThatWasPausedWhenItWasChosenTakesNoJobFromItsRootLater) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    World world(seed, 2);
    world.network.pause(World::node_address(0));
    const Hash job = world.submit({"forever"});
    world.network.run_for(30s);
    world.network.resume(World::node_address(0));
    world.network.run_for(5s);
    EXPECT_EQ(world.root_of(job), 1);
    EXPECT_EQ(world.log.starts[job], 1);
  }
}

TEST(Roots, AJobDoesNotWaitToLearnThatItsNodeIsSilent) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    World world(seed, 2);
    world.network.pause(World::node_address(seed % 2));
    const Time start = world.network.now();
    const Hash job = world.submit({"forever"});
    time_until_started(world, job, 1);
    EXPECT_LT(world.network.now() - start, 500ms);
    EXPECT_EQ(world.root_of(job), 1 - seed % 2);
  }
}

TEST(Roots, AJobMovesFromARootThatNoReplicaReaches) {
  World world;
  const Hash job = world.submit(kSlow);
  const size_t root = world.root_of(job);
  for (const net::Address& replica : world.store.addresses())
    world.network.cut(replica, World::node_address(root));
  EXPECT_LT(time_until_started(world, job, 2), 3s);
  EXPECT_EQ(world.finish(job), kSlow.output());
}

TEST(Roots, AReplicaThatLosesTheNodesLeavesNewJobsToItsPeers) {
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    World world;
    for (const auto& [number, node] : world.nodes)
      world.network.cut(world.store.addresses()[replica], World::node_address(number));
    for (int i = 0; i < 5; ++i) EXPECT_EQ(world.wait(world.submit({})).state(), SAVED);
  }
}

TEST(Roots, ALongJobOutlivesManyRoots) {
  World world;
  const Hash job = world.submit({"forever"});
  for (int deaths = 0; deaths < 30; ++deaths) {
    world.network.run_for(kYoungRoot + 1s);
    world.start_node(world.root_of(job));
  }
  world.network.run_for(1s);
  EXPECT_EQ(world.status(job).state(), RUNNING);
}

TEST(Roots, ARootThatLeavesHandsItsJobOn) {
  World world;
  const Hash job = world.submit(kSlow);
  const size_t root = world.root_of(job);
  world.nodes[root]->link().leave();
  world.nodes[root]->link().abandon(job);
  EXPECT_LT(time_until_started(world, job, 2), 2s);
  EXPECT_NE(world.root_of(job), root);
}

TEST(Replicas, WithoutAMajorityAJobIsRefusedAndNeverRuns) {
  World world;
  world.wait(world.submit({}));
  world.store.kill(0);
  world.store.power_off(1);
  EXPECT_THAT(exit_of([&] { world.submit({}); }), StartsWith("69: "));
  world.store.start(0);
  world.store.start(1);
  world.network.run_for(10s);
  EXPECT_EQ(world.log.starts.size(), 1);
}

TEST(Replicas, AnUnknownOutcomeNamesTheKeyThatSettlesIt) {
  World world;
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.disk(replica).max_sync_time = 1000s;
  world.network.at(world.network.now() + 100ms, [&] {
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
  });
  const std::string message = exit_of([&] { world.submit({}); });
  ASSERT_THAT(message, StartsWith("75: "));
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.store.disk(replica).max_sync_time = 1ms;
    world.store.start(replica);
  }
  const Hash job = world.submit({.key = message.substr(message.rfind(' ') + 1)});
  EXPECT_THAT(message, HasSubstr(job.hex()));
  EXPECT_EQ(world.finish(job), Toy().output());
}

// The case in which a store that trusts its disks loses an acknowledged write.
TEST(Replicas, AnOldDiskAndADeadPeerNeverDenyASavedJob) {
  World world;
  const MemoryTable backup = world.store.disk(1).table();
  world.store.kill(2);
  const Hash job = world.submit({});
  world.wait(job);
  world.store.kill(0);
  world.store.kill(1);
  world.store.disk(1).table() = backup;
  world.store.start(1);
  world.store.start(2);
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("69: the store cannot be sure"));

  // New jobs work meanwhile.
  const Hash later = world.submit(kSlow);
  world.root_of(later);
  EXPECT_EQ(world.finish(later), kSlow.output());
  world.store.start(0);
  EXPECT_EQ(world.result(job), Toy().output());
}

TEST(Replicas, EveryDiskCanBeEmptiedInTurn) {
  World world;
  const Toy toy{.output_bytes = 9 * kChunkBytes};
  const Hash job = world.submit(toy);
  world.wait(job);
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.store.kill(replica);
    world.store.disk(replica).wipe();
    world.store.start(replica);
    ASSERT_TRUE(world.network.run_until([&] { return world.store.replica(replica).merged(); }, kNever));
  }
  EXPECT_TRUE(world.result(job) == toy.output());
}

TEST(Replicas, FlippedBitsAreFoundAndMendedWithoutAReader) {
  World world;
  for (int i = 0; i < 5; ++i) world.wait(world.submit({.output_bytes = kChunkBytes}));
  for (int i = 0; i < 5; ++i) world.store.disk(0).table().flip_bit(world.network.random());
  world.network.run_for(11min);
  EXPECT_TRUE(all_intact(world.store.disk(0).table()));
  EXPECT_EQ(world.store.disk(0).table().scan("", "", 100).size(),
            world.store.disk(1).table().scan("", "", 100).size());
}

TEST(Replicas, OneFullDiskIsHarmlessAndTwoRefuseJobsButAllowDeleting) {
  World world;
  world.store.disk(0).room = SimDisk::Room::kFull;
  const Toy toy{.output_bytes = kChunkBytes};
  const Hash job = world.submit(toy);
  EXPECT_TRUE(world.finish(job) == toy.output());
  world.store.disk(1).room = SimDisk::Room::kNearlyFull;
  EXPECT_THAT(exit_of([&] { world.submit({}); }), StartsWith("69: the replicas' disks are full"));
  EXPECT_TRUE(world.result(job) == toy.output());
  EXPECT_EQ(exit_of([&] { world.run(world.admin(), world.admin().session->remove(job)); }), "0");
}

size_t count_of(World& world, size_t replica, Kind kind) {
  return world.store.disk(replica).table().scan(prefix_of(kind), "", Ledger::kEveryRecord).size();
}

TEST(Replicas, MergingKeepsTheReserveHearsOfDeletionsAndGoesBackForTheRest) {
  World world;
  const Hash old = world.submit({.output_bytes = kChunkBytes});
  world.wait(old);
  world.network.run_for(1s);
  const size_t old_chunks = count_of(world, 0, Kind::kChunk);
  world.store.disk(0).room = SimDisk::Room::kNearlyFull;
  world.wait(world.submit({.output_bytes = 3 * kChunkBytes}));
  world.store.kill(0);
  world.run(world.admin(), world.admin().session->remove(old));
  EXPECT_EQ(count_of(world, 0, Kind::kChunk), old_chunks);
  world.store.start(0);
  world.network.run_for(1s);
  EXPECT_EQ(count_of(world, 0, Kind::kChunk), 0);
  EXPECT_TRUE(world.store.replica(0).serving());
  EXPECT_FALSE(world.store.replica(0).merged());

  world.store.disk(0).room = SimDisk::Room::kPlenty;
  world.network.run_for(1s);
  EXPECT_EQ(count_of(world, 0, Kind::kChunk), 3);
  EXPECT_TRUE(world.store.replica(0).merged());
}

TEST(Replicas, DisksThatEachLackWhatTheOthersHaveStillReadAndDeleteAfterARestart) {
  World world;
  const Toy toy{.output_bytes = kChunkBytes};
  const std::array jobs{world.submit(toy), world.submit(toy)};
  for (const Hash& job : jobs) world.wait(job);
  world.network.run_for(1s);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
  for (size_t replica = 0; replica < jobs.size(); ++replica) {
    MemoryTable& table = world.store.disk(replica).table();
    table.erase(key_of(Kind::kChunk, jobs.at(replica)));
    table.set_note("");
  }
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.store.disk(replica).room = replica == 0 ? SimDisk::Room::kLast : SimDisk::Room::kNearlyFull;
    world.store.start(replica);
  }
  for (const Hash& job : jobs) {
    EXPECT_TRUE(world.result(job) == toy.output());
    world.run(world.admin(), world.admin().session->remove(job));
  }
  world.network.run_for(1s);
  for (size_t replica = 0; replica < kReplicas; ++replica)
    EXPECT_EQ(count_of(world, replica, Kind::kChunk), 0);
}

TEST(Replicas, ARepeatedSubmissionLeavesNoSecondInput) {
  World world;
  const Toy toy{.text = "input", .input = toy_bytes("in", kChunkBytes), .key = "k"};
  const Hash job = world.submit(toy);
  EXPECT_FALSE(world.admin().session->receipt().is_repeat);
  EXPECT_EQ(world.submit(toy), job);
  EXPECT_TRUE(world.admin().session->receipt().is_repeat);
  EXPECT_EQ(world.finish(job), toy.output());
  world.run(world.admin(), world.admin().session->remove(job));
  world.network.run_for(1s);
  EXPECT_EQ(count_of(world, 0, Kind::kChunk), 0);
}

TEST(Replicas, AYoungUploadIsSweptOnlyWithAllThreeReplicas) {
  World world;
  Request put;
  put.mutable_put_input()->set_data("never committed");
  world.run(world.admin(), world.admin().session->ask(put));
  const auto chunks_after_sweep = [&] {
    Request sweep;
    sweep.mutable_sweep_uploads();
    world.network.run_for(1s);
    world.run(world.admin(), world.admin().session->ask(sweep));
    world.network.run_for(1s);
    return count_of(world, 0, Kind::kChunk);
  };
  world.store.kill(2);
  EXPECT_EQ(chunks_after_sweep(), 1);
  world.store.start(2);
  EXPECT_EQ(chunks_after_sweep(), 0);
}

TEST(Replicas, MergingAfterARestartCostsTheSameWhateverTheHistory) {
  const auto bytes_to_merge = [](int history) {
    World world;
    for (int i = 0; i < history; ++i) world.wait(world.submit({}));
    world.network.run_for(1s);
    world.store.kill(0);
    world.store.start(0);
    const uint64_t before = world.network.bytes_delivered();
    world.network.run_for(1s);
    EXPECT_TRUE(world.store.replica(0).merged());
    return world.network.bytes_delivered() - before;
  };
  EXPECT_LT(bytes_to_merge(500), 2 * bytes_to_merge(1));
}

}  // namespace
}  // namespace lazuli::store
