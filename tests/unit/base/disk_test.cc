#include "base/disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>

namespace lazuli {
namespace {

constexpr size_t kAllowanceBytes = size_t{1} << 20;

class SmallDisk : public testing::Test {
 protected:
  static int make_file() {
    const int file = memfd_create("disk", MFD_ALLOW_SEALING);
    EXPECT_EQ(ftruncate(file, kAllowanceBytes), 0);
    return file;
  }
  static std::string contents(const std::optional<Disk::Extent>& extent) {
    if (!extent) return "refused";
    std::string bytes(extent->bytes(), ' ');
    return extent->read(bytes.data()) ? bytes : "damaged";
  }

  int file_ = make_file();
  Disk disk_{Descriptor(file_)};
};

TEST_F(SmallDisk, AllOfItsAllowanceCanBeUsedHoweverItWasCutUp) {
  std::minstd_rand random(1);
  std::vector<std::pair<std::string, std::optional<Disk::Extent>>> kept(20);
  for (int turn = 0; turn < 500; ++turn) {
    auto& [bytes, extent] = kept[random() % kept.size()];
    ASSERT_EQ(contents(extent), extent ? bytes : "refused");
    bytes.resize(random() % 40'000);
    for (char& byte : bytes) byte = static_cast<char>(random());
    extent = disk_.write(bytes);
    ASSERT_TRUE(extent);
  }
  const std::string rest(disk_.room_bytes(), 'x');
  EXPECT_EQ(contents(disk_.write(rest + "x")), "refused");
  EXPECT_EQ(contents(disk_.write(rest)), rest);
  kept.clear();
  EXPECT_EQ(disk_.room_bytes(), kAllowanceBytes);
}

TEST_F(SmallDisk, AChangedByteIsNoticedAndEndsItsUse) {
  const auto extent = disk_.write("some bytes");
  ASSERT_EQ(pwrite(file_, "S", 1, 0), 1);
  EXPECT_EQ(contents(extent), "damaged");
  EXPECT_EQ(contents(disk_.write("more")), "refused");
}

TEST_F(SmallDisk, AFailedWriteLosesNothing) {
  const auto extent = disk_.write("some bytes");
  const size_t room_bytes = disk_.room_bytes();
  ASSERT_EQ(fcntl(file_, F_ADD_SEALS, F_SEAL_WRITE), 0);
  EXPECT_EQ(contents(disk_.write("more")), "refused");
  EXPECT_EQ(contents(extent), "some bytes");
  EXPECT_EQ(disk_.room_bytes(), room_bytes);
}

TEST_F(SmallDisk, WhatIsFreedWhileItIsFrozenIsNotOverwritten) {
  auto extent = disk_.write(std::string(kAllowanceBytes, 'x'));
  auto freeze = disk_.freeze();
  extent.reset();
  EXPECT_EQ(contents(disk_.write("more")), "refused");
  freeze.reset();
  EXPECT_EQ(contents(disk_.write("more")), "more");
}

TEST_F(SmallDisk, WhatHasBeenFreedGoesBackToTheFileSystem) {
  const auto taken_bytes = [&] {
    struct stat status{};
    EXPECT_EQ(fstat(file_, &status), 0);
    return static_cast<size_t>(status.st_blocks) * 512;
  };
  std::optional<Disk::Extent> dead = disk_.write(std::string(kAllowanceBytes / 2, 'x'));
  const std::optional<Disk::Extent> kept = disk_.write("kept");
  std::shared_ptr<void> freeze = disk_.freeze();
  dead.reset();
  disk_.trim();
  EXPECT_GT(taken_bytes(), kAllowanceBytes / 2);
  freeze.reset();
  disk_.trim();
  EXPECT_EQ(taken_bytes(), 4096);
  EXPECT_EQ(contents(kept), "kept");
  const std::string rest(disk_.room_bytes(), 'y');
  EXPECT_EQ(contents(disk_.write(rest)), rest);
}

TEST(Disk, AFolderThatTakesNoFileIsAFaultAndNotTheRunsOwnLimit) {
  Disk disk(Disk::make_file("/dev/null/folder", kAllowanceBytes));
  EXPECT_FALSE(disk.write("some bytes"));
  EXPECT_EQ(disk.refusals(), 1);
}

TEST(Disk, AFolderThatHasGoneIsMadeAgain) {
  const std::filesystem::path top = std::filesystem::current_path() / ("disk-" + std::to_string(getpid()));
  ASSERT_TRUE(Disk::make_file(top.parent_path(), 1 << 20).valid()) << "this file system takes no spill file";
  const bool has_file = Disk::make_file(top / "node", 1 << 20).valid();
  std::filesystem::remove_all(top);
  EXPECT_TRUE(has_file);
}

// From then on, this process's file systems answer O_TMPFILE as NFS does.
bool spills_without_nameless_files(const std::filesystem::path& folder) {
  const scmp_arg_cmp is_nameless{2, SCMP_CMP_MASKED_EQ, O_TMPFILE, O_TMPFILE};
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  if (seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(EOPNOTSUPP), SCMP_SYS(openat), 1, &is_nameless) != 0 ||
      seccomp_load(filter) != 0)
    return false;
  return Disk(Disk::make_file(folder, kAllowanceBytes)).room_bytes() == kAllowanceBytes && is_empty(folder);
}

TEST(Disk, AFileSystemWithoutNamelessFilesIsUsedToo) {
  const std::filesystem::path top = std::filesystem::current_path() / ("disk-" + std::to_string(getpid()));
  EXPECT_EXIT(_exit(spills_without_nameless_files(top) ? 0 : 1), testing::ExitedWithCode(0), "");
  std::filesystem::remove_all(top);
}

}  // namespace
}  // namespace lazuli
