// The copy of a job that races its run (see Note [The race]), on the node that has it. It is a worker of its
// own, which evaluates `main` and knows of no other node. Protocol logic, on one thread.
//
// It tells the run's root what it prints and finds, how far it has got and how it ends, and tells the store
// nothing. Whatever goes wrong with it only ends it: it has no disk, and only the memory that all jobs leave.
#pragma once

#include <memory>
#include <optional>

#include "node/context.h"
#include "node/file_feed.h"
#include "node/input_feed.h"

namespace lazuli::node {

class Copy {
 public:
  // `start` is what the run's own worker on this node was given.
  Copy(const Context& context, RunId run, wire::Start start, size_t most_resident_bytes, Time now);
  Copy(const Copy&) = delete;
  Copy& operator=(const Copy&) = delete;
  ~Copy();

  // Advances `now`, and returns when to call it again.
  Time serve(Time& now);
  // The root is told how far it has got, a moment later.
  void count(Time now);
  // The root has taken so much of the output, in all.
  void on_taken(uint64_t bytes, Time now);
  void give_up();

  [[nodiscard]] bool is_running() const { return worker_ != nullptr; }
  [[nodiscard]] bool is_due() const { return is_running() && (input_.has_orders() || files_.is_due()); }
  [[nodiscard]] size_t used_bytes() const { return is_running() ? used_bytes_ : 0; }

 private:
  // Throws Error if no honest worker would say it.
  void on_notice(wire::Notice& notice, Time now);
  void on_counted(wire::Notice::Counted& counted, Time now);
  void follow_room(Time now);
  void order(const wire::Order& order, Time now);
  void tell_root(wire::CopyNews news);
  void dismiss();

  const Context& context_;
  RunId run_;
  RunId key_;  // Of its own, for the cores and the relay.
  net::Peer root_;
  wire::Spec spec_;
  Time start_;
  sched::Members no_members_;
  sched::Roster roster_{context_.transport.self(), no_members_};
  Relay relay_{context_.transport, key_, roster_, no_members_};
  InputFeed input_{context_, spec_};
  FileFeed files_{context_, spec_, /*is_seed=*/false};
  std::unique_ptr<WorkerLink> worker_;
  std::optional<wire::CopyNews::Outcome> outcome_;  // It waits for the last counters.
  uint64_t printed_bytes_ = 0;
  uint64_t taken_bytes_ = 0;
  size_t used_bytes_ = 0;
  size_t room_bytes_ = 0;
  bool is_counting_ = false;
  bool has_new_orders_ = false;
};

}  // namespace lazuli::node
