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
// Many arrays can be of the same few elements, and a bale comes back whole.
constexpr size_t kMostSliceWordsPerTract = 4 * blob::kFrameWords;

Words fields_of(Words object) { return object.subspan(1, Header{object[0]}.pointer_count()); }

}  // namespace

Overflow::Overflow(machine::Machine& machine, std::span<const SlabSize> sizes,
                   std::span<const FramePlan> frames, blob::Input& in, LotDealer& dealer)
    : heap_(machine.heap()),
      bales_(machine.bales()),
      sizes_(sizes),
      frames_(frames),
      in_(in),
      dealer_(dealer) {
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

// Only the small objects show which arrays stay.
void Overflow::survey() {
  for (const bool is_large : {false, true}) {
    for (size_t number = 0; number < frames_.size(); ++number) {
      const FramePlan& frame = frames_[number];
      if (frame.offset.has_value() != is_large || (is_large && sizes_[frame.slab].is_bytes)) continue;
      const Words words = in_.read_ahead(number, /*is_needed_again=*/true);
      if (words.size() != frame.words) throw Error("a part of a snapshot is malformed");
      is_large ? survey_large(number, words) : survey_small(frame, words);
    }
  }
  deal();
}

// A frame's bale or Bytes is named by its number, or that of its first.
void Overflow::deal() {
  std::vector<bool> goes_along(cuts_.size());
  for (size_t number = 0; number < frames_.size(); ++number) {
    const FramePlan& frame = frames_[number];
    const SlabSize& size = sizes_[frame.slab];
    if (!frame.offset && wants(frame)) {
      size_t words = frame.words;
      for (const size_t cut : cuts_of_tracts_[frame.slab]) {
        words += cuts_[cut].slice.end - cuts_[cut].slice.begin;
        goes_along[cut] = true;
      }
      dealer_.deal(number, words * kWordBytes);
    }
    if (!frame.offset || !size.is_bytes) continue;
    if (frame.offset == 0 && wants(frame)) dealer_.deal(number, size.large_words * kWordBytes);
    if (!dealer_.is_own(number - *frame.offset / blob::kFrameWords)) in_.drop_ahead(number);
  }
  for (size_t index = 0; const auto& [number, weight_bytes] : lot_weights_) {
    dealer_.deal(name_of_lot(index), weight_bytes);
    if (!dealer_.is_own(name_of_lot(index))) in_.drop_ahead(frames_.size() + index);
    ++index;
  }
  for (size_t cut = 0; cut < cuts_.size(); ++cut) {
    const Slice& slice = cuts_[cut].slice;
    if (!goes_along[cut]) dealer_.deal(name_of_cut(cut), (slice.end - slice.begin) * kWordBytes);
  }
}

void Overflow::take_lots() {
  for (size_t index = 0; const auto& [number, weight_bytes] : lot_weights_) {
    if (dealer_.is_own(name_of_lot(index))) {
      ByteReader lot(blob::bytes_of(in_.read_ahead(frames_.size() + index, /*is_needed_again=*/false)));
      dealer_.store(name_of_lot(index), lot.raw(lot.word()), weight_bytes);
    }
    ++index;
  }
}

void Overflow::survey_large(size_t number, Words words) {
  const FramePlan& frame = frames_[number];
  if (frame.offset == 0 && Header{words[0]}.kind() == Kind::Array && !slabs_[frame.slab].stays.back())
    cuts_of_arrays_.try_emplace(frame.slab);
  const auto array = cuts_of_arrays_.find(frame.slab);
  for (const Slice& slice : cut_into_slices(frame, words)) {
    std::optional<FramePlan> home;
    if (array != cuts_of_arrays_.end()) {
      if (slice.tract &&
          (slabs_.at(*slice.tract).slice_words += slice.end - slice.begin) <= kMostSliceWordsPerTract) {
        home = {.slab = *slice.tract};
        cuts_of_tracts_[*slice.tract].push_back(cuts_.size());
      }
      array->second.push_back(cuts_.size());
      cuts_.push_back({number, slice});
    }
    for (const uint64_t field : words.first(slice.end).subspan(slice.begin)) {
      if (!home || !offset_in(*home, field)) mark(&Slab::is_entered, field);
    }
  }
}

void Overflow::survey_small(const FramePlan& frame, Words words) {
  for_each_small(frame, words, [&](Words object, uint64_t place) {
    const Header header{object[0]};
    const bool is_own = header.kind() == Kind::Constructor && header.low() >= machine::kFirstOwnConstructor;
    if (header.kind() > Kind::Selector || is_own) hold(place);
    if (header == machine::kReceipt) lot_weights_[object[1]] = object[2];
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
  if (frame.offset)
    return sizes_[frame.slab].is_bytes ? !slabs_[frame.slab].stays.back()
                                       : cuts_of_arrays_.contains(frame.slab);
  size_t entries = 0;
  for (size_t slab = frame.slab; slab < frame.slab + kTractSlabs; ++slab)
    entries += std::ranges::count(slabs_.at(slab).is_entered, true);
  return kWordsPerEntry * entries < frame.words;
}

void Overflow::take(size_t number) {
  const FramePlan& frame = frames_[number];
  if (frame.offset && !sizes_[frame.slab].is_bytes) return;
  frame.offset ? take_large(number) : take_small(number, in_.read_ahead(number, /*is_needed_again=*/false));
}

void Overflow::take_large(size_t number) {
  const FramePlan& frame = frames_[number];
  const SlabSize& size = sizes_[frame.slab];
  const uint64_t place = place_of(frame.slab, size.small_words);
  const uint64_t name = number - frame.offset.value() / blob::kFrameWords;
  if (!dealer_.is_own(name)) {
    if (name == number) standing_[place] = dealer_.leave(name);
    return;
  }
  const Words words = in_.read_ahead(number, /*is_needed_again=*/false);
  large_.reserve(size.large_words);
  large_.insert(large_.end(), words.begin(), words.end());
  if (large_.size() < size.large_words) return;
  if (Header{large_[0]}.words() != large_.size()) throw Error("a part of a snapshot is malformed");
  const std::string_view bytes = Value::of(large_.data()).bytes();
  standing_[place] = dealer_.store(name, bytes, bytes.size());
  large_ = blob::Scratch<uint64_t>();
}

Value Overflow::add_unlinked(Words object, uint64_t place) {
  heap_.note_lasting(object.size_bytes());
  const std::span copy(heap_.allocate_words(object.size()), object.size());
  std::ranges::copy(object, copy.begin());
  unlinked_.push_back({copy, place});
  return Value::of(copy.data());
}

void Overflow::take_small(size_t number, Words words) {
  const FramePlan& frame = frames_[number];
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

  Bale made{.number = bales_.add(), .name = number, .body = {words.begin(), words.end()}};
  std::vector<uint64_t>& body = made.body;
  for_each_small(frame, words, [&](Words object, uint64_t place) {
    const size_t start = object.data() - words.data();
    if (has(&Slab::stays, place)) {
      standing_[place] = add_unlinked(object, place);
      // It leaves a gap that nothing points to.
      if (Header{object[0]}.kind() != Kind::Bytes)
        body[start] = Header::of_length(Kind::Bytes, object.size_bytes() - kWordBytes).bits;
      return;
    }
    if (has(&Slab::is_entered, place))
      standing_[place] = made.entries.emplace_back(add_entry(made.number, start));
    for (size_t at = start + 1; at <= start + fields_of(object).size(); ++at) {
      const uint64_t value = from_afar(words[at], place);
      if (is_written_as_it_is({value})) continue;
      const std::optional<size_t> inner = offset_in(frame, value);
      if (inner && (!has(&Slab::stays, value) || has_digits(object, place))) {
        body[at] = bale::kInner + (*inner - at) * kWordBytes;
        continue;
      }
      body[at] = made.exit_to(value);
    }
  });
  // Reading an array takes the place of `words`.
  for (const size_t cut : cuts_of_tracts_[frame.slab]) take_slice(cuts_[cut], made, &frame);
  close(made);
}

void Overflow::take_slice(Cut& cut, Bale& bale, const FramePlan* home) {
  const Words elements =
      in_.read_ahead(cut.frame, /*is_needed_again=*/true).first(cut.slice.end).subspan(cut.slice.begin);
  cut.entry = bale.entries.emplace_back(add_entry(bale.number, bale.body.size()));
  bale.body.push_back(Header::of_length(Kind::Array, elements.size()).bits);
  for (const uint64_t value : elements) {
    const std::optional<size_t> inner = home != nullptr ? offset_in(*home, value) : std::nullopt;
    if (inner && !has(&Slab::stays, value)) {
      bale.body.push_back(bale::kInner + (*inner - bale.body.size()) * kWordBytes);
    } else {
      bale.body.push_back(is_written_as_it_is({value}) ? value : bale.exit_to(value));
    }
  }
}

void Overflow::take_arrays() {
  for (const auto& [slab, cuts] : cuts_of_arrays_) {
    const Value tag = heap_.allocate(Header::of_length(Kind::Array, 1 + cuts.size()), /*is_lasting=*/true);
    tag.pointer(0) = {};
    for (size_t exit = 1; const size_t cut : cuts) {
      if (cuts_[cut].entry.is_immediate()) {
        Bale alone{.number = bales_.add(), .name = name_of_cut(cut)};
        take_slice(cuts_[cut], alone, nullptr);
        close(alone);
      }
      tag.pointer(exit++) = cuts_[cut].entry;
    }
    const Value entry = standing_[place_of(slab, sizes_[slab].small_words)] = add_entry(bales_.add(), 0);
    heap_.write(entry.pointer(0), tag);
  }
  for (size_t number = 0; number < frames_.size(); ++number) {
    if (frames_[number].offset && cuts_of_arrays_.contains(frames_[number].slab))
      in_.read_ahead(number, /*is_needed_again=*/false);
  }
}

Value Overflow::add_entry(uint64_t number, size_t offset_words) {
  const Value entry = heap_.allocate_small(machine::kBaleEntry, /*is_lasting=*/true);
  entry.raw(0) = bale::Spot::at(number, offset_words).bits;
  entry.raw(1) = Value{}.bits;
  bales_.add_entry(entry);
  return entry;
}

uint64_t Overflow::Bale::exit_to(uint64_t value) {
  const auto [exit, is_new] = exits.try_emplace(value, tag.size() - 1);
  if (is_new) tag.push_back(value);
  return bale::kExit + exit->second * kWordBytes;
}

void Overflow::close(Bale& bale) {
  if (bale.entries.empty()) return;
  const size_t bytes = bale.body.size() * kWordBytes;
  bale.tag[0] = Header::of_length(Kind::Array, bale.tag.size() - 1).bits;
  bale.tag[1] = Value{}.bits;
  const Value tag = add_unlinked(bale.tag, 0);
  if (dealer_.is_own(bale.name)) {
    std::vector<uint64_t> packed(2 + most_packed_bytes(bale.body.size()) / kWordBytes, bale.body.size());
    const size_t packed_bytes = kWordBytes + pack(bale.body, reinterpret_cast<char*>(&packed[1]));
    tag.pointer(0) = dealer_.store(bale.name, blob::bytes_of(packed).substr(0, packed_bytes), bytes);
  } else {
    heap_.write(tag.pointer(0), dealer_.leave(bale.name));
  }
  unlinked_.back().is_tag = true;
  for (const Value entry : bale.entries) entry.pointer(0) = tag;
  bales_.set_bytes(bale.number, bytes);
}

}  // namespace lazuli::snapshot
