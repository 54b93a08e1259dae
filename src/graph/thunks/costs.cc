#include "graph/thunks/costs.h"

#include <algorithm>

namespace lazuli::graph {
namespace {

constexpr uint32_t kLeastRuns = 8;
// Older samples fade, since a code's cost may change as the job goes on.
constexpr uint32_t kRememberedRuns = 1024;

bool is_enough(const Samples& samples) {
  return samples.runs >= kLeastRuns || samples.has_sparked ||
         samples.cost - samples.worst >= kLeastRuns * Costs::kCheapIfTold;
}

Duration mean_cost(const Samples& samples) {
  if (samples.has_sparked || samples.runs < kLeastRuns) return Duration::max();
  return (samples.cost - samples.worst) / (samples.runs - 1);
}

}  // namespace

void Samples::add_time(Duration own, Duration all) {
  own = std::min(own, Costs::kLongestSample);
  cost += own;
  worst = std::max(worst, own);
  elapsed += std::min(all, Costs::kLongestSample);
}

void Costs::add(CodeNumber code, const Samples& samples) {
  const std::scoped_lock lock(mutex_);
  Samples& known = codes_[code].samples;
  if (known.runs > kRememberedRuns) {
    const uint32_t factor = 2 * known.runs / kRememberedRuns;
    known.runs /= factor;
    known.looked_into /= factor;
    known.small_results /= factor;
    known.cost /= factor;
    known.worst /= factor;
    known.elapsed /= factor;
  }
  known.runs += samples.runs;
  known.looked_into += samples.looked_into;
  known.small_results += samples.small_results;
  known.cost += samples.cost;
  known.worst = std::max(known.worst, samples.worst);
  known.elapsed += samples.elapsed;
  known.has_sparked = known.has_sparked || samples.has_sparked;
  known.siblings.insert(samples.siblings.begin(), samples.siblings.end());
  for (const CodeNumber leaf : samples.leaves) {
    if (!known.leaves.insert(leaf).second) continue;
    ++family_epoch_;
    if (codes_[code].is_repeated) mark_repeated(leaf);
  }
  ++epoch_;
}

void Costs::note_spark(CodeNumber code) {
  if (!std::exchange(codes_[code].is_spark, true)) add(code, {.has_sparked = true});
}

bool Costs::vouch(CodeNumber code) {
  if (codes_[code].is_vouched) return false;
  const std::scoped_lock lock(mutex_);
  codes_[code].is_vouched = has_repeated_ = true;
  mark_repeated(code);
  ++epoch_;
  return true;
}

void Costs::mark_repeated(CodeNumber number) {
  codes_[number].is_repeated = true;
  for (const CodeNumber member : descendants(number)) codes_[member].is_repeated = true;
}

const std::vector<CodeNumber>& Costs::descendants(CodeNumber number) {
  Code& code = codes_[number];
  if (std::exchange(code.family_epoch, family_epoch_) == family_epoch_) return code.family;
  absl::btree_set<CodeNumber> found;
  for (std::vector<CodeNumber> pending{number}; !pending.empty();) {
    const Samples& samples = codes_[pending.back()].samples;
    pending.pop_back();
    for (const CodeNumber leaf : samples.leaves) {
      if (found.insert(leaf).second) pending.push_back(leaf);
    }
  }
  code.family.assign(found.begin(), found.end());
  return code.family;
}

Costs::Growth Costs::growth_of(CodeNumber number) {
  const auto leads_back = [&](CodeNumber from) {
    return std::ranges::binary_search(descendants(from), number);
  };
  if (!leads_back(number)) return Growth::None;
  for (const CodeNumber member : descendants(number)) {
    for (const auto& [first, second] : codes_[member].samples.siblings) {
      if (leads_back(first) && leads_back(second)) return Growth::Tree;
    }
  }
  return Growth::Stream;
}

void Costs::judge(CodeNumber number) {
  const std::scoped_lock lock(mutex_);
  Code& code = codes_[number];
  code.epoch = epoch_;
  code.verdict = {.growth = growth_of(number),
                  .is_judged = code.is_vouched || is_enough(code.samples),
                  .is_family_judged = true,
                  .is_told = 8 * code.samples.small_results >= 7 * code.samples.looked_into,
                  .dearest = {},
                  .elapsed = code.samples.runs > 0 ? code.samples.elapsed / code.samples.runs : kCheap};
  // Until this node knows better, it takes the word of the one that sent a copy.
  const auto include = [&](const Code& member) {
    if (!is_enough(member.samples) && member.is_repeated) return;
    code.verdict.is_family_judged = code.verdict.is_family_judged && is_enough(member.samples);
    code.verdict.dearest = std::max(code.verdict.dearest, mean_cost(member.samples));
  };
  include(code);
  for (const CodeNumber member : descendants(number)) include(codes_[member]);
}

}  // namespace lazuli::graph
