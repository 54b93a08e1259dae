#include "snapshot/work.h"

#include "sched/local/rank_bytes.h"

namespace lazuli::snapshot {
namespace {

using sched::Rank;
using sched::read_rank;
using sched::SparkQueue;
using sched::TaskRecord;

enum Item : uint8_t { kRoot, kTask, kAttempt, kSpark, kScout, kSown };

}  // namespace

bool keep_tasks(machine::Machine& machine, sched::Scheduler& scheduler, HeapWriter& heap) {
  bool has_kept = false;
  for (machine::TaskId id = 0; id < machine.task_ids(); ++id) {
    const TaskRecord* task = scheduler.tasks().find(id);
    if (task == nullptr || heap.has_task(id)) continue;
    if (!task->is_root && (task->attempter == nullptr || !heap.has_task(task->attempter->id))) continue;
    heap.keep_task(id);
    has_kept = true;
  }
  return has_kept;
}

std::string write_work(machine::Machine& machine, sched::Scheduler& scheduler,
                       std::span<const Value> more_sparks, HeapWriter& heap) {
  ByteWriter out;
  ByteWriter attempts;
  const auto is_open = [&](Value thunk) { return SparkQueue::is_waiting(thunk) && heap.has(thunk); };
  const auto write_spark = [&](const Rank& rank, Value thunk) {
    if (!is_open(thunk)) return;
    out.byte(kSpark);
    write_rank(out, rank.steps.empty() ? Rank::awaited() : rank);
    out.varint(heap.mention(thunk));
  };

  for (machine::TaskId id = 0; id < machine.task_ids(); ++id) {
    const TaskRecord* task = scheduler.tasks().find(id);
    if (task == nullptr) continue;
    if (!heap.has_task(id)) {
      if (machine.task(id).state == machine::Task::State::Fresh)
        write_spark(task->rank, machine.task(id).value);
    } else if (!sched::Tasks::is_dormant(*task) || task->attempter != nullptr) {
      out.byte(task->is_root ? kRoot : kTask);
      out.varint(id);
      write_rank(out, task->rank);
      task->lists.write(out);
      out.varint(task->sparks_made);
      out.varint(task->ran_alone.count());
      out.varint(task->ran.load().count());
      out.varint(task->grain ? task->grain->code : 0);
      if (task->grain) out.varint(task->grain->depth_words);
      if (task->attempter == nullptr || !heap.has_task(task->attempter->id)) continue;
      attempts.byte(kAttempt);
      for (const uint64_t number :
           {uint64_t{task->attempter->id}, uint64_t{id}, static_cast<uint64_t>(task->patience.count())})
        attempts.varint(number);
    }
  }
  scheduler.sparks().for_each([&](Rank rank, std::span<const SparkQueue::Spark> siblings) {
    for (const SparkQueue::Spark& spark : siblings) {
      rank.steps.back() = spark.step;
      write_spark(rank, spark.thunk);
    }
  });
  for (const Value thunk : more_sparks) write_spark(Rank::awaited(), thunk);
  for (size_t evaluator = 0; evaluator < machine.evaluators(); ++evaluator) {
    for (const machine::Spark& spark : machine.sparks(evaluator).all())
      write_spark(Rank::awaited(), spark.thunk);
    if (const std::optional<Value> scout = machine.sparks(evaluator).scout(); scout && is_open(*scout)) {
      out.byte(kScout);
      out.varint(heap.mention(*scout));
    }
  }
  if (scheduler.ballast().has_sown()) out.byte(kSown);
  out.raw(attempts.view());
  return out.take();
}

void load_work(machine::Machine& machine, sched::Scheduler& scheduler, std::string_view bytes,
               const LoadedHeap& heap, Time now) {
  sched::Tasks& tasks = scheduler.tasks();
  // One that has no item runs only once something waits for it.
  const auto record_of = [&](machine::TaskId id) -> TaskRecord& {
    if (tasks.find(id) == nullptr) tasks.adopt_dormant(id);
    return *tasks.find(id);
  };
  for (ByteReader in(bytes); !in.done();) {
    const uint8_t item = in.byte();
    if (item == kScout) {
      machine.sparks().set_scout(heap.values.at(in.varint()));
    } else if (item == kSown) {
      scheduler.ballast().on_sown();
    } else if (item == kSpark) {
      const Rank rank = read_rank(in);
      const Value thunk = heap.values.at(in.varint());
      scheduler.scales().remember(thunk, rank.weight);
      scheduler.sparks().add(rank, thunk, {now, {}});
    } else if (item == kAttempt) {
      TaskRecord& attempter = record_of(heap.tasks.at(in.varint()));
      TaskRecord& task = record_of(heap.tasks.at(in.varint()));
      task.patience = Duration(in.varint());
      tasks.adopt_attempt(attempter, task, now);
    } else {
      const machine::TaskId id = heap.tasks.at(in.varint());
      TaskRecord& task = tasks.adopt(id, read_rank(in), item == kRoot);
      task.lists.read(in);
      task.sparks_made = in.varint();
      task.ran_alone = Duration(in.varint());
      task.ran = Duration(in.varint());
      if (const auto code = static_cast<uint32_t>(in.varint())) task.grain = {code, in.varint()};
      task.began_at = now;
      tasks.set_aside(task, sched::Aside::kNo);
    }
  }
  for (const auto& [old_id, id] : heap.tasks) record_of(id);
}

}  // namespace lazuli::snapshot
