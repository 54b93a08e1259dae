// What a replica may decide when it is behind, or alone has a write: see Note [Final steps].
#include "simulation/known_bug.h"
#include "unit/store/data_world.h"
#include "unit/store/toy_sweep.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;

class FinalSteps : public testing::Test {
 protected:
  // Replica 0 misses its peers' writes of that kind, and merges only when a request makes it.
  void leave_behind(char kind) {
    tap_requests(world,
                 [this, kind](const net::Address& to, const net::Message& message, const Request& request) {
                   const net::Address& behind = world.store.addresses()[0];
                   return message.from.address == behind ? !is_usual_merge(request)
                                                         : to != behind || !writes(request, kind);
                 });
  }
  void cut_from_peers() {
    for (const size_t peer : {1, 2})
      world.network.cut(world.store.addresses()[0], world.store.addresses()[peer]);
  }
  Hash submit(const ToySweep& sweep, const World::User& user) {
    return world.run(user, user.session->submit(sweep.submission(), user.name));
  }
  JobStatus wait(const Hash& job) { return world.run(ahead, ahead.session->wait(job, {})); }
  Hash fail_a_sweep_unseen() {
    leave_behind('O');
    const Hash sweep = submit({.rows = 3, .run_ms = 100, .failing = {2}}, ada_ahead);
    EXPECT_EQ(wait(sweep).state(), FAILED);
    EXPECT_FALSE(world.store.disk(0).table().summary(key_of(Kind::kOutcome, row_id(sweep, 2))));
    return sweep;
  }
  void expect_failed_for_its_row(const Hash& sweep) {
    world.network.run_for(1s);
    const JobStatus status = world.status(sweep);
    EXPECT_EQ(status.state(), FAILED);
    EXPECT_EQ(status.error(), "1 of its 3 rows failed");
  }
  static Record cancellation(const Hash& job) {
    Outcome outcome;
    outcome.set_kind(Outcome::CANCELLED);
    outcome.set_error("too late");
    return outcome_record(job, 0, outcome);
  }

  DataWorld world;
  const net::Identity ada = world.add_user("ada");
  const World::User ahead = world.connect_only_to(1);
  const World::User behind = world.connect_only_to(0);
  const World::User ada_ahead = world.connect_only_to(1, ada);
  const World::User ada_behind = world.connect_only_to(0, ada);
};

TEST_F(FinalSteps, CancellingLeavesAFailedSweepAsItIs) {
  const Hash sweep = fail_a_sweep_unseen();
  EXPECT_EQ(world.run(behind, behind.session->cancel(sweep)).state(), FAILED);
  expect_failed_for_its_row(sweep);
  EXPECT_EQ(world.count(Kind::kOutcome), 3);
}

TEST_F(FinalSteps, SoDoesRevokingItsUser) {
  const Hash sweep = fail_a_sweep_unseen();
  Request request;
  request.mutable_revoke_user()->set_name("ada");
  world.run(ahead, ahead.session->ask(request));
  expect_failed_for_its_row(sweep);
  EXPECT_EQ(world.count(Kind::kOutcome), 3);
}

TEST_F(FinalSteps, SoDoesACancellationThatIsStoredLate) {
  const Hash sweep = submit({.rows = 3, .failing = {2}}, ada_ahead);
  wait(sweep);
  plant(world, cancellation(sweep));
  expect_failed_for_its_row(sweep);
}

TEST_F(FinalSteps, AlsoIfOneOfItsRowsWasCancelledAlone) {
  const Hash sweep = submit({.rows = 3, .run_ms = 1000, .failing = {2}}, ahead);
  ASSERT_EQ(world.cancel(row_id(sweep, 3)).state(), CANCELLED);
  ASSERT_EQ(wait(sweep).state(), FAILED);
  plant(world, cancellation(sweep));
  expect_failed_for_its_row(sweep);
}

TEST_F(FinalSteps, ACancellationThatEndsARowCountsThoughOthersHaveFailedOrWereCancelledAlone) {
  const Hash sweep = submit({.rows = 3, .run_ms = ToySweep::kEndless}, ahead);
  world.root_of(row_id(sweep, 1));
  Outcome failure;
  failure.set_kind(Outcome::PROGRAM_FAILURE);
  plant(world, outcome_record(row_id(sweep, 2), 0, failure));
  world.cancel(row_id(sweep, 3));
  EXPECT_EQ(world.cancel(sweep).state(), CANCELLED);
  world.network.run_for(5s);
  EXPECT_EQ(world.status(sweep).state(), CANCELLED);
}

TEST_F(FinalSteps, ASavedSweepIsNeverListedAsRunning) {
  world.store.disk(0).room = SimDisk::Room::kLast;
  const net::Address third = world.store.addresses()[2];
  tap_requests(world, [&](const net::Address&, const net::Message& message, const Request& request) {
    return message.from.address != third || !request.has_merge();
  });
  const Hash sweep = submit({.rows = 3}, ahead);
  ASSERT_EQ(wait(sweep).state(), SAVED);
  world.store.kill(2);
  const JobList list = world.run(ahead, ahead.session->list());
  EXPECT_TRUE(!list.complete || list.jobs.size() == 1);
  for (const JobStatus& job : list.jobs) EXPECT_EQ(job.state(), SAVED);
}

TEST_F(FinalSteps, ASweepWhoseLastRowOnlyOneDiskHadRoomForIsListedAsRunningAndCanBeCancelled) {
  const Hash sweep = submit({.rows = 1, .run_ms = ToySweep::kEndless}, behind);
  world.network.run_for(1s);
  for (const size_t replica : {1, 2}) world.store.disk(replica).room = SimDisk::Room::kLast;
  Outcome outcome;
  outcome.set_kind(Outcome::SAVED);
  plant(world, outcome_record(row_id(sweep, 1), 0, outcome));
  const JobList list = world.run(behind, behind.session->list());
  EXPECT_TRUE(list.complete);
  EXPECT_EQ(list.jobs.at(0).state(), RUNNING);
  exit_of([&] { world.cancel(sweep); });
  EXPECT_TRUE(world.store.disk(1).table().summary(key_of(Kind::kOutcome, sweep)));
}

TEST_F(FinalSteps, AResultThatComesAfterAFailureDoesNotReplaceIt) {
  const Hash job = world.submit({.text = "forever"});
  const size_t root = world.root_of(job);
  world.nodes[root]->link().save(job, {});
  world.network.pause(World::node_address(root));
  Outcome failure;
  failure.set_kind(Outcome::CLUSTER_FAILURE);
  plant(world, outcome_record(job, 0, failure));
  ASSERT_EQ(world.status(job).state(), FAILED);
  world.network.resume(World::node_address(root));
  world.network.run_for(5s);
  EXPECT_EQ(world.status(job).state(), FAILED);
}

// One root's outcome is held up on its way, the next root ends the job in the other way, and the first
// arrives.
TEST_F(FinalSteps, NorDoesOneThatWasAlreadyOnItsWayToTheDisks) {
  const auto end = [&](const Hash& job, size_t root, Outcome::Kind kind) {
    NodeLink& link = world.nodes[root]->link();
    kind == Outcome::SAVED ? link.save(job, {}) : link.fail(job, Blame::kCluster, "out of time", {});
    world.network.run_for(1s);
  };
  for (const Outcome::Kind first : {Outcome::SAVED, Outcome::CLUSTER_FAILURE}) {
    const Hash job = world.submit({.text = "forever", .run_ms = ToySweep::kEndless + first});
    const size_t root = world.root_of(job);
    std::optional<Record> late;
    tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
      if (writes(request, 'O')) late = request.write().records(0);
      return !writes(request, 'O');
    });
    end(job, root, first);
    world.network.crash(World::node_address(root));
    world.network.run_for(30s);
    world.network.set_tap(nullptr);
    ASSERT_EQ(world.status(job).state(), RUNNING);
    end(job, world.root_of(job), first == Outcome::SAVED ? Outcome::CLUSTER_FAILURE : Outcome::SAVED);
    const JobState shown = wait(job).state();
    plant(world, late.value());
    EXPECT_EQ(world.status(job).state(), shown);
    EXPECT_EQ(shown, state_of(first));
  }
}

// Rows make no claims, so that saving a batch takes one write.
TEST_F(FinalSteps, NorDoesARows) {
  const Hash row = row_id(submit({.rows = 1, .run_ms = ToySweep::kEndless}, ahead), 1);
  Outcome outcome;
  outcome.set_kind(Outcome::CLUSTER_FAILURE);
  plant(world, outcome_record(row, 0, outcome));
  ASSERT_EQ(world.status(row).state(), FAILED);
  outcome.set_kind(Outcome::SAVED);
  plant(world, outcome_record(row, 0, outcome));
  KNOWN_BUG(EXPECT_EQ(world.status(row).state(), FAILED), "FAILED");
}

TEST_F(FinalSteps, AQuotaThatWasLiftedFailsAndRefusesNothing) {
  const Toy large{.output_bytes = 2 * kChunkBytes};
  for (const uint64_t quota_bytes : {100'000, 1}) {
    world.network.set_tap(nullptr);
    world.set_quota(ahead, "ada", quota_bytes);
    world.network.run_for(30s);
    leave_behind('G');
    world.set_quota(ahead, "ada", std::nullopt);
    EXPECT_EQ(wait(world.submit(large, ada_behind)).error(), "");
  }
}

TEST_F(FinalSteps, NorDoesRoomThatWasFreed) {
  world.set_quota(ahead, "ada", 5 * kChunkBytes);
  const Hash old = world.submit({.output_bytes = 4 * kChunkBytes}, ada_ahead);
  wait(old);
  world.network.run_for(1s);
  leave_behind('D');
  world.run(ada_ahead, ada_ahead.session->remove(old));
  EXPECT_EQ(
      wait(submit({.rows = 3, .common = {.text = std::string(2 * kChunkBytes, ' ')}}, ada_behind)).error(),
      "");
}

TEST_F(FinalSteps, AReplicaThatMissedAReleaseStopsNothing) {
  const Hash job = world.submit({.run_ms = 5000}, ahead);
  ask(world, hold_of(job, true));
  world.network.run_for(1s);
  cut_from_peers();
  const int starts = world.log.starts[job];
  world.run(ahead, ahead.session->ask(hold_of(job, false)));
  world.network.run_for(15s);
  EXPECT_EQ(world.run(ahead, ahead.session->status(job)).state(), SAVED);
  EXPECT_EQ(world.log.starts[job], starts + 1);
}

TEST_F(FinalSteps, NorDoesOneThatAloneHasACancellation) {
  const Hash job = world.submit({.run_ms = 10'000}, ahead);
  world.root_of(job);
  cut_from_peers();
  plant(world, cancellation(job));
  ASSERT_TRUE(world.store.disk(0).table().summary(key_of(Kind::kOutcome, job)));
  world.network.run_for(15s);
  EXPECT_EQ(world.run(ahead, ahead.session->status(job)).state(), SAVED);
  EXPECT_EQ(world.log.starts[job], 1);
}

TEST_F(FinalSteps, ARowThatWasReleasedIsNotShownAsHeld) {
  const ToySweep toy{.rows = 2, .run_ms = ToySweep::kEndless};
  const Hash sweep = submit(toy, ahead);
  ask(world, hold_of(row_id(sweep, 2), true));
  world.network.run_for(1s);
  leave_behind('Y');
  world.run(ahead, ahead.session->ask(hold_of(row_id(sweep, 2), false)));
  EXPECT_NE(world.run(behind, toy.read(*behind.session, sweep)).at(1), HELD);
}

TEST_F(FinalSteps, AReplicaThatCannotReachTheNodesHoldsUpOnlyTheFirstJobsThatItAcknowledges) {
  for (const auto& [index, node] : world.nodes)
    world.network.cut(world.store.addresses()[0], World::node_address(index));
  world.network.run_for(5s);
  const Time start = world.network.now();
  EXPECT_EQ(wait(submit({.rows = 200}, behind)).state(), SAVED);
  for (int job = 0; job < 10; ++job) wait(world.submit({}, behind));
  EXPECT_LT(world.network.now() - start, 5s);
  for (const auto& [job, starts] : world.log.starts) EXPECT_EQ(starts, 1);
}

TEST(Refusals, AnUploadDoesNotDelayOneForWantOfAMajority) {
  World world;
  const Toy toy{.text = "input", .input = toy_bytes("input", 100'000)};
  world.wait(world.submit(toy));
  world.network.run_for(1s);
  for (size_t spared = 0; spared < kReplicas; ++spared) {
    world.wait(world.submit(toy));
    for (const size_t step : {1, 2}) world.store.kill((spared + step) % kReplicas);
    const Time start = world.network.now();
    EXPECT_THAT(exit_of([&] { world.submit(toy); }), HasSubstr("69: "));
    EXPECT_LT(world.network.now() - start, 6s);
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
    world.network.run_for(2s);
  }
}

}  // namespace
}  // namespace lazuli::store
