// The queue, and the limits on a job's time.
#include <gmock/gmock.h>

#include "store/services/job_queue.h"
#include "unit/store/world.h"

namespace lazuli::store {
namespace {

using testing::Each;
using testing::HasSubstr;

class Queue : public testing::Test {
 protected:
  static constexpr size_t kNodes = 4;

  std::vector<Hash> submit(size_t count, const Toy& toy, const std::string& user = {}) {
    std::vector<Hash> jobs;
    for (size_t i = 0; i < count; ++i) {
      Submission submission = toy.submission();
      submission.user = user;
      jobs.push_back(world.run(world.admin(), world.admin().session->submit(submission, "")));
      world.network.run_for(1ms);
    }
    return jobs;
  }
  std::vector<JobState> ends_of(const std::vector<Hash>& jobs) {
    std::vector<JobState> states;
    for (const Hash& job : jobs) states.push_back(world.wait(job).state());
    return states;
  }
  double seconds_since(Time start) { return seconds(world.network.now() - start); }

  World world{1, kNodes};
};

TEST_F(Queue, WideJobsStartInOrderAFewAtATimeAndKeepToLimitsThatEachMeetsAlone) {
  const Time start = world.network.now();
  const std::vector<Hash> jobs = submit(30, {.text = "wide", .run_ms = 4000, .limit_seconds = 5});
  const JobStatus last = world.status(jobs.back());
  EXPECT_EQ(last.state(), QUEUED);
  EXPECT_EQ(last.progress().jobs_ahead(), 27);
  EXPECT_THAT(ends_of(jobs), Each(SAVED));
  EXPECT_EQ(world.log.order, jobs);
  EXPECT_LE(world.log.most_running, 4);
  EXPECT_LT(seconds_since(start), 30 * 4 / 0.95);
}

TEST_F(Queue, NarrowJobsFillEveryThread) {
  const Time start = world.network.now();
  EXPECT_THAT(ends_of(submit(100, {.run_ms = 1000})), Each(SAVED));
  EXPECT_LE(world.log.most_running, 2 * kNodes);
  EXPECT_LT(seconds_since(start), 100.0 / kNodes / 0.9);
}

TEST_F(Queue, LongJobsDoNotHoldUpTheirOwnersShortOnes) {
  submit(1, {.text = "wide forever"}, "bob");
  submit(1, {.text = "wide forever"}, "cat");
  for (const Duration earlier : {Duration{}, Duration{10s}}) {
    submit(1, {.text = "wide forever"}, "ann");
    world.network.run_for(earlier);
    const Time start = world.network.now();
    EXPECT_THAT(ends_of(submit(3, {.run_ms = 10}, "ann")), Each(SAVED));
    EXPECT_LT(seconds_since(start), 0.5);
  }
}

TEST_F(Queue, AJobThatLooksShortPassesItsOwnersSweep) {
  const Toy trial{.text = "wide", .run_ms = 10};
  EXPECT_THAT(ends_of(submit(1, trial)), Each(SAVED));
  const std::vector<Hash> sweep = submit(20, {.text = "wide", .run_ms = 20'000});
  world.network.run_for(5s);
  const Time start = world.network.now();
  EXPECT_THAT(ends_of(submit(3, trial)), Each(SAVED));
  EXPECT_THAT(ends_of(submit(3, {.text = "never seen", .run_ms = 10})), Each(SAVED));
  EXPECT_THAT(ends_of(submit(3, {.text = "wide", .run_ms = 5})), Each(SAVED));
  EXPECT_LT(seconds_since(start), 0.7);
  EXPECT_THAT(ends_of(sweep), Each(SAVED));
  std::erase_if(world.log.order, [&](const Hash& job) { return std::ranges::count(sweep, job) == 0; });
  EXPECT_EQ(world.log.order, sweep);
}

TEST_F(Queue, OneUsersSweepHoldsUpNobodyElse) {
  submit(100, {.text = "wide forever"}, "ann");
  const Time start = world.network.now();
  EXPECT_THAT(ends_of(submit(1, {.run_ms = 10}, "bob")), Each(SAVED));
  EXPECT_LT(seconds_since(start), 0.2);
}

TEST_F(Queue, RisingPrioritiesBringNoMoreAndMoreWorkers) {
  std::vector<Hash> jobs;
  for (int priority = 1; priority <= 24; ++priority) {
    jobs.push_back(world.submit({.text = "wide", .run_ms = 5000, .priority = priority}));
    world.network.run_for(500ms);
    ASSERT_EQ(world.status(jobs.back()).state(), RUNNING);
  }
  EXPECT_LE(world.log.most_running, 17);
  EXPECT_THAT(ends_of(jobs), Each(SAVED));
}

TEST_F(Queue, JobsThatFitOnlyAloneWaitForEachOther) {
  EXPECT_THAT(ends_of(submit(20, {.text = "large", .run_ms = 5000})), Each(SAVED));
  int starts = 0;
  for (const auto& [job, count] : world.log.starts) starts += count;
  EXPECT_LE(starts, 20 + 2);
}

TEST_F(Queue, AJobThatAnotherUsersCrowdsOutIsQueuedAgain) {
  const std::vector<Hash> first = submit(kNodes, {.text = "large forever"}, "ann");
  world.network.run_for(5s);
  const Hash job = submit(1, {.text = "large", .run_ms = 1000, .limit_seconds = 1.5}, "bob").front();
  world.network.run_for(1min);
  EXPECT_EQ(world.status(job).state(), QUEUED);
  EXPECT_EQ(world.log.starts[job], 1);
  world.run(world.admin(), world.admin().session->cancel(first.front()));
  EXPECT_EQ(world.wait(job).state(), SAVED);
}

TEST_F(Queue, AJobIsNeverFailedForBeingCrowdedOut) {
  const Hash job = submit(1, {.run_ms = 30'000}).front();
  for (int starts = 1; starts <= 30; ++starts) {
    ASSERT_TRUE(
        world.network.run_until([&] { return world.log.starts[job] == starts; }, world.network.now() + 1min));
    world.network.run_for(10ms);
    Progress progress;
    progress.set_crowded_bytes(1);
    for (const auto& [number, node] : world.nodes) {
      node->link().abandon_crowded(job, {}, progress);
      node->give_back(job, {});
    }
  }
  EXPECT_EQ(world.wait(job).state(), SAVED);
}

TEST_F(Queue, TheLimitOnProcessorTimeCountsRunsThatRanShort) {
  const Hash job = submit(1, {.text = "forever", .limit_cpu_seconds = 40}).front();
  for (const bool awaits_nodes : {false, true}) {
    world.network.run_for(5s);
    Stats stats;
    stats.set_cpu_seconds(15);
    Progress progress;
    progress.set_awaits_nodes(awaits_nodes);
    for (const auto& [number, node] : world.nodes) {
      node->link().abandon_crowded(job, stats, progress);
      node->give_back(job, {});
    }
  }
  const JobStatus status = world.wait(job);
  EXPECT_EQ(world.log.starts[job], 3);
  EXPECT_THAT(status.error(), HasSubstr("--cpu-limit of 40 s"));
  EXPECT_NEAR(cpu_seconds_of_all_runs(status.stats()), 40, 1);
}

// One node with threads to spare, and jobs that each hold a fifth of it unless they are said to be large.
class KeepingRoom : public testing::Test {
 protected:
  KeepingRoom() {
    nodes[node].set_threads(64);
    nodes[node].set_memory_bytes(kToyNodeBytes);
  }

  Hash add(const std::string& user, int priority = 0) {
    JobRecord record;
    record.mutable_limits()->set_priority(priority);
    record.set_user(user);
    record.set_submitted_unix_ms(++submissions);
    const Hash id = Hash::of(std::to_string(submissions));
    queue.add(id, record);
    return id;
  }
  Hash start(const Hash& id, uint64_t bytes = kToyNodeBytes / 5) {
    Stats stats;
    stats.set_run_seconds(2);
    stats.set_cpu_seconds(2);
    (*stats.mutable_more())["max_node_live_bytes"] = static_cast<double>(bytes);
    Lease lease;
    lease.set_node(node.bytes());
    lease.set_first_start(first_starts.try_emplace(id, first_starts.size() + 1).first->second);
    queue.on_start(id, lease, now);
    queue.on_report(id, stats, {});
    set_holding(id, bytes);
    return id;
  }
  void end(const Hash& id) {
    queue.remove(id, std::nullopt);
    set_holding(id, 0);
  }
  void set_holding(const Hash& id, uint64_t bytes) {
    holdings[first_starts.at(id)] = bytes;
    if (bytes == 0) holdings.erase(first_starts.at(id));
    NodeState& state = nodes[node];
    state.clear_tenants();
    state.clear_live_bytes();
    for (const auto& [first_start, held_bytes] : holdings) {
      NodeState::Tenant& tenant = *state.add_tenants();
      tenant.set_first_start(first_start);
      tenant.set_bytes(held_bytes);
      state.set_live_bytes(state.live_bytes() + held_bytes);
    }
  }
  Hash add_large() {
    const Hash id = start(add("bob"), 0);
    queue.put_back(id, kToyNodeBytes / 10 * 9);
    queue.plan(now);
    return id;
  }
  // Whether it may start within the time.
  bool is_let_in(const Hash& id, Duration limit) {
    for (const Time end = now + limit; now <= end; now += 500ms) {
      queue.plan(now);
      if (queue.may_start(id)) return true;
    }
    return false;
  }

  const net::Peer node = net::Peer::any_at(World::node_address(0));
  Roster::Nodes nodes;
  JobQueue queue{nodes};
  std::map<Hash, uint64_t> first_starts;
  std::map<uint64_t, uint64_t, std::greater<>> holdings;  // By first start.
  Time now{};
  uint64_t submissions = 0;
};

TEST_F(KeepingRoom, LaterJobsThatOverlapNeitherKeepALargeOneOutNorWaitForIt) {
  const Hash older = start(add("ann"));
  const Hash large = add_large();
  EXPECT_FALSE(is_let_in(large, 100s));
  Hash running = start(add("ann"));
  end(older);
  for (const Time deadline = now + 15s; !is_let_in(large, {});) {
    ASSERT_LT(now, deadline);
    const Hash next = add("ann");
    ASSERT_TRUE(is_let_in(next, {}));
    end(std::exchange(running, start(next)));
  }
  EXPECT_TRUE(queue.choose_node(large, false, {}, [](const net::Peer&) { return false; }));
}

TEST_F(KeepingRoom, NobodyWaitsBehindAnOlderJobThatNeverEnds) {
  start(add("ann"));
  const Hash large = add_large();
  for (int i = 0; i < 10; ++i, now += 1h) {
    const Hash later = add("ann");
    ASSERT_TRUE(is_let_in(later, {}));
    ASSERT_FALSE(queue.may_start(large));
    end(start(later));
  }
}

TEST_F(KeepingRoom, JobsThatAreOnlyGuessedToBeLargeAreTriedOneByOne) {
  start(add("ann"), kToyNodeBytes / 2);
  const Hash first = add("ann");
  const Hash second = add("ann");
  EXPECT_FALSE(is_let_in(first, 5s));
  EXPECT_TRUE(is_let_in(first, 10s));
  EXPECT_FALSE(queue.may_start(second));
  end(start(first, 1000));
  EXPECT_TRUE(is_let_in(second, 15s));
}

TEST_F(KeepingRoom, AnUrgentJobEndsAsManyTurnsAsItsUserHasTooMany) {
  nodes[node].set_threads(1);
  for (int count = 0; count < 20; ++count) start(add("ann"), 0);
  const Hash urgent = start(add("ann", /*priority=*/1), 0);
  queue.plan(now);
  EXPECT_EQ(queue.end_turns_for(urgent, now).size(), 21 - 16);
  EXPECT_THAT(queue.end_turns_for(urgent, now), testing::IsEmpty());
}

TEST_F(KeepingRoom, ANodeIsGivenNoMoreJobsThanItHasAddressesFor) {
  Hash last;
  for (size_t user = 0; user < kMaxJobsOnNode; ++user) last = start(add(std::to_string(user)), 0);
  const Hash next = add("ann");
  const auto has_place = [&] {
    queue.plan(now);
    return queue.choose_node(next, false, {}, [](const net::Peer&) { return false; }).has_value();
  };
  EXPECT_FALSE(has_place());
  end(last);
  EXPECT_TRUE(has_place());
}

TEST_F(Queue, ItOutlivesTheReplicaThatTookItsJobs) {
  const std::vector<Hash> jobs = submit(10, {.text = "wide", .run_ms = 500});
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    if (world.store.replica(replica).counters().assignments > 0) world.store.kill(replica);
  }
  EXPECT_THAT(ends_of(jobs), Each(SAVED));
  EXPECT_EQ(world.log.order, jobs);
}

TEST_F(Queue, TheLimitOnProcessorTimeIgnoresTheNeighbours) {
  const auto seconds_to_fail = [&] {
    const Time start = world.network.now();
    const JobStatus status = world.wait(submit(1, {.text = "wide forever", .limit_cpu_seconds = 40}).front());
    EXPECT_THAT(status.error(), HasSubstr("--cpu-limit of 40 s"));
    EXPECT_NEAR(status.stats().cpu_seconds(), 40, 1.5);
    return seconds_since(start);
  };
  EXPECT_NEAR(seconds_to_fail(), 10, 0.5);
  submit(1, {.text = "wide forever"}, "bob");
  EXPECT_NEAR(seconds_to_fail(), 20, 0.5);
}

TEST_F(Queue, APausedRootIsNotChargedForThePause) {
  const Hash job = submit(1, {.text = "forever", .limit_seconds = 10}).front();
  world.network.run_for(1s);
  for (size_t node = 0; node < kNodes; ++node) world.network.pause(World::node_address(node));
  world.network.run_for(1min);
  for (size_t node = 0; node < kNodes; ++node) world.network.resume(World::node_address(node));
  const Time start = world.network.now();
  EXPECT_THAT(world.wait(job).error(), HasSubstr("its limit of 10 s"));
  EXPECT_NEAR(seconds_since(start), 8, 1.5);
}

TEST_F(Queue, ARestartOfEverythingForgetsLittleOfTheTimeSpent) {
  const Hash job = submit(1, {.text = "forever", .limit_seconds = 100}).front();
  world.network.run_for(80s);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
  for (size_t node = 0; node < kNodes; ++node) world.network.crash(World::node_address(node));
  world.network.run_for(1h);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  for (size_t node = 0; node < kNodes; ++node) world.start_node(node);
  const Time start = world.network.now();
  EXPECT_THAT(world.wait(job).error(), HasSubstr("its limit of 100 s"));
  EXPECT_NEAR(seconds_since(start), 23, 3);
}

}  // namespace
}  // namespace lazuli::store
