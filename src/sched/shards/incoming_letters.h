// The letters that have come to one node. To file one takes far longer than to receive it, so the loop only
// queues them, and any evaluator files them. A sender's window opens again once they are filed.
//
// Note [Inquiries]
// Silence does not show that mail is lost: on a large cluster some sender is always slow. So a target that
// has waited in vain has its node *inquire* of all the senders. Each answers behind the letters that it still
// has for that node. Mail is missing only once every sender has answered or is lost, and all that came before
// is filed.
//
//     the target's node --Inquire--> a sender --Letter, ..., Letter, NoMore--> the target's node
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "sched/shards/shard_messages.h"

namespace lazuli::sched {

class IncomingLetters {
 public:
  explicit IncomingLetters(ShardLinks& links) : links_(links) {}

  // These three are for any evaluator.
  [[nodiscard]] size_t unfiled() const { return unfiled_; }
  // Passes on the oldest, if there is one.
  void file(absl::FunctionRef<void(const net::Peer& from, std::string_view letter)> use);
  // Whether any has been filed since acknowledge().
  [[nodiscard]] bool has_news() const { return has_news_; }

  // The rest is the loop's.

  void add(const net::Peer& from, std::string message);
  // For a message in the stream of letters that needs no filing.
  void note(const net::Peer& from, size_t bytes);
  void acknowledge();

  // Gives the number of an inquiry about the exchange that began no earlier than `since`.
  uint64_t inquire(uint64_t exchange, std::span<const net::Peer> senders, Time since, Time now);
  void on_no_more(const net::Peer& from, uint64_t inquiry);
  [[nodiscard]] bool is_answered(uint64_t inquiry);
  void on_closed(uint64_t exchange);
  void on_peer_lost(const net::Peer& peer);
  [[nodiscard]] uint64_t inquiries() const { return last_inquiry_; }

 private:
  struct Letter {
    net::Peer from;
    std::string message;
    uint64_t number = 0;
  };
  struct Inquiry {
    uint64_t exchange = 0;
    Time began;
    std::set<net::Peer> silent;  // Each is watched.
    uint64_t letters = 0;        // How many had come by the last answer.
  };

  void hear(Inquiry& inquiry, const net::Peer& from);

  ShardLinks& links_;
  std::atomic<size_t> unfiled_ = 0;
  std::atomic<bool> has_news_ = false;

  std::mutex mutex_;
  std::deque<Letter> queue_;
  std::set<uint64_t> being_filed_;
  std::map<net::Peer, size_t> unacknowledged_bytes_;
  std::set<net::Peer> owed_;  // Those of them that have enough for a message.

  // The loop's.
  uint64_t letters_ = 0;
  std::map<uint64_t, Inquiry> inquiries_;
  uint64_t last_inquiry_ = 0;
};

}  // namespace lazuli::sched
