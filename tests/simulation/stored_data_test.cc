// Sparks that read stored data: see Note [Stored data], and node/data_relay.h.
#include <gmock/gmock.h>

#include <random>

#include "machine/spill/bales.h"
#include "simulation/known_bug.h"
#include "simulation/repairs_only.h"
#include "simulation/scratch_vault.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kFileBytes = (size_t{2} << 20) + 1001;
constexpr size_t kChunksBytes = size_t{4} << 20;  // Of both files, without their tails.

Program reader(const std::string& how) {
  spdlog::set_level(spdlog::level::off);
  Program program = Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Stored.hs",
                                     {how, "64", "100000"});
  std::mt19937 random;
  for (const char* name : {"one", "other"}) {
    program.data[name].resize(kFileBytes);
    std::ranges::generate(program.data[name], [&] { return static_cast<char>(random()); });
  }
  return program;
}

// Its nodes have caches.
class Site : private ScratchVault, public Cluster {
 public:
  Site(const Program& program, size_t nodes, uint64_t seed = 1, size_t memory_bytes = size_t{256} << 20)
      : Cluster(seed,
                {.nodes = nodes,
                 .settings = {.evaluators = 1 + seed % 2,
                              .disk_bytes = size_t{256} << 20,
                              .snapshots = {.vault = options(), .interval = 300ms},
                              .nursery_bytes = 64 << 10,
                              .safe_points_per_run = 2000},
                 .slice = 1ms,
                 .adjust =
                     [this, memory_bytes](size_t node, node::Settings& settings) {
                       settings.data_dir = folder() / fmt::format("node{}", node);
                       settings.memory_limit_bytes = memory_bytes;
                     }},
                program) {
    submit();
  }

  using ScratchVault::folder;

  const Answer& finish() {
    EXPECT_TRUE(run_until_answered(network().now() + 10min));
    return answer();
  }
  [[nodiscard]] double counter(const char* name) const { return store::counter(status().stats(), name); }
  // Runs until a node other than the root has been sent that many chunks, and returns it.
  size_t await_chunks(size_t count) {
    std::map<net::Address, size_t> chunks;
    network().set_tap(
        [&](const net::Address& to, net::Message& message) { chunks[to] += is_chunk(message); });
    std::optional<size_t> found;
    run_until_answered(kNever, [&] {
      for (size_t node = 0; node < size(); ++node) found = chunks[address(node)] >= count ? node : found;
      return found.has_value();
    });
    network().set_tap(nullptr);
    return found.value();
  }
  // Counts the messages of the global heap that hold the bytes of a file.
  void count_copies(const Program& program, size_t& copies) {
    const std::string_view mark = std::string_view(program.data.at("one")).substr(kFileBytes / 2, 32);
    network().set_tap([&copies, mark](const net::Address& /*to*/, net::Message& message) {
      copies += message.channel == net::Channel::kGraph && message.bytes.find(mark) != std::string::npos;
    });
  }
  static bool is_chunk(const net::Message& message) {
    return message.channel == net::Channel::kJobs && message.bytes.size() >= size_t{1} << 20;
  }
};

// One node sends nothing.
Answer answer_of(const Program& program) {
  static std::map<std::vector<std::string>, Answer> answers;
  const auto [found, is_new] = answers.try_emplace(program.arguments);
  if (is_new) found->second = Site(program, 1).finish();
  EXPECT_EQ(found->second.error, "");
  return found->second;
}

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
    Site site(program_, 4, chunks);
    const size_t victim = site.await_chunks(chunks);
    site.network().run_for((chunks - 1) * 100ms);
    site.network().crash(site.address(victim));
    EXPECT_EQ(site.finish(), expected_);
    EXPECT_EQ(later_runs(site.status().stats()), 0);
  }
}

TEST_P(StoredData, OutlivesTheRootThroughASnapshot) {
  Site site(program_, 4);
  site.run_until_answered(kNever, [&] { return site.snapshots() >= 2; });
  site.network().crash(site.address(site.root().value()));
  size_t copies = 0;
  site.count_copies(program_, copies);
  EXPECT_EQ(site.finish(), expected_);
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
  KNOWN_BUG(EXPECT_LT(site.counter("max_node_live_bytes"), 3 * kFileBytes), "max_node_live_bytes");
}

TEST(StoredData, IsReadAgainByNodesThatAreFull) {
  const Program program = reader("maps");
  Site site(program, 3, 2, size_t{9} << 20);
  EXPECT_EQ(site.finish(), answer_of(program));
  EXPECT_GT(site.counter("spilled_bytes"), 0);
}

TEST(DataRelay, PassesEachChunkOnceToEachNodeOfADeepTree) {
  constexpr size_t kNodes = 12;
  const Program program = reader("whole");
  Site site(program, kNodes);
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
  Site site(program, 4);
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
  Site site(program, 4);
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
