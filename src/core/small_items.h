#pragma once

#include "core/long_work.h"

namespace lazuli::core {

// Whether a list is made of ranges alone, and each item is a number or takes no loop to make. So a bounded
// number of its items take little memory, and making it again needs no other list to be kept.
bool has_small_items(const Expr* list, LongWork& work);

}  // namespace lazuli::core
