// Explains to its user why a finished job's speedup was poor. The time that threads stood idle is blamed on
// the functions that the others were running meanwhile.
#pragma once

#include <string>
#include <vector>

#include "code/executable.h"
#include "node/node.pb.h"

namespace lazuli::node {

// Empty if the threads were well used.
std::vector<std::string> explain_speedup(const wire::Tally& total, const store::Stats& root, size_t nodes,
                                         const code::Executable& executable);

}  // namespace lazuli::node
