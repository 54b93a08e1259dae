#include "graph/hints/reading/read_ahead.h"

#include <algorithm>
#include <utility>

#include "policy/reading.h"

namespace lazuli::graph {
namespace {

bool is_idle(const Placeholder* record) {
  return record != nullptr && !record->is_asked() && !record->is_in_repair();
}

// A member's place is its index, counted from the end if the reader goes backwards. So is a place's member.
size_t turned(const Frontier& frontier, size_t index) {
  return frontier.is_backwards ? frontier.members.size() - 1 - index : index;
}

Placeholder* at(Placeholders& placeholders, const Frontier& frontier, size_t place) {
  return placeholders.find(frontier.members[turned(frontier, place)]);
}

// Whether everything between the last one entered and this one has been read or asked for. A packet comes to
// the elements of a list whose tail is its first field on the way back, so a reader may go either way.
bool is_next(Placeholders& placeholders, Frontier& frontier, size_t index) {
  const size_t place = turned(frontier, index);
  size_t& cursor = frontier.cursor;
  if (place + 1 < cursor && frontier.members.size() > policy::kExtras) {
    for (--cursor; cursor > place + 1 && !is_idle(at(placeholders, frontier, cursor - 1));) --cursor;
    const bool is_step_back = cursor == place + 1;
    frontier.is_backwards = frontier.is_backwards != is_step_back;
    cursor = turned(frontier, index) + 1;
    return is_step_back;
  }
  while (cursor < place && !is_idle(at(placeholders, frontier, cursor))) ++cursor;
  return std::exchange(cursor, place + 1) == place;
}

// To come to the first element of a list whose elements are all thunks is to have read none of its cells.
size_t bytes_before(const Frontier& frontier, size_t index) {
  return frontier.offsets.empty() || frontier.is_backwards
             ? frontier.bytes
             : std::min<size_t>(frontier.bytes, frontier.offsets[index]);
}

}  // namespace

void note_miss(Placeholders& placeholders, Placeholder& record) {
  if (!policy::kReadAhead || !record.reading.frontier || record.reading.wish.budget_bytes != 0) return;
  Frontier& frontier = *record.reading.frontier;
  const bool is_in_order = is_next(placeholders, frontier, record.reading.index);
  const bool is_first = frontier.misses++ == 0;
  frontier.scan_length = is_in_order ? frontier.scan_length + 1 : 0;
  const size_t bytes = std::max(2 * frontier.bytes, kFirstPacketBytes);
  const size_t extras = frontier.scan_length < 2 ? frontier.misses
                        : frontier.spark_code && frontier.order == Order::Spine
                            ? policy::kExtras
                            : 2 * (frontier.misses + frontier.extras);

  if (!is_in_order && Placeholders::id(record) == frontier.spine) {
    record.reading.wish = {.budget_bytes = 2 * bytes, .order = Order::Spine};
  } else if (is_first && is_in_order && frontier.order == Order::DepthFirst) {
    record.reading.wish = {.budget_bytes = (bytes < policy::kSlowGrowthBytes ? 1 : 2) * bytes,
                           .extras = frontier.members.size(),
                           .goes_on = true};
  } else if (record.is_ready()) {
    record.reading.wish =
        is_in_order ? Wish{kFirstPacketBytes, extras} : Wish{policy::kProbeBytes, 0, Order::BreadthFirst};
  } else {
    const bool is_probe = !is_in_order && frontier.bytes > 0 && bytes < policy::kSlowGrowthBytes &&
                          frontier.order != Order::Spine;
    record.reading.wish = {
        .budget_bytes = bytes, .extras = extras, .order = is_probe ? Order::BreadthFirst : Order::DepthFirst};
  }
  if (is_in_order || record.reading.wish.order == Order::Spine)
    record.reading.wish.read_bytes = bytes_before(frontier, record.reading.index);
}

void size_fetch(Placeholders& placeholders, const Placeholder& record, Fetch& fetch) {
  const Wish& wish = record.reading.wish;
  fetch.budget_bytes = wish.budget_bytes != 0 ? wish.budget_bytes : kFirstPacketBytes;
  fetch.read_bytes = wish.read_bytes;
  fetch.order = wish.order;
  fetch.goes_on = wish.goes_on;
  if (!policy::kReadAhead || !record.reading.frontier || record.is_in_repair()) return;

  Frontier& frontier = *record.reading.frontier;
  fetch.is_first = frontier.is_input;
  if (frontier.bytes >= 2 * kFirstPacketBytes)
    fetch.serving = std::max(fetch.serving, Fetch::Serving::NoRelay);
  // The source cannot tell which dropped extras it has already sent again.
  const Placeholder* last = placeholders.find(frontier.request);
  if (record.was_dropped && last != nullptr && last != &record && last->is_asked()) return;
  frontier.request = Placeholders::id(record);
  fetch.sure_extras = wish.extras;
  size_t wanted = frontier.is_input && frontier.misses == 1 ? policy::kInputExtras : policy::kExtras;
  wanted = wish.goes_on ? policy::kMaxScanExtras : std::clamp(wish.extras, wanted, policy::kMaxScanExtras);
  if (wish.order == Order::Spine || (record.is_ready() && !wish.goes_on && frontier.scan_length < 2))
    wanted = 0;
  if (record.source == frontier.lender) wanted = std::min(wanted, policy::kExtras);

  const std::vector<Id>& members = frontier.members;
  for (size_t i = 1;
       i < members.size() && i <= policy::kSearchedPerExtra * wanted && fetch.extras.size() < wanted; ++i) {
    const Placeholder* other =
        at(placeholders, frontier, (turned(frontier, record.reading.index) + i) % members.size());
    if (is_idle(other) && other->source == record.source && other->was_dropped == record.was_dropped) {
      fetch.extras.push_back(other->address);
    }
  }
}

std::vector<Placeholder*> scattered_followers(Placeholders& placeholders, const Placeholder& record) {
  std::vector<Placeholder*> followers;
  if (!record.reading.frontier || record.reading.frontier->scan_length < 2) return followers;
  const Frontier& frontier = *record.reading.frontier;
  const size_t first = turned(frontier, record.reading.index) + 1;
  const size_t wanted = std::min(4 * frontier.scan_length, policy::kMaxScattered);
  for (size_t place = first; place < std::min(first + wanted, frontier.members.size()); ++place) {
    Placeholder* other = at(placeholders, frontier, place);
    // Those on the same node go as extras.
    if (is_idle(other) && other->source != record.source) followers.push_back(other);
  }
  return followers;
}

}  // namespace lazuli::graph
