// The tries of one job, and the sweeping of uploads, against each other: see Note [Sweeping].
#include <gmock/gmock.h>

#include "unit/store/nemesis.h"
#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

using testing::StartsWith;

Toy with_upload(const std::string& key) {
  return {.text = "input", .input = toy_bytes(key, kMaxTailBytes + 1), .key = key};
}

Submission labelled(const Toy& toy, const std::string& label) {
  Submission submission = toy.submission();
  submission.label = label;
  return submission;
}

// Clients submit the same jobs as each other, and one without a key now and then, while others sweep.
class Rivals {
 public:
  Rivals(uint64_t seed, size_t clients, size_t sweepers) : world_(seed) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world_.store.disk(replica).max_sync_time = 10ms;
    for (size_t i = 0; i < clients + sweepers; ++i) {
      const World::User user = world_.connect();
      ++working_;
      world_.spawn(user, i < clients ? submit(*user.session, std::to_string(i)) : sweep(*user.session));
    }
  }

  World& world() { return world_; }

  // Returns how many jobs were acknowledged.
  size_t check() {
    is_stopping_ = true;
    EXPECT_TRUE(world_.network.run_until([&] { return working_ == 0; }, world_.network.now() + 2min));
    world_.network.run_for(5s);
    for (const auto& [id, job] : jobs_) {
      const JobStatus status = world_.wait(id);
      EXPECT_LE(job.firsts.size(), 1);
      for (const std::string& label : job.firsts) EXPECT_EQ(status.label(), label);
      for (const std::string& label : job.labels_shown) EXPECT_EQ(status.label(), label);
      EXPECT_EQ(exit_of([&] { EXPECT_EQ(world_.result(id), job.output); }), "0");
    }
    for (const JobStatus& job : world_.run(world_.admin(), world_.admin().session->list()).jobs)
      EXPECT_FALSE(refused_.contains(job.label())) << "a refused try became the job";
    return jobs_.size();
  }

 private:
  struct Job {
    std::string output;
    std::vector<std::string> firsts;  // The labels of the tries that were not told of a repeat.
    std::set<std::string> labels_shown;
  };

  Task<> submit(Session& session, std::string name) {
    constexpr Duration kRound = 200ms;
    while (!is_stopping_) {
      const Duration now = session.executor().now().time_since_epoch();
      co_await session.executor().sleep(kRound - now % kRound);
      Toy toy = with_upload(std::to_string(now / kRound));
      if (world_.network.random()() % 4 == 0) toy.key.clear();
      const std::string label = fmt::format("{}/{}", name, now / kRound);
      bool is_acknowledged = false;
      try {
        const Hash id = co_await session.submit(labelled(toy, label), "");
        is_acknowledged = true;
        Job& job = jobs_[id];
        job.output = toy.output();
        if (!session.receipt().is_repeat) job.firsts.push_back(label);
        job.labels_shown.insert((co_await session.status(id)).label());
      } catch (const StoreError& error) {
        if (!is_acknowledged && error.kind() != StoreError::Kind::kUnknown) refused_.insert(label);
      }
    }
    --working_;
  }

  Task<> sweep(Session& session) {
    while (!is_stopping_) {
      try {
        co_await session.ask(sweep_of({}));
      } catch (const StoreError& error) {
        EXPECT_TRUE(error.worth_retrying()) << error.what();
      }
      co_await session.executor().sleep(Duration(world_.network.random()() % Duration(100ms).count()));
    }
    --working_;
  }

  std::map<Hash, Job> jobs_;
  std::set<std::string> refused_;
  size_t working_ = 0;
  bool is_stopping_ = false;
  World world_;
};

// The write of the job's record, or of its proposal, is held up while a whole sweep runs.
class HeldUp : public testing::TestWithParam<char> {};

TEST_P(HeldUp, NoJobIsAcknowledgedWithoutItsInput) {
  World world(1, 0);
  const Toy toy = with_upload("k");
  std::vector<std::tuple<net::Address, net::Address, std::string>> held;
  tap_requests(world, [&](const net::Address& receiver, const net::Message& message, const Request& request) {
    if (!writes(request, GetParam()) || held.size() == kReplicas) return true;
    held.emplace_back(message.from.address, receiver, message.bytes);
    return false;
  });
  world.network.at(world.network.now() + 1s, [&] {
    const auto sweep = [](Session& session) -> Task<> { co_await session.ask(sweep_of({})); };
    world.spawn(world.admin(), sweep(*world.admin().session));
  });
  world.network.at(world.network.now() + 2s, [&] {
    for (const auto& [sender, receiver, bytes] : held)
      world.network.transport(sender).send(net::Peer::any_at(receiver), net::Channel::kStore, bytes);
  });
  const World::User user = world.connect();
  const std::string outcome = exit_of([&] { world.submit(toy, user); });
  EXPECT_EQ(held.size(), kReplicas);
  EXPECT_EQ(outcome, GetParam() == 'J' ? "0" : "69: the upload was pruned before it had ended");
  // A try that was refused has not used up its key.
  const Hash job = world.submit(toy, user);
  EXPECT_EQ(user.session->receipt().is_repeat, outcome == "0");
  world.start_node(0);
  EXPECT_EQ(world.finish(job), toy.output());
}

INSTANTIATE_TEST_SUITE_P(Agreement, HeldUp, testing::Values('J', 'R'));

TEST(Agreement, OfSimultaneousTriesOneIsTheJobAndTheOthersAreRepeats) {
  Rivals rivals(1, 3, 0);
  rivals.world().network.run_for(10s);
  EXPECT_GT(rivals.check(), 20);
}

TEST(Agreement, TriesAndSweepsAgreeUnderEveryFault) {
  size_t acknowledged = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    Rivals rivals(seed, 3, 1);
    Nemesis nemesis(rivals.world());
    net::SimNetwork& network = rivals.world().network;
    for (const Time end = network.now() + 10s; network.now() < end;) network.run_for(nemesis.strike());
    nemesis.heal_all();
    acknowledged += rivals.check();
  }
  EXPECT_GT(acknowledged, 30);
}

// The first try's record, or its proposal, is on one replica, which is away during a routine sweep.
class CutShort : public testing::TestWithParam<char> {
 protected:
  void SetUp() override {
    set_clocks({});
    const World::User user = world.connect();
    lose_replica_0_at(world, user, GetParam());
    const auto first = [](Session& session, Submission submission) -> Task<> {
      co_await session.submit(std::move(submission), "");
    };
    world.spawn(user, first(*user.session, labelled(toy, "first")));
    ASSERT_TRUE(world.network.run_until([&] { return !world.store.alive(0); }, world.network.now() + 1min));
    world.network.crash(user.address);
  }
  void set_clocks(Duration now) {
    for (size_t replica = 0; replica < kReplicas; ++replica)
      world.store.set_clock(replica, now + (replica == 0 ? 10min : 0min));
  }
  void sweep_and_return() {
    set_clocks(48h);
    ask(world, sweep_of(30 * 24h));
    bring_replica_0_back(world);
  }
  Hash repeat() {
    return world.run(world.admin(), world.admin().session->submit(labelled(toy, "second"), ""));
  }
  size_t chunks() { return world.store.disk(1).table().scan(prefix_of(Kind::kChunk), "", 10).size(); }

  const Toy toy = with_upload("k");
  World world{1, 0};
};

TEST_P(CutShort, ARepeatThatWasAcknowledgedMeanwhileStaysAsItWas) {
  const Hash job = repeat();
  const std::string label = world.status(job).label();
  sweep_and_return();
  EXPECT_EQ(world.status(job).label(), label);
  world.start_node(0);
  EXPECT_EQ(world.finish(job), toy.output());
}

TEST_P(CutShort, ARepeatAfterTheReplicaHasReturnedHasItsInput) {
  sweep_and_return();
  const Hash job = repeat();
  world.start_node(0);
  EXPECT_EQ(world.finish(job), toy.output());
}

TEST_P(CutShort, WithoutARepeatItsUploadCanStillBeDeleted) {
  bring_replica_0_back(world);
  set_clocks(48h);
  ask(world, sweep_of({}));
  world.start_node(0);
  const Hash job = Hash::from_bytes(world.run(world.admin(), world.admin().session->list()).jobs.at(0).id());
  EXPECT_EQ(world.finish(job), toy.output());
  world.run(world.admin(), world.admin().session->remove(job));
  world.network.run_for(1s);
  EXPECT_EQ(chunks(), 0);
}

INSTANTIATE_TEST_SUITE_P(Agreement, CutShort, testing::Values('J', 'R'));

TEST(Agreement, AnUploadThatIsADayOldIsSweptWithAReplicaAway) {
  World world;
  Request put;
  put.mutable_put_input()->set_data("never committed");
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.set_clock(replica, {});
  ask(world, put);
  world.network.run_for(1s);
  world.store.kill(2);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.set_clock(replica, 48h);
  ask(world, sweep_of(30 * 24h));
  EXPECT_TRUE(world.store.disk(0).table().scan(prefix_of(Kind::kChunk), "", 10).empty());
}

TEST(Agreement, ADeletionWhoseAnswerWasLostSucceeds) {
  World world;
  const Hash job = world.submit({});
  world.wait(job);
  const World::User user = world.connect();
  for (const size_t other : {1, 2}) world.network.cut(user.address, world.store.addresses()[other]);
  const net::Address first = world.store.addresses()[0];
  // The tombstone is stored everywhere, but the replica dies before it can say so.
  tap_requests(world, [&, has_struck = false](const net::Address& receiver, const net::Message& message,
                                              const Request& request) mutable {
    if (writes(request, 'D') && !std::exchange(has_struck, true)) {
      world.network.at(world.network.now() + 20ms, [&] {
        world.store.kill(0);
        world.network.heal();
      });
    }
    return !(has_struck && request.has_confirm() && message.from.address == first && receiver != first);
  });
  EXPECT_EQ(exit_of([&] { world.run(user, user.session->remove(job)); }), "0");
  EXPECT_FALSE(world.store.alive(0));
  EXPECT_THAT(exit_of([&] { world.run(user, user.session->remove(job)); }), StartsWith("1: "));
}

}  // namespace
}  // namespace lazuli::store
