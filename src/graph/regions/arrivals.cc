#include "graph/regions/arrivals.h"

#include "base/switch.h"

namespace lazuli::graph {
namespace {

Switch kDecodeAhead{"decode-ahead", true};

constexpr size_t kMostWaiting = 4096;
constexpr uint32_t kPiecesPerSlice = 128;

}  // namespace

// A reference that was made ahead would have no route. From the leaves up, only bases and exits need any.
void Arrivals::add(const Region& region) {
  if (!kDecodeAhead || !region.is_table() || !region.manifest().bases.empty() || region.manifest().exits > 0)
    return;
  const std::scoped_lock lock(mutex_);
  if (arrivals_.size() == kMostWaiting) arrivals_.pop_front();
  arrivals_.push_back({region.label.address});
  waiting_ = arrivals_.size();
}

void Arrivals::decode() {
  std::unique_lock lock(mutex_);
  if (arrivals_.empty()) return;
  Arrival arrival = arrivals_.front();
  arrivals_.pop_front();
  waiting_ = arrivals_.size();
  lock.unlock();

  const heap::Heap& heap = regions_.heap();
  Region* region = regions_.find(arrival.address);
  if (region == nullptr || !region->supply.family->is_read_through ||
      heap.old_bytes() > heap.limit_bytes() / 2)
    return;
  const uint32_t root = region->manifest().pieces - 1;
  for (const uint32_t end = std::min(root, arrival.next + kPiecesPerSlice); arrival.next < end;
       ++arrival.next) {
    if (!regions_.decode_ahead(*region, arrival.next)) return;
  }
  if (arrival.next == root) return;
  lock.lock();
  arrivals_.push_front(arrival);
  waiting_ = arrivals_.size();
}

}  // namespace lazuli::graph
