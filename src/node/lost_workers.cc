#include "node/lost_workers.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "policy/snapshots.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

// Deaths often come together, and a restored run has lost its copies of others' data.
constexpr Duration kLeastLoss = 5s;

}  // namespace

LostWorkers::NewRun LostWorkers::note(const store::Stats& all, size_t nodes) {
  const double evaluated =
      std::max(all.cpu_seconds() - std::exchange(evaluated_seconds_, all.cpu_seconds()), 0.0);
  const double lost = store::counter(all, "workers_lost");
  const double left = std::max(static_cast<double>(nodes) - lost, 1.0);
  const double progress = evaluated / std::max(store::counter(all, "threads"), 1.0);
  lost_seconds_ += progress * lost / left;
  const double snapshots = store::counter(all, "snapshots");
  unsaved_seconds_ = progress + (std::exchange(snapshots_, snapshots) == snapshots ? unsaved_seconds_ : 0);
  const auto heap_bytes = static_cast<uint64_t>(store::counter(all, "max_node_live_bytes"));
  // A new run begins every call of a kernel again.
  const double price = seconds(kLeastLoss + policy::price_of_moving(rollbacks_, {}, heap_bytes)) +
                       store::counter(all, "max_kernel_call_seconds");
  if (lost_seconds_ <= price) return NewRun::kNotYet;
  // Each run that keeps nothing lasts longer than the last, so the job ends even if workers keep dying.
  return lost_seconds_ > price * std::exp2(earlier_starts_) + unsaved_seconds_ ? NewRun::kEvenWithout
                                                                               : NewRun::kAfterSnapshot;
}

}  // namespace lazuli::node
