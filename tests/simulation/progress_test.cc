// A job keeps its progress, and a restore ends, whatever becomes of one member or one file. So does the
// estimate of that progress.
#include <gmock/gmock.h>

#include "base/file.h"
#include "simulation/repairs_only.h"
#include "simulation/snapshot_site.h"
#include "simulation/trial.h"
#include "snapshot/part.h"

namespace lazuli::simulation {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// About a minute on four nodes, each of which has 40 kB that stay for 10 s.
const Program& rounds() {
  static const Program kProgram = hoards(3, 8, 5000, 500'000);
  return kProgram;
}

// Their data stays for longer than any test.
const Program& long_sparks() {
  static const Program kProgram = hoards(1, 16, 5000, 100'000'000);
  return kProgram;
}

void expect_no_loss(SnapshotSite& site, Duration patience = 30s) {
  EXPECT_TRUE(site.await_commits(2, patience));
  EXPECT_EQ(site.lost_seconds(), 0);
}

auto without_disk(size_t diskless) {
  return [=](size_t node, node::Settings& settings) {
    if (node == diskless) settings.snapshots.vault.folder.clear();
  };
}

void flip_bit(const fs::path& file, size_t offset) {
  std::string bytes = read_file(file);
  bytes.at(offset) ^= 1;
  replace_file(file, bytes);
}

TEST(Restores, AHostThatIsCutOffIsLeftOutAndJoinsLaterAsANewMember) {
  SnapshotSite site(rounds(), {.is_shared = true});
  ASSERT_TRUE(site.await_commits(5));
  site.cut_from_other_nodes(site.beside_root(2));
  site.kill_root();
  expect_no_loss(site);
  site.run_for(10s);
  site.network().heal();
  site.finish();
  EXPECT_EQ(site.status().stats().repairs(), 0);
  EXPECT_EQ(site.lost_seconds(), 0);
}

TEST(Restores, ALinkThatBreaksAndIsMendedCostsNoFurtherTry) {
  SnapshotSite site(rounds(), {.is_shared = true});
  ASSERT_TRUE(site.await_commits(5));
  const size_t dead = site.beside_root();
  site.kill_root();
  ASSERT_TRUE(site.run_until(
      [&] { return site.root_job() != nullptr && site.root_job()->spec().has_restore(); }, 30s));
  const size_t host = site.beside_root(site.beside_root(1) == dead ? 2 : 1);
  site.network().suspect(site.address(site.beside_root()), site.address(host));
  site.finish();
  EXPECT_EQ(later_runs(site.status().stats()), 1);
}

TEST(Restores, ANodeWithoutADiskAnswersThatItLacksAFile) {
  SnapshotSite site(long_sparks(), {.nodes = 3, .adjust = without_disk(3)});
  ASSERT_TRUE(site.await_commits(5));
  site.kill_all();
  site.start_node(3);
  site.start_node(4);
  site.run_for(2s);
  for (size_t node = 0; node < 3; ++node) site.start_node(node);
  expect_no_loss(site);
}

TEST(Restores, AHostNeedsNoDisk) {
  for (const Disk disk : {Disk::kSound, Disk::kFull, Disk::kNearlyFull, Disk::kHung}) {
    SCOPED_TRACE(static_cast<int>(disk));
    SnapshotSite site(long_sparks(),
                      {.nodes = 3, .adjust = without_disk(disk == Disk::kSound ? 3 : SIZE_MAX)});
    ASSERT_TRUE(site.await_commits(5));
    site.start_node(3);
    site.set_disk(3, disk);
    site.run_for(100ms);
    site.kill_root();
    expect_no_loss(site);
  }
}

TEST(Restores, AnotherCopyIsReadIfAKeepersDiskHangs) {
  SnapshotSite site(long_sparks(), {});
  ASSERT_TRUE(site.await_commits(5));
  site.set_disk(site.beside_root(1), Disk::kHung);
  site.kill_root();
  expect_no_loss(site);
}

TEST(Restores, TimeThatWentOnOneHindranceLeavesTheWaitForKeepersWhole) {
  SnapshotSite site(long_sparks(), {.nodes = 2});
  ASSERT_TRUE(site.await_commits(5));
  site.start_all();
  site.start_node(2);
  for (size_t node = 0; node < 2; ++node) site.set_disk(node, Disk::kHung);
  site.run_for(20s);
  site.kill_all();
  site.start_node(2);
  site.run_for(2s);
  for (size_t node = 0; node < 2; ++node) site.start_node(node);
  expect_no_loss(site, 1min);
}

TEST(Restores, AWaitForTheFolderDoesNotCountAgainstTheTimeLimit) {
  const Program program = hoards(1, 4, 5000, 250'000);
  SnapshotSite site(program, {.is_shared = true, .limit_seconds = 20});
  ASSERT_TRUE(site.await_commits(5));
  site.kill_all();
  const fs::path away = site.folder().string() + "-away";
  fs::rename(site.folder(), away);
  site.start_all();
  site.run_for(1min);
  fs::rename(away, site.folder());
  site.finish();
  EXPECT_EQ(site.lost_seconds(), 0);
}

TEST(Restores, AnotherFolderInThePlaceOfTheJobsShowsNoLoss) {
  SnapshotSite site(long_sparks(), {.is_shared = true});
  ASSERT_TRUE(site.await_commits(5));
  site.kill_all();
  const fs::path jobs_folder = site.files().front().parent_path();
  const fs::path away = site.folder().string() + "-away";
  fs::rename(site.folder(), away);
  fs::create_directories(jobs_folder);
  site.start_all();
  site.run_for(30s);
  fs::remove_all(site.folder());
  fs::rename(away, site.folder());
  expect_no_loss(site, 1min);
}

// As when the replicas are restored to a time at which the job still ran.
TEST(Restores, AJobWhoseFilesWereSweptStartsAgainAtOnceAndSaysWhy) {
  for (const bool is_shared : {false, true}) {
    SnapshotSite site(rounds(), {.is_shared = is_shared});
    site.run_for(30s);
    site.kill_all();
    for (const fs::path& file : site.files()) fs::remove_all(file.parent_path());
    site.start_all();
    EXPECT_TRUE(site.await_commits(1, 4s)) << is_shared;
    site.finish();
    EXPECT_THAT(site.status().stats().log(), HasSubstr("started again, because a snapshot was passed over"));
    EXPECT_THAT(site.status().stats().log(), HasSubstr("No such file"));
  }
}

TEST(Restores, ASnapshotInOtherFormatsIsNotEvenLookedFor) {
  SnapshotSite site(rounds(), {.is_shared = true});
  site.network().set_tap([](const net::Address& /*receiver*/, net::Message& message) {
    const size_t at = message.bytes.find(snapshot::formats_name());
    if (message.channel == net::Channel::kStore && at != std::string::npos) ++message.bytes[at];
  });
  site.run_for(10s);
  site.kill_all();
  site.run_for(1s);
  site.network().set_tap({});
  site.start_all();
  EXPECT_TRUE(site.await_commits(1, 4s));
  site.finish();
  EXPECT_EQ(site.status().stats().restarts(), 1);
  EXPECT_EQ(later_runs(site.status().stats()), 1);
  EXPECT_THAT(site.status().stats().log(), HasSubstr("passed over, because another release wrote it"));
}

// 512 kB for each.
Program shelves(size_t count) {
  return Program::compile(fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Shelves.hs",
                          {std::to_string(count), "32", "1000"});
}

auto small_from(size_t first) {
  return [=](size_t node, node::Settings& settings) {
    if (node >= first) settings.memory_limit_bytes = size_t{8} << 20;
    settings.disk_bytes = 2 * settings.memory_limit_bytes;
    settings.safe_points_per_run = 5000;
  };
}

TEST(Restores, WhatNoNodeHasRoomForIsSpilled) {
  const Program program = shelves(18);
  SnapshotSite site(program, {.nodes = 2, .is_shared = true, .adjust = small_from(0)});
  ASSERT_TRUE(site.await_heap_of(size_t{9} << 20));
  site.kill_root();
  expect_no_loss(site, 10min);
}

// One large node gives way to six that each have 8 MiB of memory and 16 of disk.
double lost_seconds_on_smaller_nodes(size_t part_mib) {
  const Program program = shelves(2 * part_mib);
  SnapshotSite site(program, {.nodes = 1, .is_shared = true, .adjust = small_from(1)});
  EXPECT_TRUE(site.await_heap_of((part_mib - 1) << 20));
  site.kill_root();
  for (size_t node = 1; node <= 6; ++node) site.start_node(node);
  EXPECT_TRUE(site.await_commits(1, 10min));
  return site.lost_seconds();
}

TEST(Restores, APartThatFitsNoNodesMemoryIsSpilledAsItLoads) {
  EXPECT_EQ(lost_seconds_on_smaller_nodes(16), 0);
}

// Of two small nodes, the root has no disk. Only the other's makes room for the parts.
TEST(Restores, EachHostCountsWithItsOwnDisk) {
  const Program program = shelves(36);
  SnapshotSite site(program,
                    {.nodes = 4, .is_shared = true, .adjust = [](size_t node, node::Settings& settings) {
                       small_from(4)(node, settings);
                       settings.disk_bytes = node == 5 ? size_t{64} << 20 : 0;
                       settings.is_preemptible = node == 5;
                     }});
  ASSERT_TRUE(site.await_heap_of(size_t{18} << 20));
  site.kill_all();
  for (const size_t node : {4, 5}) site.start_node(node);
  ASSERT_TRUE(site.run_until(
      [&] { return site.root_job() != nullptr && site.root_job()->spec().has_restore(); }, 1min));
  EXPECT_EQ(site.beside_root(), 4);
  expect_no_loss(site, 10min);
}

TEST(Restores, OneThatFitsNoNodesDiskEitherIsSplit) { EXPECT_EQ(lost_seconds_on_smaller_nodes(24), 0); }

// The part is four times a successor's memory and disk together, and the job then reads all of it.
TEST(Restores, APartIsSplitAmongManyAnnexesAndItsJobEnds) {
  const fs::path file = fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Shelves.hs";
  const Program program = Program::compile(file, {"48", "32", "4"});
  // The writer has it all in memory, or most of it on its disk.
  for (const size_t writer_mib : {64, 8}) {
    SCOPED_TRACE(writer_mib);
    const auto adjust = [=](size_t node, node::Settings& settings) {
      settings.memory_limit_bytes = (node == 0 ? writer_mib : 4) << 20;
      settings.disk_bytes = size_t{node == 0 ? 64U : 2U} << 20;
      if (node == 0) settings.snapshots.interval = 100ms;
      settings.safe_points_per_run = 5000;
    };
    SnapshotSite site(program, {.nodes = 1, .is_shared = true, .adjust = adjust});
    site.run_for(18s);
    ASSERT_TRUE(site.await_commits(1));
    site.kill_root();
    for (size_t node = 1; node <= 12; ++node) site.start_node(node);
    ASSERT_TRUE(site.run_until(
        [&] { return site.root_job() != nullptr && site.root_job()->spec().has_restore(); }, 1min));
    const wire::Restore& restore = site.root_job()->spec().restore();
    EXPECT_GT(restore.parts(0).heap_bytes() + restore.parts(0).spilled_bytes(), 23 << 20);
    EXPECT_GT(restore.annexes_size(), 3);
    site.finish();
    EXPECT_EQ(site.status().stats().restarts(), 0);
    EXPECT_EQ(site.lost_seconds(), 0);
  }
}

void expect_no_loss_in_drains(SnapshotSite& site) {
  ASSERT_TRUE(site.await_commits(3));
  const double lost_seconds = site.lost_seconds();
  EXPECT_GT(lost_seconds, 0);
  for (int turn = 0; turn < 2; ++turn) {
    site.drain(site.beside_root());
    ASSERT_TRUE(site.await_commits(4));
    EXPECT_EQ(site.lost_seconds(), lost_seconds);
  }
}

TEST(Damage, PutsNoBlameOnLaterSnapshots) {
  SnapshotSite site(long_sparks(), {.is_shared = true});
  ASSERT_TRUE(site.await_commits(5));
  site.kill_all();
  for (const fs::path& file : site.copies_of(site.files().back())) fs::remove(file);
  site.start_all();
  expect_no_loss_in_drains(site);
}

TEST(Damage, ARunOnProbationKeepsItsProgressThroughADrain) {
  SnapshotSite site(long_sparks(), {.nodes = 5, .is_shared = true});
  ASSERT_TRUE(site.await_commits(5));
  site.kill_root();
  for (int trouble = 0; trouble < 2; ++trouble) {
    ASSERT_TRUE(site.await_commits(1));
    wire::Control control;
    control.mutable_abort()->set_reason("as if the snapshot were to blame");
    const size_t root = site.beside_root();
    site.node(root)
        ->node()
        .jobs()
        .at(site.root_job()->run_id())
        ->on_control({}, control, site.network().now());
    site.network().transport(site.address(root)).wake();
  }
  expect_no_loss_in_drains(site);
}

TEST(Damage, ABaseWithAFlippedBitIsWrittenAgain) {
  constexpr size_t kBytes = 6'000'000;
  const Program program = hoards(1, 1, kBytes / 8, 100'000'000);
  const auto is_base = [](const fs::path& file) { return fs::file_size(file) >= kBytes; };
  for (const auto& [offset, is_loaded] :
       {std::pair(size_t{1000}, false), {kBytes - 1000, false}, {1000, true}, {kBytes - 1000, true}}) {
    SnapshotSite site(program, {.nodes = 1, .is_shared = true});
    site.run_for(2min);
    // The next is then whole.
    for (const fs::path& file : site.files()) fs::remove(file);
    ASSERT_TRUE(site.await_commits(3, 5min));
    if (is_loaded) {
      site.start_all();
      ASSERT_TRUE(site.await_commits(3, 5min));
    }
    const std::vector<fs::path> files = site.files();
    ASSERT_EQ(std::ranges::count_if(files, is_base), 2);
    for (const fs::path& file : site.copies_of(*std::ranges::find_if(files, is_base))) flip_bit(file, offset);
    ASSERT_TRUE(site.await_commits(node::kTurnsToCheckAll, 5min));
    site.start_all();
    expect_no_loss(site, 5min);
  }
}

TEST(Damage, ToABaseInTheSharedFolderJustBeforeADeathCostsNothing) {
  for (const size_t twin : {0, 1}) {
    SnapshotSite site(long_sparks(), {.nodes = 1, .is_shared = true});
    ASSERT_TRUE(site.await_commits(10));
    flip_bit(site.copies_of(site.files().front()).at(twin), 200);
    site.start_all();
    expect_no_loss(site);
    EXPECT_TRUE(site.root_job()->spec().has_restore());
  }
}

TEST(Damage, APartnersCopyIsReplaced) {
  SnapshotSite site(long_sparks(), {.nodes = 3});
  ASSERT_TRUE(site.await_commits(8));
  const std::string partner = fmt::format("/node{}/", site.beside_root(1));
  const std::string root = fmt::format("/node{}/", site.beside_root());
  for (const fs::path& file : site.files()) {
    std::string copy = file;
    if (const size_t at = copy.find(root);
        at != std::string::npos && fs::exists(copy.replace(at, root.size(), partner)))
      flip_bit(copy, 100);
  }
  ASSERT_TRUE(site.await_commits(3));
  site.kill_root();
  expect_no_loss(site);
}

TEST(Cuts, OneDiskThatFailsStopsNoSnapshot) {
  for (const bool is_shared : {false, true}) {
    for (const Disk disk : {Disk::kFull, Disk::kNearlyFull, Disk::kHung}) {
      for (const size_t steps : {0, 1}) {
        SCOPED_TRACE(
            fmt::format("shared {}, disk {}, {} from the root", is_shared, static_cast<int>(disk), steps));
        SnapshotSite site(rounds(), {.is_shared = is_shared});
        ASSERT_TRUE(site.await_commits(3));
        site.set_disk(site.beside_root(steps), disk);
        site.run_for(12s);
        EXPECT_TRUE(site.await_commits(5, 20s));
        site.kill_root();
        expect_no_loss(site);
      }
    }
  }
}

TEST(Cuts, ANodeWithoutADiskStopsNoSnapshot) {
  for (size_t diskless = 0; diskless < 3; ++diskless) {
    SnapshotSite site(long_sparks(), {.nodes = 3, .adjust = without_disk(diskless)});
    EXPECT_TRUE(site.await_commits(5, 10s)) << diskless;
    site.kill_root();
    expect_no_loss(site);
  }
}

TEST(Cuts, TheLastSnapshotInASharedFolderThatFailsOutlivesThoseOnTheNodesDisks) {
  const auto with_own_disk = [](size_t /*node*/, node::Settings& settings) {
    node::Vault::Options& own = settings.snapshots.spare_vault = settings.snapshots.vault;
    own.folder /= settings.name;
    own.is_shared = false;
  };
  SnapshotSite site(long_sparks(), {.nodes = 3, .is_shared = true, .adjust = with_own_disk});
  ASSERT_TRUE(site.await_commits(5));
  const Duration shared = site.root_job()->director().saved_work();
  for (size_t node = 0; node < 3; ++node) site.set_disk(node, Disk::kFull);
  ASSERT_TRUE(site.await_commits(5));
  site.kill_root();
  expect_no_loss(site);

  site.kill_all();
  site.start_node(3);
  ASSERT_TRUE(site.run_until([&] { return site.lost_seconds() > 0; }, 30s));
  EXPECT_EQ(site.root_job()->director().saved_work(), shared);
}

// The third node hangs below the second in the job's tree.
class LateNode : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(site_.await_commits(2));
    parent_ = site_.beside_root(1);
    site_.start_node(kLate);
    ASSERT_TRUE(site_.await_commits(8));
  }

  static constexpr size_t kLate = 2;
  SnapshotSite site_{long_sparks(), {.nodes = 2}};
  size_t parent_ = 0;
};

TEST_F(LateNode, BuildsOnNoSnapshotThatWasCommittedWithoutIt) {
  site_.run_for(2min);
  for (const size_t missed : {1, 2, 4}) {
    site_.network().cut(site_.address(parent_), site_.address(kLate));
    site_.run_for(3s);
    ASSERT_TRUE(site_.await_commits(missed, 1min));
    site_.network().heal();
    site_.run_for(2s);
    ASSERT_TRUE(site_.await_commits(3, 1min)) << missed;
  }
}

TEST_F(LateNode, HoldsUpNoCutByGoingBackToItsParent) {
  site_.network().pause(site_.address(parent_));
  site_.run_for(3s);
  ASSERT_TRUE(site_.await_commits(1));
  site_.set_disk(kLate, Disk::kHung);
  ASSERT_TRUE(site_.run_until([&] { return site_.root_job()->director().is_cutting(); }, 30s));
  site_.network().resume(site_.address(parent_));
  site_.run_for(2s);
  site_.set_disk(kLate, Disk::kSound);
  EXPECT_TRUE(site_.await_commits(2));
}

// As when a node is drained, and its machine is then taken away.
void replace_with_notice(SnapshotSite& site, size_t leaver, size_t successor) {
  site.start_node(successor);
  site.network().run_for(1s);
  site.drain(leaver);
  const auto may_go = [&] { return !site.node(leaver)->node().owes_snapshot(); };
  EXPECT_TRUE(site.network().run_until(may_go, site.network().now() + 5s));
  site.network().crash(site.address(leaver));
  fs::remove_all(site.folder() / fmt::format("node{}", leaver));
}

std::map<std::string, std::vector<fs::path>> copies_by_name(const SnapshotSite& site) {
  std::map<std::string, std::vector<fs::path>> copies;
  for (const fs::path& file : site.files()) copies[file.filename()].push_back(file);
  return copies;
}

TEST(Partners, StayTheSameWhenAnotherNodeIsReplacedSoFewFilesAreCopiedAgain) {
  constexpr size_t kNodes = 8;
  SnapshotSite site(long_sparks(), {.nodes = kNodes});
  ASSERT_TRUE(site.await_commits(12));
  const auto before = copies_by_name(site);
  const size_t root = site.beside_root();
  site.start_node(kNodes);
  site.run_for(1s);
  site.kill_root();
  fs::remove_all(site.folder() / fmt::format("node{}", root));
  ASSERT_TRUE(site.await_commits(3));
  size_t bases = 0;
  size_t new_copies = 0;
  for (const auto& [name, copies] : copies_by_name(site)) {
    if (!before.contains(name)) continue;
    ++bases;
    new_copies += std::ranges::count_if(
        copies, [&](const fs::path& copy) { return std::ranges::count(before.at(name), copy) == 0; });
  }
  EXPECT_GE(bases, kNodes - 2);
  EXPECT_LE(new_copies, bases / 2);
}

TEST(Heirs, KeepTheFilesOfAStoppedJobWhileAllNodesAreReplacedTwiceAndDoNotMultiplyThem) {
  constexpr size_t kNodes = 9;
  SnapshotSite site(long_sparks(), {.nodes = kNodes});
  ASSERT_TRUE(site.await_commits(3));
  site.cancel();
  site.run_for(1min);
  site.network().run_for(1s);
  const auto before = copies_by_name(site);
  ASSERT_GE(before.size(), kNodes);
  for (size_t leaver = 0; leaver < 2 * kNodes; ++leaver) replace_with_notice(site, leaver, kNodes + leaver);
  const auto after = copies_by_name(site);
  EXPECT_EQ(after.size(), before.size());
  for (const auto& [name, copies] : after) {
    EXPECT_GE(copies.size(), 2) << name;
    EXPECT_LT(copies.size(), kNodes - 2) << name;
  }
}

TEST(Heirs, KeepTheirOwnCopyIfTheLeaversHasBeenEmptied) {
  SnapshotSite site(long_sparks(), {.nodes = 2});
  ASSERT_TRUE(site.await_commits(3));
  site.cancel();
  site.run_for(1min);
  for (const fs::path& file : site.files()) {
    if (file.string().find("/node0/") != std::string::npos) replace_file(file, "");
  }
  replace_with_notice(site, 0, 2);
  size_t sound_files = 0;
  for (const fs::path& file : site.files()) {
    if (file.string().find("/node1/") == std::string::npos) continue;
    EXPECT_GT(fs::file_size(file), 0);
    ++sound_files;
  }
  EXPECT_GT(sound_files, 0);
}

TEST(Sweeping, ASharedFolderKeepsFewFilesThoughTheRootHasNone) {
  const auto only_late_ones_share = [](size_t node, node::Settings& settings) {
    settings.snapshots.vault.is_shared = node > 0;
  };
  SnapshotSite site(long_sparks(), {.nodes = 1, .adjust = only_late_ones_share});
  ASSERT_TRUE(site.await_commits(1));
  site.start_node(1);
  ASSERT_TRUE(site.await_commits(60, 5min));
  const auto is_shared = [](const fs::path& file) {
    return file.string().find("/node1/") != std::string::npos;
  };
  // Each of two writers has three snapshots, and a few bases.
  EXPECT_LE(std::ranges::count_if(site.files(), is_shared), 2 * 12);  // Each has a twin.
}

enum class Loss : uint8_t { kNone, kBorrower, kRoot };

// Nodes are lost after two fifths of the job. A new root needs some readings before it says anything.
void expect_good_estimates(size_t nodes, size_t evaluators, Loss loss) {
  const Program program = workload("queens", {"11", "4"});
  const Duration slice = 20ms;
  const Duration clean = Trial(program, nodes, slice, {}, 1, evaluators).finish();
  Trial trial(program, nodes, slice, {}, 1, evaluators);
  const Time start = trial.network().now();
  trial.network().run_for(clean * 2 / 5);
  const size_t root = trial.root().value_or(0);
  if (loss != Loss::kNone)
    trial.network().crash(trial.address(loss == Loss::kRoot ? root : (root + 1) % nodes));
  std::vector<std::pair<Time, store::Progress>> seen;
  while (!trial.run_until_answered(trial.network().now() + clean / 20) && seen.size() < 100)
    seen.emplace_back(trial.network().now(), trial.status().progress());
  const Time end = trial.network().now();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(trial.stats().repairs() > 0, loss == Loss::kBorrower);
  EXPECT_EQ(store::counter(trial.stats(), "rollbacks"), loss == Loss::kRoot ? 1 : 0);

  std::erase_if(seen, [&](const auto& one) { return end - one.first < (end - start) / 10; });
  const size_t good = std::ranges::count_if(seen, [&](const auto& one) {
    const auto& [at, progress] = one;
    const double ratio = progress.seconds_left() / seconds(end - at);
    return ratio > 0.5 && ratio < 2 &&
           std::abs(progress.share_done() - seconds(at - start) / seconds(end - start)) < 0.2;
  });
  EXPECT_GT(3 * good, 2 * seen.size());
}

TEST(Estimates, AreWithinTwiceOnOneThread) { expect_good_estimates(1, 1, Loss::kNone); }

TEST(Estimates, AreWithinTwiceOnNodesThatLendAndSteal) { expect_good_estimates(3, 2, Loss::kNone); }

TEST(Estimates, OutliveARepair) {
  const RepairsOnly repairs_only;
  expect_good_estimates(4, 1, Loss::kBorrower);
}

TEST(Estimates, OutliveARestore) { expect_good_estimates(4, 1, Loss::kRoot); }

}  // namespace
}  // namespace lazuli::simulation
