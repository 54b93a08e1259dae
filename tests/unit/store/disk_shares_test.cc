// What each user is counted as keeping.
#include "simulation/known_bug.h"
#include "unit/store/data_world.h"
#include "unit/store/toy_sweep.h"

namespace lazuli::store {
namespace {

TEST(DiskShares, ALeaseThatIsWrittenAgainCountsOnce) {
  DataWorld world(1, 1);
  world.wait(world.submit({.run_ms = 40'000}));
  world.network.run_for(1s);
  const auto counted = world.store.replica(0).counters().bytes_by_user;
  ASSERT_EQ(counted.size(), 1);
  world.restart_all();
  EXPECT_EQ(world.store.replica(0).counters().bytes_by_user, counted);
}

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class Charges : public testing::Test {
 protected:
  std::string put(const World::User& user, const std::string& name, size_t bytes, bool tells_size = false) {
    NewData data = new_data(name, toy_bytes(name + std::to_string(++puts), bytes));
    data.size_bytes = tells_size ? bytes : 0;
    data.is_shared = true;
    return exit_of([&] { world.run(user, user.session->put(data)); });
  }
  // As a client that is killed in the middle of it leaves.
  void abandon_upload(const World::User& user, size_t chunks) {
    for (size_t chunk = 0; chunk < chunks; ++chunk) {
      Request request;
      request.mutable_put_input()->set_folder("nonce");
      request.mutable_put_input()->set_data(toy_bytes(std::to_string(chunk), kChunkBytes));
      exit_of([&] { world.run(user, user.session->ask(request)); });
    }
  }
  Hash submit(const World::User& user, const Submission& submission) {
    return world.run(user, user.session->submit(submission, user.name));
  }
  Hash submit_reading(const World::User& user, const std::string& name, const Toy& toy = {}) {
    Submission submission = toy.submission();
    submission.data[name] = 0;
    return submit(user, submission);
  }
  void set_free(uint64_t bytes, uint64_t aside_bytes = 0) {
    for (size_t replica = 0; replica < kReplicas; ++replica) {
      world.store.disk(replica).plenty_bytes = bytes;
      world.store.disk(replica).aside_bytes = aside_bytes;
    }
  }
  void set_quota(const std::string& user, uint64_t bytes) {
    world.set_quota(world.admin(), user, bytes);
    world.network.run_for(1s);
  }

  DataWorld world;
  const World::User ada = world.connect(world.add_user("ada"));
  const World::User bob = world.connect(world.add_user("bob"));
  int puts = 0;
};

TEST_F(Charges, AnUnfinishedUploadFailsNoJobAndARefusalSaysHowToDeleteIt) {
  set_quota("ada", 2 * kChunkBytes);
  const Hash sweep = submit(ada, ToySweep{.rows = 20, .run_ms = 1000}.submission());
  const Hash job = world.submit({.output_bytes = kChunkBytes, .run_ms = 3000}, ada);
  abandon_upload(ada, 3);
  EXPECT_THAT(exit_of([&] { world.submit({}, ada); }), HasSubstr("`lazuli prune --uploads` deletes"));
  EXPECT_EQ(world.wait(sweep).error(), "");
  EXPECT_EQ(world.wait(job).error(), "");
  world.run(ada, ada.session->sweep_uploads({}));
  EXPECT_EQ(world.wait(world.submit({}, ada)).state(), SAVED);
}

TEST_F(Charges, AnUploadThatWillNotFitIsRefusedBeforeItIsStored) {
  set_quota("ada", 3 * kChunkBytes);
  size_t chunks = 0;
  tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
    chunks += writes(request, 'C') ? 1 : 0;
    return true;
  });
  EXPECT_THAT(put(ada, "table", 5 * kChunkBytes, true), HasSubstr("no deletion would make room"));
  EXPECT_EQ(chunks, 0);
  EXPECT_EQ(put(ada, "table", 2 * kChunkBytes + kChunkBytes / 2, true), "0");
  EXPECT_THAT(put(ada, "table", kChunkBytes, true), HasSubstr("delete old jobs or data"));
}

TEST_F(Charges, DeletedDataCountsAgainstTheUsersWhoseJobsHaveItAndFailsNoneOfThem) {
  set_quota("ada", 3 * kChunkBytes);
  set_quota("bob", kChunkBytes);
  ASSERT_EQ(put(ada, "table", 2 * kChunkBytes), "0");
  const Hash job = submit_reading(bob, "table", {.output_bytes = 100'000, .run_ms = 5000});
  world.run(ada, ada.session->remove_data("table", 0));
  EXPECT_EQ(put(ada, "table", 2 * kChunkBytes), "0");
  EXPECT_EQ(world.wait(job).error(), "");
  const auto counted = world.store.replica(0).counters().bytes_by_user;
  world.restart_all();
  EXPECT_NEAR(world.store.replica(0).counters().bytes_by_user.at("ada"), counted.at("ada"), 1000);
  EXPECT_THAT(exit_of([&] { world.submit({}, bob); }), HasSubstr("is deleted data of other users"));
  world.run(bob, bob.session->remove(job));
  EXPECT_EQ(world.wait(world.submit({}, bob)).state(), SAVED);
}

TEST_F(Charges, SoDoesItAgainstItsOwner) {
  set_quota("ada", 3 * kChunkBytes);
  ASSERT_EQ(put(ada, "table", 2 * kChunkBytes), "0");
  const std::array jobs{submit_reading(ada, "table"), submit_reading(ada, "table")};
  world.run(ada, ada.session->remove_data("table", 0));
  for (const Hash& job : jobs) {
    EXPECT_THAT(put(ada, "table", 2 * kChunkBytes), StartsWith("69: ada keeps"));
    world.wait(job);
    world.run(ada, ada.session->remove(job));
  }
  EXPECT_EQ(put(ada, "table", 2 * kChunkBytes), "0");
}

TEST_F(Charges, TimelinesFailNoJobAndLeaveHalfOfTheQuota) {
  set_quota("ada", 1'000'000);
  const Hash sweep = submit(ada, ToySweep{.rows = 20, .run_ms = 2000}.submission());
  for (uint32_t row = 1; row <= 20; ++row) {
    Request request;
    request.mutable_put_remains()->set_job(bytes_of(row_id(sweep, row)));
    request.mutable_put_remains()->set_trace(std::string(90'000, ' '));
    ask(world, request);
    world.network.run_for(10ms);
  }
  EXPECT_EQ(world.wait(sweep).error(), "");
  EXPECT_EQ(world.count(Kind::kTrace), 5);
  EXPECT_EQ(world.wait(world.submit({.output_bytes = 900'000}, ada)).error(), "");
}

TEST_F(Charges, ADatabaseThatWasSetAsideFailsNoJob) {
  ASSERT_EQ(put(ada, "table", kReserveBytes + 4 * kChunkBytes), "0");
  const Hash sweep = submit(ada, ToySweep{.rows = 3, .run_ms = 2000}.submission());
  set_free(kReserveBytes + kChunkBytes, kReserveBytes);
  EXPECT_EQ(world.wait(sweep).error(), "");
}

TEST_F(Charges, AResultWaitsWhileAnUnfinishedUploadLeavesItsUserNoRoom) {
  const Hash job = world.submit({.output_bytes = kChunkBytes, .run_ms = 5000}, ada);
  abandon_upload(ada, kReserveBytes / kChunkBytes + 4);
  set_free(kReserveBytes + kChunkBytes);
  world.network.run_for(15s);
  EXPECT_EQ(world.status(job).state(), RUNNING);
  world.run(ada, ada.session->sweep_uploads({}));
  EXPECT_EQ(world.wait(job).state(), SAVED);
}

TEST_F(Charges, AReplicaWhoseDiskStallsLetsNobodyPassAQuota) {
  set_quota("ada", 2 * kChunkBytes);
  const World::User stalled = world.connect_only_to(0, ada.identity);
  const Toy large{.output_bytes = 24 * kChunkBytes, .run_ms = 500};
  const Hash known = world.submit(large, stalled);
  world.network.run_for(200ms);
  world.store.disk(0).max_sync_time = 1000h;
  const Hash unknown = world.submit(large, stalled);
  const World::User other = world.connect_only_to(1);
  for (const Hash& job : {known, unknown})
    EXPECT_EQ(failure_kind(world.run(other, other.session->wait(job, {}))), "quota");
}

TEST_F(Charges, AShareHoldsOnTheSmallerDiskWhileAReplicaIsDown) {
  for (const size_t replica : {1, 2}) world.store.disk(replica).plenty_bytes = kReserveBytes + kChunkBytes;
  world.network.run_for(1s);
  world.store.kill(2);
  const Hash job = world.submit({.output_bytes = kReserveBytes + 16 * kChunkBytes}, ada);
  world.network.run_for(15s);
  KNOWN_BUG(EXPECT_NE(world.status(job).state(), SAVED), "SAVED");
}

TEST_F(Charges, ARepeatFindsItsJobThoughItsUploadDoesNotFit) {
  set_quota("ada", 20 * kChunkBytes);
  const Toy toy{.text = "input forever", .input = toy_bytes("input", 15 * kChunkBytes + 7), .key = "k"};
  const Hash job = world.submit(toy, ada);
  Submission repeat = toy.submission();
  EXPECT_EQ(submit(ada, repeat), job);
  repeat.input_bytes = toy.input.size();
  EXPECT_EQ(submit(ada, repeat), job);
  Toy other = toy;
  other.input.back() ^= 1;
  EXPECT_THAT(exit_of([&] { world.submit(other, ada); }), StartsWith("69: ada keeps"));
  EXPECT_EQ(world.count(Kind::kChunk), 15);
}

TEST_F(Charges, SoDoesThatOfASweepOrOneOnFullDisks) {
  const Submission sweep = ToySweep{.rows = 3, .common = {.key = "rows"}}.submission();
  const Toy toy{.text = "input", .input = toy_bytes("input", 2 * kChunkBytes), .key = "k"};
  const std::array jobs{submit(ada, sweep), world.submit(toy, ada)};
  for (const Hash& job : jobs) world.wait(job);
  set_quota("ada", 1);
  EXPECT_EQ(submit(ada, sweep), jobs[0]);
  world.set_quota(world.admin(), "ada", std::nullopt);
  // The replicas forget the compiled code.
  world.restart_all([&](size_t replica) { world.store.disk(replica).room = SimDisk::Room::kNearlyFull; });
  EXPECT_EQ(world.submit(toy, ada), jobs[1]);
  EXPECT_THAT(exit_of([&] { world.submit({.key = "new"}, ada); }), HasSubstr("disks are full"));
}

TEST_F(Charges, ARepeatThatIsOverTheQuotaFinishesATryThatWasCutShort) {
  const Toy toy{.key = "k"};
  tap_requests(world, [](const net::Address&, const net::Message&, const Request& request) {
    return !writes(request, 'J');
  });
  const World::User first = world.connect(ada.identity);
  world.spawn(first, quietly(first.session->submit(toy.submission(), "ada")));
  world.network.run_for(1s);
  world.network.crash(first.address);
  world.restart_all();
  ASSERT_EQ(world.count(Kind::kJobProposal), 1);
  set_quota("ada", 1);
  EXPECT_THAT(exit_of([&] { world.submit(toy, ada); }), Not(StartsWith("69")));
}

}  // namespace
}  // namespace lazuli::store
