#include "sched/remote/spreading.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "policy/spreading.h"
#include "policy/whim.h"

namespace lazuli::sched {
namespace {

constexpr Duration kSampleTime = 50ms;

Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(time * factor); }

}  // namespace

void Spreading::step(Time now) {
  const Duration passed = std::max(now - std::exchange(stepped_at_, now), Duration{});
  const double kept = std::exp(-seconds(passed) / seconds(policy::kSlackMemory));
  slack_ = scaled(slack_, kept) + scaled(policy::kSlackMemory, (1 - kept) * (1 - busy_share_));
  starved_ = scaled(starved_, kept);
  const auto width = static_cast<int64_t>(scheduler_.evaluators());
  if ((unsampled_work_ += scaled(passed, busy_share_)) >= kSampleTime) {
    const Duration total = scheduler_.clock().process_time();
    const Duration had = (total - std::exchange(sampled_process_time_, total)) / width;
    starved_ += std::max(std::exchange(unsampled_work_, {}) - had, Duration{});
  }
  const size_t work = scheduler_.tasks().ready() + scheduler_.sparks().size();
  busy_share_ = std::min(static_cast<double>(work) / static_cast<double>(width), 1.0);
}

size_t Spreading::most_bytes(const Appetite& appetite) const {
  return std::min({appetite.vacancy.room_bytes, policy::kMostGiftBytes,
                   scheduler_.heap().limit_bytes() / policy::kLimitPerGift});
}

// A node that often waits itself does not finish last, whoever waits more.
// Of the sparks whose inputs are heavy, it takes the one that is nearest to the best size.
const SparkQueue::Group* Spreading::choose(const Appetite& appetite, Time now) {
  const Vacancy& vacancy = appetite.vacancy;
  const Duration lead = now - vacancy.idle_since - slack_ - (vacancy.is_near ? starved_ : Duration{});
  const std::optional<uint64_t> whim = policy::whim();
  if (appetite.kind != Appetite::Kind::kIdle || vacancy.room_bytes == 0 || busy_share_ < 1 ||
      !policy::kGifts.applies(whim ? *whim % 2 != 0 : lead > std::max(policy::kLeastLead, slack_ / 2)))
    return nullptr;
  const size_t best_bytes = std::min(policy::kBestGiftBytes, most_bytes(appetite) / 4);
  const auto misfit = [&](const SparkQueue::Group& group) {
    const size_t bytes = scheduler_.ballast().heavy_objects(group) * policy::kHeapBytesPerObject;
    if (policy::kGifts.is_forced()) return 0.0;
    return bytes == 0 || 2 * bytes > most_bytes(appetite) || group.number() == refused_ ||
                   scheduler_.ballast().is_in_rounds(group.code())
               ? HUGE_VAL
               : std::abs(std::log(static_cast<double>(bytes) / static_cast<double>(best_bytes)));
  };
  double least = HUGE_VAL;
  uint64_t best = 0;
  scheduler_.sparks().shallowest([&](const SparkQueue::Group& group) {
    if (const double own = misfit(group); own < least && std::ranges::count(appetite.held, group.key()) == 0)
      std::tie(least, best) = std::pair(own, group.number());
    return false;
  });
  if (least == HUGE_VAL) return nullptr;
  return scheduler_.sparks().shallowest(
      [&](const SparkQueue::Group& group) { return group.number() == best; });
}

bool Spreading::wants_nodes(Time now) {
  const Time idle_since = now - std::min(now - began_at_, policy::kSlackMemory);
  return !policy::kGifts.is_forced() &&
         has_gift({.kind = Appetite::Kind::kIdle, .vacancy = {idle_since, SIZE_MAX}}, now);
}

Batch Spreading::give(const net::Peer& thief, const net::LinkEstimate& link, const Appetite& appetite,
                      Time now) {
  const SparkQueue::Group* group = choose(appetite, now);
  if (group == nullptr) return {};
  const size_t bytes = heap_.give(group->thunk(), group->sibling(), thief, most_bytes(appetite));
  // The pause has added as much to the others' slack.
  slack_ += 2 * (scheduler_.clock().read(now) - now) +
            policy::price_of_gift(bytes > 0 ? bytes : policy::kBestGiftBytes, link.bytes_per_second);
  if (bytes == 0) refused_ = group->number();
  // The spark itself may have been in its input.
  if (bytes == 0 || !SparkQueue::is_waiting(group->thunk())) return {};
  scheduler_.ballast().on_given();
  scheduler_.ballast().on_placed(group->thunk(), /*is_arrival=*/false);
  Batch batch{.runs = {{group->rank(), 1}}, .thunks = {group->thunk()}, .is_own = true, .has_input = true};
  std::vector<SparkQueue::Spark> taken;
  scheduler_.sparks().take(*group, 1, taken);
  return batch;
}

}  // namespace lazuli::sched
