#include "node/disk_gauge.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/temporary_folder.h"

namespace lazuli::node {
namespace {

constexpr size_t kRoomBytes = size_t{1} << 30;

class DiskGauge : public testing::Test {
 protected:
  // Of a job that a full disk keeps refusing, on a node that has just started.
  size_t allowance_after_a_restart() {
    DiskRoom room(make_disk_gauge(folder_.path(), [] { return size_t{0}; }));
    Time now;
    room.step(now);
    for (int run = 0; run < 10; ++run) {
      room.begin_run("job", kRoomBytes, now);
      room.step(now += 1min);
      room.on_refused_run("job", /*have_others_spilled=*/false, now);
    }
    return room.begin_run("job", kRoomBytes, now);
  }

  TemporaryFolder folder_{std::filesystem::temp_directory_path() / "disk-gauge-"};
};

TEST_F(DiskGauge, ANodeThatRestartsOnAFullDiskKnowsForADayThatItHadRoom) {
  make_disk_gauge(folder_.path(), [] { return kRoomBytes; })();
  EXPECT_EQ(allowance_after_a_restart(), kRoomBytes);
  EXPECT_EQ(allowance_after_a_restart(), kRoomBytes);
  last_write_time(folder_.path() / "disk-room", std::filesystem::file_time_type::clock::now() - 25h);
  EXPECT_EQ(allowance_after_a_restart(), 0);
}

TEST(DiskRoom, ALeakIsKnownThoughItsRoomIsFreeOnlyForAMomentAndItsSnapshotKeepsSome) {
  size_t spare_bytes = kRoomBytes;
  DiskRoom room([&] { return spare_bytes; });
  Time now;
  const auto pass = [&](Duration time, size_t bytes) {
    spare_bytes = bytes;
    const Time end = now + time;
    while (now < end) now = std::min(room.step(now), end);
  };
  pass(1s, kRoomBytes);
  for (int run = 0; run < 5; ++run) {
    spare_bytes = 0;
    ASSERT_EQ(room.begin_run("job", 2 * kRoomBytes, now), 2 * kRoomBytes);
    pass(100ms, 0);
    pass(100ms, kRoomBytes / 10 * 7);
    pass(50s, 0);
    room.on_refused_run("job", /*have_others_spilled=*/false, now);
  }
  EXPECT_LT(room.begin_run("job", 2 * kRoomBytes, now), kRoomBytes);
  pass(50s, 0);
  room.on_refused_run("job", /*have_others_spilled=*/false, now);
  EXPECT_EQ(room.begin_run("job", 2 * kRoomBytes, now), 2 * kRoomBytes) << "after a fault";
}

}  // namespace
}  // namespace lazuli::node
