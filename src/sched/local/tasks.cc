#include "sched/local/tasks.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <tuple>
#include <utility>

#include "machine/attempt.h"

namespace lazuli::sched {
namespace {

using machine::Outcome;

// A watch's token, from its low end: the task, what to do, and the epoch of the task's id. kSpeculative wakes
// the task, and any other urgency takes back a claim.
constexpr int kIdBits = 24;
constexpr int kActionBits = 2;
constexpr int kEvaluatorBits = 16;
// As in a wavefront, where starting further sparks finds further work.
constexpr uint32_t kFewWaiters = 3;
// Tasks that have run for longer cannot pile up during one wait.
constexpr Duration kBarelyBegun = 1ms;

uint64_t make_token(machine::TaskId id, Urgency action, uint64_t epoch) {
  return (epoch << kActionBits | static_cast<uint64_t>(action)) << kIdBits | id;
}

size_t index(Urgency urgency) { return static_cast<size_t>(urgency); }
size_t index(Band band) { return static_cast<size_t>(band); }

Grains::Key stalled_kind(const TaskRecord& task) {
  const Grains::Key kind = task.grain.value_or(Grains::Key{});
  return task.sparks_made == 0 ? kind : Stalls::any_depth(kind.code);
}

}  // namespace

const Rank TaskRecord::kAhead = Rank::awaited();  // NOLINT(cert-err58-cpp): it allocates nothing.

Tasks::Ticket::Ticket(TaskRecord& task) : task(&task) {
  const auto& steps = task.turn_rank().steps;
  const uint64_t turn = static_cast<uint64_t>(task.turn) ^ uint64_t { 1 } << 63;
  key = task.band != Band::kRanked ? turn : (steps.empty() ? 0 : steps.front());
}

bool Tasks::Ticket::operator<(const Ticket& other) const {
  if (key != other.key || task == other.task) return key < other.key;
  if (task->band == Band::kRanked && task->turn_rank().steps != other.task->turn_rank().steps)
    return task->turn_rank().is_before(other.task->turn_rank());
  return std::tie(task->turn, task->id) < std::tie(other.task->turn, other.task->id);
}

Urgency Tasks::urgency(const TaskRecord& task) {
  for (const Urgency level : {Urgency::kDemanded, Urgency::kAwaited}) {
    if (task.own_urgency == level || task.claims[index(level)] > 0) return level;
  }
  return Urgency::kSpeculative;
}

Band Tasks::band(const TaskRecord& task) {
  const Urgency level = urgency(task);
  if (level != Urgency::kDemanded && task.ran_alone >= task.long_after) return Band::kLong;
  return level == Urgency::kSpeculative ? Band::kRanked : Band::kUrgent;
}

TaskRecord* Tasks::record(machine::TaskId id) const {
  const size_t shelf = std::bit_width(id / kFirstShelf + 1) - 1;
  TaskRecord* records = shelves_[shelf].load(std::memory_order_acquire);
  return records == nullptr ? nullptr : records + (id + kFirstShelf - (kFirstShelf << shelf));
}

TaskRecord* Tasks::find(machine::TaskId id) const {
  TaskRecord* task = record(id);
  return task != nullptr && task->state.load(std::memory_order_acquire) != State::kEnded ? task : nullptr;
}

std::vector<TaskRecord*> Tasks::all() const {
  std::vector<TaskRecord*> found;
  for (size_t shelf = 0; shelf < kShelves; ++shelf) {
    TaskRecord* records = shelves_[shelf];
    for (size_t i = 0; records != nullptr && i < kFirstShelf << shelf; ++i) {
      if (records[i].state != State::kEnded) found.push_back(&records[i]);
    }
  }
  return found;
}

size_t Tasks::holders() const {
  return std::ranges::count_if(seats_, [](const Seat& seat) { return seat.held != nullptr; });
}

Duration Tasks::ran_since(const Stamp& stamp) const {
  const TaskRecord* task = find(stamp.task);
  return task != nullptr && task->serial == stamp.serial ? std::max(task->ran.load() - stamp.ran, Duration{})
                                                         : Duration{};
}

TaskRecord& Tasks::make_record(machine::TaskId id) {
  const size_t shelf = std::bit_width(id / kFirstShelf + 1) - 1;
  if (shelves_[shelf] == nullptr) shelves_[shelf] = storage_.emplace_back(kFirstShelf << shelf).data();
  return *record(id);
}

TaskRecord& Tasks::add(machine::TaskId id, Rank rank, Urgency urgency) {
  if (record(id) == nullptr) {
    const std::scoped_lock guard(lock_);
    make_record(id);
  }
  TaskRecord& task = *record(id);
  task.id = id;
  task.rank = std::move(rank);
  task.lent_rank.reset();
  task.lists.clear();
  task.grain.reset();
  task.began_at = {};
  task.is_root = task.has_blocked = task.is_ahead = false;
  task.sparks_made = task.born_old_bytes = 0;
  task.last_code = 0;
  task.ran.store({}, std::memory_order_relaxed);
  task.ran_this_turn = task.ran_alone = {};
  task.long_after = kLongAfter;
  task.serial.store(++seat().started << kEvaluatorBits | heap::this_evaluator(), std::memory_order_relaxed);
  task.own_urgency = urgency;
  task.depth.store(0, std::memory_order_relaxed);
  task.aside = Aside::kNo;
  task.may_sleep.store(false, std::memory_order_relaxed);
  return task;
}

TaskRecord& Tasks::spawn(Value goal, Rank rank, Urgency urgency) {
  TaskRecord& task = add(machine_.spawn(goal), std::move(rank), urgency);
  machine_.set_weak(task.id, true);
  return task;
}

TaskRecord& Tasks::begin(Value goal, Rank rank) {
  release();
  TaskRecord& task = spawn(goal, std::move(rank), Urgency::kSpeculative);
  task.state.store(State::kHeld, std::memory_order_release);
  seat().held.store(&task, std::memory_order_relaxed);
  return task;
}

TaskRecord& Tasks::start(Value goal, Rank rank, Urgency urgency) {
  TaskRecord& task = spawn(goal, std::move(rank), urgency);
  const std::scoped_lock guard(lock_);
  enqueue(task, /*is_fresh=*/true);
  return task;
}

TaskRecord& Tasks::start_ahead(Value goal, Rank rank) {
  TaskRecord& task = spawn(goal, std::move(rank), Urgency::kSpeculative);
  task.is_ahead = true;
  const std::scoped_lock guard(lock_);
  enqueue(task, /*is_fresh=*/true);
  return task;
}

TaskRecord& Tasks::start_root(Value goal) {
  TaskRecord& task = start(goal, {.weight = {1}}, Urgency::kDemanded);
  task.is_root = true;
  machine_.set_weak(task.id, false);
  root_ = &task;
  return task;
}

TaskRecord& Tasks::adopt(machine::TaskId id, Rank rank, bool is_root) {
  TaskRecord& task = add(id, std::move(rank), is_root ? Urgency::kDemanded : Urgency::kSpeculative);
  task.is_root = is_root;
  task.aside = Aside::kHeld;
  machine_.set_weak(id, !is_root);
  if (is_root) root_ = &task;
  const std::scoped_lock guard(lock_);
  enqueue(task, /*is_fresh=*/true);
  return task;
}

void Tasks::adopt_dormant(machine::TaskId id) {
  TaskRecord& task = add(id, Rank::awaited(), Urgency::kSpeculative);
  task.aside = Aside::kDormant;
  task.may_sleep = true;
  const std::scoped_lock guard(lock_);
  enqueue(task, /*is_fresh=*/true);
}

TaskRecord* Tasks::take(Band band) {
  const std::scoped_lock guard(lock_);
  if (ready_[index(band)].empty()) return nullptr;
  TaskRecord* task = ready_[index(band)].begin()->task;
  detach(*task);
  if (TaskRecord* last = seat().held.exchange(task)) enqueue(*last, /*is_fresh=*/false);
  task->state = State::kHeld;
  return task;
}

void Tasks::release() {
  if (held() == nullptr) return;
  const bool goes_first = should_finish_held();
  const std::scoped_lock guard(lock_);
  enqueue(*seat().held.exchange(nullptr), goes_first);
}

Tasks::Outlook Tasks::outlook() const {
  if (waiting(Band::kRanked) + waiting(Band::kLong) == 0) return {};
  const std::scoped_lock guard(lock_);
  const auto& ranked = ready_[index(Band::kRanked)];
  const auto& long_ones = ready_[index(Band::kLong)];
  Outlook outlook{.ranked = ranked.size(), .long_ones = long_ones.size()};
  if (!ranked.empty()) outlook.earliest = ranked.begin()->task->turn_rank();
  if (!long_ones.empty()) outlook.least_long_run = long_ones.begin()->task->ran_alone;
  return outlook;
}

void Tasks::set_aside(TaskRecord& task, Aside aside) {
  const std::scoped_lock guard(lock_);
  if (std::exchange(task.aside, aside) == aside || task.state == State::kBlocked) return;
  detach(task);
  enqueue(task, /*is_fresh=*/true);
}

void Tasks::end_wait(machine::TaskId id) {
  const std::scoped_lock guard(lock_);
  TaskRecord* task = find(id);
  if (task == nullptr || task->state != State::kBlocked) return;
  if (task->attempt != nullptr) return give_up(*task->attempt, machine::kAttemptOverdue);
  detach(*task);
  ++task->interruptions;
  enqueue(*task, /*is_fresh=*/true);
}

void Tasks::fail(TaskRecord& task, Value failure) {
  const std::scoped_lock guard(lock_);
  machine_.fail(task.id, failure);
  remove(task);
}

void Tasks::drop_abandoned() {
  const std::scoped_lock guard(lock_);
  for (const machine::TaskId id : machine_.take_abandoned()) {
    TaskRecord* task = find(id);
    if (task == nullptr) continue;
    if (task->grain) ++wasted_;
    remove(*task);
  }
}

void Tasks::remove(TaskRecord& task) {
  if (task.attempt != nullptr) give_up(*task.attempt, machine::kAttemptOverdue);
  if (task.attempter != nullptr) enqueue(conclude(task, machine::kAttemptOverdue), /*is_fresh=*/true);
  detach(task);
  task.state = State::kEnded;
  ++task.epoch;
  for (std::atomic<uint32_t>& claims : task.claims) claims = 0;
  if (task.is_root) root_ = nullptr;
}

void Tasks::detach(TaskRecord& task) {
  switch (task.state.load()) {
    case State::kEnded:
      return;
    case State::kHeld:
      for (Seat& seat : seats_) {
        if (seat.held == &task) seat.held = nullptr;
      }
      return;
    case State::kReady:
      ready_[index(task.band)].erase(Ticket(task));
      --counts_.ready[index(task.band)];
      if (task.turn < 0) --counts_.fresh;
      return;
    case State::kBlocked:
      --blocked_;
      if (task.blocker != nullptr) --std::exchange(task.blocker, nullptr)->waiters;
      if (task.wait == Wait::kStalled) stalls_.on_resumed(stalled_kind(task));
      task.state = State::kHeld;  // Or a cycle of waits could renew its claim.
      return pass_on_urgency(replace_claim(task, {}));
    case State::kAside:
      --counts_.aside;
      return;
  }
}

void Tasks::enqueue(TaskRecord& task, bool is_fresh) {
  const Urgency level = urgency(task);
  if (task.aside == Aside::kHeld || task.aside == Aside::kPaused ||
      (task.aside == Aside::kDormant && level == Urgency::kSpeculative) ||
      (task.aside == Aside::kParked && level != Urgency::kDemanded)) {
    task.state = State::kAside;
    ++counts_.aside;
    return;
  }
  task.state = State::kReady;
  task.band = band(task);
  task.turn = task.band == Band::kLong ? task.ran_alone.count() : ++turns_;
  task.ran_this_turn = {};
  if (is_fresh && task.band == Band::kUrgent) {
    task.turn = -task.turn;
    ++counts_.fresh;
  }
  ready_[index(task.band)].emplace(task);
  ++counts_.ready[index(task.band)];
}

void Tasks::requeue(TaskRecord& task) {
  const bool may_stay = task.state == State::kReady && task.band == band(task) && task.aside == Aside::kNo;
  if (may_stay || (task.state != State::kReady && task.state != State::kAside)) return;
  detach(task);
  enqueue(task, /*is_fresh=*/true);
}

void Tasks::add_time(TaskRecord& task, Duration took, bool made_sparks) {
  const bool is_first_run = task.ran.load(std::memory_order_relaxed) == Duration{};
  task.ran.store(task.ran.load(std::memory_order_relaxed) + took, std::memory_order_relaxed);
  task.ran_this_turn += took;
  task.ran_alone += took;
  if (made_sparks) {
    task.ran_alone = {};
    task.born_old_bytes = 0;
    task.lent_rank.reset();
  }
  if (made_sparks || is_first_run) {
    task.promoted_before_bytes = machine_.task(task.id).promoted_bytes;
    task.live_before_bytes = machine_.heap().statistics().live_bytes;
  }
}

void Tasks::account(const Outcome& outcome, Duration took, bool made_sparks) {
  TaskRecord& task = *held();
  add_time(task, took, made_sparks);
  if (const machine::Task& own = machine_.task(task.id);
      own.goals != nullptr && task.aside == Aside::kNo &&
      own.goals->should_sleep(took, own.promoted_bytes + task.born_old_bytes)) {
    const std::scoped_lock guard(lock_);
    task.own_urgency = Urgency::kSpeculative;
    task.aside = Aside::kDormant;
    task.may_sleep = true;
  }
  // Whatever roused a task that was set aside may be over.
  const bool may_rest = task.aside != Aside::kNo && urgency(task) != Urgency::kDemanded;
  if (outcome.kind == Outcome::Kind::Yielded) return may_rest ? release() : void();
  seat().held.store(nullptr, std::memory_order_relaxed);
  block(task, outcome);
}

void Tasks::end() {
  TaskRecord& task = *held();
  if (task.is_root) root_ = nullptr;
  seat().held.store(nullptr, std::memory_order_relaxed);
  task.state.store(State::kEnded, std::memory_order_release);
}

void Tasks::lose() {
  const std::scoped_lock guard(lock_);
  TaskRecord& task = *seat().held.exchange(nullptr);
  task.aside = Aside::kHeld;
  enqueue(task, /*is_fresh=*/false);
}

void Tasks::pause() {
  if (held()->aside != Aside::kNo) return;
  const std::scoped_lock guard(lock_);
  TaskRecord& task = *paused_.emplace_back(seat().held.exchange(nullptr));
  task.aside = Aside::kPaused;
  enqueue(task, /*is_fresh=*/false);
}

void Tasks::resume_paused() {
  for (TaskRecord* task : std::exchange(paused_, {})) {
    if (task->state != State::kEnded && task->aside == Aside::kPaused) set_aside(*task, Aside::kNo);
  }
}

// It says that it is blocked and then reads its urgency, and whoever lends it urgency does the reverse. So
// one of them passes that on.
void Tasks::block(TaskRecord& task, const Outcome& outcome) {
  const bool is_watched = outcome.kind == Outcome::Kind::Blocked;
  const Header header = is_watched ? outcome.value.header() : Header{};
  TaskRecord* owner = header.is_blackhole() ? find(header.task()) : nullptr;
  task.has_blocked = true;
  task.lent_rank.reset();
  classify_wait(task, owner, header.kind() == Kind::Remote);
  ++blocked_;
  task.state = State::kBlocked;
  if (!is_watched) return;
  if (header.is_blackhole()) hurry(outcome.value, owner, task);
  if (header.kind() == Kind::Remote) {
    const std::scoped_lock guard(lock_);
    note_remote_wait(task);
  }
  // From here on another evaluator may have it.
  machine_.watch(outcome.value, make_token(task.id, Urgency::kSpeculative, task.epoch + task.interruptions));
}

void Tasks::classify_wait(TaskRecord& task, TaskRecord* owner, bool is_remote) {
  task.blocker = owner;
  if (owner != nullptr && owner->depth < task.depth) owner->depth = task.depth.load();
  // A blackhole without an owner is being evaluated ahead of a packet.
  const bool is_input = owner == nullptr || ++owner->waiters > kFewWaiters ||
                        (owner->state == State::kBlocked && owner->wait != Wait::kTask);
  // A recursion could unfold completely before the loop has looked at this wait. See on_joining().
  const bool is_stalled =
      is_input && task.grain && (task.sparks_made == 0 || (is_remote && task.ran.load() < kBarelyBegun));
  task.wait = is_stalled ? Wait::kStalled : (is_input ? Wait::kInput : Wait::kTask);
  if (!is_stalled) return;
  stalls_.on_stalled(stalled_kind(task));
  stall_address_.store(machine_.task(task.id).stack.code_address(), std::memory_order_relaxed);
}

void Tasks::on_joining(TaskRecord& task) {
  if (task.state != State::kBlocked || task.wait != Wait::kStalled) return;
  task.wait = Wait::kInput;
  stalls_.on_resumed(stalled_kind(task));
}

void Tasks::hurry(Value blackhole, TaskRecord* owner, TaskRecord& waiter) {
  if (urgency(waiter) == Urgency::kSpeculative && owner != nullptr && !owner->may_sleep &&
      owner->state == State::kHeld)
    return;
  const std::scoped_lock guard(lock_);
  if (owner != nullptr && owner->state == State::kReady && owner->band == Band::kRanked &&
      waiter.rank.is_before(owner->turn_rank())) {
    detach(*owner);
    owner->lent_rank = waiter.rank;
    enqueue(*owner, /*is_fresh=*/true);
  }
  if (!waiter.is_root && waiter.own_urgency != Urgency::kSpeculative && !has_thunks(waiter))
    claim_for_peer(blackhole, waiter.own_urgency);
  renew_claim(waiter);
}

bool Tasks::has_thunks(const TaskRecord& task) const {
  bool has_any = false;
  machine_.task(task.id).stack.for_each_thunk(SIZE_MAX, [&](Value /*thunk*/, uint32_t /*address*/) {
    has_any = true;
    return false;
  });
  return has_any;
}

// A task that only waits on another node's behalf is garbage, so this claim lasts until the update instead.
void Tasks::claim_for_peer(Value blackhole, Urgency level) {
  const Header header = blackhole.header();
  if (!header.is_blackhole() || header.task() == machine::kClaimant) return;
  TaskRecord& owner = make_record(header.task());
  const bool rises = urgency(owner) < level;
  ++owner.claims[index(level)];
  machine_.watch(blackhole, make_token(header.task(), level, owner.epoch));
  if (rises) pass_on_urgency(&owner);
}

void Tasks::note_remote_wait(const TaskRecord& task) {
  news_.remote_waits.push_back(task.id);
  counts_.has_news = true;
}

Tasks::News Tasks::take_news() {
  const std::scoped_lock guard(lock_);
  counts_.has_news = false;
  return std::exchange(news_, {});
}

void Tasks::wake_readers_of_input() {
  const std::scoped_lock guard(lock_);
  for (TaskRecord* task : all()) {
    if (task->state != State::kBlocked || machine_.task(task->id).state != machine::Task::State::NeedsInput)
      continue;
    detach(*task);
    enqueue(*task, /*is_fresh=*/true);
  }
}

bool Tasks::wake(bool takes_one) {
  bool is_any = false;
  for (std::vector<uint64_t> tokens; !(tokens = machine_.take_woken()).empty();) {
    const std::scoped_lock guard(lock_);
    for (const uint64_t token : tokens) on_token(token, takes_one);
    is_any = true;
  }
  return is_any;
}

void Tasks::on_token(uint64_t token, bool takes_one) {
  if (token >> 63 != 0) {
    news_.tokens.push_back(token);
    counts_.has_news = true;
    return;
  }
  TaskRecord& task = *record(token & ((uint64_t{1} << kIdBits) - 1));
  const auto action = static_cast<Urgency>((token >> kIdBits) & ((1U << kActionBits) - 1));
  const uint64_t epoch = task.epoch + (action == Urgency::kSpeculative ? task.interruptions : 0);
  if (epoch != token >> (kIdBits + kActionBits)) return;
  if (action != Urgency::kSpeculative) {
    const Urgency before = urgency(task);
    --task.claims[index(action)];
    return pass_on_urgency(urgency(task) == before ? nullptr : &task);
  }
  detach(task);
  if (!takes_one || held() != nullptr || task.aside != Aside::kNo) return enqueue(task, /*is_fresh=*/true);
  task.state = State::kHeld;
  task.ran_this_turn = {};
  seat().held = &task;
}

std::optional<Time> Tasks::first_start() const {
  std::optional<Time> first;
  for (const TaskRecord* task : all()) {
    if (task->grain) first = std::min(first.value_or(kNever), task->began_at);
  }
  return first;
}

// One that was restored has run before it began here.
std::optional<Duration> Tasks::longest_work(Time now) const {
  Duration longest{};
  for (const TaskRecord* task : all()) {
    if (task->sparks_made > 0) return std::nullopt;
    if (task->began_at != Time{}) longest = std::max({longest, now - task->began_at, task->ran.load()});
  }
  return longest;
}

}  // namespace lazuli::sched
