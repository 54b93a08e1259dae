#include "graph/codec/regions/arrivals.h"

#include "policy/reading.h"

namespace lazuli::graph {

// A reference that was made ahead would have no route. From the leaves up, only bases and exits need any.
void Arrivals::add(Region& region) {
  const Manifest& manifest = region.manifest();
  Family& family = *region.supply.family;
  const bool is_worthwhile = manifest.pieces >= policy::kLeastPiecesAhead &&
                             2 * family.sample_read_bytes > family.sample_bytes &&
                             ++family.arrivals % policy::kArrivalsPerSample != 0;
  if (!manifest.bases.empty() || manifest.exits > 0 || !policy::kDecodingAhead.applies(is_worthwhile)) {
    if ((family.sample_bytes += manifest.bytes) < 2 * policy::kMostCreditBytes) return;
    family.sample_bytes /= 2;
    family.sample_read_bytes = family.sample_read_bytes / 2;
    return;
  }
  region.is_decoded_ahead = true;
  const std::scoped_lock lock(mutex_);
  if (arrivals_.size() == policy::kMostArrivals) arrivals_.pop_front();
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

  // Once a task has the root, it decodes what it needs, and may be about to let go of it all.
  Region* region = regions_.find(arrival.address);
  if (region == nullptr || !region->is_known() || !region->object(piece::kRoot).is_immediate() ||
      regions_.heap().old_bytes() > regions_.heap().limit_bytes() / 4)
    return;
  const uint32_t root = region->manifest().pieces - 1;
  const uint32_t end = std::min(root, arrival.next_piece + policy::kPiecesAheadAtOnce);
  while (arrival.next_piece < end) {
    if (!regions_.decode_ahead(*region, arrival.next_piece++)) return;
  }
  if (end == root) return;
  lock.lock();
  arrivals_.push_front(arrival);
  waiting_ = arrivals_.size();
}

}  // namespace lazuli::graph
