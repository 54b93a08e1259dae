#include "snapshot/slicing.h"

#include <algorithm>

namespace lazuli::snapshot {
namespace {

// An array comes back with all the elements that are in its slices' bales. Larger ones are worth an entry.
constexpr size_t kMostElementWords = 64;
// A slice needs an entry too, which each of a few elements could as well have.
constexpr size_t kLeastElements = 8;

size_t tract_of(uint64_t value) { return slab_of(value) / kTractSlabs * kTractSlabs; }
// Slabs may be shorter than this takes them to be.
size_t position_of(uint64_t value) { return slab_of(value) * kGranuleWords + word_of(value); }

std::optional<size_t> home_of(Words elements) {
  std::vector<uint64_t> values;
  std::ranges::copy_if(elements, std::back_inserter(values), is_in_a_slab);
  if (values.empty()) return std::nullopt;
  std::ranges::sort(values);
  // Many may be one default.
  values.erase(std::ranges::unique(values).begin(), values.end());
  const size_t tract = tract_of(values[values.size() / 2]);
  std::erase_if(values, [&](uint64_t value) { return tract_of(value) != tract; });
  const bool is_dense =
      position_of(values.back()) - position_of(values.front()) < kMostElementWords * (values.size() - 1);
  return is_dense && values.size() >= kLeastElements ? std::optional(tract) : std::nullopt;
}

}  // namespace

std::vector<Slice> cut_into_slices(const FramePlan& frame, Words words) {
  constexpr size_t kStepElements = 64;
  std::vector<Slice> slices;
  for (size_t begin = frame.offset == 0 ? 1 : 0; begin < words.size(); begin += kStepElements) {
    const size_t count = std::min(kStepElements, words.size() - begin);
    const std::optional<size_t> tract = home_of(words.subspan(begin, count));
    if (slices.empty() || slices.back().tract != tract) slices.push_back({.begin = begin, .tract = tract});
    slices.back().end = begin + count;
  }
  return slices;
}

}  // namespace lazuli::snapshot
