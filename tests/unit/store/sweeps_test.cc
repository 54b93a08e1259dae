// See Note [Rows] and Note [Batches].
#include "store/rows.h"
#include "unit/store/data_world.h"
#include "unit/store/toy_sweep.h"

namespace lazuli::store {
namespace {

using testing::Each;
using testing::HasSubstr;

class Sweeps : public testing::Test {
 protected:
  Hash submit(const World::User& user) {
    return world.run(user, user.session->submit(sweep.submission(), user.name));
  }
  Hash submit() { return submit(world.admin()); }
  std::vector<JobState> states(const Hash& id) {
    return world.run(world.admin(), sweep.read(*world.admin().session, id));
  }
  void run_until_saved(const Hash& id, uint32_t rows) {
    for (const Time end = world.network.now() + 5min; world.status(id).rows().saved() < rows;) {
      ASSERT_LT(world.network.now(), end);
      world.network.run_for(100ms);
    }
  }
  int starts() const {
    int sum = 0;
    for (const auto& [job, count] : world.log.starts) sum += count;
    return sum;
  }
  size_t roots() const {
    size_t sum = 0;
    for (const auto& [index, node] : world.nodes) sum += node->roots();
    return sum;
  }

  ToySweep sweep;
  DataWorld world;
};

TEST_F(Sweeps, RunEachRowOnceWithFewRequests) {
  sweep = {.rows = 10'000, .failing = {5, 4000}, .with_chunks = {7, 5000}};
  size_t requests = 0;
  tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
    requests += request.has_save() || request.has_save_rows() || request.has_get_input() ? 1 : 0;
    return true;
  });
  const Hash id = submit();
  const JobStatus status = world.wait(id);
  EXPECT_EQ(status.state(), FAILED);
  EXPECT_EQ(status.rows().saved(), 9998);
  EXPECT_EQ(status.rows().failed(), 2);
  EXPECT_EQ(std::ranges::count(states(id), SAVED), 9998);
  EXPECT_EQ(starts(), 10'000);
  EXPECT_LT(requests, 300);
  EXPECT_EQ(world.result(row_id(id, 5000)), sweep.output(5000));
  EXPECT_EQ(world.status(row_id(id, 4000)).error(), "divide by zero");
  EXPECT_THAT(exit_of([&] { world.status(row_id(id, 10'001)); }), HasSubstr("there is no job"));
  EXPECT_THAT(exit_of([&] { world.result(id); }), HasSubstr("2 of its 10000 rows failed"));
  EXPECT_EQ(world.jobs().size(), 1);
  EXPECT_EQ(world.count(Kind::kJob), 1);
}

TEST_F(Sweeps, HaveIdsThatDependOnTheirRows) {
  sweep = {.rows = 3, .common = {.key = "same"}};
  const Hash id = submit();
  EXPECT_EQ(submit(), id);
  sweep.rows = 4;
  EXPECT_NE(submit(), id);
  EXPECT_EQ(world.jobs().size(), 2);
}

TEST_F(Sweeps, GoOnPastRowsThatNeverEnd) {
  sweep.rows = 3000;
  for (const uint32_t row : {1, 2, 3, 4, 700, 701, 1500, 2999}) sweep.other_run_ms[row] = ToySweep::kEndless;
  const Hash id = submit();
  run_until_saved(id, 2992);
  world.network.run_for(3min);
  EXPECT_EQ(world.status(id).rows().running(), 8);
  EXPECT_EQ(starts(), 3000);
  EXPECT_EQ(world.cancel(row_id(id, 1500)).state(), CANCELLED);
  EXPECT_EQ(world.status(id).state(), RUNNING);
  const JobStatus status = world.cancel(id);
  EXPECT_EQ(status.state(), CANCELLED);
  EXPECT_EQ(status.rows().cancelled(), 8);
  world.network.run_for(1s);
  EXPECT_EQ(roots(), 0);
  EXPECT_GT(world.status(row_id(id, 700)).stats().cpu_seconds(), 1);
}

TEST_F(Sweeps, GiveEveryRowATurnHoweverManyNeverEnd) {
  constexpr uint32_t kEndless = 36;
  sweep.rows = kEndless + 1;
  for (uint32_t row = 1; row <= kEndless; ++row) sweep.other_run_ms[row] = ToySweep::kEndless;
  const Hash id = submit();
  world.network.run_for(3min);
  run_until_saved(id, 1);
  EXPECT_LE(world.log.most_running, 5 * world.nodes.size());
}

TEST_F(Sweeps, EndThoughAllTheirRowsOutlastTheirFirstTurns) {
  sweep = {.rows = 24, .run_ms = 20'000};
  const Hash id = submit();
  world.network.run_for(24 * 20s / world.nodes.size() * 5 / 4);
  EXPECT_EQ(world.status(id).state(), SAVED);
}

TEST_F(Sweeps, CountNoEndedTurnAgainstARowsCpuLimit) {
  sweep = {.rows = 24, .run_ms = 20'000, .common = {.limit_cpu_seconds = 20.3}};
  const Hash id = submit();
  world.network.run_for(4min);
  const JobStatus status = world.status(id);
  EXPECT_EQ(status.rows().saved(), 24);
  EXPECT_GT(starts(), 24);
  EXPECT_GT(cpu_seconds_of_all_runs(status.stats()), 24 * 20 + 1);
}

TEST_F(Sweeps, CountNoEndedTurnAgainstARowsTimeLimit) {
  sweep = {.rows = 24, .run_ms = 20'000, .common = {.limit_seconds = 20.5}};
  const Hash id = submit();
  world.network.run_for(4min);
  EXPECT_EQ(world.status(id).rows().saved(), 24);
  EXPECT_GT(starts(), 24);
}

TEST_F(Sweeps, FailEndlessRowsAtTheirLimitThoughTheyTakeTurns) {
  sweep = {.rows = 24, .run_ms = ToySweep::kEndless, .common = {.limit_cpu_seconds = 30}};
  const Hash id = submit();
  world.network.run_for(8min);
  EXPECT_EQ(world.status(id).rows().failed(), 24);
  EXPECT_GT(starts(), 24);
}

TEST_F(Sweeps, ApplyLimitsToEachRow) {
  sweep.common.limit_seconds = 0.3;
  sweep.other_run_ms = {{2, ToySweep::kEndless}, {600, ToySweep::kEndless}};
  const Hash id = submit();
  EXPECT_EQ(world.wait(id).rows().saved(), 998);
  EXPECT_EQ(failure_kind(world.status(row_id(id, 600))), "time");
}

TEST_F(Sweeps, LetAQuickJobOfTheirUserPass) {
  sweep.rows = 100'000;
  const Hash id = submit();
  run_until_saved(id, 1000);
  const Time start = world.network.now();
  world.finish(world.submit({}));
  EXPECT_LT(world.network.now() - start, 1s);
}

TEST_F(Sweeps, StopWhenTheyAreCancelled) {
  sweep.rows = 100'000;
  const Hash id = submit();
  run_until_saved(id, 1000);
  EXPECT_THAT(exit_of([&] { world.run(world.admin(), world.admin().session->remove(id)); }),
              HasSubstr("cancel it first"));
  EXPECT_EQ(world.cancel(id).state(), CANCELLED);
  world.network.run_for(100ms);
  EXPECT_EQ(roots(), 0);
  const int before = starts();
  world.restart_all();
  EXPECT_EQ(starts(), before);
  EXPECT_EQ(states(id).back(), CANCELLED);
  EXPECT_EQ(world.status(row_id(id, 100'000)).state(), CANCELLED);
}

TEST_F(Sweeps, NeverRunARowThatWasCancelledInTheQueue) {
  sweep.rows = 5000;
  const Hash id = submit();
  world.cancel(row_id(id, 4000));
  EXPECT_EQ(world.wait(id).state(), CANCELLED);
  EXPECT_EQ(starts(), 4999);
}

TEST_F(Sweeps, AreCancelledWithTheirUser) {
  sweep.rows = 100'000;
  const Hash id = submit(world.connect(world.add_user("ada")));
  run_until_saved(id, 1000);
  world.revoke("ada");
  EXPECT_EQ(world.status(id).state(), CANCELLED);
  EXPECT_THAT(world.status(row_id(id, 99'999)).error(), HasSubstr("revoked"));
  world.network.run_for(100ms);
  EXPECT_EQ(roots(), 0);
}

TEST_F(Sweeps, AreHiddenFromOtherUsers) {
  const Hash id = submit(world.connect(world.add_user("ada")));
  world.wait(id);
  const World::User bob = world.connect(world.add_user("bob"));
  EXPECT_THAT(exit_of([&] { world.run(bob, sweep.read(*bob.session, id)); }), HasSubstr("there is no job"));
  EXPECT_THAT(exit_of([&] { world.run(bob, bob.session->status(row_id(id, 1))); }),
              HasSubstr("there is no job"));
  EXPECT_THAT(exit_of([&] { world.run(bob, bob.session->cancel(row_id(id, 1))); }),
              HasSubstr("there is no job"));
}

TEST_F(Sweeps, LeaveOnlyTombstonesAndTheirTimeWhenTheyAreDeleted) {
  sweep.with_chunks = {1, 900};
  const Hash id = submit();
  const double cpu_seconds = world.wait(id).stats().cpu_seconds();
  EXPECT_GT(cpu_seconds, 1);
  const MemoryTable old = world.store.disk(0).table();
  EXPECT_THAT(exit_of([&] { world.run(world.admin(), world.admin().session->remove(row_id(id, 1))); }),
              HasSubstr("with the rest"));
  world.run(world.admin(), world.admin().session->remove(id));
  // The erasing is cut short, and one disk goes back.
  world.restart_all([&](size_t replica) {
    if (replica == 0) world.store.disk(0).table() = old;
  });
  for (const Kind kind : kBuriedKinds) EXPECT_EQ(world.count(kind), 0) << static_cast<char>(kind);
  EXPECT_THAT(exit_of([&] { world.status(row_id(id, 1)); }), HasSubstr("has been deleted"));
  EXPECT_EQ(starts(), 1000);
  Request request;
  request.mutable_get_usage()->set_jobs(GetUsage::ALL);
  const Usage::Account account = ask(world, request).usage().users().at("operator");
  EXPECT_EQ(account.jobs(), 1);
  EXPECT_NEAR(account.cpu_seconds(), cpu_seconds, 0.01);
}

TEST_F(Sweeps, OutliveNodesAndTheirCoordinator) {
  sweep.rows = 20'000;
  const Hash id = submit();
  for (size_t turn = 0; turn < kReplicas; ++turn) {
    run_until_saved(id, 2000 + 5000 * turn);
    world.network.crash(World::node_address(turn));
    world.start_node(turn);
    world.store.kill(turn);
    world.store.disk(turn).wipe();
    run_until_saved(id, 4000 + 5000 * turn);
    world.store.start(turn);
    world.network.run_until([&] { return world.store.replica(turn).merged(); }, world.network.now() + 1min);
  }
  EXPECT_EQ(world.wait(id).state(), SAVED);
  EXPECT_THAT(states(id), Each(SAVED));
  EXPECT_LT(starts(), 23'000);
}

TEST_F(Sweeps, GoOnFromABackup) {
  sweep.rows = 5000;
  const Hash id = submit();
  run_until_saved(id, 2000);
  const MemoryTable backup = world.back_up();
  world.wait(id);
  world.restore(backup);
  EXPECT_EQ(world.wait(id).state(), SAVED);
  EXPECT_THAT(states(id), Each(SAVED));
  EXPECT_EQ(world.log.starts[row_id(id, 1)], 1);
  EXPECT_EQ(world.log.starts[row_id(id, 5000)], 2);
}

TEST_F(Sweeps, MakeALostResultAgain) {
  sweep.with_chunks = {500};
  const Hash id = submit();
  world.wait(id);
  world.restart_all([&](size_t replica) {
    world.store.disk(replica).table().erase(key_of(Kind::kChunk, row_id(id, 500)));
  });
  EXPECT_NE(states(id).at(499), SAVED);
  EXPECT_EQ(world.wait(id).state(), SAVED);
  EXPECT_THAT(states(id), Each(SAVED));
  EXPECT_EQ(starts(), 1001);
}

TEST_F(Sweeps, WaitWhileTwoDisksAreNearlyFullAndCanThenBeDeleted) {
  sweep.rows = 10'000;
  const Hash id = submit();
  run_until_saved(id, 1000);
  for (const size_t replica : {0, 1}) world.store.disk(replica).room = SimDisk::Room::kNearlyFull;
  world.network.run_for(2s);
  const uint32_t saved = world.status(id).rows().saved();
  world.network.run_for(20s);
  EXPECT_EQ(world.status(id).rows().saved(), saved);
  world.store.disk(0).room = SimDisk::Room::kPlenty;
  run_until_saved(id, saved + 1000);
  for (const size_t replica : {0, 1, 2}) world.store.disk(replica).room = SimDisk::Room::kLast;
  exit_of([&] { world.cancel(id); });
  world.run(world.admin(), world.admin().session->remove(id));
  EXPECT_EQ(world.count(Kind::kOutcome), 0);
  EXPECT_EQ(roots(), 0);
}

TEST_F(Sweeps, FailAsAWholeOnceTheirUserHasNoRoom) {
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).plenty_bytes = kReserveBytes + (2 << 20);
  sweep = {.rows = 20'000, .common = {.text = std::string(10'000, ' ')}};
  const Hash id = submit(world.connect(world.add_user("ada")));
  const JobStatus status = world.wait(id);
  EXPECT_EQ(failure_kind(status), "quota");
  EXPECT_LT(status.rows().saved(), 8000);
  EXPECT_EQ(failure_kind(world.status(row_id(id, 20'000))), "quota");
  EXPECT_EQ(states(id).front(), SAVED);
}

TEST(Rows, AreRefusedIfTheirListIsMalformed) {
  Rows good;
  cut_into_pages(ToySweep{.rows = 20'000}.submission().rows, good);
  EXPECT_GT(good.pages_size(), 2);
  check_shape(good);
  for (const auto spoil : std::initializer_list<void (*)(Rows&)>{
           [](Rows& rows) { rows.Clear(); }, [](Rows& rows) { rows.add_pages(rows.pages(0)); },
           [](Rows& rows) { rows.set_pages(0, "short"); }, [](Rows& rows) { rows.set_last_rows(0, 0); },
           [](Rows& rows) { rows.set_last_rows(1, 1); },
           [](Rows& rows) { rows.set_last_rows(rows.last_rows_size() - 1, kMaxRows + 1); }}) {
    Rows bad = good;
    spoil(bad);
    EXPECT_THROW(check_shape(bad), StoreError);
  }
}

}  // namespace
}  // namespace lazuli::store
