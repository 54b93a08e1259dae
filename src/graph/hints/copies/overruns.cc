#include "graph/hints/copies/overruns.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "machine/joint.h"
#include "machine/stored_data.h"
#include "policy/copying.h"

namespace lazuli::graph {
namespace {

using State = machine::Task::State;

bool is_under_way(Value thunk) { return !thunk.is_evaluated() && thunk.header().is_blackhole(); }

// Whether it is still being evaluated, in a frame of its own.
bool can_overrun(Value thunk) { return is_under_way(thunk) && !machine::is_joint(thunk); }

bool is_waiting(const machine::Task& task) {
  return task.state == State::Blocked || task.state == State::Attempting;
}

bool can_give_up(const machine::Task& task) {
  return (is_waiting(task) || task.state == State::Yielded) && !task.operation;
}

}  // namespace

Overruns::Overruns(Tables& tables, Costs& costs, Sampler& sampler, ThunkCopies& thunks)
    : tables_(tables),
      costs_(costs),
      sampler_(sampler),
      thunks_(thunks),
      patience_(tables.options.code.size()) {
  for (const Header header : tables.options.code) {
    if (header.is_thunk()) starts_.emplace_back(header.low(), tables.code.of(header).number);
  }
  std::ranges::sort(starts_);
  sampler_.set_onlooker(std::bind_front(&Overruns::look, this));
  tables_.heap.add_roots(this);
}

Overruns::~Overruns() { tables_.heap.remove_roots(this); }

std::optional<CodeNumber> Overruns::code_at(uint32_t return_address) const {
  const auto after = std::ranges::upper_bound(starts_, std::pair(return_address, CodeNumber{0}));
  return after == starts_.begin() ? std::nullopt : std::optional(after[-1].second);
}

Duration Overruns::allowed_blame(CodeNumber code) const {
  return std::max(policy::kAllowedBlame, costs_.is_repeated(code) ? Duration{} : patience_[code]);
}

void Overruns::look(machine::TaskId task, Duration worked) {
  if (!costs_.has_repeated()) return;
  const std::scoped_lock lock(mutex_);
  count_duplicates();
  int strangers = 0;
  tables_.machine.task(task).stack.for_each_thunk(
      machine::Stack::kInnerFrames, [&](Value thunk, uint32_t return_address) {
        const std::optional<CodeNumber> code = code_at(return_address);
        if (!code || !can_overrun(thunk)) return true;
        const bool is_repeated = costs_.is_repeated(*code);
        if (!is_repeated && ++strangers > policy::kMostStrangers) return true;
        const auto found = std::ranges::find(suspects_, thunk, &Suspect::thunk);
        const bool is_new = found == suspects_.end();
        Suspect& suspect = is_new ? suspects_.emplace_back(thunk, *code, 0ns, allowed_blame(*code)) : *found;
        if (is_repeated && suspect.stage == Stage::kOpen) {
          if (!costs_.is_pooled(*code)) blamed_ += worked;
        }
        if (!is_new) suspect.blame += std::min(worked, policy::kMostBlame);
        if (suspect.blame >= suspect.due) is_due_ = true;
        return !is_repeated;
      });
}

uint64_t Overruns::count_duplicates() {
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    if (is_under_way(suspect.thunk)) return false;
    duplicates_ += suspect.stage == Stage::kDuplicate ? 1 : 0;
    return true;
  });
  return duplicates_;
}

void Overruns::step() {
  if (!is_due_.exchange(false)) return;
  const heap::Heap::Exclusive exclusive(tables_.heap);
  for (Suspect& suspect : suspects_) {
    suspect.due = std::max(suspect.due, allowed_blame(suspect.code));
    if (suspect.blame >= suspect.due && can_stop(suspect.thunk)) examine(suspect);
  }
}

int64_t Overruns::spare_objects() {
  const Time now = tables_.host.now();
  saved_since_ = std::max(saved_since_, now - policy::kMostSaved);
  const size_t limit_bytes = tables_.heap.limit_bytes();
  const size_t free_bytes = limit_bytes - std::min(limit_bytes, tables_.heap.statistics().live_bytes);
  return std::clamp<int64_t>((now - saved_since_) / policy::kBlamePerObject, 0,
                             static_cast<int64_t>(free_bytes / policy::kFreeBytesPerObject));
}

void Overruns::examine(Suspect& suspect) {
  const Origin origin = origin_of(suspect.thunk, suspect.code);
  if (origin != Origin::kUnknown) {
    suspect.stage = Stage::kCleared;
    suspect.due = Duration::max();
    if (origin == Origin::kCopy) stop(suspect.thunk, nullptr);
    return;
  }
  const int64_t budget = suspect.blame / policy::kBlamePerObject;
  const int64_t spare = spare_objects();
  const GrownNames names(tables_, thunks_, suspect.thunk, budget + spare);
  saved_since_ += std::clamp<int64_t>(names.objects_met() - budget, 0, spare) * policy::kBlamePerObject;
  bool has_stopped = false;
  if (has_path(suspect.thunk, suspect.code, names)) {
    has_stopped = stop(suspect.thunk, &names);
  } else if (names.is_whole()) {
    const Dependents dependents = find_dependents(suspect.thunk, names, budget);
    for (const Value thunk : dependents.named) has_stopped = stop(thunk, &names) || has_stopped;
    if (dependents.may_be_awaited || (suspect.stage <= Stage::kNameless && !has_stopped)) {
      suspect.stage = Stage::kNameless;
    } else {
      suspect.stage = suspect.stage <= Stage::kNameless ? Stage::kCutOff : Stage::kDuplicate;
      // An overdue attempt goes on if any task was waiting for it, as those that are set aside were.
      tables_.host.rest_if_overdue(suspect.thunk.header().task());
    }
  }
  spdlog::debug("{}: a thunk has overrun for {} us, and {}", tables_.options.self.address.str(),
                suspect.blame / 1us, has_stopped ? "is stopped" : "has no known home");
  // One that was stopped goes on only if another wait for it has come.
  suspect.due = suspect.blame + (has_stopped ? policy::kAllowedBlame : suspect.blame);
  patience_[suspect.code] = has_stopped ? Duration{} : suspect.due;
}

// What has an address and is no copy is the one that others ask for. But this node may have given its own
// address to a thunk that has grown from a copy. For stored data, a home would only answer with its recipe.
Overruns::Origin Overruns::origin_of(Value thunk, CodeNumber code) const {
  if (tables_.machine.stored_data().recipe_of(thunk)) return Origin::kShared;
  const Directory& directory = tables_.directory;
  const Entry entry = directory.find(thunk);
  if (entry == kNoEntry) return Origin::kUnknown;
  if (directory.has(entry, Flag::Settled)) return Origin::kShared;
  if (thunks_.has(thunk)) return Origin::kCopy;
  return directory.address(entry).origin == kSelf && costs_.is_repeated(code) ? Origin::kUnknown
                                                                              : Origin::kShared;
}

bool Overruns::has_path(Value thunk, CodeNumber code, const GrownNames& names) const {
  return names.name_of(thunk) && (costs_.is_repeated(code) || !names.is_below_own_data(thunk));
}

Overruns::Dependents Overruns::find_dependents(Value thunk, const GrownNames& names,
                                               size_t most_frames) const {
  const machine::Machine& machine = tables_.machine;
  absl::flat_hash_map<uint64_t, std::vector<machine::TaskId>> waiters;
  absl::flat_hash_map<machine::TaskId, machine::TaskId> attempters;
  const machine::TaskId owner = thunk.header().task();
  for (machine::TaskId id = 0; id < machine.task_ids(); ++id) {
    if (id != owner && machine.task(id).state == State::Blocked)
      waiters[machine.awaited(id).value_or(Value{}).bits].push_back(id);
    if (const std::optional<machine::TaskId> attempt = tables_.host.attempt_of(id)) attempters[*attempt] = id;
  }
  Dependents dependents;
  bool is_outside = false;  // Of the thunk itself.
  for (std::vector<machine::TaskId> tasks{owner}; !tasks.empty();) {
    const machine::TaskId task = tasks.back();
    tasks.pop_back();
    const auto passes = [&](Value outer, uint32_t return_address) {
      is_outside = is_outside || outer == thunk;
      const std::optional<CodeNumber> code = code_at(return_address);
      if (!is_outside || !code || !is_under_way(outer)) return true;
      const Entry entry = tables_.directory.find(outer);
      if (machine::is_joint(outer) || (entry != kNoEntry && tables_.directory.address(entry).origin == kSelf))
        dependents.may_be_awaited = true;
      const Origin origin = can_overrun(outer) ? origin_of(outer, *code) : Origin::kUnknown;
      if (origin == Origin::kShared) return false;
      if (origin == Origin::kCopy || (can_overrun(outer) && has_path(outer, *code, names))) {
        dependents.named.push_back(outer);
        return false;
      }
      if (const auto found = waiters.extract(outer.bits))
        tasks.insert(tasks.end(), found.mapped().begin(), found.mapped().end());
      return true;
    };
    bool has_passed_all = true;
    machine.task(task).stack.for_each_thunk(most_frames, [&](Value outer, uint32_t return_address) {
      return has_passed_all = passes(outer, return_address);
    });
    if (const auto attempter = attempters.extract(task); attempter && has_passed_all)
      tasks.push_back(attempter.mapped());
  }
  return dependents;
}

bool Overruns::can_stop(Value thunk) const {
  return can_overrun(thunk) && can_give_up(tables_.machine.task(thunk.header().task()));
}

std::optional<Value> Overruns::set_aside(Value thunk) {
  machine::Machine& machine = tables_.machine;
  const machine::TaskId task = thunk.header().task();
  const bool was_waiting = is_waiting(machine.task(task));
  const std::optional<machine::Machine::Detached> begun = machine.detach(task, thunk);
  if (!begun) return std::nullopt;
  machine.set_weak(begun->task, true);
  tables_.host.park(begun->task);
  if (was_waiting) tables_.host.end_wait(task);
  ++tables_.counters.abandoned_copies;
  return begun->blackhole;
}

Placeholder& Overruns::ask_for(Value thunk, Value begun, PeerId holder, Value route) {
  Routes& routes = tables_.routes;
  Placeholder& record = tables_.placeholders.make({.source = holder, .role = Placeholder::Role::Overrun},
                                                  routes.either(routes.from_recipe(begun), route));
  tables_.machine.resolve(thunk, record.remote);
  return record;
}

bool Overruns::stop(Value thunk, const GrownNames* names) {
  const Entry entry = tables_.directory.find(thunk);
  const std::optional<Value> begun = set_aside(thunk);
  if (!begun) return false;
  const std::optional<ThunkCopies::Copy> copy = entry != kNoEntry ? thunks_.take(thunk) : std::nullopt;
  const std::optional<GrownNames::Name> name = copy ? GrownNames::Name{*copy} : names->name_of(thunk);
  LAZULI_CHECK_JOB(name.has_value());
  const PeerId holder = name->copy.holder;
  Routes& routes = tables_.routes;
  Value route = routes.through_peer(holder, name->copy.address, {});
  for (const Run& run : name->path | std::views::reverse) route = routes.extend(route, run);
  Placeholder& record = ask_for(thunk, *begun, holder, route);
  if (name->path.empty()) tables_.placeholders.set_hold(record, holder, name->copy.address);
  if (entry != kNoEntry) tables_.directory.bind(tables_.directory.address(entry), record.remote);
  const auto suspect = std::ranges::find(suspects_, thunk, &Suspect::thunk);
  if (suspect != suspects_.end()) suspect->stage = Stage::kCleared;
  return true;
}

void Overruns::sweep(heap::Collector& collector) {
  std::erase_if(suspects_, [&](Suspect& suspect) {
    const bool survives = collector.survives(suspect.thunk);
    if (!is_under_way(suspect.thunk)) {
      duplicates_ += suspect.stage == Stage::kDuplicate ? 1 : 0;
      return true;
    }
    // There may be any number of tasks that wait, and each look goes through all the suspects.
    return !survives || (!costs_.is_repeated(suspect.code) && suspect.stage <= Stage::kNameless &&
                         suspect.blame < allowed_blame(suspect.code) / 2 &&
                         tables_.machine.task(suspect.thunk.header().task()).state == State::Blocked);
  });
}

}  // namespace lazuli::graph
