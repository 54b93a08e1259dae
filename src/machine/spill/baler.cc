#include "machine/spill/baler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <ranges>
#include <utility>

#include "base/word_packing.h"
#include "machine/big.h"

namespace lazuli::machine {
namespace {

using bale::inner;
using bale::is_literal;
using bale::Spot;
using heap::kWordBytes;

// In a header, during the walk.
constexpr uint64_t kStays = uint64_t{1} << 62;
constexpr uint64_t kMoved = uint64_t{1} << 63;
// Likewise, how many closed bales have a copy of a leaf: see Note [Leaves].
constexpr uint64_t kOneCopy = uint64_t{1} << 60;
constexpr uint64_t kCopies = 3 * kOneCopy;
static_assert(Header::make(Kind::Cell, 0).bits < kOneCopy);

constexpr size_t kLeastWords = 12;     // Fewer are not worth an entry.
constexpr size_t kTrailingWords = 64;  // Fewer go along even once their bale is full.
constexpr size_t kMostWeighedWords = 512;
constexpr size_t kLimitPerObject = 8;
constexpr size_t kLimitPerLoss = 32;

Header header_of(Value value) { return {*value.object() & ~(kStays | kMoved | kCopies)}; }

std::span<Value> fields_of(Value value) { return {&value.pointer(0), header_of(value).pointer_count()}; }

bool is_leaf(Header header) {
  return header.kind() == Kind::Constructor && header.pointers() == 0 && header.words() < kBaleEntry.words();
}

// The digits of an Integer go wherever it does.
bool has_digits(Value value) {
  return header_of(value).unmarked() == kBig && !is_literal(value.pointer(0)) &&
         header_of(value.pointer(0)).kind() == Kind::Bytes;
}

// A thunk, or what would only trade its place for an exit to one.
bool is_lazy(Value value) {
  constexpr size_t kMostFields = 8;
  const auto is_thunk = [](Value field) { return !field.is_evaluated() && header_of(field).is_thunk(); };
  return is_thunk(value) ||
         std::ranges::any_of(fields_of(value).first(std::min(fields_of(value).size(), kMostFields)),
                             is_thunk);
}

Spot spot_in(uint64_t trail) {
  if (trail % 2 != 0) return {trail / 2};
  return {is_receipt({trail}) ? 0 : Value{trail}.raw(0)};
}

}  // namespace

Baler::Baler(Machine& machine)
    : heap_(machine.heap()),
      bales_(machine.bales()),
      most_words_(std::min(heap_.limit_bytes() / kLimitPerObject / kWordBytes, bale::kMaxWords / 4)),
      body_(bale::kMaxWords * kWordBytes, 4096) {
  heap_.collect_showing([this](Value held) {
    if (is_literal(held)) return;
    const std::scoped_lock lock(marks_lock_);
    mark(held);
  });
  // Hash tables show their objects in an order that no simulation could repeat.
  std::ranges::sort(marks_, {}, [&](const std::unique_ptr<Marks>& marks) {
    return std::pair(heap_.is_young(Value{reinterpret_cast<uint64_t>(marks->first)}), marks->first);
  });
}

void Baler::mark(Value object) {
  const size_t index = object.bits / kWordBytes % heap::kChunkWords;
  if (last_marks_ == nullptr || last_marks_->first != object.object() - index) {
    Marks*& marks = marks_by_chunk_[object.bits >> heap::kChunkShift];
    if (marks == nullptr) marks = marks_.emplace_back(std::make_unique<Marks>(object.object() - index)).get();
    last_marks_ = marks;
  }
  last_marks_->bits[index / 64] |= uint64_t{1} << index % 64;
}

// It may or may not come to those that `visit` adds.
void Baler::for_each_mark(const auto& visit) {
  for (size_t chunk = 0, chunks = marks_.size(); chunk < chunks; ++chunk) {
    const Marks& marks = *marks_[chunk];
    for (size_t word = 0; word < marks.bits.size(); ++word) {
      for (uint64_t bits = marks.bits[word]; bits != 0; bits &= bits - 1)
        visit(Value{reinterpret_cast<uint64_t>(marks.first + 64 * word + std::countr_zero(bits))});
    }
  }
}

void Baler::keep(Value object) {
  *object.object() |= kStays;
  mark(object);
}

void Baler::run(const BalingPlan& plan, bool (*may_leave)(Header, size_t)) noexcept {
  plan_ = plan;
  plan_.bale_bytes = std::min(plan.bale_bytes, most_words_ * kWordBytes);
  first_number_ = number_ = bales_.add();
  for_each_mark([&](Value held) { *held.object() |= kStays; });
  for_each_mark([&](Value held) {
    if (header_of(held).kind() <= Kind::Selector) return;
    for (size_t field = 0; field < header_of(held).pointer_count(); ++field) {
      if (!is_literal(held.pointer(field)) && (may_leave == nullptr || !may_leave(header_of(held), field)))
        keep(held.pointer(field));
    }
  });
  for_each_mark([&](Value held) {
    settle_fields(held, false);
    settle_all();
  });
  for (; words_ + parcels_.words() > 0; settle_all()) words_ > 0 ? close_parcel() : close();
  for_each_mark([&](Value held) { *held.object() &= ~(kStays | kCopies); });
  bales_.counters().baled_bytes += moved_bytes_;
  if (moved_bytes_ > 0) heap_.collect(true);
}

void Baler::settle_all() {
  while (!leads_.empty() || !unsettled_.empty()) {
    if (!leads_.empty()) {
      Value lead = leads_.back();
      leads_.pop_back();
      if (weighs(lead, kLeastWords)) settle(lead, false);
      continue;
    }
    const auto [fields, is_small] = unsettled_.back();
    fields.size() == 1 ? unsettled_.pop_back()
                       : static_cast<void>(unsettled_.back().first = fields.subspan(1));
    settle(fields.front(), is_small);
  }
}

void Baler::settle_fields(Value holder, bool is_small) {
  if (has_digits(holder)) return keep(holder.pointer(0));
  if (const size_t count = header_of(holder).pointer_count())
    unsettled_.emplace_back(std::span(&holder.pointer(0), count), is_small);
}

// Once is enough, and twice does no harm.
void Baler::settle(Value& field, bool is_small) {
  const Value value = field;
  if (is_literal(value) || (*value.object() & kStays) != 0 || is_spilled(value)) return;
  const Header header = header_of(value);
  LAZULI_CHECK(header.kind() <= Kind::Selector);
  if (trail_of(value) == nullptr) {
    // In a graph with no small cut, the entries and exits would outgrow what they replace.
    has_stopped_ = has_stopped_ || bales_.cellar().resident_bytes() > plan_.most_loose_bytes ||
                   added_bytes_ > moved_bytes_ / 4 * 3 + heap_.limit_bytes() / kLimitPerLoss;
    if (!has_stopped_ && goes_alone(header)) {
      trails_of_bytes_[value.bits] = bales_.cellar().store(value.bytes()).bits;
      moved_bytes_ += header.byte_count();
    } else if (!has_stopped_ && is_long_array(header) && (plan_.takes_thunks || !is_lazy(value))) {
      take_in_slices(value);
    } else if (const bool is_heavy = !has_stopped_ && !is_small && weighs(value, kLeastWords);
               is_heavy && !is_fork(value)) {
      take(value, /*is_known_light=*/false);
    } else {
      kept_bytes_ += can_move(value) ? header.words() * kWordBytes : 0;
      settle_fields(value, !is_heavy && can_move(value));
      return keep(value);
    }
  }
  field = enter(*trail_of(value));
  if ((words_ + exits_.size()) * kWordBytes >= plan_.bale_bytes) close_parcel();
}

// Once it has come back from another node it is a copy, which need not be sent again.
inline bool Baler::goes_alone(Header header) const {
  constexpr size_t kLeastBytes = 4096;
  return header.kind() == Kind::Bytes && header.byte_count() >= std::max(kLeastBytes, plan_.bale_bytes / 16);
}

inline bool Baler::is_long_array(Header header) const {
  return header.kind() == Kind::Array && header.pointer_count() > most_words_ / kTrailingWords;
}

inline bool Baler::can_move(Value value) const {
  const Header header{*value.object() & ~kCopies};
  if (header.kind() > Kind::Selector || header.words() - 2 >= most_words_ || is_long_array(header))
    return false;
  if (!plan_.takes_thunks && is_lazy(value)) return false;
  if (header.kind() != Kind::Constructor) return true;
  return header.low() < kFirstOwnConstructor &&
         !(has_digits(value) && header_of(value.pointer(0)).words() >= most_words_);
}

bool Baler::weighs(Value value, size_t words, const auto& weight_of) {
  std::array<uint64_t, kMostWeighedWords> stack;
  stack[0] = value.bits;
  size_t sum = 0;
  for (size_t size = 1; size > 0;) {
    const Value next{stack[--size]};
    const size_t weight = is_literal(next) ? 0 : weight_of(next);
    if (weight == 0) continue;
    if ((sum += weight) >= words) return true;
    for (const Value field : fields_of(next)) {
      if (is_literal(field)) continue;
      __builtin_prefetch(field.object());
      stack[size++] = field.bits;
    }
  }
  return false;
}

inline size_t Baler::movable_words(Value value) {
  return can_move(value) && trail_of(value) == nullptr ? header_of(value).words() : 0;
}

bool Baler::weighs(Value value, size_t words) {
  return weighs(value, words, [&](Value next) { return movable_words(next); });
}

bool Baler::is_light(Value value, size_t words) {
  absl::InlinedVector<uint64_t, kTrailingWords> counted;
  const bool is_heavy = weighs(value, words, [&](Value next) -> size_t {
    const size_t weight = movable_words(next);
    if (weight == 0 || goes_alone(header_of(next)) || (next != value && left_out_.contains(next.bits)))
      return 0;
    counted.push_back(next.bits);
    return weight;
  });
  if (!is_heavy) return !left_out_.contains(value.bits);
  if (left_out_.size() > most_words_ / 4) left_out_.clear();
  left_out_.insert(counted.begin(), counted.end());
  return false;
}

bool Baler::is_fork(Value value) {
  constexpr size_t kLimitPerForks = 4;
  if (!plan_.makes_parcels || kept_bytes_ > heap_.limit_bytes() / kLimitPerForks) return false;
  const size_t words = std::min(plan_.bale_bytes / kWordBytes, kMostWeighedWords);
  const auto is_branch = [&](Value field) {
    return weighs(field, words,
                  [&](Value next) { return header_of(next) == kBaleEntry ? words : movable_words(next); });
  };
  for (const Value field : fields_of(value)) {
    if (!is_literal(field)) __builtin_prefetch(field.object());
  }
  int branches = 0;
  return std::ranges::any_of(std::views::reverse(fields_of(value)),
                             [&](Value field) { return is_branch(field) && ++branches == 2; });
}

inline uint64_t* Baler::trail_of(Value value) {
  if ((*value.object() & kMoved) != 0) return value.object() + 1;
  if (Header{*value.object()}.kind() != Kind::Bytes) return nullptr;
  const auto found = trails_of_bytes_.find(value.bits);
  return found == trails_of_bytes_.end() ? nullptr : &found->second;
}

Value Baler::enter(uint64_t& trail) {
  if (trail % 2 == 0) return {trail};
  const Spot spot = spot_in(trail);
  const Value entry = heap_.allocate_small(kBaleEntry, /*is_lasting=*/true);
  entry.raw(0) = spot.bits;
  entry.raw(1) = Value{}.bits;
  spot.number() == number_ ? entries_.push_back(entry)
                           : static_cast<void>(entry.pointer(0) = tags_[spot.number() - first_number_]);
  bales_.add_entry(entry);
  added_bytes_ += (kBaleEntry.words() + 1) * kWordBytes;
  trail = entry.bits;
  return entry;
}

// A field that is left pending when the bale is full would cost an exit and an entry. So those count towards
// its size, and the small ones go along.
void Baler::take(Value root, bool is_known_light) {
  constexpr size_t kWordsPerPending = 8;
  constexpr size_t kParcelsBelowAFork = 6;
  const size_t bale_words = plan_.bale_bytes / kWordBytes * (plan_.makes_parcels ? kParcelsBelowAFork : 1);
  bool is_full = false;
  // The pending fields from here on are those of something light.
  size_t small_above = is_known_light ? 0 : SIZE_MAX;
  copy(root);
  while (!pending_.empty()) {
    const size_t at = pending_.back();
    uint64_t& field = body_.begin()[at];
    pending_.pop_back();
    const Value value{field};
    if (pending_.size() < small_above) small_above = SIZE_MAX;
    if (trail_of(value) != nullptr) {
      field = point_to(at, value);
      continue;
    }
    is_full = is_full || words_ + kWordsPerPending * pending_.size() >= bale_words;
    bool goes = words_ < most_words_ && can_move(value) && !goes_alone(header_of(value));
    if (goes && small_above != SIZE_MAX) {
      goes = !left_out_.contains(value.bits);
    } else if (goes && is_full) {
      goes = is_light(value, kTrailingWords);
      if (goes) small_above = pending_.size();
    }
    field = goes ? inner(at, copy(value)) : exit_to(value);
  }
}

// All that goes along comes back at once. So beyond the first slice, whatever is worth an entry gets one.
void Baler::take_in_slices(Value array) {
  close();
  std::vector<Value> slices;
  for (std::span<const Value> elements = array.pointers(); !elements.empty();)
    slices.push_back(take_slice(elements, slices.empty() ? kTrailingWords : kLeastWords));
  *array.object() |= kMoved;
  uint64_t& trail = array.object()[1] = slices.front().bits;
  if (slices.size() == 1) return;
  enter(trail = trail_to(0));
  end_bale(make_tag(heap_, Value{}, slices));
}

Value Baler::take_slice(std::span<const Value>& elements, size_t small_words) {
  size_t count = 0;
  for (; count < elements.size() && words_ + count < most_words_; ++count) {
    const Value element = elements[count];
    if (!is_literal(element) && trail_of(element) == nullptr && can_move(element) &&
        !goes_alone(header_of(element)) && is_light(element, small_words))
      take(element, /*is_known_light=*/true);
  }
  const size_t offset = std::exchange(words_, words_ + 1 + count);
  body_.begin()[offset] = Header::of_length(Kind::Array, count).bits;
  for (size_t at = offset + 1; const Value element : elements.first(count)) {
    body_.begin()[at] = is_literal(element) ? element.bits : point_to(at, element);
    ++at;
  }
  elements = elements.subspan(count);
  uint64_t trail = trail_to(offset);
  const Value entry = enter(trail);
  close();
  return entry;
}

inline size_t Baler::copy(Value value) {
  uint64_t* const from = value.object();
  const Header header = header_of(value).unmarked();
  const size_t offset = std::exchange(words_, words_ + header.words());
  uint64_t* const to = body_.begin() + offset;
  bale::copy_words(from, header.words(), to);
  to[0] = header.bits;
  if (has_digits(value)) {
    to[1] = inner(offset + 1, copy(value.pointer(0)));
  } else {
    for (size_t word = header.pointer_count(); word > 0; --word) {
      if (is_literal({from[word]})) continue;
      __builtin_prefetch(Value{from[word]}.object());
      pending_.push_back(offset + word);
    }
  }
  const uint64_t trail = trail_to(offset);
  if (header.kind() == Kind::Bytes) {
    trails_of_bytes_.try_emplace(value.bits, trail);
  } else {
    if (is_leaf(header) && (from[0] & kCopies) != kCopies) leaves_.push_back(value);
    from[0] |= kMoved;
    from[1] = trail;
  }
  return offset;
}

inline uint64_t Baler::point_to(size_t at, Value value) {
  const uint64_t* trail = trail_of(value);
  if (trail == nullptr) return exit_to(value);
  const Spot spot = spot_in(*trail);
  const bool is_inside = spot.number() == number_ && spot.offset_words() >= parcels_.words();
  return is_inside ? inner(at, spot.offset_words() - parcels_.words()) : exit_to(value);
}

uint64_t Baler::exit_to(Value value) {
  const auto [found, is_new] = exit_numbers_.try_emplace(value.bits, 1 + exits_.size());
  if (is_new) exits_.push_back(value);
  return bale::kExit + found->second * kWordBytes;
}

inline uint64_t Baler::trail_to(size_t offset) const {
  return 2 * Spot::at(number_, parcels_.words() + offset).bits + 1;
}

void Baler::restore_leaves() {
  for (const Value leaf : leaves_) {
    uint64_t* const words = leaf.object();
    words[0] += kOneCopy - kMoved;
    words[1] = body_.begin()[spot_in(words[1]).offset_words() - parcels_.words() + 1];
  }
  leaves_.clear();
}

void Baler::close_parcel() {
  restore_leaves();
  packed_.resize(std::max(packed_.size(), most_packed_bytes(words_)));
  parcels_.add({words_, {packed_.data(), pack({body_.begin(), words_}, packed_.data())}, exits_});
  moved_bytes_ += std::exchange(words_, 0) * kWordBytes;
  added_bytes_ += exits_.size() * kWordBytes;
  if (plan_.makes_parcels && parcels_.has_room()) {
    leads_.insert(leads_.end(), exits_.rbegin(), exits_.rend());
  } else {
    close();
  }
  exits_.clear();
  exit_numbers_.clear();
  left_out_.clear();
}

void Baler::close() {
  if (words_ > 0) close_parcel();
  if (parcels_.words() == 0) return;
  bales_.set_bytes(number_, parcels_.words() * kWordBytes);
  end_bale(parcels_.finish(heap_, bales_.cellar()));
}

void Baler::end_bale(Value tag) {
  tags_.push_back(tag);
  for (const Value entry : entries_) entry.pointer(0) = tag;
  entries_.clear();
  leads_.clear();
  if (tag.pointers().size() > 1) unsettled_.emplace_back(tag.pointers().subspan(1), false);
  added_bytes_ += 2 * kWordBytes;
  number_ = bales_.add();
}

}  // namespace lazuli::machine
