#include "policy/forecast.h"

#include <algorithm>

namespace lazuli::policy {
namespace {

constexpr uint64_t kSteps = 100;
constexpr size_t kLeastStepsPerThird = 5;
constexpr int kMostUnevenness = 2;

}  // namespace

void Forecast::note(uint64_t made, uint64_t done, Time now) {
  const uint64_t step =
      done >= made ? kSteps
                   : static_cast<uint64_t>(kSteps * static_cast<double>(done) / static_cast<double>(made));
  if (made != made_ || step < step_)
    reached_.clear();
  else
    reached_.insert(reached_.end(), step - step_, now);
  made_ = made;
  step_ = step;
}

std::optional<Duration> Forecast::time_left(Time now) const {
  const size_t third = reached_.size() / 3;
  if (third < kLeastStepsPerThird || step_ == kSteps) return std::nullopt;
  const auto ago = [&](size_t thirds) { return reached_[reached_.size() - thirds * third]; };
  const auto [least, most] = std::minmax({ago(2) - ago(3), ago(1) - ago(2), now - ago(1)});
  const Duration per_step = (now - ago(3)) / static_cast<int64_t>(3 * third);
  const Duration left = per_step * static_cast<int64_t>(kSteps - step_);
  if (most > kMostUnevenness * least || now - reached_.back() >= left) return std::nullopt;
  return left;
}

}  // namespace lazuli::policy
