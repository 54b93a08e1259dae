#include "graph/hints/copies/sampler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "graph/codec/packet.h"
#include "graph/hints/entries/entry_values.h"
#include "machine/joint.h"
#include "machine/registers.h"
#include "policy/copying.h"
#include "policy/pushing.h"

namespace lazuli::graph {
namespace {

constexpr uint32_t kEnded = UINT32_MAX;

// A machine that counts safe points is simulated, and must not depend on the clock.
constexpr Duration kCountedSafePoint = 1us;

}  // namespace

Sampler::Sampler(machine::Machine& machine, const CodeTable& code, Costs& costs, TreeRecipes& trees)
    : machine_(machine), code_(code), costs_(costs), trees_(trees), watches_(machine.evaluators()) {}

Sampler::~Sampler() {
  machine_.set_sampler(nullptr);
  if (is_installed_) machine_.heap().remove_roots(this);
}

void Sampler::start() {
  install();
  if (!is_started_.exchange(true)) renew_credit();
}

void Sampler::await_sparks() {
  install();
  awaits_main_ = true;
}

void Sampler::install() {
  if (std::exchange(is_installed_, true)) return;
  machine_.set_sampler(this);
  machine_.heap().add_roots(this);
}

bool Sampler::insist() { return own().is_watching || std::exchange(own().is_insisted, true); }

void Sampler::renew_credit() {
  for (Watch& watch : watches_) watch.has_new_credit = true;
}

Time Sampler::clock() const {
  return machine_.counts_safe_points() ? Time{machine_.safe_points_passed() * kCountedSafePoint} : now();
}

bool Sampler::begin_run(machine::TaskId task, const uint64_t* hp) {
  Watch& watch = own();
  watch.run_began = clock();
  if (watch.has_new_credit.load(std::memory_order_relaxed) && watch.has_new_credit.exchange(false))
    watch.credit = policy::kFullCredit;
  if (watch.has_new_round.load(std::memory_order_relaxed) && watch.has_new_round.exchange(false)) {
    watch.credit = policy::kFullCredit;
    watch.offers_recipes = true;
    watch.recipes_taken.clear();
  }
  if (awaits_main_ && !main_) main_ = task;
  if (task == main_) {
    sparks_before_main_ = machine_.sparks().created();
    if (until_round_.load(std::memory_order_relaxed) <= Duration{}) machine_.set_yields_at_spark(true);
  }
  const Header header = watch.unfinished && !watch.unfinished->thunk.is_evaluated()
                            ? watch.unfinished->thunk.header()
                            : Header{};
  if (!header.is_blackhole()) watch.unfinished.reset();
  const bool goes_on = watch.unfinished && header.task() == task && watch.credit > -policy::kFullCredit;
  watch.is_watching = std::exchange(watch.is_insisted, false) || goes_on || watch.credit > Duration{};
  if (!watch.is_watching) return false;

  watch.events = 0;
  watch.sparks = nullptr;
  watch.makers.assign({{0, 0}, {0, 1}});
  watch.frames.assign({{}, goes_on ? *watch.unfinished : Frame{}});
  // One whose task is set aside does not keep others from being followed.
  if (goes_on || (watch.unfinished && ++watch.unfinished->runs_missed > policy::kMostRunsMissed))
    watch.unfinished.reset();
  watch.frames.back().maker = 1;
  watch.frames.back().first_object = hp;
  if (goes_on) watch.frames.back().began = watch.worked - watch.frames.back().began;
  if (const Value recipe = watch.unfinished_recipe; goes_on && !recipe.is_immediate())
    watch.frames.back().recipe = note_recipe(watch, recipe, recipe.header());
  watch.stretches.assign(1, {hp, 1});
  watch.last_event = watch.run_began;
  return true;
}

void Sampler::after_run(machine::TaskId task, bool has_yielded) {
  Watch& watch = own();
  const Duration took = clock() - watch.run_began;
  if (main_) follow_main(task, took);
  if (!is_started_.load(std::memory_order_relaxed)) return;
  watch.credit = std::min(watch.credit + took / policy::kWorkPerCredit, policy::kFullCredit);
  watch.since_look = has_yielded ? watch.since_look + took : Duration{};
  if (watch.since_look >= policy::kOnlookInterval) onlooker_(task, std::exchange(watch.since_look, {}));
}

// A round begins when `main` makes sparks, but no more often than credit would pay for.
void Sampler::follow_main(machine::TaskId task, Duration took) {
  const Duration left = until_round_.load(std::memory_order_relaxed);
  if (left > Duration{}) {
    if ((own().since_count += took) >= policy::kCountInterval)
      until_round_.store(left - std::exchange(own().since_count, {}), std::memory_order_relaxed);
    return;
  }
  if (task != main_ || machine_.sparks().created() == sparks_before_main_) return;
  until_round_.store(policy::kFullCredit * policy::kWorkPerCredit * std::ssize(watches_),
                     std::memory_order_relaxed);
  is_started_ = true;
  for (Watch& watch : watches_) watch.has_new_round = true;
}

void Sampler::begin_event(Watch& watch) {
  const Duration time = std::max(clock() - watch.last_event - policy::kUnseenEventCost, 1ns);
  watch.worked += time;
  Frame& frame = watch.frames.back();
  frame.cost += time;
  const uint64_t* const sparks = machine::registers(heap::this_evaluator()).sparks;
  frame.has_sparked = std::exchange(watch.sparks, sparks) != sparks || frame.has_sparked;
}

void Sampler::end_event(Watch& watch, const uint64_t* hp) {
  if (watch.stretches.back().first_object == hp) watch.stretches.pop_back();
  watch.stretches.push_back({hp, watch.frames.back().maker});
  if (++watch.events == policy::kEventsPerRun) machine_.request_yield();
  watch.last_event = clock();
}

void Sampler::on_arrival(const uint64_t* first_object, const uint64_t* hp) {
  Watch& watch = own();
  while (!watch.stretches.empty() && watch.stretches.back().first_object >= first_object)
    watch.stretches.pop_back();
  watch.stretches.push_back({first_object, 0});
  watch.stretches.push_back({hp, watch.frames.back().maker});
}

// The nearest that is still under way.
uint32_t Sampler::maker_of(Watch& watch, Value object, const uint64_t* hp) {
  const uint64_t* const address = object.object();
  if (address < watch.stretches.front().first_object || address >= hp) return 0;
  const uint32_t first =
      std::ranges::upper_bound(watch.stretches, address, {}, &Stretch::first_object)[-1].maker;
  uint32_t maker = first;
  while (watch.makers[maker].frame == kEnded) maker = watch.makers[maker].maker;
  if (maker != first) watch.makers[first].maker = maker;
  return maker;
}

// A thunk that is followed from an earlier run seems to make what those under way inside it do. So when one
// of them ends, all that has been made so far, and all that comes of it, belongs to nobody.
void Sampler::disown(Watch& watch) {
  Frame& frame = watch.frames.back();
  const Maker maker = std::exchange(watch.makers[frame.maker], {0, kEnded});
  frame.maker = watch.makers.size();
  watch.makers.push_back(maker);
}

void Sampler::on_entry(Value thunk, Header header, const uint64_t* hp) {
  Watch& watch = own();
  begin_event(watch);
  // A constant's thunk is allocated by whoever first needs it, but belongs to nobody.
  const bool is_constant = header.pointers() + header.raws() == 0;
  watch.makers.push_back(
      {is_constant ? 0 : maker_of(watch, thunk, hp), static_cast<uint32_t>(watch.frames.size())});
  watch.frames.push_back({.thunk = thunk,
                          .code = code_.of(header).number,
                          .maker = static_cast<uint32_t>(watch.makers.size() - 1),
                          .first_object = hp,
                          .began = watch.worked});
  // What has grown in this run needs no recipe of its own.
  if (watch.offers_recipes && header.kind() == Kind::Thunk &&
      (is_constant || thunk.object() < watch.stretches.front().first_object || thunk.object() >= hp))
    take_recipe(watch, header);
  end_event(watch, hp);
}

void Sampler::take_recipe(Watch& watch, Header header) {
  Frame& frame = watch.frames.back();
  if (++watch.recipes_taken[frame.code] > policy::kRecipesPerCode) return;
  frame.recipe = note_recipe(watch, frame.thunk, header);
}

size_t Sampler::note_recipe(Watch& watch, Value thunk, Header header) {
  const size_t start = watch.recipe_words.size();
  watch.recipe_words.push_back(header.bits);
  watch.recipe_words.insert(watch.recipe_words.end(), thunk.object() + 1, thunk.object() + header.words());
  return start;
}

void Sampler::offer_recipes(Watch& watch) {
  const auto make_recipe = [&](size_t start) {
    const Header header{watch.recipe_words[start]};
    const Value recipe = machine_.heap().allocate(header);
    std::copy_n(&watch.recipe_words[start + 1], header.words() - 1, recipe.object() + 1);
    return recipe;
  };
  for (const auto& [start, value] : watch.offers) trees_.offer(make_recipe(start), value);
  if (watch.unfinished && watch.unfinished->recipe != kNoRecipe)
    watch.unfinished_recipe = make_recipe(std::exchange(watch.unfinished->recipe, kNoRecipe));
  watch.offers.clear();
  watch.recipe_words.clear();
  watch.offers_recipes = watch.offers_recipes && watch.credit > Duration{};
}

void Sampler::on_update(Value thunk, Value result, const uint64_t* hp) {
  constexpr uint32_t kRunsLookedInto = 32;
  Watch& watch = own();
  begin_event(watch);
  if (watch.frames.back().thunk == thunk) {
    const uint32_t runs = watch.samples[watch.frames.back().code].runs;
    if (runs < kRunsLookedInto || runs % kRunsLookedInto == 0) note_leaves(watch, result, hp);
    const Frame& frame = watch.frames.back();
    if (frame.recipe != kNoRecipe && frame.cost <= 2 * costs_.cheap() && !frame.has_sparked &&
        !is_leaf(result) && !machine::is_joint(thunk) && maker_of(watch, result, hp) == frame.maker)
      watch.offers.emplace_back(frame.recipe, result);
    end_frame(watch, true);
  } else if (watch.frames.back().recipe != kNoRecipe) {
    disown(watch);
  }
  end_event(watch, hp);
}

void Sampler::end_frame(Watch& watch, bool has_ended) {
  const Frame frame = watch.frames.back();
  watch.frames.pop_back();
  Maker& maker = watch.makers[frame.maker];
  maker.frame = kEnded;
  Frame& payer = watch.frames[watch.makers[maker.maker].frame];
  payer.cost += frame.cost;
  payer.has_sparked = payer.has_sparked || frame.has_sparked;
  if (frame.thunk.is_immediate()) return;
  Samples& samples = watch.samples[frame.code];
  samples.has_sparked = samples.has_sparked || frame.has_sparked;
  const Duration cheap = costs_.cheap();
  if (!has_ended && frame.cost <= 2 * cheap) {
    // The costliest that no other pays for is followed, or else long ones would never be seen to end.
    if (&payer == &watch.frames.front() && (!watch.unfinished || frame.cost > watch.unfinished->cost)) {
      watch.unfinished = frame;
      watch.unfinished_recipe = {};
      watch.unfinished->began = watch.worked - frame.began;
    }
    return;
  }
  ++samples.runs;
  for (size_t limit = 0; limit < samples.over.size() && (!has_ended || frame.cost > Samples::kLimits[limit]);
       ++limit)
    ++samples.over[limit];
  samples.cost += std::min(frame.cost, cheap);
  samples.elapsed += std::min(watch.worked - frame.began, cheap);
}

// Whether a result is plain data, of which the innermost thunk has made no more than so many words. What it
// has found is probably a part already, so only a few objects of that are looked at. See Note [Parts].
bool Sampler::can_be_told(Watch& watch, Value value, const uint64_t* hp, int64_t& made_left,
                          int64_t& found_left) {
  value = follow(value);
  if (value.is_immediate()) return true;
  if (!is_data(value)) return false;
  watch.credit -= policy::kEventCost / 4;
  const auto words = static_cast<int64_t>(value.header().words());
  if (maker_of(watch, value, hp) == watch.frames.back().maker) {
    if ((made_left -= words) < 0) return false;
  } else if (words > kMostSmallWords || --found_left < 0) {
    return words <= kMostSmallWords;
  }
  return std::ranges::all_of(
      value.pointers(), [&](Value field) { return can_be_told(watch, field, hp, made_left, found_left); });
}

// Looks at the first few objects of the result, breadth-first.
void Sampler::note_leaves(Watch& watch, Value result, const uint64_t* hp) {
  constexpr size_t kMaxObjects = 64;
  constexpr size_t kMaxSiblings = 8;
  struct Seen {
    Value value;
    bool is_variable;  // Of another thunk, so it is no branch of its own.
  };
  const Frame& frame = watch.frames.back();
  Samples& samples = watch.samples[frame.code];
  absl::InlinedVector<Seen, kMaxObjects> seen;
  absl::InlinedVector<CodeNumber, kMaxSiblings> siblings;
  const auto see = [&](Value value, bool is_variable) {
    if (value.is_immediate() || seen.size() == kMaxObjects) return;
    // A large array is not made in the nursery.
    const bool is_new = value.object() >= frame.first_object && value.object() < hp;
    if ((is_new || (value.is_evaluated() && value.kind() == Kind::Array)) &&
        std::ranges::find(seen, value, &Seen::value) == seen.end())
      seen.push_back({value, is_variable});
  };
  ++samples.results;
  int64_t made_left = policy::words_worth(watch.worked - frame.began);
  if (int64_t found_left = kMaxObjects; can_be_told(watch, result, hp, made_left, found_left)) {
    ++samples.told_results;
    return;
  }
  see(result, false);
  for (size_t next = 0; next < seen.size(); ++next) {
    const auto [value, is_variable] = seen[next];
    const Header header = value.header();
    if (!value.is_evaluated() && !header.is_thunk() && !header.is_link()) continue;
    if (header.is_thunk() && maker_of(watch, value, hp) != frame.maker) continue;
    if (header.kind() == Kind::Thunk) {
      const CodeNumber code = code_.of(header).number;
      samples.leaves.insert(code);
      if (!is_variable && siblings.size() < kMaxSiblings) {
        for (const CodeNumber other : siblings) samples.siblings.emplace(other, code);
        siblings.push_back(code);
      }
    }
    const size_t before = seen.size();
    for (size_t i = 0; i < std::min(header.pointer_count(), kMaxObjects); ++i)
      see(value.pointer(i), is_variable || header.kind() == Kind::Thunk);
    if (header.kind() == Kind::Array && !is_variable && seen.size() > before + kMaxSiblings &&
        !seen.back().value.is_evaluated() && seen.back().value.kind() == Kind::Thunk)
      samples.makes_table = true;
  }
}

void Sampler::trace(heap::Collector& collector) {
  for (Watch& watch : watches_) {
    // It may pin what its thunk has read since.
    if (!watch.unfinished || ++watch.unfinished->collections > policy::kMostCollections)
      watch.unfinished_recipe = {};
    collector.trace(watch.unfinished_recipe);
  }
}

void Sampler::sweep(heap::Collector& collector) {
  for (Watch& watch : watches_) {
    if (watch.unfinished && !collector.survives(watch.unfinished->thunk)) watch.unfinished.reset();
  }
}

void Sampler::end_run() {
  Watch& watch = own();
  begin_event(watch);
  while (watch.frames.size() > 1) end_frame(watch, false);
  for (const auto& [code, samples] : watch.samples) costs_.add(code, samples);
  watch.credit -= (watch.events + 8 * watch.samples.size()) * policy::kEventCost;
  watch.samples.clear();
  offer_recipes(watch);
  watch.is_watching = false;
}

}  // namespace lazuli::graph
