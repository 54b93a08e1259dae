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

TEST(Pacing, LongStopsMakeTheLargestNurseriesOnlyWhereMuchSurvives) {
  const auto settled_bytes = [](size_t limit_bytes, size_t allocated_per_survivor) {
    Pacing pacing(0, limit_bytes, kThreads, kThreads);
    for (int i = 0; i < 100; ++i) {
      const size_t words = kThreads * pacing.nursery_bytes() / kWordBytes;
      pacing.note({.has_helpers = true},
                  {.tally = {.allocated_words = words, .promoted_words = words / allocated_per_survivor}}, 0,
                  {.running = 20ms, .stopped = 20ms});
    }
    return pacing.nursery_bytes();
  };
  EXPECT_EQ(settled_bytes(16'000 * kMiB, 3), 64 * kMiB);
  EXPECT_EQ(settled_bytes(16'000 * kMiB, 100), 16 * kMiB);
  EXPECT_EQ(settled_bytes(1024 * kMiB, 3), 8 * kMiB);
}

TEST(Pacing, SurvivorsThatLastAreSoonPromotedAtOnceButNotForEver) {
  constexpr size_t kWords = kMiB / kWordBytes;
  for (const size_t recopied_words : {kWords / 4, kWords}) {
    Pacing pacing(0, 16'000 * kMiB, kThreads, kThreads);
    int early = 0;
    for (int i = 0; i < 20; ++i) {
      const Collection::Plan plan = pacing.plan(false, 0, true);
      early += plan.promotes_early ? 1 : 0;
      pacing.note(plan, {.tally = {.survivor_words = kWords, .recopied_words = recopied_words}}, 0, {});
    }
    EXPECT_EQ(early, recopied_words == kWords ? 16 : 0);
  }
}

}  // namespace
}  // namespace lazuli::heap
