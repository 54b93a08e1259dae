// How nodes and replicas tell that the kernel has killed something for want of memory.
#pragma once

#include "store/job.pb.h"

namespace lazuli::store {

// Whether a process of the first count's control group may have been killed between the two. The group may
// have been made anew meanwhile, and then only the machine's count can tell.
inline bool have_grown(const MemoryKills& before, const MemoryKills& after) {
  if (before.boot() != after.boot()) return false;
  return before.group() != 0 && before.group() == after.group() ? after.in_group() > before.in_group()
                                                                : after.on_machine() > before.on_machine();
}

}  // namespace lazuli::store
