// What tables cost beside other work and after a death, in virtual time.
#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "node/snapshots/director.h"
#include "policy/losses.h"
#include "policy/owner_speeds.h"
#include "policy/referee.h"
#include "sched/shards/letters.h"
#include "simulation/targets.h"
#include "simulation/trial.h"
#include "table/courier.h"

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

// The 15-puzzle on four nodes. `strike` comes once so many megabytes of mail and spares have passed, of
// about 100.
store::Stats puzzle_struck_at(size_t megabytes, Duration snapshot_interval,
                              const std::function<void(Cluster&)>& strike, Duration slice = 200us) {
  spdlog::set_level(spdlog::level::off);
  const ScopedSwitch no_race(policy::kRace, false);
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  static const Program kProgram = program_at("bench/tables/puzzle/Main.hs", {"21", "undirected"});
  Cluster cluster(1,
                  {.nodes = 4,
                   .settings = {.snapshots = {.interval = snapshot_interval}, .safe_points_per_run = 20000},
                   .slice = slice},
                  kProgram);
  size_t bytes = 0;
  cluster.network().set_tap([&](const net::Address&, net::Message& message) {
    for (const auto kind : {sched::ShardMessage::kLetter, sched::ShardMessage::kSpare})
      if (message.bytes.starts_with(sched::Letters::begin(kind, {}, 0))) bytes += message.bytes.size();
  });
  cluster.submit();
  cluster.run_until_answered(kNever, [&] { return bytes >= megabytes << 20; });
  EXPECT_GE(bytes, megabytes << 20);
  strike(cluster);
  EXPECT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_TRUE(cluster.answer().output.ends_with(",859744,1637383,3098270]\n"));
  return cluster.status().stats();
}

TEST(Tables, ADeathInAnyPartOfALevelRepeatsOnlyThatNodesMail) {
  const auto bytes_posted = [](const store::Stats& stats) {
    return store::counter(stats, "table_bytes_sent");
  };
  const double clean_bytes = bytes_posted(puzzle_struck_at(1, 1h, [](Cluster&) {}));
  for (const size_t megabytes : {45, 61, 80}) {
    SCOPED_TRACE(megabytes);
    const store::Stats stats = puzzle_struck_at(megabytes, 1h, [](Cluster& cluster) {
      cluster.network().crash(cluster.address((cluster.root().value_or(0) + 1) % 4));
    });
    EXPECT_EQ(later_runs(stats), 0);
    EXPECT_GT(store::counter(stats, "table_rounds_repeated"), 0);
    EXPECT_GT(store::counter(stats, "table_shards_sent_on"), 0);
    EXPECT_LT(bytes_posted(stats), 1.4 * clean_bytes);
    EXPECT_LT(stats.graph_bytes_sent(), clean_bytes / 10);
  }
}

// The newcomer is idle, and has no plan.
TEST(Tables, ANodeThatJoinsDuringARepairLeavesItAlone) {
  const store::Stats stats = puzzle_struck_at(
      45, 1h,
      [](Cluster& cluster) {
        const size_t victim = (cluster.root().value_or(0) + 1) % 4;
        cluster.network().crash(cluster.address(victim));
        cluster.start_node(victim);
      },
      /*slice=*/50ms);
  EXPECT_EQ(later_runs(stats), 0);
  EXPECT_GT(store::counter(stats, "table_shards_sent_on"), 0);
  EXPECT_LE(store::counter(stats, "table_rounds_repeated"), 2);
  EXPECT_EQ(store::counter(stats, "table_inquiries"), 0);
}

// A lost target can ask for that a moment before its exchange closes. The moment lies within one step of the
// maker, so the test asks in its stead.
TEST(Tables, ARequestToPostAgainDoesNotOpenAClosedExchange) {
  const store::Stats stats = puzzle_struck_at(12, 1h, [](Cluster& cluster) {
    const std::string close = sched::begin_message(sched::ShardMessage::kClose).take();
    uint64_t exchange = 0;
    cluster.network().set_tap([&](const net::Address&, net::Message& message) {
      if (message.bytes.starts_with(close)) exchange = ByteReader(message.bytes.substr(close.size())).word();
    });
    cluster.run_until_answered(kNever, [&] { return exchange != 0; });
    cluster.network().set_tap({});
    const size_t root = cluster.root().value();
    const net::Address victim = cluster.address((root + 1) % 4);
    cluster.network().suspect(cluster.address(root), victim);
    cluster.network().crash(victim);
    cluster.network().run_for(1us);

    machine::Machine& machine = cluster.heaps(root).front()->innards().tables.machine;
    const heap::Heap::Access access(machine.heap());
    const Value sources = machine.heap().allocate(Header::make(Kind::Constructor, 0, 32));
    std::ranges::fill(sources.pointers(), Value::nullary(0));
    machine.tables().call(Primitive::ShardsPlace, sources.bits,
                          exchange + static_cast<uint64_t>(table::Role::kAgain));
  });
  EXPECT_EQ(later_runs(stats), 0);
  EXPECT_EQ(store::counter(stats, "table_rounds_repeated"), 2);
  EXPECT_GT(store::counter(stats, "table_spares_recalled"), 0);
  EXPECT_EQ(store::counter(stats, "table_spares_lost"), 0);
}

TEST(Tables, ALevelThatASnapshotHasCutIsPostedAgain) {
  const ScopedSwitch no_lulls(node::kLulls, false);
  const store::Stats stats = puzzle_struck_at(30, 5ms, [](Cluster& cluster) {
    const uint64_t snapshots = cluster.snapshots();
    cluster.run_until_answered(kNever, [&] { return cluster.snapshots() > snapshots; });
    cluster.network().crash(cluster.address(cluster.root().value_or(0)));
  });
  EXPECT_EQ(store::counter(stats, "rollbacks"), 1);
  EXPECT_GT(store::counter(stats, "table_rounds_repeated"), 0);
  EXPECT_LE(store::counter(stats, "table_rounds_repeated"), 2);
}

// Five nodes. Each victim is counted from the root, and dies six levels and a delay after the last.
store::Stats search_struck_at(Duration snapshot_interval, Duration delay,
                              std::initializer_list<size_t> victims, uint64_t seed = 1) {
  spdlog::set_level(spdlog::level::off);
  const ScopedSwitch no_race(policy::kRace, false);
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  const ScopedSwitch no_going_back(policy::kGoingBack, false);
  static const Program kProgram = program_at("bench/tables/visited/Main.hs", {"4", "24"});
  Cluster cluster(seed,
                  {.nodes = 5,
                   .settings = {.snapshots = {.interval = snapshot_interval}, .safe_points_per_run = 20000},
                   .slice = 1ms},
                  kProgram);
  std::set<std::string> closed;
  cluster.network().set_tap([&](const net::Address&, net::Message& message) {
    if (message.bytes.starts_with(sched::begin_message(sched::ShardMessage::kClose).view()))
      closed.insert(message.bytes);
  });
  cluster.submit();
  for (const size_t victim : victims) {
    closed.clear();
    cluster.run_until_answered(kNever, [&] { return closed.size() >= 6; });
    EXPECT_EQ(closed.size(), 6);
    cluster.network().run_for(delay);
    size_t index = cluster.root().value_or(0);
    for (size_t left = victim; left > 0; left -= cluster.network().alive(cluster.address(index)) ? 1 : 0)
      index = (index + 1) % 5;
    cluster.network().crash(cluster.address(index));
  }
  EXPECT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer().output, "(3072528,54)\n");
  EXPECT_EQ(store::counter(cluster.status().stats(), "table_spares_lost"), 0);
  EXPECT_GT(store::counter(cluster.status().stats(), "table_spares_recalled"), 0);
  return cluster.status().stats();
}

// Each victim has kept spares for the next, or taken over shards from the last.
TEST(Tables, ASearchOutlivesOneDeathAfterAnother) {
  for (const uint64_t seed : {1, 2, 3, 4})
    EXPECT_EQ(later_runs(search_struck_at(1h, 10ms, {3, 2, 1}, seed)), 0);
}

TEST(Tables, ASearchHasSparesAgainAfterARestore) {
  const store::Stats stats = search_struck_at(5ms, 0ms, {0, 1});
  EXPECT_EQ(store::counter(stats, "rollbacks"), 1);
  EXPECT_EQ(later_runs(stats), 1);
}

// The second victim has just been asked for a spare. A wait for one that never comes lasts for 10 s.
TEST(Tables, NoLevelWaitsForASpareOnANodeThatHasDied) {
  spdlog::set_level(spdlog::level::off);
  const ScopedSwitch no_race(policy::kRace, false);
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  const Program program = program_at("bench/tables/visited/Main.hs", {"4", "24"});
  for (const bool is_silent : {false, true}) {
    Cluster cluster(
        1,
        {.nodes = 5, .settings = {.snapshots = {.interval = 1h}, .safe_points_per_run = 20000}, .slice = 1ms},
        program);
    std::set<std::string> closed;
    std::optional<net::Address> root;
    std::optional<net::Address> partner;
    cluster.network().set_tap([&](const net::Address& to, net::Message& message) {
      const auto is = [&](sched::ShardMessage kind) {
        return message.bytes.starts_with(sched::begin_message(kind).view());
      };
      if (is(sched::ShardMessage::kClose)) closed.insert(message.bytes);
      if (is(sched::ShardMessage::kRecall) && !partner && to != root) partner = to;
    });
    cluster.submit();
    cluster.run_until_answered(kNever, [&] { return closed.size() >= 12; });
    root = cluster.address(cluster.root().value());
    cluster.network().crash(cluster.address((cluster.root().value() + 2) % 5));
    cluster.run_until_answered(kNever, [&] { return partner.has_value(); });
    ASSERT_TRUE(partner);
    is_silent ? cluster.network().power_off(*partner) : cluster.network().crash(*partner);
    const Time struck_at = cluster.network().now();
    EXPECT_TRUE(cluster.run_until_answered(struck_at + 1h));
    EXPECT_EQ(cluster.answer().output, "(3072528,54)\n");
    EXPECT_LT(cluster.network().now() - struck_at, 9s);
  }
}

// A letter takes several seconds. The other nodes join between a level's targets and the guess after them.
TEST(Tables, SlowMailIsAwaited) {
  spdlog::set_level(spdlog::level::off);
  const ScopedSwitch no_race(policy::kRace, false);
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  const ScopedSwitch equal_shares(policy::kMeasuredShares, false);
  const Program program = program_at("bench/tables/puzzle/Main.hs", {"19", "undirected"});
  for (const size_t evaluators : {1, 3}) {
    Cluster cluster(
        1,
        {.nodes = 3,
         .network = {.bytes_per_second = 100e3},
         .settings = {.evaluators = evaluators, .snapshots = {.interval = 1h}, .safe_points_per_run = 20000},
         .slice = evaluators * 100ms},
        program);
    cluster.submit();
    EXPECT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
    EXPECT_TRUE(cluster.answer().output.ends_with(",447342,859744]\n"));
    EXPECT_GT(store::counter(cluster.status().stats(), "table_inquiries"), 0);
    EXPECT_EQ(store::counter(cluster.status().stats(), "table_mail_missed"), 0);
  }
}

TEST(Tables, LostMailIsPostedAgainSoon) {
  Time lost_at = kNever;
  Time last_posted_at;
  const store::Stats stats = puzzle_struck_at(30, 1h, [&](Cluster& cluster) {
    cluster.network().set_tap([&](const net::Address&, net::Message& message) {
      const std::string head = sched::Letters::begin(sched::ShardMessage::kLetter, {}, 0);
      if (!message.bytes.starts_with(head)) return;
      last_posted_at = cluster.network().now();
      if (lost_at != kNever) return;
      lost_at = last_posted_at;
      message.bytes.at(head.size() + 4) ^= 1;  // In the number of its first piece's exchange.
    });
  });
  EXPECT_EQ(store::counter(stats, "table_rounds_repeated"), 1);
  EXPECT_LT(last_posted_at - lost_at, sched::Letters::kLongestStall / 4);
}

TEST(Tables, SourcesGoOnPostingAgainIfTheNodeThatAskedForThatDies) {
  Time struck_at = kNever;
  Time last_posted_at;
  std::optional<net::Address> asker;
  bool is_posting_again = false;
  const store::Stats stats = puzzle_struck_at(
      30, 1h,
      [&](Cluster& cluster) {
        const net::Address root = cluster.address(cluster.root().value());
        cluster.network().set_tap([&, root](const net::Address& to, net::Message& message) {
          ByteWriter again = sched::begin_message(sched::ShardMessage::kAssign);
          again.byte(static_cast<uint8_t>(table::Role::kAgain));
          is_posting_again = is_posting_again || message.bytes.starts_with(again.view());
          const std::string head = sched::Letters::begin(sched::ShardMessage::kLetter, {}, 0);
          if (!message.bytes.starts_with(head)) return;
          last_posted_at = cluster.network().now();
          if (asker || to == root) return;
          asker = to;
          message.bytes.at(head.size() + 4) ^= 1;  // In the number of its first piece's exchange.
        });
        cluster.run_until_answered(kNever, [&] { return is_posting_again; });
        ASSERT_TRUE(is_posting_again);
        cluster.network().crash(asker.value());
        struck_at = cluster.network().now();
        for (int turn = 0; turn < 4; ++turn) {
          cluster.network().run_for(25ms);
          for (graph::GlobalHeap* heap : cluster.heaps(cluster.root().value())) heap->collect();
        }
      },
      /*slice=*/10ms);
  EXPECT_EQ(later_runs(stats), 0);
  EXPECT_LT(last_posted_at - struck_at, 8s);
}

// Each source runs for longer than a spark may before it has to take turns.
TEST(Tables, ANodeThatLagsSharesSourcesEvenIfTheyAreLong) {
  spdlog::set_level(spdlog::level::off);
  const ScopedSwitch no_race(policy::kRace, false);
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  const ScopedSwitch equal_shares(policy::kMeasuredShares, false);
  const Program program = program_at("bench/tables/regroup/Main.hs", {"even", "400000", "2"});
  Cluster cluster(
      1, {.nodes = 4, .settings = {.snapshots = {.interval = 1h}, .safe_points_per_run = 2000}, .slice = 4ms},
      program);
  cluster.submit();
  cluster.run_until_answered(kNever, [&] { return cluster.root().has_value(); });
  cluster.node((cluster.root().value_or(0) + 1) % 4)->slow_down(3);
  EXPECT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_GE(store::counter(cluster.status().stats(), "table_sources_shared"), 4);
}

TEST(Tables, ASlowNodeDoesNotSlowASearch) {
  spdlog::set_level(spdlog::level::off);
  const ScopedSwitch no_race(policy::kRace, false);
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  const Program program = program_at("bench/tables/visited/Main.hs", {"5", "1"});
  const auto time_on = [&](size_t nodes) {
    Cluster cluster(1,
                    {.nodes = nodes,
                     .settings = {.snapshots = {.interval = 1h}, .safe_points_per_run = 20000},
                     .slice = 5ms},
                    program);
    cluster.submit();
    cluster.run_until_answered(kNever, [&] { return cluster.root().has_value(); });
    if (nodes == 4) cluster.node((cluster.root().value_or(0) + 1) % 4)->slow_down(6);
    const Time start = cluster.network().now();
    EXPECT_TRUE(cluster.run_until_answered(start + 1h));
    EXPECT_EQ(cluster.answer().output, "(9372001,83)\n");
    return seconds(cluster.network().now() - start);
  };
  aim_below("time with a fourth node of a sixth of the speed, over that without", time_on(4) / time_on(3),
            1.25);
}

}  // namespace
}  // namespace lazuli::simulation
