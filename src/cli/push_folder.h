// Pushes a folder, and finds each of its modules that cannot be pushed.
#pragma once

#include "cli/sources.h"
#include "store/client.h"

namespace lazuli::cli {

enum class Unsupported : uint8_t { kRefuse, kSkip };

// Gives the versions of the modules that compile, and tells of those that it skips. A refusal has the first
// error of each module.
std::vector<store::ModuleVersion> push_folder(store::Client& client, PushedFiles files,
                                              const std::string& user, Unsupported unsupported);

}  // namespace lazuli::cli
