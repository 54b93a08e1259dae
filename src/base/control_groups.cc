#include "base/control_groups.h"

#include <fmt/format.h>

#include <fstream>
#include <string>

namespace lazuli {

std::vector<ControlGroup> control_groups(std::string_view controller, const std::filesystem::path& root) {
  std::vector<ControlGroup> groups;
  std::ifstream lines(root / "proc/self/cgroup");
  std::string number;
  std::string controllers;
  std::string own;
  while (std::getline(lines, number, ':') && std::getline(lines, controllers, ':') &&
         std::getline(lines, own)) {
    const bool is_unified = controllers.empty();
    const bool is_listed =
        fmt::format(",{},", controllers).find(fmt::format(",{},", controller)) != std::string::npos;
    if (!is_unified && !is_listed) continue;
    const std::filesystem::path mount = root / "sys/fs/cgroup" / (is_unified ? "" : controller);
    for (std::filesystem::path group = own;; group = group.parent_path()) {
      groups.push_back({mount / group.relative_path(), is_unified ? 2 : 1});
      if (!group.has_relative_path()) break;
    }
  }
  return groups;
}

}  // namespace lazuli
