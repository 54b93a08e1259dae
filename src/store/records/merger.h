// Copies what the peers have and this replica lacks, and decides from that what it may answer. One thread.
//
// It reads summaries from each peer's log after a cursor, so a merge costs what is new and not what is
// stored. A cursor is only a hint. Whenever either of the two begins a life, and every ten minutes, their
// whole contents are compared: by digest, and if those differ, record by record.
//
// In each life (see Note [Lives] in ledger.h) a replica passes through these states:
//
//              merged from every peer that                merged from
//              can be reached, at least one               both peers
//     starting ----------------------------> serving -----------------> merged
//
//     starting: answers merges, and stores writes without acknowledging them
//     serving:  also acknowledges, answers reads and answers clients
//     merged:   also counts towards "there is no such record" and "this is the newest"
//
// A replica that is short of room leaves out what it has no room for, and reads on with a second cursor that
// it does not store. So it still hears of deletions. It goes back for the rest when it has more room.
// Meanwhile it may serve, and counts as merged but for its debts: see Note [Debts]. It still reads what it
// cannot keep about jobs, since it must know which of them run. Deletions of jobs that it never had can use
// up even its last room. It then leaves out whatever it fails to write, and tries only what frees some.
//
// Note [Catching up]
// A request that lists or looks up must first have every record that a peer has, but for bulky ones. Those
// may be gigabytes behind, so requests share a pull of their own, which passes over them. It changes no state
// above.
//
// Note [Handing over]
// A removal is a job's tombstone or a user's record. To show a job, or to admit a user, is to deny one. So
// it is with a source's mark, which a deletion denies. Such a write counts only on lives that are merged, or
// are witnesses of the job.
//
// A replica that is told to stop retires: it acknowledges nothing more. A peer that then pulls from it, while
// both are merged, is its heir. No later life of the one that left is merged until it has read from the heir,
// which ends the bequest. So meanwhile no removal counts without the heir, which can deny one by itself,
// whatever becomes of the third replica. For the same reason a removal counts on an heir and any other.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "store/records/announcements.h"
#include "store/records/debts.h"
#include "store/records/epochs.h"
#include "store/records/ledger.h"
#include "store/records/loss_alarm.h"
#include "store/records/peers.h"
#include "store/records/vetting.h"
#include "store/rpc/rpc.h"

namespace lazuli::store {

class Merger {
 public:
  static constexpr Duration kHandOverPatience = 500ms;

  // `on_left_out` is called for a job's record, lease, outcome or tombstone that a peer has stored, and there
  // is no room for.
  Merger(Rpc& rpc, const Peers& peers, Vetting& vetting, Ledger& ledger, const Epochs& epochs,
         LossAlarm& loss_alarm, Rule broken, std::function<void(const Record&)> on_left_out);

  [[nodiscard]] bool serving() const { return serving_life_ == ledger_.life(); }
  // With nothing left out, and every record checked: another replica's disk may be replaced.
  [[nodiscard]] bool merged() const { return is_whole() && epochs_.is_settled() && ledger_.is_checked(); }
  // Never merged while it has debts, but for bulky ones.
  Standing standing();
  // It is merged, and has no debts at all.
  bool has_forgotten_nothing() { return standing().merged() && !debts_.has_bulky(); }
  // For an answer about only those keys.
  Standing standing_for(const Keys& keys);
  [[nodiscard]] uint64_t copied_records() const { return copied_records_; }
  // What a majority of the disks has room for, as last heard. A peer that has not been heard since the start
  // is taken to have `unheard_bytes`.
  [[nodiscard]] uint64_t free_bytes(uint64_t unheard_bytes) const;
  // The most that a majority may have room for, once the operator has deleted what was set aside. A peer
  // that is down, or has not been heard, may have any amount.
  [[nodiscard]] uint64_t most_free_bytes() const;
  // About what a peer's clock says now, if it has been heard since the start.
  [[nodiscard]] std::optional<uint64_t> unix_ms_of(size_t peer) const;
  // Throws StoreError (kUnavailable) unless serving, and not retired.
  void require_serving() const;

  // Brings the ledger up to what a majority holds now, but for bulky records. Returns whether that is certain
  // to include every acknowledged write. Throws StoreError (kUnavailable).
  Task<bool> catch_up();
  // Likewise up to what all three hold, which includes writes that were never acknowledged. Returns whether
  // it could.
  Task<bool> catch_up_with_both();
  // Merges from the peers now, and not at the next turn.
  void hurry();

  // These two are the sides of Note [Handing over]. The second throws StoreError.
  Task<> hand_over();
  Task<> inherit(size_t replica);

  Announcements& announcements() { return announcements_; }

  Reply answer_merge(std::optional<size_t> asker, const Cursor& cursor);
  Reply answer_copy(const Keys& keys);

 private:
  // Whether the peer was merged itself, or nothing if the pull failed.
  using Pulled = std::optional<bool>;

  struct Detour {
    Cursor cursor;
    uint64_t life = 0;
    Time began;
    Room room = Room::kPlenty;  // The least that there was for a record that was left out.
    bool is_spent = false;      // Even the last room has failed a write.
  };
  // All as they were at the hand-over.
  struct Bequest {
    uint64_t life = 0;
    uint64_t pages_given = 0;
    uint64_t position = 0;
    size_t third = 0;  // The replica that stays too.
  };
  struct Source {
    // The last lives in which a pull was tried; reached the log's end; left out nothing.
    uint64_t tried_life = 0;
    uint64_t read_life = 0;
    uint64_t whole_life = 0;
    Cursor cursor;
    uint64_t cursor_life = 0;  // This replica's.
    std::optional<Detour> detour;
    LogPosition heard;  // How far `on_left_out` has been told.
    std::optional<uint64_t> free_bytes;
    uint64_t set_aside_bytes = 0;
    std::optional<Duration> unix_offset;  // As in WallClock.
    std::optional<Future<bool>> resting;
    uint64_t pages_given = 0;  // To it, unless it had retired.
    Bequest bequest;
    std::deque<uint64_t> lives;  // The latest of its own that have been heard.
  };
  struct Shortcut {
    Cursor cursor;
    uint64_t life = 0;  // This replica's.
    bool is_in_use = false;
    bool is_retired = false;                           // The peer, by its last page.
    bool is_overdue = false;                           // The pull in hand.
    std::vector<std::function<void(Pulled)>> waiting;  // At most one for each request in hand.
  };

  [[nodiscard]] bool is_merged(uint64_t Source::* life) const;
  [[nodiscard]] bool is_whole() const { return is_merged(&Source::whole_life); }
  [[nodiscard]] bool has_read_both() const {
    return is_merged(&Source::read_life) && serving() && epochs_.is_settled();
  }
  Standing standing_but_for(const std::vector<Record>& debts) const;
  bool frees_room(const std::string& key);
  Task<bool> copy_what_fits(size_t replica, const Reply& page, Room room);
  void leave_out(Source& source, const Record& summary, Room room);
  Task<> merge_page(size_t replica, const Reply& page);
  Task<> follow(size_t replica);
  Task<> pull(size_t replica, bool& is_complete);
  Task<> compare_forever(size_t replica);
  Task<> compare(size_t replica);
  Task<Reply> ask_for_page(size_t replica, const Cursor& cursor);
  Task<> copy(size_t replica, std::vector<std::string> keys, const Standing& listed_in);
  Task<std::vector<Record>> copy_some(size_t replica, std::vector<std::string>& keys,
                                      const Standing& listed_in);
  Task<Reply> ask(size_t replica, Request request);
  void note_pull(size_t replica, bool complete);

  // In merger_catch_up.cc.
  void await_pull(size_t replica, std::function<void(Pulled)> tell);
  Task<> pull_for_waiting(size_t replica);
  Task<> pull_small(size_t replica, Pulled& pulled);
  bool holds_debts(DebtsHeld& held, const Standing& peer);

  // In merger_hand_over.cc. Null unless this replica is an heir.
  [[nodiscard]] const Bequest* bequest() const;
  bool holds_every_removal(const Keys& keys);

  Rpc& rpc_;
  const Peers& peers_;
  Vetting& vetting_;
  Ledger& ledger_;
  const Epochs& epochs_;
  LossAlarm& loss_alarm_;
  const Rule broken_;
  const std::function<void(const Record&)> on_left_out_;
  Debts debts_{ledger_};
  Announcements announcements_{ledger_};
  std::array<Source, kReplicas> sources_;
  std::array<Shortcut, kReplicas> shortcuts_;
  uint64_t serving_life_ = 0;
  uint64_t announced_life_ = 0;
  uint64_t copied_records_ = 0;
  bool is_retired_ = false;
};

}  // namespace lazuli::store
