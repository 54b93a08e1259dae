// One seeded run of the store: users work while faults strike, then the faults stop and all must settle.
#pragma once

#include <cstdint>
#include <ranges>
#include <string>

#include "store/records/rule.h"

namespace lazuli::store {

struct ChaosReport {
  std::string violation;  // The first broken promise, or empty.
  uint64_t acknowledged = 0;
  uint64_t refused = 0;
  uint64_t unknown = 0;
  uint64_t faults = 0;
  uint64_t disks_lost = 0;
  uint64_t fingerprint = 0;
};

// With the second, one replica after another misses writes, and is left with one that has lost them.
// With the third, replicas hand over before that.
enum class Faults : uint8_t { kOfAllKinds, kOfMemory, kOfHeirs };

// From 1 on, unless LAZULI_STORE_SEEDS and LAZULI_STORE_FIRST_SEED choose others.
std::ranges::iota_view<uint64_t, uint64_t> chaos_seeds(uint64_t usual_count);

ChaosReport run_chaos(uint64_t seed, Rule broken = Rule::kNone, Faults faults = Faults::kOfAllKinds);

}  // namespace lazuli::store
