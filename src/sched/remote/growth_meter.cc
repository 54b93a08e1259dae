#include "sched/remote/growth_meter.h"

#include <algorithm>
#include <utility>

#include "policy/sowing.h"

namespace lazuli::sched {

bool GrowthMeter::measure(const heap::Statistics& heap, Duration worked, Time now) {
  const Start end{now, worked, heap.promoted_bytes};
  if (!start_) start_ = end;
  const uint64_t bytes = end.promoted_bytes - start_->promoted_bytes;
  if (bytes < policy::kLeastMeasuredBytes || worked <= start_->worked) return false;
  const bool is_own = std::exchange(received_bytes_, 0) * policy::kMostBytesPerReceived < bytes;
  spurt_ = is_own ? Spurt{start_->time, bytes, static_cast<double>(bytes) / seconds(worked - start_->worked)}
                  : Spurt{};
  start_ = end;
  return true;
}

bool GrowthMeter::judge(const heap::Statistics& heap) {
  if (std::exchange(major_collections_, heap.major_collections) == heap.major_collections) return false;
  judged_live_bytes_ = std::min(judged_live_bytes_, heap.live_bytes);
  const uint64_t promoted_bytes = heap.promoted_bytes - judged_promoted_bytes_;
  if (promoted_bytes < policy::kLeastMeasuredBytes) return false;
  keeps_ = static_cast<double>(heap.live_bytes - judged_live_bytes_) >=
           policy::kLeastKeptPart * static_cast<double>(promoted_bytes);
  judged_promoted_bytes_ = heap.promoted_bytes;
  judged_live_bytes_ = heap.live_bytes;
  return true;
}

}  // namespace lazuli::sched
