// Tasks, and the machine as the collector's roots. calls.cc has what happens during a run, and waits.cc how
// tasks wait for each other.
#include "machine/machine.h"

#include <algorithm>

#include "base/error.h"
#include "code/code_place.h"
#include "machine/attempt.h"
#include "machine/registers.h"
#include "machine/spill/bales.h"
#include "machine/stored_data.h"

namespace lazuli::machine {
namespace {

// Then it has no blackhole by which it could be found to be needed.
bool has_yet_to_begin(const Task& task) {
  if (task.state != Task::State::Blocked || !task.is_put_off) return task.state == Task::State::Fresh;
  bool has_none = true;
  task.stack.for_each_thunk(SIZE_MAX,
                            [&](Value /*thunk*/, uint32_t /*address*/) { return has_none = false; });
  return has_none;
}

}  // namespace

Machine::Machine(Options options, Host& host)
    : options_(std::move(options)),
      host_(host),
      heap_(options_.heap),
      constants_(abi::kMaxConstants * sizeof(Value), 4096) {
  for (size_t index = 0; index < options_.heap.evaluators; ++index) {
    registers(index).is_interrupted = false;  // It was meant for an earlier machine of this process.
    evaluators_.push_back(std::make_unique<Evaluator>(*this, registers(index)));
  }
  heap_.add_roots(this);
  bales_ = std::make_unique<Bales>(*this, options_.disk);
  stored_data_ = std::make_unique<StoredData>(heap_, options_.first_stored_file);
  tables_.set_peek(std::bind_front(&Bales::peek, bales_.get()));
  heap_.set_interrupter([](size_t evaluator) { registers(evaluator).heap_limit = 0; });
}

Machine::~Machine() {
  for (TaskId id = 0; id < tasks_.size(); ++id) tasks_[id].stack.clear();
  Stack::trim_idle_slots();
}

TaskId Machine::spawn(Value goal) {
  Evaluator& self = this->self();
  const TaskId id = tasks_.take_id(self.spare_ids);
  Task& task = tasks_[id];
  task.state.store(Task::State::Fresh, std::memory_order_relaxed);
  task.is_weak.store(false, std::memory_order_relaxed);
  task.value = goal;
  task.promoted_bytes = task.held_bytes = task.added_bytes = task.added_before_bytes = 0;
  task.is_promoter = false;
  task.stack.start();
  self.stack_bytes += task.stack.bytes();
  mark_dirty(self, id);
  return id;
}

Outcome Machine::run_slice(TaskId id, Goals* goals) {
  Evaluator& self = this->self();
  Task& task = tasks_[id];
  if (task.state == Task::State::Abandoned || heap_.top() > heap_.limit()) return {};
  {
    const std::scoped_lock lock(task.lock);
    LAZULI_CHECK_JOB(task.state != Task::State::Failed && task.state != Task::State::Free &&
                     task.runner == nullptr);
    task.runner.store(&self.registers, std::memory_order_relaxed);
  }
  self.current = id;
  self.task = &task;
  self.goals = goals != nullptr ? goals : task.goals.get();
  self.runs += 1;
  task.last_evaluator = heap::this_evaluator();
  mark_dirty(self, id);
  const size_t bytes_before = task.stack.bytes();
  const uint64_t born_old_bytes = heap_.own_born_old_bytes();
  if (self.goals != nullptr) self.goals->before_run();
  enter(self, task);
  task.added_bytes += heap_.own_born_old_bytes() - born_old_bytes;
  task.stack.merge_updates(heap_);
  if (task.state.load(std::memory_order_relaxed) == Task::State::Fresh) {  // Its goals have ended the run.
    task.stack.clear();
    task.stack.start();
    self.outcome = {};
  }
  self.stack_bytes += task.stack.bytes() - bytes_before;
  if (const size_t most_bytes = std::min(heap_.limit_bytes(), Stack::kMaxBytes);
      task.stack.bytes() > most_bytes) {
    const std::string message =
        fmt::format("out of memory: the job needs more than its limit of {} MiB, for one recursion in {}",
                    most_bytes >> 20, code::place_marker(task.stack.code_address()));
    self.stop(Outcome::Kind::Failed, make_failure(heap_, Reason::Memory, message));
  }
  if (!self.output.empty()) {
    const std::scoped_lock lock(mutex_);
    output_ += self.output;
    self.output.clear();
    has_output_ = true;
  }
  if (self.goals != nullptr) self.goals->after_run(self.outcome.kind);
  end_run(self, task);
  if (self.trouble) std::rethrow_exception(std::exchange(self.trouble, nullptr));
  return self.outcome;
}

void Machine::end_run(Evaluator& self, Task& task) {
  const Outcome::Kind kind = self.outcome.kind;
  task.value = kind == Outcome::Kind::Attempting ? kAttemptOverdue : self.outcome.value;
  if (kind != Outcome::Kind::Finished && kind != Outcome::Kind::Failed) task.stack.set_aside(evaluators());
  if (kind == Outcome::Kind::Blocked) task.state.store(Task::State::Blocked, std::memory_order_release);
  if (kind == Outcome::Kind::NeedsInput) task.state.store(Task::State::NeedsInput, std::memory_order_release);
  if (kind == Outcome::Kind::Attempting) task.state.store(Task::State::Attempting, std::memory_order_release);
  {
    const std::scoped_lock lock(task.lock);
    serve_requests(self);
    task.runner.store(nullptr, std::memory_order_relaxed);
  }
  if (kind == Outcome::Kind::Finished) free_task(self.current);
  if (kind == Outcome::Kind::Failed) leave_failure(self, self.current, task.value);
}

void Machine::fail(TaskId id, Value failure) {
  const Task::State state = tasks_[id].state;
  if (state == Task::State::Abandoned) return;
  state == Task::State::Fresh ? free_task(id) : leave_failure(self(), id, failure);
}

void Machine::leave_failure(Evaluator& self, TaskId id, Value failure) {
  Task& task = tasks_[id];
  empty_task(self, task);
  task.value = failure;
  mark_dirty(self, id);
  const std::scoped_lock lock(task.lock);
  task.state = Task::State::Failed;
  task.watches.wake_all(self.woken);
}

std::vector<TaskId> Machine::take_abandoned() {
  const std::scoped_lock lock(mutex_);
  for (const TaskId id : abandoned_) free_task(id);
  return std::exchange(abandoned_, {});
}

std::string Machine::take_output() {
  if (!has_output_) return {};
  const std::scoped_lock lock(mutex_);
  has_output_ = false;
  return std::exchange(output_, {});
}

// An evaluator may have freed what another's count does not show yet.
size_t Machine::stack_bytes() const {
  uint64_t sum = 0;
  for (const auto& evaluator : evaluators_) sum += evaluator->stack_bytes.get();
  return std::max<int64_t>(0, static_cast<int64_t>(sum));
}

std::optional<Time> Machine::first_kernel_call() const {
  std::optional<Time> first;
  for (TaskId id = 0; kernel_bytes() > 0 && id < tasks_.size(); ++id) {
    if (const auto& call = tasks_[id].kernel_call) first = std::min(first.value_or(kNever), call->began_at());
  }
  return first;
}

uint64_t Machine::runs() const {
  uint64_t sum = 0;
  for (const auto& evaluator : evaluators_) sum += evaluator->runs.get();
  return sum;
}

void Machine::empty_task(Evaluator& self, Task& task) {
  self.stack_bytes -= task.stack.bytes();
  task.stack.clear();
  task.end_operation();
  task.kernel_call.reset();
  task.allocation = {};
  task.searches = {};
  task.goals.reset();
  task.value = {};
  task.awaited.store({}, std::memory_order_relaxed);
}

void Machine::free_task(TaskId id) {
  Evaluator& self = this->self();
  empty_task(self, tasks_[id]);
  tasks_[id].state.store(Task::State::Free, std::memory_order_relaxed);
  tasks_.give_id(id, self.spare_ids);
}

void Machine::mark_dirty(Evaluator& self, TaskId id) {
  if (!std::exchange(tasks_[id].is_dirty, true)) self.dirty.push_back(id);
}

// What the last collection promoted is known only now. It is shared out by what each evaluator's roots led
// to.
void Machine::credit_promotions() {
  const uint64_t total_bytes = heap_.statistics().promoted_bytes - heap_.statistics().eden_promoted_bytes;
  const auto bytes = static_cast<double>(total_bytes - std::exchange(credited_bytes_, total_bytes));
  const auto weight = [&](const Promoter& promoter) {
    return 1.0 + static_cast<double>(heap_.copied_words(promoter.evaluator));
  };
  double weights = 0;
  for (const Promoter& promoter : promoters_) weights += weight(promoter);
  for (const Promoter& promoter : promoters_) {
    Task& task = tasks_[promoter.id];
    if (!std::exchange(task.is_promoter, false)) continue;
    const auto share_bytes = static_cast<uint64_t>(bytes * weight(promoter) / weights);
    task.promoted_bytes += share_bytes;
    task.added_bytes += share_bytes;
  }
  promoters_.clear();
  for (size_t index = 0; index < evaluators_.size(); ++index) {
    Task* const task = std::exchange(evaluators_[index]->task, nullptr);
    if (task != nullptr && !std::exchange(task->is_promoter, true))
      promoters_.push_back({evaluators_[index]->current, index});
  }
}

// Likewise what the last major collection found live. The change is shared out by what each task had added
// since the one before, so a task that only makes garbage holds nothing, however long it runs.
void Machine::credit_growth(bool is_major) {
  const heap::Statistics& now = heap_.statistics();
  if (const uint64_t weight = std::exchange(weight_, 0); weight > 0) {
    const double growth = static_cast<double>(now.live_bytes) - static_cast<double>(before_major_.live_bytes);
    for (TaskId id = 0; id < tasks_.size(); ++id) {
      Task& task = tasks_[id];
      const double share =
          growth * static_cast<double>(task.added_before_bytes) / static_cast<double>(weight);
      task.held_bytes = static_cast<uint64_t>(std::max(static_cast<double>(task.held_bytes) + share, 0.0));
    }
  }
  if (!is_major) return;
  for (TaskId id = 0; id < tasks_.size(); ++id)
    weight_ += tasks_[id].added_before_bytes = std::exchange(tasks_[id].added_bytes, 0);
  // Tasks that have ended had a part too.
  weight_ = std::max(weight_, now.promoted_bytes - before_major_.promoted_bytes);
  before_major_ = now;
}

void Machine::pass_on_hoard(TaskId from, TaskId to) {
  tasks_[to].held_bytes = tasks_[from].held_bytes;
  tasks_[to].added_bytes = 1;
}

void Machine::trace(heap::Collector& collector) {
  credit_promotions();
  credit_growth(collector.is_major());
  cells_.trace(collector);
  if (std::exchange(has_young_constants_, false) || collector.is_major()) {
    for (const uint32_t slot : constant_slots_) {
      Value& constant = reinterpret_cast<Value*>(constants_.begin())[slot];
      collector.trace(constant, heap::Ageing::AtOnce);
      has_young_constants_ = has_young_constants_ || collector.is_young(constant);
    }
  }
  if (!collector.is_major()) return;
  collector.note_scanned(tasks_.size() * sizeof(Value));
  for (const auto& evaluator : evaluators_) evaluator->dirty.clear();
}

void Machine::trace_part(heap::Collector& collector, size_t evaluator) {
  Evaluator& part = *evaluators_[evaluator];
  if (!collector.is_major()) {
    std::swap(part.dirty, part.traced);
    for (const TaskId id : part.traced) {
      tasks_[id].is_dirty = false;
      trace_task(part, id, collector);
    }
    return part.traced.clear();
  }
  for (size_t id = evaluator; id < tasks_.size(); id += evaluators_.size()) {
    Task& task = tasks_[id];
    const Task::State state = task.state;
    task.is_dirty = false;
    task.is_reached = has_yet_to_begin(task) || (state != Task::State::Failed && !task.is_weak);
    if (task.is_reached && state != Task::State::Free) trace_task(part, id, collector);
  }
}

// What a task has made lately is in the cache of the evaluator that ran it, so that one traces it.
bool Machine::trace_dependents(heap::Collector& collector) {
  constexpr size_t kTasksWorthSharing = 3;
  std::vector<TaskId> reached = std::exchange(collector.reached_tasks(), {});
  std::erase_if(reached, [&](TaskId id) { return std::exchange(tasks_[id].is_reached, true); });
  if (reached.empty()) return cells_.trace_dependents(collector);
  if (reached.size() < kTasksWorthSharing) {
    for (const TaskId id : reached) trace_task(self(), id, collector);
    return true;
  }
  for (const TaskId id : reached) evaluators_[tasks_[id].last_evaluator]->traced.push_back(id);
  collector.for_each_part([&](heap::Collector& own, size_t evaluator) {
    Evaluator& part = *evaluators_[evaluator];
    for (const TaskId id : part.traced) trace_task(part, id, own);
    part.traced.clear();
  });
  return true;
}

void Machine::trace_task(Evaluator& self, TaskId id, heap::Collector& collector) {
  Task& task = tasks_[id];
  const bool stack_is_young = task.stack.trace(collector);
  collector.trace(task.value);
  collector.trace(task.allocation.second);
  if (task.state == Task::State::Blocked) task.awaited.store(task.value, std::memory_order_relaxed);
  if (stack_is_young || collector.is_young(task.value) || collector.is_young(task.allocation.second))
    mark_dirty(self, id);
}

void Machine::sweep_part(const heap::Collector& collector, size_t evaluator) {
  evaluators_[evaluator]->sparks.sweep(collector);
}

void Machine::sweep(heap::Collector& collector) {
  remote_watches_.sweep(collector);
  cells_.sweep(collector);
  if (!collector.is_major()) return;
  for (TaskId id = 0; id < tasks_.size(); ++id) {
    Task& task = tasks_[id];
    if (task.state == Task::State::Free || task.is_reached || task.state == Task::State::Abandoned) continue;
    if (task.state == Task::State::Failed) {
      free_task(id);
      continue;
    }
    empty_task(self(), task);
    task.watches.clear();
    task.state = Task::State::Abandoned;
    abandoned_.push_back(id);
  }
}

}  // namespace lazuli::machine
