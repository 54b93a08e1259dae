#include "sched/members/roster.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace lazuli::sched {
namespace {

// Four to a machine.
std::vector<net::Peer> members(uint32_t count) {
  std::vector<net::Peer> peers;
  for (uint32_t i = 0; i < count; ++i) peers.push_back({{i / 4, static_cast<uint16_t>(1 + i % 4)}, i + 1});
  return peers;
}

// The most hops that work needs from one place to any other that is present.
size_t hops_from(const Roster& roster, size_t source) {
  std::map<net::Peer, std::vector<size_t>> sleepers;
  size_t present = 0;
  for (size_t place = 0; place < roster.size(); ++place) {
    if (!roster.is_present(place)) continue;
    ++present;
    for (const net::Peer& lifeline : roster.lifelines(place)) sleepers[lifeline].push_back(place);
  }
  std::map<size_t, size_t> hops{{source, 0}};
  std::vector<size_t> order{source};
  for (size_t next = 0; next < order.size(); ++next) {
    for (const size_t sleeper : sleepers[roster.at(order[next])]) {
      if (hops.emplace(sleeper, hops[order[next]] + 1).second) order.push_back(sleeper);
    }
  }
  return hops.size() == present ? hops[order.back()] : SIZE_MAX;
}

TEST(Roster, LifelinesAreFewAndReachEveryNode) {
  const std::vector<net::Peer> all = members(1000);
  const Roster roster(all[123], Members(all));
  EXPECT_LE(roster.lifelines(999).size(), 6);
  EXPECT_LE(hops_from(roster, 0), 4);
  EXPECT_LE(hops_from(roster, 777), 15);
}

TEST(Roster, LifelinesCloseOverDeadMachines) {
  std::vector<net::Peer> all = members(200);
  Roster roster(all[0], Members(all));
  all.erase(all.begin() + 1, all.begin() + 150);
  EXPECT_TRUE(roster.update(all));
  EXPECT_LE(hops_from(roster, 0), 10);
}

TEST(Roster, PlacesOutliveChangesAndEncoding) {
  std::vector<net::Peer> all = members(12);
  Roster roster(all[5], Members({all.begin(), all.begin() + 10}));
  const net::Peer third = roster.at(3);
  const net::Peer dead = all[6];
  std::erase(all, dead);
  EXPECT_TRUE(roster.update(all));
  EXPECT_FALSE(roster.update(all));

  const Roster copy = Roster::decode(roster.encode(), roster.members());
  EXPECT_EQ(copy.version(), 2);
  EXPECT_EQ(copy.place_of(third), 3);
  EXPECT_EQ(copy.place_of(all.back()), 11);
  EXPECT_FALSE(copy.is_present(copy.place_of(dead).value_or(0)));
  EXPECT_THROW(Roster::decode(roster.encode().substr(0, 20), roster.members()), Error);
}

TEST(Roster, ClosedNodesStayPresentAndTheRootAlwaysTakesWork) {
  const std::vector<net::Peer> all = members(4);
  Roster roster(all[1], Members(all));
  roster.close({.copy_place = 3});
  const Roster racing = Roster::decode(roster.encode(), roster.members());
  EXPECT_EQ(racing.version(), 2);
  EXPECT_TRUE(racing.takes_work(2) && !racing.takes_work(3) && racing.is_present(3));

  roster.close({.is_home = true});
  const Roster home = Roster::decode(roster.encode(), roster.members());
  EXPECT_TRUE(home.takes_work(0) && !home.takes_work(1) && !home.takes_work(3));

  roster.close({.copy_place = 4});
  EXPECT_THROW(Roster::decode(roster.encode(), roster.members()), Error);
}

TEST(Roster, TheTreeHoldsEveryNodeOnceBelowAnEarlierOne) {
  const std::vector<net::Peer> all = members(120);
  for (ptrdiff_t founders = 0; founders <= 100; ++founders) {
    Roster roster(all[7], Members({all.begin(), all.begin() + founders}));
    roster.update(all);
    ASSERT_EQ(roster.size(), all.size());
    std::vector<int> parents(all.size());
    for (size_t place = 0; place < all.size(); ++place) {
      EXPECT_EQ(roster.place_of(roster.at(place)), place);
      EXPECT_LE(roster.children(place).size(), Roster::kFanOut);
      for (const size_t child : roster.children(place)) {
        EXPECT_GT(child, place);
        EXPECT_EQ(std::ranges::count(roster.lifelines(child), roster.at(place)), 1);
        ++parents[child];
      }
    }
    EXPECT_EQ(std::ranges::count(parents, 1), all.size() - 1);
  }
}

TEST(Roster, NeighboursAreMutualAndTheSameUnderEveryRoot) {
  const std::vector<net::Peer> all = members(1000);
  const Roster one(all[0], Members(all));
  const Roster another(all[600], Members(all));
  for (const net::Peer& peer : one.neighbours(700, false, 12))
    EXPECT_EQ(std::ranges::count(one.neighbours(one.place_of(peer).value_or(0), false, 12), all[700]), 1);
  EXPECT_EQ(one.neighbours(700, false, 12), another.neighbours(100, false, 12));
}

TEST(Roster, NodesThatAreNotInvitedAreInNoShape) {
  std::vector<net::Peer> all = members(300);
  Roster roster(all[0], Members(all), 18);
  all.erase(all.begin() + 100);
  all.erase(all.begin() + 5);
  EXPECT_TRUE(roster.update(all));
  for (const size_t invited : {18, 36, 300}) {
    EXPECT_EQ(roster.invite(invited), invited > 18);
    const Roster copy = Roster::decode(roster.encode(), roster.members());
    EXPECT_EQ(copy.size(), invited);
    EXPECT_EQ(copy.present(), invited - (copy.is_whole() ? 2 : 1));
    size_t edges = 0;
    for (size_t place = 0; place < invited; ++place) {
      edges += copy.children(place).size();
      for (const auto& peers :
           {copy.lifelines(place), copy.neighbours(place, true, 8), copy.neighbours(place, false, 8)}) {
        for (const net::Peer& peer : peers) EXPECT_LT(copy.place_of(peer).value_or(invited), invited);
      }
    }
    EXPECT_EQ(edges, invited - 1);
  }
}

TEST(Roster, NeighboursAreSplitByMachine) {
  const std::vector<net::Peer> all = members(40);
  const Roster roster(all[0], Members(all));
  EXPECT_EQ(roster.neighbours(0, true, 16).size(), 3);
  const std::vector<net::Peer> far = roster.neighbours(0, false, 12);
  EXPECT_EQ(far.size(), 12);
  for (const net::Peer& peer : far) EXPECT_FALSE(peer.address.same_machine(all[0].address));
}

}  // namespace
}  // namespace lazuli::sched
