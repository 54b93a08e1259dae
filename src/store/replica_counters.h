// What a replica tells its monitoring. cli/metrics.cc says what each means.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace lazuli::store {

struct ReplicaCounters {
  bool serving = false;
  bool merged = false;
  bool nearly_full = false;
  bool results_may_be_lost = false;
  size_t peers_up = 0;
  size_t nodes = 0;
  size_t unfinished_jobs = 0;
  uint64_t requests = 0;
  uint64_t submissions = 0;
  uint64_t refusals = 0;
  uint64_t outcomes = 0;
  uint64_t assignments = 0;
  uint64_t compilations = 0;
  uint64_t copied_records = 0;
  uint64_t damaged_records = 0;
  uint64_t free_bytes = 0;
  std::map<std::string, uint64_t> bytes_by_user;
};

}  // namespace lazuli::store
