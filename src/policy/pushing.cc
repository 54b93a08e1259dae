#include "policy/pushing.h"

#include <algorithm>
#include <optional>

#include "policy/eager.h"
#include "policy/whim.h"

namespace lazuli::policy {
namespace {

// What an entry costs the node that makes it, each that is sent it, and both for each word of its value.
constexpr Duration kMakingCost = 300ns;
constexpr Duration kFilingCost = 60ns;
constexpr Duration kWordCost = 10ns;
// Letters to one reader are this far apart for each reader, so that they take a small part of one thread.
constexpr Duration kIntervalPerReader = 100us;
// A node is sent about as much as it sends, and one thread files that.
constexpr double kMostBytesPerSecond = 128e6;
constexpr Duration kStake = 50ms;
constexpr int kTimePerStake = 50;

}  // namespace

bool is_worth_an_entry(Duration cost, bool is_chosen) {
  if (const std::optional<uint64_t> any = whim()) return *any % 4 != 0;
  return kEager || cost >= (is_chosen ? 1 : 2) * kMakingCost;
}

bool is_claimed_at_once(Duration cost, bool was_so) {
  if (const std::optional<uint64_t> any = whim()) return *any % 4 == 1;
  return kEager || cost >= kIntervalPerReader / (was_so ? 8 : 2);
}

int64_t words_worth(Duration time) {
  constexpr int64_t kLeastWords = 8;
  constexpr int64_t kMostWords = 2048;
  return kEager ? kMostWords : std::clamp(time / kWordCost, kLeastWords, kMostWords);
}

int64_t key_words(Duration cost) { return 16 + words_worth(cost) / 4; }

size_t group_size() {
  constexpr size_t kGroupSize = 32;
  if (const std::optional<uint64_t> any = whim()) return 1 + *any % kGroupSize;
  return kGroupSize;
}

Duration claim_life(Duration age) {
  constexpr int kAgeParts = 8;
  constexpr Duration kLife = 50ms;
  if (const std::optional<uint64_t> any = whim()) return Duration(*any % (2 * kLife).count());
  return std::min(age / kAgeParts, kLife);
}

Duration time_to_claim(Duration round_trip) {
  if (const std::optional<uint64_t> any = whim()) return round_trip * static_cast<int64_t>(*any % 8);
  return kEager ? Duration{} : 4 * round_trip;
}

double next_delay(double delay, size_t changes, size_t contested) {
  constexpr double kCostWithoutDelay = 0.2;  // Of a thread.
  constexpr double kMostDelay = 16;
  if (const std::optional<uint64_t> any = whim()) return static_cast<double>(1 + *any % 16);
  const double repeated = static_cast<double>(contested) / static_cast<double>(changes);
  const double cost = kCostWithoutDelay / delay;
  return std::clamp(delay * (1 + std::max(1 - repeated / cost, -8.0) / 64), 1.0, kMostDelay);
}

Duration push_interval(const Push& push) {
  if (const std::optional<uint64_t> any = whim()) return kIntervalPerReader * (1 + *any % 100);
  const double rate = std::clamp(push.link_bytes_per_second / 2, 1e5, kMostBytesPerSecond);
  const std::chrono::duration<double> sending(static_cast<double>(push.bytes) / rate);
  const std::chrono::duration<double> least = kIntervalPerReader * static_cast<int64_t>(1 + push.readers);
  return std::chrono::duration_cast<Duration>(std::max(sending, push.delay * least));
}

ReaderAccount weigh_entries(ReaderAccount account, const EntriesRead& reading) {
  if (const std::optional<uint64_t> any = whim()) return {.wants = *any % 16 != 0};
  if (kEager) return {};
  if (reading.lookups == 0 && reading.saved == Duration{} && account.wants) return account;
  account.gain += reading.saved - kFilingCost * static_cast<int64_t>(reading.received) -
                  kMakingCost * static_cast<int64_t>(reading.lookups) -
                  2 * kWordCost * static_cast<int64_t>(reading.received_bytes / sizeof(uint64_t));
  if (account.gain < Duration{})
    account.gain = std::min(account.gain + reading.elapsed / kTimePerStake, Duration{});
  account.gain = std::min(account.gain, 4 * kStake);
  return {account.gain, account.gain >= (account.wants ? -kStake : Duration{})};
}

}  // namespace lazuli::policy
