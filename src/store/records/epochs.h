// Decides which history a folder belongs to, and keeps histories apart. One thread.
//
// Note [Epochs]
// After a restore, ids are given out again, so a record from before it could overwrite one from after it. A
// restore therefore begins a new epoch. Every message between replicas has a Stamp, and one from another
// epoch is refused, whatever it asks. Only `meet` and `recognise` are exempt, and they carry no record.
//
//     live    A companion file names the same epoch as the database.
//     bare    It has a database without that: a backup, or a folder of release 0.5.0 or before. It neither
//             gives nor takes, so its digest stays the same.
//     fresh   It began empty, and has been in no epoch. Two of them work together, but are never merged. So
//             they take only jobs with random ids, which overwrite nothing in the epoch that they join.
//
//                   a peer is live, and this is not one of its epoch's founders: set aside
//     bare ----------------------------------------------------------------------------> fresh
//       | a peer is live, and this is a founder;           a peer is live;                |  ^
//       | or none is live, and this is replica 0           or likewise                    |  | outdated:
//       +-----------------------------------------> live <--------------------------------+  | set aside
//                                                     +--------------------------------------+
//
// Replica 0 founds an epoch only from folders of one epoch and one backup. The epoch lists their digests, so
// a founder is known after any crash. A folder joins only a peer that has synced the epoch, and acts only on
// answers to a round of questions in which no life changed. So a founder that loses its disk leaves no
// message behind that could found a rival. The epoch is an upgrade if its folders are an earlier release's
// own. If it rests on copies it is a restore, whichever release made those.
//
// Note [Terms]
// Three whole folders that are put back look like a power cut, so they keep their epoch. To keep out the
// folders of the history that this abandons, each start of several replicas at once begins a new *term*: a
// number above all earlier ones, from the middle one of the three clocks. Each replica takes the highest term
// that it meets, and notes the highest that each peer has synced. A life is not merged until those notes are
// on the disks, or it has waited for a disk or a link that fails.
//
// A folder with a lower term than a peer has noted for it is *outdated*. It has gone back for certain, and is
// refused as another epoch is. So is one of another epoch with a lower term. It is set aside once both peers
// have answered, if the one with the highest term outdates it, and either the third agrees with that one or
// the folder's term was once that one's. So clocks alone never turn one folder against two.
//
// tests/model/epochs.pml and terms.pml check the two notes.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <random>

#include "store/records/vetting.h"

namespace lazuli::store {

// A floor for version numbers. A time that has not passed the last one must still give a new one each time.
inline uint64_t next_floor(uint64_t last, uint64_t unix_ms) {
  return unix_ms > last ? unix_ms : last + unix_ms;
}

class Epochs : public Gate {
 public:
  // `on_change` is called when a message that was refused may now be let in, and when the life has settled.
  Epochs(Rpc& rpc, const Peers& peers, Vetting& vetting, Ledger& ledger, std::mt19937_64& random,
         std::function<uint64_t()> unix_ms, std::function<void()> on_change);

  // Whether this life has its term.
  [[nodiscard]] bool is_settled() const { return start_.life == ledger_.life() && start_.is_settled; }
  // Whether a peer has shown that it is outdated, though it has not been set aside. It should not serve.
  [[nodiscard]] bool is_outdated() const { return start_.life == ledger_.life() && start_.is_outdated; }
  // For people: why the folder takes no part, or nothing.
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }
  // Asks the peers now, if it has anything to ask, and not at the next turn.
  void hurry() const { rest_.set(true); }
  // Throws StoreError (kUnavailable).
  [[nodiscard]] Meeting introduction() const;

  [[nodiscard]] std::optional<Stamp> stamp_for(const net::Address& to) const override;
  bool lets_in(const net::Address& from, const Stamp& stamp) override;

 private:
  // By replica, this one included. One that has not answered has none.
  using Round = std::array<std::optional<Meeting>, kReplicas>;

  struct Start {
    uint64_t life = 0;
    Round met;  // The last answer of each peer that agreed with this folder.
    std::optional<Time> settles_by;
    uint64_t new_term = 0;  // The one that it has begun, if any.
    bool is_settled = false;
    bool is_outdated = false;
  };

  [[nodiscard]] uint64_t stamped_epoch() const;
  Task<> meet_forever();
  Task<> meet();
  [[nodiscard]] bool has_business() const;
  void found(const Round& round);
  void join(const Round& round, size_t peer);
  void enter(Pedigree pedigree);
  void judge(const Round& round);
  void learn(const Round& round);
  void settle(Pedigree& own);
  void set_aside(std::string_view reason);
  void report(std::string_view obstacle);
  void note_down_soon();
  Task<> note_down();

  Rpc& rpc_;
  const Peers& peers_;
  Vetting& vetting_;
  Ledger& ledger_;
  std::mt19937_64& random_;
  const std::function<uint64_t()> unix_ms_;
  const std::function<void()> on_change_;

  Start start_;
  std::array<Stamp, kReplicas> stamps_;  // The last from each peer.
  uint64_t lives_seen_ = 0;              // Grows whenever the life in one of those changes.
  bool has_refused_ = false;             // Since the last round began.
  bool is_noting_ = false;
  std::string obstacle_;
  Future<bool> rest_{rpc_.executor()};
};

}  // namespace lazuli::store
