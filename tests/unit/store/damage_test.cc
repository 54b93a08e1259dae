// Disks that hide records or go back without an error, and machines whose memory goes back.
#include <gmock/gmock.h>

#include "unit/store/data_world.h"
#include "unit/store/nemesis.h"
#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;

const Toy kToy{.output_bytes = kChunkBytes};

std::set<std::string> held_by(World& world, size_t replica) {
  MemoryTable& table = world.store.disk(replica).table();
  std::set<std::string> checksums;
  for (const Record& row : table.log(0, UINT64_MAX, Ledger::kEveryRecord)) {
    if (kind_of(row.key()) == Kind::kMark) continue;  // Each start of all three adds some.
    const std::optional<Record> record = table.get(row.key());
    if (record && is_intact(*record)) checksums.insert(record->checksum());
  }
  return checksums;
}

void restart(World& world, size_t replica) {
  world.store.kill(replica);
  world.store.start(replica);
}

void await_merge(World& world, size_t replica) {
  ASSERT_TRUE(world.network.run_until([&] { return world.store.replica(replica).merged(); },
                                      world.network.now() + 1min));
}

void pause(World& world, size_t replica, Duration length) {
  world.network.pause(world.store.addresses().at(replica));
  world.network.run_for(length);
  world.network.resume(world.store.addresses().at(replica));
  world.network.run_for(3s);
}

Hash save(World& world) {
  const Hash job = world.submit(kToy);
  world.wait(job);
  world.network.run_for(1s);
  return job;
}

enum class Harm : uint8_t { kOldRecords, kHiddenKey, kShortLog, kLowerRank, kHigherRank, kCount };

void inflict(Harm harm, MemoryTable& table, const MemoryTable& backup, const std::string& key) {
  if (harm == Harm::kHiddenKey) table.hide_from_index(key);
  if (harm == Harm::kShortLog) table.end_log_at(key);
  if (harm == Harm::kLowerRank) table.change_rank(key, table.summary(key).value().rank() / 2);
  if (harm == Harm::kHigherRank) table.change_rank(key, table.summary(key).value().rank() + 64);
  if (harm != Harm::kOldRecords) return;
  const std::string note = table.note();
  table = backup;
  table.set_note(note);
}

// Each replica is harmed in turn, and the others are
// then emptied in turn, as soon as it says that it is merged.
TEST(Damage, MergedMeansThatAReplicaHoldsAllThatItsPeersDo) {
  for (uint64_t seed = 0; seed < 4 * static_cast<uint64_t>(Harm::kCount); ++seed) {
    World world(seed);
    const size_t harmed = seed % kReplicas;
    std::vector<Hash> jobs{save(world)};
    const MemoryTable backup = world.store.disk(harmed).table();
    for (int i = 0; i < 2; ++i) jobs.push_back(save(world));
    const std::set<std::string> held = held_by(world, harmed);
    const Kind kind = std::array{Kind::kJob, Kind::kOutcome}.at(world.network.random()() % 2);
    world.store.kill(harmed);
    inflict(static_cast<Harm>(seed % static_cast<uint64_t>(Harm::kCount)), world.store.disk(harmed).table(),
            backup, key_of(kind, jobs.at(world.network.random()() % jobs.size())));
    for (size_t turn = 0; turn < kReplicas; ++turn) {
      const size_t replica = (harmed + turn) % kReplicas;
      world.store.kill(replica);
      if (turn != 0) world.store.disk(replica).wipe();
      world.store.start(replica);
      await_merge(world, replica);
      ASSERT_TRUE(held_by(world, replica) == held) << "seed " << seed;
    }
    for (const Hash& job : jobs) EXPECT_TRUE(world.result(job) == kToy.output());
  }
}

TEST(Damage, ADiskThatGoesBackUnderARunningReplicaIsNoticedAlsoWhileItIsWritten) {
  for (const bool is_busy : {false, true}) {
    World world;
    const MemoryTable backup = world.store.disk(0).table();
    save(world);
    world.store.disk(0).table() = backup;
    if (is_busy) save(world);
    world.network.run_for(1s);
    EXPECT_EQ(world.store.replica(0).counters().damaged_records, 1);
    EXPECT_TRUE(held_by(world, 0) == held_by(world, 1));
  }
}

TEST(Damage, AKeyThatVanishesUnderARunningReplicaIsNeverDeniedAndIsMendedOnce) {
  World world;
  const Hash job = save(world);
  save(world);
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).table().hide_from_index(key_of(Kind::kJob, job));
  EXPECT_THAT(exit_of([&] { world.status(job); }), testing::Not(testing::StartsWith("1: ")));
  world.network.run_for(25min);
  EXPECT_TRUE(world.result(job) == kToy.output());
  for (size_t replica = 0; replica < kReplicas; ++replica)
    EXPECT_EQ(world.store.replica(replica).counters().damaged_records, 1);
}

TEST(Damage, AfterTheScrubberHasFoundSomeMergedMeansThatItHasFoundAll) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    World world(seed);
    world.wait(world.submit({.output_bytes = 8 * kChunkBytes}));
    world.network.run_for(1min);
    const std::set<std::string> held = held_by(world, 0);
    MemoryTable& table = world.store.disk(0).table();
    const std::vector<Record> chunks = table.scan(prefix_of(Kind::kChunk), "", Ledger::kEveryRecord);
    const auto has_found = [&](uint64_t count) {
      return world.network.run_until(
          [&] { return world.store.replica(0).counters().damaged_records >= count; },
          world.network.now() + 11min);
    };
    table.change_rank(chunks.at(2).key(), 1);
    table.change_rank(chunks.back().key(), 1);
    ASSERT_TRUE(has_found(1));
    // It has passed this one.
    if (seed % 2 == 1) table.change_rank(chunks.front().key(), 1);
    await_merge(world, 0);
    EXPECT_TRUE(held_by(world, 0) == held) << "seed " << seed;
  }
}

TEST(Damage, ADiskThatIsAheadOfItsNewsShowsAJobWholeOrDeleted) {
  for (const bool lists : {false, true}) {
    World world;
    const Hash job = save(world);
    plant(world, announcement(job));
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.disk(replica).news_delay = 1s;
    const World::User other = world.connect();
    Request request;
    request.mutable_remove()->set_job(bytes_of(job));
    request.mutable_remove()->set_is_announced(true);
    world.spawn(other, quietly(other.session->ask(request)));
    world.network.run_for(500ms);
    if (lists) {
      EXPECT_TRUE(world.run(world.admin(), world.admin().session->list({})).jobs.empty());
    } else {
      EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("has been deleted"));
    }
  }
}

TEST(Damage, FailedReadsAreTriedAgainAndThrowNothingAway) {
  for (const int failures : {1, 10}) {
    World world;
    const Hash job = save(world);
    for (size_t replica = 0; replica < kReplicas; ++replica)
      world.store.disk(replica).table().failing_reads = failures;
    if (failures > 1) {
      for (size_t replica = 0; replica < kReplicas; ++replica) restart(world, replica);
      world.network.run_for(20s);
    }
    EXPECT_TRUE(world.result(job) == kToy.output());
    for (size_t replica = 0; replica < kReplicas; ++replica)
      EXPECT_EQ(world.store.replica(replica).counters().damaged_records, 0);
  }
}

TEST(Damage, WithoutRoomToSaveItsRecordsAReplicaClaimsNothingAndMendsItselfLater) {
  World world;
  const Hash job = save(world);
  const std::set<std::string> held = held_by(world, 0);
  world.store.kill(0);
  world.store.disk(0).table().hide_from_index(key_of(Kind::kJob, job));
  world.store.disk(0).room = SimDisk::Room::kFull;
  world.store.start(0);
  world.network.run_for(5s);
  EXPECT_FALSE(world.store.replica(0).serving());
  EXPECT_TRUE(world.result(job) == kToy.output());

  // The only copy is now in the file that was set aside.
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.store.kill(replica);
    if (replica != 0) world.store.disk(replica).wipe();
  }
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  world.network.run_for(5s);
  EXPECT_THAT(exit_of([&] { world.status(job); }), testing::StartsWith("69: "));
  world.store.disk(0).room = SimDisk::Room::kPlenty;
  for (size_t replica = 0; replica < kReplicas; ++replica) await_merge(world, replica);
  EXPECT_TRUE(held_by(world, 1) == held);
}

TEST(Damage, ChunksThatARestartFindsBesideTheirTombstoneAreErasedAndAreNoDamage) {
  World world;
  const Hash job = save(world);
  world.store.kill(0);
  MemoryTable& table = world.store.disk(0).table();
  merge_into(table, tombstone(job));
  const auto chunks = [&] { return table.scan(key_of(Kind::kChunk, job), "", 9).size(); };
  ASSERT_GT(chunks(), 0);
  world.store.start(0);
  await_merge(world, 0);
  world.network.run_for(1s);
  EXPECT_EQ(chunks(), 0);
  EXPECT_EQ(world.store.replica(0).counters().damaged_records, 0);
}

// Replica 2 may have taken a write with the replica 0 that the snapshot undid.
TEST(Snapshots, AReplicaThatHasLostTimeIsNotSureUntilItHasMergedAgain) {
  World world;
  const Hash job = save(world);
  restart(world, 0);
  restart(world, 1);
  world.network.run_for(20s);
  pause(world, 0, 10s);
  world.store.kill(2);
  pause(world, 0, 700ms);
  EXPECT_EQ(world.status(job).state(), SAVED) << "a pause beside both peers, or a short one, costs nothing";

  world.store.lose_time(0, 1s);
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("69: the store cannot be sure"));
  world.store.start(2);
  await_merge(world, 0);
  EXPECT_EQ(world.status(job).state(), SAVED);
}

// Replica 0 is as it was at the snapshot. Replica 1 has missed all that it did with replica 2 since.
TEST(Snapshots, NorIsOneThatHasStoodStillThoughNoPeerHasHeardOfTheTimeBetween) {
  World world;
  const Hash job = save(world);
  world.network.isolate(world.store.addresses()[1]);
  world.network.pause(world.store.addresses()[0]);
  world.network.run_for(kLeastSnapshotTime);
  merge_into(world.store.disk(2).table(), tombstone(job));
  world.store.kill(2);
  world.network.heal();
  world.network.resume(world.store.addresses()[0]);
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("69: the store cannot be sure"));
  world.store.start(2);
  await_merge(world, 0);
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("deleted"));
}

TEST(Snapshots, ALongPauseWhileTheThirdIsAwayCostsWhatARestartDoes) {
  World world;
  const Hash job = save(world);
  restart(world, 0);
  restart(world, 1);
  world.network.run_for(20s);
  world.store.kill(2);
  pause(world, 0, 10s);
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("69: the store cannot be sure"));
  EXPECT_EQ(world.status(save(world)).state(), SAVED);
  world.store.start(2);
  await_merge(world, 0);
  EXPECT_EQ(world.status(job).state(), SAVED);
}

// The pause stands for the snapshot, and one request for all that the machine did until that was
// undone. It is too short for the replica to doubt itself.
TEST(Snapshots, NorIsOneWhoseClockRanOnIfAPeerHasHeardFromItMeanwhile) {
  World world;
  const Hash job = save(world);
  const std::vector<net::Address>& replicas = world.store.addresses();
  Request later;
  tap_requests(world, [&](const net::Address& receiver, const net::Message& message, const Request& request) {
    if (message.from.address == replicas[0] && receiver == replicas[1] && request.has_merge())
      later = request;
    return true;
  });
  world.network.run_for(1s);
  world.store.kill(2);
  world.network.pause(replicas[0]);
  world.network.run_for(500ms);
  later.mutable_greeting()->set_age_ms(later.greeting().age_ms() + 400);
  world.network.transport(replicas[0])
      .send(net::Peer::any_at(replicas[1]), net::Channel::kStore,
            std::string{1, 0} + later.SerializeAsString());
  world.network.run_for(200ms);
  world.network.resume(replicas[0]);
  world.network.run_for(3s);
  EXPECT_THAT(exit_of([&] { world.status(job); }), HasSubstr("69: the store cannot be sure"));
  world.store.start(2);
  await_merge(world, 0);
  EXPECT_EQ(world.status(job).state(), SAVED);
}

}  // namespace
}  // namespace lazuli::store
