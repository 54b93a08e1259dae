#include "sched/shards/letters.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace lazuli::sched {
namespace {

net::Peer node(uint16_t number) { return {net::Address::loopback(number + 1), 1}; }

class LettersOfANode : public testing::Test, public ShardLinks {
 protected:
  void send_about_shards(const net::Peer& to, std::string bytes, net::Priority /*priority*/) override {
    receivers_.push_back(to);
    bytes_[to] += bytes.size();
  }
  void watch(const net::Peer& peer) override { ++watches_[peer]; }
  void unwatch(const net::Peer& peer) override {
    if (--watches_.at(peer) == 0) watches_.erase(peer);
  }
  void wake_loop() override {}

  void post(const net::Peer& to, size_t hashes) {
    const std::vector<table::Word> words(hashes);
    letters_.add(to, {{4, 1, blocks_++}, {}, table::Entries::without_tails(words)});
  }
  void post_to_all(uint16_t nodes) {
    for (uint16_t number = 0; number < nodes; ++number) post(node(number), 1);
  }
  void send_all() {
    letters_.flush();
    letters_.send(now_, now_);
  }

  Letters letters_{*this, node(100), size_t{1} << 30};
  Time now_{1h};
  uint32_t blocks_ = 0;
  std::vector<net::Peer> receivers_;
  std::map<net::Peer, size_t> bytes_;
  std::map<net::Peer, int> watches_;
};

TEST_F(LettersOfANode, AReceiverIsWatchedOnlyWhileItOwesAnAnswer) {
  post_to_all(50);
  post(node(7), Letters::kTakenBytes / sizeof(table::Word));
  send_all();
  EXPECT_EQ(watches_, (std::map<net::Peer, int>{{node(7), 1}}));
  letters_.on_taken(node(7), bytes_[node(7)]);
  EXPECT_TRUE(watches_.empty());
}

TEST_F(LettersOfANode, LettersThatAreLostUnseenNeverCloseTheWindow) {
  for (int round = 0; round < 40; ++round) {
    post(node(1), Letters::kTakenBytes / sizeof(table::Word) / 3);
    send_all();
    ASSERT_EQ(letters_.queued_bytes(), 0);
    if (watches_.contains(node(1))) letters_.on_peer_lost(node(1));
  }
  EXPECT_GT(bytes_[node(1)], 3 * Letters::kWindowBytes);
}

TEST_F(LettersOfANode, SteadyPostingSendsAsManyLettersToAThousandNodesAsToAHundred) {
  const auto letters_in_20_s = [&](uint16_t nodes) {
    receivers_.clear();
    for (const Time end = now_ + 20s; now_ < end; now_ += 40ms) {
      post_to_all(nodes);
      letters_.send(now_, now_);
    }
    return static_cast<double>(receivers_.size());
  };
  const double few = letters_in_20_s(100);
  EXPECT_GT(few, 0);
  EXPECT_LT(letters_in_20_s(1000), 1.5 * few);
}

TEST_F(LettersOfANode, OpenLettersLeaveSoonAfterPostingStopsBeginningWithTheNextNode) {
  post_to_all(1000);
  const Time due = letters_.send(now_, now_);
  EXPECT_TRUE(receivers_.empty());
  EXPECT_LE(due - now_, 50ms);
  EXPECT_EQ(letters_.send(due, now_), kNever);
  ASSERT_EQ(receivers_.size(), 1000);
  EXPECT_EQ(receivers_.front(), node(101));
}

}  // namespace
}  // namespace lazuli::sched
