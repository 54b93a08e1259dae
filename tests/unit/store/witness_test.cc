// What nodes keep for the store: see Note [Third copies] and Note [Ended credentials].
#include "base/file.h"
#include "simulation/known_bug.h"
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Witnesses : public testing::Test {
 protected:
  Witnesses() {
    std::string name = testing::TempDir() + "witness-XXXXXX";
    folder = mkdtemp(name.data());
    start_node(0);
  }
  ~Witnesses() override { fs::remove_all(folder); }

  void launch_node(size_t node) {
    const std::string name = std::to_string(node);
    world.network.emplace<ToyNode>(World::node_address(node), world.store.addresses(), name, world.log,
                                   Crash(), folder / name);
  }
  void start_node(size_t node) {
    launch_node(node);
    world.network.run_for(2s);
  }
  void stop_node(size_t node) { world.network.crash(World::node_address(node)); }
  void send_third_away() {
    world.network.run_for(1s);
    world.store.kill(2);
    world.network.run_for(3s);
  }
  Hash save(const Toy& toy = {}) {
    const Hash job = world.submit(toy);
    world.wait(job);
    return job;
  }
  void remove(const Hash& job) { world.run(world.admin(), world.admin().session->remove(job)); }
  void lose_both_disks() {
    world.restart_all([&](size_t replica) {
      if (replica != 2) world.store.disk(replica).wipe();
    });
  }
  MemoryTable back_up() {
    world.network.run_for(1s);
    return world.store.disk(0).table();
  }
  void restore(const MemoryTable& backup) {
    world.restart_all([&](size_t replica) { world.store.disk(replica).table() = backup; });
  }
  void revoke(const std::string& name) {
    Request request;
    request.mutable_revoke_user()->set_name(name);
    ask(world, request);
  }
  std::string use(const net::Identity& credential) {
    const World::User user = world.connect(credential);
    return exit_of([&] { world.run(user, user.session->list()); });
  }
  void expect_deleted(const Hash& job) {
    EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("has been deleted"));
  }

  DataWorld world{1, 0};
  fs::path folder;
};

TEST_F(Witnesses, AJobThatWasDeletedJustBeforeTwoDisksWereLostStaysDeleted) {
  for (size_t node = 1; node < 8; ++node) start_node(node);
  for (int turn = 0; turn < 10; ++turn) {
    send_third_away();
    const Hash job = save();
    remove(job);
    lose_both_disks();
    expect_deleted(job);
  }
}

TEST_F(Witnesses, SoDoesOneThatTheThirdReplicaHas) {
  const Hash job = save({.text = "input", .input = toy_bytes("in", kChunkBytes)});
  send_third_away();
  remove(job);
  lose_both_disks();
  expect_deleted(job);
  EXPECT_EQ(world.count(Kind::kChunk), 0);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

TEST_F(Witnesses, SoDoesOneWhoseRootWasDownMeanwhile) {
  send_third_away();
  const Hash job = save();
  start_node(1);
  stop_node(0);
  remove(job);
  lose_both_disks();
  start_node(0);
  expect_deleted(job);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

TEST_F(Witnesses, ResultsOfAnySizeOutliveBothDisksAndARestartOfTheirNode) {
  const std::vector<Toy> toys{{},
                              {.output_bytes = 3 * kChunkBytes},
                              {.text = "input" + std::string(kMaxTailBytes, ' '),
                               .output_bytes = 5 * kChunkBytes,
                               .input = toy_bytes("in", kChunkBytes)}};
  send_third_away();
  std::vector<Hash> jobs;
  for (const Toy& toy : toys) jobs.push_back(save(toy));
  world.network.run_for(1s);
  stop_node(0);
  lose_both_disks();
  start_node(0);
  for (size_t each = 0; each < toys.size(); ++each) {
    EXPECT_TRUE(world.finish(jobs[each]) == toys[each].output()) << each;
    EXPECT_EQ(world.log.starts[jobs[each]], each == 2 ? 2 : 1);
  }
  world.network.run_for(5s);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

TEST_F(Witnesses, AThirdReplicaThatIsFullOrHasJustGoneSilentIsAwayToo) {
  for (const bool is_full : {true, false}) {
    world.store.disk(2).room = SimDisk::Room::kFull;
    if (!is_full) world.store.power_off(2);
    const std::array jobs{save(), save()};
    remove(jobs[1]);
    world.network.run_for(500ms);
    world.store.kill(2);
    world.store.disk(2).room = SimDisk::Room::kPlenty;
    lose_both_disks();
    EXPECT_EQ(world.result(jobs[0]), Toy().output());
    expect_deleted(jobs[1]);
  }
}

TEST_F(Witnesses, SoIsOneThatHasRoomForOutcomesButNotForChunks) {
  world.store.disk(2).room = SimDisk::Room::kNearlyFull;
  const Toy toy{.text = "input", .output_bytes = 100'000, .input = toy_bytes("in", 100'000)};
  const Hash job = save(toy);
  world.network.run_for(5s);
  lose_both_disks();
  EXPECT_TRUE(world.result(job) == toy.output());
  world.store.disk(2).room = SimDisk::Room::kPlenty;
  world.network.run_for(5s);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

TEST_F(Witnesses, ANodeWithoutADiskHasALargeOneMadeAgain) {
  replace_file(folder / "0", "no folder");
  send_third_away();
  const Toy toy{.output_bytes = kChunkBytes};
  const Hash job = save(toy);
  world.network.run_for(1s);
  lose_both_disks();
  EXPECT_TRUE(world.finish(job) == toy.output());
}

TEST_F(Witnesses, ANodeKeepsMoreThanItWouldHoldInMemory) {
  send_third_away();
  const Toy toy{.text = std::string(kMaxTailBytes - 100, ' ')};
  constexpr size_t kJobs = 300;
  for (size_t each = 0; each < kJobs; ++each) save(toy);
  world.network.run_for(1s);
  lose_both_disks();
  world.network.run_for(20s);
  EXPECT_EQ(world.jobs().size(), kJobs);
}

TEST_F(Witnesses, ANodeThatHadStoppedTellsThatTwoFoldersHaveGoneBack) {
  send_third_away();
  const MemoryTable backup = back_up();
  save();
  world.network.run_for(1s);
  stop_node(0);
  restore(backup);
  EXPECT_FALSE(world.store.replica(2).counters().results_may_be_lost);
  start_node(0);
  EXPECT_TRUE(world.store.replica(2).counters().results_may_be_lost);
}

TEST_F(Witnesses, DamagedFilesAreDropped) {
  send_third_away();
  const std::array jobs{save(), save(), save()};
  world.network.run_for(1s);
  stop_node(0);
  std::string bytes = read_file(folder / "0" / jobs[0].hex());
  bytes.back() ^= 1;
  replace_file(folder / "0" / jobs[0].hex(), bytes);
  replace_file(folder / "0" / jobs[1].hex(), "");
  replace_file(folder / "0" / (jobs[1].hex() + ".draft"), bytes);
  lose_both_disks();
  start_node(0);
  EXPECT_EQ(world.result(jobs[2]), Toy().output());
  EXPECT_EQ(world.count(Kind::kOutcome), 1);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

TEST_F(Witnesses, ARestoreRevivesNoCredentialThatWasRevokedOrReplaced) {
  const std::array ended{world.add_user("ann"), world.add_user("bob")};
  const net::Identity good = world.add_user("cat");
  const MemoryTable backup = back_up();
  revoke("ann");
  world.add_user("bob");
  for (const bool restarts : {false, true, false}) {
    if (restarts) stop_node(0);
    restore(backup);
    if (restarts) start_node(0);
    for (const net::Identity& credential : ended) EXPECT_THAT(use(credential), HasSubstr("has been revoked"));
    EXPECT_EQ(use(good), "0");
  }
}

TEST_F(Witnesses, NorOneThatWasReplacedWithoutTheNodeBeforeItsUserWasRevoked) {
  const net::Identity first = world.add_user("ann");
  const MemoryTable backup = back_up();
  stop_node(0);
  world.add_user("ann");
  start_node(0);
  revoke("ann");
  restore(backup);
  EXPECT_THAT(use(first), HasSubstr("has been revoked"));
}

TEST_F(Witnesses, NorOneWhoseRevocationHadToBeRepeated) {
  const net::Identity ann = world.add_user("ann");
  const MemoryTable backup = back_up();
  tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
    return !request.has_keep();
  });
  revoke("ann");
  world.network.set_tap(nullptr);
  revoke("ann");
  restore(backup);
  EXPECT_THAT(use(ann), HasSubstr("has been revoked"));
}

TEST_F(Witnesses, ALateNodeEndsNoCredentialThatWasGivenOutAfterTheRestore) {
  world.add_user("ann");
  const MemoryTable backup = back_up();
  for (int turn = 0; turn < 3; ++turn) {
    revoke("ann");
    world.add_user("ann");
  }
  stop_node(0);
  restore(backup);
  const net::Identity fresh = world.add_user("ann");
  start_node(0);
  EXPECT_EQ(use(fresh), "0");
}

TEST_F(Witnesses, NothingIsAnsweredUntilTheNodesHaveGivenAllBack) {
  std::vector<Hash> deleted;
  std::vector<Hash> saved;
  std::vector<net::Identity> revoked;
  for (int each = 0; each < 20; ++each) {
    deleted.push_back(save());
    revoked.push_back(world.add_user(fmt::format("user{}", each)));
  }
  send_third_away();
  for (size_t each = 0; each < deleted.size(); ++each) {
    remove(deleted[each]);
    revoke(revoked[each].user);
    saved.push_back(save());
  }
  // A client may hear of a result before its node has the copy.
  ASSERT_TRUE(world.network.run_until([&] { return fs::exists(folder / "0" / saved.back().hex()); },
                                      world.network.now() + 100ms));
  for (const size_t replica : {0, 1}) {
    world.store.kill(replica);
    world.store.disk(replica).wipe();
  }
  world.network.run_for(10s);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  for (size_t each = 0; each < deleted.size(); ++each) {
    expect_deleted(deleted[each]);
    EXPECT_THAT(use(revoked[each]), HasSubstr("has been revoked"));
    EXPECT_EQ(exit_of([&] { world.result(saved[each]); }), "0");
  }
}

TEST_F(Witnesses, OneThatCannotGiveItsCopyBackHoldsNothingUpForLong) {
  const Hash old = save();
  send_third_away();
  save({.output_bytes = kChunkBytes});
  world.network.run_for(1s);
  for (const size_t replica : {0, 1, 2}) world.store.disk(replica).room = SimDisk::Room::kNearlyFull;
  lose_both_disks();
  EXPECT_EQ(exit_of([&] { remove(old); }), "0");
}

TEST_F(Witnesses, AJobComesBackWithItsProgramAndItsInput) {
  send_third_away();
  const Toy toy{.text = "input" + std::string(kMaxTailBytes, ' '), .input = toy_bytes("in", kChunkBytes)};
  const Hash job = save(toy);
  world.network.run_for(1s);
  lose_both_disks();
  world.sweep();
  Request request;
  request.mutable_get_job()->set_job(bytes_of(job));
  EXPECT_THAT(ask(world, request).job().program(), HasSubstr(toy.text));
  request.mutable_get_result()->set_job(bytes_of(job));
  request.mutable_get_result()->set_of_input(true);
  EXPECT_TRUE(ask(world, request).data(0) == toy.input);
}

TEST_F(Witnesses, ALateNodeNeitherDeletesNorEndsAJobThatWasSubmittedAfterTheRestore) {
  const MemoryTable backup = back_up();
  send_third_away();
  remove(save({.key = "deleted"}));
  ASSERT_EQ(world.wait(world.submit({.text = "forever", .key = "failed", .limit_seconds = 1})).state(),
            FAILED);
  world.network.run_for(1s);
  stop_node(0);
  restore(backup);
  start_node(1);
  const Hash saved = save({.key = "deleted"});
  const Hash running = world.submit({.text = "forever", .key = "failed"});
  start_node(0);
  world.network.run_for(5s);
  EXPECT_EQ(world.status(running).state(), RUNNING);
  EXPECT_EQ(world.result(saved), Toy().output());
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

// The node's tombstone is slow to land, and in each turn the node starts a little later in the submission.
TEST_F(Witnesses, NorOneThatIsSubmittedJustAsItJoins) {
  const MemoryTable backup = back_up();
  size_t refused_repeats = 0;
  for (Duration delay{}; delay < 50ms; delay += 500us) {
    const Toy toy{.key = std::to_string(delay.count())};
    send_third_away();
    remove(save(toy));
    stop_node(0);
    restore(backup);
    world.jobs();
    std::vector<Record> late;
    tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
      if (!writes(request, 'D')) return true;
      late.push_back(request.write().records(0));
      return false;
    });
    world.network.at(world.network.now() + delay, [&] { launch_node(0); });
    Hash job;
    const std::string exit = exit_of([&] { job = world.submit(toy); });
    world.network.run_for(2s);
    world.network.set_tap(nullptr);
    if (!late.empty()) plant(world, late.front());
    EXPECT_TRUE(exit != "0" || exit_of([&] { world.finish(job); }) == "0") << delay / 1us;
    if (late.empty()) refused_repeats += exit_of([&] { world.submit(toy); }) == "0" ? 0 : 1;
    world.restart_all();
  }
  // A node that calls its deletion off leaves the announcement.
  KNOWN_BUG(EXPECT_EQ(refused_repeats, 0), "refused_repeats");
}

// Two old disks beside a third that was away leave just the same, and the deletion must then be repeated.
TEST_F(Witnesses, ARestoreUndoesADeletionThatANodeKept) {
  const Hash job = save();
  const MemoryTable backup = back_up();
  send_third_away();
  remove(job);
  restore(backup);
  KNOWN_BUG(EXPECT_EQ(exit_of([&] { world.result(job); }), "0"), "has been deleted");
}

TEST_F(Witnesses, ItDoesIfTheNodesCopiesAreRemovedFirst) {
  const Hash job = save();
  const MemoryTable backup = back_up();
  send_third_away();
  remove(job);
  stop_node(0);
  fs::remove_all(folder / "0");
  restore(backup);
  start_node(0);
  EXPECT_EQ(world.result(job), Toy().output());
}

TEST_F(Witnesses, NothingComesBackWhileTheirNodeIsLate) {
  const Hash job = save();
  const net::Identity ann = world.add_user("ann");
  send_third_away();
  remove(job);
  revoke("ann");
  stop_node(0);
  lose_both_disks();
  KNOWN_BUG(EXPECT_NE(exit_of([&] { world.result(job); }), "0"), "world.result(job)");
  KNOWN_BUG(EXPECT_NE(use(ann), "0"), "use(ann)");
  start_node(0);
  expect_deleted(job);
  EXPECT_THAT(use(ann), HasSubstr("has been revoked"));
}

TEST_F(Witnesses, AJobComesBackWithALargeInput) {
  send_third_away();
  const Toy toy{.text = "input", .input = toy_bytes("in", 5 * kChunkBytes), .key = "k"};
  const Hash job = save(toy);
  world.network.run_for(1s);
  lose_both_disks();
  EXPECT_TRUE(world.result(job) == toy.output());
  Request request;
  request.mutable_get_result()->set_job(bytes_of(job));
  request.mutable_get_result()->set_of_input(true);
  KNOWN_BUG(EXPECT_EQ(exit_of([&] { ask(world, request); }), "0"), "no longer in the store");
  EXPECT_EQ(world.submit(toy), job);
  EXPECT_TRUE(ask(world, request).data(0) == toy.input.substr(0, kChunkBytes));
}

TEST_F(Witnesses, ACopyIsMadeAndKeptWhileTheThirdReplicaIsBehindWithChunks) {
  const net::Address third = world.store.addresses()[2];
  tap_requests(world, [&](const net::Address& receiver, const net::Message& message, const Request& request) {
    return !(receiver == third && writes(request, 'C')) &&
           !(message.from.address == third && request.has_copy());
  });
  const Toy toy{.text = "input", .output_bytes = 100'000, .input = toy_bytes("in", 100'000)};
  const Hash job = save(toy);
  world.network.run_for(5s);
  lose_both_disks();
  EXPECT_TRUE(world.result(job) == toy.output());
  world.network.run_for(5s);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

}  // namespace
}  // namespace lazuli::store
