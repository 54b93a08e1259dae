#include "graph/hints/copies/costs.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "policy/copying.h"
#include "policy/eager.h"

namespace lazuli::graph {
namespace {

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
  if (policy::kEager) return !leaves_sparks(samples) && samples.runs > 0;
  const size_t limit = is_told(samples)                              ? limit_ + 1
                       : part == Part::Growth || samples.makes_table ? limit_.load()
                                                                     : 0;
  return !leaves_sparks(samples) && samples.runs >= policy::kLeastRuns &&
         are_few(samples.over[limit], samples.runs);
}

// What is sent as if it were dear cannot be taken back, so that takes more evidence.
bool Costs::is_enough(const Samples& samples) const {
  return leaves_sparks(samples) || is_cheap(samples, Part::Copy) || samples.runs >= 2 * policy::kLeastRuns ||
         samples.over[limit_ + 1] >= policy::kLeastRuns / 2;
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
  const uint32_t fading = 1 + known.runs / policy::kRememberedRuns;
  for (uint32_t Samples::* count : {&Samples::runs, &Samples::results, &Samples::told_results})
    known.*count = known.*count / fading + samples.*count;
  for (size_t limit = 0; limit < known.over.size(); ++limit)
    known.over[limit] = known.over[limit] / fading + samples.over[limit];
  known.cost = known.cost / fading + samples.cost;
  known.elapsed = known.elapsed / fading + samples.elapsed;
  known.has_sparked = known.has_sparked || samples.has_sparked;
  known.makes_table = known.makes_table || samples.makes_table;
  for (const auto& pair : samples.siblings) family_epoch_ += known.siblings.insert(pair).second ? 1 : 0;
  for (const CodeNumber leaf : samples.leaves) {
    if (!known.leaves.insert(leaf).second) continue;
    ++family_epoch_;
    if (codes_[code].is_repeated) mark_grown(leaf);
  }
  ++epoch_;
}

void Costs::note_spark(CodeNumber code) {
  if (!std::exchange(codes_[code].is_spark, true)) ++epoch_;
}

bool Costs::vouch(CodeNumber code) {
  if (codes_[code].is_vouched) return false;
  const std::scoped_lock lock(mutex_);
  codes_[code].is_vouched = codes_[code].is_repeated = has_repeated_ = true;
  for (const CodeNumber leaf : codes_[code].samples.leaves) mark_grown(leaf);
  ++epoch_;
  return true;
}

std::vector<CodeNumber> Costs::family(CodeNumber code) {
  const std::scoped_lock lock(mutex_);
  return family_of(code).members;
}

// All that a grown code leaves is marked already.
void Costs::mark_grown(CodeNumber number) {
  for (std::vector<CodeNumber> pending{number}; !pending.empty();) {
    Code& code = codes_[pending.back()];
    pending.pop_back();
    if (std::exchange(code.is_grown, true)) continue;
    code.is_repeated = true;
    pending.insert(pending.end(), code.samples.leaves.begin(), code.samples.leaves.end());
  }
}

// Codes that lead to each other have one family, which is found once for them all.
Costs::Family& Costs::family_of(CodeNumber number) {
  if (codes_[number].family_epoch == family_epoch_) return *codes_[number].family;
  const auto family = std::make_shared<Family>(descendants(number));
  std::vector<CodeNumber> sharers{number};
  if (std::ranges::binary_search(family->members, number)) {
    const std::vector<bool> leads_back = ancestors(number, family->members);
    const auto both_lead_back = [&](auto pair) { return leads_back[pair.first] && leads_back[pair.second]; };
    family->growth = Growth::Stream;
    for (const CodeNumber member : family->members) {
      if (leads_back[member]) sharers.push_back(member);
      if (std::ranges::any_of(codes_[member].samples.siblings, both_lead_back)) family->growth = Growth::Tree;
    }
  }
  for (const CodeNumber sharer : sharers) {
    codes_[sharer].family = family;
    codes_[sharer].family_epoch = family_epoch_;
  }
  return *family;
}

std::vector<CodeNumber> Costs::descendants(CodeNumber number) const {
  std::vector<CodeNumber> found;
  if (codes_[number].samples.leaves.empty()) return found;
  std::vector<bool> is_found(codes_.size());
  const auto take = [&](CodeNumber code) {
    if (is_found[code]) return false;
    is_found[code] = true;
    found.push_back(code);
    return true;
  };
  for (std::vector<CodeNumber> pending{number}; !pending.empty();) {
    const Code& code = codes_[pending.back()];
    pending.pop_back();
    if (code.family_epoch == family_epoch_) {
      std::ranges::for_each(code.family->members, take);
    } else {
      std::ranges::copy_if(code.samples.leaves, std::back_inserter(pending), take);
    }
  }
  std::ranges::sort(found);
  return found;
}

std::vector<bool> Costs::ancestors(CodeNumber number, std::span<const CodeNumber> among) const {
  std::vector<std::vector<CodeNumber>> parents(codes_.size());
  for (const CodeNumber parent : among) {
    for (const CodeNumber leaf : codes_[parent].samples.leaves) parents[leaf].push_back(parent);
  }
  std::vector<bool> is_found(codes_.size());
  for (std::vector<CodeNumber> pending = parents[number]; !pending.empty();) {
    const CodeNumber code = pending.back();
    pending.pop_back();
    if (is_found[code]) continue;
    is_found[code] = true;
    pending.insert(pending.end(), parents[code].begin(), parents[code].end());
  }
  return is_found;
}

void Costs::include(Judgement& judgement, const Code& member, Part part) const {
  // Until this node knows better, it takes the word of the one that sent a copy.
  if (member.is_repeated && (!is_enough(member.samples) || member.samples.runs == 0)) return;
  judgement.is_judged = judgement.is_judged && is_enough(member.samples);
  judgement.is_cheap = judgement.is_cheap && is_cheap(member.samples, part);
}

void Costs::judge_members(Family& family) {
  if (std::exchange(family.epoch, epoch_) == epoch_) return;
  family.judgement = {};
  uint32_t tree_runs = 0;
  for (const CodeNumber member : family.members) {
    const Samples& samples = codes_[member].samples;
    if (family_of(member).growth == Growth::Tree || samples.makes_table) tree_runs += samples.runs;
  }
  family.has_tree = tree_runs > 0;
  for (const CodeNumber member : family.members) {
    // What a tree's readers hardly ever need would never be judged. If it is dear after all, it overruns.
    const Samples& samples = codes_[member].samples;
    const bool is_rare =
        tree_runs >= policy::kRunsPerRare && !is_enough(samples) && samples.over[limit_] == 0;
    if (!is_rare) include(family.judgement, codes_[member], Part::Growth);
    family.judgement.is_cheap = family.judgement.is_cheap && !codes_[member].is_spark;
  }
}

void Costs::judge(CodeNumber number) {
  const std::scoped_lock lock(mutex_);
  Code& code = codes_[number];
  code.epoch = epoch_;
  const Samples& own = code.samples;
  const Verdict before = code.verdict;
  Family& family = family_of(number);
  judge_members(family);
  Verdict& verdict = code.verdict = {.growth = family.growth,
                                     .is_judged = code.is_repeated || is_enough(own),
                                     .is_told = is_told(own),
                                     .is_spark = code.is_spark,
                                     .cost = own.cost / std::max<uint32_t>(own.runs, 1),
                                     .elapsed = own.runs > 0 ? own.elapsed / own.runs : cheap()};
  verdict.grows_tree =
      family.has_tree && verdict.growth != Growth::Stream && !code.is_spark && !own.has_sparked;
  Judgement judgement = family.judgement;
  verdict.is_tree_judged = judgement.is_judged;
  verdict.grows_cheap_tree = verdict.grows_tree && judgement.is_cheap;
  include(judgement, code, verdict.growth == Growth::Tree ? Part::Growth : Part::Copy);
  verdict.is_family_judged = judgement.is_judged;
  verdict.is_cheap = judgement.is_cheap;
  if (verdict.is_cheap != before.is_cheap || verdict.is_family_judged != before.is_family_judged) {
    spdlog::trace(
        "code {} is {}: {} runs of {} ns, {} over the limits, {} of {} told, growth {}, leaves {}{}", number,
        verdict.is_cheap ? "cheap" : "not cheap", own.runs, verdict.elapsed.count(), own.over,
        own.told_results, own.results, static_cast<int>(verdict.growth), own.leaves,
        own.has_sparked ? ", sparks" : "");
  }
}

}  // namespace lazuli::graph
