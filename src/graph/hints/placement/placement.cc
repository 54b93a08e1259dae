#include "graph/hints/placement/placement.h"

#include <algorithm>

#include "graph/codec/packet.h"
#include "graph/hints/placement/hands.h"
#include "graph/hints/placement/whereabouts.h"
#include "graph/names/leaves.h"
#include "policy/inputs.h"
#include "policy/placement.h"

namespace lazuli::graph {
namespace {

constexpr size_t kUnknownBytes = kLargePacketBytes;

// A restored loan is a value, but unlike those that packets leave it has no frontier.
bool was_lent(const Placeholder& record) {
  return record.role == Placeholder::Role::Loan ||
         (record.role == Placeholder::Role::Value && !record.reading.frontier);
}

}  // namespace

PeerId Placement::place(Value spark, Value sibling, PeerId sender) {
  if (tables_.placeholders.size() == 0) return kNoPeer;
  const Entry own = tables_.directory.find(spark);
  is_borrowed_ = own != kNoEntry && tables_.directory.has(own, Flag::Shared);
  sender_ = sender;
  code_ = tables_.code.of(spark.header()).number;
  is_link_ = false;
  shares_.clear();
  pending_.clear();
  next_pending_ = 0;
  size_t here_bytes = 0;
  for (const Value input : inputs_.of(spark, sibling)) {
    // Its first element says nothing of where the others are.
    if (is_hand(input)) continue;
    if (input.is_evaluated()) {
      pending_.push_back(input);
    } else {
      here_bytes += count(input, kUnknownBytes);
    }
  }
  if (const PeerId maker = shares_.empty() ? maker_of_input() : kNoPeer; maker != kNoPeer) return maker;
  // As for a shard that is paired with its number.
  if (const std::optional<Value> seed = shares_.empty() ? lone_seed() : std::nullopt)
    count(*seed, kUnknownBytes);
  here_bytes += weigh(policy::kHeadObjects);
  if (shares_.empty()) return kNoPeer;
  here_bytes += weigh(policy::kMostInputObjects);
  if (next_pending_ < pending_.size()) return kNoPeer;
  absl::InlinedVector<size_t, 4> bytes;
  for (const Share& share : shares_) bytes.push_back(share.bytes);
  const std::optional<size_t> best = policy::best_home(bytes, here_bytes);
  return best && draws(shares_[*best].first, spark) ? shares_[*best].place : kNoPeer;
}

bool Placement::would_wait(Value spark, Value sibling) {
  return std::ranges::any_of(inputs_.of(spark, sibling), [&](Value input) {
    const Placeholder* record = tables_.placeholders.of(input);
    return record != nullptr ? record->is_lent() : !input.is_evaluated() && input.header().is_blackhole();
  });
}

std::optional<Value> Placement::lone_seed() const {
  if (pending_.size() != 1) return std::nullopt;
  const std::span<const Value> fields = pending_.front().pointers();
  if (fields.size() > policy::kMaxVariables) return std::nullopt;
  std::optional<Value> seed;
  for (const Value field : fields) {
    if (is_leaf(follow(field))) continue;
    const Placeholder* record = tables_.placeholders.of(follow(field));
    if (seed || record == nullptr || !was_lent(*record)) return std::nullopt;
    seed = follow(field);
  }
  return seed;
}

// Its parts lie on many nodes, but a walk goes on into one of them without a spark, as its maker did.
PeerId Placement::maker_of_input() const {
  const Entry entry = has_sown_ && pending_.size() == 1 ? tables_.directory.find(pending_.front()) : kNoEntry;
  if (entry == kNoEntry || !tables_.directory.has(entry, Flag::Partial)) return kNoPeer;
  const PeerId maker = tables_.directory.address(entry).origin;
  return may_follow(maker, /*is_lent=*/false) && !tables_.links.is_suspected(maker) ? maker : kNoPeer;
}

// A thief keeps what it was given, since the lender has weighed that. And no spark goes straight back.
bool Placement::may_follow(PeerId home, bool is_lent) const {
  return home != kSelf && (is_lent || !is_borrowed_ || (sender_ != kNoPeer && home != sender_));
}

size_t Placement::count(Value remote, size_t unknown_bytes) {
  const std::optional<Whereabouts> found = whereabouts(tables_, regions_, remote);
  if (!found) return 0;
  if (found->home == kSelf) return found->bytes;
  const Placeholder* record = tables_.placeholders.of(remote);
  const bool is_lent = record != nullptr && record->is_lent();
  // What has been asked for is on its way here.
  if (record != nullptr && !is_lent && (record->role != Placeholder::Role::Value || record->is_asked()))
    return 0;
  if (is_lent && record->code == code_) {
    if (links_.contains(record->address)) return 0;
    is_link_ = true;
  }
  if (may_follow(found->home, is_lent)) {
    add(found->home, found->bytes > 0 ? found->bytes : unknown_bytes,
        {found->name, record == nullptr ? Reference::of(remote).piece : 0});
  }
  return 0;
}

// A look at the top of a shard must not make this node its owner.
bool Placement::count_decoded(Value object) {
  const Origin origin = Origins::may_have(object.header()) ? regions_.origins().find(object) : Origin{};
  if (!origin || origin.piece != piece::kRoot || !may_follow(origin.region->home(), false) ||
      tables_.links.is_suspected(origin.region->home()))
    return false;
  const Region& region = *origin.region;
  add(region.home(), region.is_known() ? region.manifest().weight_bytes : region.label.estimate_bytes,
      {region.label.address, origin.piece});
  return true;
}

void Placement::add(PeerId home, size_t bytes, Name name) {
  if (bytes == 0) return;
  const auto share = std::ranges::find(shares_, home, &Share::place);
  (share == shares_.end() ? shares_.emplace_back(Share{home, 0, name}) : *share).bytes += bytes;
}

size_t Placement::weigh(size_t objects) {
  size_t bytes = 0;
  for (; objects > 0 && next_pending_ < pending_.size(); --objects) {
    const Value object = pending_[next_pending_++];
    if (count_decoded(object)) continue;
    const std::span<const Value> fields = object.pointers();
    bytes += least_bytes(object) + fields.size();
    for (const Value field : fields.first(std::min(fields.size(), policy::kHeadObjects))) {
      const Value value = follow_selectors(field);
      if (value.is_evaluated()) {
        if (!value.is_immediate() && pending_.size() <= policy::kHeadObjects + policy::kMostInputObjects)
          pending_.push_back(value);
      } else if (value.kind() == Kind::Remote) {
        const Placeholder* record = tables_.placeholders.of(value);
        bytes += count(value,
                       record != nullptr && record->role == Placeholder::Role::Spark ? kFirstPacketBytes : 0);
      }
    }
  }
  return bytes;
}

bool Placement::draws(Name input, Value spark) {
  Directory& directory = tables_.directory;
  if (uses_.size() >= prune_at_) {
    absl::erase_if(uses_, [&](const auto& use) { return directory.find(use.first.first.first) == kNoEntry; });
    absl::erase_if(links_, [&](Address link) { return directory.find(link) == kNoEntry; });
    prune_at_ = 2 * uses_.size() + 1024;
  }
  Use& use = uses_[{input, spark.header().low()}];
  const Entry last = use.spark ? directory.find(use.spark) : kNoEntry;
  // A loan that was only passed on may have been cancelled, and then never ends here.
  const Placeholder* loan = tables_.placeholder_at(last);
  use.is_shared =
      use.is_shared || (last != kNoEntry && !directory.value(last).is_evaluated() &&
                        directory.value(last) != spark && (loan == nullptr || !loan->hold.is_let_go));
  if (use.is_shared) return false;
  use.spark = directory.address(directory.name(spark));
  if (is_link_) links_.insert(use.spark);
  return true;
}

}  // namespace lazuli::graph
