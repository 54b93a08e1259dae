// Sets the hints (base/switch.h) for one seeded run. It draws on Hint::all(), so a new hint is tried as soon
// as it is declared. Not thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/switch.h"

namespace lazuli::simulation {

class HintTrial {
 public:
  enum class Kind : uint8_t {
    kNone,
    kEach,    // One hint is off or forced, on every node. Successive seeds take them all in turn.
    kRandom,  // Every node has a random setting of every hint.
  };

  // The settings last for as long as it lives. There is one at a time.
  HintTrial(Kind kind, uint64_t seed);
  HintTrial(const HintTrial&) = delete;
  HintTrial& operator=(const HintTrial&) = delete;
  ~HintTrial();

  // The node with this seed is about to run.
  static void turn_to(uint64_t node_seed);
  // For a run's story.
  [[nodiscard]] const std::string& description() const { return description_; }

 private:
  std::vector<std::pair<Switch*, Switch::Setting>> before_;
  std::string description_;
};

}  // namespace lazuli::simulation
