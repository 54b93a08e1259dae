// Real threads, and a job whose work is only a number of slices. The test's own thread stands for a loop that
// never evaluates, so a lost wake-up hangs it.
#include "worker/threads.h"

#include <gtest/gtest.h>

#include <functional>
#include <latch>
#include <memory>
#include <thread>

namespace lazuli::worker {
namespace {

constexpr uint32_t kThreads = 4;

class Slices : private Work, private Cores::Host {
 public:
  explicit Slices(std::function<void()> each = [] {}) : each_(std::move(each)) {
    grant.cores = grant.most_wanted = kThreads;
    cores_.open(*this);
  }

  void offer(int count, Time from = {}) {
    from_ = from;
    waiting_ += count;
    cores_.on_work();
  }
  void await(int count) const {
    while (done < count) std::this_thread::yield();
  }
  void set_cores(uint32_t cores) {
    grant.cores = cores;
    cores_.tick(now());
  }
  Cores& cores() { return cores_; }

  Grant grant;
  Duration loop_waited{};
  std::atomic<int> done = 0;
  std::atomic<int> releases = 0;
  std::atomic<int> rings = 0;

 private:
  Time next_work(Time time) override { return waiting_ > 0 ? std::max(time, from_.load()) : kNever; }
  void run(Time& time) override {
    int waiting = waiting_;
    if (waiting == 0 || !waiting_.compare_exchange_strong(waiting, waiting - 1)) return;
    if (waiting > 1) cores_.on_work();
    each_();
    time = now();
    ++done;
  }
  void release() override { ++releases; }
  void on_passed_over(Time from, Time to) override {
    if (heap::this_evaluator() == 0) loop_waited += to - from;
  }

  bool summon_one() override { return threads_.summon_one(); }
  void summon_all() override { threads_.summon_all(); }
  void summon_waiting() override { threads_.summon_waiting(); }
  void wake_loop() override {}
  void wake_node() override { ++rings; }

  std::function<void()> each_;
  std::atomic<Time> from_;
  std::atomic<int> waiting_ = 0;
  Cores cores_{1 + kThreads, grant, *this};
  Threads threads_{cores_, 1 + kThreads};
};

template <typename Condition>
void await(const Condition& holds) {
  while (!holds()) std::this_thread::yield();
}

TEST(Threads, ALongWaitForACoreIsToldWhileItLasts) {
  Slices job;
  job.set_cores(0);
  job.offer(1);
  Time start = now();
  ASSERT_FALSE(job.cores().run(start));
  job.cores().tick(start + 3s);
  EXPECT_EQ(job.loop_waited, 3s);
}

TEST(Threads, WorkThatComesAsTheyFallAsleepIsDone) {
  Slices job;
  for (int round = 1; round <= 300; ++round) {
    for (const Time until = now() + 850us + 1us * round; now() < until;) continue;
    job.offer(1);
    job.await(round);
  }
  EXPECT_EQ(job.done, 300);
  EXPECT_EQ(job.rings, 0);
}

TEST(Threads, OneOfferWakesAsManyAsThereIsWorkFor) {
  std::latch meeting(kThreads);
  Slices job([&] { meeting.arrive_and_wait(); });
  job.offer(kThreads);
  job.await(kThreads);
  EXPECT_TRUE(meeting.try_wait());
}

TEST(Threads, WorkForLaterEndsTheirSleep) {
  const Time due = now() + 20ms;
  Slices job;
  job.offer(1, due);
  job.await(1);
  EXPECT_GE(now(), due);
}

TEST(Threads, NobodyRunsAJobThatHasBeenClosed) {
  std::atomic<int> inside = 0;
  for (int round = 0; round < 100; ++round) {
    auto job = std::make_unique<Slices>([&] {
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

TEST(Cores, NoMoreRunThanAreGranted) {
  std::atomic<uint32_t> inside = 0;
  std::atomic<uint32_t> most = 0;
  Slices job([&] {
    if (const uint32_t count = ++inside; count > most) most = count;
    std::this_thread::yield();
    --inside;
  });
  job.set_cores(2);
  job.offer(2000);
  job.await(2000);
  EXPECT_LE(most, 2);
}

TEST(Cores, WorkWithoutACoreIsAskedForAndDoneOnceThereIsOne) {
  Slices job;
  job.grant.most_wanted = 0;
  for (int round = 1; round <= 200; ++round) {
    // One that waits goes on asking until it is given a core, and finds that the work has been done.
    await([&] { return job.grant.wanted == 0; });
    job.set_cores(0);
    const int rings = job.rings;
    job.offer(1);
    await([&] { return job.rings > rings; });
    ASSERT_EQ(job.done, round - 1);
    job.set_cores(1);
    job.await(round);
  }
}

TEST(Cores, ThoseWhoLoseTheirCoresLetGoOfTheirTasksAndStillWantThem) {
  Slices job([] { std::this_thread::yield(); });
  job.offer(INT32_MAX);
  await([&] { return job.grant.wanted == kThreads; });
  job.set_cores(0);
  await([&] { return job.releases == kThreads; });
  const int done = job.done;
  std::this_thread::sleep_for(5ms);
  EXPECT_EQ(job.done, done);
  EXPECT_EQ(job.grant.wanted, kThreads);
  job.set_cores(kThreads);
  job.await(done + 1);
}

}  // namespace
}  // namespace lazuli::worker
