// One replica that is of no use must not keep nodes or clients from the other two.
#include <gtest/gtest.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

constexpr size_t kNodes = 12;

void cut_from_peers(World& world, size_t replica) {
  for (const net::Address& other : world.store.addresses()) {
    if (other != world.store.addresses()[replica]) world.network.cut(world.store.addresses()[replica], other);
  }
}

TEST(LoneReplica, ItsNodesMoveWithTheirJobsAndAreNeverUnlisted) {
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    World world(1, kNodes);
    const Toy slow{.run_ms = 20'000};
    const Hash job = world.submit(slow);
    world.root_of(job);
    cut_from_peers(world, replica);
    const auto lacks_one = [&] {
      return world.store.replica((replica + 1) % kReplicas).counters().nodes != kNodes ||
             std::ranges::any_of(world.nodes, [](const auto& node) {
               return node.second->link().members().size() != kNodes;
             });
    };
    EXPECT_FALSE(world.network.run_until(lacks_one, world.network.now() + 10s));
    EXPECT_EQ(world.finish(job), slow.output());
    EXPECT_EQ(world.log.starts[job], 1);
  }
}

TEST(LoneReplica, NodesStayWithItWhileThereIsNoOther) {
  World world(1, kNodes);
  world.store.kill(1);
  world.store.power_off(2);
  world.network.run_for(10s);
  const auto lacks_one = [&] { return world.store.replica(0).counters().nodes != kNodes; };
  EXPECT_FALSE(world.network.run_until(lacks_one, world.network.now() + 10s));
}

TEST(LoneReplica, NodesFindTheMajorityAfterAllThreeWereAlone) {
  World world(1, kNodes);
  cut_from_peers(world, 0);
  cut_from_peers(world, 1);
  world.network.run_for(10s);
  world.network.heal();
  cut_from_peers(world, 1);
  world.network.run_for(10s);
  EXPECT_EQ(world.store.replica(0).counters().nodes, kNodes);
  EXPECT_EQ(world.store.replica(1).counters().nodes, 0);
}

bool all_are_listed(World& world, size_t count) {
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    if (world.store.replica(replica).counters().nodes != count) return false;
  }
  return std::ranges::all_of(world.nodes,
                             [&](const auto& node) { return node.second->link().members().size() == count; });
}

TEST(OneCutLink, BothEndsListEveryNodeAndNoDeadOne) {
  for (size_t end = 0; end < kReplicas; ++end) {
    World world(1, kNodes);
    world.network.cut(world.store.addresses()[end], world.store.addresses()[(end + 1) % kReplicas]);
    const auto lacks_one = [&] { return !all_are_listed(world, kNodes); };
    EXPECT_FALSE(world.network.run_until(lacks_one, world.network.now() + 20s));
    while (world.nodes.size() > 1) {
      world.network.crash(World::node_address(world.nodes.size() - 1));
      world.nodes.erase(world.nodes.size() - 1);
      world.network.run_for(2s);
      EXPECT_TRUE(all_are_listed(world, world.nodes.size()));
    }
  }
}

uint64_t usual_nodes(World& world) {
  const Hash job = world.submit({});
  world.wait(job);
  world.network.run_for(1s);
  const Record lease = world.store.disk(0).table().get(key_of(Kind::kLease, job)).value();
  return decode<Lease>(lease.value()).usual().nodes();
}

TEST(NodesAway, OnesThatStartAgainWithTheirReplicaCountOnce) {
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    World world;
    world.store.kill(replica);
    for (size_t node = 0; node < 3; ++node) world.network.crash(World::node_address(node));
    world.network.run_for(100ms);
    for (size_t node = 0; node < 3; ++node) world.start_node(node);
    world.network.run_for(500ms);
    world.store.start(replica);
    world.network.run_for(5s);
    EXPECT_EQ(usual_nodes(world), 3);
  }
}

TEST(NodesAway, OnesThatStartAgainAsTheirReplicaFallsSilentCountOnce) {
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    World world;
    cut_from_peers(world, replica);
    for (size_t node = 0; node < 3; ++node) {
      world.network.cut(world.store.addresses()[replica], World::node_address(node));
      world.network.crash(World::node_address(node));
      world.start_node(node);
    }
    world.network.run_for(15s);
    world.network.heal();
    world.network.run_for(15s);
    EXPECT_EQ(usual_nodes(world), 3);
  }
}

TEST(NodesAway, OnesThatShareANameEachCount) {
  World world;
  world.network.emplace<ToyNode>(World::node_address(3), world.store.addresses(), "0", world.log);
  world.network.run_for(15s);
  world.network.crash(World::node_address(3));
  world.network.run_for(5s);
  EXPECT_EQ(usual_nodes(world), 4);
}

TEST(NodesAway, ReplicasThatStartInTurnLearnOfThemAndForgetThemInTime) {
  World world;
  world.network.crash(World::node_address(2));
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.network.run_for(5s);
    world.store.kill(replica);
    world.store.start(replica);
  }
  world.network.run_for(4min);
  EXPECT_EQ(usual_nodes(world), 3);
  world.network.run_for(1min);
  EXPECT_EQ(usual_nodes(world), 2);
}

TEST(NodesAway, ReplicasThatAllRestartWhileIdleExpectThoseOfTheLastJobForAWhile) {
  World world;
  EXPECT_EQ(usual_nodes(world), 3);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
  world.network.crash(World::node_address(2));
  world.network.run_for(5s);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  world.network.run_for(4min);
  EXPECT_EQ(usual_nodes(world), 3);
  world.network.run_for(1min);
  EXPECT_EQ(usual_nodes(world), 2);
}

TEST(NodesAway, OneThatHasGoneIsForgottenThoughTheReplicasKeepRestarting) {
  World world;
  EXPECT_EQ(usual_nodes(world), 3);
  world.network.crash(World::node_address(2));
  for (int restarts = 0; restarts < 3; ++restarts) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
    world.network.run_for(3min);
    usual_nodes(world);
  }
  EXPECT_EQ(usual_nodes(world), 2);
}

// Two replicas answer as if their compilers had made other blocks.
TEST(RollingUpgrade, ARootFindsTheReplicaThatHasItsBlocks) {
  for (size_t holder = 0; holder < kReplicas; ++holder) {
    World world;
    const Hash block = Hash::of(Toy().text + ";");
    world.network.set_tap([&](const net::Address& receiver, net::Message& message) {
      const bool is_from_node = message.from.address.port == World::node_address(0).port;
      if (!is_from_node || receiver == world.store.addresses()[holder]) return;
      if (const size_t at = message.bytes.find(block.view()); at != std::string::npos) message.bytes[at] ^= 1;
    });
    EXPECT_EQ(world.wait(world.submit({})).state(), SAVED);
  }
}

TEST(StalledDisk, ClientsGoRoundItsReplica) {
  World world;
  world.store.disk(0).max_sync_time = 1000h;
  world.finish(world.submit({}));
  const Time start = world.network.now();
  for (int client = 0; client < 20; ++client) {
    const World::User user = world.connect();
    EXPECT_EQ(world.run(user, user.session->list()).jobs.size(), 1);
  }
  EXPECT_LT(world.network.now() - start, 10s);
}

}  // namespace
}  // namespace lazuli::store
