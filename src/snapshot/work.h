// What the scheduler knows of a part's tasks and sparks. But for which task is the root, all of it is hints.
//
// No wait is written, but that for an attempt. A task that was blocked enters its value again.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sched/scheduler.h"
#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"

namespace lazuli::snapshot {

// Keeps the root, and the attempts that kept tasks wait for. Returns whether any was new.
bool keep_tasks(machine::Machine& machine, sched::Scheduler& scheduler, HeapWriter& heap);

// After the heap's last trace(). `more_sparks` are in no queue.
std::string write_work(machine::Machine& machine, sched::Scheduler& scheduler,
                       std::span<const Value> more_sparks, HeapWriter& heap);

// Gives the scheduler every task of the heap. Throws Error on malformed bytes.
void load_work(machine::Machine& machine, sched::Scheduler& scheduler, std::string_view bytes,
               const LoadedHeap& heap, Time now);

}  // namespace lazuli::snapshot
