#include "machine/spark_log.h"

#include <optional>
#include <ranges>

namespace lazuli::machine {
namespace {

bool is_waiting(Value followed) { return !followed.is_evaluated() && followed.header().is_thunk(); }

intptr_t depth_of(const SparkCell& cell, const SparkLog::Run& run) {
  return static_cast<intptr_t>(run.stack_base - cell.stack);
}

}  // namespace

uint64_t SparkLog::read(const Run& run, std::vector<Spark>& out) {
  if (run.newest == nullptr) return 0;
  uint64_t count = 0;
  waiting_.clear();
  for (const SparkCell *cell = run.newest, *newer = nullptr; cell != nullptr;
       newer = cell, cell = cell->older) {
    ++count;
    const Value thunk = follow(cell->thunk);
    if (thunk.is_evaluated()) continue;
    // Another thread may enter it at any time, so its header is read only once.
    if (const Header header = thunk.header(); header.is_thunk())
      waiting_.push_back({cell, newer, thunk, header.low()});
  }
  learn(run);

  const SparkCell* previous = nullptr;
  intptr_t counted = last_.counted;
  for (const auto& [cell, newer, thunk, code] : waiting_ | std::views::reverse) {
    const Recursion recursion{code, stride_to(*cell, run)};
    if (recursion != list_) {
      counted = depth_of(*cell, run);
    } else if (const SparkCell& first = first_of(*cell, list_.stride_bytes, previous, run);
               stride_to(first, run) != list_.stride_bytes) {
      counted = depth_of(first, run);
    }
    out.push_back({thunk, recursion.code, static_cast<uint32_t>(counted / sizeof(uint64_t))});
    previous = cell;
  }
  const intptr_t newest = depth_of(*run.newest, run);
  last_ = {newest, previous == run.newest ? counted : newest};
  return count;
}

void SparkLog::learn(const Run& run) {
  std::optional<Recursion> seen;
  int votes = 0;
  for (const auto& [cell, newer, thunk, code] : waiting_) {
    const auto rise = static_cast<intptr_t>(cell->stack - (newer == nullptr ? run.stack : newer->stack));
    if (newer != nullptr && Recursion{code, rise} == seen.value_or(list_) &&
        !is_waiting(follow(newer->thunk)))
      --votes;
    const intptr_t stride = stride_to(*cell, run);
    if (rise >= 0 || stride <= 0) continue;
    // A search that has found its answer also returns past sparks, but it does not turn to the first.
    if (!run.has_blocked && is_waiting(follow(first_of(*cell, stride, nullptr, run).thunk))) continue;
    seen = {code, stride};
    ++votes;
  }
  if (votes != 0) list_ = votes > 0 ? seen.value_or(list_) : Recursion{};
}

intptr_t SparkLog::stride_to(const SparkCell& cell, const Run& run) const {
  return depth_of(cell, run) - (cell.older == nullptr ? last_.real : depth_of(*cell.older, run));
}

const SparkCell& SparkLog::first_of(const SparkCell& cell, intptr_t stride_bytes, const SparkCell* stop,
                                    const Run& run) const {
  const SparkCell* first = &cell;
  while (first->older != stop && stride_to(*first, run) == stride_bytes) first = first->older;
  return *first;
}

}  // namespace lazuli::machine
