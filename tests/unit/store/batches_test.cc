// See Note [Batches]. All times are the simulator's.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "store/batch.h"
#include "unit/store/toy_sweep.h"
#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

using testing::Each;

class Batches : public testing::Test {
 protected:
  void start_nodes(size_t nodes, size_t threads) {
    world.log.node_threads = threads;
    world.log.threads = nodes * threads;
    for (size_t node = 0; node < nodes; ++node) world.start_node(node);
    world.network.run_for(2s);
    // Only a toy node asks for its code for each row.
    tap_requests(world, [this](const net::Address& to, const net::Message& message, const Request& request) {
      const std::vector<net::Address>& replicas = world.store.addresses();
      if (std::ranges::count(replicas, to) > 0 && !request.has_get_blocks()) ++requests[to];
      if (request.has_run_batch())
        dealer = std::ranges::find(replicas, message.from.address) - replicas.begin();
      return true;
    });
  }
  Hash submit(const ToySweep& toy, const std::string& user = {}) {
    began = world.network.now();
    Submission submission = toy.submission();
    submission.user = user;
    return world.run(world.admin(), world.admin().session->submit(submission, ""));
  }
  void cancel(const Hash& id) { world.run(world.admin(), world.admin().session->cancel(id)); }
  // Gives its time, over that of its rows on all threads.
  double finish(const Hash& id) {
    EXPECT_EQ(world.wait(id).state(), SAVED);
    const double took = seconds(world.network.now() - began);
    EXPECT_THAT(world.run(world.admin(), sweep.read(*world.admin().session, id)), Each(SAVED));
    double work_ms = static_cast<double>(sweep.rows) * sweep.run_ms;
    for (const auto& [row, run_ms] : sweep.other_run_ms) work_ms += run_ms - sweep.run_ms;
    const double ratio = took * static_cast<double>(world.log.threads) / (work_ms / 1000);
    RecordProperty("time_over_limit", fmt::format("{:.3f}", ratio));
    RecordProperty("most_requests", fmt::format("{}", most_requests()));
    RecordProperty("starts", fmt::format("{}", starts(id)));
    return ratio;
  }
  [[nodiscard]] size_t starts(const Hash& id) const {
    size_t sum = 0;
    for (const auto& [job, count] : world.log.starts) sum += submission_of(job) == id ? count : 0;
    return sum;
  }
  size_t starts_in(const Hash& id, Duration time) {
    const size_t before = starts(id);
    world.network.run_for(time);
    return starts(id) - before;
  }
  [[nodiscard]] size_t most_requests() const {
    size_t most = 0;
    for (const auto& [replica, count] : requests) most = std::max(most, count);
    return most;
  }

  ToySweep sweep{.common = {}};
  World world{1, 0};
  std::map<net::Address, size_t> requests;
  size_t dealer = 0;
  Time began;
};

TEST_F(Batches, KeepALargeClusterBusyFromStartToEnd) {
  start_nodes(120, 2);
  sweep.rows = 15'000;
  sweep.run_ms = 150;
  const Hash id = submit(sweep);
  EXPECT_LT(finish(id), 1.1);
  EXPECT_EQ(starts(id), sweep.rows);
  EXPECT_LE(world.log.most_running, 240 + 2) << "only the first two rows are jobs";
  EXPECT_LT(most_requests(), 120 * 100);
}

TEST_F(Batches, CostNoMoreRequestsForMoreThreadsOrShorterRows) {
  start_nodes(4, 16);
  sweep.rows = 40'000;
  sweep.run_ms = 16;
  const Hash id = submit(sweep);
  EXPECT_LT(finish(id), 1.1);
  EXPECT_EQ(starts(id), sweep.rows);
  EXPECT_LT(most_requests(), 1500);
}

TEST_F(Batches, ReturnTheRowsThatWaitBehindSlowOnes) {
  start_nodes(20, 1);
  sweep.rows = 5000;
  sweep.run_ms = 10;
  for (uint32_t row = 4001; row <= 4020; ++row) sweep.other_run_ms[row] = 1500;
  const Hash id = submit(sweep);
  EXPECT_LT(finish(id), 1.5);
  EXPECT_EQ(starts(id), sweep.rows);
}

TEST_F(Batches, LeaveLongRowsToRunAsJobsThatReportSeldom) {
  start_nodes(40, 8);
  sweep.rows = 640;
  sweep.run_ms = 20'000;
  const Hash id = submit(sweep);
  world.network.run_for(10s);
  EXPECT_EQ(world.status(row_id(id, 100)).state(), RUNNING);
  const size_t before = most_requests();
  world.network.run_for(5s);
  EXPECT_LT(most_requests() - before, 5 * 320 * 4) << "other jobs report four times a second";
  finish(id);
  EXPECT_EQ(starts(id), sweep.rows);
}

TEST_F(Batches, LoseLittleWithANodeAndFillItsSuccessor) {
  start_nodes(10, 2);
  sweep.rows = 4000;
  sweep.run_ms = 100;
  const Hash id = submit(sweep);
  for (size_t node = 0; node < 3; ++node) {
    world.network.run_for(4500ms);
    world.network.crash(World::node_address(node));
    world.start_node(node);
  }
  EXPECT_LT(finish(id), 1.1);
  EXPECT_LT(starts(id), sweep.rows + 3 * 25);
}

TEST_F(Batches, GoOnWithAnotherDealerAndThenWithTheFirstAgain) {
  start_nodes(10, 2);
  sweep.rows = 4000;
  sweep.run_ms = 100;
  const Hash id = submit(sweep);
  world.network.run_for(3s);
  const size_t first = dealer;
  world.store.kill(first);
  world.network.run_for(5s);
  EXPECT_NE(dealer, first);
  world.store.start(first);
  world.network.run_for(3s);
  world.network.crash(World::node_address(0));
  world.start_node(0);
  EXPECT_LT(finish(id), 1.2);
  EXPECT_EQ(dealer, first);
  EXPECT_LT(starts(id), sweep.rows + 200);
}

TEST_F(Batches, SaveWhatTheyHaveAndReturnTheRestWhenTheirNodeLeaves) {
  start_nodes(3, 2);
  sweep.run_ms = 50;
  const Hash id = submit(sweep);
  world.network.run_for(2500ms);
  world.nodes[0]->link().leave();
  world.network.transport(World::node_address(0)).wake();
  world.network.run_for(200ms);
  EXPECT_EQ(world.nodes[0]->roots(), 0);
  EXPECT_FALSE(world.nodes[0]->link().saving());
  world.network.crash(World::node_address(0));
  finish(id);
  EXPECT_EQ(starts(id), sweep.rows);
}

TEST_F(Batches, GiveASecondUserHalfOfTheThreadsAndTakeThemBack) {
  start_nodes(8, 2);
  sweep.rows = 50'000;
  sweep.run_ms = 100;
  const Hash adas = submit(sweep, "ada");
  world.network.run_for(3s);
  const Hash bobs = submit(sweep, "bob");
  world.network.run_for(6s);
  EXPECT_NEAR(starts_in(adas, 5s), 400, 40);
  EXPECT_NEAR(starts_in(bobs, 5s), 400, 40);
  EXPECT_LE(world.log.running, 16);
  cancel(bobs);
  world.network.run_for(2s);
  EXPECT_NEAR(starts_in(adas, 5s), 800, 40);
}

TEST_F(Batches, MakeWayForAnUrgentSweepAndForAnEarlierOneThatIsReleased) {
  start_nodes(4, 2);
  sweep.rows = 50'000;
  sweep.run_ms = 100;
  const Hash earlier = submit(sweep);
  world.network.run_for(2s);
  ask(world, hold_of(earlier, true));
  world.network.run_for(100ms);
  EXPECT_EQ(world.log.running, 0);
  const Hash later = submit(sweep);
  EXPECT_GT(starts_in(later, 3s), 200);
  ask(world, hold_of(earlier, false));
  world.network.run_for(3s);
  EXPECT_EQ(starts_in(later, 2s), 0);
  sweep.common.priority = 1;
  const Hash urgent = submit(sweep);
  world.network.run_for(6s);
  EXPECT_EQ(starts_in(earlier, 2s), 0);
  EXPECT_NEAR(starts_in(urgent, 5s), 400, 40);
}

TEST_F(Batches, StopARowThatIsCancelledOrHeldByItself) {
  start_nodes(200, 2);
  ASSERT_GT(batch_patience(400), 3s);
  sweep.rows = 300;
  sweep.other_run_ms = {{100, ToySweep::kEndless}, {200, ToySweep::kEndless}};
  const Hash id = submit(sweep);
  world.network.run_for(1500ms);
  ASSERT_EQ(world.log.running, 2);
  ASSERT_EQ(world.status(row_id(id, 100)).state(), QUEUED);
  EXPECT_EQ(world.status(id).rows().running(), 2);
  cancel(row_id(id, 100));
  ask(world, hold_of(row_id(id, 200), true));
  world.network.run_for(200ms);
  EXPECT_EQ(world.log.running, 0);
  EXPECT_EQ(world.status(id).state(), HELD);
}

// It takes minutes.
TEST_F(Batches, DISABLED_KeepAThousandNodesBusy) {
  start_nodes(1000, 10);
  sweep.rows = 100'000;
  sweep.run_ms = 1000;
  EXPECT_LT(finish(submit(sweep)), 1.3);
}

}  // namespace
}  // namespace lazuli::store
