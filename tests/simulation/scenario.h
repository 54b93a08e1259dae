// One seeded run: a program, and a cluster and some faults that the seed chooses. It checks that
//   - the job ends once the faults have stopped, with the answer of `lazuli eval`;
//   - all observations of a value agree (observer.h);
//   - without faults, nothing is repaired, restarted or evaluated twice;
//   - no process sends more than eight copies of a block;
//   - every node lets go of the job afterwards.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"
#include "simulation/shapes.h"
#include "store/job.pb.h"

namespace lazuli::simulation {

struct Verdict {
  std::string story;    // What was run, and what was done to it.
  std::string problem;  // Empty if all was well.
  store::Stats stats;
  size_t faults = 0;
  bool must_be_repaired = false;  // One node was killed, and nothing called for a restart.
  Duration time{};                // Virtual, from submission to the answer.
};

enum class Faults : uint8_t {
  kMixed,  // The seed chooses one of the others.
  kAny,
  kNone,
  kOneKill,  // Of a node other than the root.
  // The root or every node is lost, several times, each after a snapshot. The job must never start from
  // `main`.
  kRollbacks,
  kRollbacksAndAny,  // Likewise, with other faults while snapshots are taken and restored.
};

Verdict run_scenario(uint64_t seed, const Shape& shape, Faults faults);

}  // namespace lazuli::simulation
