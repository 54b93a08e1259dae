// Priorities, holding, and what the operator grants.
#include "unit/store/data_world.h"
#include "unit/store/toy_sweep.h"

namespace lazuli::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class Priorities : public testing::Test {
 protected:
  JobState hold(const Hash& job, bool is_held = true) {
    return ask(world, hold_of(job, is_held)).jobs(0).state();
  }
  JobState release(const Hash& job) { return hold(job, false); }
  Hash submit(const ToySweep& sweep, const std::string& user = {}) {
    Submission submission = sweep.submission();
    submission.user = user;
    return world.run(world.admin(), world.admin().session->submit(submission, ""));
  }
  static Request weight_of(const std::string& user, double weight, Duration lasting = {}) {
    Request request;
    request.mutable_set_allowance()->mutable_allowance()->set_user(user);
    request.mutable_set_allowance()->mutable_allowance()->set_weight(weight);
    request.mutable_set_allowance()->set_weight_ms(lasting / 1ms);
    return request;
  }
  void set_quota(const std::string& user, std::optional<uint64_t> bytes) {
    ask(world, quota_of(user, bytes));
  }
  size_t running_after(Duration time) {
    world.network.run_for(time);
    return world.log.running;
  }

  DataWorld world{1, 4};
};

TEST_F(Priorities, OrderAUsersQueue) {
  for (int job = 0; job < 4; ++job) world.submit({.text = "wide", .run_ms = 1200, .priority = 9});
  std::vector<Hash> jobs;
  for (const int priority : {-1, 0, 5, 0, INT_MIN})
    jobs.push_back(world.submit({.text = "wide", .run_ms = 1200, .priority = priority}));
  EXPECT_EQ(world.status(jobs[1]).progress().jobs_ahead(), world.status(jobs[2]).progress().jobs_ahead() + 1);
  world.wait(jobs.back());
  EXPECT_THAT(std::vector(world.log.order.begin() + 4, world.log.order.end()),
              ElementsAre(jobs[2], jobs[1], jobs[3], jobs[0], jobs[4]));
}

TEST_F(Priorities, LetAnUrgentSweepStartAtOnceBehindAFullQueue) {
  const Hash slow = submit({.rows = 500, .run_ms = ToySweep::kEndless});
  world.network.run_for(1min);
  const uint32_t running = world.status(slow).rows().running();
  const Hash urgent = submit({.rows = 4, .run_ms = ToySweep::kEndless, .common = {.priority = 1}});
  world.network.run_for(500ms);
  EXPECT_EQ(world.status(urgent).rows().running(), 4);
  EXPECT_EQ(world.status(slow).rows().running(), running);
}

TEST_F(Priorities, AHeldJobStopsAndGoesOnWithTheTimeThatItHadLeft) {
  const Hash job = world.submit({.text = "forever", .limit_seconds = 10});
  world.network.run_for(6s);
  EXPECT_EQ(hold(job), HELD);
  EXPECT_EQ(running_after(100ms), 0);
  world.restart_all([&](size_t replica) {
    if (replica == 0) world.store.disk(0).wipe();
  });
  EXPECT_EQ(running_after(1min), 0);
  EXPECT_EQ(world.status(job).state(), HELD);
  EXPECT_EQ(world.run(world.admin(), world.admin().session->list({.states = {HELD}})).jobs.size(), 1);
  EXPECT_EQ(world.finish(world.submit({})), Toy().output());
  release(job);
  const Time start = world.network.now();
  EXPECT_EQ(failure_kind(world.wait(job)), "time");
  EXPECT_NEAR(seconds(world.network.now() - start), 4, 0.6);
  EXPECT_EQ(hold(job), FAILED);
}

TEST_F(Priorities, HoldingAgainAndAgainNeitherSlowsNorFailsAJob) {
  const Hash job = world.submit({.run_ms = 2000});
  for (int round = 0; round < 40; ++round) {
    hold(job);
    release(job);
    ASSERT_EQ(running_after(300ms), 1) << round;
  }
  EXPECT_EQ(world.wait(job).state(), SAVED);
}

TEST_F(Priorities, ALateHoldUndoesNoRelease) {
  const Hash job = world.submit({.text = "forever"});
  Request late;
  tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
    if (request.hold().is_held()) late = request;
    return true;
  });
  hold(job);
  release(job);
  Executor executor;
  Rpc(world.network.transport(world.admin().address), executor)
      .notify(net::Peer::any_at(world.store.addresses()[0]), late);
  EXPECT_EQ(running_after(2s), 1);
  EXPECT_EQ(world.status(job).state(), RUNNING);
}

TEST_F(Priorities, AHeldJobCanBeCancelledAndGoesWithItsUser) {
  const World::User ada = world.connect(world.add_user("ada"));
  const World::User bob = world.connect(world.add_user("bob"));
  const std::array jobs{world.submit({.text = "forever"}, ada), world.submit({.text = "forever"}, ada)};
  EXPECT_THAT(exit_of([&] { world.run(bob, bob.session->ask(hold_of(jobs[0], true))); }),
              HasSubstr("there is no job"));
  for (const Hash& job : jobs) world.run(ada, ada.session->ask(hold_of(job, true)));
  EXPECT_EQ(world.cancel(jobs[0]).state(), CANCELLED);
  world.revoke("ada");
  EXPECT_EQ(world.status(jobs[1]).state(), CANCELLED);
  for (const Hash& job : jobs) world.run(world.admin(), world.admin().session->remove(job));
  EXPECT_EQ(world.count(Kind::kHold), 0);
}

TEST_F(Priorities, OfASweepAndItsRowTheLaterHoldOrReleaseCounts) {
  const ToySweep sweep{.rows = 5000, .other_run_ms = {{1, 3000}}};
  const Hash id = submit(sweep);
  for (uint32_t row = 4001; row <= 4020; ++row) hold(row_id(id, row));
  EXPECT_EQ(hold(id), HELD);
  EXPECT_EQ(running_after(100ms), 0);
  world.restore(world.back_up());
  const size_t started = world.log.starts.size();
  release(row_id(id, 3000));
  EXPECT_EQ(world.finish(row_id(id, 3000)), sweep.output(3000));
  EXPECT_EQ(running_after(10s), 0);
  EXPECT_EQ(world.log.starts.size(), started + 1);
  EXPECT_EQ(world.run(world.admin(), sweep.read(*world.admin().session, id)).back(), HELD);

  release(id);
  for (uint32_t row = 4501; row <= 4520; ++row) hold(row_id(id, row));
  world.network.run_for(1min);
  EXPECT_EQ(world.status(id).rows().saved(), 4980);
  release(id);
  EXPECT_EQ(world.wait(id).state(), SAVED);
}

TEST_F(Priorities, ASweepIsHeldOnceAllItsUnfinishedRowsAre) {
  const Hash id = submit({.rows = 3, .run_ms = ToySweep::kEndless, .other_run_ms = {{2, 1}}});
  world.wait(row_id(id, 2));
  hold(row_id(id, 1));
  EXPECT_EQ(world.status(id).state(), RUNNING);
  hold(row_id(id, 3));
  EXPECT_EQ(world.status(id).state(), HELD);
  EXPECT_EQ(world.run(world.admin(), world.admin().session->list({.states = {HELD}})).jobs.size(), 1);
  release(row_id(id, 1));
  EXPECT_EQ(world.status(id).state(), RUNNING);
}

TEST_F(Priorities, AWeightReachesEveryNodeAndRunsOut) {
  const auto expect_everywhere = [&](double weight) {
    world.network.run_for(1500ms);
    for (const auto& [index, node] : world.nodes)
      EXPECT_THAT(node->weights, ElementsAre(Pair("ada", weight)));
  };
  ask(world, weight_of("ada", 2));
  set_quota("ada", 1000);
  expect_everywhere(2);
  ask(world, weight_of("ada", 10, 1min));
  world.restore(world.back_up());
  world.start_node(4);
  expect_everywhere(10);
  world.network.run_for(1min);
  expect_everywhere(2);
  ask(world, weight_of("ada", 10, 1h));
  ask(world, weight_of("ada", 3));
  expect_everywhere(3);
  for (const double weight : {0.0, -1.0, 1e9, std::nan("")})
    EXPECT_THAT(exit_of([&] { ask(world, weight_of("ada", weight)); }), HasSubstr("a weight is from"));
  const World::User ada = world.connect(world.add_user("ada"));
  EXPECT_THAT(exit_of([&] { world.run(ada, ada.session->ask(weight_of("ada", 100))); }),
              HasSubstr("needs the cluster key"));
}

TEST_F(Priorities, AWeightGivesAUserMoreOfTheQueue) {
  for (size_t node = 4; node < 16; ++node) world.start_node(node);
  ask(world, weight_of("ada", 3));
  const ToySweep sweep{.rows = 250, .run_ms = 1000};
  const std::array ids{submit(sweep, "ada"), submit(sweep, "bob")};
  world.network.run_for(10s);
  EXPECT_NEAR(world.status(ids[0]).rows().running(), 15, 2);
  EXPECT_NEAR(world.status(ids[1]).rows().running(), 5, 1);
}

TEST_F(Priorities, AQuotaBoundsWhatAUserKeeps) {
  const World::User ada = world.connect(world.add_user("ada"));
  set_quota("ada", 3 * kChunkBytes);
  const Toy large{.text = "plain", .output_bytes = 4 * kChunkBytes};
  EXPECT_EQ(world.wait(world.submit({.output_bytes = kChunkBytes}, ada)).state(), SAVED);
  const Hash job = world.submit({.text = "other", .output_bytes = 2 * kChunkBytes + kMaxTailBytes * 2}, ada);
  const JobStatus status = world.wait(job);
  EXPECT_EQ(failure_kind(status), "quota");
  EXPECT_THAT(status.error(), HasSubstr("has a quota of 3072 KiB"));
  set_quota("ada", kChunkBytes);
  EXPECT_THAT(exit_of([&] { world.submit({}, ada); }), HasSubstr("69: ada keeps"));
  set_quota("ada", std::nullopt);
  EXPECT_EQ(world.wait(world.submit(large, ada)).state(), SAVED);
}

}  // namespace
}  // namespace lazuli::store
