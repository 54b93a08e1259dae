// What surrounds one run's evaluation.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/disk.h"
#include "sched/clock.h"
#include "worker/seam.h"

namespace lazuli::worker {

// The node's: see node/context.h.
struct Settings {
  std::string name;
  size_t evaluators = 1;
  size_t memory_limit_bytes = 0;
  size_t machine_cores = 0;
  size_t large_job_nodes = 0;
  bool has_peers = false;
  size_t nursery_bytes = 0;
  size_t packet_bytes = 0;
  uint64_t safe_points_per_run = 0;
};

// What evaluators do. Any number of them call these at once.
class Work {
 public:
  virtual ~Work() = default;
  // When run() next has something to do for the calling evaluator. It never waits.
  virtual Time next_work(Time now) = 0;
  // Runs a slice, and advances `now`.
  virtual void run(Time& now) = 0;
  // The calling evaluator gives its core to another job.
  virtual void release() = 0;
  // It had work, but another job ran.
  virtual void on_passed_over(Time from, Time to) = 0;
};

// The evaluators. Any of them may call the first two.
class Crew {
 public:
  virtual ~Crew() = default;
  // An idle one would find work.
  virtual void on_work() = 0;
  virtual void summon_all() = 0;
  virtual void open(Work& work) = 0;
  // None will begin another slice.
  virtual void close() = 0;
};

struct Context {
  Settings settings;
  Seam& node;
  sched::Clock& clock;
  Crew& crew;
  Disk& disk;
};

}  // namespace lazuli::worker
