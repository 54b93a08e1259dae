#include "node/job_tree.h"

#include <gtest/gtest.h>

#include "net/sim_network.h"

namespace lazuli::node {
namespace {

constexpr RunId kRun = 7;

// A node that takes part in one run, and counts itself.
class Member : public net::Process {
 public:
  explicit Member(net::Transport& transport) : transport_(transport) {
    own_.mutable_stats()->set_nodes_used(1);
  }

  void use_a_second() { (*own_.mutable_stats()->mutable_more())["processor_seconds"] = 1; }
  void start(Time now) {
    tree.emplace(transport_, kRun, spec_, sched::Roster(transport_.self(), members), now);
    tree->spread(now);
  }

  void on_message(net::Message message, Time now) override {
    ++messages;
    bytes += message.bytes.size();
    take_run_id(message.bytes);
    const auto control = parse<wire::Control>(message.bytes);
    if (control.has_gone()) return tree->on_gone(message.from);
    if (has_ended && tree->is_root() && !control.report().is_last()) {
      wire::Control reply;
      reply.mutable_gone();
      return send_in_run(transport_, message.from, message.channel, kRun, reply.SerializeAsString());
    }
    if (control.has_report()) return tree->on_report(message.from, control.report(), now);
    if (!tree) {
      if (auto roster = JobTree::announced(control.pulse(), members))
        tree.emplace(transport_, kRun, spec_, std::move(*roster), now);
    }
    if (!tree) {
      wire::Control reply;
      reply.mutable_report()->set_lacks_spec(true);
      return send_in_run(transport_, message.from, message.channel, kRun, reply.SerializeAsString());
    }
    if (tree->on_pulse(message.from, control.pulse(), now)) tree->report(own_);
  }
  void on_peer_lost(const net::Peer& peer, Time now) override { tree->on_peer_lost(peer, now); }
  Time step(Time now) override {
    if (!tree || has_ended) return kNever;
    if (tree->is_root() && tree->state() == JobTree::State::kRunning && now >= next_pulse_) {
      tree->pulse(now);
      next_pulse_ = now + JobTree::kPulseInterval;
    }
    if (tree->take_silence(now)) tree->report(own_);
    const Time next = tree->step(now, root_may_live);
    has_ended = tree->state() == JobTree::State::kEnded;
    if (has_ended) tree->report(own_);
    return next_pulse_ > now ? std::min(next, next_pulse_) : next;
  }

  std::optional<JobTree> tree;
  bool has_ended = false;
  bool root_may_live = false;
  int messages = 0;
  size_t bytes = 0;
  sched::Members members;

 private:
  net::Transport& transport_;
  wire::Spec spec_;
  wire::Tally own_;
  Time next_pulse_;
};

class JobTreeTest : public testing::Test {
 protected:
  static net::Address address(size_t place) { return {static_cast<uint32_t>(place + 1), 1}; }

  void add_members(size_t count) {
    while (members_.size() < count) {
      const net::Address at = address(members_.size());
      members_.push_back(&network_.emplace<Member>(at));
      peers_.push_back(network_.transport(at).self());
    }
    const sched::Members all(peers_);
    for (Member* member : members_) member->members = all;
  }
  void start() {
    members_[0]->start(network_.now());
    network_.transport(address(0)).wake();
  }
  // The nodes counted, the root too.
  uint64_t end() {
    members_[0]->tree->end(200ms, network_.now());
    network_.transport(address(0)).wake();
    EXPECT_TRUE(network_.run_until([&] { return members_[0]->has_ended; }, network_.now() + 201ms));
    return members_[0]->tree->below().stats().nodes_used() + 1;
  }

  net::SimNetwork network_{1};
  std::vector<Member*> members_;
  std::vector<net::Peer> peers_;
};

TEST_F(JobTreeTest, AThousandNodesAreCountedWithAFewMessagesEach) {
  add_members(1000);
  start();
  network_.run_for(10ms);
  EXPECT_EQ(end(), 1000);
  for (const Member* member : members_) {
    EXPECT_LE(member->messages, 3 * (sched::Roster::kFanOut + 1));
    EXPECT_LE(member->bytes, 1000);
  }
}

TEST_F(JobTreeTest, NodesWithAnotherListOfMembersAreSentIt) {
  add_members(100);
  for (size_t place = 1; place < members_.size(); place += 2)
    members_[place]->members = sched::Members({peers_.begin(), peers_.end() - 1});
  start();
  network_.run_for(10ms);
  EXPECT_EQ(end(), 100);
}

TEST_F(JobTreeTest, DeadParentsAreBypassed) {
  add_members(300);
  const sched::Roster roster(peers_[0], members_[0]->members);
  const std::vector<size_t> children = roster.children(0);
  network_.crash(address(children[0]));
  start();
  network_.run_for(1s);
  network_.crash(address(children[1]));
  network_.power_off(address(roster.children(children[1])[0]));
  network_.run_for(2 * JobTree::kOrphanLife);
  // The root still has what its second child last reported.
  EXPECT_EQ(end(), 297 + 1);
}

TEST_F(JobTreeTest, TheProcessorTimeOfDeadNodesIsKept) {
  add_members(300);
  for (Member* member : members_) member->use_a_second();
  start();
  network_.run_for(2s);
  // Neighbours share a machine, and lie below each other.
  for (size_t place = 1; place <= 12; ++place) network_.crash(address(place));
  network_.run_for(2 * JobTree::kOrphanLife);
  end();
  EXPECT_EQ(members_[0]->tree->below().stats().more().at("processor_seconds"), 299);
}

TEST_F(JobTreeTest, ANodeThatWakesIsCountedOnce) {
  add_members(50);
  start();
  network_.run_for(1s);
  network_.pause(address(1));
  network_.run_for(4s);
  network_.resume(address(1));
  network_.run_for(2s);
  EXPECT_EQ(end(), 50);
}

TEST_F(JobTreeTest, NewNodesJoin) {
  add_members(5);
  start();
  network_.run_for(1s);
  add_members(60);
  members_[0]->tree->update_roster(peers_);
  network_.run_for(1s);
  EXPECT_EQ(end(), 60);
}

TEST_F(JobTreeTest, EveryNodeGivesUpAfterTheRootDies) {
  add_members(7);
  start();
  network_.run_for(1s);
  network_.crash(address(0));
  network_.run_for(JobTree::kOrphanLife + 2s);
  for (size_t place = 1; place < members_.size(); ++place) EXPECT_TRUE(members_[place]->has_ended);
}

TEST_F(JobTreeTest, EveryNodeStaysThroughALongOutage) {
  add_members(50);
  for (Member* member : members_) member->root_may_live = true;
  start();
  network_.run_for(1s);
  for (size_t place = 0; place < members_.size(); ++place) network_.isolate(address(place));
  network_.run_for(6 * JobTree::kOrphanLife);
  network_.heal();
  network_.run_for(3s);
  EXPECT_EQ(end(), 50);
}

TEST_F(JobTreeTest, AnOrphanThatMissedTheEndLearnsOfItFromTheRoot) {
  add_members(50);
  Member& leaf = *members_.back();
  leaf.root_may_live = true;
  start();
  network_.run_for(1s);
  network_.isolate(address(members_.size() - 1));
  network_.run_for(3s);
  end();
  network_.run_for(3 * JobTree::kOrphanLife);
  EXPECT_FALSE(leaf.has_ended);
  network_.heal();
  network_.run_for(JobTree::kOrphanLife + 2s);
  EXPECT_TRUE(leaf.has_ended);
}

}  // namespace
}  // namespace lazuli::node
