// Sparks that read stored data: see Note [Stored data], and node/data_relay.h.
#include <gmock/gmock.h>

#include "machine/spill/bales.h"
#include "simulation/repairs_only.h"
#include "simulation/stored_site.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kChunksBytes = size_t{4} << 20;  // Of both files, without their tails.

class StoredData : public testing::TestWithParam<const char*> {
 protected:
  const Program program_ = reader(GetParam());
  const Answer expected_ = answer_of(program_);
};
INSTANTIATE_TEST_SUITE_P(Ways, StoredData,
                         testing::Values("whole", "results", "map", "maps", "tree", "cells", "windows"));

TEST_P(StoredData, IsNeverSentAsAValue) {
  Site site(program_, 4);
  size_t copies = 0;
  site.count_copies(program_, copies);
  EXPECT_EQ(site.finish(), expected_);
  EXPECT_EQ(copies, 0);
  EXPECT_GT(site.counter("data_bytes_sent"), 0);
  EXPECT_LE(site.counter("data_bytes_sent"), 3 * kChunksBytes);
  EXPECT_EQ(site.counter("repairs"), 0);
}

TEST_P(StoredData, OutlivesAReaderThatDiesWhileItReadsOrAfterwards) {
  const RepairsOnly repairs_only;
  // Each file has two. The sparks that a node steals may all read the same file.
  for (const size_t chunks : {1, 2}) {
    Site site(program_, 4, {.seed = chunks});
    const size_t victim = site.await_chunks(chunks);
    site.network().run_for((chunks - 1) * 100ms);
    site.network().crash(site.address(victim));
    EXPECT_EQ(site.finish(), expected_);
    EXPECT_EQ(later_runs(site.status().stats()), 0);
  }
}

TEST_P(StoredData, OutlivesTheRootThroughASnapshot) {
  // It must outlast two snapshots.
  const Program program = reader(GetParam(), kFileBytes, /*sparks=*/128);
  Site site(program, 4);
  site.run_until_answered(kNever, [&] { return site.snapshots() >= 2; });
  site.network().crash(site.address(site.root().value()));
  size_t copies = 0;
  site.count_copies(program, copies);
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_EQ(copies, 0);
  EXPECT_EQ(site.counter("rollbacks"), 1);
}

TEST(StoredData, IsHeldOnceByANodeThatLoadsSeveralParts) {
  const Program program = reader("whole");
  Site site(program, 4);
  site.run_until_answered(kNever, [&] { return site.snapshots() >= 2; });
  const size_t survivor = (site.root().value() + 1) % site.size();
  for (size_t node = 0; node < site.size(); ++node) {
    if (node != survivor) site.network().crash(site.address(node));
  }
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_EQ(site.counter("rollbacks"), 1);
  EXPECT_LT(site.counter("max_node_live_bytes"), 3 * kFileBytes);
}

TEST_P(StoredData, IsInNoSnapshot) {
  Site site(program_, 4);
  EXPECT_EQ(site.finish(), expected_);
  const Program with_larger_files = reader(GetParam(), 8 * kFileBytes);
  Site larger(with_larger_files, 4);
  EXPECT_EQ(larger.finish().error, "");
  ASSERT_GT(larger.counter("snapshots"), 0);
  EXPECT_LT(larger.counter("snapshot_bytes"), site.counter("snapshot_bytes") + 8 * kFileBytes);
}

TEST_P(StoredData, IsReadInPiecesByNodesWithNoRoomForACopy) {
  Site site(program_, 4, {.has_room_for_copies = false});
  EXPECT_EQ(site.finish(), expected_);
  EXPECT_EQ(site.counter("mapped_bytes"), 0);
}

TEST(StoredData, IsFetchedForASnapshotByHostsThatHaveNeverSeenIt) {
  const Program program = reader("whole");
  Site site(program, 4);
  site.run_until_answered(kNever, [&] { return site.snapshots() >= 2; });
  for (size_t node = 0; node < site.size(); ++node) {
    site.network().crash(site.address(node));
    std::filesystem::remove_all(site.folder() / fmt::format("node{}/data-cache", node));
  }
  for (size_t node = 0; node < site.size(); ++node) site.start_node(node);
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_EQ(site.counter("rollbacks"), 1);
  EXPECT_EQ(site.status().stats().restarts(), 0);
  EXPECT_GE(site.counter("data_bytes_from_store"), kChunksBytes);
}

TEST(StoredData, IsReadAgainByNodesThatAreFull) {
  const Program program = reader("maps");
  Site site(program, 3, {.seed = 2, .memory_bytes = size_t{9} << 20});
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_GT(site.counter("spilled_bytes"), 0);
}

TEST(DataRelay, PassesEachChunkOnceToEachNodeOfADeepTree) {
  constexpr size_t kNodes = 12;
  const Program program = reader("whole");
  Site site(program, kNodes, {.has_room_for_copies = false});
  std::set<net::Address> senders;
  site.network().set_tap([&](const net::Address& /*to*/, net::Message& message) {
    if (Site::is_chunk(message)) senders.insert(message.from.address);
  });
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_EQ(site.counter("data_bytes_sent"), (kNodes - 1) * kChunksBytes);
  EXPECT_GT(senders.size(), 1);
}

TEST(DataRelay, AChunkThatAPeerHasChangedIsRefused) {
  const Program program = reader("whole");
  Site site(program, 4, {.has_room_for_copies = false});
  size_t changed = 0;
  site.network().set_tap([&](const net::Address& /*to*/, net::Message& message) {
    if (!Site::is_chunk(message)) return;
    for (size_t at = 1000; at < 1'000'000; ++at) message.bytes[at] ^= 1;
    ++changed;
  });
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_GT(changed, 0);
}

TEST(DataRelay, AParentThatDoesNotAnswerIsPassedOver) {
  const Program program = reader("whole");
  Site site(program, 4, {.has_room_for_copies = false});
  std::map<net::Address, size_t> withheld;
  site.network().set_tap([&](const net::Address& to, net::Message& message) {
    if (!Site::is_chunk(message)) return;
    wire::Control nothing;
    nothing.mutable_chunk()->set_hash(std::string(sizeof(Hash), 0));
    message.bytes =
        nothing.SerializeAsString() + message.bytes.substr(message.bytes.size() - sizeof(node::RunId));
    ++withheld[to];
  });
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_THAT(withheld,
              testing::AllOf(testing::SizeIs(3), testing::Each(testing::Pair(testing::_, testing::Le(2)))));
}

TEST(StoredData, ANodesCacheGivesWayToAJobThatCannotSpill) {
  const Program program = reader("whole");
  Site site(program, 1);
  const auto cached = [&] {
    std::error_code ignored;
    return std::ranges::distance(
        std::filesystem::directory_iterator(site.folder() / "node0/data-cache", ignored));
  };
  ASSERT_TRUE(site.run_until_answered(kNever, [&] { return cached() >= 6; }));
  SimWorker& worker = *site.node(0)->workers().at(0);
  worker.fill_disk();
  ASSERT_FALSE(worker.evaluation()->machine().bales().cellar().disk().write("spilled"));
  site.run_until_answered(kNever, [&] { return cached() == 0; });
  EXPECT_EQ(cached(), 0);
  EXPECT_EQ(site.finish().error, "");
}

}  // namespace
}  // namespace lazuli::simulation
