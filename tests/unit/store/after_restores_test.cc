// What users, version numbers and nodes meet once the store has been restored, or has lost two disks.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;

enum class Setback : uint8_t { kRestore, kTwoLostDisks };

// Whatever is written between mark() and go_back() is undone, but for what a node gives back.
class AfterASetback : public testing::TestWithParam<Setback> {
 protected:
  void mark() {
    backup = world.back_up();
    world.network.run_for(1s);
    world.store.kill(2);
    world.network.run_for(3s);
  }
  void go_back() {
    if (GetParam() == Setback::kRestore) return world.restore(backup);
    world.restart_all([&](size_t replica) {
      if (replica != 2) world.store.disk(replica).wipe();
    });
  }
  std::string use(const World::User& user) {
    return exit_of([&] { world.run(user, user.session->list()); });
  }
  std::string use(const net::Identity& credential) { return use(world.connect(credential)); }
  uint64_t push(const std::string& text) {
    Source module;
    module.set_module("Helper");
    module.set_text(text);
    return world.run(world.admin(), push_one(*world.admin().session, module, "")).version();
  }

  DataWorld world{1, 1};
  MemoryTable backup;
};

TEST_P(AfterASetback, UsersAreRefusedUntilTheOperatorHasSeenToThem) {
  const net::Identity revoked = world.add_user("ann");
  const net::Identity replaced = world.add_user("bob");
  const net::Identity good = world.add_user("cat");
  mark();
  world.revoke("ann");
  const net::Identity forgotten = world.add_user("bob");
  go_back();
  world.restart_all();
  for (const net::Identity& credential : {revoked, replaced, good})
    EXPECT_THAT(use(credential), HasSubstr("69: the store has been restored or has lost data"));
  world.revoke("ann");
  const net::Identity fresh = world.add_user("bob");
  world.accept_loss();
  for (const net::Identity& credential : {revoked, replaced, forgotten})
    EXPECT_THAT(use(credential), HasSubstr("69: "));
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    for (const net::Identity& credential : {good, fresh})
      EXPECT_EQ(use(world.connect_only_to(replica, credential)), "0");
  }
}

TEST_P(AfterASetback, ARevokedUserWhoKeepsTryingEachReplicaNeverGetsIn) {
  const net::Identity ann = world.add_user("ann");
  mark();
  world.revoke("ann");
  size_t admissions = 0;
  size_t refusals = 0;
  const auto keep_trying = [&](Session& session) -> Task<> {
    for (;; co_await session.executor().sleep(1ms)) {
      Request request;
      request.mutable_list_nodes();
      try {
        co_await session.ask(request);
        ++admissions;
      } catch (const StoreError& error) {
        refusals += std::string_view(error.what()).ends_with("accept-loss`") ? 1 : 0;
      }
    }
  };
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    const World::User user = world.connect_only_to(replica, ann);
    world.spawn(user, keep_trying(*user.session));
  }
  go_back();
  EXPECT_EQ(admissions, 0);
  EXPECT_GT(refusals, 0);
}

TEST_P(AfterASetback, NoVersionNumberIsGivenOutTwice) {
  std::set<uint64_t> of_data{world.put("d", "first").version()};
  std::set<uint64_t> of_module{push("first")};
  for (const std::string day : {"monday", "tuesday", "wednesday"}) {
    mark();
    for (const bool is_lost : {true, false}) {
      if (!is_lost) go_back();
      if (day == "tuesday") world.accept_loss();
      for (const std::string text : {"a", "b", "c"}) {
        const std::string bytes = fmt::format("{} {} {}", day, is_lost, text);
        const uint64_t data = world.put("d", bytes).version();
        const uint64_t module = push(bytes);
        EXPECT_GT(data, *of_data.rbegin()) << bytes;
        EXPECT_GT(module, *of_module.rbegin()) << bytes;
        of_data.insert(data);
        of_module.insert(module);
      }
    }
    world.accept_loss();
  }
}

TEST_P(AfterASetback, RepeatingTheNewestVersionMakesNoNewOne) {
  world.put("d", "same");
  push("same");
  mark();
  go_back();
  EXPECT_EQ(world.put("d", "same").version(), 1);
  EXPECT_EQ(push("same"), 1);
  const uint64_t jumped = world.put("d", "other").version();
  EXPECT_EQ(world.put("d", "other").version(), jumped);
  EXPECT_EQ(world.put("d", "same").version(), jumped + 1);
}

INSTANTIATE_TEST_SUITE_P(, AfterASetback, testing::Values(Setback::kRestore, Setback::kTwoLostDisks),
                         [](const auto& run) { return run.param == Setback::kRestore ? "Restore" : "Loss"; });

class AfterARestore : public testing::Test {
 protected:
  Hash save(const Toy& toy = {}) {
    const Hash job = world.submit(toy);
    world.wait(job);
    return job;
  }
  void remove(const Hash& job) { world.run(world.admin(), world.admin().session->remove(job)); }

  DataWorld world{1, 1};
};

TEST_F(AfterARestore, NodesRepeatNoDeletionAndGiveBackNoJob) {
  const Hash kept = save();
  const MemoryTable backup = world.back_up();
  world.store.kill(2);
  world.network.run_for(3s);
  remove(kept);
  save();
  world.network.run_for(1s);
  world.restore(backup);
  world.accept_loss();
  world.restart_all();
  EXPECT_EQ(world.result(kept), Toy().output());
  EXPECT_EQ(world.jobs().size(), 1);
  EXPECT_FALSE(world.store.replica(0).counters().results_may_be_lost);
}

TEST_F(AfterARestore, AJobWhoseIdWasDeletedSinceCanBeSubmittedAndRepeated) {
  const MemoryTable backup = world.back_up();
  world.store.kill(2);
  const Toy toy{.key = "k"};
  remove(save(toy));
  world.restore(backup);
  const Hash job = world.submit(toy);
  EXPECT_EQ(world.finish(job), toy.output());
  EXPECT_EQ(world.submit(toy), job);
}

TEST_F(AfterARestore, AJobOfTheBackupThatIsStillRunningGetsANewRoot) {
  const Hash job = world.submit({.text = "forever"});
  world.root_of(job);
  world.restore(world.back_up());
  world.network.run_for(10s);
  EXPECT_EQ(world.status(job).state(), RUNNING);
  EXPECT_EQ(world.log.starts[job], 2);
}

// The root passes its limit while it is cut off, and so has an outcome to store.
TEST_F(AfterARestore, TheOutcomeOfAnEarlierRootEndsNoJobWithItsId) {
  const MemoryTable backup = world.back_up();
  const Hash job = world.submit({.text = "forever", .key = "k", .limit_seconds = 1});
  tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
    return !request.has_save();
  });
  world.network.run_for(3s);
  world.network.pause(World::node_address(0));
  world.restore(backup);
  ASSERT_EQ(world.submit({.text = "forever", .key = "k"}), job);
  world.network.resume(World::node_address(0));
  world.network.run_for(2min);
  EXPECT_EQ(world.status(job).state(), RUNNING);
  EXPECT_EQ(world.log.starts[job], 2);
}

TEST_F(AfterARestore, NothingThatAnEarlierRootSendsIsStored) {
  const MemoryTable backup = world.back_up();
  world.submit({.output_bytes = 40 * kChunkBytes});
  ASSERT_TRUE(world.network.run_until(
      [&] { return !world.store.disk(0).table().scan(prefix_of(Kind::kChunk), "", 1).empty(); },
      world.network.now() + 1s));
  world.restore(backup);
  for (const Kind kind : {Kind::kChunk, Kind::kPreview, Kind::kLease, Kind::kOutcome, Kind::kTrace})
    EXPECT_EQ(world.count(kind), 0) << static_cast<char>(kind);
}

}  // namespace
}  // namespace lazuli::store
