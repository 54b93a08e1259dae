// Folders that are put back to older copies of themselves: see Note [Eras].
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using Copies = std::map<size_t, MemoryTable>;

Copies copy(World& world, std::initializer_list<size_t> replicas) {
  Copies copies;
  for (const size_t replica : replicas) copies[replica] = world.store.disk(replica).table();
  return copies;
}

size_t warnings(World& world) {
  size_t count = 0;
  for (size_t replica = 0; replica < kReplicas; ++replica)
    count += world.store.replica(replica).counters().results_may_be_lost ? 1 : 0;
  return count;
}

size_t warnings_after_putting_back(DataWorld& world, const Copies& copies) {
  world.restart_all([&](size_t replica) {
    if (copies.contains(replica)) world.store.disk(replica).table() = copies.at(replica);
  });
  return warnings(world);
}

TEST(OldCopies, TheThirdReplicaShowsThatTwoHaveGoneBack) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    DataWorld world(seed, 0);
    Copies copies = copy(world, {0, 1});
    if (seed % 2 == 0) copies[0] = {};
    world.submit({});
    world.network.run_for(3s);
    world.store.kill(2);
    world.submit({});
    EXPECT_EQ(warnings_after_putting_back(world, copies), kReplicas) << seed;
  }
}

TEST(OldCopies, IfItLeftBeforeTheyWereMadeANodeShowsTheLoss) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    DataWorld world(seed, 1);
    world.store.kill(2);
    const Copies copies = copy(world, {0, 1});
    world.wait(world.submit({}));
    world.network.run_for(100ms);
    EXPECT_EQ(warnings_after_putting_back(world, copies), kReplicas) << seed;
    Request accept;
    accept.mutable_accept_loss();
    ask(world, accept);
    EXPECT_EQ(warnings_after_putting_back(world, {}), 0) << seed;
  }
}

TEST(ThirdCopies, ARootGivesBackTheResultsThatTwoLostDisksHeld) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    DataWorld world(seed);
    world.store.kill(2);
    world.network.run_for(100ms);
    std::vector<Hash> jobs;
    while (jobs.size() < 6) world.wait(jobs.emplace_back(world.submit({})));
    world.run(world.admin(), world.admin().session->remove(jobs.back()));
    jobs.pop_back();
    world.network.run_for(10s);
    world.restart_all([&](size_t replica) {
      if (replica != 2) world.store.disk(replica).wipe();
    });
    for (const Hash& job : jobs) EXPECT_EQ(world.result(job), Toy().output());
    EXPECT_EQ(world.jobs().size(), jobs.size());
    EXPECT_EQ(warnings(world), kReplicas);

    size_t offers = 0;
    tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
      offers += request.has_witness() ? 1 : 0;
      return true;
    });
    world.network.run_for(10s);
    EXPECT_EQ(offers, 0);
  }
}

TEST(OldCopies, OneAtATimeGivesNoWarning) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    DataWorld world(seed, 1);
    for (const auto& [replica, table] : copy(world, {0, 1, 2})) {
      world.wait(world.submit({}));
      world.network.run_for(seed * 100ms);
      EXPECT_EQ(warnings_after_putting_back(world, {{replica, table}}), 0) << seed;
    }
  }
}

TEST(LossAlarm, AReplicaThatHasNotHeardItYetCanAcceptIt) {
  DataWorld world(1, 0);
  const World::User host = world.connect_only_to(0);
  const World::User other = world.connect_only_to(1);
  tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
    return !request.has_merge();
  });
  Request request;
  request.set_loss_alarm(1);
  world.run(other, other.session->ask(request));
  ASSERT_EQ(warnings(world), 1);
  request.mutable_accept_loss();
  world.run(host, host.session->ask(request));
  EXPECT_EQ(warnings(world), 0);
}

}  // namespace
}  // namespace lazuli::store
