// What nodes keep for the store: see Note [Third copies].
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
  void expect_deleted(const Hash& job) {
    EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("has been deleted"));
  }

  DataWorld world{1, 0};
  fs::path folder;
};

TEST_F(Witnesses, ANodeDropsItsCopyOfAJobThatHasBeenDeleted) {
  send_third_away();
  const Hash job = save();
  world.network.run_for(1s);
  ASSERT_FALSE(fs::is_empty(folder / "0"));
  remove(job);
  world.network.run_for(2s);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
  expect_deleted(job);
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
    const Hash job = save();
    world.network.run_for(500ms);
    world.store.kill(2);
    world.store.disk(2).room = SimDisk::Room::kPlenty;
    lose_both_disks();
    EXPECT_EQ(world.result(job), Toy().output());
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
  const std::array copies{world.store.disk(0).table(), world.store.disk(1).table()};
  save();
  world.network.run_for(1s);
  stop_node(0);
  world.restart_all([&](size_t replica) {
    if (replica != 2) world.store.disk(replica).table() = copies.at(replica);
  });
  EXPECT_FALSE(world.store.replica(2).counters().results_may_be_lost);
  start_node(0);
  EXPECT_TRUE(world.store.replica(2).counters().results_may_be_lost);
}

TEST_F(Witnesses, ACopyThatComesBackLateDoesNotUndoTheAcceptanceOfItsLoss) {
  send_third_away();
  const Hash job = save();
  world.network.run_for(1s);
  stop_node(0);
  lose_both_disks();
  ASSERT_TRUE(world.store.replica(2).counters().results_may_be_lost);
  world.accept_loss();
  start_node(0);
  EXPECT_EQ(world.result(job), Toy().output());
  EXPECT_FALSE(world.store.replica(2).counters().results_may_be_lost);
}

TEST_F(Witnesses, ACopyOutlastsTwoEmptyFoldersThatServeBeforeTheThirdReturns) {
  send_third_away();
  const Hash job = save();
  world.network.run_for(1s);
  for (const size_t replica : {0, 1}) {
    world.store.kill(replica);
    world.store.disk(replica).wipe();
  }
  for (const size_t replica : {0, 1}) world.store.start(replica);
  world.network.run_for(10s);
  world.store.start(2);
  world.network.run_for(5s);
  EXPECT_EQ(world.result(job), Toy().output());
}

TEST_F(Witnesses, ADeletionThatAnEarlierReleaseKeptIsDropped) {
  const Hash job = save();
  stop_node(0);
  Testimony deletion;
  deletion.set_subject(bytes_of(job));
  *deletion.add_records() = tombstone(job);
  fs::create_directories(folder / "0");
  replace_file(folder / "0" / job.hex(), deletion.SerializeAsString());
  start_node(0);
  EXPECT_EQ(world.result(job), Toy().output());
  EXPECT_TRUE(fs::is_empty(folder / "0"));
}

TEST_F(Witnesses, DamagedFilesAreDropped) {
  send_third_away();
  const std::array jobs{save(), save(), save()};
  world.network.run_for(1s);
  stop_node(0);
  std::string bytes = read_file(folder / "0" / jobs[0].hex());
  bytes.at(bytes.find(Toy().output())) ^= 1;
  replace_file(folder / "0" / jobs[0].hex(), bytes);
  replace_file(folder / "0" / jobs[1].hex(), "");
  replace_file(folder / "0" / (jobs[1].hex() + ".draft"), bytes);
  lose_both_disks();
  start_node(0);
  EXPECT_EQ(world.result(jobs[2]), Toy().output());
  EXPECT_EQ(world.count(Kind::kOutcome), 1);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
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

TEST_F(Witnesses, ALateNodeEndsNoJobThatWasSubmittedAgainAfterTheLoss) {
  send_third_away();
  ASSERT_EQ(world.wait(world.submit({.text = "forever", .key = "k", .limit_seconds = 1})).state(), FAILED);
  world.network.run_for(1s);
  stop_node(0);
  lose_both_disks();
  start_node(1);
  const Hash running = world.submit({.text = "forever", .key = "k"});
  start_node(0);
  world.network.run_for(5s);
  EXPECT_EQ(world.status(running).state(), RUNNING);
  EXPECT_TRUE(fs::is_empty(folder / "0"));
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
