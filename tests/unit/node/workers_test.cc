// Real threads, and jobs whose work is only a number of slices. The test's own thread stands for a loop that
// never evaluates, so a lost wake-up hangs it.
#include "node/workers.h"

#include <gtest/gtest.h>

#include <latch>
#include <memory>
#include <thread>

namespace lazuli::node {
namespace {

constexpr size_t kWorkers = 4;

class Slices : public Rota::Work {
 public:
  Slices(
      Rota& rota, Rota::Key key, std::function<void()> each = [] {})
      : rota_(rota), key_(key), each_(std::move(each)) {
    rota.add(key, "user");
    rota.open(key, *this);
  }
  ~Slices() override { rota_.remove(key_); }

  void offer(int count, Time from = {}) {
    from_ = from;
    waiting_ += count;
    rota_.on_work();
  }
  void await(int count) const {
    while (done_ < count) std::this_thread::yield();
  }
  [[nodiscard]] int done() const { return done_; }

 private:
  Time next_work(Time time) override { return waiting_ > 0 ? std::max(time, from_.load()) : kNever; }
  void run(Time& time) override {
    int waiting = waiting_;
    if (waiting == 0 || !waiting_.compare_exchange_strong(waiting, waiting - 1)) return;
    if (waiting > 1) rota_.on_work();
    each_();
    time = now();
    ++done_;
  }
  void release() override {}
  void on_passed_over(Time /*from*/, Time /*to*/) override {}

  Rota& rota_;
  Rota::Key key_;
  std::function<void()> each_;
  std::atomic<Time> from_;
  std::atomic<int> waiting_ = 0;
  std::atomic<int> done_ = 0;
};

class WorkersTest : public testing::Test {
 protected:
  Rota rota_{1 + kWorkers, [] {}};
  Workers workers_{rota_};
};

TEST_F(WorkersTest, WorkThatComesAsTheyFallAsleepIsDone) {
  Slices job(rota_, 1);
  for (int round = 1; round <= 300; ++round) {
    for (const Time until = now() + 850us + 1us * round; now() < until;) continue;
    job.offer(1);
    job.await(round);
  }
  EXPECT_EQ(job.done(), 300);
}

TEST_F(WorkersTest, OneOfferWakesAsManyAsThereIsWorkFor) {
  std::latch meeting(kWorkers);
  Slices job(rota_, 1, [&] { meeting.arrive_and_wait(); });
  std::this_thread::sleep_for(20ms);
  job.offer(kWorkers);
  job.await(kWorkers);
  EXPECT_TRUE(meeting.try_wait());
}

TEST_F(WorkersTest, EachOfTwoJobsGetsAThread) {
  for (int round = 0; round < 100; ++round) {
    std::latch meeting(2);
    Slices first(rota_, 1, [&] { meeting.arrive_and_wait(); });
    Slices second(rota_, 2, [&] { meeting.arrive_and_wait(); });
    first.offer(1);
    second.offer(1);
    first.await(1);
    second.await(1);
    EXPECT_TRUE(meeting.try_wait());
  }
}

TEST_F(WorkersTest, WorkForLaterEndsTheirSleep) {
  const Time due = now() + 20ms;
  Slices job(rota_, 1);
  job.offer(1, due);
  job.await(1);
  EXPECT_GE(now(), due);
}

TEST_F(WorkersTest, NobodyRunsAJobThatHasBeenRemoved) {
  std::atomic<int> inside = 0;
  for (Rota::Key key = 0; key < 300; ++key) {
    auto job = std::make_unique<Slices>(rota_, key, [&] {
      ++inside;
      std::this_thread::yield();
      --inside;
    });
    job->offer(INT32_MAX);
    job->await(8);
    job.reset();
    ASSERT_EQ(inside, 0);
  }
}

// node-9
TEST(Rota, AJobThatHasThrownIsVacated) {
  Rota rota(1, [] {});
  Slices job(rota, 1, [] { throw std::logic_error("broken"); });
  job.offer(1);
  Time time = now();
  EXPECT_THROW(rota.run(time), std::logic_error);
  EXPECT_TRUE(rota.is_vacated(1));
}

}  // namespace
}  // namespace lazuli::node
