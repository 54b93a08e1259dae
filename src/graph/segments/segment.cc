#include "graph/segments/segment.h"

#include <utility>

namespace lazuli::graph {
namespace {

constexpr Duration kKeptTime = 1s;
constexpr Duration kSharedKeptTime = 5s;
constexpr Duration kDropInterval = 20ms;
constexpr size_t kLimitPerKeptBytes = 64;
// A smaller segment is as cheap to seal again as to offer.
constexpr size_t kLeastKeptExits = 64;

}  // namespace

size_t wait_bytes(const Tables& tables, PeerId peer) {
  // Besides the round trip: a turn at each end, and the packet.
  constexpr Duration kOverhead = 1ms;
  // No link is faster than packing and unpacking are.
  constexpr double kMostBytesPerSecond = 120e6;
  if (tables.options.packet_bytes != 0) return 4 * tables.options.packet_bytes + 32;
  const net::LinkEstimate link = tables.host.estimate(tables.links.peer(peer));
  return static_cast<size_t>(seconds(link.round_trip + kOverhead) *
                             std::min(link.bytes_per_second, kMostBytesPerSecond));
}

void report_drop(Tables& tables, Address address, PeerId source) {
  if (!Ranges::covers(address) || source == kSelf) return;
  const RangePointer range = tables.ranges.range_of(address);
  if (!range || range->is_sparse)
    tables.links.write_address(write_step(tables.links, source, Step::Forget), address, source);
}

Segment::~Segment() {
  for (const Address address : exits_) tables_.holds.release(kSelf, address);
}

void Segment::add_chunk(std::string chunk) {
  bytes += chunk.size();
  chunks.push_back(std::move(chunk));
}

void Segment::add_exit(Entry entry) {
  tables_.holds.add(kSelf, entry);
  exits_.push_back(tables_.directory.address(entry));
}

void Segment::add_copy(Address address, Value copy) {
  exits_.push_back(address);
  has_copies_ = true;
  if (!copy.is_evaluated() && copy.header().pointers() > 0) copies_.emplace_back(tables_.heap, copy);
}

void Segment::add_base(Range& base) {
  if (last_base_ == nullptr || last_base_->range.get() != &base) last_base_ = &bases_[&base];
  if (last_base_->mentions++ == 0) last_base_->range = base.shared_from_this();
}

bool Segment::suits(PeerId peer, const std::function<bool(const Range&)>& is_coming) const {
  // The variables of a copy have no route.
  if (has_copies_ && tables_.links.peer(peer) == tables_.options.root) return false;
  size_t missing = 0;
  for (const auto& [key, base] : bases_)
    missing += base.range->is_at(peer) || is_coming(*base.range) ? 0 : base.mentions;
  return missing * exit_bytes(tables_.options) <= plain_bytes;
}

Segment& Segments::add(RangePointer range, bool is_common) {
  Segment& segment = all_.emplace_front(tables_, std::move(range), is_common);
  by_name_[{segment.name().origin, segment.name().slot}] = &segment;
  return segment;
}

Segment* Segments::find(Address name) {
  const auto found = by_name_.find({name.origin, name.slot});
  return found == by_name_.end() || found->second->state == Segment::State::Broken ? nullptr : found->second;
}

Time Segments::step(Time now) {
  if (now >= drop_at_) {
    drop_idle(now);
    drop_at_ = now + kDropInterval;
  }
  return all_.empty() ? kNever : drop_at_;
}

void Segments::drop_idle(Time now) {
  size_t room_bytes = tables_.heap.limit_bytes() / kLimitPerKeptBytes;
  all_.remove_if([&](const Segment& segment) {
    if (segment.state == Segment::State::Growing || !segment.subscribers.empty()) return false;
    if (segment.state == Segment::State::Complete && segment.is_common &&
        now < segment.used_at +
                  (segment.takers.size() > 2 || segment.was_passed_on ? kSharedKeptTime : kKeptTime) &&
        segment.cost() <= room_bytes && segment.cost() >= kLeastKeptExits * exit_bytes(tables_.options)) {
      room_bytes -= segment.cost();
      return false;
    }
    const auto named = by_name_.find({segment.name().origin, segment.name().slot});
    if (named != by_name_.end() && named->second == &segment) by_name_.erase(named);
    return true;
  });
  bytes_ = 0;
  for (const Segment& segment : all_) bytes_ += segment.bytes;
}

}  // namespace lazuli::graph
