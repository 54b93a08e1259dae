// Keeps the nodes' copies of a write-once table in step: see Note [Write-once tables]. Any evaluator may call
// publish() and now(). The rest is the loop's, and needs no pause.
//
// A node that has a use for the table greets the root, which names the others in its group and sends what its
// own copy has. From then on the members of a group send their *letters* straight to each other. Each letter
// says whether its sender wants any, since a node rests while what it reads does not pay for what it is sent.
// Any letter may be lost. None is longer than 1 MiB and one batch or value.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "graph/host.h"
#include "memo/write_once_table.h"
#include "policy/pushing.h"

namespace lazuli::graph {

using memo::Digest;
using memo::EntryBatch;
using memo::WriteOnceTable;

// The first byte of a letter. No other message of the graph begins with one of these.
enum class Letter : uint8_t { kClaims = 0xfc, kMemoTable, kFindings };

inline bool is_letter(std::string_view message) {
  return !message.empty() && static_cast<Letter>(message[0]) >= Letter::kClaims &&
         static_cast<Letter>(message[0]) <= Letter::kFindings;
}

class EntryExchange {
 public:
  // Each letter begins with `heading`. A table's maker sends new members what it has, as the root does.
  EntryExchange(const Options& options, Host& host, Counters& counters, WriteOnceTable& table,
                std::string heading = {}, bool is_maker = false)
      : options_(options),
        host_(host),
        counters_(counters),
        table_(table),
        heading_(std::move(heading)),
        is_source_(is_maker || options.self == options.root) {}

  // What this node's copy has been given already.
  void publish(std::string_view batch);
  // As of the last push().
  [[nodiscard]] Time now() const { return now_.load(std::memory_order_relaxed); }
  // For a claim that is made then.
  [[nodiscard]] Duration claim_life(Time time) const { return policy::claim_life(time - made_at_); }

  // So many keys have been looked up, and the values that were found have spared this much work.
  void note_use(size_t lookups, Duration saved) {
    read_.lookups += lookups;
    read_.saved += saved;
  }

  // Whether this node has a use for entries. One that has had goes on taking them, since it may have again.
  void set_use(bool has_use) {
    has_use_ = has_use;
    has_had_use_ = has_had_use_ || has_use;
  }
  [[nodiscard]] bool is_used() const { return has_had_use_ || !inbox_.empty(); }
  [[nodiscard]] bool is_used_elsewhere() const;
  // Whether it is sent entries, or any other node wants its own.
  [[nodiscard]] bool is_active() const;
  // This node has loaded those from a snapshot, and owes them to the others. See Note [Saved memo entries].
  void set_restored(WriteOnceTable::ShardSet shards) { restored_ = shards; }
  [[nodiscard]] WriteOnceTable::ShardSet shards_to_save() const;
  // These two take a letter without its heading, and throw Error on malformed input.
  void on_letter(const net::Peer& from, std::string_view letter);
  // If a node without the table answered any other, two that have no use for it could revive it in turn.
  static bool is_invitation(std::string_view letter);
  // At the root: puts a node in a group.
  void welcome(const net::Peer& joiner);
  // Before a message that lets other nodes build on this one's work: sends its entries now, or very soon.
  void hurry();
  void leave();
  void on_peer_lost(const net::Peer& peer);
  // Also files what has come, and throws Error if that is malformed. Returns when to call it again, unless
  // more is published.
  Time push(Time now);

 private:
  // A letter's heading is followed by these two.
  enum class Subject : uint8_t { kEntries, kGreeting, kGroup, kFarewell };
  enum Flags : uint8_t { kWants = 1, kHasUse = 2, kIsRestored = 4 };

  struct Member {
    uint8_t flags = kWants;
    std::optional<WriteOnceTable::Cursor> owed;  // Of this node's copy, from before it joined.
  };

  void send(const net::Peer& to, Subject subject, std::string_view body = {});
  [[nodiscard]] uint8_t flags() const;
  void file(std::string_view batch, Time now);
  void meet(const net::Peer& peer);
  Time send_news(Time now);
  void weigh(Time now);

  const Options& options_;
  Host& host_;
  Time made_at_ = host_.now();
  Counters& counters_;
  WriteOnceTable& table_;
  const std::string heading_;
  const bool is_source_;
  WriteOnceTable::ShardSet restored_;

  SpinLock lock_;  // For the outbox.
  std::string outbox_;
  std::atomic<bool> has_news_ = false;
  std::atomic<Time> now_{};

  std::vector<std::string> inbox_;  // A long letter may come in a pause, and must not prolong that.
  absl::btree_map<net::Peer, Member> members_;
  std::vector<net::Peer> last_group_;  // At the root: the group that is filling.
  bool is_first_group_ = true;         // The root is a member of that one only.
  bool has_use_ = false;
  bool has_had_use_ = false;
  uint8_t told_flags_ = 0;
  bool has_greeted_ = false;
  bool has_filed_ = false;  // Since it last sent any.
  bool owes_entries_ = false;
  policy::ReaderAccount account_;
  policy::EntriesRead read_;  // Since the last weighing.
  double delay_ = 1;
  Time weighed_at_{};
  Time push_at_{};
  Time soonest_at_{};
};

}  // namespace lazuli::graph
