// What any evaluator does for a run: a slice, and the news of it for the loop.
#include <algorithm>

#include "worker/evaluation.h"

namespace lazuli::worker {

Time Evaluation::next_work(Time now) {
  if (machine_.heap().wants_help() || global_heap_.has_seals() || courier_.unfiled_letters() > 0) return now;
  if (heap::this_evaluator() == 0 && is_streaming_) return kNever;
  if (!may_run_) return kNever;
  const Time next = scheduler_.next_work(now);
  return machine_.heap().stock().wants_touch() ? now : next;
}

void Evaluation::convert(Time& now) {
  const Time start = now;
  try {
    const heap::Heap::Access access(machine_.heap());
    if (machine_.evaluators() > 1) scheduler_.release();
    if (courier_.unfiled_letters() > 0) {
      courier_.file_letter();
    } else if (global_heap_.seal()) {
      context_.node.wake();
    }
  } catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    if (!trouble_) trouble_ = std::current_exception();
    report(kAttention);
  }
  now = context_.clock.read(now);
  timeline_.add(Activity::kCommunicating, start, now);
}

void Evaluation::run(Time& now) {
  if (courier_.unfiled_letters() > 0 || global_heap_.has_seals()) return convert(now);
  if (heap::Stock& stock = machine_.heap().stock();
      stock.wants_touch() && scheduler_.next_work(now) > now && stock.touch())
    now = context_.clock.read(now);
  timeline_.end_wait(now);
  const Time arrival = now;
  const Duration paused_at_arrival = pauses_.total();
  const heap::Heap::Access access(machine_.heap());
  const Time start = now = context_.clock.read(now);
  const Duration paused_at_start = pauses_.total();
  const Duration collected_at_start = machine_.heap().statistics().collection_time;
  const uint8_t news = may_run_ ? run_tasks(now) : 0;

  const Duration paused = pauses_.total() - paused_at_start;
  const Duration collected = machine_.heap().statistics().collection_time - collected_at_start;
  const Time resumed = std::min(arrival + (paused_at_start - paused_at_arrival), start);
  const Time stopped = std::max(now - collected - paused, start);
  const Time collecting = std::max(now - collected, start);
  timeline_.add(Activity::kCommunicating, arrival, resumed);
  timeline_.add(machine_.evaluators() > 1 ? Activity::kCollecting : Activity::kCommunicating, resumed, start);
  timeline_.add(Activity::kEvaluating, start, stopped);
  timeline_.add(Activity::kCommunicating, stopped, collecting);
  timeline_.add(Activity::kCollecting, collecting, now);
  if (may_run_) timeline_.sample(scheduler_.code_address().value_or(0));
  report(news);
}

uint8_t Evaluation::run_tasks(Time& now) {
  const bool was_urgent = scheduler_.is_urgent();
  try {
    now = scheduler_.run(now);
  } catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    if (!trouble_) trouble_ = std::current_exception();
    may_run_ = false;
    return kAttention;
  }
  const bool is_flooded = guard_.is_flooded(room_bytes_);
  if (is_flooded) may_run_ = false;
  const bool has_changed = scheduler_.next_work(now) > now || (was_urgent && !scheduler_.is_urgent());
  return kRan | (was_urgent ? kRanUrgently : 0) | (has_changed ? kChanged : 0) |
         (is_flooded || guard_.is_pressed(room_bytes_) ? kAttention : 0) |
         (machine_.has_output() ? kOutput : 0);
}

// The loop comes round at each tick in any case.
void Evaluation::report(uint8_t news) {
  if ((news & ~news_) == 0) return;
  const uint8_t fresh = news & ~news_.fetch_or(news);
  const uint8_t pressing = kAttention | kOutput | (scheduler_.are_peers_at_work() ? kChanged : 0);
  if ((fresh & pressing) != 0 && heap::this_evaluator() != 0) context_.node.wake();
}

void Evaluation::release() {
  const heap::Heap::Access access(machine_.heap());
  scheduler_.release();
}

std::optional<std::string_view> Evaluation::input_chunk(uint64_t index) {
  const std::optional<std::string_view> chunk = input_.chunk(index);
  if (input_.has_wishes()) report(kAttention);
  return chunk;
}

}  // namespace lazuli::worker
