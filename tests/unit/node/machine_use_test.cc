#include "node/machine_use.h"

#include <gtest/gtest.h>

#include "node/tally.h"

namespace lazuli::node {
namespace {

constexpr size_t kGiB = size_t{1} << 30;

// A node with 1 GiB finds that machine 1 lacks 2 GiB, and the run has another node.
size_t room_beside(uint64_t machine, size_t used_bytes) {
  MachineUse first;
  MachineUse second;
  first.note(kGiB, {.lacking_bytes = 2 * kGiB, .room_bytes = kGiB});
  second.note(used_bytes, {});
  second.note(0, {});
  wire::Tally total;
  wire::Tally part;
  first.count(1, total);
  second.count(machine, part);
  add_to(total, part);
  return room_beside_other_programs(total);
}

TEST(MachineUse, WhatTheRunTakesOnOtherNodesOfTheMachineIsNoExcuse) {
  EXPECT_EQ(room_beside(1, kGiB), 0);
  EXPECT_EQ(room_beside(1, kGiB / 2), kGiB);
  EXPECT_EQ(room_beside(2, 100 * kGiB), kGiB);
}

TEST(MachineUse, AShortageThatHasEndedCountsOnlyIfTheRunPaidForIt) {
  for (const bool has_paid : {false, true}) {
    MachineUse use;
    use.note(kGiB, {.lacking_bytes = 1, .room_bytes = kGiB});
    if (has_paid) use.on_ran_short();
    use.on_room_known();
    use.note(kGiB, {});
    wire::Tally tally;
    use.count(1, tally);
    EXPECT_EQ(room_beside_other_programs(tally), has_paid ? kGiB : 0);
  }
}

TEST(MachineUse, AShortageCountsUntilTheWorkerKnowsThatItHasEnded) {
  MachineUse use;
  use.note(kGiB, {.lacking_bytes = 1, .room_bytes = kGiB});
  use.note(kGiB, {});
  wire::Tally tally;
  use.count(1, tally);
  EXPECT_EQ(room_beside_other_programs(tally), kGiB);
}

}  // namespace
}  // namespace lazuli::node
