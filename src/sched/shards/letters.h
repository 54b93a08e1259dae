// The pieces that one node's sources post to other nodes: one letter at a time for each, and a window on the
// bytes that it has not yet filed. They wait for as long as that node is not lost. Thread-safe, but only the
// loop may call what sends.
//
//     post --> open letter --large, old or flushed--> queue --the window has room--> sent --Taken-->
//     forgotten
//
// A node is watched only while it owes a Taken, since nothing else here waits for it. So a broken link can
// lose fewer than kTakenBytes unseen, which never closes the window. The targets find out by an inquiry.
#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "sched/shards/shard_messages.h"
#include "table/letter.h"

namespace lazuli::sched {

class Letters {
 public:
  static constexpr size_t kWindowBytes = size_t{2} << 20;
  // A receiver says what it has filed once that is so much.
  static constexpr size_t kTakenBytes = kWindowBytes / 4;
  // Only a defect lets a node that is not lost take or send nothing for so long. Mail is then given up.
  static constexpr Duration kLongestStall = 60s;

  // `limit_bytes` is the job's.
  Letters(ShardLinks& links, const net::Peer& self, size_t limit_bytes);

  void add(const net::Peer& to, const table::Piece& piece);
  // The start of a message, with room for so many more bytes.
  static std::string begin(ShardMessage kind, std::span<const table::Word> head, size_t room_bytes);
  // What follows the zeros of such a message. Throws Error.
  static std::string_view body_of(std::string_view message);
  // It goes by itself, and before all pieces: a target waits for its spare, and those may be only a guess's.
  void add_whole(const net::Peer& to, std::string message);
  // See Note [Inquiries].
  void answer(const net::Peer& to, uint64_t inquiry);
  // Nothing more is coming for now.
  void flush();
  // Whether sources should wait.
  [[nodiscard]] bool is_backed_up() const { return queued_bytes_ > backlog_bytes_; }
  // Whether they should go on. To wake them stops all evaluators, so it is not done for each letter.
  [[nodiscard]] bool has_room() const { return queued_bytes_ <= backlog_bytes_ - backlog_bytes_ / 8; }
  [[nodiscard]] size_t queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] bool has_news() const { return has_news_; }

  // The loop's.

  // Returns when to call it again, unless has_news(). `posted_at` is when a source last added anything.
  Time send(Time now, Time posted_at);
  void on_taken(const net::Peer& from, size_t bytes);
  void on_peer_lost(const net::Peer& peer);
  [[nodiscard]] uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Link {
    std::string open;
    std::deque<std::string> queue;
    size_t wholes = 0;  // They are the first in it.
    size_t untaken_bytes = 0;
    Time stalled_since = kNever;
    bool is_watched = false;
  };

  bool enqueue(Link& link, size_t place, std::string message);
  void close(Link& link);
  void drop_queue(Link& link);
  void update_watch(const net::Peer& peer, Link& link);
  [[nodiscard]] Time flush_time(Time posted_at) const;

  ShardLinks& links_;
  const net::Peer self_;
  const size_t open_bytes_;
  const size_t backlog_bytes_;
  std::mutex mutex_;
  std::map<net::Peer, Link> outgoing_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<bool> has_news_ = false;
  size_t open_letters_ = 0;

  // The loop's.
  Time opened_at_ = kNever;  // Of the oldest open letter.
  uint64_t bytes_sent_ = 0;
};

}  // namespace lazuli::sched
