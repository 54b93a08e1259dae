// Finding a Cell. A reference that has been to another node and back is a key, or leads to one: see Note
// [Cells] in machine/cells.h.
#pragma once

#include "codegen/builder.h"
#include "codegen/flat.h"

namespace lazuli::codegen {

// Goes on in a new node if the Pointer is a Cell itself.
void branch_unless_cell(Builder& out, Atom reference, Label otherwise);

// Takes any reference, and gives its Cell.
Procedure find_cell_routine();

}  // namespace lazuli::codegen
