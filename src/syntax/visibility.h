// Imports and exports, by chapter 5 of the Haskell 2010 Report.
#pragma once

#include "syntax/module.h"

namespace lazuli::syntax {

// Adds to a module's scope what it imports. The imported modules have their exports.
void add_imports(Module& module);

// For an importer that comes before it: exports those of its own entities that need no inference.
void add_early_exports(Module& module);

// Fills a module's exports from its complete scope.
void add_exports(Module& module);

}  // namespace lazuli::syntax
