#include "snapshot/overflow.h"

#include <algorithm>

#include "base/word_packing.h"
#include "machine/big.h"
#include "machine/spill/bales.h"

namespace lazuli::snapshot {
namespace {

namespace bale = machine::bale;
using heap::kWordBytes;

// With its exits, and the tables that list it.
constexpr size_t kWordsPerEntry = 8;

size_t slab_of(uint64_t value) { return (value >> 32) - 1; }
size_t word_of(uint64_t value) { return static_cast<uint32_t>(value) / kWordBytes; }
bool is_in_a_slab(uint64_t value) { return !is_written_as_it_is({value}) && value >> 32 != kRemoteSlab; }

Words fields_of(Words object) { return object.subspan(1, Header{object[0]}.pointer_count()); }

}  // namespace

Overflow::Overflow(machine::Machine& machine, std::span<const SlabSize> sizes)
    : heap_(machine.heap()), bales_(machine.bales()), sizes_(sizes) {
  for (const SlabSize& size : sizes) {
    const std::vector<bool> none(size.small_words + 1);
    slabs_.push_back({none, none});
  }
}

void Overflow::mark(std::vector<bool> Slab::* marks, uint64_t value) {
  if (is_in_a_slab(value)) (slabs_.at(slab_of(value)).*marks).at(word_of(value)) = true;
}

bool Overflow::has(std::vector<bool> Slab::* marks, uint64_t value) const {
  return (slabs_.at(slab_of(value)).*marks).at(word_of(value));
}

void Overflow::hold(uint64_t value) {
  mark(&Slab::is_entered, value);
  mark(&Slab::stays, value);
}

std::optional<size_t> Overflow::offset_in(const FramePlan& frame, uint64_t value) const {
  if (!is_in_a_slab(value) || slab_of(value) - frame.slab >= kTractSlabs) return std::nullopt;
  size_t offset = word_of(value);
  if (offset >= sizes_[slab_of(value)].small_words) return std::nullopt;
  for (size_t slab = frame.slab; slab < slab_of(value); ++slab) offset += sizes_[slab].small_words;
  return offset;
}

void Overflow::for_each_small(const FramePlan& frame, Words words, const auto& visit) const {
  for (size_t slab = frame.slab; !words.empty(); ++slab) {
    for_each_object(words.first(sizes_[slab].small_words), place_of(slab), visit);
    words = words.subspan(sizes_[slab].small_words);
  }
}

void Overflow::survey(const FramePlan& frame, Words words) {
  if (frame.offset) {
    if (sizes_[frame.slab].is_bytes) return;
    for (const uint64_t field : words.subspan(*frame.offset == 0 ? 1 : 0)) mark(&Slab::is_entered, field);
    return;
  }
  for_each_small(frame, words, [&](Words object, uint64_t place) {
    const Header header{object[0]};
    const bool is_own = header.kind() == Kind::Constructor && header.low() >= machine::kFirstOwnConstructor;
    if (header.kind() > Kind::Selector || is_own) hold(place);
    for (const uint64_t field : fields_of(object)) {
      const uint64_t value = from_afar(field, place);
      if (header.kind() > Kind::Selector) hold(value);
      if (!is_in_a_slab(value) || offset_in(frame, value)) continue;
      mark(&Slab::is_entered, value);
      if (header != machine::kBig) continue;
      // It may be an Integer, which no bale may part from its digits.
      hold(place);
      hold(value);
    }
  });
}

bool Overflow::wants(const FramePlan& frame) const {
  if (frame.offset) return sizes_[frame.slab].is_bytes && !slabs_[frame.slab].stays.back();
  size_t entries = 0;
  for (size_t slab = frame.slab; slab < frame.slab + kTractSlabs; ++slab)
    entries += std::ranges::count(slabs_.at(slab).is_entered, true);
  return kWordsPerEntry * entries < frame.words;
}

void Overflow::take(const FramePlan& frame, Words words) {
  frame.offset ? take_large(frame, words) : take_small(frame, words);
}

void Overflow::take_large(const FramePlan& frame, Words words) {
  const SlabSize& size = sizes_[frame.slab];
  large_.reserve(size.large_words);
  large_.insert(large_.end(), words.begin(), words.end());
  if (large_.size() < size.large_words) return;
  if (Header{large_[0]}.words() != large_.size()) throw Error("a part of a snapshot is malformed");
  standing_[place_of(frame.slab, size.small_words)] = bales_.cellar().store(Value::of(large_.data()).bytes());
  large_ = Scratch<uint64_t>();
}

Value Overflow::add_unlinked(Words object, uint64_t place) {
  heap_.note_lasting(object.size_bytes());
  const std::span copy(heap_.allocate_words(object.size()), object.size());
  std::ranges::copy(object, copy.begin());
  unlinked_.push_back({copy, place});
  return Value::of(copy.data());
}

void Overflow::take_small(const FramePlan& frame, Words words) {
  // As with the Baler, the bale has digits of its own, even if another Integer keeps the same ones here.
  const auto has_digits = [&](Words object, uint64_t place) {
    const auto at =
        Header{object[0]} == machine::kBig ? offset_in(frame, from_afar(object[1], place)) : std::nullopt;
    return at && Header{words[*at]}.kind() == Kind::Bytes;
  };
  for_each_small(frame, words, [&](Words object, uint64_t place) {
    if (!has(&Slab::stays, place)) return;
    for (const uint64_t field : fields_of(object)) mark(&Slab::is_entered, from_afar(field, place));
    if (has_digits(object, place)) hold(from_afar(object[1], place));
  });

  const uint64_t number = bales_.add();
  std::vector<uint64_t> body(words.begin(), words.end());
  std::vector<uint64_t> tag(2);  // The exits follow its header and its receipt.
  absl::flat_hash_map<uint64_t, size_t> exits;
  std::vector<Value> entries;
  for_each_small(frame, words, [&](Words object, uint64_t place) {
    const size_t start = object.data() - words.data();
    if (has(&Slab::stays, place)) {
      standing_[place] = add_unlinked(object, place);
      // It leaves a gap that nothing points to.
      if (Header{object[0]}.kind() != Kind::Bytes)
        body[start] = Header::of_length(Kind::Bytes, object.size_bytes() - kWordBytes).bits;
      return;
    }
    if (has(&Slab::is_entered, place)) {
      const Value entry = standing_[place] = heap_.allocate_small(machine::kBaleEntry, /*is_lasting=*/true);
      entry.raw(0) = bale::Spot::at(number, start).bits;
      entry.raw(1) = Value{}.bits;
      bales_.add_entry(entries.emplace_back(entry));
    }
    for (size_t at = start + 1; at <= start + fields_of(object).size(); ++at) {
      const uint64_t value = from_afar(words[at], place);
      if (is_written_as_it_is({value})) continue;
      const std::optional<size_t> inner = offset_in(frame, value);
      if (inner && (!has(&Slab::stays, value) || has_digits(object, place))) {
        body[at] = bale::kInner + (*inner - at) * kWordBytes;
        continue;
      }
      const auto [exit, is_new] = exits.try_emplace(value, tag.size() - 1);
      if (is_new) tag.push_back(value);
      body[at] = bale::kExit + exit->second * kWordBytes;
    }
  });
  if (entries.empty()) return;

  std::vector<uint64_t> packed(2 + most_packed_bytes(body.size()) / kWordBytes, body.size());
  const size_t packed_bytes = kWordBytes + pack(body, reinterpret_cast<char*>(&packed[1]));
  tag[0] = Header::of_length(Kind::Array, tag.size() - 1).bits;
  tag[1] = Value{}.bits;
  const Value made = add_unlinked(tag, 0);
  made.pointer(0) =
      bales_.cellar().store_packed(bytes_of(packed).substr(0, packed_bytes), words.size_bytes());
  unlinked_.back().is_tag = true;
  for (const Value entry : entries) entry.pointer(0) = made;
  bales_.set_bytes(number, words.size_bytes());
}

}  // namespace lazuli::snapshot
