// Gets one node's kept work to where it will be needed, in one run of a job. Protocol logic, on one thread.
//
// While nothing fails, a node writes its new records to its own disk and sends them to one partner, half way
// round the roster, and so on another machine if there is one. When the root reports a loss, or the run is a
// restart, all that any node has is passed along the job's tree, so that a look-up takes no message.
//
//            a node is absent, or a restart
//     calm ---------------------------------> flooding
//       ^----------- a few seconds --------------'
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "node/job_tree.h"
#include "node/kept_shelf.h"

namespace lazuli::node {

// When new records go to the disk and to the partner.
Time first_saving(const JobTree& tree);
Time next_saving(const JobTree& tree, Time now);
std::optional<net::Peer> partner_in(const JobTree& tree);

class KeptExchange {
 public:
  using Send = std::function<void(const net::Peer& to, std::string_view records)>;

  KeptExchange(std::shared_ptr<KeptFile> file, const JobTree& tree, bool is_restart, Send send);
  KeptExchange(const KeptExchange&) = delete;
  KeptExchange& operator=(const KeptExchange&) = delete;
  ~KeptExchange();

  sched::KeptWork& work() { return file_->work(); }
  // Throws Error on malformed records.
  void on_records(std::string_view records, Time now);
  void on_peer_lost(const net::Peer& peer) { flooded_bytes_.erase(peer); }
  // Returns when to call it again.
  Time step(Time now);
  // When a flood will seem to have brought all that there is, unless more comes.
  [[nodiscard]] Time settles_at() const;

 private:
  void tell_partner();
  void flood();

  std::shared_ptr<KeptFile> file_;
  const JobTree& tree_;
  Send send_;
  std::map<net::Peer, size_t> flooded_bytes_;
  uint64_t roster_version_ = 0;
  bool is_restart_;
  Time floods_until_;
  Time next_flood_;
  Time next_saving_;
  Time last_arrival_;
};

}  // namespace lazuli::node
