// How much of a file system jobs may spill to. Thread-safe.
#pragma once

#include <sys/vfs.h>

#include <cstddef>
#include <filesystem>
#include <optional>

namespace lazuli {

// What is left for others, such as a replica.
size_t reserved_bytes(const struct statfs& system);
// What is free beyond that. Nothing if the file system does not say.
std::optional<size_t> spare_bytes(const std::filesystem::path& folder);

}  // namespace lazuli
