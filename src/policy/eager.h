#pragma once

#include "base/switch.h"

namespace lazuli::policy {

// Copies thunks, makes them entries, and claims entries, whatever they cost. Small programs then reach those
// mechanisms. It is off because it slows any job, and repeats expensive thunks. Turn it on in tests:
// journal/testing-identities.md.
inline Switch kEager{"eager", false};

}  // namespace lazuli::policy
