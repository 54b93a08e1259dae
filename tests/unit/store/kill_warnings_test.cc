#include "store/services/kill_warnings.h"

#include <gtest/gtest.h>

namespace lazuli::store {
namespace {

class KillWarning : public testing::Test {
 protected:
  static constexpr uint64_t kBoot = 7;
  static constexpr uint64_t kKills = 3;

  KillWarning() {
    Crash crash;
    crash.mutable_kills()->set_boot(kBoot);
    crash.mutable_kills()->set_on_machine(kKills);
    warnings.on_warning(node, "a", crash, Time{});
  }

  void start(const std::string& name, uint64_t boot, uint64_t kills) {
    NodeState& state = nodes[{node.address, nodes.size() + 2}];
    state.set_name(name);
    state.mutable_kills_at_start()->set_boot(boot);
    state.mutable_kills_at_start()->set_on_machine(kills);
  }
  size_t proven_after(Duration time) { return warnings.take_proven(nodes, Time{time}).size(); }

  const net::Peer node{net::Address::loopback(1), 1};
  std::map<net::Peer, NodeState> nodes;
  KillWarnings warnings;
};

TEST_F(KillWarning, IsProvenOnceByAnyLaterNodeOfItsMachine) {
  start("elsewhere", kBoot + 1, kKills + 1);
  start("neighbour", kBoot, kKills);
  EXPECT_EQ(proven_after(1s), 0);
  start("renamed", kBoot, kKills + 1);
  EXPECT_EQ(proven_after(60s), 1);
  EXPECT_EQ(proven_after(61s), 0);
}

TEST_F(KillWarning, ProvesNothingWhileItsNodeLives) {
  nodes[node].set_name("a");
  start("neighbour", kBoot, kKills + 1);
  EXPECT_EQ(proven_after(1s), 0);
  warnings.on_sign_of_life(node, Time{3s});
  nodes.erase(node);
  EXPECT_EQ(proven_after(4s), 0);
}

TEST_F(KillWarning, IsVoidOnceItsNodeIsBackWithTheSameCount) {
  start("a", kBoot, kKills);
  EXPECT_EQ(proven_after(1s), 0);
  start("neighbour", kBoot, kKills + 1);
  EXPECT_EQ(proven_after(2s), 0);
}

TEST_F(KillWarning, IsVoidAfterALongAbsence) {
  start("a", kBoot, kKills + 1);
  EXPECT_EQ(proven_after(1h), 0);
}

}  // namespace
}  // namespace lazuli::store
