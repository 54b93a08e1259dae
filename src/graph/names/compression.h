// Compresses what goes on a link that is slower than that is. Safe on any thread.
#pragma once

#include <string>
#include <string_view>

#include "net/transport.h"

namespace lazuli::graph {

bool is_worth_compressing(const net::LinkEstimate& link);

// Gives a byte that says whether it did, and then the bytes. It does not if that saves little.
std::string compress(std::string_view bytes, bool tries);
// What it returns may lie in `buffer`. Throws Error.
std::string_view expand(std::string_view bytes, std::string& buffer);

}  // namespace lazuli::graph
