// The nodes that a job does without for a while, because the loss of one has sent it back and that node was
// only paused or cut off. It would be given data again as soon as it answered, and cost the same again. For
// the root; the record goes from run to run. Not thread-safe.
//
// The time doubles whenever the same node does it again. Nodes that go together are not suspected, since
// their network or their host is the likelier cause, and a job never does without half of its nodes.
#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "net/peer.h"
#include "store/job.pb.h"

namespace lazuli::node {

class Quarantine {
 public:
  // Throws Error on a malformed record.
  Quarantine(const store::Lessons& lessons, Time start);

  // Their loss has ended the run, which had so many nodes.
  void blame(std::span<const net::Peer> lost, size_t nodes, Time now);
  // The job needs all the memory that there is.
  void lift() { suspects_.clear(); }

  // Those of the cluster's members that the run may use.
  [[nodiscard]] std::vector<net::Peer> admit(std::span<const net::Peer> members, Time now) const;
  // When that next changes.
  [[nodiscard]] Time next_release(Time now) const;
  void describe(store::Lessons& lessons, Time now) const;

 private:
  struct Suspect {
    net::Peer node;
    uint32_t strikes = 0;
    Time since;

    [[nodiscard]] Duration term() const;
  };

  std::vector<Suspect> suspects_;  // The latest is last.
};

}  // namespace lazuli::node
