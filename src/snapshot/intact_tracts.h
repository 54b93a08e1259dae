// Spares a HeapWriter the tracts that have not changed since its last part.
//
// Note [Intact tracts]
// Only a major collection moves or frees an old object. So until the next one, a tract whose memory has the
// same hash as at the last part is *intact*: it still has the objects that were marked in it, with the same
// fields. The first pointer into it brings all of those marks back, even if some have become garbage. Then:
//
//     all the tracts that it points to are intact    their marks come back too, and it is not read again
//     otherwise                                      its fields are roots, and it is encoded again
//
// In the first case its blob is the same as before, unless it or one of those has gained a mark. That happens
// if an object that no root of the last part reached has been found again, as in a memo table.
//
// A tract that is loaded into a chunk of its own is intact from then on. So a job whose runs are short may
// never have a major collection, and all of its heap is traced again whenever that has doubled.
#pragma once

#include <optional>
#include <vector>

#include "heap/heap.h"
#include "snapshot/recollection.h"
#include "snapshot/slabs.h"

namespace lazuli::snapshot {

// What the fields of one tract's small objects lead to.
struct Outlook {
  void add_target(size_t number) {
    if (targets.empty() || targets.back() != number) targets.push_back(number);
  }

  std::vector<uint32_t> targets;  // With repeats.
  bool is_open = false;           // As in PlainTract.
  bool is_plain = true;
};

// The tract must be counted. Nothing unless it is worth remembering. It lacks its blob. Thread-safe.
std::optional<PlainTract> describe(const Tract& tract, Outlook outlook, const blob::Key& key);

class IntactTracts {
 public:
  // It forgets the tracts that are not intact.
  IntactTracts(const heap::Heap& heap, Recollection& last, size_t threads);

  // For each tract, as it is first covered.
  void recall(Tract& tract) const;
  // Goes on from the tracts that have been covered since the last call. Gives nothing once there are no more.
  std::optional<std::vector<Value>> follow(Slabs& slabs);

  // For when all is marked and counted.
  [[nodiscard]] std::optional<blob::Id> blob_of(const Tract& tract, const Slabs& slabs) const;

 private:
  [[nodiscard]] const PlainTract* find(size_t number) const;

  Recollection& last_;
  size_t threads_;
  size_t followed_ = 0;
};

}  // namespace lazuli::snapshot
