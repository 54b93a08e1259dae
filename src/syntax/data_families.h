// Note [Data families]
// A data family is a data type with no constructors, whose parameters are all nominal. Each instance is a
// data type or newtype of its own, with the variables of its head as parameters. No program can name that
// type: its constructors give the head. No two heads may overlap, which is checked as for equations: see Note
// [Families].
#pragma once

#include "syntax/module.h"

namespace lazuli::syntax {

// Tells each family of the module's instances, whose constructors and fields then go with it in lists of
// exports.
void join_data_families(const Module& module);

}  // namespace lazuli::syntax
