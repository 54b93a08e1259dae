// Users' shares of the cores, by name. Whoever is not listed has 1.
#pragma once

#include <map>
#include <string>

namespace lazuli::store {

using Weights = std::map<std::string, double>;

}  // namespace lazuli::store
