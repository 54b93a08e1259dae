#include "graph/fetching/read_ahead.h"

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

constexpr size_t kMaxProbeBytes = size_t{16} << 10;
constexpr size_t kMinExtras = 32;
// A spark can do nothing until it has its input, and a small table of thunks should take one round trip.
constexpr size_t kMinInputExtras = 256;
constexpr size_t kMaxExtras = size_t{16} << 10;
constexpr size_t kSearchedPerExtra = 4;
// A frontier is being read densely once one placeholder in so many has been entered.
constexpr size_t kDense = 4;
constexpr size_t kDenseWithoutCredit = 16;
// So few placeholders are a spark's variables or a record's fields, and not the branches of one structure.
constexpr size_t kFewMembers = 8;
constexpr size_t kProbeBytes = 256;
constexpr size_t kProbesPerDoubling = 3;
constexpr size_t kMaxDoublings = 9;
constexpr size_t kExtrasPerMove = 8;
// A large frontier is probably an array, and it is worth asking whether its thunks have moved.
constexpr size_t kMembersPerExtra = 256;

constexpr size_t kMaxScattered = 64;

bool is_idle(const Placeholder* record) {
  return record != nullptr && record->asked == kNoPeer && record->failures == 0;
}

// Whether everything before the placeholder has been read or asked for.
bool is_next(Placeholders& placeholders, Frontier& frontier, size_t index) {
  while (frontier.cursor < index && !is_idle(placeholders.find(frontier.members[frontier.cursor])))
    ++frontier.cursor;
  return std::exchange(frontier.cursor, index + 1) == index;
}

size_t extras_after(Frontier& frontier, size_t dense) {
  const size_t received = frontier.misses + frontier.extras;
  const size_t size = frontier.members.size();
  const size_t by_use =
      frontier.scan_length > 1 ? 2 * received : std::min(received, received * frontier.misses * dense / size);
  const size_t by_moves = std::exchange(frontier.moves, frontier.moves / 2) * kExtrasPerMove;
  return std::max({by_use, by_moves, frontier.eagerness, std::min(frontier.misses, size / kMembersPerExtra)});
}

// What a depth-first packet leaves is few large pieces, so a second miss already shows that the reader wants
// them.
bool is_sparse(const Frontier& frontier) {
  const size_t size = frontier.members.size();
  const size_t most_misses = 1 + (frontier.order == Order::BreadthFirst ? size / kDense : 0);
  return frontier.order != Order::Spine && frontier.eagerness == 0 && frontier.moves == 0 &&
         (size > kFewMembers || frontier.probes > 0) && frontier.misses <= most_misses;
}

}  // namespace

void note_miss(Placeholders& placeholders, Placeholder& record, ProbeCredit& credit, Time now) {
  if (!record.frontier || record.wish.budget_bytes != 0) return;
  Frontier& frontier = *record.frontier;
  const bool is_in_order = is_next(placeholders, frontier, record.index);
  const bool is_first = frontier.misses == 0;
  frontier.scan_length = is_in_order ? frontier.scan_length + 1 : 0;
  Wish& wish = record.wish;

  wish = {.budget_bytes = std::max(2 * frontier.bytes, kFirstPacketBytes),
          .extras = extras_after(frontier, credit.has_any(now) ? kDense : kDenseWithoutCredit)};
  ++frontier.misses;

  if (is_first && Placeholders::id(record) == frontier.spine) {
    wish = {.budget_bytes = 2 * wish.budget_bytes, .order = Order::Spine};
  } else if (is_first && is_in_order && frontier.order == Order::DepthFirst) {
    const size_t growth = wish.budget_bytes < kMaxProbeBytes ? 1 : 2;
    wish = {.budget_bytes = growth * wish.budget_bytes, .extras = frontier.members.size(), .goes_on = true};
  } else if (wish.extras >= kEagerExtras && frontier.moves == 0 && frontier.order != Order::Spine) {
    wish.is_eager = true;
    wish.extras = std::min(wish.extras, kMaxExtras);
  } else if (!is_in_order && credit.has_any(now) && is_sparse(frontier)) {
    credit.spend(now);
    wish = {.budget_bytes = kProbeBytes << std::min(frontier.probes / kProbesPerDoubling, kMaxDoublings),
            .order = Order::BreadthFirst,
            .probes = frontier.probes + 1};
  } else if (wish.extras < 2 && !is_in_order && frontier.bytes > 0 && wish.budget_bytes < kMaxProbeBytes &&
             frontier.order != Order::Spine) {
    wish.order = Order::BreadthFirst;
  }
}

void size_fetch(Placeholders& placeholders, const Placeholder& record, Fetch& fetch) {
  fetch.budget_bytes = record.wish.budget_bytes != 0 ? record.wish.budget_bytes : kFirstPacketBytes;
  fetch.order = record.wish.order;
  fetch.goes_on = record.wish.goes_on;

  if (!record.frontier || record.failures > 0) return;

  fetch.is_element =
      fetch.order != Order::Spine && !fetch.goes_on && record.wish.probes == 0 &&
      (record.frontier->order == Order::Spine || (record.holder != record.source && record.redirects == 0));
  fetch.is_first = record.frontier->is_input;
  fetch.is_settled = record.frontier->bytes >= 2 * kFirstPacketBytes;
  // The source cannot tell which dropped extras it has already sent again.
  const Placeholder* last = placeholders.find(record.frontier->request);
  if (record.was_dropped && last != nullptr && last != &record && last->asked != kNoPeer) return;
  record.frontier->request = Placeholders::id(record);
  const std::vector<Id>& members = record.frontier->members;
  fetch.sure_extras = record.wish.extras;
  const size_t least = record.frontier->is_input ? kMinInputExtras : kMinExtras;
  const size_t wanted =
      std::clamp(record.wish.extras, record.wish.order == Order::Spine || record.wish.probes > 1 ? 0 : least,
                 kMaxExtras);

  for (size_t i = 1; i < members.size() && i <= kSearchedPerExtra * wanted && fetch.extras.size() < wanted;
       ++i) {
    const Placeholder* other = placeholders.find(members[(record.index + i) % members.size()]);
    if (is_idle(other) && other->source == record.source && other->was_dropped == record.was_dropped) {
      fetch.extras.push_back(other->address);
    }
  }
}

void note_move(const Placeholder& record) {
  if (record.frontier) ++record.frontier->moves;
}

std::vector<Placeholder*> scattered_followers(Placeholders& placeholders, const Placeholder& record) {
  std::vector<Placeholder*> followers;
  if (!record.frontier || record.frontier->scan_length < 2) return followers;
  const std::vector<Id>& members = record.frontier->members;
  const size_t wanted = std::min(4 * record.frontier->scan_length, kMaxScattered);
  for (size_t i = record.index + 1; i < std::min(record.index + 1 + wanted, members.size()); ++i) {
    Placeholder* other = placeholders.find(members[i]);
    // Those on the same node go as extras.
    if (is_idle(other) && other->source != record.source) followers.push_back(other);
  }
  return followers;
}

}  // namespace lazuli::graph
