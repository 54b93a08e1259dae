// Jobs that read other jobs' results: see Note [Feeds].
#include <gtest/gtest.h>

#include "unit/store/chaos.h"
#include "unit/store/data_world.h"
#include "unit/store/nemesis.h"
#include "unit/store/toy_sweep.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;

const Toy kLarge{.text = "much output", .output_bytes = 2 * kChunkBytes + 5};

Submission fed(Submission submission, const std::vector<Hash>& sources) {
  for (const Hash& source : sources) {
    Feed& feed = submission.feeds.emplace_back();
    feed.set_name(fmt::format("from{}", submission.feeds.size()));
    feed.set_job(bytes_of(source));
  }
  return submission;
}

std::string output_after(const std::string& bytes) { return Toy{.input = bytes}.output(); }

class FeedWorld : public DataWorld {
 public:
  using DataWorld::DataWorld;

  Hash submit_after(const std::vector<Hash>& sources, const Toy& toy, const User& user) {
    return run(user, user.session->submit(fed(toy.submission(), sources), user.name));
  }
  Hash submit_after(const std::vector<Hash>& sources, const Toy& toy = {}) {
    return submit_after(sources, toy, admin());
  }
  Hash saved(const Toy& toy) {
    const Hash job = submit(toy);
    EXPECT_EQ(wait(job).state(), SAVED);
    return job;
  }
  void remove(const Hash& job) { run(admin(), admin().session->remove(job)); }
};

TEST(Feeds, AJobWaitsForAllItsSourcesAndReadsTheirBytes) {
  FeedWorld world;
  for (const size_t bytes :
       {size_t{0}, kMaxTailBytes, kChunkBytes - 6, kChunkBytes, 2 * kChunkBytes + 70'000}) {
    const Toy quick{.output_bytes = bytes};
    const Toy slow{.text = "slow", .run_ms = 5000};
    const Hash last = world.submit(slow);
    const Hash job = world.submit_after({world.submit(quick), last});
    world.network.run_for(3s);
    EXPECT_EQ(world.status(job).state(), QUEUED);
    EXPECT_EQ(world.status(job).progress().awaited_job(), last.view());
    EXPECT_EQ(world.finish(job), output_after(quick.output() + slow.output()));
  }
}

TEST(Feeds, AFailureGoesDownAChainAndNamesItsCause) {
  FeedWorld world;
  const Hash first = world.submit({.text = "error", .run_ms = 1000});
  Hash last = world.submit_after({world.submit({.text = "forever"}), first});
  for (int link = 0; link < 5; ++link) last = world.submit_after({last});
  const JobStatus status = world.wait(last);
  EXPECT_EQ(failure_kind(status), "dependency");
  EXPECT_EQ(status.error(), fmt::format("its data is missing: job {} failed: divide by zero", first.hex()));
  EXPECT_EQ(world.log.starts.size(), 2);
}

TEST(Feeds, ACancelledSourceFailsEveryRowOfASweep) {
  FeedWorld world;
  const Hash source = world.submit({.text = "forever"});
  const Hash sweep =
      world.run(world.admin(), world.admin().session->submit(fed(ToySweep().submission(), {source}), ""));
  world.cancel(source);
  EXPECT_EQ(failure_kind(world.wait(sweep)), "dependency");
  EXPECT_EQ(failure_kind(world.status(row_id(sweep, 1000))), "dependency");
}

TEST(Feeds, ASweepHasOneCopyForAllItsRowsAndARowCanBeASource) {
  FeedWorld world;
  ToySweep rows{.rows = 30, .common = {}};
  const Hash source = world.submit(kLarge);
  const Hash sweep =
      world.run(world.admin(), world.admin().session->submit(fed(rows.submission(), {source}), ""));
  const Hash job = world.submit_after({row_id(sweep, 30)});
  EXPECT_THAT(exit_of([&] { world.submit_after({sweep}); }), HasSubstr("name one of its rows"));
  EXPECT_THAT(exit_of([&] { world.submit_after({row_id(sweep, 31)}); }), HasSubstr("1: there is no job"));
  world.wait(sweep);
  rows.common.input = kLarge.output();
  EXPECT_THAT(world.run(world.admin(), rows.read(*world.admin().session, sweep)), testing::Each(SAVED));
  EXPECT_EQ(world.finish(job), output_after(rows.output(30)));
  EXPECT_EQ(world.count(Kind::kFeed), 2);
}

TEST(Feeds, OnlyItsUserAndTheOperatorMayReadAJob) {
  FeedWorld world;
  const World::User ada = world.connect(world.add_user("ada"));
  const World::User bob = world.connect(world.add_user("bob"));
  const Hash source = world.submit({}, ada);
  EXPECT_EQ(exit_of([&] { world.submit_after({source}, {}, bob); }), "1: there is no job " + source.hex());
  EXPECT_EQ(world.finish(world.submit_after({source})), output_after(Toy().output()));
  world.remove(source);
  EXPECT_EQ(exit_of([&] { world.submit_after({source}, {}, bob); }), "1: there is no job " + source.hex());
  EXPECT_THAT(exit_of([&] { world.submit_after({source}, {}, ada); }), HasSubstr("has been deleted"));
}

TEST(Feeds, TheSourceIsPartOfTheIdAndARepeatOutlivesIt) {
  FeedWorld world;
  const Hash source = world.saved({});
  const Hash job = world.submit_after({source}, {.key = "k"});
  EXPECT_NE(world.submit_after({world.saved({})}, {.key = "k"}), job);
  world.remove(source);
  EXPECT_EQ(world.submit_after({source}, {.key = "k"}), job);
}

TEST(Feeds, ADeletionWaitsForTheCopyWhereverThatIsCutShort) {
  bool was_cut = true;
  for (size_t writes = 0; was_cut; ++writes) {
    SCOPED_TRACE(writes);
    FeedWorld world(writes + 1, 1);
    const Hash source = world.saved(kLarge);
    world.network.crash(World::node_address(0));
    tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
      return !store::writes(request, 'C');
    });
    const Hash job = world.submit_after({source});
    // Its writes are still unanswered, so this also ends the first try.
    world.store.kill(0), world.store.kill(1), world.store.kill(2);
    world.network.set_tap(nullptr);
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
    const World::User deleter = world.connect();
    was_cut = world.cut_short(deleter, deleter.session->remove(source), writes);
    exit_of([&] { world.remove(source); });
    EXPECT_THAT(exit_of([&] { world.status(source); }), HasSubstr("has been deleted"));
    world.start_node(0);
    EXPECT_EQ(world.finish(job), output_after(kLarge.output()));
    world.remove(job);
    for (const Kind kind : {Kind::kChunk, Kind::kFeed, Kind::kSource}) EXPECT_EQ(world.count(kind), 0);
  }
}

TEST(Feeds, AfterARestoreWithoutChunksTheSourceRunsAgainAndIsCopiedAgain) {
  FeedWorld world;
  const Hash source = world.saved(kLarge);
  const Hash job = world.submit_after({source, world.submit({.run_ms = 20'000})});
  ASSERT_EQ(world.count(Kind::kFeed), 1);
  world.lose_all(Kind::kChunk);
  EXPECT_EQ(world.finish(job), output_after(kLarge.output() + Toy().output()));
  EXPECT_EQ(world.log.starts[source], 2);
}

TEST(Feeds, ARestartOfTheReplicasLeavesItsRootAlone) {
  FeedWorld world;
  const Hash job = world.submit_after({world.saved(kLarge)}, {.run_ms = 30'000});
  world.root_of(job);
  world.restart_all();
  EXPECT_EQ(world.finish(job), output_after(kLarge.output()));
  EXPECT_EQ(world.log.starts[job], 1);
}

TEST(Feeds, AJobThatIsHeldIsFedAndStaysHeld) {
  FeedWorld world;
  const Hash source = world.submit({.run_ms = 2000});
  const Hash job = world.submit_after({source});
  ask(world, hold_of(job, true));
  world.wait(source);
  world.remove(source);
  world.network.run_for(5s);
  EXPECT_EQ(world.status(job).state(), HELD);
  ask(world, hold_of(job, false));
  EXPECT_EQ(world.finish(job), output_after(Toy().output()));
}

TEST(Feeds, AJobThatResumesAnotherInheritsItsCopy) {
  FeedWorld world;
  const Hash source = world.saved(kLarge);
  const Hash job = world.submit_after({source}, {.run_ms = 5000});
  world.root_of(job);
  world.remove(source);
  world.commit_snapshot(job);
  world.cancel(job);
  const Hash heir = world.run(world.admin(), world.admin().session->resume(job, {}, ""));
  world.remove(job);
  EXPECT_EQ(world.finish(heir), output_after(kLarge.output()));
}

TEST(Feeds, ACopyIsInheritedThroughResumedJobsThatNeverMadeTheirOwn) {
  FeedWorld world;
  const Hash source = world.saved(kLarge);
  const Hash job = world.submit_after({source}, {.run_ms = 5000});
  world.root_of(job);
  world.remove(source);
  world.commit_snapshot(job);
  tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
    return std::ranges::none_of(request.write().records(), [](const Record& record) {
      return kind_of(record.key()) == Kind::kChunk && record.value().size() >= kChunkBytes / 2;
    });
  });
  Hash heir = job;
  for (int link = 0; link < 3; ++link) {
    world.cancel(heir);
    heir = world.run(world.admin(), world.admin().session->resume(heir, {}, ""));
  }
  ASSERT_EQ(world.count(Kind::kFeed), 1);
  world.network.set_tap(nullptr);
  world.remove(job);
  EXPECT_EQ(world.finish(heir), output_after(kLarge.output()));
}

TEST(Feeds, ACopyCountsAgainstTheQuota) {
  FeedWorld world;
  const World::User ada = world.connect(world.add_user("ada"));
  Request request;
  request.mutable_set_allowance()->mutable_allowance()->set_user("ada");
  request.mutable_set_allowance()->mutable_allowance()->set_quota_bytes(3 * kChunkBytes);
  ask(world, request);
  const Hash source = world.submit(kLarge, ada);
  EXPECT_EQ(failure_kind(world.wait(world.submit_after({source}, {}, ada))), "quota");
  world.remove(source);
}

TEST(Feeds, PruningGoesPastASourceThatMustStayAndLeavesItAsItWas) {
  FeedWorld world;
  const Hash source = world.saved(kLarge);
  const Hash other = world.saved({});
  // The copy fills the disks.
  tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
    for (size_t replica = 0; replica < kReplicas && writes(request, 'C'); ++replica)
      world.store.disk(replica).room = SimDisk::Room::kNearlyFull;
    return true;
  });
  const Hash job = world.submit_after({source});
  world.network.run_for(10s);
  EXPECT_THAT(exit_of([&] { world.run(world.admin(), world.admin().session->prune({})); }),
              testing::StartsWith("69: 1 jobs were deleted, and 1 not: job " + source.hex() + " must stay"));
  EXPECT_THAT(exit_of([&] { world.status(other); }), HasSubstr("has been deleted"));
  world.network.set_tap(nullptr);
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).room = SimDisk::Room::kPlenty;
  for (const Hash& stage : {job, world.submit_after({source})})
    EXPECT_EQ(world.finish(stage), output_after(kLarge.output()));
}

TEST(Feeds, AStageThatADeletionOvertakesIsNotAcknowledged) {
  FeedWorld world;
  const Hash source = world.saved(kLarge);
  const World::User submitter = world.connect_only_to(0);
  const World::User deleter = world.connect_only_to(1);
  // The stage has marked its source, and its proposal is slow to reach a majority.
  std::vector<std::pair<net::Address, std::string>> delayed;
  tap_requests(world, [&](const net::Address& to, const net::Message& message, const Request& request) {
    if (!writes(request, 'R') || delayed.size() == kReplicas) return true;
    delayed.emplace_back(to, message.bytes);
    return false;
  });
  std::string exit;
  world.spawn(submitter, [](Session& session, Submission submission, std::string& told) -> Task<> {
    try {
      co_await session.submit(std::move(submission), "");
      told = "0";
    } catch (const StoreError& error) {
      told = fmt::format("{}: {}", error.exit_code(), error.what());
    }
  }(*submitter.session, fed(Toy().submission(), {source}), exit));
  ASSERT_TRUE(world.network.run_until([&] { return delayed.size() == kReplicas; }, world.network.now() + 5s));
  world.run(deleter, deleter.session->remove(source));
  for (const auto& [to, bytes] : delayed)
    world.network.transport(world.store.addresses()[0])
        .send(net::Peer::any_at(to), net::Channel::kStore, bytes);
  ASSERT_TRUE(world.network.run_until([&] { return !exit.empty(); }, world.network.now() + 1min));
  EXPECT_THAT(exit,
              testing::AllOf(testing::StartsWith("1: "), HasSubstr("was gone before it could be read")));
}

// Each client builds a chain, and deletes each link as soon as the next is acknowledged and it has ended.
class PipelineChaos {
 public:
  explicit PipelineChaos(uint64_t seed) : world_(seed), nemesis_(world_) {}

  size_t run() {
    for (int client = 0; client < 3; ++client) {
      const World::User user = world_.connect();
      ++working_;
      world_.spawn(user, work(*user.session));
    }
    for (const Time end = world_.network.now() + 15s; world_.network.now() < end;)
      world_.network.run_for(nemesis_.strike());
    nemesis_.heal_all();
    is_stopping_ = true;
    EXPECT_TRUE(world_.network.run_until([this] { return working_ == 0; }, world_.network.now() + 2min));
    return links_;
  }

 private:
  static Task<> submit(Session& session, Submission submission, Hash& job) {
    job = co_await session.submit(std::move(submission), "");
  }
  static Task<> remove(Session& session, Hash job) {
    try {
      co_await session.remove(job);
    } catch (const StoreError& error) {
      if (error.what() != deleted_job_message(job)) throw;
    }
  }

  Task<> work(Session& session) {
    std::vector<Hash> last;
    Toy toy;
    while (!is_stopping_) {
      toy = {.output_bytes = world_.network.random()() % 2 * (kMaxTailBytes + 9) + 20,
             .run_ms = static_cast<int>(world_.network.random()() % 300),
             .input = last.empty() ? "" : toy.output(),
             .key = std::to_string(++links_)};
      Hash job;
      while (!co_await succeeds(submit(session, fed(toy.submission(), last), job)))
        co_await session.executor().sleep(100ms);
      for (const Hash& source : std::exchange(last, {job})) {
        while (!co_await succeeds(remove(session, source))) co_await session.executor().sleep(20ms);
      }
    }
    const JobStatus status = co_await session.wait(last.at(0), {});
    EXPECT_EQ(status.state(), SAVED) << status.error();
    std::string bytes;
    co_await succeeds(session.result(last.at(0), [&](std::string_view piece) { bytes += piece; }));
    EXPECT_TRUE(bytes == toy.output());
    --working_;
  }

  size_t links_ = 0;
  size_t working_ = 0;
  bool is_stopping_ = false;
  World world_;
  Nemesis nemesis_;
};

TEST(Chaos, ThePromisesHoldForPipelines) {
  size_t links = 0;
  for (const uint64_t seed : chaos_seeds(12)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    links += PipelineChaos(seed).run();
  }
  EXPECT_GT(links, 6);
}

}  // namespace
}  // namespace lazuli::store
