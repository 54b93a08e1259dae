// How many nodes a run invites. A worker costs a few milliseconds of processor time to start and end, so a
// run gets more of them as it uses time itself. Starting them is then a small part of any job's cost,
// whatever the cluster's size.
#pragma once

#include <cstddef>

namespace lazuli::policy {

struct Waves {
  // `invited`, doubled as often as the run has paid for.
  [[nodiscard]] size_t next(size_t invited, double used_seconds) const {
    while (2 * static_cast<double>(invited) * seconds_for_each_node <= used_seconds) invited *= 2;
    return invited;
  }

  size_t first_nodes = 16;
  double seconds_for_each_node = 0.025;
};

}  // namespace lazuli::policy
