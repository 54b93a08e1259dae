// Work stealing for one job on one node, as thief and as victim. Not thread-safe.
//
// A job's progress never depends on it: a spark that is not lent is evaluated where it is needed, and the
// global heap looks after one that is. So any of these messages may be lost.
//
//                    idle: Request          Refusal or silence, a few times: Lifeline
//     working ---------------------> asking ----------------------------------------> asleep
//        ^                           |    ^                                             |
//        '----------- Grant ---------'    '------------------- Wake --------------------'
//
// An idle thief asks its last victim, then nodes of its own machine, then others. A node that holds lifelines
// sends each one Wake when it has sparks to spare, or has found a node that has.
//
// A request to the last victim stands until it is granted, or until the thief has other work and sends
// Withdrawal. So a node that makes sparks in rounds, or in a stream, hands them out at one message a batch.
//
// A working thief asks once just before its work runs out, and a refusal of that is not sent. Now and then it
// also asks for work that comes before its own, less often as the job goes on without waste, and after it has
// had to fetch much data.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "graph/global_heap.h"
#include "net/transport.h"
#include "policy/stealing.h"
#include "sched/code_numbers.h"
#include "sched/members/roster.h"
#include "sched/remote/bundles.h"
#include "sched/remote/pace.h"
#include "sched/remote/sparing.h"
#include "sched/remote/spreading.h"
#include "sched/scheduler.h"
#include "sched/steal.pb.h"

namespace lazuli::sched {

class Stealing {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // For the peer's Stealing::on_message, as an urgent message.
    virtual void send_steal(const net::Peer& to, std::string bytes) = 0;
    [[nodiscard]] virtual net::LinkEstimate estimate(const net::Peer& peer) const = 0;
    // Whether any loan or request is open between this node and another.
    [[nodiscard]] virtual bool has_dealings() const = 0;
  };

  struct Counters {
    uint64_t sparks_stolen = 0;
    uint64_t requests = 0;
    uint64_t grants = 0;
    uint64_t earlier_grants = 0;
  };

  Stealing(Scheduler& scheduler, graph::GlobalHeap& heap, Bundles& bundles, Host& host, const net::Peer& self,
           const CodeNumbers& code, Time now);

  // Until it has measured otherwise several times. The first figure is of its start as much as of its work.
  void presume_slow() {
    sparing_.set_presumed_slow(true);
    slow_paces_ = policy::kMostSlowPaces;
  }
  // `first_victim` is asked next.
  void set_roster(const Roster& roster, const std::optional<net::Peer>& first_victim);
  // The node will take no more work.
  void stop_asking() { is_stopped_ = true; }
  // It will ask for none before then.
  void rest_until(Time time) { rests_until_ = time; }
  // After each new figure.
  void on_pace(const Pace& pace, Time now);
  // Throws Error on malformed bytes.
  void on_message(const net::Peer& from, std::string_view bytes, Time now);
  void on_peer_lost(const net::Peer& peer);
  void on_data_received(size_t bytes, Time now);
  void push(const net::Peer& to, const Batch& batch, Time now) {
    grant(to, batch, Occasion::kPlacement, now);
  }
  // See Roster::takes_work().
  [[nodiscard]] bool takes_work(const net::Peer& peer) const;
  [[nodiscard]] bool is_home() const { return roster_ && roster_->closure().is_home; }
  bool has_spare(Time now) { return sparing_.has_spare(now) || spreading_.wants_nodes(now); }
  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }
  // Grants what it can of the requests that stand here.
  void serve_waiters(Time now);
  // Call it after the scheduler has run. Returns when to call it again if nothing else happens.
  Time step(Time now);

  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  enum class Occasion : uint8_t { kRequest, kRequestForBundles, kPlacement };

  struct Question {
    net::Peer victim;
    Appetite::Kind kind;
    Time deadline;
  };

  // A request that stands here.
  struct Waiter {
    net::Peer thief;
    Occasion occasion;
    Appetite appetite;
    Time idle_at;  // One that has asked ahead will have run out by then.
  };
  using Kinds = google::protobuf::RepeatedPtrField<wire::Kind>;

  void follow_closure();
  // As in Shares.
  void set_width(const net::Peer& node, size_t width);

  // The thief.
  Time steal(Time now);
  Time seek(Time now);
  Time seek_while_idle(const Appetite& appetite, Time now);
  void ask(const net::Peer& victim, const Appetite& appetite, Time now);
  void on_grant(const net::Peer& from, const wire::Grant& grant, Time now);
  void on_no_work();
  Time seek_while_busy(const Appetite& appetite, Time now);
  net::Peer choose_victim();
  void withdraw();
  void delay_reordering(Duration delay);
  net::Peer random_victim(bool is_near);

  // The victim.
  void on_request(const net::Peer& from, const wire::Request& request, Time now);
  Batch spare(const net::Peer& thief, const Appetite& appetite, size_t thieves, Time now);
  void grant(const net::Peer& to, const Batch& batch, Occasion occasion, Time now);

  void on_straggling(const net::Peer& from, double share, Time now);
  void forget_waiter(const net::Peer& thief);
  void wake(const net::Peer& sleeper, const net::Peer& victim);
  void wake_for_spare(Time now);

  void write_timing(wire::Timing& out, Grains::Key key, Duration mean, uint64_t count) const;
  void write_vacancy(wire::Vacancy& out);
  [[nodiscard]] Vacancy read_vacancy(const net::Peer& from, const wire::Vacancy& vacancy, Time now) const;
  void write_kinds(Kinds& out, const std::vector<Grains::Key>& kinds) const;
  [[nodiscard]] std::vector<Grains::Key> read_kinds(const Kinds& kinds) const;
  [[nodiscard]] bool is_new() const { return counters_.grants == 0 && root_ != self_; }
  void read_timing(const wire::Timing& timing);
  void send(const net::Peer& to, const wire::Steal& message);

  Scheduler& scheduler_;
  graph::GlobalHeap& heap_;
  Bundles& bundles_;
  Host& host_;
  net::Peer self_;
  std::optional<net::Peer> root_;
  const CodeNumbers& code_;
  std::minstd_rand random_;

  std::optional<Roster> roster_;
  std::vector<net::Peer> near_;
  std::vector<net::Peer> far_;
  std::vector<net::Peer> lifelines_;
  std::vector<net::Peer> held_lifelines_;   // Those of lifelines_ that will wake this node.
  std::map<net::Peer, Appetite> sleepers_;  // Bounded by the nodes that have this one as a lifeline.
  std::deque<Waiter> waiters_;              // One for each node at most.
  size_t nodes_ = 1;
  bool has_heard_ = false;  // From any node, which may come before the roster.
  Time quiet_from_;         // If this is the root, no other node has had work since.
  bool is_stopped_ = false;
  bool is_closed_ = false;  // By the roster.
  Time rests_until_;
  Time relieved_until_;
  double share_ = 0;  // As in Pace.
  Time paced_at_;
  int slow_paces_ = 0;           // Of late, less the others.
  double slow_share_ = 0;        // The last of those.
  std::set<net::Peer> lenders_;  // Since it last had no work.

  std::optional<Question> question_;
  std::optional<net::Peer> hint_;         // Whom to ask next.
  std::optional<net::Peer> last_victim_;  // Who last gave sparks, and is likely to have more.
  std::optional<net::Peer> stands_at_;
  std::vector<Grains::Key> told_held_;  // In its standing request and its lifelines.
  Time helps_from_ = kNever;            // While its tasks are stalled.
  Time hungry_at_;                      // When it last was.
  int refusals_ = 0;                    // Since it last had work.
  bool has_asked_ahead_ = false;
  Time last_attempt_;
  Duration next_reorder_{};  // By Scheduler::worked.

  Sparing sparing_{scheduler_, heap_};
  Spreading spreading_;
  Counters counters_;
};

}  // namespace lazuli::sched
