// Keeps the nodes' copies of a write-once table in step: see Note [Write-once tables]. Any evaluator may call
// publish() and now(). The rest is the loop's, and needs no pause.
//
// A node that has a use for the table greets the root, which names the others in its group and sends what its
// own copy has. From then on the members of a group send their *letters* straight to each other. Each letter
// says whether its sender wants any, since a node rests while what it reads does not pay for what it is sent.
// Any letter may be lost.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "graph/host.h"
#include "graph/memo/write_once_table.h"
#include "policy/pushing.h"

namespace lazuli::graph {

class EntryExchange {
 public:
  static bool is_letter(std::string_view message) { return message.starts_with(kLetterByte); }

  EntryExchange(const Options& options, Host& host, Counters& counters, WriteOnceTable& table)
      : options_(options), host_(host), counters_(counters), table_(table) {}

  void publish(std::string_view batch);
  // As of the last push().
  [[nodiscard]] Time now() const { return now_.load(std::memory_order_relaxed); }

  // So many keys have been looked up, and the values that were found have spared this much work.
  void note_use(size_t lookups, Duration saved) {
    read_.lookups += lookups;
    read_.saved += saved;
  }

  // Whether this node has a use for entries.
  void set_use(bool has_use) { has_use_ = has_use; }
  // Whether it is sent entries, or any other node wants its own.
  [[nodiscard]] bool is_active() const;
  // Throws Error on malformed input.
  void on_letter(const net::Peer& from, std::string_view letter);
  void on_peer_lost(const net::Peer& peer);
  // Returns when to call it again, unless more is published.
  Time push(Time now);

 private:
  static constexpr char kLetterByte = '\xfe';
  // Follows that byte and whether the sender wants entries.
  enum class Subject : uint8_t { kEntries, kGreeting, kGroup };

  struct Member {
    bool wants = true;
    size_t shards_owed = 0;  // Of this node's copy, from before it joined.
  };

  void send(const net::Peer& to, Subject subject, std::string_view body = {});
  void welcome(const net::Peer& joiner);
  void weigh(Time now);

  const Options& options_;
  Host& host_;
  Counters& counters_;
  WriteOnceTable& table_;

  SpinLock lock_;  // For the outbox.
  std::string outbox_;
  std::atomic<bool> has_news_ = false;
  std::atomic<Time> now_{};

  absl::btree_map<net::Peer, Member> members_;
  std::vector<net::Peer> last_group_;  // At the root: the group that is filling.
  bool is_first_group_ = true;         // The root is a member of that one only.
  bool has_use_ = false;
  bool has_greeted_ = false;
  bool owes_shards_ = false;
  policy::ReaderAccount account_;
  policy::EntriesRead read_;  // Since the last weighing.
  Time weighed_at_{};
  Time push_at_{};
};

}  // namespace lazuli::graph
