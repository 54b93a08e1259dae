// One replica's clock is wrong: see Note [Clocks].
#include <gmock/gmock.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

constexpr Duration kYear = 24h * 365;

class WrongClock : public testing::TestWithParam<std::tuple<size_t, Duration>> {
 protected:
  WrongClock() { world.store.set_clock(wrong, std::get<Duration>(GetParam())); }

  Reply ask(const Request& request) { return world.run(world.admin(), world.admin().session->ask(request)); }
  void sweep() {
    Request request;
    request.mutable_sweep_uploads()->set_least_age_ms(30 * 24h / 1ms);
    ask(request);
    world.network.run_for(1s);
  }
  // Leaves the wrong clock in every majority.
  void kill_a_right_one() { world.store.kill((wrong + 1) % kReplicas); }
  size_t chunks() { return world.store.disk(wrong).table().scan(prefix_of(Kind::kChunk), "", 10).size(); }

  const size_t wrong = std::get<size_t>(GetParam());
  World world;
};

TEST_P(WrongClock, ANewJobIsNotOldEvenAfterTheClockIsSetRight) {
  kill_a_right_one();
  const Hash job = world.submit({});
  Request clocks;
  clocks.mutable_read_clocks();
  for (int round = 0; round < 2; ++round) {
    EXPECT_LT(ask(clocks).standing().unix_ms(), world.wait(job).aged_from_unix_ms() + 60'000);
    world.store.set_clock(wrong, {});
  }
}

TEST_P(WrongClock, ANewUploadIsNotSwept) {
  kill_a_right_one();
  Request put;
  put.mutable_put_input()->set_data("under way");
  ask(put);
  sweep();
  world.store.set_clock(wrong, {});
  sweep();
  EXPECT_EQ(chunks(), 1);
}

TEST_P(WrongClock, ARestartedJobIsChargedOnlyTheTimeThatItRan) {
  const Hash job = world.submit({.text = "forever"});
  world.network.run_for(5s);
  world.network.crash(World::node_address(world.root_of(job)));
  world.store.kill(wrong);
  world.network.run_for(5s);
  const Stats stats = world.status(job).stats();
  EXPECT_EQ(stats.restarts(), 1);
  EXPECT_THAT(stats.run_seconds(), testing::AllOf(testing::Gt(6), testing::Lt(10.5)));
}

TEST_P(WrongClock, JobsKeepTheOrderOfTheirSubmission) {
  std::vector<std::string> submitted;
  for (size_t turn = 0; turn < 2 * kReplicas; ++turn) {
    const World::User user = world.connect();
    for (const size_t other : {1, 2})
      world.network.cut(user.address, world.store.addresses()[(turn + other) % kReplicas]);
    submitted.push_back(bytes_of(world.submit({}, user)));
  }
  std::vector<std::string> listed;
  for (const JobStatus& job : world.run(world.admin(), world.admin().session->list({})).jobs)
    listed.push_back(job.id());
  EXPECT_TRUE(listed == submitted);
}

INSTANTIATE_TEST_SUITE_P(Clocks, WrongClock,
                         testing::Combine(testing::Range(size_t{0}, kReplicas),
                                          testing::Values(-kYear, kYear)));

TEST(Clocks, TwoWrongOnesPruneNoYoungJob) {
  for (const bool is_behind_at_first : {false, true}) {
    World world;
    const auto set_clocks = [&](Duration skew) {
      for (size_t replica = 0; replica < 2; ++replica) world.store.set_clock(replica, skew);
    };
    const auto prune = [&](Duration age) {
      return world.run(world.admin(), world.admin().session->prune(age));
    };
    world.store.kill(2);
    set_clocks(is_behind_at_first ? -kYear : Duration{});
    world.wait(world.submit({}));
    set_clocks(is_behind_at_first ? Duration{} : kYear);
    EXPECT_EQ(prune(1h), 0);
    world.network.run_for(1min);
    EXPECT_EQ(prune(30s), 1);
  }
}

TEST(Clocks, AJobWhoseUploadWasSweptIsRefused) {
  World world;
  const auto ask = [&](const Request& request) {
    return exit_of([&] { world.run(world.admin(), world.admin().session->ask(request)); });
  };
  Request put;
  put.mutable_put_input()->set_folder("nonce");
  put.mutable_put_input()->set_data(std::string(kChunkBytes, 'x'));
  ASSERT_EQ(ask(put), "0");
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.set_clock(replica, 25h);
  Request sweep;
  sweep.mutable_sweep_uploads()->set_least_age_ms(30 * 24h / 1ms);
  ASSERT_EQ(ask(sweep), "0");

  Request request;
  Commit& commit = *request.mutable_commit();
  *commit.mutable_program() = Toy{.text = "input"}.submission().program;
  commit.set_key("key");
  commit.mutable_input()->set_folder("nonce");
  commit.mutable_input()->set_size_bytes(kChunkBytes);
  commit.mutable_input()->add_chunks(bytes_of(Hash::of(put.put_input().data())));
  EXPECT_EQ(ask(request), "69: the upload was pruned before it had ended");
}

TEST(Clocks, AnUploadThatWasStampedAheadIsSweptWhenNoAgeIsAsked) {
  World world;
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.set_clock(replica, 24h * 365);
  Request request;
  request.mutable_put_input()->set_folder("nonce");
  request.mutable_put_input()->set_data("abandoned");
  world.run(world.admin(), world.admin().session->ask(request));
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.set_clock(replica, {});
  world.run(world.admin(), world.admin().session->sweep_uploads({}));
  world.network.run_for(1s);
  EXPECT_TRUE(world.store.disk(0).table().scan(prefix_of(Kind::kChunk), "", 1).empty());
}

}  // namespace
}  // namespace lazuli::store
