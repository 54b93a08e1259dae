#include "graph/codec/regions/decoder.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <string_view>

#include "graph/codec/regions/origins.h"
#include "graph/repair/paths.h"

namespace lazuli::graph {
namespace {

using piece::take_number;

constexpr size_t kSharedEntries = 512;
constexpr size_t kSparePieces = 4;
constexpr size_t kMostWanderingNodes = 256;
// It bounds the depth of the recursion.
constexpr size_t kLeastCostBytes = 32;

constexpr std::array<Header, piece::kShapes> kHeaders = [] {
  std::array<Header, piece::kShapes> headers;
  for (uint32_t shape = 0; shape < piece::kShapes; ++shape) headers[shape] = piece::header_of(shape);
  return headers;
}();

[[noreturn, gnu::noinline]] void malformed_piece(std::string_view what) {
  throw Error("malformed region: {}", what);
}

}  // namespace

Value Decoder::decode(const Reference& reference, bool is_lasting) {
  region_ = &reference.region();
  index_ = region_->index_of(reference.piece);
  is_lasting_ = is_lasting;
  has_mentions_ = false;
  words_ = 0;
  numbered_.clear();
  nodes_.clear();
  others_.clear();
  leads_.clear();
  open_.clear();
  const char8_t* const bytes = region_->bytes_of(reference.piece);
  const char8_t* const ops = bytes + sizeof(piece::Prefix);
  const size_t length = piece::prefix_at(bytes).length;
  // Every value takes a byte at least. Bytes at the start are the only value that may be long.
  const char8_t* contents = ops + 1;
  const uint64_t unread = length > 0 && *ops == piece::kBytes ? take_number(contents) : 0;
  // The columns of a directory may be for other readers.
  is_directory_ = reference.piece == piece::kRoot && !region_->manifest().columns.empty();
  spare_bytes_ = is_directory_ ? 0 : kSparePieces * piece_bytes_;
  Value* const floor = stack_.reserve(length - std::min<uint64_t>(unread, length) + spare_bytes_ + 1);
  length > 0 && *ops == piece::kGraph ? run<true>(ops + 1, ops + length, floor)
                                      : run(ops, ops + length, floor);
  const Value value = *floor;
  stack_.clear();
  if (numbered_.size() > 0 && nodes_.size() > kMostWanderingNodes) find_shortest_ways(value);
  numbered_.clear();
  if (!nodes_.empty()) give_routes(reference);
  // Some of it will not last.
  if (is_lasting) heap_.note_lasting(words_ * sizeof(Value) / 2);
  return value;
}

// The fields of an object are on the stack, and it takes their place.
[[gnu::always_inline]] inline Value* Decoder::make(Header header, const char8_t*& at, const char8_t* end,
                                                   const Value* floor, Value* top) {
  const size_t pointers = header.pointers();
  if (static_cast<size_t>(top - floor) < pointers) malformed_piece("an object without its fields");
  top -= pointers;
  const Value object = heap_.allocate_small(header, is_lasting_);
  words_ += 1 + pointers + header.raws();
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t i = 0; i < pointers; ++i) heap_.write(object.pointer(i), top[i]);
  uint64_t* const raws = object.object() + 1 + pointers;
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t i = 0; i < header.raws() && at < end + 1; ++i) raws[i] = piece::unzigzag(take_number(at));
  if (!open_.empty() && open_.back().place >= top) adopt(object, top);
  *top = object;
  return top + 1;
}

template <bool kIsGraph>
void Decoder::run(const char8_t* at, const char8_t* end, Value* floor) {
  Value* top = floor;
  while (at < end) {
    const uint8_t op = *at++;
    if (op >= piece::kFirstShape) {
      top = make(kHeaders[op - piece::kFirstShape], at, end, floor, top);
      if (kIsGraph) numbered_.push() = top[-1];
    } else if (op >= piece::kFirstWord) {
      *top++ = Value::small_word(op - piece::kFirstWord);
    } else if (op >= piece::kFirstLongWord) {
      const int bytes = op - piece::kFirstLongWord;
      const uint64_t bits = piece::load_word(at) & ((uint64_t{1} << 8 * bytes) - 1);
      *top++ = Value::small_word(static_cast<int64_t>(piece::unzigzag(bits)));
      at += bytes;
    } else if (op >= piece::kFirstNullary) {
      *top++ = Value::nullary(op - piece::kFirstNullary);
    } else if (kIsGraph && op == piece::kRepeat) {
      const uint64_t back = take_number(at);
      if (back >= numbered_.size()) malformed_piece("a repeat of no value");
      *top++ = numbered_[numbered_.size() - 1 - back];
    } else {
      const char8_t* next = at;  // So that `at` can stay in a register.
      top = take_unusual(op, next, end, floor, top);
      at = next;
      if (kIsGraph && op >= piece::kConstructor && op <= piece::kBytes) numbered_.push() = top[-1];
    }
  }
  if (at != end || top != floor + 1) malformed_piece("a piece that is not one value");
}

[[gnu::noinline]] Value* Decoder::take_unusual(uint8_t op, const char8_t*& at, const char8_t* end,
                                               const Value* floor, Value* top) {
  switch (op) {
    case piece::kConstructor: {
      const auto index = static_cast<uint32_t>(take_number(at));
      const Header header = Header::make(Kind::Constructor, index, at[0], at[1]);
      at += 2;
      return make(header, at, end, floor, top);
    }
    case piece::kFunction: {
      const Header header = code_.at(take_number(at)).header;
      if (header.kind() != Kind::Function) malformed_piece("a thunk");
      return make(header, at, end, floor, top);
    }
    case piece::kArray:
      return make_array(take_number(at), floor, top);
    case piece::kBytes: {
      const uint64_t length = take_number(at);
      if (at > end || length > static_cast<size_t>(end - at)) malformed_piece("bytes beyond their piece");
      *top = make_bytes({reinterpret_cast<const char*>(at), length});
      at += length;
      return top + 1;
    }
    case piece::kNullary:
      *top = Value::nullary(take_number(at));
      return top + 1;
    case piece::kShared:
      *top = take_shared(at, end, top);
      return top + 1;
    case piece::kStored: {
      const machine::StoredData::Recipe recipe{code_.at(take_number(at)).header, take_number(at)};
      if (!recipe.is_valid()) malformed_piece("a bad recipe for stored data");
      *top = stored_data_.value_of(recipe);
      return top + 1;
    }
    case piece::kKnot:
      tie_knot(at);
      return top;
    case piece::kPiece:
    case piece::kCommon:
    case piece::kForeign:
    case piece::kExit:
      *top = take_mention(op, at, top);
      return top + 1;
    default:
      malformed_piece("an unknown op");
  }
}

void Decoder::tie_knot(const char8_t*& at) {
  const uint64_t from = take_number(at);
  const uint64_t field = take_number(at);
  const uint64_t to = take_number(at);
  if (std::max(from, to) >= numbered_.size() || field >= numbered_[from].header().pointer_count())
    malformed_piece("a bad knot");
  heap_.write(numbered_[from].pointer(field), numbered_[to]);
}

// Those that have an origin are mostly kept, and would be copied twice.
Value Decoder::make_bytes(std::string_view bytes) {
  if (bytes.empty() || (bytes.size() < Origins::kLeastBytes && !is_lasting_) ||
      bytes.size() >= heap::OldSpace::kLargeWords * sizeof(Value))
    return heap_.make_bytes(bytes);
  const Header header = Header::of_length(Kind::Bytes, bytes.size());
  uint64_t* const object = heap_.allocate_words(header.words());
  object[0] = header.bits;
  object[header.words() - 1] = 0;
  std::memcpy(object + 1, bytes.data(), bytes.size());
  return Value::of(object);
}

Value* Decoder::make_array(uint64_t length, const Value* floor, Value* top) {
  if (static_cast<size_t>(top - floor) < length) malformed_piece("an array without its elements");
  top -= length;
  const bool is_small = length > 0 && length <= kMaxFields;
  const Header header = Header::make(Kind::Array, length);
  // A short one is made like a constructor, so that it is as old as its neighbours.
  const Value array =
      is_small ? Value{heap_.allocate_small(Header::make(Kind::Constructor, 0, length), is_lasting_)}
               : heap_.allocate(header);
  array.set_header(header);
  words_ += 1 + length;
  for (size_t i = 0; i < length; ++i)
    is_small ? heap_.write(array.pointer(i), top[i]) : static_cast<void>(array.pointer(i) = top[i]);
  if (!open_.empty() && open_.back().place >= top) adopt(array, top);
  *top = array;
  return top + 1;
}

Value Decoder::take_shared(const char8_t*& at, const char8_t* end, Value* top) {
  const size_t length = *at++;
  if (at + length > end || length == 0 || length > piece::kMaxSharedBytes) malformed_piece("bad shared ops");
  const std::u8string_view ops(at, length);
  at += length;
  shared_.resize(kSharedEntries);
  Shared& shared = shared_[XXH3_64bits(ops.data(), length) % kSharedEntries];
  if (std::u8string_view(shared.ops.data(), shared.length) == ops) return shared.value;
  const bool had_mentions = std::exchange(has_mentions_, false);
  run(ops.data(), at, top);
  if (std::exchange(has_mentions_, had_mentions)) malformed_piece("a mention in shared ops");
  std::ranges::copy(ops, shared.ops.begin());
  shared.length = length;
  has_young_ = true;
  return shared.value = *top;
}

Value Decoder::take_mention(uint8_t op, const char8_t*& at, Value* place) {
  const Manifest& manifest = region_->manifest();
  const uint64_t number = take_number(at);
  Reference reference{.card = region_->card};
  has_mentions_ = true;
  if (op == piece::kExit) {
    if (number >= manifest.exits) malformed_piece("an unknown exit");
    if (region_->is_own())
      return region_->card.pointer(Card::kOutlets).pointer(manifest.bases.size() + number);
    reference.piece = piece::kFirstExit + number;
  } else {
    // One of the commons may mention a piece that was written before it, and lies after it.
    const uint32_t before = index_ < manifest.commons ? manifest.pieces - 1 : index_;
    const size_t bound = op == piece::kForeign  ? manifest.bases.size()
                         : op == piece::kCommon ? std::min(index_, manifest.commons)
                                                : before - manifest.commons;
    if (number >= bound) malformed_piece("a bad mention");
    if (op == piece::kForeign) reference.card = manifest.bases[number]->card;
    reference.piece = static_cast<uint32_t>(op == piece::kForeign  ? take_number(at) - 1
                                            : op == piece::kCommon ? number
                                                                   : manifest.commons + number);
    reference.span = op == piece::kCommon ? 1 : static_cast<uint32_t>(take_number(at));
    reference.is_column = is_directory_ && op == piece::kPiece;
    if (const Value object = reference.region().object(reference.piece); !object.is_immediate())
      return object;
    if (op == piece::kForeign && region_->is_own()) {
      if (const auto found = region_->stand_ins.find({number, reference.piece});
          found != region_->stand_ins.end())
        return region_->card.pointer(Card::kOutlets)
            .pointer(manifest.bases.size() + manifest.exits + found->second);
    }
    if (Region& base = reference.region(); op == piece::kForeign && !base.is_own()) {
      const bool is_root = reference.piece == piece::kRoot;
      if (is_root) base.note_root_reference();
      if ((!is_root || base.is_small()) && base.bytes_of(reference.piece) == nullptr)
        leads_.push_back({base.label.address, reference.piece, reference.span});
    }
    if (op == piece::kPiece && try_small(reference.piece, place)) return *place;
    // It is shared, so it did not come with the span.
    if (op == piece::kPiece && region_->bytes_of(reference.piece) == nullptr &&
        reference.piece + piece::prefix_at(region_->bytes_of(index_)).span <= index_)
      leads_.push_back({region_->label.address, reference.piece, reference.span});
  }
  open_.push_back({place, static_cast<uint32_t>(nodes_.size())});
  return nodes_.emplace_back(reference.make(heap_, is_lasting_)).object;
}

// A reference to it would cost more than it does.
bool Decoder::try_small(uint32_t piece, Value* place) {
  const char8_t* const bytes = spare_bytes_ == 0 ? nullptr : region_->bytes_of(piece);
  if (bytes == nullptr) return false;
  const size_t length = piece::prefix_at(bytes).length;
  if (!piece::is_small(length, piece_bytes_)) return false;
  if (const auto found = std::ranges::find(others_, piece, &Decoded::piece); found != others_.end()) {
    *place = found->value;
    return true;
  }
  const size_t cost_bytes = std::max(length, kLeastCostBytes);
  if (cost_bytes > spare_bytes_) return false;
  spare_bytes_ -= cost_bytes;
  const uint32_t index = std::exchange(index_, piece);
  run(bytes + sizeof(piece::Prefix), bytes + sizeof(piece::Prefix) + length, place);
  index_ = index;
  if (place->is_evaluated() && !place->is_immediate()) others_.push_back({piece, *place});
  return true;
}

void Decoder::adopt(Value object, const Value* fields) {
  const auto node = static_cast<uint32_t>(nodes_.size());
  for (; !open_.empty() && open_.back().place >= fields; open_.pop_back()) {
    nodes_[open_.back().node].parent = node;
    nodes_[open_.back().node].field = open_.back().place - fields;
  }
  open_.push_back({fields, node});
  nodes_.emplace_back(object);
}

// A graph is written depth-first, so the way on which a reference was met may be longer than any route.
void Decoder::find_shortest_ways(Value root) {
  absl::flat_hash_set<uint64_t> unmet;
  unmet.reserve(numbered_.size());
  for (const Value object : numbered_) unmet.insert(object.bits);
  size_t references = 0;
  for (const Node& node : nodes_) references += unmet.insert(node.object.bits).second ? 1 : 0;
  unmet.erase(root.bits);

  struct Way {
    Value object;
    uint32_t parent = kNoNode;
    uint32_t field = 0;
  };
  std::vector<Way> ways{{root}};
  for (uint32_t next = 0; references > 0 && next < ways.size(); ++next) {
    const Value object = ways[next].object;
    for (uint32_t field = 0; object.is_evaluated() && field < object.header().pointer_count(); ++field) {
      if (unmet.erase(object.pointer(field).bits) == 0) continue;
      ways.push_back({object.pointer(field), next, field});
      if (!object.pointer(field).is_evaluated()) --references;
    }
  }

  // Only those that lead to a reference become nodes.
  std::vector<uint32_t> node_of(ways.size(), kNoNode);
  nodes_.clear();
  for (size_t index = ways.size(); index-- > 0;) {
    const auto [object, parent, field] = ways[index];
    if (object.is_evaluated() && node_of[index] == kNoNode) continue;
    if (parent != kNoNode) node_of[parent] = 0;
    node_of[index] = nodes_.size();
    nodes_.push_back({object, parent, field});
  }
  for (Node& node : nodes_) node.parent = node.parent == kNoNode ? kNoNode : node_of[node.parent];
}

void Decoder::extend(Node& node) {
  if (node.run.count > 0) node.route = routes_.extend(node.route, std::exchange(node.run, {}));
}

// From the top down. A run of one field makes no link until it ends.
void Decoder::give_routes(const Reference& top) {
  nodes_.back().route = top.route;
  nodes_.back().run = {top.field, top.count};
  for (Node& node : nodes_ | std::views::reverse) {
    Value parent;
    if (node.parent != kNoNode) {
      Node& above = nodes_[node.parent];
      const uint64_t step = step_from(above.object.header(), node.field, code_);
      if (above.run.field != step || above.run.count == UINT32_MAX) extend(above);
      node.route = above.route;
      node.run = {step, above.run.count + 1};
      if (step != node.field) extend(node);
      if (!heap_.is_young(above.object) && step == node.field) parent = above.object;
    }
    if (node.object.is_evaluated()) continue;
    Reference reference = Reference::of(node.object);
    reference.route = node.route;
    reference.field = field_of(node.run.field);
    reference.count = node.run.count;
    reference.parent = parent;
    reference.store(heap_, node.object);
  }
}

void Decoder::sweep(const heap::Collector& collector) {
  if (!std::exchange(has_young_, false) && !collector.is_major()) return;
  for (Shared& shared : shared_) {
    if (shared.length > 0 && !(collector.survives(shared.value) && shared.value.is_evaluated()))
      shared.length = 0;
    has_young_ = has_young_ || (shared.length > 0 && collector.is_young(shared.value));
  }
}

}  // namespace lazuli::graph
