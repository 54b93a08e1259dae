#include "node/profile.h"

#include <algorithm>
#include <vector>

namespace lazuli::node {

void name_profile(wire::Tally& tally, const code::Executable& executable) {
  constexpr int kMostFunctions = 40;
  using Entry = std::pair<std::string, double>;
  const std::map<std::string, double> sums = by_function(tally.profile(), executable);
  std::vector<Entry> entries(sums.begin(), sums.end());
  std::ranges::stable_sort(entries, std::greater{}, &Entry::second);
  store::Profile& profile = *tally.mutable_stats()->mutable_profile();
  for (const auto& [name, time] : entries) {
    if (name.empty() || profile.functions_size() == kMostFunctions) {
      profile.set_other_seconds(profile.other_seconds() + time);
      continue;
    }
    store::Profile::Function& function = *profile.add_functions();
    function.set_name(name);
    function.set_seconds(time);
  }
}

}  // namespace lazuli::node
