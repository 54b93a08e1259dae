// Which of a job's files its snapshots name, as its root knows. A plain value.
#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "node/node.pb.h"

namespace lazuli::node {

// They sort in the order in which they were written.
std::string part_file_prefix(uint64_t attempt, uint32_t epoch);

class FilesInUse {
 public:
  explicit FilesInUse(uint64_t attempt) : attempt_(attempt) {}

  // One of an earlier run.
  void inherit(const store::SnapshotSlot& slot);
  // Before a commit, which may be stored even if it fails. Returns false if one of its bases is out of use,
  // as when the last was committed without its writer. Later cuts tell that writer so.
  bool offer(const store::Snapshot& snapshot, uint32_t epoch);
  // Returns whether it has any file.
  bool commit(uint32_t slot);

  // By their whole names.
  [[nodiscard]] wire::KeptFiles kept(uint32_t new_epoch) const;
  // By their epochs, which is short enough for every pulse. The cut must have its own.
  void describe(wire::Cut& cut) const;

 private:
  struct Named {
    uint32_t epoch = 0;
    std::set<std::string> files;
  };

  uint64_t attempt_;
  std::array<Named, 3> named_;  // By each slot, and by the last offer.
  uint32_t committed_epoch_ = 0;
  uint32_t offered_epoch_ = 0;
  std::vector<std::string> unfounded_;  // As in wire::Cut.
};

}  // namespace lazuli::node
