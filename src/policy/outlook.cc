#include "policy/outlook.h"

#include <algorithm>

namespace lazuli::policy {
namespace {

constexpr size_t kLeastPoints = 4;
constexpr size_t kMostPoints = 128;
constexpr double kMostUnevenness = 3;
// A tree so lopsided that nearly all of its weight has gone, or nearly none, shows nothing of its size.
constexpr double kLeastShare = 0.03;
constexpr double kLeastShareLeft = 0.005;

}  // namespace

void Outlook::note(const Reading& reading) {
  const double work_seconds = std::max(reading.work_seconds, latest_.back().work_seconds);
  if (reading.round != round_) {
    *this = {};
    round_ = reading.round;
  }
  has_had_backlog_ = has_had_backlog_ || reading.waiting > reading.running;
  std::shift_left(latest_.begin(), latest_.end(), 1);
  latest_.back() = {reading.seconds, work_seconds, reading.waiting + reading.running / 2};
  if (++readings_ < latest_.size()) return;

  // Nodes are read at different moments, so a spark on its way may count twice, or not at all.
  const auto [least, most] = std::minmax(latest_[0].weight, latest_[2].weight);
  Point point = latest_[1];
  point.weight = std::clamp(point.weight, least, most);
  if (points_.size() < 2 || readings_ % stride_ == 0) points_.emplace_back();
  points_.back() = point;
  if (points_.size() <= kMostPoints) return;
  for (size_t i = 1; 2 * i <= kMostPoints; ++i) points_[i] = points_[2 * i];
  points_.resize(kMostPoints / 2 + 1);
  stride_ *= 2;
}

Outlook::Point Outlook::middle_of(size_t first, size_t end) const {
  Point mean;
  for (size_t i = first; i < end; ++i) {
    mean.work_seconds += points_[i].work_seconds / static_cast<double>(end - first);
    mean.weight += points_[i].weight / static_cast<double>(end - first);
  }
  return mean;
}

double Outlook::rate_from(size_t first) const {
  const size_t half = (first + points_.size()) / 2;
  const Point before = middle_of(first, half);
  const Point after = middle_of(half, points_.size());
  if (after.work_seconds <= before.work_seconds) return 0;
  return (before.weight - after.weight) / (after.work_seconds - before.work_seconds);
}

std::optional<Outlook::Estimate> Outlook::estimate(bool is_from_snapshot) const {
  if (points_.size() < kLeastPoints || !has_had_backlog_) return std::nullopt;
  const Point& now = latest_.back();
  if (now.seconds < 2 * points_.front().seconds) return std::nullopt;
  const double usual = rate_from(0);
  const double lately = rate_from(points_.size() / 2);
  if (usual <= 0 || lately > kMostUnevenness * usual || usual > kMostUnevenness * lately) return std::nullopt;
  const double rate = (usual + lately) / 2;
  const Point recent = middle_of(points_.size() - 1 - points_.size() / 16, points_.size());
  const double left = recent.weight - rate * (now.work_seconds - recent.work_seconds);
  const double done = rate * now.work_seconds;
  const double whole = std::max(left + done, is_from_snapshot ? 1.0 : 0.0);
  const Point& earlier = points_[points_.size() - 1 - points_.size() / 4];
  const double threads = (now.work_seconds - earlier.work_seconds) / (now.seconds - earlier.seconds);
  if (!(threads > 0) || left < kLeastShareLeft * whole || done < kLeastShare * left) return std::nullopt;
  return Estimate{1 - left / whole, left / rate / threads};
}

}  // namespace lazuli::policy
