#include "node/crash_record.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "base/file.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

class CrashRecordDeathTest : public testing::Test {
 protected:
  CrashRecordDeathTest() {
    fs::create_directories(root / "proc");
    count_kills(3);
  }
  ~CrashRecordDeathTest() override { fs::remove_all(root); }

  void count_kills(int kills) const {
    replace_file(root / "proc/vmstat", "pgfault 9\noom_kill " + std::to_string(kills));
  }
  [[nodiscard]] store::Crash in_next_life() const { return CrashRecord(file, 8, root).previous(); }

  void crash_on_a_worker(const std::optional<Hash>& blamed) const {
    const CrashRecord record(file, 7, root);
    std::jthread([&] {
      CrashRecord::watch_this_thread();
      const CrashRecord::Blame blame(blamed);
      std::abort();
    }).join();
  }
  void get_killed() const {
    CrashRecord record(file, 7, root);
    record.set_largest_job(job, now());
    const CrashRecord::Blame blame(job);
    kill(getpid(), SIGKILL);
  }

  const fs::path root = fs::path(testing::TempDir()) / ("crash-record-" + std::to_string(getpid()));
  const fs::path file = root / "data/crash";
  const std::optional<Hash> job = Hash::of("job");
};

TEST_F(CrashRecordDeathTest, ACrashBlamesTheJobOfItsThreadOnce) {
  EXPECT_EXIT(crash_on_a_worker(job), testing::KilledBySignal(SIGABRT), "");
  const store::Crash crash = in_next_life();
  EXPECT_EQ(crash.job(), Hash::of("job").view());
  EXPECT_EQ(crash.incarnation(), 7);
  EXPECT_THAT(in_next_life().job(), IsEmpty());
}

TEST_F(CrashRecordDeathTest, LastWordsAreSaidAndCannotHoldUpTheEnd) {
  const auto crash = [&] {
    CrashRecord record(file, 7, root);
    record.set_last_words([](const store::Crash& words) {
      std::fputs(words.cause().c_str(), stderr);
      for (;;) pause();
    });
    const CrashRecord::Blame blame(job);
    std::abort();
  };
  EXPECT_EXIT(crash(), testing::KilledBySignal(SIGABRT), "crashed with signal 6");
}

TEST_F(CrashRecordDeathTest, ACrashOutsideAnyRootBlamesNobody) {
  EXPECT_EXIT(crash_on_a_worker(std::nullopt), testing::KilledBySignal(SIGABRT), "");
  EXPECT_THAT(in_next_life().job(), IsEmpty());
}

TEST_F(CrashRecordDeathTest, AKillBlamesTheLargestJobOnlyIfItWasForMemory) {
  EXPECT_EXIT(get_killed(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_THAT(in_next_life().job(), IsEmpty());
  EXPECT_EXIT(get_killed(), testing::KilledBySignal(SIGKILL), "");
  count_kills(4);
  EXPECT_THAT(in_next_life().cause(), HasSubstr("for want of memory"));
}

}  // namespace
}  // namespace lazuli::node
