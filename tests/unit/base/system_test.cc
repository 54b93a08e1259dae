// Files and memory, as the kernel presents them.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <array>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/file.h"
#include "base/memory.h"
#include "base/processors.h"

namespace lazuli {
namespace {

namespace fs = std::filesystem;

class InAFolder : public testing::Test {
 protected:
  InAFolder() {
    std::string name = testing::TempDir() + "base-XXXXXX";
    root = mkdtemp(name.data());
    put("proc/meminfo", "MemTotal: 1000 kB\nMemFree: 10 kB\nMemAvailable: 600 kB\n");
  }
  ~InAFolder() override { remove_all(root); }

  void put(const char* name, std::string_view text) const {
    create_directories((root / name).parent_path());
    replace_file(root / name, text);
  }

  fs::path root;
};

TEST_F(InAFolder, AGroupWithoutALimitHasTheMachine) {
  put("proc/self/cgroup", "0::/a\n");
  put("sys/fs/cgroup/a/memory.max", "max\n");
  EXPECT_EQ(SystemMemory(root).limit_bytes(), 1000 << 10);
  EXPECT_EQ(SystemMemory(root).free_bytes(), 600 << 10);
}

TEST_F(InAFolder, TheLeastLimitAboveAGroupApplies) {
  put("proc/self/cgroup", "0::/job/step\n");
  put("sys/fs/cgroup/job/step/memory.max", "9000\n");
  put("sys/fs/cgroup/job/memory.max", "5000\n");
  put("sys/fs/cgroup/job/memory.stat", "anon 2000\nfile 2500\n");
  EXPECT_EQ(SystemMemory(root).limit_bytes(), 5000);
  EXPECT_EQ(SystemMemory(root).free_bytes(), 3000);
}

TEST_F(InAFolder, AContainerSeesItsFirstVersionGroupAtTheMount) {
  put("proc/self/cgroup", "5:cpu,cpuacct:/x\n4:memory:/docker/abc\n0::/\n");
  put("sys/fs/cgroup/memory/memory.limit_in_bytes", "7000\n");
  put("sys/fs/cgroup/memory/memory.stat", "rss 1\ntotal_rss 8000\n");
  EXPECT_EQ(SystemMemory(root).limit_bytes(), 7000);
  EXPECT_EQ(SystemMemory(root).free_bytes(), 0);
}

TEST_F(InAFolder, TheLimitAtWhichAGroupIsThrottledApplies) {
  put("proc/self/cgroup", "0::/a\n");
  put("sys/fs/cgroup/a/memory.max", "9000\n");
  put("sys/fs/cgroup/a/memory.high", "4000\n");
  EXPECT_EQ(SystemMemory(root).limit_bytes(), 4000);
}

TEST_F(InAFolder, AFullParentLeavesNoRoomInAGroupWithALowerLimit) {
  put("proc/self/cgroup", "0::/job/step\n");
  put("sys/fs/cgroup/job/step/memory.max", "5000\n");
  put("sys/fs/cgroup/job/step/memory.stat", "anon 1000\n");
  put("sys/fs/cgroup/job/memory.max", "9000\n");
  put("sys/fs/cgroup/job/memory.stat", "anon 8500\n");
  EXPECT_EQ(SystemMemory(root).limit_bytes(), 5000);
  EXPECT_EQ(SystemMemory(root).free_bytes(), 500);
}

TEST_F(InAFolder, FilesInMemoryAreNotFree) {
  put("proc/self/cgroup", "0::/a\n");
  put("sys/fs/cgroup/a/memory.max", "5000\n");
  put("sys/fs/cgroup/a/memory.stat", "anon 1000\nfile 3500\nshmem 3000\nshmem_thp 0\n");
  EXPECT_EQ(SystemMemory(root).free_bytes(), 1000);
}

using Plans = std::vector<NodePlan>;

TEST_F(InAFolder, TheLeastQuotaAboveAGroupApplies) {
  put("proc/self/cgroup", "0::/job/step\n");
  put("sys/fs/cgroup/job/step/cpu.max", "max 100000\n");
  put("sys/fs/cgroup/job/cpu.max", "250000 100000\n");
  EXPECT_EQ(Processors({0, 1, 2, 3, 4, 5}, root).usable(), 3);
  EXPECT_EQ(Processors({4, 5}, root).usable(), 2);
}

TEST_F(InAFolder, AFirstVersionQuotaApplies) {
  put("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/job\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  put("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  put("sys/fs/cgroup/cpu/job/cpu.cfs_quota_us", "200000\n");
  put("sys/fs/cgroup/cpu/job/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(Processors({0, 1, 2, 3}, root).plan(0, 0, 256), Plans{{2}});
}

TEST_F(InAFolder, EachRegionWithAllowedCoresGetsANode) {
  for (int core = 0; core < 12; ++core)
    put(fmt::format("sys/devices/system/node/node{}/cpu{}", core / 4, core).c_str(), "");
  const Processors processors({2, 3, 8, 9, 10}, root);
  EXPECT_EQ(processors.plan(0, 0, 256), (Plans{{3, 2}, {2, 0}}));
  EXPECT_EQ(processors.plan(0, 2, 256), (Plans{{2, 2}, {2, 0}}));
  EXPECT_EQ(processors.plan(0, 5, 256), Plans{{5}});
  EXPECT_EQ(processors.plan(3, 0, 256), Plans(3));
  EXPECT_EQ(processors.plan(2, 4, 256), (Plans{{4}, {4}}));
  EXPECT_EQ(Processors({4, 5}, root).plan(0, 0, 256), Plans{{2}});
}

TEST_F(InAFolder, ASecretStaysPrivateThroughALink) {
  put("target", "something longer");
  create_symlink(root / "target", root / "link");
  save_file(root / "link", "key", 0600);
  EXPECT_TRUE(is_symlink(root / "link"));
  EXPECT_EQ(read_file(root / "target"), "key");
  EXPECT_EQ(status(root / "target").permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(InAFolder, APipeIsWrittenAndNotReplaced) {
  const fs::path pipe = root / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  const Descriptor reader(open(pipe.c_str(), O_RDONLY | O_NONBLOCK));
  save_file(pipe, "te");
  replace_file(pipe, "xt");
  std::array<char, 8> buffer{};
  EXPECT_EQ(read(reader.get(), buffer.data(), buffer.size()), 4);
  EXPECT_TRUE(is_fifo(pipe));
}

TEST_F(InAFolder, AFolderOrAMissingOneIsRefused) {
  EXPECT_THROW(save_file(root / "proc", ""), Error);
  EXPECT_THROW(save_file(root / "missing/file", ""), Error);
}

}  // namespace
}  // namespace lazuli
