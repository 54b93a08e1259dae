// What tables cost beside other work and after a death, in virtual time.
#include "sched/shards/letters.h"
#include "simulation/targets.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

Program program_at(const char* path, std::vector<std::string> arguments) {
  return Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / path, std::move(arguments));
}

// Long tasks get half of the time.
TEST(Tables, SearchesThatNothingDemandsTakeNoMoreThanTheirShare) {
  for (const auto& [discs, needed] : {std::pair("9", "2"), std::pair("10", "1")}) {
    const auto time = [&](const char* sparks) {
      const Program program = program_at("tests/simulation/Deepening.hs", {discs, sparks, needed});
      Trial trial(program, 4, 200us, {}, 1, 2);
      const Duration took = trial.finish();
      EXPECT_TRUE(trial.answer().output.ends_with("50\n"));
      return seconds(took);
    };
    aim_below(fmt::format("time over that without them, for {} discs", discs), time("20") / time("0"), 3);
  }
}

// `strike` crashes that node. Returns how often the job started again.
uint64_t restarts_of_regroups(uint64_t seed,
                              const std::function<void(Cluster&, const net::Address&)>& strike) {
  spdlog::set_level(spdlog::level::off);
  const Program program = program_at("bench/tables/regroup/Main.hs", {"even", "150000", "8"});
  Cluster cluster(seed,
                  {.nodes = 4,
                   .settings = {.memory_limit_bytes = size_t{12} << 20,
                                .disk_bytes = size_t{48} << 20,
                                .snapshots = {.interval = 1h},
                                .nursery_bytes = 64 << 10,
                                .safe_points_per_run = 500},
                   .slice = 20us},
                  program);
  cluster.submit();
  const auto is_due = [&] {
    const auto heaps = cluster.heaps(cluster.root().value_or(0));
    return !heaps.empty() && heaps.front()->counters().loans_made >= 24 * (8 + seed);
  };
  cluster.run_until_answered(kNever, is_due);
  EXPECT_TRUE(is_due());
  strike(cluster, cluster.address((cluster.root().value_or(0) + seed) % 4));
  EXPECT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  return later_runs(cluster.status().stats());
}

TEST(Tables, AFullMakerRepairsALostShard) {
  const auto strike = [](Cluster& cluster, const net::Address& victim) {
    cluster.network().run_for(3ms);
    cluster.network().crash(victim);
  };
  for (const uint64_t seed : {1, 2, 3}) EXPECT_EQ(restarts_of_regroups(seed, strike), 0) << seed;
}

// The node finishes a target and dies, and that shard's spare never reaches its shelf.
TEST(Tables, EvenOneWhoseSpareWasStillOnItsWay) {
  const auto strike = [](Cluster& cluster, const net::Address& victim) {
    const std::string head = sched::Letters::begin(sched::ShardMessage::kSpare, {}, 0);
    bool has_spoilt = false;
    cluster.network().set_tap([&](const net::Address&, net::Message& message) {
      const size_t at = message.bytes.find(head);
      if (message.from.address != victim || at == std::string::npos) return;
      message.bytes.at(at + head.size() + 4) ^= 1;  // In the number of its exchange.
      has_spoilt = true;
    });
    cluster.run_until_answered(kNever, [&] { return has_spoilt; });
    EXPECT_TRUE(has_spoilt);
    cluster.network().run_for(1ms);
    cluster.network().crash(victim);
    cluster.network().set_tap(nullptr);
  };
  EXPECT_EQ(restarts_of_regroups(1, strike), 0);
}

}  // namespace
}  // namespace lazuli::simulation
