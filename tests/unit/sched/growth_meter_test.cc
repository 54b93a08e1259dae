#include "sched/remote/growth_meter.h"

#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

constexpr size_t kBytes = size_t{8} << 20;

TEST(GrowthMeter, AHeapKeepsIfMostOfItsLatestGrowthLivesOn) {
  GrowthMeter meter;
  heap::Statistics heap;
  const auto collect = [&](size_t promoted_bytes, size_t kept_bytes) {
    heap.promoted_bytes += promoted_bytes;
    heap.live_bytes += kept_bytes;
    ++heap.major_collections;
    meter.judge(heap);
    return meter.keeps();
  };
  EXPECT_EQ(collect(1000, 1000), std::nullopt);
  EXPECT_EQ(collect(kBytes, kBytes), true);
  EXPECT_EQ(collect(0, 0), true);
  EXPECT_EQ(collect(kBytes, kBytes / 2), false);
  EXPECT_EQ(collect(kBytes, kBytes), true);
}

TEST(GrowthMeter, ASpurtIsOfTheNodesOwnWorkSinceItBeganToWatch) {
  GrowthMeter meter;
  heap::Statistics heap{.promoted_bytes = kBytes};
  EXPECT_FALSE(meter.measure(heap, 1s, Time(1s)));
  heap.promoted_bytes += kBytes;
  EXPECT_TRUE(meter.measure(heap, 3s, Time(2s)));
  EXPECT_EQ(meter.spurt().began_at, Time(1s));
  EXPECT_EQ(meter.spurt().bytes_per_second, kBytes / 2);

  meter.on_received(kBytes / 8);
  heap.promoted_bytes += kBytes;
  EXPECT_TRUE(meter.measure(heap, 4s, Time(3s)));
  EXPECT_EQ(meter.spurt().bytes_per_second, 0);
}

}  // namespace
}  // namespace lazuli::sched
