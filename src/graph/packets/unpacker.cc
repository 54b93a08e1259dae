#include "graph/packets/unpacker.h"

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

[[noreturn, gnu::noinline]] void malformed(std::string_view what) {
  throw Error("malformed packet: {}", what);
}

// Room is reserved for so many objects at a time.
constexpr size_t kStretchObjects = 512;

bool is_immediate(uint8_t op) {
  return op <= op::kNullary || (op >= op::kFirstNullary && op < op::kFirstShape);
}

Value read_immediate(ByteReader& in, uint8_t op) {
  if (op >= op::kFirstSmallWord) return Value::small_word(op - op::kFirstSmallWord);
  if (op >= op::kFirstNullary) return Value::nullary(op - op::kFirstNullary);
  const int64_t payload = in.signed_varint();
  return op == op::kSmallWord ? Value::small_word(payload) : Value::nullary(payload);
}

Value read_back(ByteReader& in, const Scratch<Value>& numbered) {
  const uint64_t distance = in.varint();
  if (distance >= numbered.size()) malformed("a reference to nothing");
  return numbered[numbered.size() - 1 - distance];
}

}  // namespace

Value Unpacker::unpack_reply(ByteReader& in, PeerId sender, Value route) {
  has_sparks_ = false;
  unpack(in, sender, route);
  if (roots_.size() != 1) malformed("a reply has one root");
  return follow(roots_.front());
}

std::span<const Value> Unpacker::unpack_sparks(ByteReader& in, PeerId sender) {
  has_sparks_ = true;
  unpack(in, sender, {});
  yield_.frontier.bytes = 0;
  yield_.frontier.is_input = yield_.frontier.is_common = true;
  tables_.placeholders.add_frontier(std::move(yield_.frontier));
  return roots_;
}

void Unpacker::unpack(ByteReader& in, PeerId sender, Value route) {
  const uint64_t number = in.varint();
  const std::string_view bytes = in.rest();
  const size_t size = bytes.size();
  addresses_.clear();
  in_ = &in;
  sender_ = sender;
  next_ = {};
  numbered_.clear();
  shapes_.clear();
  peers_.clear();
  yield_ = {.frontier = {.order = read_order(in)}};
  is_large_ = size >= kLargePacketBytes;

  positions_.start(route);
  roots_.assign(in.count(), {});
  read_roots(roots_);
  yield_.frontier.bytes = size - in.rest().size();
  while (in.byte() != 0) read_extra();
  read_names();
  if (in.byte() != 0 && !addresses_.empty()) {
    tables_.images.add(
        {std::move(addresses_), std::string(bytes.substr(0, size - in.rest().size())), tables_.host.now()});
  }
  if (number != 0) tables_.links.add(sender, Item::Acknowledge).varint(number);
}

void Unpacker::read_roots(std::span<Value> roots) {
  walk_.start(yield_.frontier.order);
  try {
    for (Value& root : roots) root = read({.is_spine = yield_.extras == 0});
    walk();
  } catch (const Error&) {
    const Value lost = make_lost(tables_.heap);
    for (Walk::Frame& frame : walk_.frames()) {
      for (; frame.next < frame.end; ++frame.next) tables_.heap.write(frame.slot(), lost);
    }
    throw;
  }
}

inline Unpacker::Place Unpacker::place_of(const Walk::Frame& frame) {
  return {static_cast<uint32_t>(frame.note / 2), frame.next, frame.note % 2 == 1 && frame.is_last()};
}

Walk::Frame Unpacker::frame_for(Value object, Place place) {
  const uint64_t position = positions_.add(place.parent, place.field);
  return {object, 0, static_cast<uint32_t>(object.header().pointer_count()),
          2 * position + (place.is_spine ? 1 : 0)};
}

// What comes in bulk would be promoted anyway, since an old placeholder leads to it.
Value Unpacker::read_shaped(ByteReader& in, uint64_t code) {
  if (code / 2 >= shapes_.size()) malformed("an unknown shape");
  const Header header = shapes_[code / 2];
  const Value object = tables_.heap.allocate_small(header, is_large_);
  uint64_t* const raws = object.object() + 1 + header.pointers();
  for (size_t i = 0; i < header.raws(); ++i) raws[i] = code % 2 == 1 ? in.signed_varint() : in.word();
  return object;
}

void Unpacker::walk() {
  while (!walk_.empty()) {
    if (read_stretch()) continue;
    Value& slot = walk_.top().slot();
    const Place place = place_of(walk_.top());
    walk_.advance();
    try {
      tables_.heap.write(slot, read(place));
    } catch (const Error&) {
      tables_.heap.write(slot, make_lost(tables_.heap));
      throw;
    }
  }
}

// The inner loop, for the commonest ops. Returns false if the next one is for read().
[[gnu::flatten]] bool Unpacker::read_stretch() {
  heap::Heap& heap = tables_.heap;
  ByteReader in = *in_;
  Walk::Stretch walk(walk_, kStretchObjects);
  for (size_t objects = 0; !walk.is_over() && objects < kStretchObjects;) {
    const uint8_t op = ByteReader(in).byte();
    if (op < op::kFirstNullary && op != op::kBack && !is_immediate(op)) {
      *in_ = in;
      return false;
    }
    in.byte();
    Value& slot = walk.top().slot();
    if (op >= op::kFirstShape) {
      const Value object = read_shaped(in, op - op::kFirstShape);
      if (!object.is_evaluated()) malformed("a thunk without an address");
      heap.write(slot, object);
      if (has_identity(object.header())) {
        ++objects;
        numbered_.push() = object;
        walk.descend(frame_for(object, place_of(walk.top())));
        continue;
      }
    } else if (op == op::kBack) {
      heap.write(slot, read_back(in, numbered_));
    } else {
      slot = read_immediate(in, op);
    }
    walk.advance();
  }
  *in_ = in;
  return true;
}

void Unpacker::read_extra() {
  const Address address = read_address();
  const auto placeholder = [&] {
    const Entry entry = tables_.directory.find(address);
    return entry == kNoEntry ? nullptr : tables_.placeholders.of(tables_.directory.value(entry));
  };
  ++yield_.extras;
  const Placeholder* before = placeholder();
  positions_.start(before != nullptr ? before->route() : Value{});
  Value value;
  read_roots({&value, 1});
  Placeholder* after = placeholder();
  if (after != nullptr && value.is_evaluated()) tables_.placeholders.resolve(*after, value);
}

void Unpacker::read_names() {
  Directory& directory = tables_.directory;
  next_ = read_address();
  for (uint64_t number = 0, step = in_->varint(); step != 0; step = in_->varint()) {
    number += step;
    if (number - 1 >= numbered_.size()) malformed("an address for nothing");
    if (!numbered_[number - 1].is_evaluated() || numbered_[number - 1].is_immediate())
      malformed("a second address");
    const Address address = take_address();
    // An urgent packet may have overtaken this one, and mentioned it.
    Entry entry = directory.find(address);
    if (entry != kNoEntry) adopt_known(entry, numbered_[number - 1]);
    if (entry == kNoEntry) entry = directory.bind(address, numbered_[number - 1]);
    directory.add_reader(entry, sender_);
    addresses_.push_back(address);
  }
  numbered_.clear();
}

Value Unpacker::read(Place place) {
  uint8_t op = in_->byte();
  for (;; op = in_->byte()) {
    if (op == op::kSkip) {
      next_.slot += in_->signed_varint();
    } else if (op == op::kJump) {
      next_ = read_address();
    } else if (op == op::kNewShape) {
      read_shape();
    } else {
      break;
    }
  }
  if (is_immediate(op)) return read_immediate(*in_, op);
  switch (op) {
    case op::kBack:
      return read_back(*in_, numbered_);
    case op::kSeen:
      return seen(read_address());
    case op::kSeenNear:
      return seen({next_.origin, next_.slot + in_->signed_varint()});
    case op::kHere:
    case op::kKnown:
      return read_reference(sender_, op == op::kKnown, place);
    case op::kThere:
      return read_reference(read_peer(), false, place);
    case op::kNamed:
      return add_named(read_contents(in_->byte()), place);
    case op::kFailure: {
      const auto reason = static_cast<machine::Reason>(in_->byte());
      if (reason > machine::Reason::Exit) malformed("an unknown failure");
      return machine::make_failure(tables_.heap, reason, in_->sized());
    }
    case op::kChain:
      return read_chain(place);
    default:
      return add_anonymous(read_contents(op), place);
  }
}

Value Unpacker::read_contents(uint8_t op) {
  for (; op == op::kNewShape; op = in_->byte()) read_shape();
  if (op >= op::kFirstShape) return read_shaped(*in_, op - op::kFirstShape);
  if (op == op::kShape) return read_shaped(*in_, in_->varint());
  if (op == op::kBytes) return tables_.heap.make_bytes(in_->sized());
  if (op != op::kArray) malformed("an unknown op");
  const Value array = tables_.heap.allocate(Header::make(Kind::Array, in_->count()));
  std::ranges::fill(array.pointers(), Value{});
  return array;
}

PeerId Unpacker::read_peer() {
  const uint64_t number = in_->varint();
  if (number == peers_.size()) peers_.push_back(tables_.links.read_peer(*in_, sender_));
  if (number >= peers_.size()) malformed("an unknown peer");
  return peers_[number];
}

Address Unpacker::read_address() {
  const Address address{read_peer(), in_->varint()};
  if (!address.is_valid()) malformed("a bad address");
  return address;
}

inline Address Unpacker::take_address() {
  if (!next_.is_valid()) malformed("a bad address");
  return {next_.origin, next_.slot++};
}

void Unpacker::read_shape() {
  if (in_->byte() != 0) return shapes_.push_back(tables_.code.at(in_->varint()).header);
  const auto index = static_cast<uint32_t>(in_->varint());
  const uint8_t pointers = in_->byte();
  shapes_.push_back(Header::make(Kind::Constructor, index, pointers, in_->byte()));
}

[[gnu::flatten]] Value Unpacker::read_chain(Place place) {
  heap::Heap& heap = tables_.heap;
  ByteReader in = *in_;
  const uint64_t code = in.varint();
  const uint8_t count = in.byte();
  if (place.parent == Positions::kRoot || count == 0 || code / 2 >= shapes_.size() ||
      shapes_[code / 2].kind() != Kind::Constructor || shapes_[code / 2].pointers() != place.field + 1) {
    malformed("a bad chain");
  }
  Value first;
  Value last;
  for (uint8_t i = 0; i < count; ++i) {
    const Value cell = read_shaped(in, code);
    i == 0 ? static_cast<void>(first = cell) : heap.write(last.pointer(place.field), cell);
    for (size_t field = 0; field < place.field; ++field) {
      const uint8_t op = in.byte();
      if (is_immediate(op)) {
        cell.pointer(field) = read_immediate(in, op);
        continue;
      }
      const Value leaf = read_shaped(in, op == op::kShape ? in.varint() : uint64_t{op} - op::kFirstShape);
      if (!is_leaf(leaf)) malformed("a bad leaf");
      heap.write(cell.pointer(field), leaf);
    }
    last = cell;
  }
  *in_ = in;
  const uint64_t position = positions_.add(place.parent, place.field, count);
  walk_.push(last, place.field, place.field + 1, 2 * position + (place.is_spine ? 1 : 0));
  return first;
}

Value Unpacker::seen(Address address) {
  const Entry entry = address.is_valid() ? tables_.directory.find(address) : kNoEntry;
  if (entry == kNoEntry) malformed("a reference to nothing");
  return tables_.directory.value(entry);
}

uint32_t Unpacker::push_pointers(Value object, Place place) {
  const Walk::Frame frame = frame_for(object, place);
  walk_.push(object, 0, frame.end, frame.note);
  return frame.note / 2;
}

Value Unpacker::add_anonymous(Value object, Place place) {
  if (!has_identity(object.header())) return object;
  if (!object.is_evaluated()) malformed("a thunk without an address");
  numbered_.push() = object;
  push_pointers(object, place);
  return object;
}

// The object's pointers are read even if an older copy is used, since they may resolve its placeholders.
Value Unpacker::add_named(Value object, Place place) {
  if (!has_identity(object.header())) malformed("a leaf with an address");
  Directory& directory = tables_.directory;
  const uint32_t position = push_pointers(object, place);
  const Address address = take_address();
  Entry entry = directory.find(address);
  // A path cannot lead through a thunk. The lender has its free variables in the recipe.
  if (!object.is_evaluated()) positions_.set_route(position, {});
  Value value = object;
  if (entry == kNoEntry) {
    entry = directory.bind(address, object);
  } else {
    if (const Placeholder* record = tables_.placeholders.of(directory.value(entry))) {
      positions_.set_route(position, route_below(*record, object, place));
    } else {
      note_sighting(entry, place);
    }
    value = adopt_known(entry, object);
  }
  if (object.is_evaluated()) {
    numbered_.push() = value;
    addresses_.push_back(address);
    directory.add_reader(entry, sender_);
    // The first spark's free variables are likely to be those of later loans.
    if (has_sparks_ && place.parent == 0) directory.cache(entry);
  } else {
    keep_borrowed(entry, place.parent == Positions::kRoot);
  }
  return value;
}

Value Unpacker::adopt_known(Entry entry, Value object) {
  tables_.holds.confirm(tables_.directory.address(entry));
  const Value old = tables_.machine.inspect(tables_.directory.value(entry));
  if (Placeholder* record = tables_.placeholders.of(old)) {
    tables_.placeholders.resolve(*record, object);
  } else if (!is_lost(old)) {
    return tables_.directory.value(entry);
  }
  tables_.directory.bind(tables_.directory.address(entry), object);
  return object;
}

// For the fields of an object that takes a placeholder's place.
Value Unpacker::route_below(const Placeholder& record, Value object, Place place) {
  Routes& routes = tables_.routes;
  if (!object.is_evaluated())
    return record.is_lent() ? routes.to_variables(record.route(), object.header()) : Value{};
  if (Routes::birth(record.route()) == Routes::birth(positions_.root_route())) return record.route();
  const Value route = positions_.route_to(place.parent, place.field);
  return Routes::is_older(route, record.route()) ? routes.either(route, record.route())
                                                 : routes.either(record.route(), route);
}

// See Note [Sightings].
void Unpacker::note_sighting(Entry entry, Place place) {
  if (!Routes::has_recipe(positions_.root_route()) || tables_.options.self != tables_.options.root) return;
  tables_.routes.add_sighting(
      {tables_.directory.value(entry), positions_.route_to(place.parent, place.field)});
}

// The lender holds a thunk that it will have to ask for.
void Unpacker::keep_borrowed(Entry entry, bool is_root) {
  if (is_root && has_sparks_) return tables_.directory.set(entry, Flag::Shared);
  if (is_root) tables_.directory.set(entry, Flag::Settled);
  tables_.holds.add(sender_, entry);
}

Value Unpacker::read_reference(PeerId source, bool is_known, Place place) {
  Directory& directory = tables_.directory;
  const Address address = take_address();
  tables_.holds.confirm(address);
  Entry entry = directory.find(address);
  const Value old = entry == kNoEntry ? Value{} : look(tables_.machine, directory.value(entry));
  Placeholder* record = tables_.placeholders.of(old);
  if (entry != kNoEntry) note_sighting(entry, place);
  // An evicted copy's placeholder may have another address of the value, which nothing holds any more.
  const bool is_stale = record != nullptr && record->is_let_go && record->address != address;
  if (entry == kNoEntry || is_lost(old) || is_stale) {
    // If the sender names this node as the source, then it has been collected here.
    Placeholder& made = tables_.placeholders.make(
        {.address = address, .source = source == kSelf ? sender_ : source, .was_dropped = is_known},
        route_for(address, source, place));
    tables_.placeholders.take_hold(made, sender_, is_known);
    entry = directory.bind(address, made.remote);
    Frontier& frontier = yield_.frontier;
    if (place.is_spine && !frontier.members.empty()) frontier.spine = Placeholders::id(made);
    frontier.members.push_back(Placeholders::id(made));
    yield_.is_partial = yield_.is_partial || (source == sender_ && !is_known);
  } else if (record != nullptr && record->role != Placeholder::Role::Constant && record->address == address &&
             record->asked == kNoPeer && source != kSelf) {
    merge(*record, source, is_known, place);
  } else if (!is_known) {
    tables_.placeholders.release(sender_, address);
  }
  if (has_sparks_ && (is_known || (!old.is_immediate() && old.is_evaluated()))) directory.cache(entry);
  return directory.value(entry);
}

// An idle placeholder keeps its hold if that is any good, and takes the route if it has none.
void Unpacker::merge(Placeholder& record, PeerId source, bool is_known, Place place) {
  Placeholders& placeholders = tables_.placeholders;
  if (record.holder == kNoPeer || tables_.links.is_suspected(record.source)) {
    record.source = source;
    placeholders.take_hold(record, sender_, is_known);
  } else if (!is_known) {
    placeholders.release(sender_, record.address);
  }
  if (record.route().is_immediate()) placeholders.set_route(record, route_for(record.address, source, place));
}

Value Unpacker::route_for(Address address, PeerId source, Place place) {
  const Value route = positions_.route_to(place.parent, place.field);
  return source == sender_ ? route : tables_.routes.through_peer(sender_, address, route);
}

}  // namespace lazuli::graph
