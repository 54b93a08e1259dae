#include "graph/thunks/costs.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace lazuli::graph {
namespace {

constexpr uint32_t kLeastRuns = 8;
constexpr uint32_t kRunsPerRare = 16 * kLeastRuns;
// Older samples fade, since a code's cost may change as the job goes on.
constexpr uint32_t kRememberedRuns = 1024;

// A few long runs are let pass: the process may have been set aside, and a very long one is stopped anyway.
bool are_few(uint32_t count, uint32_t all) { return count <= all / 8; }

bool is_told(const Samples& samples) {
  return are_few(samples.results - samples.told_results, samples.results);
}

// One that soon ends with a finished value has no sparks left that matter.
bool leaves_sparks(const Samples& samples) {
  return samples.has_sparked && (samples.results == 0 || !is_told(samples));
}

}  // namespace

bool Costs::is_cheap(const Samples& samples, Part part) const {
  const size_t limit = is_told(samples) ? limit_ + 1 : part == Part::Growth ? limit_.load() : 0;
  return !leaves_sparks(samples) && samples.runs >= kLeastRuns && are_few(samples.over[limit], samples.runs);
}

// What is sent as if it were dear cannot be taken back, so that takes more evidence.
bool Costs::is_enough(const Samples& samples) const {
  return leaves_sparks(samples) || is_cheap(samples, Part::Copy) || samples.runs >= 2 * kLeastRuns ||
         samples.over[limit_ + 1] >= kLeastRuns / 2;
}

// A wait costs its two nodes messages and slices, however near they are, so the first limit is never taken.
void Costs::set_round_trip(Duration round_trip) {
  size_t limit = 1;
  while (limit + 2 < Samples::kLimits.size() && Samples::kLimits[limit] < round_trip) ++limit;
  if (limit_.exchange(limit) != limit) ++epoch_;
}

void Costs::add(CodeNumber code, const Samples& samples) {
  const std::scoped_lock lock(mutex_);
  Samples& known = codes_[code].samples;
  const uint32_t fading = 1 + known.runs / kRememberedRuns;
  for (uint32_t Samples::* count : {&Samples::runs, &Samples::results, &Samples::told_results})
    known.*count = known.*count / fading + samples.*count;
  for (size_t limit = 0; limit < known.over.size(); ++limit)
    known.over[limit] = known.over[limit] / fading + samples.over[limit];
  known.cost = known.cost / fading + samples.cost;
  known.elapsed = known.elapsed / fading + samples.elapsed;
  known.most_made_words = std::max(known.most_made_words, samples.most_made_words);
  known.has_sparked = known.has_sparked || samples.has_sparked;
  known.siblings.insert(samples.siblings.begin(), samples.siblings.end());
  for (const CodeNumber leaf : samples.leaves) {
    if (!known.leaves.insert(leaf).second) continue;
    ++family_epoch_;
    if (codes_[code].is_repeated) mark_repeated(code);
  }
  ++epoch_;
}

void Costs::note_spark(CodeNumber code) {
  if (!std::exchange(codes_[code].is_spark, true)) ++epoch_;
}

bool Costs::vouch(CodeNumber code) {
  if (codes_[code].is_vouched) return false;
  const std::scoped_lock lock(mutex_);
  codes_[code].is_vouched = has_repeated_ = true;
  mark_repeated(code);
  ++epoch_;
  return true;
}

std::vector<CodeNumber> Costs::leaves(CodeNumber code) {
  const std::scoped_lock lock(mutex_);
  return {codes_[code].samples.leaves.begin(), codes_[code].samples.leaves.end()};
}

std::vector<CodeNumber> Costs::family(CodeNumber code) {
  const std::scoped_lock lock(mutex_);
  return descendants(code);
}

void Costs::mark_repeated(CodeNumber number) {
  codes_[number].is_repeated = true;
  for (const CodeNumber member : descendants(number))
    codes_[member].is_repeated = codes_[member].is_grown = true;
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
  const Samples& own = code.samples;
  const Verdict before = code.verdict;
  Verdict& verdict = code.verdict = {.growth = growth_of(number),
                                     .is_judged = code.is_repeated || is_enough(own),
                                     .is_family_judged = true,
                                     .is_cheap = true,
                                     .is_told = is_told(own),
                                     .is_spark = code.is_spark,
                                     .cost = own.cost / std::max<uint32_t>(own.runs, 1),
                                     .elapsed = own.runs > 0 ? own.elapsed / own.runs : cheap(),
                                     .most_made_words = own.most_made_words};
  code.is_pooled = code.is_vouched && verdict.is_told && !code.is_grown;
  const auto include = [&](const Code& member, Part part) {
    // Until this node knows better, it takes the word of the one that sent a copy.
    if (member.is_repeated && (!is_enough(member.samples) || member.samples.runs == 0)) return;
    verdict.is_family_judged = verdict.is_family_judged && is_enough(member.samples);
    verdict.is_cheap = verdict.is_cheap && is_cheap(member.samples, part);
  };
  uint32_t tree_runs = 0;
  for (const CodeNumber member : descendants(number))
    tree_runs += growth_of(member) == Growth::Tree ? codes_[member].samples.runs : 0;
  for (const CodeNumber member : descendants(number)) {
    // What a tree's readers hardly ever need would never be judged. If it is dear after all, it overruns.
    const Samples& samples = codes_[member].samples;
    const bool is_rare = tree_runs >= kRunsPerRare && !is_enough(samples) && samples.over[limit_] == 0;
    if (!is_rare) include(codes_[member], Part::Growth);
    verdict.is_cheap = verdict.is_cheap && !codes_[member].is_spark;
  }
  verdict.grows_tree =
      tree_runs > 0 && verdict.growth != Growth::Stream && !code.is_spark && !own.has_sparked;
  verdict.is_tree_judged = verdict.is_family_judged;
  verdict.grows_cheap_tree = verdict.grows_tree && verdict.is_cheap;
  include(code, verdict.growth == Growth::Tree ? Part::Growth : Part::Copy);
  if (verdict.is_cheap != before.is_cheap || verdict.is_family_judged != before.is_family_judged) {
    spdlog::trace(
        "code {} is {}: {} runs of {} ns, {} over the limits, {} of {} told, growth {}, leaves {}{}", number,
        verdict.is_cheap ? "cheap" : "not cheap", own.runs, verdict.elapsed.count(), own.over,
        own.told_results, own.results, static_cast<int>(verdict.growth), own.leaves,
        own.has_sparked ? ", sparks" : "");
  }
}

}  // namespace lazuli::graph
