// How an epoch is founded, and what it keeps out: see Note [Epochs] and Note [Terms].
#include "store/records/backup_file.h"
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using Folders = std::array<MemoryTable, kReplicas>;

DiskNote note_of(World& world, size_t replica) {
  return read_note(world.store.disk(replica).table().note()).value();
}

Epoch epoch_of(World& world) { return note_of(world, 0).pedigree().epoch(); }

Folders whole_folders(World& world) {
  return {world.store.disk(0).table(), world.store.disk(1).table(), world.store.disk(2).table()};
}

Folders bare_files(World& world) {
  Folders files = whole_folders(world);
  for (MemoryTable& file : files) file.set_companion({});
  return files;
}

Folders folders_of_an_earlier_release(World& world) {
  Folders folders = bare_files(world);
  for (MemoryTable& folder : folders) {
    DiskNote note = read_note(folder.note()).value();
    note.clear_pedigree();
    folder.set_note(note_naming({}, note));
  }
  return folders;
}

void start_on(DataWorld& world, const Folders& folders) {
  world.restart_all([&](size_t replica) { world.store.disk(replica).table() = folders.at(replica); });
}

size_t count_replicas(World& world, bool ReplicaCounters::* state) {
  size_t count = 0;
  for (size_t replica = 0; replica < kReplicas; ++replica)
    count += world.store.replica(replica).counters().*state ? 1 : 0;
  return count;
}

size_t set_aside(World& world) {
  size_t count = 0;
  for (size_t replica = 0; replica < kReplicas; ++replica)
    count += world.store.disk(replica).abandoned.size();
  return count;
}

std::vector<std::string> checksums(const Folders& folders) {
  std::vector<std::string> all;
  for (const MemoryTable& folder : folders) {
    for (const Record& row : folder.intact_rows()) all.push_back(row.checksum());
  }
  return all;
}

void expect_refusal_to_meet(DataWorld& world, const Folders& folders, const std::string& message) {
  start_on(world, folders);
  EXPECT_EQ(count_replicas(world, &ReplicaCounters::merged), 0);
  EXPECT_THAT(exit_of([&] { world.put("d", "more"); }), testing::HasSubstr(message));
  EXPECT_EQ(checksums(whole_folders(world)), checksums(folders));
}

TEST(Epochs, RestartsAndLostDisksKeepTheEpoch) {
  DataWorld world(1, 0);
  const Epoch first = epoch_of(world);
  EXPECT_EQ(first.origin(), Epoch::NEW_CLUSTER);
  EXPECT_EQ(first.version_floor(), 0);
  for (const size_t lost : {0, 1, 2}) {
    world.restart_all([&](size_t replica) {
      if (replica < lost) world.store.disk(replica).wipe();
    });
    EXPECT_EQ(epoch_of(world).id(), first.id());
  }
  EXPECT_EQ(set_aside(world), 0);
}

TEST(Epochs, EachRestoreOfOneBackupBeginsAnotherWithAHigherFloorAndTheAlarm) {
  DataWorld world(1, 0);
  const DataVersion data = world.put("d", "monday");
  const Folders monday = bare_files(world);
  for (const Duration skew : {Duration(24h * 365), Duration(-24h * 365)}) {
    const Epoch last = epoch_of(world);
    world.store.set_clock(0, skew);
    start_on(world, monday);
    EXPECT_NE(epoch_of(world).id(), last.id());
    EXPECT_EQ(epoch_of(world).origin(), Epoch::RESTORE);
    EXPECT_GT(epoch_of(world).version_floor(), last.version_floor());
    EXPECT_EQ(count_replicas(world, &ReplicaCounters::results_may_be_lost), kReplicas);
    EXPECT_EQ(world.read(data), "monday");
  }
}

TEST(Epochs, NoNumberIsUsedTwiceAfterADoubleLossAndRestoresWhateverOneClockSays) {
  for (const Duration skew : {Duration(), Duration(20s), Duration(24h)}) {
    DataWorld world(1, 0);
    std::set<uint64_t> numbers;
    const auto put_two = [&] {
      for (int each = 0; each < 2; ++each)
        EXPECT_TRUE(numbers.insert(world.put("d", std::to_string(numbers.size())).version()).second);
      world.network.run_for(1s);
    };
    put_two();
    start_on(world, bare_files(world));
    world.store.set_clock(0, skew);
    world.restart_all([&](size_t replica) {
      if (replica != 0) world.store.disk(replica).wipe();
    });
    put_two();
    const Folders backups = bare_files(world);
    for (int restore = 0; restore < 3; ++restore) {
      put_two();
      start_on(world, backups);
    }
    // The time then passes the clock that was ahead.
    put_two();
    const Folders later = bare_files(world);
    put_two();
    world.network.run_for(30s);
    start_on(world, later);
    put_two();
  }
}

// The job is on two folders. Replicas crash every few milliseconds, and one of them loses its disk.
TEST(Epochs, AnUpgradeLosesNothingWhereverItIsCutShort) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    DataWorld world(seed, 0);
    const auto below = [&](uint64_t bound) { return world.network.random()() % bound; };
    world.store.kill(below(kReplicas));
    const Hash job = world.submit({});
    const Folders old = folders_of_an_earlier_release(world);
    for (size_t replica = 0; replica < kReplicas; ++replica) {
      world.store.kill(replica);
      world.store.disk(replica).table() = old.at(replica);
      world.store.disk(replica).max_sync_time = std::array{1ms, 5ms, 30ms}.at(below(3));
    }
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
    const size_t forgetful = below(kReplicas);
    for (uint64_t crashes = below(12); crashes > 0; --crashes) {
      world.network.run_for(Duration(below(Duration(20ms).count())));
      const size_t victim = below(kReplicas);
      world.store.kill(victim);
      if (victim == forgetful)
        world.store.disk(victim).table() = below(2) == 0 ? old.at(victim) : MemoryTable();
      world.store.start(victim);
    }
    world.network.run_for(5s);
    ASSERT_EQ(count_replicas(world, &ReplicaCounters::merged), kReplicas) << seed;
    ASSERT_EQ(exit_of([&] { world.status(job); }), "0") << seed;
    ASSERT_EQ(epoch_of(world).origin(), Epoch::UPGRADE) << seed;
    ASSERT_EQ(epoch_of(world).version_floor(), 0) << seed;
    ASSERT_EQ(count_replicas(world, &ReplicaCounters::results_may_be_lost), 0) << seed;
    for (size_t replica = 0; replica < kReplicas; ++replica)
      ASSERT_TRUE(replica == forgetful || world.store.disk(replica).abandoned.empty()) << seed;
  }
}

TEST(Epochs, FilesOfDifferentEpochsDoNotMeet) {
  DataWorld world(1, 0);
  world.put("d", "monday");
  Folders mixed = bare_files(world);
  start_on(world, mixed);
  world.put("d", "tuesday");
  mixed[1] = bare_files(world)[1];
  expect_refusal_to_meet(world, mixed, "different backups");
}

TEST(Epochs, TwoBackupsOfOneEpochDoNotMeetButOneMeetsEmptyFolders) {
  DataWorld world(1, 0);
  const DataVersion data = world.put("d", "monday");
  Folders backups = whole_folders(world);
  for (const size_t replica : {0, 1}) write_backup_note(backups.at(replica), {}, epoch_of(world));
  expect_refusal_to_meet(world, {backups[0], backups[0], backups[1]}, "different backups");
  start_on(world, {MemoryTable(), MemoryTable(), backups[1]});
  EXPECT_EQ(epoch_of(world).origin(), Epoch::RESTORE);
  EXPECT_EQ(world.read(data), "monday");
}

TEST(Epochs, TwoWholeFoldersOfAnEarlierEpochNeitherMeetTheThirdNorTakeAJob) {
  DataWorld world(1, 0);
  world.put("d", "monday");
  const Folders monday = bare_files(world);
  world.put("d", "tuesday");
  Folders mixed = whole_folders(world);
  start_on(world, monday);
  const DataVersion later = world.put("d", "wednesday");
  world.network.run_for(1s);
  mixed[2] = whole_folders(world)[2];
  expect_refusal_to_meet(world, mixed, "different epochs");
  EXPECT_THAT(exit_of([&] { world.submit({}); }), testing::StartsWith("69"));
  start_on(world, {MemoryTable(), MemoryTable(), mixed[2]});
  EXPECT_EQ(world.read(later), "wednesday");
}

TEST(Epochs, AFileThatIsCopiedBackIsKeptAsideAndTwoRaiseTheAlarm) {
  for (const size_t copied : {1, 2}) {
    DataWorld world(1, 0);
    world.put("d", "monday");
    const Folders monday = bare_files(world);
    const DataVersion later = world.put("d", "tuesday");
    world.network.run_for(1s);
    Folders mixed = whole_folders(world);
    std::copy_n(monday.begin(), copied, mixed.begin());
    start_on(world, mixed);
    ASSERT_EQ(set_aside(world), copied);
    EXPECT_EQ(checksums({world.store.disk(0).abandoned.at(0)}), checksums({monday[0]}));
    EXPECT_EQ(count_replicas(world, &ReplicaCounters::results_may_be_lost), copied == 1 ? 0 : kReplicas);
    EXPECT_EQ(world.read(later), "tuesday");
  }
}

TEST(Epochs, ARevocationInAFileThatIsSetAsideCancelsNoJob) {
  DataWorld world(1, 1);
  const net::Identity ada = world.add_user("ada");
  world.network.run_for(1s);
  const Folders monday = whole_folders(world);
  world.network.crash(World::node_address(0));
  Request revoke;
  revoke.mutable_revoke_user()->set_name("ada");
  ask(world, revoke);
  world.network.run_for(1s);
  Folders mixed = bare_files(world);
  start_on(world, monday);
  const Hash job = world.submit({}, world.connect(ada));
  start_on(world, {mixed[0], whole_folders(world)[1], whole_folders(world)[2]});
  world.start_node(0);
  EXPECT_EQ(world.finish(job), Toy().output());
}

TEST(Epochs, TwoFreshFoldersTakeAJobAndKeepItWhenTheyJoin) {
  for (const bool is_new_cluster : {true, false}) {
    DataWorld world(1, 0);
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
    if (is_new_cluster) world.store.disk(0).wipe();
    for (const size_t replica : {1, 2}) {
      world.store.disk(replica).wipe();
      world.store.start(replica);
    }
    const Hash job = world.submit({});
    EXPECT_THAT(exit_of([&] { world.put("d", "named"); }), testing::StartsWith("69"));
    world.restart_all();
    EXPECT_EQ(world.status(job).state(), QUEUED);
  }
}

TEST(Epochs, AWriteFromAnotherEpochOrWithoutOneIsNotStored) {
  DataWorld world(1, 0);
  const Pedigree own = note_of(world, 0).pedigree();
  const std::vector<net::Address>& replicas = world.store.addresses();
  for (const uint64_t epoch : {uint64_t{0}, own.epoch().id() + 2, own.epoch().id()}) {
    Request request;
    const Record& record = *request.mutable_write()->add_records() = tombstone(Hash::of("job"));
    request.mutable_stamp()->set_epoch(epoch);
    request.mutable_stamp()->set_term(own.term());
    world.network.transport(replicas[0])
        .send(net::Peer::any_at(replicas[1]), net::Channel::kStore,
              std::string{1, 0} + request.SerializeAsString());
    world.network.run_for(1s);
    EXPECT_EQ(world.store.disk(1).table().summary(record.key()).has_value(), epoch == own.epoch().id());
  }
}

TEST(Terms, ClocksThatHaveGoneBackDoNotTurnOneFolderAgainstTwo) {
  DataWorld world(1, 0);
  world.put("d", "monday");
  world.network.run_for(1s);
  const Folders monday = whole_folders(world);
  world.restart_all();
  world.put("d", "tuesday");
  const Folders tuesday = whole_folders(world);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.set_clock(replica, -24h);
  start_on(world, monday);
  const DataVersion later = world.put("d", "wednesday");
  world.store.kill(0);
  world.store.disk(0).table() = tuesday[0];
  world.store.start(0);
  world.network.run_for(5s);
  EXPECT_EQ(set_aside(world), 0);
  EXPECT_EQ(world.read(later), "wednesday");
}

TEST(Terms, AnOldFolderMergesInPlaceUnlessSeveralHaveStartedAtOnceSince) {
  DataWorld world(1, 0);
  world.put("d", "monday");
  const Folders monday = whole_folders(world);
  for (const size_t expected : {0, 1}) {
    world.store.kill(0);
    world.store.disk(0).table() = monday[0];
    world.store.start(0);
    world.network.run_for(5s);
    EXPECT_EQ(count_replicas(world, &ReplicaCounters::merged), kReplicas);
    EXPECT_EQ(set_aside(world), expected);
    world.restart_all();
  }
}

}  // namespace
}  // namespace lazuli::store
