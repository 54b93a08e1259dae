#include "policy/owner_speeds.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace lazuli::policy {
namespace {

// Half of all the speed is in nodes that have at least this.
double typical_speed(std::span<const Candidate> candidates) {
  std::vector<double> speeds;
  for (const Candidate& candidate : candidates) speeds.push_back(candidate.speed);
  std::ranges::sort(speeds, std::greater());
  double left = std::reduce(speeds.begin(), speeds.end()) / 2;
  return *std::ranges::find_if(speeds, [&](double speed) { return (left -= speed) <= 0; });
}

}  // namespace

std::vector<double> lateness(std::span<const Delivery> deliveries, size_t shards) {
  constexpr size_t kLeastShardsEach = 4;
  constexpr Duration kLeastTime = 20ms;
  size_t entries = 0;
  for (const Delivery& delivery : deliveries) entries += delivery.entries;
  if (!kMeasuredShares || deliveries.size() < 2 || shards < kLeastShardsEach * deliveries.size() ||
      std::ranges::count(deliveries, size_t{0}, &Delivery::entries) > 0 ||
      !kMeasuredShares.applies(std::ranges::max(deliveries, {}, &Delivery::took).took >= kLeastTime))
    return {};
  // A node may have run another's sources, or ones that post more.
  std::vector<double> times;
  for (const Delivery& delivery : deliveries)
    times.push_back(seconds(delivery.took + 1us) * delivery.share * static_cast<double>(entries) /
                    static_cast<double>(delivery.entries));
  std::vector<double> sorted = times;
  std::ranges::sort(sorted);
  for (double& time : times) time /= sorted[(sorted.size() - 1) / 2];
  return times;
}

Evidence evidence_of(size_t exchanges, Duration took) {
  if (kMeasuredShares.applies((exchanges >= 3 && took >= 4s) || (exchanges >= 2 && took >= 8s)))
    return Evidence::kLong;
  return exchanges >= 4 && took >= 250ms ? Evidence::kShort : Evidence::kNone;
}

bool may_lead(bool is_maker, size_t nodes) {
  constexpr size_t kFewNodes = 16;
  return !is_maker && nodes <= kFewNodes;
}

double judged_speed(double speed, size_t threads, bool may_lead, std::vector<double> lateness,
                    Evidence evidence) {
  constexpr double kGreat = 2.2;
  constexpr double kSmall = 1.3;
  const auto full = static_cast<double>(threads);
  const double least = evidence == Evidence::kLong ? kSmall : kGreat;
  constexpr double kLeastSpeed = 1.0 / 64;
  if (lateness.empty() || evidence == Evidence::kNone) return speed;
  std::ranges::sort(lateness);
  const size_t last = lateness.size() - 1;
  // The others wait for a slow node, so its first measure is too good. And it has few shards left to move.
  const bool is_late = lateness[last / 4] > (speed < full / 2 ? kSmall : least);
  const bool is_early = lateness[last - last / 4] < 1 / least;
  if (!is_late && !is_early) return speed;
  // One node with too much holds up all, where one with too little costs little.
  const double most = may_lead && lateness[last - last / 4] < 1 / kGreat ? 2 * full : std::max(full, speed);
  return std::clamp(speed / lateness[is_late ? last / 2 : last - last / 2], kLeastSpeed * full, most);
}

// In proportion to their speeds, except that a node takes no more than fits.
std::vector<double> shares(std::span<const Candidate> candidates, double table_bytes) {
  // A round waits for all, so a slow node loses more by its delays than it adds.
  constexpr double kLeastSpeed = 1.0 / 4;
  constexpr double kNextToNothing = 1e-9;
  constexpr double kMostOfMemory = 0.5;
  constexpr double kMostOverTheMean = 1.25;
  const double least_speed = kLeastSpeed * typical_speed(candidates);
  double memory_bytes = 0;
  for (const Candidate& each : candidates) memory_bytes += each.speed > 0 ? each.memory_bytes : 0;
  const double share_per_byte = std::max(kMostOfMemory / (table_bytes + 1), kMostOverTheMean / memory_bytes);

  struct Claim {
    size_t index;
    double speed;
    double most;
  };
  std::vector<Claim> claims;
  for (size_t i = 0; i < candidates.size(); ++i) {
    const auto& [speed, bytes, is_maker] = candidates[i];
    if (speed > 0)
      claims.push_back(
          {i, speed >= least_speed || is_maker ? speed : kNextToNothing * speed, bytes * share_per_byte});
  }
  std::ranges::sort(claims, {}, [](const Claim& claim) { return claim.most / claim.speed; });
  std::vector<double> speed_from(claims.size() + 1);
  for (size_t i = claims.size(); i-- > 0;) speed_from[i] = speed_from[i + 1] + claims[i].speed;
  std::vector<double> found(candidates.size());
  double left = 1;
  for (size_t i = 0; i < claims.size(); ++i) {
    const double share = std::min(claims[i].most, left * claims[i].speed / speed_from[i]);
    left -= share;
    found[claims[i].index] = share > kNextToNothing ? share : 0;
  }
  return found;
}

Duration time_until_retrial(int earlier_trials) { return 30s * (int64_t{1} << std::min(earlier_trials, 10)); }

}  // namespace lazuli::policy
