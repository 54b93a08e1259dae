#include "node/early_messages.h"

#include <gmock/gmock.h>

namespace lazuli::node {
namespace {

using ::testing::ElementsAre;

const net::Peer kThief{{1, 1}, 1};
const net::Peer kReader{{2, 1}, 1};
const net::Peer kLender{{3, 1}, 1};

net::Message about_stealing(const net::Peer& from, bool is_grant) {
  return {from, {}, is_grant ? net::Channel::kSched : net::Channel::kHints, "steal"};
}

net::Message about_data(const net::Peer& from, size_t bytes) {
  return {from, {}, net::Channel::kGraph, std::string(bytes, 'x')};
}

TEST(EarlyMessages, RequestsToStealCrowdOutNothingThatIsWaitedFor) {
  EarlyMessages early;
  for (size_t i = 0; i < 10 * EarlyMessages::kMaxHints; ++i)
    EXPECT_TRUE(early.keep(about_stealing(kThief, false)));
  EXPECT_TRUE(early.keep(about_data(kReader, 10)));
  EXPECT_TRUE(early.keep(about_stealing(kLender, true)));
  EXPECT_THAT(early.senders(), ElementsAre(kReader, kLender));
  const std::vector<net::Message> kept = early.take();
  ASSERT_EQ(kept.size(), EarlyMessages::kMaxHints + 2);
  EXPECT_EQ(kept.back().from, kLender);
}

TEST(EarlyMessages, ASenderForWhomThereIsNoRoomIsRefusedWhole) {
  EarlyMessages early;
  EXPECT_TRUE(early.keep(about_data(kReader, 10)));
  EXPECT_TRUE(early.keep(about_data(kLender, EarlyMessages::kMaxBytes / 2)));
  EXPECT_FALSE(early.keep(about_data(kLender, EarlyMessages::kMaxBytes / 2)));
  EXPECT_THAT(early.senders(), ElementsAre(kReader));
  EXPECT_TRUE(early.keep(about_data(kReader, EarlyMessages::kMaxBytes / 2)));
}

}  // namespace
}  // namespace lazuli::node
