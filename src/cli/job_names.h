// How a command line names a job: by its id, by its --id key, or by a start of its id that no other job has.
// Any of those names a row of a sweep if a colon and the row's number follow, unless the whole is a key.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "store/client.h"

namespace lazuli::cli {

inline constexpr const char* kJobHelp = "The job's id, the start of it, or its --id key. SWEEP:N is a row";

// Throws ExitError if the name fits several jobs, or if the store cannot tell.
std::optional<Hash> find_job(store::Client& client, const std::string& name);

// Throws Error if there is no such job. A whole id costs no look-up. A deleted job keeps its names if one
// with `heirs_key` has resumed it.
void with_job(store::Client& client, const std::string& name, const std::function<void(const Hash&)>& action,
              const std::string& heirs_key = {});

// Likewise, but the job may have been deleted, since a submission that it fed may be repeated.
Hash find_source(store::Client& client, const std::string& name);

}  // namespace lazuli::cli
