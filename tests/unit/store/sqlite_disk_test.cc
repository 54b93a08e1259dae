#include "store/records/sqlite_disk.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <semaphore>
#include <set>

#include "base/file.h"
#include "store/records/catalog.h"
#include "store/records/note.h"
#include "store/records/record.h"
#include "store/sim/sim_disk.h"

namespace {
thread_local std::set<ino_t> synced_files;
}  // namespace

// Takes the place of the C library's.
extern "C" int fsync(int descriptor) {
  if (struct stat file{}; fstat(descriptor, &file) == 0) synced_files.insert(file.st_ino);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace lazuli::store {
namespace {

class SqliteDiskTest : public testing::Test {
 protected:
  SqliteDiskTest() {
    spdlog::set_level(spdlog::level::off);
    std::string name = testing::TempDir() + "store-XXXXXX";
    folder = mkdtemp(name.data());
    reopen();
  }
  ~SqliteDiskTest() override {
    disk.reset();
    std::filesystem::remove_all(folder);
  }

  void reopen() {
    disk.emplace(folder, [this] { woken.release(); });
  }
  Disk::Result write(Disk::Change change) {
    std::optional<Disk::Result> result;
    disk->write(std::move(change), [&](Disk::Result done) { result = done; });
    while (!result) {
      woken.acquire();
      disk->poll({});
    }
    return *result;
  }
  Disk::Structure verdict() {
    while (disk->structure() == Disk::Structure::kChecking) std::this_thread::sleep_for(1ms);
    return disk->structure();
  }
  static Record chunk(int folder_number, size_t bytes) {
    return make_record(key_of(Kind::kChunk, Hash::of(std::to_string(folder_number))), 0,
                       std::string(bytes, 'x'));
  }
  std::string closed_file() {
    disk.reset();
    return read_file(folder / "store.db");
  }

  std::filesystem::path folder;
  std::counting_semaphore<> woken{0};
  std::optional<SqliteDisk> disk;
};

std::string describe(Table& table) {
  std::string text = table.note() + std::to_string(table.last_position());
  for (const Record& summary : table.log(3, 150, 20)) text += summary.SerializeAsString();
  for (const Record& summary : table.scan("C", key_of(Kind::kChunk, Hash::of("3")), 1000)) {
    text += table.summary(summary.key()).value().SerializeAsString();
    text += table.get(summary.key()).value().SerializeAsString();
  }
  return text;
}

TEST_F(SqliteDiskTest, ARestoredBackupHasAWriteAheadLogAgain) {
  disk.reset();
  const std::filesystem::path file = folder / "store.db";
  const std::filesystem::path backup = folder / "backup.db";
  sqlite3* database = nullptr;
  ASSERT_EQ(sqlite3_open(file.c_str(), &database), SQLITE_OK);
  const std::string vacuum = fmt::format("VACUUM INTO '{}'", backup.string());
  ASSERT_EQ(sqlite3_exec(database, vacuum.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
  sqlite3_close(database);
  std::filesystem::rename(backup, file);
  // The byte of SQLite's header that is 2 in that mode.
  const auto mode = [&] { return read_file(file).at(18); };
  ASSERT_EQ(mode(), 1);
  reopen();
  EXPECT_EQ(mode(), 2);
}

TEST_F(SqliteDiskTest, FilesThatWereCopiedIntoPlaceAreSyncedBeforeAnythingRestsOnThem) {
  disk.reset();
  synced_files.clear();
  reopen();
  for (const char* name : {"store.db", "store.db-wal", "."}) {
    struct stat file{};
    ASSERT_EQ(stat((folder / name).c_str(), &file), 0);
    EXPECT_TRUE(synced_files.contains(file.st_ino)) << name;
  }
}

TEST_F(SqliteDiskTest, BehavesAsTheSimulatedDiskDoesAcrossReopening) {
  MemoryTable model;
  std::mt19937_64 random(1);
  for (int step = 0; step < 200; ++step) {
    const Record record = chunk(static_cast<int>(random() % 30), random() % 3 * 20'000);
    const Disk::Change change = [&](Table& table) {
      if (step % 5 == 4) return table.erase(record.key());
      table.put(record);
      table.set_note(record.checksum());
    };
    change(model);
    ASSERT_EQ(write(change), Disk::Result::kSynced);
    if (step % 50 == 0) reopen();
    ASSERT_TRUE(describe(disk->synced()) == describe(model)) << step;
  }
}

TEST_F(SqliteDiskTest, AFailedChangeLeavesNothing) {
  const auto failing = [](Table& table) {
    table.put(chunk(1, 10));
    throw Error("no space");
  };
  EXPECT_EQ(write(failing), Disk::Result::kFailed);
  EXPECT_EQ(disk->synced().last_position(), 0);
  EXPECT_EQ(write([](Table& table) { table.put(chunk(1, 10)); }), Disk::Result::kSynced);
}

TEST_F(SqliteDiskTest, ErasingShrinksTheFile) {
  write([](Table& table) { table.put(chunk(1, 8 << 20)); });
  const auto file_bytes = [&] { return std::filesystem::file_size(folder / "store.db"); };
  closed_file();
  ASSERT_GT(file_bytes(), 8 << 20);
  reopen();
  write([](Table& table) { table.erase("C"); });
  for (const Time limit = now() + 1min; file_bytes() >= 1 << 20 && now() < limit;)
    std::this_thread::sleep_for(1ms);
  EXPECT_LT(file_bytes(), 1 << 20);
}

TEST_F(SqliteDiskTest, AReadThatTheSystemFailsIsNoDamage) {
  write([](Table& table) { table.put(chunk(1, 1 << 20)); });
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  for (const int failure : {EIO, ENXIO, ERANGE, ETIMEDOUT}) {
    disk.reset();
    static std::atomic<int> fails_with;
    const auto failing = +[](int file, void* bytes, size_t size, off_t at) -> ssize_t {
      if (fails_with == 0) return pread(file, bytes, size, at);
      errno = fails_with;
      return -1;
    };
    ASSERT_EQ(vfs->xSetSystemCall(vfs, "pread64", reinterpret_cast<sqlite3_syscall_ptr>(failing)), SQLITE_OK);
    fails_with = failure;
    EXPECT_NO_THROW(reopen());
    fails_with = 0;
    EXPECT_FALSE(std::filesystem::exists(folder / "damaged-store.db"));
    reopen();
    EXPECT_EQ(verdict(), Disk::Structure::kSound);
    fails_with = failure;
    disk->check_structure();
    EXPECT_EQ(verdict(), Disk::Structure::kUnreadable);
    EXPECT_THROW(disk->synced().get(chunk(1, 0).key()), DiskUnreadable);
    fails_with = 0;
    EXPECT_TRUE(is_intact(disk->synced().get(chunk(1, 0).key()).value()));
    disk.reset();
    vfs->xSetSystemCall(vfs, "pread64", nullptr);
  }
}

// A replica takes thirty failed passes for a bad sector, so a pass over a large file must outlast these.
TEST_F(SqliteDiskTest, ReadsThatFailNowAndThenFailNoPassOverTheFile) {
  write([](Table& table) {
    for (int i = 0; i < 200; ++i) table.put(chunk(i, 10'000));
  });
  disk.reset();
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  const auto failing = +[](int file, void* bytes, size_t size, off_t at) -> ssize_t {
    thread_local int reads = 0;
    if (++reads % 50 != 0) return pread(file, bytes, size, at);
    errno = EIO;
    return -1;
  };
  ASSERT_EQ(vfs->xSetSystemCall(vfs, "pread64", reinterpret_cast<sqlite3_syscall_ptr>(failing)), SQLITE_OK);
  reopen();
  EXPECT_EQ(verdict(), Disk::Structure::kSound);
  EXPECT_NO_THROW(EXPECT_EQ(survey(disk->synced(), true).catalog.size(), 200));
  disk.reset();
  vfs->xSetSystemCall(vfs, "pread64", nullptr);
}

TEST_F(SqliteDiskTest, AFlippedBitInTheListOfFreePagesIsFoundAtAStartAndLater) {
  write([](Table& table) { table.put(chunk(1, 200'000)); });
  write([](Table& table) { table.put(chunk(2, 200'000)); });
  write([](Table& table) { table.erase(chunk(1, 0).key()); });
  constexpr size_t kLastByteOfFirstTrunk = 35;
  constexpr size_t kLastByteOfFirstLeaf = 11;
  const size_t at = (closed_file()[kLastByteOfFirstTrunk] - 1) * kPageBytes + kLastByteOfFirstLeaf;
  reopen();
  EXPECT_EQ(verdict(), Disk::Structure::kSound);
  std::fstream file(folder / "store.db");
  const int byte = file.seekg(static_cast<std::streamoff>(at)).get();
  file.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(byte ^ 1)).flush();
  disk->check_structure();
  EXPECT_EQ(verdict(), Disk::Structure::kBroken);
  reopen();
  EXPECT_EQ(verdict(), Disk::Structure::kBroken);
}

TEST_F(SqliteDiskTest, EveryRecordIsSalvagedWhateverItsSizeAndRank) {
  std::set<std::string> stored;
  write([&](Table& table) {
    for (size_t i = 0; i < 300; ++i) {
      const uint64_t rank = i % 66 < 64 ? uint64_t{1} << i % 66 : 0;
      const size_t bytes = i < 200 ? kPageBytes - 200 + i : (i - 200) * 997;
      const Record record = make_record(chunk(static_cast<int>(i), 0).key(), rank, std::string(bytes, '\r'));
      table.put(record);
      stored.insert(record.checksum());
    }
  });
  disk->set_aside();
  reopen();
  std::set<std::string> found;
  const std::unique_ptr<Salvage> salvage = disk->salvage();
  while (const auto records = salvage->next()) {
    for (const Record& record : *records) found.insert(record.checksum());
  }
  EXPECT_TRUE(found == stored);
  EXPECT_FALSE(salvage->has_skipped());
  disk->end_salvage();
  EXPECT_EQ(disk->salvage(), nullptr);
}

TEST_F(SqliteDiskTest, AFileOfRubbishIsSetAside) {
  write([](Table& table) { table.put(chunk(1, 10)); });
  replace_file(folder / "store.db", std::string(closed_file().size(), '?'));
  reopen();
  EXPECT_EQ(disk->synced().last_position(), 0);
  EXPECT_TRUE(std::filesystem::exists(folder / "damaged-store.db"));
}

TEST_F(SqliteDiskTest, EachCheckReadsRecordsFromTheFileAgain) {
  const Record record = chunk(0, 1000);
  write([&](Table& table) { table.put(record); });
  const size_t place = closed_file().find(record.value());
  reopen();
  ASSERT_EQ(verdict(), Disk::Structure::kSound);
  ASSERT_TRUE(is_intact(disk->synced().get(record.key()).value()));
  std::fstream(folder / "store.db").seekp(static_cast<std::streamoff>(place)).put('y');
  disk->check_structure();
  EXPECT_FALSE(is_intact(disk->synced().get(record.key()).value()));
}

TEST_F(SqliteDiskTest, ALogThatAReaderMadeLongIsCutWithoutAnotherWrite) {
  const auto log_bytes = [&] { return std::filesystem::file_size(folder / "store.db-wal"); };
  SqliteTable backup(folder / "store.db");
  backup.take_snapshot();
  for (int number = 0; number < 5; ++number)
    write([&](Table& table) { table.put(chunk(number, kReserveBytes / 4)); });
  ASSERT_GT(log_bytes(), kReserveBytes);
  backup.drop_snapshot();
  for (const Time deadline = now() + 30s; log_bytes() > HeldRoom::kLogBytes && now() < deadline;)
    std::this_thread::sleep_for(10ms);
  EXPECT_LE(log_bytes(), HeldRoom::kLogBytes);
}

TEST_F(SqliteDiskTest, ErasingDuringABackupTakesNoRoomAndGivesItBackAfterwards) {
  const auto bytes_in = [&](const char* name) { return std::filesystem::file_size(folder / name); };
  for (int number = 0; number < 16; ++number) write([&](Table& table) { table.put(chunk(number, 2 << 20)); });
  write([](Table& table) { table.put(make_record("Z", 0, std::string(24 << 20, 'z'))); });
  disk.reset();
  std::filesystem::remove(folder / "store.db-wal");
  reopen();
  SqliteTable backup(folder / "store.db");
  backup.take_snapshot();
  write([](Table& table) { table.erase("C"); });
  std::this_thread::sleep_for(1s);
  EXPECT_LE(bytes_in("store.db-wal"), HeldRoom::kLogBytes);
  backup.drop_snapshot();
  for (const Time deadline = now() + 1min; bytes_in("store.db") >= 26 << 20 && now() < deadline;)
    std::this_thread::sleep_for(10ms);
  EXPECT_LT(bytes_in("store.db"), 26 << 20);
}

TEST_F(SqliteDiskTest, ShrinkingThatHasFailedIsTriedAgainWithoutAWrite) {
  const auto bytes = [&] { return std::filesystem::file_size(folder / "store.db"); };
  write([](Table& table) { table.put(chunk(0, 8 << 20)); });
  reopen();
  SqliteTable backup(folder / "store.db");
  backup.take_snapshot();
  write([](Table& table) { table.erase("C"); });

  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit no_writes{0, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &no_writes);
  backup.drop_snapshot();
  std::this_thread::sleep_for(1500ms);
  const uint64_t unshrunk = bytes();
  setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);

  EXPECT_GT(unshrunk, 8 << 20);
  for (const Time deadline = now() + 30s; bytes() >= 1 << 20 && now() < deadline;)
    std::this_thread::sleep_for(10ms);
  EXPECT_LT(bytes(), 1 << 20);
}

constexpr size_t kLastByteOfUserVersion = 63;

TEST_F(SqliteDiskTest, AnEarlierFormatVersionRisesWithTheNoteOrNotAtAll) {
  std::string bytes = closed_file();
  bytes[kLastByteOfUserVersion] = 1;
  replace_file(folder / "store.db", bytes);
  for (const bool is_cut_short : {true, false}) {
    reopen();
    write([&](Table& table) {
      name_cluster(table, Hash(), {}, false);
      if (is_cut_short) throw Error("cut short");
    });
    EXPECT_EQ(disk->synced().note().empty(), is_cut_short);
    EXPECT_EQ(closed_file()[kLastByteOfUserVersion], is_cut_short ? 1 : kStoreFormatVersion);
  }
}

TEST_F(SqliteDiskTest, AnotherFormatVersionIsRefusedAndKept) {
  std::string bytes = closed_file();
  bytes[kLastByteOfUserVersion] = 8;
  replace_file(folder / "store.db", bytes);
  EXPECT_THAT([&] { reopen(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("format version 8")));
  EXPECT_TRUE(closed_file() == bytes);
}

}  // namespace
}  // namespace lazuli::store
