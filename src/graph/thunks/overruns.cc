#include "graph/thunks/overruns.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "graph/repair/paths.h"
#include "machine/joint.h"

namespace lazuli::graph {
namespace {

constexpr int kCheapTimesPerOverrun = 4;
// For one look, since the process may have been set aside.
constexpr Duration kMostBlame = 1ms;
// A search visits an object for so much blame, which takes about a tenth as long.
constexpr Duration kBlamePerObject = 400ns;
// Each costs a search, so blame passes through no more in one task.
constexpr int kMostNameless = 4;

// Whether it is still being evaluated, in a frame of its own.
bool can_overrun(Value thunk) {
  const Header header = thunk.is_evaluated() ? Header{} : thunk.header();
  return header.is_blackhole() && !machine::is_joint(header);
}

}  // namespace

Overruns::Overruns(Tables& tables) : tables_(tables) {
  for (const Header header : tables.options.code) {
    if (header.is_thunk()) starts_.emplace_back(header.low(), tables.code.of(header).number);
  }
  std::ranges::sort(starts_);
  tables_.sampler.set_onlooker(std::bind_front(&Overruns::look, this));
  tables_.heap.add_roots(this);
}

Overruns::~Overruns() { tables_.heap.remove_roots(this); }

std::optional<CodeNumber> Overruns::repeated_code(uint32_t return_address) const {
  const auto after = std::ranges::upper_bound(starts_, std::pair(return_address, CodeNumber{0}));
  if (after == starts_.begin() || !tables_.costs.is_repeated(after[-1].second)) return std::nullopt;
  return after[-1].second;
}

void Overruns::look(machine::TaskId task, Duration worked) {
  if (!tables_.costs.has_repeated()) return;
  tables_.machine.task(task).stack.for_each_thunk(
      machine::Stack::kInnerFrames, [&](Value thunk, uint32_t return_address) {
        const std::optional<CodeNumber> code = repeated_code(return_address);
        if (!code || !can_overrun(thunk)) return true;
        const std::scoped_lock lock(mutex_);
        std::erase_if(suspects_, [](const Suspect& suspect) { return !can_overrun(suspect.thunk); });
        const size_t known = suspects_.size();
        Suspect& suspect = suspect_of(thunk);
        if (suspect.due != Duration::max() && !suspect.is_nameless) {
          if (!tables_.costs.is_pooled(*code)) blamed_ += worked;
          tables_.host.on_cheap_work(task, worked);
        }
        if (suspects_.size() == known) suspect.blame += std::min(worked, kMostBlame);
        if (suspect.blame >= suspect.due) is_due_ = true;
        return false;
      });
}

Overruns::Suspect& Overruns::suspect_of(Value thunk) {
  const auto found = std::ranges::find(suspects_, thunk, &Suspect::thunk);
  if (found != suspects_.end()) return *found;
  return suspects_.emplace_back(
      Suspect{.thunk = thunk, .due = kCheapTimesPerOverrun * tables_.costs.cheap()});
}

void Overruns::step() {
  if (!is_due_.exchange(false)) return;
  const heap::Heap::Exclusive exclusive(tables_.heap);
  // More may be added meanwhile.
  for (size_t index = 0, count = suspects_.size(); index < count; ++index) {
    Suspect& suspect = suspects_[index];
    if (suspect.blame < suspect.due || !can_overrun(suspect.thunk)) continue;
    if (!suspect.is_nameless) try_to_stop(suspect);
    if (!suspect.is_nameless) continue;
    suspect.due = suspect.blame + kCheapTimesPerOverrun * tables_.costs.cheap();
    pass_on_blame(suspect.thunk, suspect.blame);
  }
}

void Overruns::pass_on_blame(Value thunk, Duration blame) {
  const machine::Machine& machine = tables_.machine;
  std::vector<machine::TaskId> tasks{thunk.header().task()};
  for (machine::TaskId id = 0; id < machine.task_ids(); ++id) {
    if (machine.task(id).state == machine::Task::State::Blocked && machine.awaited(id) == thunk)
      tasks.push_back(id);
  }
  for (const machine::TaskId task : tasks) blame_innermost(task, blame);
}

void Overruns::blame_innermost(machine::TaskId task, Duration blame) {
  Suspect* found = nullptr;
  int nameless = 0;
  tables_.machine.task(task).stack.for_each_thunk(machine::Stack::kInnerFrames,
                                                  [&](Value thunk, uint32_t return_address) {
                                                    if (!repeated_code(return_address) || !can_overrun(thunk))
                                                      return true;
                                                    Suspect& suspect = suspect_of(thunk);
                                                    if (!suspect.is_nameless) found = &suspect;
                                                    return suspect.is_nameless && ++nameless < kMostNameless;
                                                  });
  if (found == nullptr) return;
  found->blame = std::max(found->blame, blame);
  if (found->blame >= found->due) try_to_stop(*found);
}

std::optional<Value> Overruns::set_aside(Value thunk) {
  machine::Machine& machine = tables_.machine;
  const machine::TaskId task = thunk.header().task();
  // Only the host can end a wait.
  if (machine.task(task).state == machine::Task::State::Blocked) return tables_.host.abandon(thunk, {});
  const std::optional<machine::Machine::Detached> detached = machine.detach(task, thunk);
  if (!detached) return std::nullopt;
  machine.set_weak(detached->task, true);
  tables_.host.park(detached->task);
  return detached->blackhole;
}

void Overruns::try_to_stop(Suspect& suspect) {
  machine::Machine& machine = tables_.machine;
  const Value thunk = suspect.thunk;
  const machine::TaskId task = thunk.header().task();
  const bool is_blocked = machine.task(task).state == machine::Task::State::Blocked;
  if ((!is_blocked && machine.task(task).state != machine::Task::State::Yielded) ||
      machine.task(task).operation)
    return;

  // What has an address and is no copy is the one that others ask for.
  const Entry entry = tables_.directory.find(thunk);
  const bool is_named = entry != kNoEntry && tables_.directory.address(entry).origin != kSelf;
  const bool is_settled = entry != kNoEntry && tables_.directory.has(entry, Flag::Settled);
  suspect.due = Duration::max();
  std::optional<Name> name;
  if (is_settled) return;
  const std::optional<ThunkCopies::Copy> copy = entry != kNoEntry ? tables_.thunks.take(thunk) : std::nullopt;
  if (copy) {
    name = {*copy};
  } else if (!is_named) {
    name = search(suspect);
    suspect.is_nameless = !name && suspect.due == Duration::max();
  }
  spdlog::debug("{}: a thunk has overrun for {} us, and {}", tables_.options.self.address.str(),
                suspect.blame / 1us, name ? "is stopped" : "has no known home");
  if (!name) return;
  const PeerId holder = name->copy.holder;
  const std::optional<Value> begun = set_aside(thunk);
  if (!begun) {
    if (copy) tables_.thunks.keep_grown(*copy, /*is_new=*/true);
    if (is_blocked) suspect.due = suspect.blame + suspect.blame / 2;
    return;
  }

  Routes& routes = tables_.routes;
  Value route = routes.through_peer(holder, name->copy.address, {});
  for (const Run& run : name->path | std::views::reverse) route = routes.extend(route, run);
  Placeholder& record = tables_.placeholders.make({.source = holder, .role = Placeholder::Role::Overrun},
                                                  routes.either(routes.from_recipe(*begun), route));
  if (name->path.empty()) tables_.placeholders.set_hold(record, holder, name->copy.address);
  machine.resolve(thunk, record.remote);
  if (entry != kNoEntry) tables_.directory.bind(tables_.directory.address(entry), record.remote);
  ++tables_.counters.abandoned_copies;
}

// Breadth-first, from all the copies that have grown.
std::optional<Overruns::Name> Overruns::search(Suspect& suspect) {
  struct Visit {
    Value object;
    uint32_t parent;  // Itself, for a copy.
    uint64_t step;
  };
  std::vector<Visit> visits;
  std::vector<const ThunkCopies::Copy*> copies;
  absl::flat_hash_set<uint64_t> seen;
  int64_t budget = suspect.blame / kBlamePerObject;
  const auto is_new_structure = [&](Value value) {
    return value.is_evaluated() && !value.is_immediate() && value.header().pointer_count() > 0 &&
           seen.insert(value.bits).second;
  };
  tables_.thunks.for_each([&](const ThunkCopies::Copy& copy) {
    if (std::ssize(copies) > budget || !is_new_structure(follow(copy.value))) return;
    visits.push_back({follow(copy.value), static_cast<uint32_t>(copies.size()), 0});
    copies.push_back(&copy);
  });
  for (uint32_t next = 0; next < visits.size(); ++next) {
    const std::span<Value> fields = visits[next].object.pointers();
    if ((budget -= 1 + std::ssize(fields) / 16) < 0) {
      suspect.due = 2 * suspect.blame;
      break;
    }
    for (uint32_t field = 0; field < fields.size(); ++field) {
      const Value value = follow(fields[field]);
      const uint64_t step = step_from(visits[next].object.header(), field, tables_.code);
      if (is_new_structure(value)) visits.push_back({value, next, step});
      if (value != suspect.thunk) continue;
      Path path{{step, 1}};
      for (; visits[next].parent != next; next = visits[next].parent) {
        if (visits[next].step != path.back().field) path.push_back({visits[next].step, 0});
        ++path.back().count;
      }
      return Name{*copies[next], std::move(path)};
    }
  }
  return std::nullopt;
}

void Overruns::sweep(heap::Collector& collector) {
  std::erase_if(suspects_, [&](Suspect& suspect) { return !collector.survives(suspect.thunk); });
}

}  // namespace lazuli::graph
