// A replica that is told to stop: see Note [Handing over].
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class HandOver : public testing::Test {
 protected:
  void restart(size_t replica) {
    world.store.kill(replica);
    world.store.start(replica);
    world.network.run_for(5s);
  }
  Hash save() {
    const Hash saved = world.submit({}, ann);
    world.wait(saved);
    return saved;
  }
  std::string status(const Hash& id) {
    return exit_of([&] { world.run(ann, ann.session->status(id)); });
  }
  std::string remove(const Hash& id) {
    return exit_of([&] { world.run(world.admin(), world.admin().session->remove(id)); });
  }
  // Replicas 1 and 2 act while replica 0 is cut off. Then 2 dies, and 1 forgets it.
  void behind_the_back_of_replica_0(const std::function<void()>& act) {
    const MemoryTable old = world.store.disk(1).table();
    act();
    world.store.kill(2);
    world.store.kill(1);
    world.store.disk(1).table() = old;
    world.network.set_tap(nullptr);
    world.network.run_for(10s);
    world.network.heal();
    restart(1);
  }
  const net::Address& address(size_t replica) { return world.store.addresses().at(replica); }

  DataWorld world;
  const World::User ann = world.connect(world.add_user("ann"));
  const Hash job = save();
};

TEST_F(HandOver, UsersSubmitReadAndDeleteThoughAnotherReplicaThenLosesItsDisk) {
  world.retire(2);
  const Hash later = save();
  world.store.kill(1);
  world.store.disk(1).wipe();
  restart(1);
  for (const Hash& each : {job, later, save()}) {
    EXPECT_EQ(status(each), "0");
    EXPECT_EQ(world.result(each), Toy().output());
    EXPECT_EQ(remove(each), "0");
    EXPECT_THAT(status(each), HasSubstr("has been deleted"));
  }
}

TEST_F(HandOver, OrRestartsBothBeforeAndAfterAJob) {
  world.retire(2);
  restart(1);
  const Hash later = save();
  restart(1);
  EXPECT_EQ(status(later), "0");
}

TEST_F(HandOver, OrIsPaused) {
  world.retire(2);
  world.network.pause(address(0));
  world.network.run_for(2 * kLeastSnapshotTime);
  world.network.resume(address(0));
  EXPECT_EQ(status(job), "0");
}

TEST_F(HandOver, NoJobOrResultIsDenied) {
  const Hash running = world.submit({.text = "forever"}, ann);
  world.retire(2);
  restart(1);
  EXPECT_THAT(status(Hash::of("unknown")), StartsWith("69"));
  EXPECT_THAT(status(running), StartsWith("69"));
  EXPECT_THAT(remove(running), StartsWith("69"));
}

TEST_F(HandOver, ItBringsTheHeirADeletionThatItHadMissed) {
  const MemoryTable old = world.store.disk(1).table();
  world.network.isolate(address(0));
  world.network.run_for(10s);
  ASSERT_EQ(remove(job), "0");
  world.store.kill(1);
  world.store.disk(1).table() = old;
  world.network.heal();
  world.network.run_for(1s);
  world.retire(2);
  restart(1);
  EXPECT_THAT(status(job), HasSubstr("has been deleted"));
}

TEST_F(HandOver, ItEndsWhenTheReplicaReturns) {
  world.retire(2);
  restart(2);
  behind_the_back_of_replica_0([&] {
    world.network.isolate(address(0));
    EXPECT_EQ(remove(job), "0");
  });
  EXPECT_THAT(status(job), StartsWith("69"));
}

TEST_F(HandOver, ItDoesNotCoverAJobThatALaterLifeOfTheReplicaHasWitnessed) {
  world.retire(2);
  world.network.isolate(address(0));
  restart(2);
  const Hash later = world.submit({});
  world.wait(later);
  world.network.heal();
  world.network.cut(address(0), address(2));
  world.network.run_for(5s);
  behind_the_back_of_replica_0([&] {
    world.network.isolate(address(0));
    EXPECT_EQ(remove(later), "0");
  });
  EXPECT_EQ(status(job), "0");
  EXPECT_THAT(exit_of([&] { world.status(later); }), StartsWith("69"));
}

TEST_F(HandOver, NoDeletionIsAcknowledgedWithoutTheHeir) {
  world.retire(2);
  world.network.cut(address(0), address(2));
  restart(2);
  tap_requests(world, [&](const net::Address& receiver, const net::Message& message, const Request& request) {
    return !(receiver == address(0) && writes(request, 'D')) &&
           !(message.from.address == address(0) && request.has_merge());
  });
  EXPECT_THAT(remove(job), StartsWith("69"));
  EXPECT_TRUE(world.store.disk(2).table().summary(key_of(Kind::kTombstone, job)));
}

}  // namespace
}  // namespace lazuli::store
