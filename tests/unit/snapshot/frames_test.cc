#include "snapshot/frames.h"

#include <gtest/gtest.h>

#include "unit/graph/look_alikes.h"

namespace lazuli::snapshot {
namespace {

TEST(Frames, ThoseThatDifferInOneColumnHaveDifferentIds) {
  const auto [first, second] = look_alike_matrices();
  EXPECT_NE(id_of(first), id_of(second));
}

}  // namespace
}  // namespace lazuli::snapshot
