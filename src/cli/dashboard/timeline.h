// Draws a job's timeline.
#pragma once

#include <string_view>

#include "cli/dashboard/html.h"

namespace lazuli::cli {

// `trace` is what `lazuli trace` prints. Throws if it is not.
void add_timeline(Html& page, std::string_view trace);

}  // namespace lazuli::cli
