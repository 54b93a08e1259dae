// What `result --json` prints: a line for each row of a sweep, or one for any other job.
#pragma once

#include "store/client.h"

namespace lazuli::cli {

// Prints every line or none. Then it throws ExitError if any is not of a saved result.
void print_result_lines(store::Client& client, const Hash& job);

}  // namespace lazuli::cli
