#include "policy/chunks.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace lazuli::policy {
namespace {

class Picking : public testing::Test {
 protected:
  static constexpr size_t kChunks = 40;

  Picking() {
    for (size_t chunk = 0; chunk < kChunks; ++chunk) wanted_.set(chunk);
  }
  void offer_all(size_t source) {
    for (size_t chunk = 0; chunk < kChunks; ++chunk) picker_.on_offered(source, chunk);
  }
  std::vector<ChunkPicker::Request> pick_all(bool is_seed = false) {
    std::vector<ChunkPicker::Request> requests;
    while (const auto request = picker_.pick(wanted_, is_seed, now_)) requests.push_back(*request);
    return requests;
  }
  void deliver(const ChunkPicker::Request& request) {
    picker_.on_answer(request.source, request.chunk, /*has_chunk=*/true, now_);
    wanted_.reset(request.chunk);
  }

  Time now_ = Time{} + 1h;
  Chunks wanted_;
  ChunkPicker picker_{1, now_};
};

TEST_F(Picking, AsksEachPeerForDifferentChunks) {
  for (size_t peer = 1; peer <= 4; ++peer) offer_all(peer);
  std::set<size_t> chunks;
  std::map<size_t, size_t> loads;
  for (const auto& request : pick_all(/*is_seed=*/true)) {
    chunks.insert(request.chunk);
    ++loads[request.source];
  }
  EXPECT_EQ(chunks.size(), ChunkPicker::kWindow);
  EXPECT_EQ(loads, (std::map<size_t, size_t>{{1, 2}, {2, 2}, {3, 2}, {4, 2}}));
}

TEST_F(Picking, RepeatsASilentPeersRequestsElsewhereAndAsksItNoMore) {
  offer_all(1);
  offer_all(2);
  size_t unanswered = 0;
  for (const Time end = now_ + 1s; wanted_.any() && now_ < end;) {
    const auto requests = pick_all();
    now_ += 10ms;
    for (const auto& request : requests) request.source == 1 ? void(++unanswered) : deliver(request);
  }
  EXPECT_TRUE(wanted_.none());
  EXPECT_EQ(unanswered, ChunkPicker::kPeerWindow);
}

TEST_F(Picking, AsksForNothingTwiceOnASlowLink) {
  offer_all(1);
  offer_all(2);
  size_t count = 0;
  for (size_t round = 0; round < kChunks; ++round) {
    const auto requests = pick_all();
    now_ += 1500ms;
    EXPECT_TRUE(pick_all().empty());
    for (const auto& request : requests) deliver(request);
    count += requests.size();
  }
  EXPECT_EQ(count, kChunks);
}

TEST_F(Picking, OnlyASeedTurnsToTheStoreAtOnceAndItBeginsSlowly) {
  EXPECT_TRUE(pick_all().empty());
  const auto first = pick_all(/*is_seed=*/true);
  ASSERT_EQ(first.size(), 1);
  EXPECT_EQ(first[0].source, ChunkPicker::kStore);
  deliver(first[0]);
  EXPECT_EQ(pick_all(/*is_seed=*/true).size(), 2);
}

TEST_F(Picking, AStrandedNodeTurnsToTheStore) {
  now_ = picker_.next_change(now_);
  const auto requests = pick_all();
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].source, ChunkPicker::kStore);
}

TEST_F(Picking, AsksAgainWhenRequestsHaveBeenLostAndThePeerOffersAgain) {
  offer_all(1);
  EXPECT_EQ(pick_all().size(), ChunkPicker::kPeerWindow);
  now_ += 1min;
  pick_all();
  offer_all(1);
  EXPECT_EQ(pick_all().size(), ChunkPicker::kPeerWindow);
}

}  // namespace
}  // namespace lazuli::policy
