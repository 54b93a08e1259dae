#include "graph/segments/accounts.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "graph/segments/segment.h"

namespace lazuli::graph {
namespace {

// A wait or a use earns so many times what it costs or brings, so a reader that uses all soon gets all.
constexpr size_t kGrowth = 2;
// The first wait earns this, and every second one after it twice as much as the last.
constexpr size_t kFirstWaitBytes = 1024;
constexpr size_t kLeastRequestBytes = size_t{32} << 10;
constexpr size_t kMostSavedWaits = 256;
constexpr size_t kMostOwedWaits = 8;
constexpr size_t kMaxRoots = 2048;
constexpr size_t kSearchedPerRoot = 8;
// What it costs to list a root, even in vain.
constexpr size_t kRootBytes = 32;
// So asks that bring next to nothing soon end.
constexpr size_t kAsksPerWait = 4;

}  // namespace

// Asking the source itself lets it build the tree, but a large job keeps to the links that are open.
Accounts::Key Accounts::key_of(const Placeholder& record) const {
  if (record.role != Placeholder::Role::Value || record.failures > 0 || !record.frontier ||
      (record.is_lazy && record.frontier->family != Frontier::kInputs))
    return {};
  const PeerId source =
      record.is_relayed() && tables_.parent == kNoPeer ? record.address.origin : record.source;
  return {source == kSelf ? kNoPeer : source, record.is_lazy ? kLazyInputs : record.frontier->family};
}

void Accounts::add(const std::shared_ptr<Frontier>& frontier) {
  absl::flat_hash_set<std::pair<PeerId, uint32_t>> keys;
  ++added_;
  for (const Id member : frontier->members) {
    const Placeholder* record = tables_.placeholders.find(member);
    const Key key = record == nullptr ? Key{} : key_of(*record);
    if (key.source == kNoPeer || !keys.emplace(key.source, key.family).second) continue;
    Account& account = accounts_[key];
    account.frontiers.emplace(std::pair(frontier->lineage, UINT64_MAX - added_), frontier);
    if (account.frontiers.size() < account.prune_at) continue;
    std::erase_if(account.frontiers, [](const auto& other) { return other.second.expired(); });
    account.prune_at = 2 * account.frontiers.size();
  }
}

void Accounts::earn(Key key, size_t length) {
  constexpr size_t kElementBytes = 64;
  constexpr size_t kMaxDoublings = 20;
  Account& account = accounts_[key];
  const size_t most_bytes = kGrowth * wait_bytes(tables_, key.source);
  add_credit(key, std::min(kFirstWaitBytes << std::min(account.waits++ / 2, kMaxDoublings), most_bytes));
  if (length > 0)
    account.credit_bytes = std::max(account.credit_bytes, static_cast<int64_t>(length * kElementBytes));
}

void Accounts::earn_by_use(Key key, size_t bytes) { add_credit(key, kGrowth * bytes); }

// Tasks that each miss at a different place are going to read nearly all, and every request keeps them
// waiting.
void Accounts::earn_by_crowd(Key key, size_t waits, size_t bytes) {
  constexpr size_t kCrowd = 8;
  if (waits >= kCrowd) add_credit(key, kGrowth * bytes);
}

void Accounts::fill(Key key) { add_credit(key, kMostSavedWaits * wait_bytes(tables_, key.source)); }

void Accounts::add_credit(Key key, size_t bytes) {
  int64_t& credit_bytes = accounts_[key].credit_bytes;
  const auto most_bytes = static_cast<int64_t>(kMostSavedWaits * wait_bytes(tables_, key.source));
  credit_bytes = std::max(credit_bytes, std::min(credit_bytes + static_cast<int64_t>(bytes), most_bytes));
}

// A dense graph cannot be cut to size, so a debt is no more than could have been saved.
void Accounts::pay(Key key, size_t bytes) {
  int64_t& credit_bytes = accounts_[key].credit_bytes;
  credit_bytes = std::max(credit_bytes - static_cast<int64_t>(bytes),
                          -static_cast<int64_t>(kMostOwedWaits * wait_bytes(tables_, key.source)));
}

void Accounts::start_again(Key key) {
  Account& account = accounts_[key];
  account.credit_bytes = 0;
  account.waits = 0;
}

size_t Accounts::allowance_bytes(Key key) {
  const int64_t credit_bytes = accounts_[key].credit_bytes;
  const size_t least_bytes =
      tables_.options.packet_bytes == 0 ? kLeastRequestBytes : 3 * wait_bytes(tables_, key.source);
  return credit_bytes < static_cast<int64_t>(least_bytes) ? 0 : credit_bytes;
}

std::vector<Address> Accounts::choose_roots(Key key, const std::vector<Id>& awaited, uint64_t lineage) {
  Account& account = accounts_[key];
  const size_t wanted = std::clamp<size_t>(allowance_bytes(key) / (4 * kRootBytes), 4, kMaxRoots);
  std::vector<Address> roots;
  size_t searched = 0;
  const auto has_room = [&] { return roots.size() < wanted && searched < kSearchedPerRoot * wanted; };
  const Placeholder* first = nullptr;
  for (const Id id : awaited) {
    const Placeholder* record = tables_.placeholders.find(id);
    if (record == nullptr || key_of(*record) != key) continue;
    if (first == nullptr) first = record;
    roots.push_back(record->address);
  }
  // Returns whether any member is left.
  const auto list = [&](const Frontier& frontier, size_t start) {
    bool has_any = false;
    for (size_t i = 0; i < frontier.members.size(); ++i, ++searched) {
      if (!has_room()) return true;
      const Placeholder* record =
          tables_.placeholders.find(frontier.members[(start + i) % frontier.members.size()]);
      if (record == nullptr || record->is_let_go || key_of(*record) != key) continue;
      has_any = true;
      if (record->asked == kNoPeer && !record->is_wanted()) roots.push_back(record->address);
    }
    return has_any;
  };
  const Frontier* own = first == nullptr ? nullptr : first->frontier.get();
  if (own != nullptr) list(*own, first->index);
  // Its own lineage, and then the later ones. The earlier are likely to be garbage.
  auto& frontiers = account.frontiers;
  for (auto place = frontiers.lower_bound({lineage, 0}); has_room() && place != frontiers.end();) {
    const std::shared_ptr<Frontier> frontier = place->second.lock();
    place =
        frontier && (frontier.get() == own || list(*frontier, 0)) ? std::next(place) : frontiers.erase(place);
  }
  if (tables_.options.packet_bytes == 0)
    pay(key, roots.size() * kRootBytes + wait_bytes(tables_, key.source) / kAsksPerWait);
  return roots;
}

}  // namespace lazuli::graph
