// SHA-256 of several strings, as if they were joined. It takes no lock and allocates nothing, so evaluators
// may call it for every lookup, and so may a forked child.
#pragma once

#include <initializer_list>
#include <string_view>

#include "base/hash.h"

namespace lazuli {

Hash sha256(std::initializer_list<std::string_view> parts);

}  // namespace lazuli
