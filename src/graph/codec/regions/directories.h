// Tells whether a value is a directory: a short array, list or map, whose elements may each be for another
// reader. A region keeps the spine of one in its root's piece, and each element is a column. Thread-safe
// under heap access.
#pragma once

#include <cstddef>

#include "code/object.h"

namespace lazuli::graph {

// It looks at a few thousand objects at most.
bool is_directory(Value value);
// The size from which it would be one, if its elements made up most of that. SIZE_MAX if it cannot be.
size_t least_directory_bytes(Value value);
// Whether a field of an object on a directory's spine leads on along it.
bool is_spine(Header parent, size_t field, Header child);

}  // namespace lazuli::graph
