// Tells whether other programs have left a run short of a machine's memory. A node cannot tell by itself,
// since the run's own parts on the machine's other nodes may be what fills it. So each node adds its part to
// the run's tally, and the root compares. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

#include "node/node.pb.h"

namespace lazuli::node {

// One run's, on one node.
class MachineUse {
 public:
  struct Shortage {
    size_t lacking_bytes = 0;  // As in FreeMemory.
    size_t room_bytes = 0;     // What that leaves the run on this node.
  };

  void note(size_t used_bytes, Shortage shortage);
  // The worker has heard of its room, so no shortage that was noted before binds it any longer.
  void on_room_known() { present_ = {}; }
  // The run has paid for the last shortage, as by losing a task, and may fail for it much later.
  void on_ran_short();
  void count(uint64_t machine, wire::Tally& tally) const;

 private:
  size_t peak_bytes_ = 0;
  Shortage present_;
  Shortage suffered_;
};

void add_to(wire::Machine& total, const wire::Machine& part);
// The room on a node whose machine lacked more than the run can have taken of it, or 0 if there was none.
size_t room_beside_other_programs(const wire::Tally& tally);

}  // namespace lazuli::node
