// What copy_store() gets: see backup.h.
#include "store/records/catalog.h"
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;

class Backups : public testing::Test {
 protected:
  Hash save(const Toy& toy) {
    const Hash job = world.submit(toy);
    world.wait(job);
    return job;
  }
  static size_t count(MemoryTable& table, Kind kind) {
    return table.scan(prefix_of(kind), "", SIZE_MAX).size();
  }

  const Toy large{.text = "input", .output_bytes = 6 * kChunkBytes, .input = toy_bytes("in", kChunkBytes)};
  DataWorld world{1, 1};
};

TEST_F(Backups, HoldWhatEachPairOfReplicasAcknowledged) {
  std::vector<Hash> jobs;
  for (size_t deaf = 0; deaf < kReplicas; ++deaf) {
    const net::Address address = world.store.addresses()[deaf];
    tap_requests(world, [address](const net::Address& receiver, const net::Message&, const Request& request) {
      return !(receiver == address && writes(request, 'C')) && !request.has_copy();
    });
    jobs.push_back(save(large));
  }
  const MemoryTable backup = world.back_up();
  world.restore(backup);
  for (const Hash& job : jobs) {
    EXPECT_TRUE(world.result(job) == large.output());
    EXPECT_EQ(world.log.starts[job], 1);
  }
}

TEST_F(Backups, AreWholeWithAnyOneReplicaDeadSilentOrFull) {
  for (size_t away = 0; away < kReplicas; ++away) {
    if (away == 0) world.store.kill(away);
    if (away == 1) world.store.power_off(away);
    if (away == 2) world.store.disk(away).room = SimDisk::Room::kFull;
    const Hash job = save(large);
    const MemoryTable backup = world.back_up();
    world.store.disk(away).room = SimDisk::Room::kPlenty;
    world.restore(backup);
    EXPECT_TRUE(world.result(job) == large.output()) << away;
    EXPECT_EQ(world.log.starts[job], 1);
  }
}

TEST_F(Backups, AreRefusedWhileTheOnlyCopyOfAWriteMayBeAway) {
  world.network.isolate(world.store.addresses()[2]);
  save({});
  world.store.kill(0);
  world.store.kill(1);
  world.store.disk(1).wipe();
  world.network.heal();
  EXPECT_THAT(exit_of([&] { world.back_up(); }), HasSubstr("69: "));
  world.store.start(1);
  world.network.run_for(5s);
  EXPECT_THAT(exit_of([&] { world.back_up(); }), HasSubstr("69: the store cannot be sure"));
}

TEST_F(Backups, OutlastARestartOfAReplicaThatTheyAreReading) {
  const Hash job = save(large);
  bool has_struck = false;
  tap_requests(world, [&](const net::Address& receiver, const net::Message&, const Request& request) {
    if (!request.back_up().has_copy() || std::exchange(has_struck, true)) return true;
    const size_t replica =
        std::ranges::find(world.store.addresses(), receiver) - world.store.addresses().begin();
    world.network.at(world.network.now(), [&, replica] {
      world.store.kill(replica);
      world.store.disk(replica).wipe();
      world.store.start(replica);
    });
    return false;
  });
  world.restore(world.back_up());
  EXPECT_TRUE(has_struck);
  EXPECT_TRUE(world.result(job) == large.output());
  EXPECT_EQ(world.log.starts[job], 1);
}

// In each turn the deletion begins a little later.
TEST_F(Backups, HoldAllOfADeletionThatTheyMeetOrNone) {
  for (Duration delay{}; delay < 30ms; delay += 1ms) {
    const DataVersion data = world.put("d", toy_bytes(std::to_string(delay.count()), 5 * kChunkBytes));
    const World::User deleter = world.connect();
    world.spawn(deleter, quietly(deleter.session->remove_data("d", 0)));
    world.network.run_for(delay);
    MemoryTable backup = world.back_up();
    const bool is_listed = backup.summary(data_key(data)).value().rank() != kDeletedData;
    const bool is_buried =
        backup.summary(key_of(Kind::kTombstone, Hash::from_bytes(data.folder()))).has_value();
    EXPECT_EQ(count(backup, Kind::kChunk), is_buried ? 0 : 6) << delay / 1ms;
    EXPECT_FALSE(is_listed && is_buried) << delay / 1ms;
    world.network.run_for(2s);
  }
}

TEST_F(Backups, AreForTheClusterKeyOnly) {
  const World::User ann = world.connect(world.add_user("ann"));
  MemoryTable table;
  EXPECT_THAT(exit_of([&] { world.run(ann, ann.session->back_up(table, {})); }),
              HasSubstr("needs the cluster key"));
}

}  // namespace
}  // namespace lazuli::store
