// Jobs on a healthy store.
#include <gmock/gmock.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST(Jobs, InputsAndResultsSurviveEveryChunkBoundary) {
  World world;
  for (const size_t size : {size_t{0}, size_t{1}, kMaxTailBytes, kMaxTailBytes + 1, kChunkBytes - 1,
                            kChunkBytes, kChunkBytes + 1, 12 * kChunkBytes + kMaxTailBytes + 1}) {
    const size_t block_bytes = std::string("input;").size();
    const Toy toy{"input", size - std::min(size, block_bytes), 1, toy_bytes("in", size)};
    EXPECT_TRUE(world.finish(world.submit(toy)) == toy.output()) << size;
  }
}

TEST(Jobs, ALargeProgramOutlivesEveryCacheAndIsDeletedWithItsJob) {
  World world(1, 0);
  const Toy toy{std::string(kChunkBytes, ' ')};
  const Hash job = world.submit(toy);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  world.start_node(0);
  EXPECT_TRUE(world.finish(job) == toy.output());
  world.run(world.admin(), world.admin().session->remove(job));
  world.network.run_for(1s);
  EXPECT_TRUE(world.store.disk(0).table().scan(prefix_of(Kind::kProgram), "", 1).empty());
}

TEST(Jobs, InputIsNotReadUnlessTheProgramUsesIt) {
  World world;
  Submission submission = Toy().submission();
  submission.read_input = [](std::span<char>) -> size_t { throw Error("it was read"); };
  EXPECT_EQ(world.finish(world.run(world.admin(), world.admin().session->submit(submission, ""))),
            Toy().output());
}

TEST(Jobs, TheSameKeyNamesTheSameJobAndNoKeyANewOne) {
  World world;
  const Hash keyed = world.submit({.key = "k"});
  world.wait(keyed);
  EXPECT_EQ(world.submit({.key = "k"}), keyed);
  EXPECT_NE(world.submit({.output_bytes = 11, .key = "k"}), keyed);
  EXPECT_NE(world.submit({.text = "input", .input = "a", .key = "k"}),
            world.submit({.text = "input", .input = "b", .key = "k"}));
  EXPECT_NE(world.submit({}), world.submit({}));
  world.network.run_for(5s);
  EXPECT_EQ(world.log.starts.size(), 6);
  EXPECT_THAT(world.log.starts, testing::Each(testing::Pair(testing::_, 1)));
}

TEST(Jobs, ErrorsReachTheUser) {
  World world;
  EXPECT_EQ(exit_of([&] { world.submit({"wrong"}); }), "1: Main.hs:1:1: error: wrong");
  EXPECT_EQ(exit_of([&] { world.finish(world.submit({"error"})); }), "1: divide by zero");
  EXPECT_THAT(exit_of([&] { world.result(world.submit({"forever"})); }), HasSubstr("has no result yet"));
  EXPECT_THAT(exit_of([&] { world.wait(Hash::of("none")); }), StartsWith("1: there is no job"));
}

TEST(Jobs, OversizedSubmissionsAreRefused) {
  World world;
  EXPECT_THAT(exit_of([&] { world.submit({std::string(kMaxSourceBytes, 'x')}); }),
              StartsWith("69: the program has"));
  EXPECT_THAT(exit_of([&] { world.submit({.key = std::string(kMaxKeyBytes + 1, 'x')}); }),
              StartsWith("69: the key"));
}

TEST(Jobs, CancelStopsTheRootAndCannotUndoASavedResult) {
  World world;
  const Hash endless = world.submit({"forever"});
  const size_t root = world.root_of(endless);
  EXPECT_EQ(world.run(world.admin(), world.admin().session->cancel(endless)).state(), CANCELLED);
  world.network.run_for(10ms);
  EXPECT_EQ(world.nodes[root]->roots(), 0);

  const Hash saved = world.submit({});
  world.wait(saved);
  EXPECT_EQ(world.run(world.admin(), world.admin().session->cancel(saved)).state(), SAVED);
}

TEST(Jobs, AJobWaitsForANodeToJoin) {
  World world(1, 0);
  const Hash job = world.submit({});
  world.network.run_for(10s);
  EXPECT_EQ(world.status(job).state(), QUEUED);
  world.start_node(0);
  EXPECT_EQ(world.finish(job), Toy().output());
  EXPECT_EQ(world.log.starts[job], 1);
}

TEST(Jobs, RootsAreSpreadOverTheNodes) {
  World world(1, 4);
  for (int i = 0; i < 8; ++i) world.root_of(world.submit({"forever"}));
  for (const auto& [index, node] : world.nodes) EXPECT_EQ(node->roots(), 2);
}

TEST(Jobs, AProgramIsCompiledOnceForAllReplicas) {
  World world;
  EXPECT_GT(world.wait(world.submit({})).stats().compile_seconds(), 0);
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    if (world.store.replica(replica).counters().compilations == 1) world.store.kill(replica);
  }
  EXPECT_EQ(world.wait(world.submit({})).stats().compile_seconds(), 0);
}

TEST(Jobs, TheListSpansPagesInOrderOfSubmission) {
  World world;
  std::vector<std::string> ids;
  for (int i = 0; i < 600; ++i) {
    ids.push_back(bytes_of(world.submit({})));
    world.network.run_for(1ms);
  }
  std::vector<std::string> listed;
  for (const JobStatus& job : world.run(world.admin(), world.admin().session->list()).jobs) {
    listed.push_back(job.id());
  }
  EXPECT_TRUE(listed == ids);
}

TEST(Jobs, ATraceFollowsTheOutcome) {
  World world;
  const Hash job = world.submit({"traced"});
  world.wait(job);
  Request request;
  request.mutable_get_trace()->set_job(bytes_of(job));
  EXPECT_EQ(world.run(world.admin(), world.admin().session->ask(request)).data(0), "{}");
}

TEST(Jobs, DeletingFreesEveryDiskAndAnOldDiskCannotBringTheJobBack) {
  World world;
  const Toy toy{"input", 2 * kChunkBytes, 1, toy_bytes("in", 2 * kChunkBytes), "k"};
  const Hash job = world.submit(toy);
  world.wait(job);
  world.network.run_for(1s);
  const MemoryTable backup = world.store.disk(0).table();
  world.run(world.admin(), world.admin().session->remove(job));
  world.store.kill(0);
  world.store.disk(0).table() = backup;
  world.store.start(0);
  world.network.run_for(2s);

  for (size_t replica = 0; replica < kReplicas; ++replica) {
    std::vector<Record> left = world.store.disk(replica).table().scan("", "", 100);
    std::erase_if(left, [](const Record& record) { return kind_of(record.key()) == Kind::kMark; });
    EXPECT_EQ(left.size(), 2);
    for (const Record& record : left) EXPECT_EQ(kind_of(record.key()), Kind::kTombstone);
  }
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("has been deleted"));
  EXPECT_THAT(exit_of([&] { world.submit(toy); }), HasSubstr("another --id"));
  EXPECT_THAT(
      exit_of([&] { world.run(world.admin(), world.admin().session->remove(world.submit({"forever"}))); }),
      HasSubstr("cancel it first"));
}

TEST(Members, EveryNodeLearnsOfJoinsAndDeathsEvenWhenAReplicaDies) {
  World world(1, 30);
  for (const auto& [index, node] : world.nodes) EXPECT_EQ(node->link().members().size(), 30);
  world.store.power_off(0);
  world.network.power_off(World::node_address(0));
  world.nodes.erase(0);
  world.start_node(30);
  world.start_node(31);
  world.network.run_for(6s);
  for (const auto& [index, node] : world.nodes) {
    EXPECT_EQ(node->link().members().size(), 31);
    EXPECT_EQ(node->link().members(), world.nodes[1]->link().members());
  }
}

TEST(Members, IdleNodesCostNoMessages) {
  const auto messages_in_ten_seconds = [](size_t nodes) {
    World world(1, nodes);
    const uint64_t before = world.network.messages_delivered();
    world.network.run_for(10s);
    return world.network.messages_delivered() - before;
  };
  EXPECT_LE(messages_in_ten_seconds(1000), messages_in_ten_seconds(1) + 20);
}

}  // namespace
}  // namespace lazuli::store
