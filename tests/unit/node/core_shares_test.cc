#include "node/core_shares.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulation/known_bug.h"

namespace lazuli::node {
namespace {

constexpr uint32_t kCores = 8;
constexpr Duration kStep = 1ms;

// It has work for `width` cores, and uses what it is granted.
struct FakeWorker : WorkerLink {
  void order(const wire::Order& /*order*/, Time /*now*/) override {}
  void deliver(net::Message /*message*/, Time /*now*/) override {}
  void give_file(uint32_t /*data*/, const Descriptor* /*copy*/, Time /*now*/) override {}
  Time serve(Time& /*now*/) override { return kNever; }
  std::optional<wire::Notice> take_notice() override { return std::nullopt; }
  [[nodiscard]] std::optional<Death> death() const override { return std::nullopt; }
  worker::Grant& grant() override { return page; }
  void on_grant_changed() override {}
  [[nodiscard]] Duration processor_time() const override { return used; }
  void set_suspended(bool suspended) override {
    is_suspended = suspended;
    suspensions += suspended ? 1 : 0;
  }

  [[nodiscard]] uint32_t running() const { return is_suspended ? 0 : std::min(width, page.cores.load()); }

  worker::Grant page;
  uint32_t width = 0;
  std::optional<uint32_t> claim;
  Duration used{};
  uint32_t lawless = 0;  // So many more threads run, whatever the grant.
  bool sleeps = false;   // On the cores that it holds.
  bool is_suspended = false;
  int suspensions = 0;
};

class Shares : public testing::Test {
 protected:
  FakeWorker& add(const std::string& user, uint32_t width) {
    FakeWorker& worker = workers_.emplace_back();
    worker.width = width;
    shares_.add(workers_.size(), user);
    shares_.set_worker(workers_.size(), &worker);
    due_ = now_;
    return worker;
  }

  // The node steps only when it has asked to, when a worker rings, and for its pulses.
  void run_for(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += kStep) {
      for (FakeWorker& worker : workers_) {
        worker.page.wanted = worker.claim.value_or(worker.width);
        if (worker.page.is_news(worker.page.wanted)) due_ = now_;
      }
      if (now_ >= due_ || now_.time_since_epoch() % 250ms == 0ns) {
        due_ = shares_.step(now_);
        ++steps_;
      }
      uint32_t running = 0;
      for (FakeWorker& worker : workers_) {
        running += worker.running();
        if (!worker.sleeps) worker.used += worker.running() * kStep;
        if (!worker.is_suspended) worker.used += worker.lawless * kStep;
      }
      ASSERT_LE(running, kCores);
    }
  }

  // Of the node, over the next 10 s.
  double share_of(const FakeWorker& worker) {
    const Duration before = worker.used;
    run_for(10s);
    return seconds(worker.used - before) / 10 / kCores;
  }

  CoreShares shares_{kCores};
  std::deque<FakeWorker> workers_;
  Time now_{1s};
  Time due_;
  int steps_ = 0;
};

TEST_F(Shares, ALoneJobHasEveryCoreAndDoesNotWakeItsNode) {
  add("idle", 0);
  FakeWorker& job = add("ada", 1);
  run_for(kStep);
  const int before = steps_;
  for (const uint32_t width : {8, 2, 0, 8}) {
    job.width = width;
    run_for(10ms);
    EXPECT_EQ(job.running(), width);
  }
  EXPECT_EQ(steps_, before);
}

TEST_F(Shares, JobsThatFitRunSideBySide) {
  const FakeWorker& first = add("ada", 1);
  const FakeWorker& second = add("ada", 7);
  run_for(1s);
  EXPECT_EQ(first.used, 1s);
  EXPECT_EQ(second.used, 7s);
}

TEST_F(Shares, UsersGetEqualPartsHoweverManyJobsTheyHave) {
  const FakeWorker& one = add("ada", kCores);
  const FakeWorker& of_many = add("bob", kCores);
  for (int more = 0; more < 3; ++more) add("bob", kCores);
  run_for(5s);
  EXPECT_NEAR(share_of(one), 0.5, 0.01);
  EXPECT_NEAR(share_of(of_many), 0.125, 0.01);
}

TEST_F(Shares, ANewUserRunsAtOnceButNotForLongBeyondTheirShare) {
  add("ada", kCores);
  run_for(60s);
  const FakeWorker& late = add("bob", kCores);
  run_for(kStep);
  EXPECT_EQ(late.running(), kCores);
  run_for(1s);
  EXPECT_NEAR(share_of(late), 0.5, 0.01);
}

TEST_F(Shares, CoresThatAJobLeavesGoToAnotherAtOnce) {
  const FakeWorker& waiting = add("ada", kCores);
  run_for(5s);
  FakeWorker& favoured = add("bob", kCores);
  run_for(kStep);
  favoured.width = 3;
  run_for(kStep);
  EXPECT_EQ(waiting.running(), kCores - 3);
}

TEST_F(Shares, AnAbsurdClaimGainsNothing) {
  const FakeWorker& honest = add("ada", kCores);
  add("bob", kCores).claim = UINT32_MAX;
  run_for(5s);
  EXPECT_NEAR(share_of(honest), 0.5, 0.01);
}

TEST_F(Shares, LostTurnsAreToldApartByUser) {
  add("ada", kCores);
  add("ada", kCores);
  add("bob", kCores);
  run_for(5s);
  shares_.take_turns(1);
  run_for(10s);
  const CoreShares::Turns turns = shares_.take_turns(1);
  EXPECT_NEAR(seconds(turns.of_own_user), 2.5, 0.1);
  EXPECT_NEAR(seconds(turns.of_other_users), 5, 0.1);
}

TEST_F(Shares, ANarrowJobLosesAllTheTimeThatItWaits) {
  for (uint32_t job = 0; job < 4 * kCores; ++job) add("ada", 1);
  run_for(20s);
  shares_.take_turns(1);
  run_for(10s);
  EXPECT_NEAR(seconds(shares_.take_turns(1).of_own_user), 7.5, 0.3);
}

TEST_F(Shares, TimeLostToAJobThatHasEndedIsStillATime) {
  add("ada", kCores);
  run_for(5s);
  const FakeWorker& holder = add("bob", kCores);
  run_for(kStep);
  ASSERT_EQ(holder.running(), kCores);
  shares_.remove(2);
  shares_.step(now_);
  const CoreShares::Turns turns = shares_.take_turns(1);
  EXPECT_EQ(turns.of_own_user, 0s);
  EXPECT_EQ(turns.of_other_users, kStep);
}

TEST_F(Shares, ASuspensionIsTimeLostToTheJobsThatItIsFor) {
  FakeWorker& job = add("ada", 1);
  job.lawless = kCores;
  for (const char* user : {"ada", "ada", "ada", "bob"}) add(user, 1);
  double suspended = 0;
  for (Duration time{}; time < 10s || job.is_suspended; time += kStep) {
    run_for(kStep);
    if (job.is_suspended) suspended += seconds(kStep);
  }
  ASSERT_GT(suspended, 3);
  const CoreShares::Turns turns = shares_.take_turns(1);
  EXPECT_NEAR(seconds(turns.of_own_user), 0.75 * suspended, 0.01);
  EXPECT_NEAR(seconds(turns.of_other_users), 0.25 * suspended, 0.01);
}

TEST_F(Shares, CoresThatAJobIsGrantedButAnotherTakesAreTimeLost) {
  FakeWorker& job = add("ada", 4);
  FakeWorker& other = add("ada", 4);
  job.claim = 4;
  job.width = 2;
  run_for(10s);
  EXPECT_EQ(shares_.take_turns(1).of_own_user, 0s);
  other.lawless = 1;
  run_for(10s);
  const CoreShares::Turns turns = shares_.take_turns(1);
  EXPECT_NEAR(seconds(turns.of_own_user), 2.5, 0.1);
  EXPECT_EQ(turns.of_other_users, 0s);
}

TEST_F(Shares, AJobThatSleepsOnItsCoresPaysForThem) {
  add("ada", kCores).sleeps = true;
  const FakeWorker& other = add("bob", kCores);
  run_for(5s);
  EXPECT_NEAR(share_of(other), 0.5, 0.01);
}

TEST_F(Shares, AJobThatIgnoresItsGrantIsHeldToAboutItsShare) {
  const FakeWorker& honest = add("ada", kCores);
  for (const char* user : {"bob", "cy"}) add(user, kCores);
  FakeWorker& greedy = add("eve", 0);
  greedy.lawless = kCores;
  for (const uint32_t claim : {0U, 1U, kCores}) {
    greedy.claim = claim;
    run_for(5s);
    EXPECT_LT(share_of(greedy), 0.3) << claim;
  }
  EXPECT_EQ(honest.suspensions, 0);
  greedy.lawless = 0;
  run_for(2s);
  EXPECT_FALSE(greedy.is_suspended);
}

TEST_F(Shares, AJobThatTakesOneCoreUnaskedIsHeldToItsShare) {
  for (uint32_t user = 1; user < 4 * kCores; ++user) add(std::to_string(user), 1);
  FakeWorker& greedy = add("eve", 0);
  greedy.lawless = 1;
  const double cores = share_of(greedy) * kCores;
  KNOWN_BUG(EXPECT_LT(cores, 0.5), "cores");
}

TEST_F(Shares, NoJobIsSuspendedForItsLoopOrWhileItIsAlone) {
  FakeWorker& job = add("ada", kCores);
  job.lawless = kCores;
  run_for(5s);
  job.lawless = 1;
  add("bob", kCores);
  run_for(60s);
  EXPECT_EQ(job.suspensions, 0);
}

}  // namespace
}  // namespace lazuli::node
