#include "store/job_meter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "store/store_error.h"

namespace lazuli::store {
namespace {

// Calls come several times a second, so after a longer gap the process was stopped.
constexpr Duration kLongestGap = 2s;
constexpr Duration kLeastTimeLeft = 1ms;

}  // namespace

JobMeter::JobMeter(const RootOrder& order, Time now)
    : limits_(order.limits()),
      earlier_cpu_seconds_(order.spent().cpu_seconds()),
      spent_(order.spent()),
      counted_until_(now) {}

void JobMeter::advance(Time now, double cpu_seconds, const Progress& progress, bool could_run) {
  const Duration gap = std::clamp(now - counted_until_, Duration{}, kLongestGap);
  counted_until_ = std::max(counted_until_, now);
  const double lost = progress.demand() > 0 ? progress.lost_to_own_jobs() / progress.demand() : 0;
  if (could_run && !progress.waits_for_store())
    spent_.set_seconds(spent_.seconds() + (1 - lost) * seconds(gap));
  spent_.set_cpu_seconds(std::max(spent_.cpu_seconds(), earlier_cpu_seconds_ + cpu_seconds));
}

std::optional<std::string> JobMeter::excess() const {
  if (limits_.seconds() > 0 && spent_.seconds() >= limits_.seconds())
    return fmt::format("{}: the job ran past its limit of {:g} s", kOutOfTimeMessage, limits_.seconds());
  if (limits_.cpu_seconds() > 0 && spent_.cpu_seconds() >= limits_.cpu_seconds()) {
    return fmt::format("{}: the job used more than its --cpu-limit of {:g} s", kOutOfProcessorTimeMessage,
                       limits_.cpu_seconds());
  }
  return std::nullopt;
}

Duration JobMeter::time_left(Duration at_most) const {
  const double left = limits_.seconds() - spent_.seconds();
  // A client may send any number, or NaN.
  const bool is_near = left > 0 && left < seconds(at_most);
  if (!is_near) return at_most;
  return kLeastTimeLeft + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(left));
}

}  // namespace lazuli::store
