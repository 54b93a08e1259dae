#include "node/profile.h"

#include <algorithm>
#include <vector>

namespace lazuli::node {
namespace {

template <typename Amount>
auto largest_first(const std::map<std::string, Amount>& sums, size_t most = SIZE_MAX) {
  using Entry = std::pair<std::string, Amount>;
  std::vector<Entry> entries(sums.begin(), sums.end());
  std::ranges::stable_sort(entries, std::greater{}, &Entry::second);
  entries.resize(std::min(entries.size(), most));
  return entries;
}

void name_heap(wire::Tally& tally, const code::Executable& executable) {
  constexpr size_t kMostParts = 40;
  std::map<std::string, uint64_t> sums;
  for (const auto& [name, bytes] : tally.heap()) sums[code::name_places(name, executable)] += bytes;
  for (const auto& [name, bytes] : largest_first(sums, kMostParts)) {
    store::Profile::Data& data = *tally.mutable_stats()->mutable_profile()->add_heap();
    data.set_name(name);
    data.set_size_bytes(bytes);
  }
}

}  // namespace

void name_profile(wire::Tally& tally, const code::Executable& executable) {
  constexpr int kMostFunctions = 40;
  constexpr int kMostLocals = 5;
  name_heap(tally, executable);
  std::map<std::string, double> sums;
  std::map<std::string, std::map<std::string, double>> locals;
  for (const auto& [place, time] : tally.profile()) {
    const std::string name = function_at(place, executable);
    sums[name] += time;
    if (const std::string local = local_function_at(place, executable); !local.empty())
      locals[name][local] += time;
  }
  store::Profile& profile = *tally.mutable_stats()->mutable_profile();
  for (const auto& [name, time] : largest_first(sums)) {
    if (name.empty() || profile.functions_size() == kMostFunctions) {
      profile.set_other_seconds(profile.other_seconds() + time);
      continue;
    }
    store::Profile::Function& function = *profile.add_functions();
    function.set_name(name);
    function.set_seconds(time);
    for (const auto& [local_name, local_time] : largest_first(locals[name], kMostLocals)) {
      store::Profile::Function& local = *function.add_locals();
      local.set_name(local_name);
      local.set_seconds(local_time);
    }
  }
}

}  // namespace lazuli::node
