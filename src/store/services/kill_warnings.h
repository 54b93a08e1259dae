// Finds out that the kernel has killed a node for want of memory, though the node has lost its folder. One
// thread.
//
// While its largest job is one that it would blame, a node keeps warning the replicas, with the kernel's
// count of such kills. That alone is no evidence. It becomes a crash once the node has gone, and another has
// started under the same kernel with a higher count.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/peer.h"
#include "store/job.pb.h"

namespace lazuli::store {

class KillWarnings {
 public:
  struct Warning {
    std::string name;  // The node's.
    Crash crash;
    Time heard;
  };

  void on_warning(const net::Peer& node, const std::string& name, const Crash& crash, Time now);
  // One that lives on and no longer warns has taken its warning back.
  void on_sign_of_life(const net::Peer& node, Time now);
  std::vector<Warning> take_proven(const std::map<net::Peer, NodeState>& nodes, Time now);

 private:
  std::map<net::Peer, Warning> warnings_;
};

}  // namespace lazuli::store
