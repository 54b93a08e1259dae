#include "graph/hints/reading/planner.h"

#include <algorithm>

#include "policy/reading.h"

namespace lazuli::graph {

Plan Planner::plan(PeerId asker, const Fetch& fetch, Entry entry) {
  Plan plan{.reader = asker,
            .is_repair = fetch.is_repair,
            .resends = fetch.was_dropped,
            .is_in_step = !tables_.holds.has_packets_in_flight(asker),
            .is_relay = fetch.serving == Fetch::Serving::Relay};
  if (asker == kSelf) return plan;
  if (entry != kNoEntry && fetch.path.empty()) {
    Directory& directory = tables_.directory;
    if (directory.has(entry, Flag::Copy) && directory.is_reader(entry, asker)) {
      plan.resends = plan.resends || plan.is_in_step || fetch.is_repair;
      // Then the fetch has crossed with a packet that holds it.
      if (!plan.resends) return plan;
    }
    plan.lends = directory.has(entry, Flag::Private) && !fetch.is_repair && directory.readers(entry).empty();
    directory.add_reader(entry, asker);
  }
  plan.order = fetch.order;
  plan.goes_on = fetch.goes_on;
  plan.read_bytes = std::min(fetch.read_bytes, kMaxPacketBytes);
  plan.sure_extras = fetch.sure_extras;
  set_budgets(plan, fetch, entry);
  // The neighbours of a thunk are likely to be thunks too, and small.
  const bool is_thunk = entry != kNoEntry && !tables_.directory.has(entry, Flag::Copy);
  if (is_thunk)
    plan.spare_bytes = plan.lends       ? plan.budget_bytes
                       : fetch.is_first ? policy::kInputSpareBytes
                                        : std::min(plan.budget_bytes, 2 * kFirstPacketBytes);
  return plan;
}

void Planner::set_budgets(Plan& plan, const Fetch& fetch, Entry entry) {
  if (tables_.options.packet_bytes != 0) {
    plan.budget_bytes = plan.total_bytes = tables_.options.packet_bytes;
    return;
  }
  const size_t most_bytes = tables_.heap.limit_bytes() / policy::kLimitPerPacket;
  const size_t window_bytes =
      std::min(std::clamp(tables_.links.window_bytes(plan.reader), policy::kMinWindowBytes, kMaxPacketBytes),
               most_bytes);
  const bool is_depth_first = fetch.order == Order::DepthFirst;
  // A spark reads most of an input that is its alone.
  const size_t least_bytes = plan.lends && is_depth_first ? policy::kMinWindowBytes : 0;
  plan.budget_bytes = std::min(std::max(fetch.budget_bytes, least_bytes), window_bytes);
  plan.total_bytes = fetch.goes_on ? plan.budget_bytes : window_bytes;

  if (entry == kNoEntry || fetch.budget_bytes >= kLargePacketBytes || fetch.order == Order::Spine) return;
  // What costs less than another round trip goes whole. The measure leaves out addresses.
  const size_t whole_bytes =
      std::min(is_depth_first ? kLargePacketBytes : policy::kWholeProbeBytes, window_bytes / 2);
  const Value subject = tables_.directory.value(entry);
  if (measure_.fits({&subject, 1}, plan.resends ? kNoPeer : plan.reader, Measure::Scope::All, whole_bytes)) {
    plan.budget_bytes =
        std::max(plan.budget_bytes, subject.is_evaluated() || fetch.is_first ? 2 * whole_bytes : 0);
    plan.total_bytes = std::max(plan.total_bytes, plan.budget_bytes);
    plan.order = Order::DepthFirst;
  }
}

}  // namespace lazuli::graph
