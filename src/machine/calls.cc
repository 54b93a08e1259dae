// A run: entering a task, and serving the calls that its code makes through Stub::Runtime.
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/primitive.h"
#include "machine/input.h"
#include "machine/machine.h"
#include "machine/primitives.h"
#include "machine/registers.h"

namespace lazuli::machine {
namespace {

constexpr size_t kOutputBytesPerRun = size_t{256} << 10;
constexpr Duration kOperationWait = 2ms;

Machine* running = nullptr;
std::atomic<bool> interrupted = false;

void append_utf8(std::string& text, uint64_t code_point) {
  if (code_point < 0x80) return text.push_back(static_cast<char>(code_point));
  std::array<utf8proc_uint8_t, 4> bytes{};
  text.append(bytes.begin(),
              bytes.begin() + utf8proc_encode_char(static_cast<int32_t>(code_point), bytes.data()));
}

constexpr uint64_t number(Primitive primitive) { return static_cast<uint64_t>(primitive); }
constexpr uint64_t number(abi::Call call) { return static_cast<uint64_t>(call); }

}  // namespace

void Machine::interrupt() {
  interrupted = true;
  registers().heap_limit = 0;
}

void Machine::request_yield() {
  must_yield_ = true;
  registers().heap_limit.store(0, std::memory_order_relaxed);
}

void Machine::enter(Task& task) {
  abi::Registers& regs = registers();
  uint64_t* const stack = task.stack.resume();
  uint64_t value = task.value.bits;
  if (task.state == Task::State::NeedsInput) {
    const std::optional<uint64_t> chunk = read_input(task.value.payload());
    if (!chunk) return;
    value = *chunk;
  }
  if (task.operation) {
    const std::optional<uint64_t> result = await_operation(task);
    if (!result) return;
    value = *result;
  }
  const bool forces = task.state == Task::State::Fresh || task.state == Task::State::Blocked;
  task.state = Task::State::Yielded;

  running = this;
  must_yield_ = false;
  safe_points_left_ = options_.safe_points_per_run;
  regs.handler = reinterpret_cast<uint64_t>(&handle_call);
  regs.blackhole = Header::make(Kind::Blackhole, abi::address(abi::Stub::Blocked)).bits | uint64_t{current_}
                                                                                              << 32;
  regs.constants = constants_.begin();
  regs.spark_signal = yields_at_spark_ ? static_cast<void*>(&regs.heap_limit) : &regs.unread;
  regs.heap_limit = safe_points_left_ > 0 ? 0 : reinterpret_cast<uint64_t>(heap_.limit());
  if (interrupted) request_yield();
  lazuli_enter(stack, heap_.top(), value, abi::address(forces ? abi::Stub::Force : abi::Stub::Return));
  was_interrupted_ = interrupted.exchange(false);
  task.stack.suspend(reinterpret_cast<uint64_t*>(regs.task_stack));  // NOLINT(performance-no-int-to-ptr)
  drain_logs(regs.task_stack + task.stack.bytes());
}

void Machine::drain_logs(uintptr_t stack_base) {
  abi::Registers& regs = registers();
  sparks_.add_log(std::exchange(regs.sparks, nullptr), current_, stack_base);
  // NOLINTBEGIN(performance-no-int-to-ptr)
  for (uint64_t* cell = std::exchange(regs.written, nullptr); cell != nullptr;
       cell = reinterpret_cast<uint64_t*>(cell[0])) {
    auto* slot = reinterpret_cast<Value*>(cell[1]);
    heap_.write(*slot, *slot);
  }
  // NOLINTEND(performance-no-int-to-ptr)
}

Machine::Reply Machine::handle_call(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b,
                                    uint64_t /*c*/) noexcept {
  Machine& machine = *running;
  machine.heap_.set_top(hp);
  try {
    const std::optional<uint64_t> result = machine.serve(call, a, b);
    if (!result) return {};
    if (machine.heap_.needs_collection()) machine.request_yield();
    return {machine.heap_.top(), *result};
  } catch (const heap::OutOfMemory& error) {
    machine.stop(Outcome::Kind::Failed, make_failure(machine.heap_, Reason::Memory, error.what()));
    return {};
  }
}

// Gives the call's result, or nothing if the run has stopped.
[[gnu::always_inline]] inline std::optional<uint64_t> Machine::serve(uint64_t call, uint64_t a, uint64_t b) {
  switch (call) {
    case number(abi::Call::Yield):
      if (safe_points_left_-- > 1 && options_.safe_points_per_run > 0 && !must_yield_ &&
          !heap_.needs_collection() && !(yields_at_spark_ && registers().sparks != nullptr))
        return a;
      return stop(Outcome::Kind::Yielded, Value{a});
    case number(abi::Call::Constant):
      return constant(a, Header{b});
    case number(abi::Call::Blocked):
      return block_on(inspect(Value{a}));
    case number(abi::Call::Update):
      if (Value{a}.kind() == Kind::Watched) request_yield();
      update(Value{a}, Value{b});
      if (heap_.needs_collection()) return stop(Outcome::Kind::Yielded, Value{b});
      return b;
    case number(abi::Call::Finished):
      if (goals_ != nullptr && !must_yield_ && !interrupted && !heap_.needs_collection()) {
        if (const std::optional<Value> goal = goals_->next_goal()) return goal->bits;
      }
      return stop(Outcome::Kind::Finished, Value{a});
    case number(Primitive::PutChar):
      append_utf8(output_, a);
      if (output_.size() >= kOutputBytesPerRun) request_yield();
      return b;
    case number(Primitive::PutAscii):
      for (uint64_t rest = a; rest != 0; rest >>= 8) output_.push_back(static_cast<char>(rest));
      if (output_.size() >= kOutputBytesPerRun) request_yield();
      return b;
    case number(Primitive::SparkHere):
      sparks_.set_scout(Value{a});
      return 0;
    case number(Primitive::Raise):
      return stop(Outcome::Kind::Failed, make_failure(heap_, Reason::Error, Value{a}.bytes()));
    case number(Primitive::ArgumentCount):
      return options_.arguments.size();
    case number(Primitive::Argument):
      return heap_.make_bytes(options_.arguments.at(a)).bits;
    case number(Primitive::FileNumber): {
      const auto found = std::ranges::find(options_.files, attached_name(Value{a}.bytes()));
      return found == options_.files.end() ? 0 : 1 + (found - options_.files.begin());
    }
    case number(Primitive::WriteLog):
      host_.log(Value{a}.bytes());
      return b;
    case number(Primitive::Exit):
      return stop(Outcome::Kind::Failed, make_failure(heap_, Reason::Exit, {}));
    case number(Primitive::InputChunk):
    case number(Primitive::FileChunk):
      return read_input(a);
    default:
      try {
        return run_primitive(heap_, static_cast<Primitive>(call), a, b);
      } catch (const LongOperation& operation) {
        tasks_[current_]->operation = std::make_unique<SideProcess>(operation.compute);
        tasks_[current_]->finish_operation = operation.finish;
        return stop(Outcome::Kind::Yielded, Value::small_word(0));
      }
  }
}

// The wait counts as the task's running time, so its job pays for the operation.
std::optional<uint64_t> Machine::await_operation(Task& task) {
  try {
    const std::optional<std::string> bytes = task.operation->wait(kOperationWait);
    if (!bytes) return stop(Outcome::Kind::Yielded, task.value);
    task.operation.reset();
    return task.finish_operation(heap_, *bytes);
  } catch (const heap::OutOfMemory& error) {
    return stop(Outcome::Kind::Failed, make_failure(heap_, Reason::Memory, error.what()));
  }
}

std::nullopt_t Machine::stop(Outcome::Kind kind, Value value) {
  outcome_ = {kind, value};
  return std::nullopt;
}

std::nullopt_t Machine::block_on(Value object) {
  if (is_failure(object)) return stop(Outcome::Kind::Failed, object);
  // Every wait is checked as it begins, so a chain of them that does not end comes back to this task.
  Value awaited = object;
  for (size_t steps = 0; steps <= tasks_.size() && !awaited.is_evaluated() && awaited.header().is_blackhole();
       ++steps) {
    const TaskId owner = awaited.header().task();
    if (owner == current_)
      return stop(Outcome::Kind::Failed, make_failure(heap_, Reason::Loop, kLoopMessage));
    if (tasks_[owner]->state != Task::State::Blocked) break;
    awaited = inspect(tasks_[owner]->value);
  }
  return stop(Outcome::Kind::Blocked, object);
}

std::optional<uint64_t> Machine::read_input(uint64_t index) {
  const std::optional<std::string_view> chunk = host_.input_chunk(index);
  if (!chunk) return stop(Outcome::Kind::NeedsInput, Value::small_word(static_cast<int64_t>(index)));
  return heap_.make_bytes(*chunk).bits;
}

uint64_t Machine::constant(uint64_t slot, Header header) {
  LAZULI_CHECK(slot < abi::kMaxConstants);
  uint64_t& entry = constants_.begin()[slot];
  if (entry == 0) {
    entry = host_.constant(heap_.allocate(header)).bits;
    constant_slots_.push_back(slot);
    has_young_constants_ = true;
  }
  return entry;
}

}  // namespace lazuli::machine
