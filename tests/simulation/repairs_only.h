// While one exists, no job chooses to go back for the loss of a node, so that a test reaches the repairs.
#pragma once

#include "policy/losses.h"

namespace lazuli::simulation {

class RepairsOnly {
 public:
  RepairsOnly() { policy::kGoingBack.set(Switch::Setting::kOff); }
  RepairsOnly(const RepairsOnly&) = delete;
  RepairsOnly& operator=(const RepairsOnly&) = delete;
  ~RepairsOnly() { policy::kGoingBack.set(Switch::Setting::kDefault); }
};

}  // namespace lazuli::simulation
