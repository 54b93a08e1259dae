// Refuses a push whose imports would mean other modules than they do in its package. One thread, straight
// after catching up.
#pragma once

#include <string>

#include "store/services/compiler.h"
#include "store/services/module_records.h"

namespace lazuli::store {

// `program` has the push's sources, and then the pushed modules that those lead to. Throws StoreError.
void check_imports_of_push(ModuleRecords& records, const Compiler& compiler, const std::string& user,
                           const Push& push, const Program& program);

}  // namespace lazuli::store
