// Backups of a history that a restore of all three replicas has abandoned: see Note [Epochs] and Note
// [Terms]. Each test runs on bare files and on whole folders.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using Backups = std::array<MemoryTable, kReplicas>;
using Contents = std::vector<std::string>;

enum class Copies : uint8_t { kBareFiles, kWholeFolders };

class Histories : public testing::TestWithParam<Copies> {
 protected:
  Backups back_up() {
    world.network.run_for(1s);
    Backups backups = {world.store.disk(0).table(), world.store.disk(1).table(), world.store.disk(2).table()};
    for (MemoryTable& backup : backups) {
      if (GetParam() == Copies::kBareFiles) backup.set_companion({});
    }
    return backups;
  }
  void restore(const Backups& backups) {
    world.restart_all([&](size_t replica) { world.store.disk(replica).table() = backups.at(replica); });
  }
  void put_back(size_t replica, const MemoryTable& backup) {
    world.store.kill(replica);
    world.store.disk(replica).table() = backup;
    world.store.start(replica);
    world.network.run_for(5s);
  }
  Contents put_all(const std::string& day) {
    for (char name = 'a'; name <= 'l'; ++name) world.put({name}, day + name);
    return listed();
  }
  Contents listed() {
    Request request;
    request.mutable_data()->set_list("");
    const Reply reply = ask(world, request);
    Contents contents;
    for (const DataVersion& data : reply.data_versions()) contents.push_back(world.read(data));
    return contents;
  }
  // Returns the last backups of a history that had so many restarts of all three.
  Backups abandon(int restarts = 0) {
    world.put("first", "monday");
    const Backups monday = back_up();
    for (int each = 0; each < restarts; ++each) world.restart_all();
    put_all("tuesday");
    world.wait(job = world.submit({.key = "k"}));
    world.run(world.admin(), world.admin().session->remove(job));
    Backups tuesday = back_up();
    restore(monday);
    world.wait(world.submit({.key = "k"}));
    return tuesday;
  }
  void expect_whole(const Contents& acknowledged) {
    for (size_t replica = 0; replica < kReplicas; ++replica)
      ASSERT_TRUE(world.store.replica(replica).merged()) << replica;
    EXPECT_EQ(listed(), acknowledged);
    EXPECT_EQ(world.result(job), Toy().output());
  }
  // Replica 0 takes a write while it is still catching up. Then all are killed, and it returns with one peer.
  void interrupt_refill(const MemoryTable& folder, bool (Request::*withheld)() const) {
    tap_requests(world, [withheld](const net::Address&, const net::Message&, const Request& request) {
      return !(request.*withheld)();
    });
    put_back(0, folder);
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
    merge_into(world.store.disk(0).table(), tombstone(Hash::of("a write that was under way")));
    world.network.set_tap(nullptr);
    for (const size_t replica : {0, 1}) world.store.start(replica);
    world.network.run_for(5s);
  }
  // Replica 1 is replaced while no node is up, and restarts so long after it has merged.
  void replace_and_put_back(Duration idle, const MemoryTable& backup) {
    world.network.crash(DataWorld::node_address(0));
    world.network.run_for(1min);
    world.store.kill(1);
    world.store.disk(1).table() = {};
    world.store.start(1);
    ASSERT_TRUE(
        world.network.run_until([&] { return world.store.replica(1).merged(); }, world.network.now() + 1min));
    world.network.run_for(idle);
    for (const size_t replica : {0, 1}) world.store.kill(replica);
    world.store.start(1);
    world.network.run_for(2s);
    world.store.disk(0).table() = backup;
    world.store.start(0);
    world.network.run_for(10s);
  }

  DataWorld world{1, 1};
  Hash job;
};

TEST_P(Histories, ABackupOfAnAbandonedOneChangesNothing) {
  const Backups tuesday = abandon();
  const Contents acknowledged = put_all("wednesday");
  Request accept;
  accept.mutable_accept_loss();
  ask(world, accept);
  put_back(0, tuesday[0]);
  expect_whole(acknowledged);
  world.restart_all([&](size_t replica) {
    if (replica == 1) world.store.disk(1).table() = tuesday[1];
  });
  expect_whole(acknowledged);
  EXPECT_FALSE(world.store.replica(2).counters().results_may_be_lost);
}

TEST_P(Histories, NorDoesOneWithMoreRestartsThatFirstMeetsAReplicaWhichIsBehind) {
  const Backups tuesday = abandon(3);
  world.store.kill(1);
  const Contents acknowledged = put_all("wednesday");
  world.store.kill(2);
  put_back(0, tuesday[0]);
  for (const size_t replica : {1, 2}) {
    world.store.start(replica);
    world.network.run_for(5s);
  }
  expect_whole(acknowledged);
}

TEST_P(Histories, NorDoesOneThatHasNoNote) {
  Backups tuesday = abandon();
  const Contents acknowledged = put_all("wednesday");
  tuesday[0].set_note({});
  put_back(0, tuesday[0]);
  expect_whole(acknowledged);
}

// A disk was full at the restore. The replica that is behind takes the backup's mark, cut off or restarted.
TEST_P(Histories, OneThatHasNoMarkYetLosesNothingToABackupAndAReplicaWhichIsBehind) {
  world.put("first", "monday");
  const Backups monday = back_up();
  world.restart_all();
  const Backups tuesday = back_up();
  for (const bool restarts : {true, false}) {
    world.store.disk(1).room = SimDisk::Room::kFull;
    restore(monday);
    world.network.cut(world.store.addresses()[1], world.store.addresses()[0]);
    world.network.cut(world.store.addresses()[1], world.store.addresses()[2]);
    if (restarts) world.store.kill(1);
    world.store.disk(1).room = SimDisk::Room::kPlenty;
    const Contents acknowledged = put_all("wednesday");
    for (const size_t replica : {0, 2}) world.store.kill(replica);
    world.network.heal();
    put_back(0, tuesday[0]);
    if (restarts) world.store.start(1);
    world.network.run_for(5s);
    world.store.start(2);
    world.network.run_for(5s);
    EXPECT_EQ(listed(), acknowledged) << restarts;
  }
}

TEST_P(Histories, AReplicaThatWasReplacedSinceTheRestoreKeepsOneOutToo) {
  const Backups tuesday = abandon();
  const Contents acknowledged = put_all("wednesday");
  put_back(1, {});
  world.restart_all([&](size_t replica) {
    if (replica == 0) world.store.disk(0).table() = tuesday[0];
  });
  expect_whole(acknowledged);
}

TEST_P(Histories, SoDoesOneThatHasWrittenNothingSince) {
  const Backups tuesday = abandon();
  const Contents acknowledged = put_all("wednesday");
  replace_and_put_back(500ms, tuesday[0]);  // Before the roster writes the note.
  EXPECT_EQ(listed(), acknowledged);
}

TEST_P(Histories, SoDoesOneThatStopsJustAsItHasMerged) {
  const Backups tuesday = abandon();
  const Contents acknowledged = put_all("wednesday");
  replace_and_put_back(0s, tuesday[0]);
  EXPECT_EQ(listed(), acknowledged);
}

TEST_P(Histories, ABackupThatWasMadeDuringARefillChangesNothing) {
  world.put("first", "monday");
  const Backups monday = back_up();
  put_all("tuesday");
  world.store.kill(2);
  put_back(0, {});
  const Backups tuesday = back_up();
  world.store.start(2);
  restore(monday);
  const Contents acknowledged = put_all("wednesday");
  put_back(0, tuesday[0]);
  EXPECT_EQ(listed(), acknowledged);
}

TEST_P(Histories, ABackupChangesNothingThoughADiskWasFullSinceTheRestore) {
  world.put("first", "monday");
  const Backups monday = back_up();
  put_all("tuesday");
  const Backups tuesday = back_up();
  world.store.disk(1).room = SimDisk::Room::kFull;
  restore(monday);
  const Contents acknowledged = put_all("wednesday");
  put_back(0, tuesday[0]);
  EXPECT_EQ(listed(), acknowledged);
}

TEST_P(Histories, TwoAbandonedBackupsAtOnceChangeNothing) {
  const Backups tuesday = abandon();
  const Contents acknowledged = put_all("wednesday");
  world.restart_all([&](size_t replica) {
    if (replica != 2) world.store.disk(replica).table() = tuesday.at(replica);
  });
  EXPECT_EQ(listed(), acknowledged);
}

TEST_P(Histories, ABackupThatOnlyAddsJobsBringsTheirResultsBack) {
  const Contents acknowledged = put_all("monday");
  const Backups monday = back_up();
  world.wait(job = world.submit({}));
  const Backups tuesday = back_up();
  restore(monday);
  put_back(0, tuesday[0]);
  expect_whole(acknowledged);
}

TEST_P(Histories, AnAbandonedCancellationEndsNoJob) {
  world.put("first", "monday");
  job = world.submit({.run_ms = 600'000});
  const Backups monday = back_up();
  world.run(world.admin(), world.admin().session->cancel(job));
  const Backups tuesday = back_up();
  world.network.crash(DataWorld::node_address(0));
  restore(monday);
  world.start_node(0);
  world.network.run_for(5s);
  ASSERT_NE(world.status(job).state(), CANCELLED);
  put_back(0, tuesday[0]);
  EXPECT_NE(world.status(job).state(), CANCELLED);
}

TEST_P(Histories, AllThreeCanGoBackToAnAbandonedOne) {
  const Backups tuesday = abandon(1);
  put_all("wednesday");
  const Backups wednesday = back_up();
  restore(tuesday);
  const Contents restored = listed();
  EXPECT_THAT(restored, testing::Contains("tuesdaya"));
  put_back(0, wednesday[0]);
  EXPECT_TRUE(world.store.replica(0).merged());
  EXPECT_EQ(listed(), restored);
}

TEST_P(Histories, BackupsFromBothSidesOfARestartRestoreInAnyOrder) {
  const Contents acknowledged = put_all("monday");
  const Backups before = back_up();
  world.restart_all();
  const Backups after = back_up();
  for (size_t earlier = 1; earlier < kReplicas; ++earlier) {
    for (size_t last = 0; last < kReplicas; ++last) {
      for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
      for (size_t replica = 0; replica < kReplicas; ++replica) {
        world.store.disk(replica).table() = (replica < earlier ? before : after).at(replica);
        if (replica != last) world.store.start(replica);
      }
      world.network.run_for(5s);
      const std::string exit = exit_of([&] { world.wait(job = world.submit({})); });
      world.store.start(last);
      world.network.run_for(5s);
      // Two that are bare, or of different terms, wait for the third.
      const bool is_one_term = earlier == 1 ? last == 0 : last == 2;
      if (exit != "0") {
        EXPECT_TRUE(GetParam() == Copies::kBareFiles || !is_one_term) << earlier << ", " << last;
        EXPECT_THAT(exit, testing::StartsWith("69"));
        world.wait(job = world.submit({}));
      }
      expect_whole(acknowledged);
    }
  }
}

TEST_P(Histories, ANewDiskThatHasNotCopiedTheMarkYetNeedsOnlyOnePeer) {
  world.put("first", "monday");
  world.network.run_for(1s);
  interrupt_refill({}, &Request::has_copy);
  EXPECT_EQ(world.finish(world.submit({})), Toy().output());
}

TEST_P(Histories, SoDoesABackupOfThisHistory) {
  world.put("first", "monday");
  const Backups monday = back_up();
  world.restart_all();
  world.network.run_for(1s);
  interrupt_refill(monday[0], &Request::has_copy);
  ASSERT_TRUE(world.store.replica(0).serving());
  EXPECT_EQ(world.finish(world.submit({})), Toy().output());
}

TEST_P(Histories, SoDoesAFolderThatTookAWriteBeforeItMetAPeer) {
  world.put("first", "monday");
  world.network.run_for(1s);
  interrupt_refill({}, &Request::has_merge);
  EXPECT_TRUE(world.store.replica(0).serving());
}

TEST_P(Histories, NoCrashMakesASoundFolderSeemOld) {
  world.put("first", "monday");
  for (size_t turn = 0; turn < 90; ++turn) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
    const size_t victim = turn % kReplicas;
    world.store.disk(victim).max_sync_time = 600ms;
    world.network.run_for(turn * 17ms);
    world.store.kill(victim);
    world.store.disk(victim).max_sync_time = 1ms;
    const Record lone = tombstone(Hash::of(std::to_string(turn)));
    merge_into(world.store.disk(victim).table(), lone);
    world.network.run_for(2s);
    world.store.start(victim);
    world.network.run_for(3s);
    ASSERT_TRUE(world.store.disk((victim + 1) % kReplicas).table().summary(lone.key())) << turn;
  }
}

INSTANTIATE_TEST_SUITE_P(Of, Histories, testing::Values(Copies::kBareFiles, Copies::kWholeFolders),
                         [](const auto& each) {
                           return each.param == Copies::kBareFiles ? "BareFiles" : "WholeFolders";
                         });

}  // namespace
}  // namespace lazuli::store
