#include "graph/hints/reading/purses.h"

#include <algorithm>

#include "policy/reading.h"

namespace lazuli::graph {

int64_t Purses::least_bytes() const {
  const size_t fixed_bytes = tables_.options.packet_bytes;
  return static_cast<int64_t>(fixed_bytes != 0 ? fixed_bytes : kLargePacketBytes);
}

const std::shared_ptr<Purse>& Purses::of_results(const Frontier& result, size_t index) {
  std::shared_ptr<Purse>& purse = results_[{*result.spark_code, result.order == Order::Spine ? index : 0}];
  if (!purse) purse = std::make_shared<Purse>();
  return purse;
}

bool Purses::is_open(Id request) const {
  const Placeholder* record = tables_.placeholders.find(request);
  return record != nullptr && record->is_asked();
}

void Purses::join(Purse& purse, Id member) {
  purse.members.push_back(member);
  if (purse.members.size() < purse.prune_at) return;
  std::erase_if(purse.members, [&](Id id) { return tables_.placeholders.find(id) == nullptr; });
  purse.prune_at = 2 * purse.members.size();
}

void Purses::add(Frontier frontier, const Placeholder& asked) {
  if (asked.role == Placeholder::Role::Spark) frontier.spark_code = asked.code;
  const std::shared_ptr<Frontier> added = tables_.placeholders.add_frontier(std::move(frontier));
  if (!added) return;
  std::shared_ptr<Purse> purse = asked.reading.purse;
  for (const Id member : added->members) {
    Placeholder* record = tables_.placeholders.find(member);
    if (record == nullptr) continue;
    // The elements that hang from a spine may be for other readers.
    if (!purse || added->order == Order::Spine) purse = std::make_shared<Purse>();
    record->reading.purse = purse;
    if (record->is_ready()) join(*purse, member);
    if (record->is_ready() && added->spark_code) join(*of_results(*added, record->reading.index), member);
  }
}

// Sparks that each look up one item must not bring the whole table.
bool Purses::counts(uint64_t task) {
  if (waits_by_task_.size() == policy::kRememberedTasks) waits_by_task_.clear();
  return ++waits_by_task_[task] > policy::kWaitsPerLookUp || ++early_waits_ % policy::kEarlyWaitsPerWait == 0;
}

void Purses::earn(Purse& purse) const {
  if (purse.is_closed || ++purse.waits <= policy::kFreeWaits) return;
  purse.credit_bytes =
      std::min(least_bytes() << 2 * std::min(purse.waits - 1 - policy::kFreeWaits, policy::kGrowingWaits),
               static_cast<int64_t>(tables_.heap.limit_bytes() / policy::kLimitPerPurse));
}

// Whoever waits for two columns of one result reads rows, and so earns for all of them.
std::vector<std::shared_ptr<Purse>> Purses::earn_as_result(const Placeholder& part) {
  const Frontier& frontier = *part.reading.frontier;
  const bool has_columns = frontier.order == Order::Spine;
  if (!frontier.spark_code || (!has_columns && frontier.misses > 1)) return {};
  const bool is_row = has_columns && frontier.scan_length > 1;
  std::vector<std::shared_ptr<Purse>> earners;
  for (size_t index = is_row ? 0 : part.reading.index;
       index < (is_row ? frontier.members.size() : part.reading.index + 1); ++index) {
    Purse& purse = *earners.emplace_back(of_results(frontier, index));
    // The earlier results may be garbage, so they come last.
    if (const auto found = std::ranges::find(purse.members, frontier.members[index]);
        found != purse.members.end())
      std::ranges::rotate(purse.members, found);
    if (std::exchange(purse.last_result, frontier.members.front()) != frontier.members.front()) earn(purse);
  }
  return earners;
}

std::vector<std::shared_ptr<Purse>> Purses::earn(Placeholder& record, uint64_t task) {
  // A wait for a thunk may be one for work.
  if (!policy::kPurses || !record.reading.purse || !record.is_ready() || record.is_in_repair()) return {};
  std::vector<std::shared_ptr<Purse>> earners = earn_as_result(record);
  // A scan grows by itself. A small one may only be the first branch of many.
  const Wish& wish = record.reading.wish;
  const bool is_scan =
      wish.order == Order::Spine || (wish.goes_on && (wish.budget_bytes >= kLargePacketBytes ||
                                                      record.reading.frontier->members.size() == 1));
  if (policy::kPurses.applies(!is_scan && counts(task))) earn(*earners.emplace_back(record.reading.purse));
  return earners;
}

// One purchase at a time is open at each source. What it lists and does not bring is listed again.
std::vector<Purses::Purchase> Purses::spend(const std::shared_ptr<Purse>& purse, Placeholder* awaited) {
  std::vector<Purchase> purchases;
  // In a graph, a purchase beside its fetch would bring the same objects.
  if (awaited != nullptr && purse->credit_bytes > 0 && !is_open(purse->requests[awaited->source]))
    purchases.push_back({awaited, {.address = awaited->address, .goes_on = true}});
  std::vector<Id> listed;
  while (purse->credit_bytes > 0 && !purse->members.empty() && listed.size() < policy::kMaxListed) {
    const Id id = purse->members.front();
    purse->members.pop_front();
    Placeholder* record = tables_.placeholders.find(id);
    if (record == nullptr || record->hold.is_let_go || record->is_wanted() || record->is_asked() ||
        record->is_in_repair() || tables_.links.is_suspected(record->source))
      continue;
    listed.push_back(id);
    if (is_open(purse->requests[record->source])) continue;
    const auto found =
        std::ranges::find(purchases, record->source, [](const Purchase& one) { return one.record->source; });
    if (found == purchases.end()) {
      purchases.push_back({record, {.address = record->address, .is_ahead = true, .goes_on = true}});
    } else if (record->was_dropped == found->record->was_dropped) {
      found->fetch.extras.push_back(record->address);
    }
  }
  purse->members.insert(purse->members.begin(), listed.begin(), listed.end());
  for (auto& [record, fetch] : purchases) {
    fetch.budget_bytes = 1 + static_cast<size_t>(purse->credit_bytes) / purchases.size();
    fetch.sure_extras = fetch.extras.size();
    fetch.serving = Fetch::Serving::NoRelay;
    record->reading.purse = purse;
    purse->requests[record->source] = Placeholders::id(*record);
  }
  return purchases;
}

}  // namespace lazuli::graph
