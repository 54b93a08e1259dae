#include "policy/annexes.h"

#include <gtest/gtest.h>

#include <map>

namespace lazuli::policy {
namespace {

// Every node has 800 bytes of memory. Gives what each annex keeps.
std::map<size_t, uint64_t> annexed(const std::vector<PlacedPart>& parts,
                                   const std::vector<uint64_t>& disk_bytes) {
  std::map<size_t, uint64_t> kept;
  for (const Annex& annex : choose_annexes(parts, std::vector<uint64_t>(disk_bytes.size(), 800), disk_bytes))
    kept[annex.node] += annex.bytes;
  return kept;
}

TEST(Annexes, APartThatFitsItsHostHasNone) {
  EXPECT_TRUE(annexed({{0, 2100, 0}}, {1600, 1600}).empty());
  EXPECT_TRUE(annexed({{0, 790, 1700}}, {1600, 1600}).empty());
}

TEST(Annexes, WhatTheWriterHadSpilledCountsToo) {
  const std::map<size_t, uint64_t> kept = annexed({{0, 100, 2900}}, {1600, 1600});
  EXPECT_NEAR(kept.at(1), 1200, 1);
}

TEST(Annexes, TheRoomiestNodesAreTakenFirstAndNoneIsOverfilled) {
  const std::map<size_t, uint64_t> kept = annexed({{0, 4000, 0}, {1, 700, 0}}, {1600, 1600, 1600, 0});
  EXPECT_EQ(kept.size(), 2);
  EXPECT_EQ(kept.at(2), 1800);
  EXPECT_NEAR(kept.at(1), 400, 1);
}

TEST(Annexes, NoneAreChosenIfAllTheNodesTogetherLackRoom) {
  EXPECT_TRUE(annexed({{0, 6000, 0}}, {1600, 1600, 1600}).empty());
}

}  // namespace
}  // namespace lazuli::policy
