// Decides which senders count as this cluster's replicas, and notices when this replica's own memory has gone
// back. Every merge, read and confirmation, and each reply to one, carries a Greeting. One thread.
//
// Who counts. A retired replica still has the key, so only addresses in this replica's list are answered.
// While an address is being changed the lists differ, and a majority of the old list could miss one of the
// new. So a replica that the third does not list is merged from, but takes no part in reads and writes with
// this one.
//
// Going back. A machine that is resumed from a snapshot has an old disk, and also the old memory that says it
// is merged. Its peers can tell: they have since heard from a later run of it, or more time has passed for
// them than for it. A greeting says both, and the receiver begins a new life if it does not fit. Delay only
// makes the receiver older, and a false alarm costs what a restart does.
//
// If its clock ran on, the time that was undone is a gap to it, as a pause is, and no peer that is up need
// have seen anything of that time. So a gap of kLeastSnapshotTime in which the whole process stood still
// begins a new life. A greeting lists the other gaps, and a peer that has heard from it within one takes the
// run for ended.
//
// A peer may have forgotten the old run, as when it has restarted itself. But a merged run has been known to
// both peers, and says so. One that says so to a peer whose newest is another has therefore come back.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <random>

#include "store/records/ledger.h"
#include "store/records/peers.h"
#include "store/rpc/rpc.h"

namespace lazuli::store {

inline constexpr std::string_view kDisputedMessage = "the replicas' lists of replicas differ";
inline constexpr std::string_view kEndedRunMessage = "a replica has started again since its answer";

// No machine is taken to be resumed from a snapshot sooner than this after the moment that it shows.
inline constexpr Duration kLeastSnapshotTime = 1s;

class Vetting {
 public:
  // `now` must read a clock afresh, since the process may have been paused within its step. Nothing may
  // adjust that clock's speed. Its times are compared only with each other. `has_stood_still` says whether
  // every thread has stood still for kLeastSnapshotTime since the given time. Without it, the steps decide.
  Vetting(Rpc& rpc, const Peers& peers, Ledger& ledger, std::mt19937_64& random, std::function<Time()> now,
          std::function<bool(Time)> has_stood_still);

  [[nodiscard]] bool counts(size_t replica) const;

  // Sends at once, with a greeting. Give the reply to hear().
  Future<Reply> call(size_t replica, Request& request, Duration timeout);
  // Returns false if it comes from a run that has ended, and so must not count.
  [[nodiscard]] bool hear(size_t replica, const Reply& reply);

  // For a request between replicas. Returns its sender, or nothing for a holder of the key that listens
  // nowhere, and so is no replica of any list. Throws StoreError (kUnavailable).
  std::optional<size_t> admit(const net::Peer& from, const Request& request);
  Greeting greeting_for(size_t replica);
  // Call it at every step, and before acting on any message. It may begin a life. Returns the time.
  Time watch_clock();

 private:
  // What was last heard from a peer.
  struct Sighting {
    uint64_t run = 0;
    Duration age{};
    Time when;
    uint64_t last_age_ms = 0;  // The highest that it has told.
    std::deque<uint64_t> ended_runs;
    uint64_t known_run = 0;               // This replica's, when the peer last had it right.
    std::array<bool, kReplicas> omits{};  // Those of this replica's list that are not in the peer's.

    [[nodiscard]] Duration least_age(Time now) const;
    void end(uint64_t ended_run);
  };

  void begin_run();
  void begin_again();
  bool hear(size_t replica, const Greeting& greeting);
  void compare_lists(size_t replica, const Greeting& greeting);

  Rpc& rpc_;
  const Peers& peers_;
  Ledger& ledger_;
  std::mt19937_64& random_;
  const std::function<Time()> now_;
  const std::function<bool(Time)> has_stood_still_;
  uint64_t run_ = 0;
  Time began_;
  Time watched_;
  std::deque<Greeting::Gap> gaps_;
  std::array<Sighting, kReplicas> sightings_;
  net::Address last_stranger_;
};

}  // namespace lazuli::store
