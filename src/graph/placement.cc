#include "graph/placement.h"

#include <algorithm>

namespace lazuli::graph {

PeerId Placement::place(Value spark, Value sibling) {
  if (tables_.placeholders.size() == 0) return kNoPeer;
  const Entry own = tables_.directory.find(spark);
  const bool is_borrowed = own != kNoEntry && tables_.directory.has(own, Flag::Shared);
  const bool has_sibling = !sibling.is_evaluated() && sibling.header().is_thunk();
  PeerId place = kNoPeer;
  for (const Value variable : spark.pointers()) {
    if (has_sibling && std::ranges::count(sibling.pointers(), follow(variable), follow) > 0) continue;
    const Input input = absent(follow(variable), is_borrowed);
    if (input.entry == kNoEntry || !draws(input.entry, spark)) continue;
    if (place != kNoPeer && place != input.place) return kNoPeer;
    place = input.place;
  }
  return place == kSelf || place == kNoPeer || tables_.links.is_suspected(place) ? kNoPeer : place;
}

// A spark that was borrowed goes on only after a loan, or it would go straight back to its lender.
Placement::Input Placement::absent(Value value, bool is_borrowed) const {
  const Directory& directory = tables_.directory;
  if (value.is_immediate() || (!value.is_evaluated() && value.kind() != Kind::Remote)) return {};
  const Entry entry = directory.find(value);
  if (entry == kNoEntry) return {};
  if (value.is_evaluated()) {
    return directory.has(entry, Flag::Partial) ? Input{entry, directory.address(entry).origin} : Input{};
  }
  const Placeholder* record = tables_.placeholders.of(value);
  if (record == nullptr || record->failures > 0) return {};
  const bool is_absent = record->is_lent() || (!is_borrowed && record->asked == kNoPeer);
  return is_absent ? Input{entry, record->source} : Input{};
}

bool Placement::draws(Entry input, Value spark) {
  Directory& directory = tables_.directory;
  if (uses_.size() >= prune_at_) {
    absl::erase_if(uses_, [&](const auto& use) {
      return directory.find(Address{std::get<0>(use.first), std::get<1>(use.first)}) == kNoEntry;
    });
    prune_at_ = 2 * uses_.size() + 1024;
  }
  const Address address = directory.address(input);
  Use& use = uses_[{address.origin, address.slot, spark.header().low()}];
  const Entry last = use.spark ? directory.find(use.spark) : kNoEntry;
  use.is_shared = use.is_shared || (last != kNoEntry && !directory.value(last).is_evaluated() &&
                                    directory.value(last) != spark);
  if (use.is_shared) return false;
  use.spark = directory.address(directory.name(spark));
  return true;
}

}  // namespace lazuli::graph
