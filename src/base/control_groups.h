// The control groups whose limits apply to this process: its own, and all above it. They are looked for where
// they are usually mounted, in either version.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace lazuli {

struct ControlGroup {
  std::filesystem::path folder;
  int version = 2;
};

// `controller` is "memory" or "cpu". `root` stands for "/" in tests.
std::vector<ControlGroup> control_groups(std::string_view controller, const std::filesystem::path& root);

}  // namespace lazuli
