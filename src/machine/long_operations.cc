// How a task sees a LongOperation through. It keeps the call, and makes it again whenever it has no work
// under way.
//
//                         it gets a turn                        the bytes come
//     Allocating ----------------------------------> Yielded, ------------------> goes on
//         ^                                          with work
//         '---- the process dies, or loses its turn ----'
#include <algorithm>

#include "base/freed_pages.h"
#include "machine/failure.h"
#include "machine/machine.h"

namespace lazuli::machine {
namespace {

constexpr Duration kWait = 2ms;
constexpr Duration kPoll = 50us;
// It doubles with each loss, so that every operation ends.
constexpr Duration kFirstPatience = 1s;
constexpr int kMostDoublings = 24;
// The operation then runs on a thread. If it is itself the cause, that shows as a crash of the worker.
constexpr int kMostDeaths = 3;
constexpr size_t kKeptBytes = size_t{2} << 20;

}  // namespace

template <typename Wait>
auto Machine::wait_briefly(const Task& task, const Wait& wait) {
  const Duration step = evaluators_.size() == 1 ? kWait : kPoll;
  decltype(wait(step)) result;
  for (const Time end = now() + kWait; !result && now() < end && !heap_.should_stop() && !task.has_requests;)
    result = wait(step);
  return result;
}

std::optional<uint64_t> Machine::begin_operation(Evaluator& self, Task& task,
                                                 const LongOperation& operation) {
  const SideTurn::Request request{
      .bytes = operation.space_bytes,
      .room_bytes = heap_.limit_bytes() / 2,
      .evaluators = evaluators_.size(),
      .is_needed = self.is_needed,
      .patience = kFirstPatience * (1 << std::min<int>(task.lost_turns, kMostDoublings))};
  std::unique_ptr<SideTurn> turn =
      wait_briefly(task, [&](Duration limit) { return SideTurn::take(request, limit); });
  if (turn) {
    // Left to itself, malloc would come to keep all of that space, once for each thread.
    if (operation.space_bytes > kKeptBytes) keep_freed_pages(kKeptBytes);
    const bool forks = operation.must_be_stoppable && task.operation_deaths < kMostDeaths;
    task.operation =
        (forks ? SideWork::in_process : SideWork::in_thread)(operation.prepare(), std::move(turn));
    task.finish_operation = operation.finish;
  } else {
    task.state.store(Task::State::Allocating, std::memory_order_relaxed);
  }
  return self.stop(Outcome::Kind::Yielded, task.allocation.operand);
}

std::optional<uint64_t> Machine::await_operation(Evaluator& self, Task& task) {
  const std::optional<std::string> bytes =
      wait_briefly(task, [&](Duration limit) { return task.operation->wait(limit, self.is_needed); });
  if (bytes) {
    task.end_operation();
    try {
      return task.finish_operation(heap_, *bytes);
    } catch (const heap::OutOfMemory& error) {
      return self.stop(Outcome::Kind::Failed, make_failure(heap_, Reason::Memory, error.what()));
    }
  }
  const bool has_died = task.operation->has_died();
  if (has_died) host_.log("lazuli: the process of a long operation has died, so its work is done again\n");
  if (has_died || task.operation->has_lost_turn()) {
    ++(has_died ? task.operation_deaths : task.lost_turns);
    task.operation.reset();
    task.state.store(Task::State::Allocating, std::memory_order_relaxed);
  }
  return self.stop(Outcome::Kind::Yielded, task.value);
}

}  // namespace lazuli::machine
