#include "store/services/allowances.h"

#include <spdlog/spdlog.h>

namespace lazuli::store {
namespace {

constexpr Duration kLookInterval = 1s;
constexpr std::chrono::milliseconds kLongestWeight = 100 * 365 * 24h;

enum class Part : uint8_t { kWeight, kWeightForAWhile, kQuota };

// A user's records sort in the order of their parts.
std::string key_for(const std::string& user, Part part) {
  Hash suffix;
  suffix.bytes.back() = static_cast<uint8_t>(part);
  return key_of(Kind::kAllowance, Hash::of(user), suffix.view());
}

}  // namespace

Allowances::Allowances(Executor& executor, Ledger& ledger, Roster& roster, const WallClock& clock)
    : executor_(executor), ledger_(ledger), roster_(roster), clock_(clock), resting_(executor) {
  executor_.spawn(follow());
}

std::vector<Record> Allowances::records_for(const SetAllowance& request, uint64_t now_ms) {
  const Allowance& wanted = request.allowance();
  std::vector<Record> records;
  const auto add = [&](Part part, Allowance value) {
    value.set_user(wanted.user());
    records.push_back(make_record(key_for(wanted.user(), part), request.serial(), value.SerializeAsString()));
  };
  if (wanted.has_weight()) {
    const bool is_in_range = wanted.weight() >= kLeastWeight && wanted.weight() <= kMostWeight;
    if (!is_in_range) refuse("a weight is from {} to {}", kLeastWeight, kMostWeight);
    Allowance weight;
    weight.set_weight(wanted.weight());
    if (request.weight_ms() > 0)
      weight.set_until_unix_ms(now_ms + std::min<uint64_t>(request.weight_ms(), kLongestWeight.count()));
    add(request.weight_ms() > 0 ? Part::kWeightForAWhile : Part::kWeight, weight);
  }
  if (wanted.has_quota_bytes() || request.ends_quota()) {
    Allowance quota;
    if (wanted.has_quota_bytes()) quota.set_quota_bytes(wanted.quota_bytes());
    add(Part::kQuota, quota);
  }
  return records;
}

void Allowances::on_stored(const Record& record) {
  if (kind_of(record.key()) != Kind::kAllowance) return;
  life_ = 0;
  resting_.set(true);
}

const std::map<std::string, Allowance>& Allowances::by_user() {
  const uint64_t now_ms = clock_.unix_ms();
  if (life_ == ledger_.life() && now_ms < until_ms_) return by_user_;
  std::map<std::string, Allowance> found;
  std::map<std::string, uint64_t> weight_serials;
  uint64_t until_ms = UINT64_MAX;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kAllowance))) {
    const auto part = ledger_.get_as<Allowance>(summary.key()).value_or(Allowance());
    if (part.has_weight()) {
      const bool has_run_out = part.until_unix_ms() != 0 && part.until_unix_ms() <= now_ms;
      if (std::exchange(weight_serials[part.user()], summary.rank()) > summary.rank() || has_run_out)
        continue;
      if (part.until_unix_ms() != 0) until_ms = std::min(until_ms, part.until_unix_ms());
    }
    if (part.has_weight() || part.has_quota_bytes()) found[part.user()].MergeFrom(part);
  }
  life_ = ledger_.life();
  until_ms_ = until_ms;
  return by_user_ = std::move(found);
}

std::optional<uint64_t> Allowances::quota_of(const std::string& user) {
  try {
    by_user();
  } catch (const StoreError& error) {
    spdlog::debug("the quota of {}: {}", user, error.what());
  }
  const auto found = by_user_.find(user);
  if (found == by_user_.end() || !found->second.has_quota_bytes()) return std::nullopt;
  return found->second.quota_bytes();
}

Task<> Allowances::publish() {
  Weights weights;
  for (const auto& [user, allowance] : by_user()) {
    if (allowance.has_weight()) weights[user] = allowance.weight();
  }
  roster_.set_weights(std::move(weights));
  co_return;
}

Task<> Allowances::follow() {
  while (true) {
    resting_ = Future<bool>(executor_);
    co_await succeeds(publish());
    resting_.set_after(kLookInterval, true);
    co_await resting_;
  }
}

}  // namespace lazuli::store
