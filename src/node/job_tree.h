// One node's place in the tree that starts a run, gathers its counters and ends it. No node talks to more
// than a few others for any of these. Protocol logic, on one thread.
//
// The root sends a Pulse down the tree several times a second. The first that a node gets carries the job,
// and each is answered with a Report on the subtree. It names the list of members by its digest, and a node
// that has another list asks for it. A parent that loses a child adopts that child's
// children, until it hears from the child again.
//
//               Pulse             last Pulse            every child's last Report, or patience ends
//     (none) ----------> running -----------> ending -------------------------------------------> ended
//                         |    ^                                                                    ^
//             parent lost v    | Pulse from anyone                                                  |
//                        orphaned ---------- kOrphanLife, with the root gone or unlisted ------------'
//
// A node that leaves can never join the run again, so silence alone is no reason to: it may be this node that
// is cut off, or all of them. An orphan asks the root now and then whether the run still exists.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "net/transport.h"
#include "node/envelope.h"
#include "node/node.pb.h"
#include "sched/members/roster.h"

namespace lazuli::node {

class JobTree {
 public:
  static constexpr Duration kPulseInterval = 250ms;
  static constexpr Duration kOrphanLife = 10s;

  enum class State : uint8_t { kRunning, kEnding, kEnded };

  // The roster that a pulse announces, unless it lacks the job or builds on a list other than `known`, which
  // it does not carry. Throws Error on a malformed one.
  static std::optional<sched::Roster> announced(const wire::Pulse& pulse, const sched::Members& known);

  // `start` is when the run began, by this node's clock.
  JobTree(net::Transport& transport, RunId run, const wire::Spec& spec, sched::Roster roster, Time start);

  // For the root, which keeps the job to itself until it calls spread().
  void spread(Time now);
  void update_roster(std::span<const net::Peer> members);
  bool invite(size_t places) { return roster_.invite(places); }
  void sow(uint64_t tree_bytes) { roster_.sow(tree_bytes); }
  void close(sched::Roster::Closure closure, Time now);
  void pulse(Time now);
  void set_wants_timelines(bool wanted) { wants_timelines_ = wanted; }
  void set_cut(const wire::Cut& cut) { cut_ = cut; }
  void add_read_data(uint32_t data) { read_data_.insert(data); }
  void end(Duration patience, Time now);

  // Returns whether to answer it with report(). Throws Error on a malformed one.
  bool on_pulse(const net::Peer& from, const wire::Pulse& pulse, Time now);
  void report(const wire::Tally& own);
  void on_report(const net::Peer& from, wire::Report report, Time now);
  void on_peer_lost(const net::Peer& peer, Time now);
  // The peer has said that it has left the run. Call on_peer_lost too.
  void on_gone(const net::Peer& peer);
  // Returns when to call it again. `root_may_live` unless the store is known to have dropped the root's node.
  Time step(Time now, bool root_may_live = false);
  // True now and then while no pulse comes. The last one may have been lost before this node watched its
  // parent, which then answers a report with "gone".
  bool take_silence(Time now);

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool is_root() const { return place_ == 0; }
  [[nodiscard]] bool has_spread() const { return has_spread_; }
  [[nodiscard]] bool wants_timelines() const { return wants_timelines_; }
  [[nodiscard]] size_t place() const { return place_; }
  // See Note [Ranges of keys].
  [[nodiscard]] uint64_t key_range() const { return spec_.restore().key_ranges() + place_; }
  [[nodiscard]] Time start() const { return start_; }
  [[nodiscard]] const sched::Roster& roster() const { return roster_; }
  [[nodiscard]] const wire::Cut& cut() const { return cut_; }
  // As in wire::Pulse.
  [[nodiscard]] const std::set<uint32_t>& read_data() const { return read_data_; }
  [[nodiscard]] const std::optional<net::Peer>& parent() const { return parent_; }
  [[nodiscard]] bool is_orphaned() const { return orphaned_at_ != kNever; }
  // Those that are not lost.
  [[nodiscard]] std::vector<net::Peer> children() const;
  // Its parent and its children, unless they are lost.
  [[nodiscard]] std::vector<net::Peer> relatives() const;
  // The last counters of a child that has neither been lost nor ended, and otherwise null.
  [[nodiscard]] const wire::Tally* counters_of(const net::Peer& peer);
  // The counters of every node below this one.
  [[nodiscard]] wire::Tally below() const;

 private:
  struct Child {
    net::Watch watch;
    bool is_lost = false;
    bool has_spec = false;
    bool lacks_members = false;
    bool has_ended = false;
    uint64_t roster_version = 0;
    uint64_t sequence = 0;
    wire::Tally own;
    wire::Tally below;
    // Once it is lost: the processor time of those below it that have not reported here since.
    double unheard_seconds = 0;
  };

  // Brings children_ up to date, and sends the current pulse to each child that has not had it.
  void pass_on(Time now);
  void send_pulse(size_t place, Child& child, Time now);
  void on_first_report(size_t place, const wire::Report& report);
  Child* find_child(const net::Peer& peer);

  net::Transport& transport_;
  RunId run_;
  const wire::Spec& spec_;
  sched::Roster roster_;
  size_t place_;
  Time start_;
  State state_ = State::kRunning;
  bool has_spread_;
  bool wants_timelines_ = false;
  uint64_t sequence_ = 0;
  wire::Cut cut_;
  std::set<uint32_t> read_data_;
  std::optional<net::Peer> parent_;
  net::Watch parent_watch_;
  std::map<size_t, Child> children_;  // By place, the adopted ones too.
  Time silent_at_ = kNever;
  Time orphaned_at_ = kNever;
  bool is_root_gone_ = false;
  Time deadline_ = kNever;  // Of an orphan, or of the last reports.
};

}  // namespace lazuli::node
