// A failure that may end by itself, such as that of a name server. Whoever waits for a job waits through it.
#pragma once

#include "base/error.h"

namespace lazuli {

struct PassingError : Error {
  using Error::Error;
};

}  // namespace lazuli
