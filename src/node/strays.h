// The messages of runs that a node has not heard of yet. Not thread-safe.
//
// A run's pulse comes down its tree, so a thief's request or a sown spark can overtake it. To refuse a spark
// would end all that its sender has to do with this node, as a broken link does. So these wait a while for
// the pulse. As with EarlyMessages, the sender of one that is dropped is told, unless that was a hint.
#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/time.h"
#include "node/early_messages.h"
#include "node/envelope.h"

namespace lazuli::node {

class Strays {
 public:
  static constexpr Duration kPatience = 1s;
  static constexpr size_t kMaxRuns = 16;

  using Refuse = std::function<void(RunId run, const net::Peer& sender)>;

  explicit Strays(Refuse refuse) : refuse_(std::move(refuse)) {}

  void keep(RunId run, net::Message message, Time now);
  // In the order in which they came.
  std::vector<net::Message> take(RunId run);
  // Its run would not hear of the loss.
  void on_peer_lost(const net::Peer& peer);
  // Returns when to call it again.
  Time step(Time now);

 private:
  struct Waiting {
    Time deadline;
    EarlyMessages messages;
  };
  using Runs = std::map<RunId, Waiting>;

  void give_up(Runs::iterator run);
  Runs::iterator oldest();

  Refuse refuse_;
  Runs runs_;
};

}  // namespace lazuli::node
