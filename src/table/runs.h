// Kernels for *runs*: sorted blocks, which may be packed. They work on plain words, in the heap or not.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "table/kernels.h"

namespace lazuli::table {

using Run = std::span<const Word>;
using Runs = absl::InlinedVector<Run, 16>;

// Throws Error unless it is safe to read.
void check_run(Run run);
// The result lasts until this thread unpacks again.
Entries unpacked(Run run);
// The kernel's block has no tails. It is packed if that suits it.
void write_packed(absl::FunctionRef<void(Allocate)> kernel, Allocate allocate);

// What some runs have of a zone. It lasts until this thread unpacks again.
class Overlap {
 public:
  Overlap(std::span<const Run> runs, Zone zone);

  // Then the zone must be divided, and there are no pieces.
  [[nodiscard]] bool is_too_heavy() const { return is_too_heavy_; }
  // Whether it is one piece of different hashes without tails.
  [[nodiscard]] bool is_distinct() const { return pieces_.size() == 1 && is_distinct_; }
  // None is empty.
  [[nodiscard]] std::span<const Entries> pieces() const { return pieces_; }

 private:
  absl::InlinedVector<Entries, 16> pieces_;
  bool is_too_heavy_ = false;
  bool is_distinct_ = false;
};

}  // namespace lazuli::table
