// A worker as a process of its own, with the calling thread as its loop.
#pragma once

#include "base/descriptor.h"
#include "worker/shared_memory.h"

namespace lazuli::worker {

// Does once, for all the workers that this process will fork, what is slow or needs files. Throws Error if no
// worker could run here.
void prepare_for_workers();

// Serves its node until that kills it. `bell` is an eventfd that wakes the node, and the node sends its
// copies of stored data through `files`.
[[noreturn]] void run_worker(SharedMemory& shared, const Descriptor& bell, const Descriptor& files,
                             Descriptor disk);

}  // namespace lazuli::worker
