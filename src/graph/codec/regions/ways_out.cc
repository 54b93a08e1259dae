#include "graph/codec/regions/ways_out.h"

#include <algorithm>
#include <utility>

#include "graph/codec/regions/reference.h"
#include "machine/failure.h"

namespace lazuli::graph {

uint32_t WaysOut::add_mention(const Region& sealed, Value value, Origin origin, uint32_t span) {
  const auto [found, is_new] = base_numbers_.try_emplace(origin.region, bases_.size());
  const uint32_t number = found->second;
  if (is_new) bases_.push_back({origin.region->card});
  bases_[number].pieces += origin.piece == piece::kRoot ? UINT32_MAX : span;
  if (origin.region->is_known() && origin.region->is_self_contained) return number;
  is_self_contained_ = sealed.is_outbox;
  if (sealed.is_outbox && places_.try_emplace({number, origin.piece}, stand_ins_.size()).second)
    stand_ins_.push_back(value);
  return number;
}

// A failure may stand for different values, and a reader repairs each exit once.
uint32_t WaysOut::add_exit(Value value) {
  const auto found =
      machine::is_failure(value) ? exits_.end() : std::ranges::find(exits_, value, &Exit::value);
  if (found == exits_.end()) {
    private_exits_ += exits_.emplace_back(value, value.kind() != Kind::Remote).is_private ? 1 : 0;
    return exits_.size() - 1;
  }
  if (std::exchange(found->is_private, false)) {
    --private_exits_;
    ++shared_exits_;
  }
  return found - exits_.begin();
}

void WaysOut::hand_to(Region& region, Manifest& manifest, heap::Heap& heap) {
  const Value outlets =
      heap.allocate(Header::make(Kind::Array, bases_.size() + exits_.size() + stand_ins_.size()));
  auto next = std::ranges::transform(bases_, outlets.pointers().begin(), &Base::card).out;
  next = std::ranges::transform(exits_, next, &Exit::value).out;
  std::ranges::copy(stand_ins_, next);
  heap.write(region.card.pointer(Card::kOutlets), outlets);
  region.is_self_contained = is_self_contained_;
  region.stand_ins = std::move(places_);

  manifest.exits = exits_.size();
  manifest.weight_bytes = manifest.chain_bytes = manifest.bytes;
  for (const auto& [card, pieces] : bases_) {
    Region& base = Card::region(card);
    manifest.bases.push_back(&base);
    if (!base.is_known()) continue;
    const Manifest& below = base.manifest();
    manifest.weight_bytes += below.weight_bytes / below.pieces * std::min<uint64_t>(pieces, below.pieces);
    manifest.chain_bytes = std::max(manifest.chain_bytes, manifest.bytes + below.chain_bytes);
  }
}

void WaysOut::trace(heap::Collector& collector) {
  for (Base& base : bases_) collector.trace(base.card);
  for (Exit& exit : exits_) collector.trace(exit.value);
  for (Value& value : stand_ins_) collector.trace(value);
}

}  // namespace lazuli::graph
