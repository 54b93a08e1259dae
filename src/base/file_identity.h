// Tells a file or folder from its copies. Thread-safe.
#pragma once

#include <filesystem>
#include <string>

namespace lazuli {

// Bytes that outlast a reboot, a change of contents and a move within the file system. No copy has the same,
// except in a snapshot of the whole disk. Empty if the file is missing, or its file system gives none.
std::string identity_of(const std::filesystem::path& file);

}  // namespace lazuli
