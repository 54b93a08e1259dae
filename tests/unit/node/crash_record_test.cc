#include "node/crash_record.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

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

  void get_killed() const {
    CrashRecord record(file, 7, root);
    record.set_largest_job(job, now());
    kill(getpid(), SIGKILL);
  }

  const fs::path root = fs::path(testing::TempDir()) / ("crash-record-" + std::to_string(getpid()));
  const fs::path file = root / "data/crash";
  const std::optional<Hash> job = Hash::of("job");
};

TEST_F(CrashRecordDeathTest, AKillBlamesTheLargestJobOnlyIfItWasForMemory) {
  EXPECT_EXIT(get_killed(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_THAT(in_next_life().job(), IsEmpty());
  EXPECT_EXIT(get_killed(), testing::KilledBySignal(SIGKILL), "");
  count_kills(4);
  EXPECT_THAT(in_next_life().cause(), HasSubstr("for want of memory"));
  EXPECT_THAT(in_next_life().job(), IsEmpty());
}

TEST_F(CrashRecordDeathTest, AKillInAnotherControlGroupBlamesNoJob) {
  const fs::path group = root / "sys/fs/cgroup/node";
  fs::create_directories(group);
  fs::create_directories(root / "proc/self");
  replace_file(root / "proc/self/cgroup", "0::/node\n");
  std::ofstream(group / "memory.events") << "oom 5\noom_kill 1\n";
  EXPECT_EXIT(get_killed(), testing::KilledBySignal(SIGKILL), "");
  count_kills(4);
  EXPECT_THAT(in_next_life().job(), IsEmpty());

  EXPECT_EXIT(get_killed(), testing::KilledBySignal(SIGKILL), "");
  count_kills(5);
  std::ofstream(group / "memory.events") << "oom 6\noom_kill 2\n";
  EXPECT_THAT(in_next_life().cause(), HasSubstr("for want of memory"));

  // The group has been made anew.
  EXPECT_EXIT(get_killed(), testing::KilledBySignal(SIGKILL), "");
  count_kills(6);
  replace_file(group / "memory.events", "oom 0\noom_kill 0\n");
  EXPECT_THAT(in_next_life().cause(), HasSubstr("for want of memory"));
}

}  // namespace
}  // namespace lazuli::node
