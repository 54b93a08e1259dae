// See Note [Spreading stored data] and Note [Copies of stored data].
#include <gmock/gmock.h>

#include <set>

#include "simulation/repairs_only.h"
#include "simulation/stored_site.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kNodes = 10;
constexpr size_t kLargeBytes = size_t{16} << 20;
constexpr double kBothBytes = 2 * kLargeBytes;
constexpr SiteOptions kSlowLinks{.network = {.bytes_per_second = 10e6}};

class DataFetch : public testing::Test {
 protected:
  static const Program& program() {
    static const Program kProgram = reader("whole", kLargeBytes);
    return kProgram;
  }
  // Runs until a node other than the root has sent a chunk, and returns it.
  size_t await_giver() {
    std::optional<size_t> giver;
    site_.network().set_tap([&](const net::Address& /*to*/, net::Message& message) {
      for (size_t node = 0; Site::is_chunk(message) && node < kNodes; ++node) {
        if (site_.address(node) == message.from.address && node != site_.root()) giver = node;
      }
    });
    site_.run_until_answered(kNever, [&] { return giver.has_value(); });
    site_.network().set_tap(nullptr);
    return giver.value();
  }
  // Has every chunk that a node sends changed, and returns how many those were.
  size_t finish_with(size_t node, const std::function<void(wire::DataMessage&)>& change) {
    size_t count = 0;
    site_.network().set_tap([&](const net::Address& /*to*/, net::Message& message) {
      if (message.from.address != site_.address(node) || !Site::is_chunk(message)) return;
      auto outer = wire::parse<wire::PartMessage>(message.bytes);
      change(*outer.mutable_data());
      message.bytes = outer.SerializeAsString();
      ++count;
    });
    finish_without_more_from_store();
    site_.network().set_tap(nullptr);
    return count;
  }
  void finish_without_more_from_store() {
    EXPECT_EQ(site_.finish(), expected_);
    EXPECT_EQ(later_runs(site_.status().stats()), 0);
    EXPECT_EQ(site_.counter("data_bytes_from_store"), kBothBytes);
  }

  const Answer expected_ = answer_of(program());
  Site site_{program(), kNodes, kSlowLinks};
};

TEST_F(DataFetch, EachNodeGetsEachChunkOnceAndTheStoreSendsItOnce) {
  finish_without_more_from_store();
  EXPECT_EQ(site_.counter("data_bytes_sent"), (kNodes - 1) * kBothBytes);
  EXPECT_LT(site_.counter("max_data_bytes_sent"), 3 * kBothBytes);
  EXPECT_EQ(site_.counter("mapped_bytes"), kNodes * kBothBytes);
  EXPECT_EQ(site_.counter("repairs"), 0);
}

TEST_F(DataFetch, TheRootReadsFromAllReplicasAndOutlivesOne) {
  std::set<net::Address> senders;
  site_.network().set_tap([&](const net::Address& to, net::Message& message) {
    if (message.channel == net::Channel::kStore && message.bytes.size() >= size_t{1} << 20 &&
        std::ranges::count(site_.replicas(), to) == 0)
      senders.insert(message.from.address);
  });
  site_.run_until_answered(kNever, [&] { return senders.size() == site_.replicas().size(); });
  site_.network().set_tap(nullptr);
  ASSERT_EQ(senders.size(), site_.replicas().size());
  site_.network().power_off(site_.replicas().back());
  finish_without_more_from_store();
}

TEST_F(DataFetch, NodesPassChunksOnBeforeTheRootHasItsFirstFile) {
  await_giver();
  for (const auto& [run, job] : site_.node(site_.root().value())->node().jobs())
    EXPECT_LT(job->used_bytes(), kLargeBytes);
  finish_without_more_from_store();
}

TEST_F(DataFetch, ANodeThatIsStillFetchingTakesNoSpark) {
  const net::Address starved = site_.address(await_giver());
  site_.network().set_tap([&](const net::Address& to, net::Message& message) {
    if (to != starved || !Site::data_in(message).has_chunk()) return;
    auto outer = wire::parse<wire::PartMessage>(message.bytes);
    outer.mutable_data()->mutable_offer();
    message.bytes = outer.SerializeAsString();
  });
  EXPECT_EQ(site_.finish(), expected_);
  EXPECT_EQ(site_.status().stats().nodes_used(), kNodes - 1);
  EXPECT_EQ(site_.counter("repairs"), 0);
}

TEST_F(DataFetch, OutlivesAPeerThatLosesPower) {
  const RepairsOnly repairs_only;
  site_.network().power_off(site_.address(await_giver()));
  finish_without_more_from_store();
}

TEST_F(DataFetch, OutlivesAPeerThatIsPaused) {
  const RepairsOnly repairs_only;
  site_.network().pause(site_.address(await_giver()));
  finish_without_more_from_store();
}

TEST_F(DataFetch, OutlivesAPeerThatIsDrained) {
  const size_t node = await_giver();
  site_.node(node)->node().drain(site_.network().now());
  site_.network().transport(site_.address(node)).wake();
  EXPECT_EQ(site_.finish(), expected_);
}

TEST_F(DataFetch, APeerThatChangesChunksIsAskedNoMore) {
  const size_t changed = finish_with(
      await_giver(), [](wire::DataMessage& data) { (*data.mutable_chunk()->mutable_bytes())[9] ^= 1; });
  constexpr size_t kFilesOfNeighbours = 2 * 4;
  EXPECT_THAT(changed, testing::AllOf(testing::Gt(0),
                                      testing::Le(kFilesOfNeighbours * policy::ChunkPicker::kPeerWindow)));
}

TEST_F(DataFetch, APeerThatOffersChunksAndNeverSendsThemIsPassedOver) {
  EXPECT_GT(finish_with(await_giver(), [](wire::DataMessage& data) { data.mutable_offer(); }), 0);
}

TEST_F(DataFetch, NodesWhosePeersOfferNothingReadFromTheStore) {
  site_.network().set_tap([](const net::Address& /*to*/, net::Message& message) {
    if (!Site::data_in(message).has_offer()) return;
    auto outer = wire::parse<wire::PartMessage>(message.bytes);
    outer.mutable_data()->mutable_offer()->clear_indices();
    message.bytes = outer.SerializeAsString();
  });
  EXPECT_EQ(site_.finish(), expected_);
  EXPECT_GT(site_.counter("data_bytes_from_store"), kBothBytes);
  EXPECT_EQ(site_.counter("data_bytes_sent"), 0);
}

}  // namespace
}  // namespace lazuli::simulation
