// Which processors this process may use, and how many nodes of how many threads suit them. Thread-safe once
// made.
#pragma once

#include <cstddef>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

namespace lazuli {

struct NodePlan {
  size_t threads = 1;
  std::optional<size_t> region;  // The NUMA region that it keeps to.

  bool operator==(const NodePlan&) const = default;
};

class Processors {
 public:
  Processors();
  // For tests: `allowed` stands for the process's affinity, and `root` for "/".
  Processors(const std::vector<size_t>& allowed, const std::filesystem::path& root);

  // Given its affinity, and the quotas of its control groups.
  [[nodiscard]] size_t usable() const { return usable_; }
  // 0 is for a number that was not given. A number of nodes alone means nodes of one thread. Otherwise there
  // is by default a node for each region, with a thread for each core, up to `most_threads`.
  [[nodiscard]] std::vector<NodePlan> plan(size_t nodes, size_t threads, size_t most_threads) const;
  // Keeps the calling thread, and those that it starts, to a region, if they may use it.
  void keep_to(size_t region) const;

 private:
  size_t usable_;
  std::map<size_t, std::vector<size_t>> regions_;  // The allowed cores of those that have any.
};

}  // namespace lazuli
