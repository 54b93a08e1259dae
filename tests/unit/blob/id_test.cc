#include "blob/id.h"

#include <gtest/gtest.h>

#include "unit/graph/look_alikes.h"

namespace lazuli::blob {
namespace {

TEST(Ids, ThoseThatDifferInOneColumnHaveDifferentIds) {
  const auto [first, second] = look_alike_matrices();
  const Key key = Key::random();
  EXPECT_NE(key.id_of(first), key.id_of(second));
}

TEST(Ids, DependOnTheKeyAndTheLengthButNotOnWhereTheWordsLie) {
  const Key key = Key::random();
  const std::vector<uint64_t> zeros(1001);
  const Words words = Words(zeros).first(1000);
  EXPECT_EQ(key.id_of(words), key.id_of(Words(zeros).last(1000)));
  EXPECT_NE(key.id_of(words), key.id_of(zeros));
  EXPECT_NE(key.id_of(words), Key::random().id_of(words));
}

}  // namespace
}  // namespace lazuli::blob
