// The methods of an instance of Control.Parallel.Table's Key, as source text: see derive.h. Their free names
// are those of Lazuli.Key.
#pragma once

#include <string>

#include "types/instances.h"

namespace lazuli::types {

// A value's flat form is its constructor's index, in as few bits as hold every index, and then its fields.
std::string derive_key(const Entity& type);

}  // namespace lazuli::types
