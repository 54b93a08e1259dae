#include "graph/codec/regions/sealer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "graph/codec/packet.h"
#include "graph/codec/regions/directories.h"
#include "graph/codec/regions/reference.h"
#include "graph/names/placeholders.h"

namespace lazuli::graph {
namespace {

using Met = Meetings::Met;
using piece::put_number;

// What lies deeper is left to a region of its own, so a long list is sealed, sent and freed in stretches.
constexpr size_t kMaxDepth = size_t{1} << 16;
// So is the other half of a large tree. Several threads then seal it, and only where it is read.
constexpr uint32_t kMostPiecesOfHalf = 2048;
constexpr uint32_t kMaxSiblings = 64;
constexpr size_t kDeepestTree = 512;
constexpr size_t kSpareDepth = 1024;  // For the elements of the last cells.
constexpr size_t kMaxBlockBytes = size_t{256} << 10;
// Lengths and counts are kept in 32 bits, and a span in 31. A stretch adds far less than this to any of them.
constexpr size_t kMaxCount = size_t{1} << 30;
constexpr size_t kFreeDetours = 8;
constexpr size_t kDoubtfulDetours = 512;
constexpr size_t kDetoursPerShared = 4;
constexpr size_t kHolesPerDetour = 16;
constexpr size_t kBytesPerDetour = 4096;
constexpr size_t kFreeSmallPieces = 1024;
constexpr size_t kBytesPerSmallPiece = 256;
constexpr size_t kBytesPerCommon = 32;
// A larger part of one column that another shares is not written again among the commons.
constexpr uint32_t kMaxCommonSpan = 4;
constexpr size_t kMaxGraphDepth = kMaxDepth / 4;
constexpr size_t kGraphListBytes = size_t{4} << 20;
// A graph is decoded without a safe point, or a look at the memory limit.
constexpr size_t kLimitPerGraph = 8;
constexpr size_t kFreeSentVertices = 1024;
constexpr size_t kSentPerNewVertex = 16;
constexpr size_t kVerticesPerRepeat = 64;
constexpr size_t kStretchSteps = 256;
constexpr size_t kMaxStepBytes = (3 + kMaxFields) * piece::kMaxNumberBytes;
// A smaller element costs less in the directory than a mention of it would. The values of a map
// mostly have one reader, who hands them on, so they must be larger.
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

}  // namespace

Sealer::Sealer(Regions& regions, Region& region) : regions_(regions), region_(region) {
  heap_.add_roots(this);
}

Sealer::~Sealer() { heap_.remove_roots(this); }

bool Sealer::begin() {
  // It may have been deposited since it was declared.
  const Value root = follow(card_.pointer(Card::kOriginal));
  if (!root.is_evaluated() || !has_room_for(root.header().words() * sizeof(Value))) return false;
  may_be_graph_ =
      root.kind() == Kind::Constructor || (root.kind() == Kind::Array && !region_.may_have_columns);
  is_graph_ = may_be_graph_ && (is_graph_ || regions_.has_graphs(region_.label.family));
  has_columns_ = (has_columns_ || region_.may_have_columns) && !is_graph_;
  if (is_graph_) {
    vertices_.emplace(heap_);
    ops_.push() = piece::kGraph;
    put_vertex(root);
    return true;
  }
  know(root);
  push(root, has_columns_ ? Role::Spine : Role::Fresh);
  return true;
}

bool Sealer::run(size_t steps) {
  if (!std::exchange(has_begun_, true) && !begin()) {
    decline();
    return true;
  }
  for (; steps > 0 && frames_.size() > 0; steps -= std::min(steps, kStretchSteps)) {
    is_graph_ ? walk_graph(kStretchSteps) : walk(kStretchSteps);
    if (has_outgrown_format()) {
      decline();
      return true;
    }
    manifest_.is_deep = manifest_.is_deep || frames_.size() > kDeepestTree;
    const bool proves_graph = shares_much() || has_cycle_ || rests_.size() > most_detours() || is_open_list_;
    if (may_be_graph_ && !is_graph_ && (proves_graph || proves_directory())) {
      for (Region* rest : rests_) rest->is_declined = rest->is_withdrawn = true;
      forget();
      (proves_graph ? is_graph_ : has_columns_) = true;
      return has_begun_ = false;
    }
    if (frames_.size() > 0 && must_decline()) {
      decline();
      return true;
    }
  }
  if (frames_.size() == 0) is_array_of_columns() && has_many_detours() ? decline() : finish();
  return frames_.size() == 0;
}

// The inner loop takes immediates, and constructors that it has not met, and leaves the rest to others.
void Sealer::walk(size_t steps) {
  while (steps > 0 && frames_.size() > 0) {
    char8_t* at = ops_.reserve(steps * kMaxStepBytes + piece::kSlackBytes);
    const char8_t* const ops = ops_.begin();
    Frame* top = frames_.reserve(steps) - 1;
    const Frame* const bottom = frames_.begin();
    const Frame* const deepest = is_graph_ ? bottom : bottom + std::min(kMaxDepth, frames_.size() + steps);
    Value unusual;
    for (; steps > 0; --steps) {
      if (top->next == top->count) {
        const Header header = top->object.header();
        if (header.kind() != Kind::Constructor || top->role > Role::Again || top == bottom ||
            manifest_.pieces - top->first_piece >= kMostPiecesOfHalf ||
            static_cast<size_t>(at - ops) - top->start >= piece_bytes_)
          break;
        put_constructor(at, top->object, header);
        --top;
        continue;
      }
      const Value value = load_field(top->object, top->next++);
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
        const Value last = load_field(value, header.pointers() - 1);
        __builtin_prefetch(__builtin_unpredictable(last.is_immediate()) ? value.object() : last.object());
        *++top = {value, 0, header.pointers(), static_cast<uint32_t>(at - ops), manifest_.pieces, mentions_};
      }
      unusual = {};
    }
    ops_.set_end(at);
    frames_.set_end(top + 1);
    if (steps == 0) return;
    --steps;
    if (!unusual.is_immediate()) {
      put_unusual(unusual);
      continue;
    }
    const bool is_large = manifest_.pieces - top->first_piece >= kMostPiecesOfHalf;
    end_object();
    if (is_large && !has_columns_ && frames_.size() > 0) leave_siblings();
  }
}

// They are likely to be as large as what has just been written.
void Sealer::leave_siblings() {
  Frame& top = frames_.end()[-1];
  for (const Header header = top.object.header().unmarked();
       top.next < top.count && top.count <= kMaxSiblings;) {
    const Value next = follow(load_field(top.object, top.next));
    if (!next.is_evaluated() || next.is_immediate() || !can_mark(next) ||
        has_mark(next.header(), Mark::Piece) || is_far(next.header()) ||
        (next.header().unmarked() != header && header.kind() != Kind::Array) ||
        next.header().pointers() == 0 || meetings_.of(next).get() != Met::Never)
      return;
    ++top.next;
    put_rest(next);
  }
}

void Sealer::walk_graph(size_t steps) {
  for (; steps > 0 && frames_.size() > 0; --steps) {
    Frame& top = frames_.end()[-1];
    if (top.next == top.count) {
      end_vertex();
      continue;
    }
    const Value value = load_field(top.object, top.next++);
    const Header header = value.is_immediate() ? Header{} : value.header();
    const bool is_usual = value.is_evaluated() && header.kind() == Kind::Constructor &&
                          header.pointers() > 0 && !has_mark(header, Mark::Piece) && !is_far(header);
    is_usual ? put_vertex(value) : put_unusual(value);
  }
}

inline void Sealer::put_vertex(Value object) {
  const uint32_t place = vertices_->place_of(object);
  if (place == 0) {
    const Header header = object.header();
    if (is_too_deep(header) && Origins::can_have(object)) return put_rest(object);
    frames_.push() = {.object = object,
                      .count = static_cast<uint32_t>(header.pointer_count()),
                      .first_piece = vertices_->open(object, header)};
    return;
  }
  char8_t* at = ops_.reserve(kMaxStepBytes);
  if (vertices_->number_at(place) == Vertices::kOpen) {
    vertices_->knots.push_back({frames_.end()[-1].first_piece, place, frames_.end()[-1].next - 1});
    put_immediate(at, {});
  } else {
    *at++ = piece::kRepeat;
    put_number(at, vertices_->repeat(place));
  }
  ops_.set_end(at);
}

inline void Sealer::end_vertex() {
  const Frame frame = frames_.end()[-1];
  frames_.set_end(frames_.end() - 1);
  put_object(frame.object);
  vertices_->close(frame.first_piece);
  if (frames_.size() > 0) return;
  for (const auto [from, to, field] : vertices_->knots) {
    char8_t* at = ops_.reserve(kMaxStepBytes);
    *at++ = piece::kKnot;
    for (const uint32_t number : {vertices_->number_at(from), field, vertices_->number_at(to)})
      put_number(at, number);
    ops_.set_end(at);
  }
  add_piece({ops_.begin(), ops_.end()}, "", 1);
}

void Sealer::put_rest(Value object) {
  const Origin rest = regions_.declare(object, region_.label.family, manifest_.bytes + ops_.size());
  if (rest) rests_.emplace_back(rest.region)->is_rest = true;
  rest ? put_foreign(object, rest, 0) : put_exit(object);
}

void Sealer::put_unusual(Value value) {
  if (!value.is_evaluated()) value = regions_.see_through(Tripwire::past(follow_selectors(value)));
  if (value.is_immediate()) {
    char8_t* at = ops_.reserve(kMaxStepBytes);
    put_immediate(at, value);
    return ops_.set_end(at);
  }
  if (const auto recipe = stored_data_.recipe_of(value)) {
    char8_t* at = ops_.reserve(kMaxStepBytes);
    *at++ = piece::kStored;
    put_number(at, code_.of(recipe->header).number);
    put_number(at, recipe->variable);
    return ops_.set_end(at);
  }
  if (!value.is_evaluated()) {
    if (!Reference::is(value)) return put_exit(value);
    const Reference reference = Reference::of(value);
    return regions_.can_mention(reference)
               ? put_foreign(value, {&reference.region(), reference.piece}, reference.span)
               : put_exit(value);
  }
  const Header header = value.header();
  const Frame& parent = frames_.end()[-1];
  if (is_far(header)) return put_exit(value);
  const bool is_bytes = header.kind() == Kind::Bytes;
  if (is_bytes ? !has_identity(header) || must_stay_along(value, parent.object)
               : header.pointer_count() == 0) {
    if (is_graph_) vertices_->skip();
    return put_object(value);
  }
  if (is_graph_) {
    if (vertices_->place_of(value) != 0 || !Origins::may_have(header) || !put_sealed(value))
      put_vertex(value);
    return;
  }

  Meetings::Place place = meetings_.of(value);
  if (place.get() != Met::AsPiece && Origins::may_have(header) && put_sealed(value)) return;
  if (put_met(value, place)) return;
  if (is_bytes && header.byte_count() < piece_bytes_ && place.get() == Met::Never) {
    place.set(Met::Once);
    return put_object(value);
  }

  if (is_too_deep(header) && Origins::can_have(value)) return put_rest(value);
  const bool is_again =
      !is_bytes && place.get() == Met::Once && (parent.role == Role::Again || parent.role == Role::Shared);
  if (place.get() != Met::Never && !is_again) {
    know(value).form = Known::Form::Open;
    ++shared_frames_;
    return push(value, Role::Shared);
  }
  place.set(is_again ? Met::Twice : Met::Once);
  push(value, is_again ? Role::Again : role_of(value));
}

// A list is cut in its spine, even if its elements are lists. Any other graph would lead round the cut.
inline bool Sealer::is_too_deep(Header header) const {
  if (is_graph_
          ? (frames_.size() < kMaxGraphDepth && ops_.size() < kGraphListBytes) ||
                header.unmarked() != Header::make(Kind::Constructor, 1, 2) || frames_.end()[-1].next != 2
          : frames_.size() < kMaxDepth)
    return false;
  return (!is_graph_ && frames_.size() >= kMaxDepth + kSpareDepth) ||
         (header.unmarked() == frames_.end()[-1].object.header().unmarked() && is_on_spine());
}

// Whether the last frames have all gone on in the same field.
bool Sealer::is_on_spine() const {
  const std::span last(frames_.end() - std::min(frames_.size(), kSpareDepth), frames_.end());
  return std::all_of(last.rbegin(), last.rend(),
                     [&](const Frame& frame) { return frame.next == last.back().next; });
}

bool Sealer::put_met(Value object, Meetings::Place place) {
  const auto found = place.get() == Met::AsPiece ? index_.find(object.bits) : index_.end();
  if (found == index_.end()) return false;
  const Known& known = known_[found->second];
  const bool is_in_other_column =
      known.form == Known::Form::Piece && (known.first < column_start_ || is_in_commons());
  if (is_in_other_column && known.size <= kMaxCommonSpan && object.kind() == Kind::Constructor) return false;
  put_known(known);
  return true;
}

// Sparks that take successive tails of a list make a region of each, and a reader would wait for those one by
// one. So a seal fills its first piece with such cells, and mentions the tail that it has then come to.
bool Sealer::is_short_link(Value cell) const {
  constexpr Header kCell = Header::make(Kind::Constructor, 1, 2);
  constexpr int kMostCells = 64;
  const Frame& parent = frames_.end()[-1];
  if (manifest_.pieces > 0 || ops_.size() + frames_.size() >= piece_bytes_ || parent.next != 2 ||
      parent.object.header().unmarked() != kCell || cell.header().unmarked() != kCell)
    return false;
  for (int cells = 0; cells < kMostCells; ++cells) {
    cell = follow(load_field(cell, 1));
    if (!cell.is_evaluated() || cell.is_immediate() || cell.header().unmarked() != kCell) return false;
    if (has_mark(cell.header(), Mark::Piece)) return true;
  }
  return false;
}

// One that is met again is likely to be met often, and asking for its origin takes a lock.
bool Sealer::put_sealed(Value object) {
  const Origin origin = regions_.origins().find(object);
  if (!origin || origin.region->is_withdrawn || is_short_link(object)) return false;
  if (origin.region->is_declined) {
    put_exit(object);
    return true;
  }
  const size_t start = ops_.size();
  put_foreign(object, origin, origin.span());
  if (Meetings::Place place = meetings_.of(object); is_graph_ || place.get() == Met::Never) {
    place.set(Met::Once);
    return true;
  }
  know(object) = {object, Known::Form::Foreign, false, static_cast<uint32_t>(shared_ops_.size()),
                  static_cast<uint32_t>(ops_.size() - start)};
  shared_ops_.insert(shared_ops_.end(), ops_.begin() + start, ops_.end());
  return true;
}

void Sealer::put_known(const Known& known) {
  if (known.form == Known::Form::Open) {
    has_cycle_ = true;
    return put_exit(known.object);
  }
  char8_t* at = ops_.reserve(kMaxStepBytes);
  mentions_ += known.form == Known::Form::Ops ? 0 : 1;
  if (known.form == Known::Form::Ops || known.form == Known::Form::Foreign) {
    at = std::copy_n(shared_ops_.data() + known.first, known.size, at);
  } else if (known.form == Known::Form::Common) {
    *at++ = piece::kCommon;
    put_number(at, known.first);
  } else {
    *at++ = piece::kPiece;
    put_number(at, known.first);
    put_number(at, known.size);
  }
  ops_.set_end(at);
}

void Sealer::put_foreign(Value value, Origin origin, uint32_t span) {
  char8_t* at = ops_.reserve(kMaxStepBytes);
  *at++ = piece::kForeign;
  put_number(at, ways_out_.add_mention(region_, value, origin, span));
  put_number(at, static_cast<uint32_t>(origin.piece + 1));
  put_number(at, span);
  ops_.set_end(at);
  ++mentions_;
}

void Sealer::put_exit(Value value) {
  char8_t* at = ops_.reserve(kMaxStepBytes);
  *at++ = piece::kExit;
  put_number(at, ways_out_.add_exit(value));
  ops_.set_end(at);
  ++mentions_;
  is_open_list_ = is_open_list_ || (!value.is_evaluated() && manifest_.bytes > 0 && is_on_spine());
}

// All but its pointers.
void Sealer::put_object(Value object) {
  const Header header = object.header();
  const std::string_view bytes = bytes_to_copy(object);
  char8_t* at = ops_.reserve(kMaxStepBytes + bytes.size());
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
    put_number(at, bytes.size());
    std::memcpy(at, bytes.data(), bytes.size());
    at += bytes.size();
  }
  ops_.set_end(at);
}

// Bytes are all that can make one step long. If they find no room, the seal is declined after this stretch.
std::string_view Sealer::bytes_to_copy(Value object) {
  if (object.kind() != Kind::Bytes) return "";
  const std::string_view bytes = object.bytes();
  if (bytes.size() > kMaxStepBytes && !has_room_for(bytes.size())) has_left_bytes_ = true;
  return has_left_bytes_ ? "" : bytes;
}

bool Sealer::has_room_for(size_t bytes) const {
  return ops_.size() + bytes <= kMaxCount && manifest_.bytes + ops_.size() + bytes <= regions_.room_bytes();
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
  column_start_ = manifest_.pieces;
  if (parent.object.kind() == Kind::Array) scout_.come_to(parent.object, column_);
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
  const absl::Cleanup leave = [&] { shared_frames_ -= frame.role == Role::Shared ? 1 : 0; };
  if (frame.object.kind() == Kind::Bytes) return cut(frame);
  put_object(frame.object);
  const size_t bytes = ops_.size() - frame.start;
  const bool has_mentions = mentions_ != frame.mentions;
  if (frames_.size() == 0) return cut(frame);
  if (frame.role == Role::Shared)
    return !has_mentions && bytes <= std::min(piece::kMaxSharedBytes, piece_bytes_) ? share_ops(frame)
                                                                                    : cut(frame);
  if (frame.role == Role::Column &&
      (has_mentions ||
       bytes >= (frames_[0].object.header().raws() == 0 ? kLeastColumnBytes : piece_bytes_ / 2)))
    return cut(frame);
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
  const std::string_view bytes = bytes_to_copy(frame.object);
  if (frame.object.kind() == Kind::Bytes) {
    char8_t* at = ops_.reserve(kMaxStepBytes);
    *at++ = piece::kBytes;
    put_number(at, bytes.size());
    ops_.set_end(at);
  }
  const std::span<const char8_t> ops(ops_.begin() + frame.start, ops_.end());
  if (is_in_commons()) {
    add_piece(ops, bytes, 1, true);
    ops_.set_end(ops_.begin() + frame.start);
    return put_known(know(frame.object) = {frame.object, Known::Form::Common, true, manifest_.commons - 1});
  }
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

void Sealer::add_piece(std::span<const char8_t> ops, std::string_view bytes, uint32_t span, bool is_common) {
  std::vector<PieceBlock>& blocks = is_common ? common_blocks_ : blocks_;
  LAZULI_CHECK_JOB(ops.size() + bytes.size() <= UINT32_MAX);
  const piece::Prefix prefix{static_cast<uint32_t>(ops.size() + bytes.size()), span};
  const size_t size = sizeof prefix + prefix.length;
  if (blocks.empty() || blocks.back().room() < size) {
    const size_t usual_bytes = std::clamp(is_common ? manifest_.commons * sizeof prefix : manifest_.bytes / 4,
                                          8 * piece_bytes_, kMaxBlockBytes);
    blocks.emplace_back(frames_.size() == 0 ? size : std::max(size, usual_bytes));
  }
  blocks.back().append(&prefix, sizeof prefix);
  blocks.back().append(ops.data(), ops.size());
  blocks.back().append(bytes.data(), bytes.size());
  manifest_.bytes += size;
  ++(is_common ? manifest_.commons : manifest_.pieces);
}

Sealer::Known& Sealer::know(Value object) {
  const auto [found, is_new] = index_.try_emplace(object.bits, known_.size());
  meetings_.of(object).set(Met::AsPiece);
  if (is_new && heap_.is_young(object)) young_known_.push_back(known_.size());
  return is_new ? known_.emplace_back(object) : known_[found->second];
}

// A sample can miss a few large elements among many small ones.
bool Sealer::proves_directory() {
  constexpr uint32_t kLeastPieces = 64;
  if (has_columns_ || frames_.size() == 0 || manifest_.pieces < kLeastPieces ||
      region_.label.column != kNoColumn || frames_[0].object.kind() != Kind::Constructor)
    return false;
  if (!directory_bytes_) directory_bytes_ = least_directory_bytes(frames_[0].object);
  return manifest_.bytes > *directory_bytes_;
}

// Later outboxes will mention the commons of this one.
bool Sealer::shares_much() const {
  const size_t bytes = manifest_.bytes + ops_.size();
  return small_pieces_ + manifest_.commons >
         kFreeSmallPieces / (may_be_graph_ ? 4 : 1) +
             bytes / (is_array_of_columns() ? kBytesPerCommon : kBytesPerSmallPiece);
}

size_t Sealer::most_detours() const {
  return kFreeDetours + (manifest_.bytes + ops_.size()) / kBytesPerDetour;
}

// In an outbox, a placeholder or a shared thunk is most likely in an input, where nobody has needed it. Which
// thunks are shared is not known until the end.
bool Sealer::has_many_detours() const {
  const size_t most = most_detours();
  const size_t thunks = ways_out_.private_exits() + ways_out_.shared_exits();
  if (!is_array_of_columns())
    return rests_.size() + thunks + (ways_out_.exits() - thunks) / kHolesPerDetour > most;
  return rests_.size() + ways_out_.private_exits() >
         most + (frames_.size() > 0 ? kDoubtfulDetours : 0) + kDetoursPerShared * ways_out_.shared_exits();
}

bool Sealer::must_decline() const {
  const size_t bytes = manifest_.bytes + ops_.size();
  if (is_graph_ &&
      (vertices_->heap_bytes() > heap_.limit_bytes() / kLimitPerGraph ||
       vertices_->sent_before() >
           kFreeSentVertices + kSentPerNewVertex * (vertices_->size() - vertices_->sent_before())))
    return true;
  return has_cycle_ || shares_much() || has_many_detours() || bytes > regions_.room_bytes();
}

bool Sealer::has_outgrown_format() const {
  return has_left_bytes_ || ways_out_.exits() > piece::kMaxExits ||
         std::max({ops_.size(), shared_ops_.size(), known_.size(),
                   size_t{manifest_.pieces} + manifest_.commons, vertices_ ? vertices_->size() : 0}) >
             kMaxCount;
}

void Sealer::forget() {
  frames_.clear();
  ops_.clear();
  rests_.clear();
  small_pieces_ = shared_frames_ = column_start_ = 0;
  has_cycle_ = false;
  meetings_.wipe([](Value /*object*/) { return true; });
  known_.clear();
  young_known_.clear();
  index_.clear();
  manifest_ = {};
  common_blocks_.clear();
  blocks_.clear();
  ways_out_ = {};
}

// What leads to the place is not worth declaring again.
void Sealer::decline() {
  spdlog::debug("declined family {} at {} bytes: {} small pieces, {} exits", region_.label.family,
                manifest_.bytes + ops_.size(), small_pieces_, ways_out_.exits());
  for (const Frame& frame : frames_) {
    if (can_mark(frame.object)) add_hint(frame.object, Mark::Loose);
  }
  for (Region* rest : rests_) rest->is_declined = true;
  forget();
  ways_out_.add_exit(card_.pointer(Card::kOriginal));
  constexpr std::array<char8_t, 2> kFirstExit{piece::kExit, 1};
  add_piece(kFirstExit, "", 1);
  region_.is_declined = true;
  finish();
}

void Sealer::finish() {
  const uint32_t commons = manifest_.commons;
  manifest_.pieces += commons;
  for (uint32_t end = commons; PieceRange & column : manifest_.columns) {
    column =
        column.size() == 0 ? PieceRange{end, end} : PieceRange{commons + column.first, commons + column.end};
    end = column.end;
  }
  blocks_.insert(blocks_.begin(), std::move_iterator(common_blocks_.begin()),
                 std::move_iterator(common_blocks_.end()));
  ways_out_.hand_to(region_, manifest_, heap_);
  if (vertices_)
    regions_.note_graph(region_.label.family, kVerticesPerRepeat * vertices_->repeats() > vertices_->size());
  const bool is_worn = manifest_.is_worn();
  regions_.note_sealed(region_, manifest_.bytes);
  region_.publish(std::move(manifest_), std::move(blocks_));
  __atomic_store_n(&card_.pointer(Card::kOriginal).bits, Value{}.bits, __ATOMIC_RELEASE);
  for (const Known& known : known_) {
    if (!known.is_notable) continue;
    const uint32_t index = known.first + (known.form == Known::Form::Piece ? commons : 0);
    regions_.origins().fill({&region_, index}, known.object, !is_worn);
  }
}

void Sealer::trace(heap::Collector& collector) {
  collector.trace(card_);
  for (Frame& frame : frames_) collector.trace(frame.object);
  ways_out_.trace(collector);
  if (vertices_) vertices_->trace(collector);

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
