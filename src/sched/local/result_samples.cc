#include "sched/local/result_samples.h"

#include <algorithm>
#include <vector>

namespace lazuli::sched {
namespace {

constexpr size_t kTopObjects = 32;
constexpr size_t kLargeWords = 4096;

}  // namespace

void ResultSamples::sample(Value result) {
  ++counts_.sampled;
  std::vector<Value> found{result};
  size_t words = 0;
  bool is_lazy = false;
  for (size_t i = 0, objects = 0; i < found.size() && words < kLargeWords; ++i) {
    const Value value = follow(found[i]);
    if (value.is_immediate()) continue;
    const Header header = value.header();
    is_lazy = is_lazy || (header.is_thunk() && ++objects <= kTopObjects);
    if (!value.is_evaluated() || header.kind() == Kind::Function) continue;
    ++objects;
    words += header.words();
    if (words < kLargeWords) std::ranges::copy(value.pointers(), std::back_inserter(found));
  }
  if (is_lazy) ++counts_.lazy;
  if (words >= kLargeWords) ++counts_.large;
}

void ResultSamples::add_to(Counts& total) const {
  total.sampled += counts_.sampled;
  total.lazy += counts_.lazy;
  total.large += counts_.large;
}

}  // namespace lazuli::sched
