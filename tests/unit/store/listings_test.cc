// What the store says of all its jobs and nodes together.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

TEST(Usage, AJobThatIsDeletedWhileOthersAreCountedCountsOnce) {
  constexpr size_t kJobs = 1100;
  DataWorld world;
  std::set<Hash> jobs;
  while (jobs.size() < kJobs) jobs.insert(world.submit({}));
  world.network.run_for(1min);
  Request request;
  request.mutable_get_usage()->set_jobs(GetUsage::ALL);
  for (int round = 0; round < 20; ++round) {
    const World::User deleter = world.connect();
    world.spawn(deleter, deleter.session->remove(jobs.extract(jobs.begin()).value()));
    world.network.run_for(round * 300us);
    EXPECT_EQ(ask(world, request).usage().users().at("operator").jobs(), kJobs);
  }
  world.restart_all();
  EXPECT_EQ(ask(world, request).usage().users().at("operator").jobs(), kJobs);
}

TEST(Lists, HaveOnlyTheJobsThatWereAskedFor) {
  DataWorld world;
  const World::User ada = world.connect(world.add_user("ada"));
  const Hash endless = world.submit({.text = "forever"}, ada);
  std::vector<Hash> jobs;
  for (int job = 0; job < 600; ++job)
    jobs.push_back(world.submit({.text = job % 100 == 0 ? "error" : "plain"}));
  world.network.run_for(1min);
  const auto list = [&](JobFilter filter, const World::User& user) {
    std::vector<Hash> ids;
    for (const JobStatus& job : world.run(user, user.session->list(filter)).jobs)
      ids.push_back(Hash::from_bytes(job.id()));
    return ids;
  };
  const auto reads = [&] { return world.store.disk(0).table().reads; };
  const World::User admin = world.connect_only_to(0);
  const uint64_t reads_before = reads();
  EXPECT_THAT(list({.states = {RUNNING}}, admin), testing::ElementsAre(endless));
  EXPECT_THAT(list({.user = "ada"}, admin), testing::ElementsAre(endless));
  EXPECT_THAT(list({.states = {FAILED, QUEUED}, .last = 2}, admin),
              testing::ElementsAre(jobs[400], jobs[500]));
  EXPECT_THAT(list({.label = "none"}, admin), testing::IsEmpty());
  EXPECT_LT(reads() - reads_before, 100);
  EXPECT_EQ(list({.last = 300}, admin), std::vector(jobs.begin() + 300, jobs.end()));
  EXPECT_THAT(list({.last = 1}, ada), testing::ElementsAre(endless));
  EXPECT_THAT(list({.user = "operator"}, ada), testing::IsEmpty());
}

TEST(Clocks, AWrongOneThatTheClientSharesWithAReplicaReordersNothing) {
  for (const Duration skew : {Duration(1h), Duration(-1h), Duration(300ms)}) {
    DataWorld world(1, 0);
    // The client's own clock cannot be set, so the other two are.
    for (const size_t replica : {1, 2}) world.store.set_clock(replica, skew);
    world.network.run_for(1s);
    std::vector<std::string> submitted;
    for (size_t turn = 0; turn < 30; ++turn)
      submitted.push_back(bytes_of(world.submit({}, world.connect_only_to(turn % kReplicas))));
    EXPECT_TRUE(std::ranges::equal(world.jobs(), submitted, {}, &JobStatus::id));
  }
}

TEST(Membership, ANodeLeavesAReplicaThatTookAJoinWhichSeemedToFail) {
  World world(1, 0);
  std::optional<net::Address> first;
  std::set<net::Address> left;
  world.network.set_tap([&](const net::Address& receiver, net::Message& message) {
    if (receiver == World::node_address(0) && message.from.address == first) message.bytes = {1, 0};
    if (message.from.address != World::node_address(0)) return;
    if (!first) first = receiver;
    ByteReader in(message.bytes);
    if (in.byte() == 1 && in.varint() == 0 && decode<Request>(in.rest()).has_leave()) left.insert(receiver);
  });
  world.start_node(0);
  world.network.run_for(20s);
  EXPECT_THAT(left, testing::ElementsAre(first.value()));
}

TEST(Pushes, OfTwoUsersWhoRaceForTheSameNamesOneGetsAll) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    DataWorld world(seed, 0);
    const std::array users{world.connect(world.add_user("ada")), world.connect(world.add_user("bob"))};
    std::array names{"A", "B"};
    for (const World::User& user : users) {
      Program package;
      for (const char* name : names) *package.add_sources() = source_of(name, user.name);
      world.spawn(user, quietly(user.session->push(package, "")));
      std::ranges::reverse(names);
    }
    world.network.run_for(5s);
    Request request;
    request.mutable_list_modules();
    EXPECT_EQ(ask(world, request).modules_size(), 2) << seed;
  }
}

TEST(Pushes, ARepeatGivesEachModuleOfItsPackageASecondCopy) {
  DataWorld world(1, 0);
  Program package;
  for (const char* name : {"A", "B"}) *package.add_sources() = source_of(name, "text");
  world.run(world.admin(), world.admin().session->push(package, ""));
  std::set<std::string> written;
  tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
    if (writes(request, 'M')) written.insert(request.write().records(0).key());
    return true;
  });
  EXPECT_EQ(world.run(world.admin(), world.admin().session->push(package, "")).at(0).version(), 1);
  EXPECT_EQ(written.size(), 2);
}

}  // namespace
}  // namespace lazuli::store
