// Saved results that have lost chunks: see Note [Taking back].
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

TEST(LostResults, OneThatWasSavedWhileTheBackupsRanIsMadeAgain) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    DataWorld world(seed, 2);
    const Toy toy{.output_bytes = kChunkBytes, .run_ms = 500};
    const Hash job = world.submit(toy);
    world.wait(job);
    for (int starts = 2; starts <= 3; ++starts) {
      world.lose_all(Kind::kChunk);
      EXPECT_FALSE(is_finished(world.status(job).state()));
      EXPECT_FALSE(is_finished(world.jobs().at(0).state()));
      EXPECT_TRUE(world.finish(job) == toy.output());
      EXPECT_EQ(world.log.starts[job], starts);
    }
  }
}

TEST(LostResults, AJobThatFailedForWantOfItsInputOrProgramRunsOnceARepeatHasBroughtThat) {
  for (const Kind kind : {Kind::kChunk, Kind::kProgram}) {
    DataWorld world(1, 0);
    const Toy toy{
        .text = "input" + std::string(kMaxTailBytes, ' '), .input = toy_bytes("in", kChunkBytes), .key = "k"};
    const Hash job = world.submit(toy);
    world.lose_all(kind);
    world.start_node(0);
    ASSERT_EQ(world.wait(job).state(), FAILED);
    EXPECT_EQ(world.submit(toy), job);
    ASSERT_EQ(world.wait(job).state(), SAVED);
    EXPECT_TRUE(world.result(job) == toy.output());
  }
}

TEST(LostResults, TheNewRunHasTheWholeTimeLimit) {
  DataWorld world(1, 1);
  const Hash job = world.submit({.output_bytes = kChunkBytes, .run_ms = 20'000, .limit_seconds = 25});
  ASSERT_EQ(world.wait(job).state(), SAVED);
  world.lose_all(Kind::kChunk);
  const JobStatus again = world.wait(job);
  EXPECT_EQ(again.state(), SAVED);
  EXPECT_NEAR(cpu_seconds_of_all_runs(again.stats()), 40, 1);
}

TEST(LostResults, TheNewRunKeepsItsSnapshotsUntilItEnds) {
  DataWorld world(1, 1);
  const Hash job = world.submit({.output_bytes = kChunkBytes, .run_ms = 20'000});
  Request list;
  list.mutable_snapshot()->set_job(bytes_of(job));
  list.mutable_snapshot()->set_list(true);
  for (int run = 0; run < 3; ++run) {
    world.root_of(job);
    world.network.run_for(1s);
    world.commit_snapshot(job);
    world.network.run_for(10s);
    EXPECT_EQ(ask(world, list).data_size(), 1) << run;
    world.wait(job);
    world.network.run_for(10s);
    EXPECT_EQ(ask(world, list).data_size(), 0) << run;
    world.lose_all(Kind::kChunk);
  }
}

TEST(LostResults, ItOutlastsRestartsAndAnOldDiskAndCanBeCancelled) {
  DataWorld world(1, 1);
  const Hash job = world.submit({.output_bytes = kChunkBytes, .run_ms = 20'000});
  world.wait(job);
  world.lose_all(Kind::kChunk);
  const MemoryTable old = world.store.disk(0).table();
  world.root_of(job);
  world.restart_all([&](size_t replica) {
    if (replica == 0) world.store.disk(0).table() = old;
  });
  EXPECT_EQ(world.status(job).state(), RUNNING);
  EXPECT_EQ(world.nodes[0]->roots(), 1);
  EXPECT_EQ(world.cancel(job).state(), CANCELLED);
  world.run(world.admin(), world.admin().session->remove(job));
  EXPECT_EQ(world.count(Kind::kOutcome), 0);
}

TEST(LostResults, OneIsTakenBackOnlyOnceItsStoredDataIsWhole) {
  DataWorld world(1, 1);
  const std::string table = toy_bytes("table", kChunkBytes);
  const Hash folder = Hash::from_bytes(world.put("t", table).folder());
  Submission submission = Toy{.output_bytes = kChunkBytes, .run_ms = 500}.submission();
  submission.data["t"] = 0;
  const Hash job = world.run(world.admin(), world.admin().session->submit(submission, ""));
  world.wait(job);
  world.restart_all([&](size_t replica) {
    world.store.disk(replica).table().erase(key_of(Kind::kChunk, job));
    world.store.disk(replica).table().erase(key_of(Kind::kChunk, folder, Hash::of(table).view()));
  });
  EXPECT_EQ(world.status(job).state(), SAVED);
  world.put("t", table);
  EXPECT_FALSE(is_finished(world.status(job).state()));
}

TEST(LostResults, NoneIsTakenBackWhileAReplicaThatIsAwayMayHaveItsChunks) {
  DataWorld world(1, 1);
  const Toy toy{.output_bytes = kChunkBytes};
  const Hash job = world.submit(toy);
  world.wait(job);
  world.network.run_for(1s);
  world.network.isolate(world.store.addresses()[2]);
  world.restart_all([&](size_t replica) {
    if (replica != 2) world.store.disk(replica).table().erase(prefix_of(Kind::kChunk));
  });
  EXPECT_EQ(world.wait(job).state(), SAVED);
  world.network.heal();
  world.network.run_for(5s);
  EXPECT_TRUE(world.finish(job) == toy.output());
  EXPECT_EQ(world.log.starts[job], 1);
}

}  // namespace
}  // namespace lazuli::store
