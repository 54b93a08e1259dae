#include "graph/placement.h"

#include <algorithm>

#include "graph/packets/packet.h"
#include "policy/placement.h"

namespace lazuli::graph {
namespace {

// A result's references are among so many of its objects.
constexpr size_t kHeadObjects = 256;
// An input that has more here stays, whatever it has elsewhere.
constexpr size_t kMostObjects = 4096;
constexpr size_t kUnknownBytes = kLargePacketBytes;

}  // namespace

PeerId Placement::place(Value spark, Value sibling, PeerId sender, bool is_reluctant) {
  if (tables_.placeholders.size() == 0) return kNoPeer;
  const Entry own = tables_.directory.find(spark);
  is_borrowed_ = own != kNoEntry && tables_.directory.has(own, Flag::Shared);
  sender_ = sender;
  shares_.clear();
  pending_.clear();
  next_pending_ = 0;
  for (const Value input : inputs_.of(spark, sibling)) {
    const Placeholder* record = tables_.placeholders.of(input);
    if (record != nullptr) count(*record, record->part.bytes > 0 ? record->part.bytes : kUnknownBytes);
    if (input.is_evaluated()) pending_.push_back(input);
  }
  size_t here_bytes = weigh(kHeadObjects);
  if (shares_.empty()) return kNoPeer;
  here_bytes += weigh(kMostObjects);
  if (next_pending_ < pending_.size()) return kNoPeer;
  absl::InlinedVector<size_t, 4> bytes;
  for (const Share& share : shares_) bytes.push_back(share.bytes);
  const std::optional<size_t> best = policy::best_home(bytes, here_bytes, is_reluctant ? kUnknownBytes : 0);
  return best && draws(shares_[*best].first, spark) ? shares_[*best].place : kNoPeer;
}

// A thief keeps what it was given, since the lender has weighed that. And no spark goes straight back.
bool Placement::may_follow(const Placeholder& record) const {
  if (record.failures > 0 || record.source == kSelf || record.source == kNoPeer ||
      tables_.links.is_suspected(record.source))
    return false;
  if (record.is_lent()) return true;
  return record.role == Placeholder::Role::Value && record.asked == kNoPeer &&
         (!is_borrowed_ || (sender_ != kNoPeer && record.source != sender_));
}

void Placement::count(const Placeholder& record, size_t bytes) {
  if (!may_follow(record)) return;
  const auto share = std::ranges::find(shares_, record.source, &Share::place);
  (share == shares_.end() ? shares_.emplace_back(Share{record.source, 0, record.address}) : *share).bytes +=
      bytes;
}

size_t Placement::weigh(size_t objects) {
  size_t bytes = 0;
  for (; objects > 0 && next_pending_ < pending_.size(); --objects) {
    const Value object = pending_[next_pending_++];
    const std::span<const Value> fields = object.pointers();
    bytes += least_bytes(object) + fields.size();
    for (const Value field : fields.first(std::min(fields.size(), kHeadObjects))) {
      const Value value = follow_selectors(field);
      if (value.is_evaluated()) {
        if (!value.is_immediate() && pending_.size() <= kHeadObjects + kMostObjects)
          pending_.push_back(value);
      } else if (const Placeholder* record = tables_.placeholders.of(value)) {
        if (record->role == Placeholder::Role::Spark) count(*record, kFirstPacketBytes);
        if (record->part) count(*record, std::max<size_t>(record->part.bytes, 1));
      }
    }
  }
  return bytes;
}

bool Placement::draws(Address input, Value spark) {
  Directory& directory = tables_.directory;
  if (uses_.size() >= prune_at_) {
    absl::erase_if(uses_, [&](const auto& use) {
      return directory.find(Address{std::get<0>(use.first), std::get<1>(use.first)}) == kNoEntry;
    });
    prune_at_ = 2 * uses_.size() + 1024;
  }
  Use& use = uses_[{input.origin, input.slot, spark.header().low()}];
  const Entry last = use.spark ? directory.find(use.spark) : kNoEntry;
  use.is_shared = use.is_shared || (last != kNoEntry && !directory.value(last).is_evaluated() &&
                                    directory.value(last) != spark);
  if (use.is_shared) return false;
  use.spark = directory.address(directory.name(spark));
  return true;
}

}  // namespace lazuli::graph
