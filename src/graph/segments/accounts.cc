#include "graph/segments/accounts.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace lazuli::graph {
namespace {

// A wait takes a round trip, a turn at each end and a packet. It earns the bytes of so many round trips.
constexpr double kRoundTripsPerWait = 4;
constexpr size_t kGrowth = 2;
constexpr Duration kLeastRoundTrip = 300us;
// No link is faster than packing and unpacking are.
constexpr double kMostBytesPerSecond = 100e6;
// The first wait earns this, and every second one after it twice as much as the last.
constexpr size_t kFirstWaitBytes = 1024;
constexpr size_t kLeastRequestBytes = size_t{32} << 10;
constexpr size_t kMostSavedWaits = 64;
constexpr size_t kMaxRoots = 2048;
constexpr size_t kSearchedPerRoot = 8;
// What it costs to list a root, even in vain.
constexpr size_t kRootBytes = 32;

}  // namespace

// Asking the source itself lets it build the tree, but a large job keeps to the links that are open.
Accounts::Key Accounts::key_of(const Placeholder& record) const {
  if (!record.is_ready() || record.failures > 0 || !record.frontier) return {};
  const PeerId source =
      record.is_relayed && tables_.parent == kNoPeer ? record.address.origin : record.source;
  return {source == kSelf ? kNoPeer : source, record.frontier->family};
}

void Accounts::add(const std::shared_ptr<Frontier>& frontier) {
  absl::flat_hash_set<PeerId> sources;
  for (const Id member : frontier->members) {
    const Placeholder* record = tables_.placeholders.find(member);
    const Key key = record == nullptr ? Key{} : key_of(*record);
    if (key.source == kNoPeer || !sources.insert(key.source).second) continue;
    Account& account = accounts_[key];
    account.frontiers.emplace(frontier->lineage, frontier);
    if (account.frontiers.size() < account.prune_at) continue;
    std::erase_if(account.frontiers, [](const auto& other) { return other.second.expired(); });
    account.prune_at = 2 * account.frontiers.size();
  }
}

size_t Accounts::wait_bytes(PeerId source) const {
  if (tables_.options.packet_bytes != 0) return 4 * tables_.options.packet_bytes + 32;
  const net::LinkEstimate link = tables_.host.estimate(tables_.links.peer(source));
  return static_cast<size_t>(kRoundTripsPerWait * seconds(std::max(link.round_trip, kLeastRoundTrip)) *
                             std::min(link.bytes_per_second, kMostBytesPerSecond));
}

void Accounts::earn(Key key, size_t length) {
  constexpr size_t kElementBytes = 32;
  constexpr size_t kMaxDoublings = 20;
  Account& account = accounts_[key];
  const size_t most_bytes = wait_bytes(key.source);
  add_credit(key, std::min(kFirstWaitBytes << std::min(account.waits++ / 2, kMaxDoublings), most_bytes));
  if (length > 0)
    account.credit_bytes = std::max(account.credit_bytes, static_cast<int64_t>(length * kElementBytes));
}

void Accounts::earn_by_use(Key key, size_t bytes) { add_credit(key, kGrowth * bytes); }

void Accounts::add_credit(Key key, size_t bytes) {
  int64_t& credit_bytes = accounts_[key].credit_bytes;
  const auto most_bytes = static_cast<int64_t>(kMostSavedWaits * wait_bytes(key.source));
  credit_bytes = std::max(credit_bytes, std::min(credit_bytes + static_cast<int64_t>(bytes), most_bytes));
}

// A reader cannot choose the size of what it is offered, so it owes no more than it could have saved.
void Accounts::pay(Key key, size_t bytes) {
  int64_t& credit_bytes = accounts_[key].credit_bytes;
  credit_bytes =
      std::max(credit_bytes - static_cast<int64_t>(bytes), -static_cast<int64_t>(wait_bytes(key.source)));
}

void Accounts::start_again(Key key) {
  Account& account = accounts_[key];
  account.credit_bytes = 0;
  account.waits = 0;
}

size_t Accounts::allowance_bytes(Key key) {
  const int64_t credit_bytes = accounts_[key].credit_bytes;
  const size_t least_bytes =
      tables_.options.packet_bytes == 0 ? kLeastRequestBytes : 3 * wait_bytes(key.source);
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
      if (record->asked == kNoPeer && !record->is_wanted) roots.push_back(record->address);
    }
    return has_any;
  };
  const Frontier* own = first == nullptr ? nullptr : first->frontier.get();
  if (own != nullptr) list(*own, first->index);
  // Returns the next place in `frontiers`.
  const auto visit = [&](auto place) {
    const std::shared_ptr<Frontier> frontier = place->second.lock();
    return frontier && (frontier.get() == own || list(*frontier, 0)) ? std::next(place)
                                                                     : account.frontiers.erase(place);
  };
  // Its own lineage from the newest back, then the later ones, and then the earlier.
  auto& frontiers = account.frontiers;
  const auto go_back = [&](auto place, uint64_t least) {
    while (has_room() && place != frontiers.begin() && std::prev(place)->first >= least) {
      const size_t size = frontiers.size();
      visit(std::prev(place));
      if (frontiers.size() == size) --place;
    }
  };
  go_back(frontiers.upper_bound(lineage), lineage);
  for (auto place = frontiers.upper_bound(lineage); has_room() && place != frontiers.end();)
    place = visit(place);
  go_back(frontiers.lower_bound(lineage), 0);
  if (tables_.options.packet_bytes == 0) pay(key, roots.size() * kRootBytes);
  return roots;
}

}  // namespace lazuli::graph
