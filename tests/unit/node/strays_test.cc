#include "node/strays.h"

#include <gmock/gmock.h>

namespace lazuli::node {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

const net::Peer kThief{{1, 1}, 1};
const net::Peer kLender{{2, 1}, 1};

class StraysTest : public testing::Test {
 protected:
  void keep(RunId run, const net::Peer& from, Time now = {}) {
    strays_.keep(run, {from, {}, from == kThief ? net::Channel::kHints : net::Channel::kSched, "steal"}, now);
  }

  std::vector<std::pair<RunId, net::Peer>> refused_;
  Strays strays_{[this](RunId run, const net::Peer& sender) { refused_.emplace_back(run, sender); }};
};

TEST_F(StraysTest, ALoanWaitsForItsRun) {
  keep(1, kLender);
  keep(2, kThief);
  EXPECT_EQ(strays_.step({}), Time(Strays::kPatience));
  EXPECT_THAT(strays_.take(1), ElementsAre(testing::Field(&net::Message::from, kLender)));
  EXPECT_THAT(strays_.take(1), IsEmpty());
  EXPECT_EQ(strays_.step(Time(Strays::kPatience)), kNever);
  EXPECT_THAT(refused_, IsEmpty());
}

TEST_F(StraysTest, ALenderIsToldIfTheRunNeverComes) {
  keep(1, kLender);
  keep(1, kThief);
  strays_.step(Time(Strays::kPatience));
  EXPECT_THAT(refused_, ElementsAre(Pair(1, kLender)));
  EXPECT_THAT(strays_.take(1), IsEmpty());
}

TEST_F(StraysTest, TheOldestRunMakesRoom) {
  for (size_t run = Strays::kMaxRuns + 1; run > 0; --run) keep(run, kLender, Time(1s - run * 1ms));
  EXPECT_THAT(refused_, ElementsAre(Pair(Strays::kMaxRuns + 1, kLender)));
}

TEST_F(StraysTest, NothingOutlastsItsLink) {
  keep(1, kLender);
  strays_.on_peer_lost(kLender);
  EXPECT_THAT(strays_.take(1), IsEmpty());
  EXPECT_THAT(refused_, ElementsAre(Pair(1, kLender)));
}

}  // namespace
}  // namespace lazuli::node
