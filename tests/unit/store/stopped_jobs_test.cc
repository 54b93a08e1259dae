// What a job keeps when it is stopped, and who may stop it.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

// Its one node's link is driven by hand.
class StoppedJob : public testing::Test {
 protected:
  StoppedJob() { world.root_of(job); }

  NodeLink& link() { return world.nodes.at(0)->link(); }
  void pass(Duration time) {
    world.network.transport(World::node_address(0)).wake();
    world.network.run_for(time);
  }
  void print(size_t bytes) {
    const std::string more = toy_bytes(std::to_string(printed.size()), bytes);
    printed += more;
    link().write_result(job, more);
    pass(1s);
  }
  void take_snapshot() {
    SnapshotSlot slot;
    slot.mutable_snapshot()->set_folder(bytes_of(job));
    link().commit_snapshot(job, slot, [](const std::string& refusal) { EXPECT_EQ(refusal, ""); });
    pass(1s);
  }
  void lose_node() {
    world.network.crash(World::node_address(0));
    world.network.run_for(5s);
  }
  std::string watch(const Hash& id) {
    std::string bytes;
    world.run(world.admin(),
              world.admin().session->watch(id, [&](std::string_view piece) { bytes += piece; }, {}));
    return bytes;
  }

  DataWorld world{1, 1};
  const Hash job = world.submit({"forever"});
  std::string printed;
};

TEST_F(StoppedJob, AResultThatWasBeingSavedBeatsTheCancellation) {
  print(kChunkBytes + 7);
  link().save(job, {});
  world.network.pause(World::node_address(0));
  EXPECT_EQ(world.cancel(job).state(), CANCELLED);
  world.network.resume(World::node_address(0));
  pass(5s);
  EXPECT_TRUE(world.result(job) == printed);
}

TEST_F(StoppedJob, FindsOfAnEarlierRunHideAnOpenSearchOnlyIfThatCannotBeALaterOne) {
  const auto shown_after = [&](int64_t cost, int searches_of_main, int searches_of_sparks) {
    Stats stats;
    stats.set_cpu_seconds(1);
    stats.mutable_search()->set_best_cost(cost);
    stats.mutable_search()->set_driver(SearchSoFar::MAIN);
    (*stats.mutable_more())["searches_of_main"] = searches_of_main;
    (*stats.mutable_more())["searches"] = searches_of_main + searches_of_sparks;
    link().report(job, stats, {});
    pass(5s);
    return world.status(job).stats().search().best_cost();
  };
  EXPECT_EQ(shown_after(50, 1, 0), 50);
  lose_node();
  world.start_node(0);
  world.root_of(job);
  pass(5s);
  EXPECT_EQ(shown_after(900, 1, 0), 50);
  EXPECT_EQ(shown_after(900, 0, 1), 50);  // It is in its snapshot's search.
  EXPECT_EQ(shown_after(900, 1, 1), 900);
}

TEST_F(StoppedJob, WithoutARootItKeepsTheOutputOfItsSnapshot) {
  print(kChunkBytes + 7);
  take_snapshot();
  lose_node();
  world.cancel(job);
  EXPECT_EQ(world.status(job).progress().result_bytes(), printed.size());
  EXPECT_TRUE(watch(job) == printed);
}

TEST_F(StoppedJob, AndEveryChunkThatWasStoredAfterThat) {
  print(7);
  take_snapshot();
  print(10 * kChunkBytes);
  lose_node();
  world.restart_all();
  world.cancel(job);
  EXPECT_EQ(world.status(job).progress().result_bytes(), 10 * kChunkBytes);
  EXPECT_TRUE(watch(job) == printed.substr(0, 10 * kChunkBytes));
}

TEST_F(StoppedJob, AlsoIfItsNewRootHasPrintedLess) {
  print(2 * kChunkBytes);
  lose_node();
  world.start_node(0);
  world.network.run_for(10s);
  link().write_result(job, printed.substr(0, 5));
  world.cancel(job);
  pass(5s);
  EXPECT_TRUE(watch(job) == printed);
}

TEST_F(StoppedJob, AReplicaThatHadNoRoomForItsOutputKnowsTheSize) {
  world.store.disk(0).room = SimDisk::Room::kNearlyFull;
  print(7);
  world.cancel(job);
  pass(5s);
  const World::User user = world.connect_only_to(0);
  EXPECT_EQ(world.run(user, user.session->status(job)).progress().result_bytes(), 7);
  EXPECT_EQ(world.run(user, user.session->list()).jobs.at(0).progress().result_bytes(), 7);
}

TEST_F(StoppedJob, TheSizeIsKnownAsSoonAsItHasFailed) {
  print(7);
  tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
    return !request.has_put_remains();
  });
  link().fail(job, Blame::kProgram, "no", {});
  pass({});
  EXPECT_EQ(world.wait(job).progress().result_bytes(), 7);
}

TEST_F(StoppedJob, ItsOutputAndTimelineWaitForRoom) {
  print(kChunkBytes);
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).room = SimDisk::Room::kNearlyFull;
  print(kChunkBytes + 7);
  world.cancel(job);
  pass(30s);
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).room = SimDisk::Room::kPlenty;
  pass(5s);
  lose_node();
  EXPECT_TRUE(watch(job) == printed);
  EXPECT_EQ(world.run(world.admin(), world.admin().session->trace(job)), "{}");
}

TEST_F(StoppedJob, InTheQueueItKeepsItsProcessorTimeAndItsLog) {
  Stats stats;
  stats.set_cpu_seconds(60);
  stats.set_log("a trace\n");
  link().report(job, stats, {});
  world.nodes.at(0)->give_back(job, "");
  link().leave();
  pass(1s);
  lose_node();
  EXPECT_EQ(cpu_seconds_of_all_runs(world.status(job).stats()), 60);
  world.restart_all();
  const Stats kept = world.cancel(job).stats();
  EXPECT_EQ(cpu_seconds_of_all_runs(kept), 60);
  EXPECT_EQ(kept.log(), "a trace\n");
}

TEST_F(StoppedJob, SoDoesItsNextRunThoughTheLastRanShortOfMemory) {
  Stats stats;
  stats.set_cpu_seconds(60);
  stats.set_log("a trace\n");
  link().abandon_crowded(job, stats, {});
  world.nodes.at(0)->give_back(job, "");
  pass(5s);
  ASSERT_EQ(world.log.starts[job], 2);
  const Stats kept = world.cancel(job).stats();
  EXPECT_GT(cpu_seconds_of_all_runs(kept), 60);
  EXPECT_EQ(kept.log(), "a trace\n");
}

TEST_F(StoppedJob, ARootThatDiesBeforeItHasChosenASnapshotIsNoRestart) {
  take_snapshot();
  lose_node();
  tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
    return !request.has_report();
  });
  world.start_node(0);
  ASSERT_TRUE(
      world.network.run_until([&] { return world.log.starts[job] == 2; }, world.network.now() + 1min));
  world.network.run_for(20ms);
  lose_node();
  const Stats stats = world.cancel(job).stats();
  EXPECT_EQ(stats.restarts(), 0);
  EXPECT_EQ(counter(stats, "rollbacks"), 1);
}

TEST_F(StoppedJob, AResumeThatIsRefusedCopiesNothing) {
  print(2 * kChunkBytes);
  take_snapshot();
  world.cancel(job);
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).plenty_bytes = kReserveBytes + kChunkBytes;
  pass(1s);
  EXPECT_THAT(exit_of([&] { world.run(world.admin(), world.admin().session->resume(job, {}, "")); }),
              testing::HasSubstr("disks are full"));
  EXPECT_EQ(world.count(Kind::kChunk), 2);
}

TEST_F(StoppedJob, OneThatIsCutShortLeavesNothingButAJobThatInherits) {
  print(2 * kChunkBytes);
  take_snapshot();
  world.cancel(job);
  for (size_t writes = 0;; writes += 2) {
    const World::User user = world.connect();
    const bool is_cut_short = world.cut_short(user, user.session->resume(job, {}, ""), writes);
    for (const JobStatus& status : world.jobs()) {
      const Hash heir = Hash::from_bytes(status.id());
      if (heir == job) continue;
      Request request;
      request.mutable_snapshot()->set_job(status.id());
      request.mutable_snapshot()->set_list(true);
      EXPECT_EQ(ask(world, request).data_size(), 1) << writes;
      world.cancel(heir);
      EXPECT_TRUE(watch(heir) == printed) << writes;
      world.run(world.admin(), world.admin().session->remove(heir));
    }
    ASSERT_EQ(world.count(Kind::kChunk), 2) << writes;
    if (!is_cut_short) break;
  }
}

TEST_F(StoppedJob, ItsSnapshotIsNotDeniedWhileTheOnlyReplicaThatHasItIsAway) {
  take_snapshot();
  world.cancel(job);
  world.restart_all([&](size_t replica) {
    if (replica == 0) return;
    world.store.disk(replica).table().erase(prefix_of(Kind::kSnapshot));
    world.store.disk(replica).room = SimDisk::Room::kNearlyFull;
  });
  world.store.kill(0);
  EXPECT_THAT(exit_of([&] { world.run(world.admin(), world.admin().session->resume(job, {}, "")); }),
              testing::StartsWith("69: "));
}

TEST_F(StoppedJob, OutputThatTheStoreHasLostIsNeitherSavedNorGoneBackTo) {
  print(2 * kChunkBytes);
  take_snapshot();
  world.lose_all(Kind::kChunk);
  link().save(job, {});
  world.nodes.at(0)->give_back(job, "");
  pass(10s);
  EXPECT_EQ(world.status(job).state(), RUNNING);
  EXPECT_EQ(world.log.starts[job], 2);
  Request request;
  request.mutable_snapshot()->set_job(bytes_of(job));
  request.mutable_snapshot()->set_list(true);
  EXPECT_EQ(ask(world, request).data_size(), 0);
}

TEST_F(StoppedJob, ARootWhoseJobHasBeenLostIsStopped) {
  world.restart_all([&](size_t replica) { world.store.disk(replica).wipe(); });
  EXPECT_EQ(world.nodes.at(0)->roots(), 0);
}

void cut_off(World& world, size_t node) {
  for (const net::Address& replica : world.store.addresses())
    world.network.cut(World::node_address(node), replica);
}

TEST_F(StoppedJob, ARootThatHasBeenReplacedCannotFailIt) {
  cut_off(world, 0);
  link().fail(job, Blame::kCluster, "out of memory", {});
  world.start_node(1);
  pass(30s);
  world.network.heal();
  pass(30s);
  EXPECT_EQ(world.status(job).state(), RUNNING);
  EXPECT_EQ(world.status(job).root(), "1");
}

TEST(CutOffRoot, ItsOutageDoesNotCountAgainstTheTimeLimit) {
  World world(1, 1);
  const Hash job = world.submit({.text = "forever", .limit_seconds = 25});
  cut_off(world, world.root_of(job));
  world.network.run_for(1min);
  world.network.heal();
  world.network.run_for(10s);
  EXPECT_EQ(world.status(job).state(), RUNNING);
  world.network.run_for(30s);
  EXPECT_THAT(world.status(job).error(), testing::HasSubstr("out of time"));
}

}  // namespace
}  // namespace lazuli::store
