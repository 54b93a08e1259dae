#include "heap/pacing.h"

#include <gtest/gtest.h>

namespace lazuli::heap {
namespace {

constexpr size_t kMiB = size_t{1} << 20;
constexpr size_t kThreads = 8;

void note_majors(Pacing& pacing, int count, size_t live_bytes) {
  for (int i = 0; i < count; ++i) {
    pacing.note({.is_major = true}, {.tally = {.marked_words = live_bytes / kWordBytes}},
                pacing.threshold_bytes(), {});
  }
}

TEST(Pacing, AHeapThatIsTracedOftenEarnsRoom) {
  Pacing pacing(0, 16'000 * kMiB, kThreads, kThreads);
  note_majors(pacing, 2, 50 * kMiB);
  EXPECT_LE(pacing.threshold_bytes(), 120 * kMiB);
  note_majors(pacing, 100, 50 * kMiB);
  EXPECT_GT(pacing.threshold_bytes(), 500 * kMiB);
  EXPECT_LE(pacing.threshold_bytes(), 650 * kMiB);
}

TEST(Pacing, ItEarnsNoneBeyondAnEighthOfTheLimit) {
  Pacing pacing(0, 1600 * kMiB, kThreads, kThreads);
  note_majors(pacing, 100, 50 * kMiB);
  EXPECT_EQ(pacing.threshold_bytes(), 200 * kMiB);
}

TEST(Pacing, PagesAreKeptOverADipButNotForEver) {
  Pacing pacing(0, 16'000 * kMiB, kThreads, kThreads);
  note_majors(pacing, 2, 400 * kMiB);
  note_majors(pacing, 2, kMiB);
  EXPECT_GT(pacing.spare_bytes(), 800 * kMiB);
  note_majors(pacing, 100, kMiB);
  EXPECT_LT(pacing.spare_bytes(), 32 * kMiB);
}

}  // namespace
}  // namespace lazuli::heap
