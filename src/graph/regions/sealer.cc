#include "graph/regions/sealer.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "graph/packets/packet.h"
#include "graph/regions/directories.h"
#include "graph/regions/reference.h"
#include "graph/tables/placeholders.h"

namespace lazuli::graph {
namespace {

using Met = Meetings::Met;
using piece::put_number;

// What lies deeper is left to a region of its own, so a long list is sealed, sent and freed in stretches.
constexpr size_t kMaxDepth = size_t{1} << 16;
constexpr size_t kDeepestTree = 512;
constexpr size_t kSpareDepth = 1024;  // For the elements of the last cells.
constexpr size_t kMaxBlockBytes = size_t{256} << 10;
constexpr size_t kMaxOpsBytes = size_t{1} << 30;
constexpr size_t kFreeDetours = 8;
constexpr size_t kBytesPerDetour = 4096;
constexpr size_t kFreeSmallPieces = 1024;
constexpr size_t kBytesPerSmallPiece = 256;
constexpr size_t kStretchSteps = 256;
constexpr size_t kMaxStepBytes = (3 + kMaxFields) * piece::kMaxNumberBytes;
// A smaller element costs less in the directory than a mention of it would.
constexpr size_t kLeastColumnBytes = 24;

[[gnu::always_inline]] inline void put_immediate(char8_t*& at, Value value) {
  const auto payload = static_cast<uint64_t>(value.payload());
  if ((value.bits & 0xff) == Value::kSmallWordByte) {
    const uint64_t bits = piece::zigzag(payload);
    const bool is_short = payload < piece::kFirstShape - piece::kFirstWord;
    const size_t bytes = is_short ? 0 : (std::bit_width(bits) + 7) / 8;
    *at = is_short ? piece::kFirstWord + payload : piece::kFirstLongWord + bytes;
    std::memcpy(at + 1, &bits, sizeof bits);
    at += 1 + bytes;
  } else if (payload < piece::kFirstLongWord - piece::kFirstNullary) {
    *at++ = piece::kFirstNullary + payload;
  } else {
    *at++ = piece::kNullary;
    put_number(at, payload);
  }
}

[[gnu::always_inline]] inline void put_raws(char8_t*& at, Value object, Header header) {
  const uint64_t* raws = object.object() + 1 + header.pointers();
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t i = 0; i < header.raws(); ++i) put_number(at, piece::zigzag(raws[i]));
}

[[gnu::always_inline]] inline void put_constructor(char8_t*& at, Value object, Header header) {
  if (piece::has_shape(header)) [[likely]] {
    *at++ = piece::kFirstShape + piece::shape_of(header);
  } else {
    *at++ = piece::kConstructor;
    put_number(at, header.low());
    *at++ = header.pointers();
    *at++ = header.raws();
  }
  put_raws(at, object, header);
}

// Other evaluators may replace a field by what it leads to.
[[gnu::always_inline]] inline Value field_of(Value object, size_t index) {
  return {__atomic_load_n(&object.pointer(index).bits, __ATOMIC_ACQUIRE)};
}

}  // namespace

Sealer::Sealer(Regions& regions, Region& region) : regions_(regions), region_(region) {
  heap_.add_roots(this);
}

Sealer::~Sealer() { heap_.remove_roots(this); }

bool Sealer::run(size_t steps) {
  if (!std::exchange(has_begun_, true)) {
    // It may have been deposited since it was declared.
    const Value root = follow(card_.pointer(Card::kOriginal));
    if (!root.is_evaluated() || regions_.room_bytes() < root.header().words() * sizeof(Value)) {
      decline();
      return true;
    }
    know(root);
    push(root, region_.may_have_columns ? Role::Spine : Role::Fresh);
  }
  for (; steps > 0 && frames_.size() > 0; steps -= std::min(steps, kStretchSteps)) {
    walk(kStretchSteps);
    manifest_.is_deep = manifest_.is_deep || frames_.size() > kDeepestTree;
    if (frames_.size() > 0 && must_decline()) {
      decline();
      return true;
    }
  }
  if (frames_.size() == 0) finish();
  return frames_.size() == 0;
}

// The inner loop takes immediates, and constructors that it has not met, and leaves the rest to others.
void Sealer::walk(size_t steps) {
  while (steps > 0 && frames_.size() > 0) {
    char8_t* at = ops_.reserve(steps * kMaxStepBytes + piece::kSlackBytes);
    const char8_t* const ops = ops_.begin();
    Frame* top = frames_.reserve(steps) - 1;
    const Frame* const bottom = frames_.begin();
    const Frame* const deepest = bottom + std::min(kMaxDepth, frames_.size() + steps);
    Value unusual;
    for (; steps > 0; --steps) {
      if (top->next == top->count) {
        const Header header = top->object.header();
        if (header.kind() != Kind::Constructor || top->role > Role::Again || top == bottom ||
            static_cast<size_t>(at - ops) - top->start >= piece_bytes_)
          break;
        put_constructor(at, top->object, header);
        --top;
        continue;
      }
      const Value value = field_of(top->object, top->next++);
      if (value.is_immediate()) {
        put_immediate(at, value);
        continue;
      }
      unusual = value;
      const Header header = value.header();
      if (!value.is_evaluated() || header.kind() != Kind::Constructor || has_mark(header, Mark::Piece)) break;
      if (header.pointers() == 0) {
        put_constructor(at, value, header);
      } else {
        Meetings::Place place = meetings_.of(value);
        if (place.get() != Met::Never || top + 1 >= deepest || top->role == Role::Spine || is_far(header))
          break;
        place.set(Met::Once);
        // A prefetch of an immediate would walk the page tables.
        const Value last = field_of(value, header.pointers() - 1);
        __builtin_prefetch(__builtin_unpredictable(last.is_immediate()) ? value.object() : last.object());
        *++top = {value, 0, header.pointers(), static_cast<uint32_t>(at - ops), manifest_.pieces, mentions_};
      }
      unusual = {};
    }
    ops_.set_end(at);
    frames_.set_end(top + 1);
    if (steps == 0) return;
    --steps;
    unusual.is_immediate() ? end_object() : put_unusual(unusual);
  }
}

void Sealer::put_unusual(Value value) {
  value = regions_.see_through(Tripwire::past(follow_selectors(value)));
  if (value.is_immediate()) {
    char8_t* at = ops_.reserve(kMaxStepBytes);
    put_immediate(at, value);
    return ops_.set_end(at);
  }
  if (!value.is_evaluated()) {
    if (!Reference::is(value)) return put_exit(value);
    const Reference reference = Reference::of(value);
    return regions_.can_mention(reference)
               ? put_foreign({&reference.region(), reference.piece}, reference.span)
               : put_exit(value);
  }
  const Header header = value.header();
  const Frame& parent = frames_.end()[-1];
  if (is_far(header)) return put_exit(value);
  const bool is_bytes = header.kind() == Kind::Bytes;
  if (is_bytes ? !has_identity(header) || must_stay_along(value, parent.object) : header.pointer_count() == 0)
    return put_object(value);

  Meetings::Place place = meetings_.of(value);
  if (place.get() != Met::AsPiece && Origins::may_have(header)) {
    const Origin origin = regions_.origins().find(value);
    if (origin && origin.region->is_declined) return put_exit(value);
    if (origin) return put_foreign(origin, origin.span());
  }
  if (put_met(value, place)) return;
  if (is_bytes && header.byte_count() < piece_bytes_ && place.get() == Met::Never) {
    place.set(Met::Once);
    return put_object(value);
  }

  const bool goes_on = header.unmarked() == parent.object.header().unmarked();
  if (frames_.size() >= kMaxDepth + (goes_on ? 0 : kSpareDepth) && Origins::can_have(value)) {
    ++detours_;
    const Origin rest = regions_.declare(value, region_.label.family, manifest_.bytes + ops_.size());
    if (rest) rests_.push_back(rest.region);
    return rest ? put_foreign(rest, 0) : put_exit(value);
  }
  const bool is_again =
      !is_bytes && place.get() == Met::Once && (parent.role == Role::Again || parent.role == Role::Shared);
  if (place.get() != Met::Never && !is_again) {
    know(value);
    return push(value, Role::Shared);
  }
  place.set(is_again ? Met::Twice : Met::Once);
  push(value, is_again ? Role::Again : role_of(value));
}

bool Sealer::put_met(Value object, Meetings::Place place) {
  const auto found = place.get() == Met::AsPiece ? index_.find(object.bits) : index_.end();
  if (found != index_.end()) put_known(known_[found->second]);
  return found != index_.end();
}

void Sealer::put_known(const Known& known) {
  if (known.form == Known::Form::Open) {
    has_cycle_ = true;
    return put_exit(known.object);
  }
  char8_t* at = ops_.reserve(kMaxStepBytes);
  if (known.form == Known::Form::Ops) {
    at = std::copy_n(shared_ops_.data() + known.first, known.size, at);
  } else {
    *at++ = piece::kPiece;
    put_number(at, known.first);
    put_number(at, known.size);
    ++mentions_;
  }
  ops_.set_end(at);
}

void Sealer::put_foreign(Origin origin, uint32_t span) {
  const auto [found, is_new] = base_numbers_.try_emplace(origin.region, bases_.size());
  if (is_new) {
    bases_.push_back({origin.region});
    base_cards_.push_back(origin.region->card);
  }
  bases_[found->second].pieces += origin.piece == piece::kRoot ? UINT32_MAX : span;
  char8_t* at = ops_.reserve(kMaxStepBytes);
  *at++ = piece::kForeign;
  put_number(at, found->second);
  put_number(at, static_cast<uint32_t>(origin.piece + 1));
  put_number(at, span);
  ops_.set_end(at);
  ++mentions_;
}

void Sealer::put_exit(Value value) {
  const auto found = std::ranges::find(exits_, value);
  char8_t* at = ops_.reserve(kMaxStepBytes);
  *at++ = piece::kExit;
  put_number(at, found - exits_.begin());
  ops_.set_end(at);
  ++mentions_;
  if (found != exits_.end()) return;
  exits_.push_back(value);
  ++detours_;
}

// All but its pointers.
void Sealer::put_object(Value object) {
  const Header header = object.header();
  char8_t* at = ops_.reserve(kMaxStepBytes + (header.kind() == Kind::Bytes ? header.byte_count() : 0));
  if (header.kind() == Kind::Constructor) {
    put_constructor(at, object, header);
  } else if (header.kind() == Kind::Function) {
    *at++ = piece::kFunction;
    put_number(at, code_.of(header).number);
    put_raws(at, object, header);
  } else if (header.kind() == Kind::Array) {
    *at++ = piece::kArray;
    put_number(at, header.low());
  } else {
    *at++ = piece::kBytes;
    put_number(at, header.byte_count());
    std::memcpy(at, object.data(), header.byte_count());
    at += header.byte_count();
  }
  ops_.set_end(at);
}

void Sealer::push(Value object, Role role) {
  frames_.push() = {object,
                    0,
                    static_cast<uint32_t>(object.header().pointer_count()),
                    static_cast<uint32_t>(ops_.size()),
                    manifest_.pieces,
                    mentions_,
                    role};
  if (role != Role::Column) return;
  const Frame& parent = frames_.end()[-2];
  column_ = parent.object.kind() == Kind::Array ? parent.next - 1 : manifest_.columns.size();
  manifest_.columns.resize(column_ + 1);
}

// For the top frame's last pointer.
Sealer::Role Sealer::role_of(Value object) const {
  const Frame& parent = frames_.end()[-1];
  if (parent.role != Role::Spine) return Role::Fresh;
  return is_spine(parent.object.header(), parent.next - 1, object.header()) ? Role::Spine : Role::Column;
}

void Sealer::end_object() {
  const Frame frame = frames_.end()[-1];
  frames_.set_end(frames_.end() - 1);
  if (frame.object.kind() == Kind::Bytes) return cut(frame);
  put_object(frame.object);
  const size_t bytes = ops_.size() - frame.start;
  const bool has_mentions = mentions_ != frame.mentions;
  if (frames_.size() == 0) return cut(frame);
  if (frame.role == Role::Shared)
    return !has_mentions && bytes <= std::min(piece::kMaxSharedBytes, piece_bytes_) ? share_ops(frame)
                                                                                    : cut(frame);
  if (frame.role == Role::Column && (has_mentions || bytes >= kLeastColumnBytes)) return cut(frame);
  // A directory stays with the root, so that one piece shows where all the columns are.
  if (bytes >= piece_bytes_ && frame.role != Role::Spine) cut(frame);
}

void Sealer::share_ops(const Frame& frame) {
  const auto length = static_cast<uint32_t>(ops_.size() - frame.start);
  Known& known = know(frame.object);
  known = {frame.object, Known::Form::Ops, false, static_cast<uint32_t>(shared_ops_.size()), 2 + length};
  shared_ops_.insert(shared_ops_.end(), {piece::kShared, static_cast<char8_t>(length)});
  shared_ops_.insert(shared_ops_.end(), ops_.begin() + frame.start, ops_.end());
  ops_.set_end(ops_.begin() + frame.start);
  put_known(known);
}

// Long bytes go straight from the heap to their piece.
void Sealer::cut(const Frame& frame) {
  const std::string_view bytes = frame.object.kind() == Kind::Bytes ? frame.object.bytes() : "";
  if (frame.object.kind() == Kind::Bytes) {
    char8_t* at = ops_.reserve(kMaxStepBytes);
    *at++ = piece::kBytes;
    put_number(at, bytes.size());
    ops_.set_end(at);
  }
  const std::span<const char8_t> ops(ops_.begin() + frame.start, ops_.end());
  const uint32_t index = manifest_.pieces;
  const uint32_t span = index + 1 - frame.first_piece;
  const bool is_notable =
      !piece::is_small(ops.size() + bytes.size(), piece_bytes_) || frame.role == Role::Column;
  small_pieces_ += is_notable ? 0 : 1;
  add_piece(ops, bytes, span);
  ops_.set_end(ops_.begin() + frame.start);
  if (frames_.size() == 0) return;
  if (frame.role == Role::Column) manifest_.columns[column_] = {frame.first_piece, index + 1};
  put_known(know(frame.object) = {frame.object, Known::Form::Piece, is_notable, index, span});
}

void Sealer::add_piece(std::span<const char8_t> ops, std::string_view bytes, uint32_t span) {
  const piece::Prefix prefix{static_cast<uint32_t>(ops.size() + bytes.size()), span};
  const size_t size = sizeof prefix + prefix.length;
  if (blocks_.empty() || blocks_.back().room() < size) {
    const size_t usual_bytes = std::clamp(manifest_.bytes / 4, 8 * piece_bytes_, kMaxBlockBytes);
    blocks_.emplace_back(frames_.size() == 0 ? size : std::max(size, usual_bytes));
  }
  blocks_.back().append(&prefix, sizeof prefix);
  blocks_.back().append(ops.data(), ops.size());
  blocks_.back().append(bytes.data(), bytes.size());
  manifest_.bytes += size;
  ++manifest_.pieces;
}

Sealer::Known& Sealer::know(Value object) {
  const auto [found, is_new] = index_.try_emplace(object.bits, known_.size());
  meetings_.of(object).set(Met::AsPiece);
  if (is_new && heap_.is_young(object)) young_known_.push_back(known_.size());
  return is_new ? known_.emplace_back(object) : known_[found->second];
}

bool Sealer::must_decline() const {
  const size_t bytes = manifest_.bytes + ops_.size();
  const bool is_graph = has_cycle_ || small_pieces_ > kFreeSmallPieces + bytes / kBytesPerSmallPiece;
  return is_graph || detours_ > kFreeDetours + bytes / kBytesPerDetour ||
         exits_.size() + kStretchSteps > piece::kMaxExits || ops_.size() > kMaxOpsBytes ||
         bytes > regions_.room_bytes();
}

// What leads to the place is not worth declaring again.
void Sealer::decline() {
  for (const Frame& frame : frames_) {
    if (can_mark(frame.object)) add_hint(frame.object, Mark::Loose);
  }
  for (Region* rest : rests_) rest->is_declined = true;
  frames_.clear();
  manifest_ = {};
  blocks_.clear();
  known_.clear();
  young_known_.clear();
  bases_.clear();
  base_cards_.clear();
  exits_ = {card_.pointer(Card::kOriginal)};
  constexpr std::array<char8_t, 2> kFirstExit{piece::kExit, 1};
  add_piece(kFirstExit, "", 1);
  region_.is_declined = true;
  finish();
}

void Sealer::finish() {
  const Value outlets = heap_.allocate(Header::make(Kind::Array, base_cards_.size() + exits_.size()));
  std::ranges::copy(exits_, std::ranges::copy(base_cards_, outlets.pointers().begin()).out);
  heap_.write(card_.pointer(Card::kOutlets), outlets);

  manifest_.exits = exits_.size();
  manifest_.weight_bytes = manifest_.chain_bytes = manifest_.bytes;
  for (const auto& [base, pieces] : bases_) {
    manifest_.bases.push_back(base);
    if (!base->is_known()) continue;
    const Manifest& below = base->manifest();
    manifest_.weight_bytes += below.weight_bytes / below.pieces * std::min<uint64_t>(pieces, below.pieces);
    manifest_.chain_bytes = std::max(manifest_.chain_bytes, manifest_.bytes + below.chain_bytes);
  }
  const bool is_worn = manifest_.is_worn();
  regions_.note_sealed(region_, manifest_.bytes);
  region_.publish(std::move(manifest_), std::move(blocks_));
  __atomic_store_n(&card_.pointer(Card::kOriginal).bits, Value{}.bits, __ATOMIC_RELEASE);
  for (const Known& known : known_) {
    if (known.form == Known::Form::Piece && known.is_notable)
      regions_.origins().fill({&region_, known.first}, known.object, !is_worn);
  }
}

void Sealer::trace(heap::Collector& collector) {
  collector.trace(card_);
  for (Frame& frame : frames_) collector.trace(frame.object);
  for (Value& card : base_cards_) collector.trace(card);
  for (Value& exit : exits_) collector.trace(exit);

  meetings_.wipe([&](Value object) { return collector.is_major() || collector.is_young(object); });
  std::vector<uint32_t> moved = std::exchange(young_known_, {});
  if (collector.is_major()) {
    moved.resize(known_.size());
    std::iota(moved.begin(), moved.end(), 0);
  }
  for (const uint32_t number : moved) index_.erase(known_[number].object.bits);
  for (const uint32_t number : moved) {
    Value& object = known_[number].object;
    collector.trace(object);
    index_[object.bits] = number;
    meetings_.of(object).set(Met::AsPiece);
    if (collector.is_young(object)) young_known_.push_back(number);
  }
}

}  // namespace lazuli::graph
