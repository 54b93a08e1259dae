#include "base/processors.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <fstream>
#include <string>

#include "base/control_groups.h"
#include "base/descriptor.h"
#include "base/error.h"

namespace lazuli {
namespace {

namespace fs = std::filesystem;

// One cpu_set_t holds 1,024 processors, and the kernel refuses a set that is smaller than its own.
using CoreSet = std::array<cpu_set_t, 64>;

std::vector<size_t> affinity() {
  CoreSet set{};
  if (sched_getaffinity(0, sizeof set, set.data()) != 0)
    throw Error("cannot tell which processors may be used: {}", system_reason());
  std::vector<size_t> cores;
  const size_t count = CPU_COUNT_S(sizeof set, set.data());
  for (size_t core = 0; cores.size() < count; ++core) {
    if (CPU_ISSET_S(core, sizeof set, set.data())) cores.push_back(core);
  }
  return cores;
}

size_t quota_of(const ControlGroup& group) {
  int64_t quota = 0;
  int64_t period = 0;
  if (group.version == 2) {
    std::ifstream(group.folder / "cpu.max") >> quota >> period;
  } else {
    std::ifstream(group.folder / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group.folder / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? (quota + period - 1) / period : SIZE_MAX;
}

}  // namespace

Processors::Processors() : Processors(affinity(), "/") {}

Processors::Processors(const std::vector<size_t>& allowed, const fs::path& root) : usable_(allowed.size()) {
  for (const ControlGroup& group : control_groups("cpu", root)) usable_ = std::min(usable_, quota_of(group));
  std::error_code no_regions;
  for (const fs::directory_entry& entry :
       fs::directory_iterator(root / "sys/devices/system/node", no_regions)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with("node")) continue;
    for (const size_t core : allowed) {
      if (exists(entry.path() / fmt::format("cpu{}", core)))
        regions_[std::stoul(name.substr(4))].push_back(core);
    }
  }
}

std::vector<NodePlan> Processors::plan(size_t nodes, size_t threads, size_t most_threads) const {
  if (nodes > 0) return {nodes, {.threads = std::max<size_t>(threads, 1)}};
  // Under a quota, as few regions as will do.
  std::vector<NodePlan> plans;
  for (const auto& [region, cores] : regions_) plans.push_back({cores.size(), region});
  std::ranges::sort(plans, {}, [](const NodePlan& plan) { return std::pair(~plan.threads, plan.region); });
  size_t left = usable_;
  for (NodePlan& plan : plans) left -= plan.threads = std::min(plan.threads, left);
  std::erase_if(plans, [](const NodePlan& plan) { return plan.threads == 0; });
  const auto is_too_small = [&](const NodePlan& plan) { return plan.threads < threads; };
  if (plans.size() <= 1 || std::ranges::any_of(plans, is_too_small)) plans = {{.threads = usable_}};
  for (NodePlan& plan : plans) plan.threads = threads > 0 ? threads : std::min(plan.threads, most_threads);
  return plans;
}

void Processors::keep_to(size_t region) const {
  const auto found = regions_.find(region);
  if (found == regions_.end()) return;
  CoreSet set{};
  for (const size_t core : found->second) CPU_SET_S(core, sizeof set, set.data());
  sched_setaffinity(0, sizeof set, set.data());
}

}  // namespace lazuli
