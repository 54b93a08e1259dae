#pragma once

#include "base/time.h"

namespace lazuli::heap {

// For how long the calling thread has slept on any Signal. It wanted no processor meanwhile.
Duration time_asleep();

}  // namespace lazuli::heap
