#include "graph/codec/packets/unpacker.h"

#include <algorithm>
#include <utility>

#include "graph/codec/messages.h"
#include "policy/reading.h"

namespace lazuli::graph {
namespace {

// Room is reserved for so many objects at a time.
constexpr size_t kStretchObjects = 512;
constexpr size_t kInputsPerSpark = 4;

}  // namespace

Value Unpacker::unpack_reply(ByteReader& in, PeerId sender, Value route) {
  has_sparks_ = false;
  unpack(in, sender, route);
  if (roots_.size() != 1) malformed("a reply has one root");
  return Tripwire::past(follow(roots_.front()));
}

std::span<const Value> Unpacker::unpack_sparks(ByteReader& in, PeerId sender) {
  has_sparks_ = true;
  ++loans_;
  cached_.clear();
  unpack(in, sender, {});
  if (const Value first = roots_.empty() ? Value{} : follow(roots_.front()); !first.is_evaluated())
    uncache_older(first.header().low());
  // A stream that came with its spark serves no later loan, and its head would keep all that is read of it.
  if (!roots_.empty() && !roots_.front().is_immediate()) {
    for (const Value variable : roots_.front().pointers()) {
      const Entry entry = is_barely_begun(variable) ? tables_.directory.find(variable) : kNoEntry;
      if (entry != kNoEntry && variable.is_evaluated()) tables_.directory.clear(entry, Flag::Cached);
    }
  }
  yield_.frontier.bytes = 0;
  yield_.frontier.is_input = yield_.frontier.is_common = true;
  return roots_;
}

void Unpacker::cache(Entry entry) {
  tables_.directory.cache(entry);
  cached_.push_back(tables_.directory.address(entry));
  last_loans_[cached_.back()] = loans_;
}

// In a program that works in rounds, the cache would otherwise keep dozens of those, here and at their homes.
void Unpacker::uncache_older(uint32_t code) {
  std::deque<Loan>& loans = recent_loans_[code];
  loans.push_back({loans_, std::exchange(cached_, {})});
  if (loans.size() <= policy::kCachedLoans) return;
  for (const Address address : loans.front().cached) {
    const auto last = last_loans_.find(address);
    if (last == last_loans_.end() || last->second != loans.front().number) continue;
    last_loans_.erase(last);
    if (const Entry entry = tables_.directory.find(address); entry != kNoEntry)
      tables_.directory.clear(entry, Flag::Cached);
  }
  loans.pop_front();
}

// Until the end, an object may be reachable while its pointers are unwritten. So nothing here may read a
// field of any object, however old, before the last steps.
void Unpacker::unpack(ByteReader& in, PeerId sender, Value route) {
  const uint64_t number = in.varint();
  packet_bytes_ = in.rest().size();
  in_ = &in;
  sender_ = sender;
  numbered_.clear();
  leads_.clear();
  lazy_arrays_.clear();
  recipes_.clear();
  branches_.clear();
  mentions_.start_packet();
  yield_ = {.frontier = {.order = read_order(in)}};
  // What comes in bulk would be promoted anyway, since an old placeholder leads to it.
  reader_.start(sender, packet_bytes_ >= kLargePacketBytes);

  positions_.start(route);
  roots_.assign(in.count(), {});
  read_roots(roots_);
  yield_.frontier.bytes = packet_bytes_ - in.rest().size();
  while (in.byte() != 0) read_extra();
  read_names();
  for (const auto& [array, address, entry, image] : lazy_arrays_)
    copying_.arrays.receive(array, address, entry, image, sender);
  for (const auto& [thunk, address] : recipes_) copying_.trees.receive(thunk, address, sender);
  for (const auto& [name, stand_in] : branches_) copying_.branches.take(name, stand_in);
  // So many whole regions are likely to be the shards of all the sparks.
  const auto is_root = [](const Lead& lead) { return lead.piece == piece::kRoot; };
  if (!has_sparks_ ||
      std::cmp_greater(std::ranges::count_if(leads_, is_root), kInputsPerSpark * roots_.size()))
    std::erase_if(leads_, is_root);
  regions_.note_leads(leads_);
  if (number != 0) tables_.links.add(sender, Item::Acknowledge).varint(number);
}

void Unpacker::read_roots(std::span<Value> roots) {
  walk_.start(yield_.frontier.order);
  try {
    for (Value& root : roots) root = read({{}, yield_.extras == 0});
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
  return {{static_cast<uint32_t>(frame.note / 2), frame.next}, frame.note % 2 == 1 && frame.is_last()};
}

Walk::Frame Unpacker::frame_for(Value object, Place place) {
  const uint64_t position = positions_.add(object.header(), place.parent, place.field);
  return {object, 0, static_cast<uint32_t>(object.header().pointer_count()),
          2 * position + (place.is_spine ? 1 : 0)};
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
      const Value object = reader_.read_shaped(in, op - op::kFirstShape);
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
  const Address address = reader_.read_address(*in_);
  const auto placeholder = [&] {
    const Entry entry = tables_.directory.find(address);
    return tables_.placeholder_at(entry);
  };
  ++yield_.extras;
  const Placeholder* before = placeholder();
  positions_.start(before != nullptr ? before->route() : Value{});
  Value value;
  read_roots({&value, 1});
  Placeholder* after = placeholder();
  if (after != nullptr && (value.is_evaluated() || Reference::is(value)))
    tables_.placeholders.resolve(*after, value);
}

void Unpacker::read_names() {
  Directory& directory = tables_.directory;
  reader_.set_next_address(reader_.read_address(*in_));
  for (uint64_t number = 0, step = in_->varint(); step != 0; step = in_->varint()) {
    number += step;
    if (number - 1 >= numbered_.size()) malformed("an address for nothing");
    if (!numbered_[number - 1].is_evaluated() || numbered_[number - 1].is_immediate())
      malformed("a second address");
    const Address address = reader_.take_address();
    // An urgent packet may have overtaken this one, and mentioned it.
    Entry entry = directory.find(address);
    if (entry != kNoEntry) mentions_.adopt(entry, numbered_[number - 1]);
    if (entry == kNoEntry) entry = directory.bind(address, numbered_[number - 1]);
    directory.add_reader(entry, sender_);
  }
  numbered_.clear();
}

Value Unpacker::read(Place place) {
  const uint8_t op = reader_.read_op(*in_);
  if (is_immediate(op)) return read_immediate(*in_, op);
  switch (op) {
    case op::kBack:
      return read_back(*in_, numbered_);
    case op::kSeen:
      return seen(reader_.read_address(*in_));
    case op::kSeenNear:
      return seen(reader_.read_near_address(*in_));
    case op::kHere:
    case op::kKnown:
    case op::kThere:
    case op::kLazy:
    case op::kPart:
      return read_reference(op, place);
    case op::kNamed:
      return add_named(reader_.read_contents(*in_, reader_.read_op(*in_)), place);
    case op::kCopy: {
      const Value thunk = reader_.read_contents(*in_, reader_.read_op(*in_));
      return add_copy(thunk, reader_.take_address(), place);
    }
    case op::kRecipe:
      return add_recipe(reader_.read_contents(*in_, reader_.read_op(*in_)), place);
    case op::kBranch:
      return read_branch(place);
    case op::kRegion:
      return read_region(place);
    case op::kStored:
      return read_stored();
    case op::kLazyArray:
      return add_lazy_array(place);
    case op::kFailure: {
      const auto reason = static_cast<machine::Reason>(in_->byte());
      if (reason > machine::Reason::Exit) malformed("an unknown failure");
      return machine::make_failure(tables_.heap, reason, in_->sized());
    }
    case op::kChain:
      return read_chain(place);
    default:
      return add_anonymous(reader_.read_contents(*in_, op), place);
  }
}

[[gnu::flatten]] Value Unpacker::read_chain(Place place) {
  heap::Heap& heap = tables_.heap;
  ByteReader in = *in_;
  const uint64_t code = in.varint();
  const uint8_t count = in.byte();
  if (place.parent == Positions::kRoot || count == 0 || reader_.shape(code).kind() != Kind::Constructor ||
      reader_.shape(code).pointers() != place.field + 1) {
    malformed("a bad chain");
  }
  Value first;
  Value last;
  for (uint8_t i = 0; i < count; ++i) {
    const Value cell = reader_.read_shaped(in, code);
    i == 0 ? static_cast<void>(first = cell) : heap.write(last.pointer(place.field), cell);
    for (size_t field = 0; field < place.field; ++field) {
      const uint8_t op = in.byte();
      if (is_immediate(op)) {
        cell.pointer(field) = read_immediate(in, op);
        continue;
      }
      const Value leaf =
          reader_.read_shaped(in, op == op::kShape ? in.varint() : uint64_t{op} - op::kFirstShape);
      if (!is_leaf(leaf)) malformed("a bad leaf");
      heap.write(cell.pointer(field), leaf);
    }
    last = cell;
  }
  *in_ = in;
  const uint64_t position = positions_.add(last.header(), place.parent, place.field, count);
  walk_.push(last, place.field, place.field + 1, 2 * position + (place.is_spine ? 1 : 0));
  return first;
}

Value Unpacker::read_region(Place place) {
  const RegionMention mention = reader_.read_region(*in_);
  const Value value =
      take_mention(tables_, regions_, mention, sender_, positions_.route_to(place.parent, place.field));
  if (value.is_evaluated()) mentions_.note_sighting(value, place);
  yield_.is_partial = yield_.is_partial || mention.label.address.origin == sender_;
  if (!value.is_evaluated()) leads_.push_back({mention.label.address, mention.piece, mention.span});
  // The next loan is likely to mention it too.
  if (has_sparks_ && !value.is_immediate() && (mention.is_held || mention.piece == piece::kRoot))
    cache(tables_.directory.name(value));
  return value;
}

Value Unpacker::seen(Address address) {
  const Entry entry = address.is_valid() ? mentions_.look_up(address) : kNoEntry;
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
  const Address address = reader_.take_address();
  // A path cannot lead through a thunk. The lender has its free variables in the recipe.
  if (!object.is_evaluated()) {
    positions_.set_route(position, {});
    mentions_.make_way_for_loan(address);
  }
  const Entry entry = adopt_named(address, object, place, position);
  const Value value = directory.value(entry);
  if (object.is_evaluated()) {
    numbered_.push() = value;
    yield_.surplus += value == object ? -1 : 1;
    directory.add_reader(entry, sender_);
    // The first spark's free variables are likely to be those of later loans.
    if (has_sparks_ && place.parent == 0) cache(entry);
  } else {
    keep_borrowed(entry, place.parent == Positions::kRoot);
  }
  return value;
}

Entry Unpacker::adopt_named(Address address, Value object, Place place, uint32_t position) {
  const Entry entry = mentions_.look_up(address);
  if (entry == kNoEntry) return mentions_.bind(address, object);
  mentions_.route_below(entry, object, place, position);
  mentions_.adopt(entry, object);
  return entry;
}

Value Unpacker::add_recipe(Value thunk, Place place) {
  const Address address = reader_.take_address();
  // It makes its own value, so it cannot need whatever stands for that.
  if (const Entry entry = tables_.directory.find(address);
      entry != kNoEntry && !tables_.directory.is_doomed(entry))
    tables_.directory.clear(entry, Flag::Spent);
  const Value value = add_copy(thunk, address, place);
  if (value == thunk) recipes_.emplace_back(thunk, address);
  return value;
}

Value Unpacker::add_copy(Value thunk, Address address, Place place) {
  if (thunk.is_evaluated()) malformed("a copy that is no thunk");
  positions_.set_route(push_pointers(thunk, place), {});
  return mentions_.take_copy(address, thunk, sender_);
}

Value Unpacker::read_branch(Place place) {
  Path path = read_path(*in_);
  const PacketReader::Reference tree = reader_.read_reference(*in_, reader_.read_op(*in_));
  // Like any variable, the tree has no route.
  const uint32_t position = positions_.add(Header{}, place.parent, place.field);
  positions_.set_route(position, {});
  const Entry entry = mentions_.take_reference({tree.address, sender_, sender_, true}, {position}).entry;
  Branches::Name name{entry, std::move(path)};
  const Value stand_in = copying_.branches.stand_in(name);
  branches_.emplace_back(std::move(name), stand_in);
  return stand_in;
}

// Until its variables have been read, its elements are lost.
Value Unpacker::add_lazy_array(Place place) {
  const bool is_array = in_->byte() == op::kArray;
  const uint64_t length = is_array ? in_->varint() : 0;
  if (length / LazyArrays::kMostElementsPerByte > in_->rest().size()) malformed("a long lazy array");
  const Value array = reader_.make_array(length);
  if (array.header().low() < kLeastLazyArrayLength) malformed("a short lazy array");
  std::ranges::fill(array.pointers(), make_lost(tables_.heap));
  LazyArrays::Image image = LazyArrays::Image::read(*in_, tables_.heap, array.header().low());
  const uint32_t variables = push_pointers(image.variables, place);
  positions_.set_route(variables, {});
  const uint32_t position = positions_.add(array.header(), place.parent, place.field);
  for (const auto& [begin, end] : image.gaps) walk_.push(array, begin, end, 2 * uint64_t{position});
  const Address address = reader_.take_address();
  const Entry entry = adopt_named(address, array, place, position);
  lazy_arrays_.push_back({array, address, entry, std::move(image)});
  tables_.directory.add_reader(entry, sender_);
  return tables_.directory.value(entry);
}

// The lender holds a thunk that it will have to ask for.
void Unpacker::keep_borrowed(Entry entry, bool is_root) {
  if (tables_.directory.has(entry, Flag::Repeated)) tables_.directory.set(entry, Flag::Settled);
  if (is_root && has_sparks_) return tables_.directory.set(entry, Flag::Shared);
  if (is_root) tables_.directory.set(entry, Flag::Settled);
  tables_.holds.add(sender_, entry);
}

Value Unpacker::read_reference(uint8_t op, Place place) {
  const auto [address, source, is_known, is_lazy, part_bytes] = reader_.read_reference(*in_, op);
  const auto [entry, made] =
      mentions_.take_reference({address, sender_, source, !is_known, is_known, is_lazy, part_bytes}, place);
  if (made != 0) {
    Frontier& frontier = yield_.frontier;
    if (place.is_spine && !frontier.members.empty()) frontier.spine = made;
    frontier.members.push_back(made);
    frontier.offsets.push_back(static_cast<uint32_t>(packet_bytes_ - in_->rest().size()));
    yield_.is_partial = yield_.is_partial || (source == sender_ && !is_known);
  }
  const Value value = tables_.directory.value(entry);
  if (has_sparks_ && !copying_.trees.has(address) &&
      (is_known || (!value.is_immediate() && value.is_evaluated())))
    cache(entry);
  return value;
}

}  // namespace lazuli::graph
