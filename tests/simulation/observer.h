// Checks the promise that a value, once seen, is the same wherever it is seen again. Now and then it reads
// the top of every value that has an address, on every node, and compares that with all that it has read
// before. Less often it reads deep into each. It evaluates nothing, so it does not change the run.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "simulation/cluster.h"

namespace lazuli::simulation {

// A program marks a thunk that must be evaluated once with a line of the log that begins "once ", or
// "once costly" at the end of one that may have grown from a copy.
std::optional<std::string> repeated_entry(std::string_view log);

class Observer {
 public:
  // The promise is known to fail for this: see docs/promises.md.
  struct Exemptions {
    bool names_of_tables;
  };

  explicit Observer(Cluster& cluster, Exemptions exemptions = {true})
      : cluster_(cluster), exemptions_(exemptions) {}

  // Call it after every event. Returns false once two observations have disagreed.
  bool on_event();
  [[nodiscard]] const std::string& disagreement() const { return disagreement_; }

 private:
  // A way of looking, with a pace of its own.
  struct Gaze {
    int depth = 0;
    int64_t objects_per_value = INT64_MAX;
    int64_t objects_per_event = 0;
    int64_t credit = 0;  // In objects that it may read.
  };

  // `place` is a hash of an address and of a path from it.
  struct Sight {
    uint64_t place;
    uint64_t head;
    const net::Peer* origin;
    uint64_t slot;
  };

  bool is_name_of_table(Value value);
  void look_at(size_t node, Gaze& gaze);
  void see(Sight sight, Value value, int depth);
  void compare_sights(size_t node);

  Cluster& cluster_;
  const Exemptions exemptions_;
  absl::flat_hash_map<uint64_t, uint64_t> heads_;  // By place.
  std::vector<Sight> sights_;                      // That have yet to be compared.
  std::array<Gaze, 2> gazes_{Gaze{.depth = 3, .objects_per_event = 40},
                             Gaze{.depth = 64, .objects_per_value = 256, .objects_per_event = 10}};
  int64_t objects_left_ = 0;  // Of the value that is being read.
  std::string disagreement_;
};

}  // namespace lazuli::simulation
