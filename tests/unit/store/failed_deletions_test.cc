// Deletions that exit 69, and land later: see Note [Announcing].
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

// It fails, and its record of that kind is on no replica yet.
Record hold_back(World& world, char kind, const std::function<void()>& remove) {
  Record held;
  tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
    if (writes(request, kind)) held = request.write().records(0);
    return !writes(request, kind);
  });
  EXPECT_THAT(exit_of(remove), testing::StartsWith("69"));
  world.network.set_tap(nullptr);
  return held;
}

TEST(FailedDeletions, OneDoesNotTakeALaterPutOfTheSameBytes) {
  DataWorld world(1, 0);
  world.put("t", "table");
  world.network.run_for(1s);
  const Record mark = hold_back(world, 'K', [&] { world.remove_data("t"); });
  const DataVersion later = world.put("t", "table");
  plant(world, mark);
  world.sweep();
  ASSERT_THAT(world.versions(), testing::ElementsAre(later.version()));
  EXPECT_EQ(world.read(later), "table");
}

TEST(FailedDeletions, NorALaterSubmissionWithTheSameKey) {
  DataWorld world(1, 1);
  const Hash job = world.submit({.key = "k"});
  world.wait(job);
  hold_back(world, 'D', [&] { world.run(world.admin(), world.admin().session->remove(job)); });
  EXPECT_THAT(exit_of([&] { world.submit({.key = "k"}); }), testing::HasSubstr("is being deleted"));
  EXPECT_EQ(world.result(job), Toy().output());
}

TEST(FailedDeletions, NorBesideTwoFullDisks) {
  DataWorld world(1, 1);
  const Hash job = world.submit({.key = "k"});
  world.wait(job);
  world.network.run_for(1s);
  for (const size_t replica : {0, 1}) world.store.disk(replica).room = SimDisk::Room::kFull;
  hold_back(world, 'D', [&] { world.run(world.admin(), world.admin().session->remove(job)); });
  world.store.kill(2);
  for (const size_t replica : {0, 1}) world.store.disk(replica).room = SimDisk::Room::kPlenty;
  EXPECT_THAT(exit_of([&] { world.submit({.key = "k"}); }), testing::HasSubstr("is being deleted"));
}

class FailedDeletionsOnFullDisks : public testing::Test {
 protected:
  FailedDeletionsOnFullDisks() {
    world.wait(job);
    world.network.run_for(1s);
    set_room(SimDisk::Room::kFull);
    hold_back(world, 'D', [&] { world.run(world.admin(), world.admin().session->remove(job)); });
  }
  void set_room(SimDisk::Room room) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.disk(replica).room = room;
  }
  std::string repeat() {
    return exit_of([&] { world.submit({.key = "k"}); });
  }

  DataWorld world{1, 1};
  const Hash job = world.submit({.key = "k"});
};

TEST_F(FailedDeletionsOnFullDisks, TheAnnouncementOutlastsRestartsInTurnAndIsStoredOnceThereIsRoom) {
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.store.kill(replica);
    world.store.start(replica);
    world.network.run_for(1s);
  }
  set_room(SimDisk::Room::kPlenty);
  world.network.run_for(1s);
  world.restart_all();
  EXPECT_THAT(repeat(), testing::HasSubstr("is being deleted"));
}

TEST_F(FailedDeletionsOnFullDisks, ALateRequestDeletesNothingOnceAllHaveForgottenItsAnnouncement) {
  world.restart_all();
  set_room(SimDisk::Room::kPlenty);
  ASSERT_EQ(repeat(), "0");
  Request late;
  late.mutable_remove()->set_job(bytes_of(job));
  late.mutable_remove()->set_is_announced(true);
  world.network.transport(world.admin().address)
      .send(net::Peer::any_at(world.store.addresses()[0]), net::Channel::kStore,
            std::string{1, 0} + late.SerializeAsString());
  world.network.run_for(1s);
  EXPECT_EQ(world.result(job), Toy().output());
}

TEST(FailedDeletions, ThatOfAnotherVersionLeavesAPutARepeat) {
  DataWorld world(1, 0);
  world.put("t", "old");
  world.put("t", "new");
  world.run(world.admin(), world.admin().session->remove_data("t", 1));
  EXPECT_EQ(world.put("t", "new").version(), 2);
}

}  // namespace
}  // namespace lazuli::store
