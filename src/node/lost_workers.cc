#include "node/lost_workers.h"

#include <algorithm>
#include <utility>

#include "policy/snapshots.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

// Deaths often come together, and a restored run has lost its copies of others' data.
constexpr Duration kLeastLoss = 5s;

}  // namespace

bool LostWorkers::note(const store::Stats& all, size_t nodes) {
  const double evaluated =
      std::max(all.cpu_seconds() - std::exchange(evaluated_seconds_, all.cpu_seconds()), 0.0);
  const double lost = store::counter(all, "workers_lost");
  const double left = std::max(static_cast<double>(nodes) - lost, 1.0);
  lost_seconds_ += evaluated / std::max(store::counter(all, "threads"), 1.0) * lost / left;
  const auto heap_bytes = static_cast<uint64_t>(store::counter(all, "max_node_live_bytes"));
  return lost_seconds_ > seconds(kLeastLoss + policy::price_of_moving(rollbacks_, {}, heap_bytes));
}

}  // namespace lazuli::node
