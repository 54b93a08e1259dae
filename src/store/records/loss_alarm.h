// Says that results may be lost, when two replicas have lost their data at once. A write is acknowledged with
// two copies, so the third replica may lack it, and nothing that is left shows whether it does. One thread.
//
// A folder that begins empty, or from a damaged file, is refilling until it has merged from both peers. Each
// page of a merge carries its sender's note. So of two that are refilling at once, the first to finish has
// heard the other say so. It raises the alarm, no later than in the write which ends its refilling.
//
// A new cluster's folders are all refilling, and have lost nothing. Each empty folder draws a number, and a
// replica that finds three such notes them as the founders. A founder's refilling does not count.
//
// Note [Eras]
// A folder that was put back to an older copy of itself looks sound. So each note has an era, which rises a
// few times after every change. A replica goes at most one past the lower of its peers', and only while it is
// merged. So sound folders are never far apart, and one that is far behind another counts as refilling.
//
// The third replica may have left before the copies were made. So a node that loses a replica asks for the
// last outcome that the store had acknowledged to it. If that is certainly absent, it has been lost.
//
// The alarm is a number in each replica's note. It only grows, and each takes the highest that it hears of.
//
//               two are refilling at once
//     even ---------------------------------> odd: results may be lost
//          <---------------------------------
//               the operator accepts the loss
#pragma once

#include <array>

#include "store/records/ledger.h"
#include "store/records/peers.h"
#include "store/rpc/rpc.h"

namespace lazuli::store {

// An odd number, past the one that would accept an earlier loss.
inline uint64_t next_alarm(uint64_t number) { return (number + 1) | 1; }

class LossAlarm {
 public:
  LossAlarm(Rpc& rpc, const Peers& peers, Ledger& ledger);

  [[nodiscard]] bool is_raised() const { return ledger_.note().loss_alarm() % 2 == 1; }

  // For each page of a merge that was asked for in this life.
  void hear(size_t replica, const DiskNote& note);
  // After each pull, while the replica holds all that both peers do.
  void on_merged();
  void raise();
  // A peer's number.
  void advance_to(uint64_t number);
  // Ends the alarm here, and at the peers that are up. Throws StoreError (kUnavailable).
  Task<> accept();

 private:
  struct Heard {
    uint64_t life = 0;  // This replica's.
    DiskNote note;
  };

  void judge();
  [[nodiscard]] uint64_t highest_era() const;
  Task<> enter(Future<Disk::Result> written);
  Task<> exchange();
  void log_change();
  [[nodiscard]] Request news() const;

  Rpc& rpc_;
  const Peers& peers_;
  Ledger& ledger_;
  std::array<Heard, kReplicas> heard_;
  uint64_t raised_life_ = 0;
  bool is_logged_ = false;
  Hash dated_digest_;  // Of the records, when it last asked for further eras.
  bool is_entering_ = false;
};

}  // namespace lazuli::store
