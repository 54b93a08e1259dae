// How one value, or one job's code, reaches many nodes. Checked in virtual time.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"
#include "code/block.h"
#include "simulation/repairs_only.h"
#include "simulation/targets.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kNodes = 200;
constexpr uint64_t kTableBytes = 8000 * 8;  // At least, in packets.

class HotThunk : public testing::TestWithParam<const char*> {
 protected:
  uint64_t bytes_sent(size_t node) {
    return trial_.heaps(node).empty() ? 0 : trial_.heaps(node).front()->counters().bytes_sent;
  }
  size_t unstarted_sparks() {
    size_t count = 0;
    for (size_t node = 0; node < kNodes; ++node) {
      for (const auto& [run, job] : trial_.node(node)->node().jobs())
        count += job->evaluation()->scheduler().sparks().size();
    }
    return count;
  }
  // Runs until all the readers wait, and returns the one node that still works.
  size_t await_evaluator() {
    trial_.network().run_for(300ms);
    for (int tries = 0; tries < 50 && (unstarted_sparks() > 0 || trial_.nodes_at_work() > 1); ++tries)
      trial_.network().run_for(10ms);
    EXPECT_EQ(trial_.nodes_at_work(), 1);
    for (size_t node = 0; node < kNodes; ++node) {
      for (const auto& [run, job] : trial_.node(node)->node().jobs()) {
        if (job->evaluation()->scheduler().tasks().ready() > 0) return node;
      }
    }
    return 0;
  }

  const Program program_ =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Crowd.hs", {GetParam(), "600"});
  // As late in a job: every node is there, so every reader begins before any has had to wait.
  Trial trial_{program_, kNodes, 200us, {}, 1, 1, {.first_nodes = kNodes}};
};
INSTANTIATE_TEST_SUITE_P(Binding, HotThunk, testing::Values("let", "top"));

TEST_P(HotThunk, IsEvaluatedOnceAndSpreadsAsATree) {
  const size_t evaluator = await_evaluator();
  uint64_t from_evaluator = 0;
  trial_.run_until_answered(kNever, [&] {
    from_evaluator = std::max(from_evaluator, bytes_sent(evaluator));
    return false;
  });
  EXPECT_EQ(trial_.answer(), program_.evaluate());
  const store::Stats& stats = trial_.stats();
  EXPECT_EQ(stats.duplicate_evaluations(), 0);
  ASSERT_GT(stats.nodes_used(), kNodes / 2);
  const uint64_t copy_bytes = stats.graph_bytes_sent() / stats.nodes_used();
  EXPECT_LT(copy_bytes, 3 * kTableBytes);
  EXPECT_LE(from_evaluator, 8 * copy_bytes);
  EXPECT_LE(stats.more().at("max_node_contacts"), 64);
}

TEST(HotThunkAtTheStart, IsEvaluatedOnceAndSpreadsAsATreeWhileNodesAreInvited) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Crowd.hs", {"let", "600"});
  Trial trial(program, kNodes);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  const store::Stats& stats = trial.stats();
  EXPECT_EQ(stats.duplicate_evaluations(), 0);
  ASSERT_GT(stats.nodes_used(), kNodes / 2);
  const uint64_t copy_bytes = stats.graph_bytes_sent() / stats.nodes_used();
  EXPECT_LT(copy_bytes, 3 * kTableBytes);
  EXPECT_LE(stats.max_node_bytes_sent(), 8 * copy_bytes);
  // Each wave gives a node some other neighbours.
  EXPECT_LE(stats.more().at("max_node_contacts"), 96);
}

// Only the chain that the root waits on is probed for a loop.
TEST_P(HotThunk, ItsWaitersAreSilent) {
  await_evaluator();
  std::vector<uint64_t> before;
  for (size_t node = 0; node < kNodes; ++node) before.push_back(bytes_sent(node));
  trial_.network().run_for(100ms);
  EXPECT_EQ(trial_.nodes_at_work(), 1);
  size_t senders = 0;
  for (size_t node = 0; node < kNodes; ++node) senders += bytes_sent(node) > before[node] ? 1 : 0;
  EXPECT_LT(senders, kNodes / 10);
}

TEST_P(HotThunk, ItsEvaluatorMayDie) {
  trial_.network().crash(trial_.address(await_evaluator()));
  trial_.finish();
  EXPECT_EQ(trial_.answer(), program_.evaluate());
}

TEST_P(HotThunk, ItsRelaysMayDieHalfWay) {
  const RepairsOnly repairs_only;
  const size_t evaluator = await_evaluator();
  for (int deaths = 0; deaths < 6; ++deaths) {
    std::optional<size_t> relay;
    trial_.run_until_answered(kNever, [&] {
      for (size_t node = 0; node < kNodes && !relay; ++node) {
        if (node != evaluator && bytes_sent(node) > kTableBytes && node != trial_.root()) relay = node;
      }
      return relay.has_value();
    });
    ASSERT_TRUE(relay.has_value());
    const net::Address address = trial_.address(relay.value_or(0));
    deaths % 2 == 0 ? trial_.network().crash(address) : trial_.network().power_off(address);
  }
  trial_.finish();
  EXPECT_EQ(trial_.answer(), program_.evaluate());
  EXPECT_EQ(later_runs(trial_.stats()), 0);
}

Program compile(const char* name, const std::string& source) {
  const std::filesystem::path file = fmt::format("{}{}{}.hs", testing::TempDir(), name, getpid());
  replace_file(file, source);
  Program program = Program::compile(file, {});
  std::filesystem::remove(file);
  return program;
}

// Of two sizes, since a large job asks for constants through its tree.
TEST(Constants, SlowOnesAreEvaluatedSideBySide) {
  std::string source =
      "import Control.Parallel.Strategies\nspin :: Int -> Int\nspin x = sum (map (`mod` x) [1 .. 100000])\n";
  std::string cases = "pick :: Int -> Int\npick i = case i of\n";
  for (int i = 1; i <= 32; ++i) {
    source += fmt::format("c{0} :: Int\nc{0} = spin {0}\n{{-# NOINLINE c{0} #-}}\n", i);
    cases += fmt::format("  {0} -> c{0}\n", i);
  }
  const Program program =
      compile("Constants", source + cases + "main = print (sum (parMap rseq pick [1 .. 32]))\n");
  const Duration alone = Trial(program, 1).finish();
  for (const size_t nodes : {16, 80}) {
    Trial trial(program, nodes);
    aim_above(fmt::format("gain on {} nodes", nodes), gain(alone, trial.finish()), 4);
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_EQ(trial.stats().duplicate_evaluations(), 0);
  }
}

// Sparks call the last of `depth` functions, each of which is a block that calls the one before.
Program chain_of_calls(int depth) {
  std::string source =
      "import Control.Parallel.Strategies\nf0 :: Int -> Int\nf0 x = sum (map (`mod` 7) [1 .. x])\n";
  for (int i = 1; i <= depth; ++i)
    source += fmt::format("f{0} :: Int -> Int\nf{0} x = f{1} (x + 1) `mod` {2}\n{{-# NOINLINE f{0} #-}}\n", i,
                          i - 1, 900 + i);
  source += fmt::format("main = print (sum (parMap rseq f{} [20001 .. 20100]))\n", depth);
  return compile("Chain", source);
}

TEST(Code, HoweverDeepItCostsOneRoundTripAndNoBlockGoesTwice) {
  constexpr Duration kRoundTrip = 40ms;
  constexpr size_t kFewNodes = 5;
  spdlog::set_level(spdlog::level::off);
  const Program program = chain_of_calls(100);
  ASSERT_GT(program.executable.blocks.size(), 100);
  size_t code_bytes = 0;
  for (const code::NamedBlock& block : program.executable.blocks) code_bytes += block.bytes.size();

  Cluster cluster(1,
                  {.nodes = kFewNodes,
                   .network = {.min_delay = kRoundTrip / 2, .max_delay = kRoundTrip / 2},
                   .settings = {.safe_points_per_run = 500},
                   .slice = 1ms},
                  program);
  cluster.submit();
  std::map<size_t, Time> joined_at;
  std::map<size_t, Time> loaded_at;
  cluster.run_until_answered(kNever, [&] {
    for (size_t node = 0; node < kFewNodes; ++node) {
      if (!cluster.node(node)->node().jobs().empty()) joined_at.try_emplace(node, cluster.network().now());
      if (!cluster.heaps(node).empty()) loaded_at.try_emplace(node, cluster.network().now());
    }
    return false;
  });
  EXPECT_EQ(cluster.answer(), program.evaluate());
  ASSERT_EQ(loaded_at.size(), kFewNodes);
  for (const auto& [node, time] : loaded_at) EXPECT_LT(time - joined_at[node], kRoundTrip * 5 / 4) << node;
  EXPECT_EQ(cluster.status().stats().code_bytes_sent(), (kFewNodes - 1) * code_bytes);
}

// A changed block that ran could go unnoticed, so what shows its refusal is that the store is asked.
TEST(Code, ABlockThatAPeerHasChangedIsRefused) {
  spdlog::set_level(spdlog::level::off);
  constexpr size_t kFewNodes = 4;
  const Program program = chain_of_calls(1);
  const std::string& block = program.executable.blocks.back().bytes;
  const std::string image = code::Block::parse(block).image;
  Cluster cluster(1, {.nodes = kFewNodes, .settings = {.safe_points_per_run = 500}, .slice = 1ms}, program);
  size_t changed = 0;
  cluster.network().set_tap([&](const net::Address& /*receiver*/, net::Message& message) {
    const size_t at = message.bytes.find(block);
    if (message.channel != net::Channel::kCode || at == std::string::npos) return;
    message.bytes[at + block.find(image)] ^= 1;
    ++changed;
  });
  cluster.submit();
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 60s));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  EXPECT_GE(changed, kFewNodes - 1);
  EXPECT_EQ(cluster.status().stats().more().at("nodes_with_code"), kFewNodes);
  EXPECT_EQ(cluster.status().stats().more().at("code_requests_to_store"), kFewNodes);
}

}  // namespace
}  // namespace lazuli::simulation
