#include "sched/shards/shard_plan.h"

#include <gtest/gtest.h>

#include <set>

#include "sched/shards/known_plans.h"

namespace lazuli::sched {
namespace {

using table::Zone;

constexpr int kDepth = 10;
constexpr size_t kShards = size_t{1} << kDepth;

net::Peer node(size_t number) { return {{1, static_cast<uint16_t>(1 + number)}, {1, 1}}; }

std::vector<net::Peer> equal_owners(size_t nodes, size_t shards = kShards) {
  std::vector<net::Peer> owners;
  for (size_t shard = 0; shard < shards; ++shard) owners.push_back(node(shard * nodes / shards));
  return owners;
}

std::set<net::Peer> partners_of(const ShardPlan& plan, const net::Peer& owner, int depth) {
  std::set<net::Peer> partners;
  for (size_t shard = 0; shard < size_t{1} << depth; ++shard) {
    const Zone zone = Zone::of_shard(depth, shard);
    if (plan.share_of(zone).owner == owner) partners.insert(plan.partner_of(zone).value_or(owner));
  }
  return partners;
}

TEST(ShardPlan, OnlyALargeTablesSparesGoToSeveralPartners) {
  for (const size_t nodes : {2, 3, 8, 32}) {
    const ShardPlan large(node(0), equal_owners(nodes));
    EXPECT_EQ(partners_of(large, node(1), kDepth).size(), (nodes + 1) / 2);
    EXPECT_FALSE(partners_of(large, node(1), kDepth).contains(node(1)));
    EXPECT_EQ(partners_of(ShardPlan(node(0), equal_owners(nodes, 64)), node(1), 6).size(), 1);
    EXPECT_EQ(large.partner_of(Zone::of_shard(kDepth, 0)), std::nullopt);
  }
}

TEST(ShardPlan, AfterALossOnlyThatNodesShardsAreNewAndTheyKeepTheirPartners) {
  const ShardPlan before(node(0), equal_owners(8));
  const ShardPlan after(before, equal_owners(3), [](const net::Peer& peer) { return peer == node(5); });
  for (size_t shard = 0; shard < kShards; ++shard) {
    const Zone zone = Zone::of_shard(kDepth, shard);
    const bool was_lost = before.share_of(zone).owner == node(5);
    ASSERT_EQ(after.share_of(zone).is_new, was_lost);
    ASSERT_EQ(after.share_of(zone).owner, was_lost ? equal_owners(3)[shard] : before.share_of(zone).owner);
    ASSERT_EQ(after.partner_of(zone) == before.partner_of(zone), before.partner_of(zone) != node(5));
  }
}

TEST(KnownPlans, APlanThatIsLikeTheLastTakesOneByte) {
  KnownPlans sender;
  KnownPlans receiver;
  const auto bytes_of = [&](size_t nodes) {
    const auto plan = std::make_shared<const ShardPlan>(node(0), equal_owners(nodes));
    ByteWriter out;
    sender.write(plan, node(1), out);
    ByteReader in(out.view());
    EXPECT_TRUE(*receiver.read(node(0), in) == *plan);
    return out.view().size();
  };
  EXPECT_GT(bytes_of(100), 1);
  EXPECT_EQ(bytes_of(100), 1);
  EXPECT_GT(bytes_of(99), 1);
  sender.on_peer_lost(node(1));
  receiver.on_peer_lost(node(0));
  EXPECT_GT(bytes_of(99), 1);
}

}  // namespace
}  // namespace lazuli::sched
