// One run's part in its snapshots, on one node. Protocol logic, on the loop's thread.
//
// Note [Epochs]
// Every message of the run carries its sender's epoch. A node *cuts*, which is to write its part and enter
// the next epoch, when the root says so, and before it reads any message of a later epoch. So no part holds
// what another has yet to send, though the nodes never stop together. What was in flight is in no part, and
// counts as lost, which the run survives in any case.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "snapshot/arrivals.h"
#include "snapshot/writing.h"

namespace lazuli::snapshot {

class Participant {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // Does it with the evaluators stopped, unless the run has ended here. Advances `now`.
    virtual void pause_for(Time& now, absl::FunctionRef<void()> work) = 0;
    // In that pause. It also passes on all the output so far, and says how much that is.
    virtual Extras extras(uint64_t& output_bytes) = 0;
    // Whether the node has answered about a file of stored data. If not, it is asked.
    virtual bool await_file(uint64_t file) = 0;
    // After either of these no task runs until on_all_loaded(). Each would only wait for another part, and
    // the node would begin all its sparks, which could then go nowhere else. `share` is as in
    // policy::Placement.
    virtual void on_crowded(double share) = 0;
    virtual void on_restored(std::string_view log) = 0;
    virtual void on_all_loaded() = 0;
    // What is left of the parts must neither run nor be collected.
    virtual void on_cannot_restore() = 0;
    // On the graph's channel. They have their stamp.
    virtual void send_stamped(const net::Peer& to, std::string bytes) = 0;
    virtual void tell_node(wire::Notice notice) = 0;
  };

  // Unless it `is_real`, and not simulated, every part is written in a pause, by one thread.
  Participant(const Run& run, Host& host, bool is_root, bool is_real)
      : run_(run), host_(host), is_root_(is_root), is_real_(is_real) {}

  void stamp(std::string& message) const { stamp(message, /*is_own=*/false); }
  // Takes the stamp off, and returns whether the message is for the rest of the run. Throws Error.
  bool admit(const net::Peer& from, std::string& message, Time now);
  void on_peer_lost(const net::Peer& peer, Time now);
  void on_order(const wire::Order& order, Time now);
  // Returns when to call it again.
  Time serve(Time now);

 private:
  void stamp(std::string& message, bool is_own) const;
  void await_files();
  void begin(const wire::Begin& order, Time now);
  void cut(uint32_t epoch, Time now);
  std::unique_ptr<Writing> start_writing(uint32_t epoch);
  // In memory. It is 0 if a child should write it.
  [[nodiscard]] size_t room_for_a_part() const;

  Run run_;
  Host& host_;
  bool is_root_;
  bool is_real_;
  uint32_t epoch_ = 0;

  Arrivals arrivals_{run_};
  std::optional<Files> awaited_files_;  // Between Order.prepare and its answer.
  std::optional<graph::CrossingsJoiner> joiner_;
  bool is_restored_ = false;
  bool is_joining_ = false;
  bool is_held_ = false;
  bool may_release_ = false;

  std::unique_ptr<Writing> writing_;
  Duration paused_{};
  Time cut_at_ = kNever;
  Time summed_up_at_ = kNever;  // The last cut that has had a summary, or the start.
  uint64_t output_bytes_ = 0;
  size_t untaken_pieces_ = 0;
  size_t part_bytes_ = 0;
  size_t last_part_bytes_ = 0;
  Recollection last_;
  std::string next_;  // It is the last, if this epoch's part is committed.
  std::set<net::Peer> lost_peers_;
  // The garbage of intact tracts may be what a part fails on, or what refers to a lost value.
  bool must_trace_all_ = false;
};

}  // namespace lazuli::snapshot
