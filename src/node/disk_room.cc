#include "node/disk_room.h"

#include <algorithm>
#include <ranges>

namespace lazuli::node {
namespace {

constexpr Duration kHalfDay = 12h;
constexpr Duration kInterval = 1min;
constexpr Duration kWatchingInterval = 1s;
// Between two runs the room is free only for a moment: the last file goes slowly, and the next fills fast.
constexpr Duration kChangeOfRuns = 5s;
constexpr Duration kIntervalInChange = 20ms;
// With the first, which is not watched, that is five runs of about a minute.
constexpr int kMostOutgrownRuns = 4;
constexpr int kMostHalvings = 40;
// One write can have this much, and is refused whole.
constexpr size_t kSlackBytes = size_t{16} << 20;

}  // namespace

void DiskRoom::measure(Time now) {
  if (!measured_at_ || now >= half_ends_at_) {
    most_bytes_ = {0, most_bytes_[0]};
    half_ends_at_ = now + kHalfDay;
  }
  measured_at_ = now;
  std::erase_if(records_, [&](const auto& entry) { return now >= entry.second.last_run + 2 * kHalfDay; });
  const std::optional<size_t> bytes = gauge_();
  if (!bytes) return;
  most_bytes_[0] = std::max(most_bytes_[0], *bytes);
  for (Record& record : records_ | std::views::values) {
    record.most_bytes = std::max(record.most_bytes, *bytes);
    record.least_bytes = std::min(record.least_bytes, *bytes);
  }
}

Time DiskRoom::step(Time now) {
  if (!gauge_) return kNever;
  Duration interval = records_.empty() ? kInterval : kWatchingInterval;
  for (const Record& record : records_ | std::views::values) {
    if (now < record.last_run + kChangeOfRuns) interval = kIntervalInChange;
  }
  if (!measured_at_ || now >= *measured_at_ + interval) measure(now);
  return measured_at_.value_or(now) + interval;
}

size_t DiskRoom::begin_run(const std::string& job, size_t most_bytes, Time now) {
  const auto found = records_.find(job);
  if (found == records_.end()) return most_bytes;
  Record& record = found->second;
  if (now >= record.last_run + kChangeOfRuns) record.most_bytes = 0;
  record.least_bytes = SIZE_MAX;
  record.last_run = now;
  measure(now);
  if (record.most_bytes / 2 > record.usual_bytes + kSlackBytes) record.outgrown_runs = 0;
  if (record.outgrown_runs < kMostOutgrownRuns) return most_bytes;
  return std::min(most_bytes, record.usual_bytes / 8 * 7 >> (record.outgrown_runs - kMostOutgrownRuns));
}

void DiskRoom::on_refused_run(const std::string& job, bool have_others_spilled, Time now) {
  if (!gauge_) return;
  Record& record = records_[job];
  record.last_run = now;
  record.usual_bytes = std::max({record.usual_bytes, most_bytes_[0], most_bytes_[1]});
  const bool has_outgrown = record.most_bytes >= record.usual_bytes / 3 * 2 &&
                            record.least_bytes <= kSlackBytes && !have_others_spilled;
  // One reading that has missed the room does not undo the rest, but a fault lifts a lowered allowance at
  // once.
  record.outgrown_runs = has_outgrown ? std::min(record.outgrown_runs + 1, kMostHalvings)
                                      : std::clamp(record.outgrown_runs - 1, 0, kMostOutgrownRuns - 1);
  record.most_bytes = 0;
}

}  // namespace lazuli::node
