// Keeps a second copy of the root's records (sched/root_keeper.h), and brings them to the root of a later
// run. Protocol logic, on one thread.
//
// The records are a log, and every copy is, as a rule, a prefix of the longest. So a copy is described by its
// length, and only what is beyond that is sent. Where the rule fails, a few records are missed.
//
//     root                         another node
//          <------- length -------   as it joins a restart, if it has any; or when it is asked
//          --- wanted(from) ----->   to the longest, before main starts
//          <------- records ------
//          -------- records ----->   to one partner, from then on: the longest, or one half way round
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "node/job_tree.h"
#include "node/kept_shelf.h"

namespace lazuli::node {

class RootWorkExchange {
 public:
  using Send = std::function<void(const net::Peer& to, const wire::RootWork& message)>;

  RootWorkExchange(std::shared_ptr<KeptFile> file, const JobTree& tree, bool is_restart, Send send);
  RootWorkExchange(const RootWorkExchange&) = delete;
  RootWorkExchange& operator=(const RootWorkExchange&) = delete;
  ~RootWorkExchange();

  sched::KeptWork& work() { return file_->work(); }
  // Throws Error on malformed records.
  void on_message(const net::Peer& from, const wire::RootWork& message);
  void on_peer_lost(const net::Peer& peer);
  // Returns when to call it again.
  Time step(Time now);
  // When the root will seem to have all that there is. `lost` is how long the earlier runs took.
  [[nodiscard]] Time settles_at(Duration lost) const;

 private:
  void tell_length();
  void send_records(const net::Peer& to, uint64_t from);
  void ask_longest();
  void tell_partner();

  std::shared_ptr<KeptFile> file_;
  const JobTree& tree_;
  Send send_;
  bool owes_length_;
  std::map<net::Peer, uint64_t> lengths_;  // Of the other nodes' copies.
  std::optional<net::Peer> source_;        // Whose answer is awaited.
  Time next_saving_;
};

}  // namespace lazuli::node
