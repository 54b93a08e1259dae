// One seeded run: a program, and a cluster and some faults that the seed chooses. It checks that
//   - the job ends once the faults have stopped, within a bound on events, with the answer of `lazuli eval`;
//   - all observations of a value agree (observer.h);
//   - without faults, nothing is repaired, restarted or evaluated twice;
//   - no process sends more than eight copies of a block;
//   - every node lets go of the job afterwards.
#pragma once

#include <cstdint>
#include <functional>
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
  uint64_t events = 0;
  uint64_t fingerprint = 0;  // Of every delivery and its time.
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
  // Nodes keep spilling all that they can, as full ones do, and then lose their links to its keepers.
  kLostSpills,
};

// It is told the program and the settings before each run begins.
using Announce = std::function<void(std::string_view)>;

Verdict run_scenario(uint64_t seed, const Shape& shape, Faults faults, const Announce& announce = {});

}  // namespace lazuli::simulation
