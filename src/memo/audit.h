#pragma once

#include "base/error.h"
#include "base/switch.h"

namespace lazuli::memo {

// Evaluates a sample of the entries that are found all the same, and ends the run if one differs. It is off
// because it repeats work, expensive entries too. Turn it on in tests, or to look into a doubtful answer:
// journal/testing-identities.md.
inline Switch kAudit{"audit", false};

[[noreturn]] inline void fail_audit() {
  job_check_failed("an entry has the value that its key gives", __FILE__, __LINE__);
}

}  // namespace lazuli::memo
