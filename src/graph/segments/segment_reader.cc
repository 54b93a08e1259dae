#include "graph/segments/segment_reader.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "graph/thunks/families.h"

namespace lazuli::graph {
namespace {

// Room is reserved for so many objects at a time.
constexpr size_t kStretchObjects = 512;
// A root with fewer objects below it takes less memory than what would let it be evicted.
constexpr size_t kEvictableObjects = 64;
constexpr size_t kTripwires = 8;

bool is_reference(uint8_t op) {
  return op == op::kHere || op == op::kKnown || op == op::kThere || op == op::kLazy || op == op::kLong ||
         op == op::kPart;
}

}  // namespace

SegmentReader::SegmentReader(Tables& tables, Segment& segment, PeerId sender)
    : tables_(tables), segment_(segment), sender_(sender) {
  reader_.start(segment.name().origin, true);
  positions_.start({});
}

void SegmentReader::read_chunk(std::string_view chunk) {
  for (ByteReader in(chunk); !in.done(); tables_.pass_safe_point()) {
    if (unread_bytes_ > 0) {
      read_piece(in);
    } else if (frames_.size() == 0) {
      read_root(in);
    } else if (!read_stretch(in)) {
      read_next(in);
    }
    pop_finished();
  }
  if (range_.objects.size() > UINT32_MAX / 2) malformed("too many objects");
}

void SegmentReader::pop_finished() {
  while (frames_.size() > 0 && frames_.end()[-1].next == frames_.end()[-1].end)
    frames_.set_end(frames_.end() - 1);
}

// The inner loop, for the commonest ops. Returns false if the next one is for read_next(). Its objects are
// old.
[[gnu::flatten]] bool SegmentReader::read_stretch(ByteReader& input) {
  heap::Heap& heap = tables_.heap;
  ByteReader in = input;
  Frame* top = frames_.reserve(kStretchObjects) - 1;
  const Frame* const bottom = frames_.begin();
  Value* last = range_.objects.reserve(kStretchObjects);
  const Value* const end = last + kStretchObjects;
  const Value* const objects = range_.objects.begin();
  Value parent = objects[top->number];
  bool is_stuck = false;
  size_t words = 0;
  while (!in.done() && last < end) {
    const uint8_t op = in.rest().front();
    is_stuck = op >= op::kFirstShape ? reader_.shape(op - op::kFirstShape).kind() > Kind::Function
                                     : op < op::kFirstNullary && op != op::kBack && !is_immediate(op);
    if (is_stuck) break;
    in.byte();
    const uint32_t field = top->next++;
    if (op >= op::kFirstShape) {
      const Header header = reader_.shape(op - op::kFirstShape);
      const Value object = reader_.read_shaped(in, op - op::kFirstShape);
      heap.write(parent.pointer(field), object);
      words += 1 + header.pointers() + header.raws();
      if (has_identity(header)) {
        if (header.has_marks()) *object.object() = header.bits | kSealedMarks;
        const Frame child{static_cast<uint32_t>(last - objects), 0, header.pointers(), field, 1, kNone};
        *last++ = object;
        if (top->next == top->end && top->field == field && top->position == kNone &&
            parent.kind() != Kind::Function) {
          *top = {child.number, 0, child.end, field, top->count + 1, kNone};
        } else {
          *++top = child;
        }
        parent = object;
      }
    } else if (op == op::kBack) {
      const uint64_t distance = in.varint();
      if (distance >= static_cast<uint64_t>(last - objects)) malformed("a reference to nothing");
      heap.write(parent.pointer(field), last[-1 - static_cast<int64_t>(distance)]);
    } else {
      parent.pointer(field) = read_immediate(in, op);
    }
    if (top->next < top->end) continue;
    while (top->next == top->end && top != bottom) --top;
    if (top->next == top->end) break;
    parent = objects[top->number];
  }
  frames_.set_end(top + 1);
  range_.objects.set_end(last);
  heap.note_lasting(words * sizeof(Value));
  heap_bytes_ += words * sizeof(Value);
  input = in;
  return !is_stuck;
}

void SegmentReader::read_root(ByteReader& in) {
  if (reader_.read_op(in) != op::kNamed) malformed("a root without an address");
  Name name{reader_.take_address(), static_cast<uint32_t>(segment_.roots.size()), kNone, true, cost()};
  range_.starts.push_back(range_.objects.size());
  segment_.roots.emplace_back(tables_.heap, read_value(in, reader_.read_op(in), 0));
  if (frames_.size() > 0) name.position = position_of_top();
  names_.push_back(name);
}

void SegmentReader::read_next(ByteReader& in) {
  const Frame parent = frames_.end()[-1];
  ++frames_.end()[-1].next;
  uint8_t op = reader_.read_op(in);
  const Address address = op == op::kNamed ? reader_.take_address() : Address{};
  if (address) op = reader_.read_op(in);
  const auto number = static_cast<uint32_t>(range_.objects.size());
  const size_t depth = frames_.size();
  if (address && op == op::kCopy) malformed("a second address");
  const Value value = op == op::kCopy    ? read_copy(in, parent)
                      : is_reference(op) ? read_reference(in, op, parent)
                                         : read_value(in, op, parent.next);
  tables_.heap.write(range_.objects[parent.number].pointer(parent.next), value);
  if (!address) return;
  if (range_.objects.size() == number) malformed("a second address");
  const bool has_route =
      frames_.size() > depth && tables_.placeholder_at(tables_.directory.find(address)) != nullptr;
  names_.push_back({address, number, has_route ? position_of_top() : kNone});
}

Value SegmentReader::read_value(ByteReader& in, uint8_t op, uint32_t field) {
  if (is_immediate(op)) return read_immediate(in, op);
  if (op == op::kBack) return read_back(in, range_.objects);
  Value object;
  if (op == op::kArray || op == op::kBytes) {
    const uint64_t length = in.varint();
    if (length > max_length(op == op::kArray ? Kind::Array : Kind::Bytes) ||
        length > tables_.heap.limit_bytes() / (op == op::kArray ? sizeof(Value) : 1))
      malformed("an object that is too long");
    object = op == op::kArray ? reader_.make_array(length)
                              : tables_.heap.allocate(Header::of_length(Kind::Bytes, length));
  } else {
    object = reader_.read_contents(in, op);
  }
  if (!object.is_evaluated()) malformed("a thunk without an address");
  if (!has_identity(object.header())) {
    if (op == op::kBytes) std::ranges::copy(in.raw(object.bytes().size()), object.data());
    return object;
  }
  if (op == op::kBytes) unread_bytes_ = object.bytes().size();
  return add_object(object, field);
}

Value SegmentReader::add_object(Value object, uint32_t field) {
  const auto number = static_cast<uint32_t>(range_.objects.size());
  range_.objects.push() = object;
  if (tables_.heap.is_young(object)) range_.young.push_back(number);
  if (can_mark(object)) change_marks(object, kSealedMarks, 0);
  if (const auto count = static_cast<uint32_t>(object.header().pointer_count()))
    frames_.push() = {number, 0, count, field, 1, kNone};
  return object;
}

// A path cannot lead through a thunk.
void SegmentReader::add_thunk(Value thunk, uint32_t field) {
  if (thunk.kind() != Kind::Thunk) malformed("a copy that is no thunk");
  add_object(thunk, field);
  if (thunk.header().pointers() > 0)
    positions_.set_route(frames_.end()[-1].position = positions_.add(thunk.header(), Positions::kRoot, 0),
                         {});
}

Value SegmentReader::read_copy(ByteReader& in, const Frame& parent) {
  const Address address = reader_.take_address();
  const Value thunk = reader_.read_contents(in, reader_.read_op(in));
  copies_.push_back({address, static_cast<uint32_t>(range_.objects.size()), parent.number, parent.next});
  add_thunk(thunk, parent.next);
  return thunk;
}

// The hold comes first, since a copy that is not needed releases it.
void SegmentReader::take_copies() {
  for (const Copy& copy : copies_) {
    tables_.links.write_address(tables_.links.add(sender_, Item::Hold), copy.address, sender_);
    tables_.holds.confirm(copy.address);
    const Value thunk = range_.objects[copy.number];
    const Value value = mentions_.take_copy(copy.address, thunk, sender_);
    if (value != thunk) tables_.heap.write(range_.objects[copy.parent].pointer(copy.field), value);
    tables_.holds.add(kSelf, tables_.directory.find(copy.address));
    segment_.add_copy(copy.address, {});
  }
  for (const Copy& copy : copies_) range_.objects[copy.number] = {};
}

// Gives an immediate for an exit.
Value SegmentReader::read_reference(ByteReader& in, uint8_t op, const Frame& parent) {
  const PacketReader::Reference reference = reader_.read_reference(in, op);
  const Address address = reference.address;
  bool is_known = reference.is_known;
  if (is_known && Ranges::covers(address)) {
    if (const Ranges::Found found = tables_.ranges.find(address); found && found.value().is_evaluated()) {
      segment_.add_base(*found.range);
      return found.value();
    }
    is_known = tables_.ranges.range_of(address) != nullptr;
  }
  exits_.push_back({{address, sender_, reference.source, false, is_known, reference.is_lazy, reference.length,
                     reference.part_bytes},
                    parent.number,
                    {position_of_top(), parent.next}});
  return {};
}

void SegmentReader::read_piece(ByteReader& in) {
  const Value object = range_.objects.end()[-1];
  const std::string_view piece = in.raw(std::min(unread_bytes_, in.rest().size()));
  std::ranges::copy(piece, object.data() + object.bytes().size() - unread_bytes_);
  unread_bytes_ -= piece.size();
}

uint32_t SegmentReader::position_of_top() {
  Frame* frame = frames_.end();
  while (frame != frames_.begin() && frame[-1].position == kNone) --frame;
  for (; frame != frames_.end(); ++frame) {
    frame->position = positions_.add(range_.objects[frame->number].header(),
                                     frame == frames_.begin() ? Positions::kRoot : frame[-1].position,
                                     frame->field, frame->count);
  }
  return frame[-1].position;
}

Value SegmentReader::value_of(const Name& name) const {
  return name.is_root ? segment_.roots[name.index].get() : range_.objects[name.index];
}

std::vector<Id> SegmentReader::finish(Tripwire::Sample sample, size_t most_bytes_each) {
  if (frames_.size() > 0 || unread_bytes_ > 0) malformed("a segment ends early");
  set_routes();
  // An evaluator may enter a copy as soon as it resolves a placeholder, so the exits are filled in first.
  std::vector<Id> made;
  for (const Exit& exit : exits_) {
    const Mentions::Taken taken = mentions_.take_reference(exit.reference, exit.place);
    tables_.heap.write(range_.objects[exit.number].pointer(exit.place.field),
                       tables_.directory.value(taken.entry));
    segment_.add_exit(taken.entry);
    if (taken.made != 0) made.push_back(taken.made);
  }
  take_copies();
  match_names();
  match_range();
  resolve(sample, most_bytes_each);
  // This may be the end of range_.
  segment_.range = tables_.ranges.publish(segment_.range);
  return made;
}

// What lies below an object that takes a placeholder's place has a route through that one's.
void SegmentReader::set_routes() {
  for (const Name& name : names_) {
    if (name.position == kNone) continue;
    const Placeholder* record = tables_.placeholder_at(tables_.directory.find(name.address));
    const Value route = record == nullptr ? Value{} : record->route();
    if (name.is_root || !route.is_immediate()) positions_.set_route(name.position, route);
    if (Routes::has_recipe(route)) positions_.set_root_route(route);
  }
}

void SegmentReader::match_names() {
  size_t end_cost = cost();
  for (const Name& name : std::views::reverse(names_)) {
    const size_t weight = name.is_root ? std::exchange(end_cost, name.first_cost) - name.first_cost : 0;
    const Entry entry = tables_.directory.find(name.address);
    Placeholder* record = tables_.placeholder_at(entry);
    // Whoever borrows a spark that reads it probably has it too.
    if (entry != kNoEntry && name.is_root && !segment_.tops.empty())
      tables_.directory.set(entry, Flag::Shared);
    if (record == nullptr && entry != kNoEntry && name.is_root && name.address.origin != kSelf)
      graft(tables_.directory.value(entry), name.index);
    if (record == nullptr) continue;
    const Value value = value_of(name);
    const bool is_evictable = weight >= kEvictableObjects && name.position != kNone &&
                              record->holder != kNoPeer && record->failures == 0 &&
                              record->address == name.address &&
                              (name.address.origin != kSelf || record->was_dropped);
    if (is_evictable) {
      tables_.copies.add(value, *record, record->route());
      record->holder = kNoPeer;
    }
    matches_.emplace_back(entry, value);
  }
}

// The top of a whole structure is here already. It takes over the fields and the number of its new copy, so
// that its readers follow no indirections, and later mentions find what lies below it alive.
void SegmentReader::graft(Value top, uint32_t root) {
  const Value copy = segment_.roots[root].get();
  const uint32_t number = range_.starts[root];
  if (tables_.options.self == tables_.options.root || !top.is_evaluated() || is_leaf(top) ||
      top.bits < abi::kBlocksEnd || number == range_.objects.size() || range_.objects[number] != copy ||
      top.header().unmarked() != copy.header().unmarked())
    return;
  for (size_t field = 0; field < top.header().pointer_count(); ++field) {
    if (copy.pointer(field).is_evaluated()) tables_.heap.write(top.pointer(field), copy.pointer(field));
  }
  range_.objects[number] = top;
  if (tables_.heap.is_young(top) && !tables_.heap.is_young(copy)) range_.young.push_back(number);
  if (can_mark(top)) change_marks(top, kSealedMarks, 0);
}

// A packet may have mentioned an object since it was sealed. See Note [Sightings] for its route.
void SegmentReader::match_range() {
  for (const Entry entry : tables_.directory.entries(range_.first, range_.objects.size())) {
    const Placeholder* record = tables_.placeholder_at(entry);
    if (record == nullptr) continue;
    const Value value = range_.objects[tables_.directory.address(entry).slot - range_.first.slot];
    if (!exits_.empty() && Routes::has_recipe(record->route()) &&
        tables_.options.self == tables_.options.root)
      tables_.routes.add_sighting({value, record->route()});
    matches_.emplace_back(entry, value);
  }
}

void SegmentReader::resolve(Tripwire::Sample sample, size_t most_bytes_each) {
  const auto is_unwanted = [&](const auto& match) {
    const Placeholder* record = tables_.placeholder_at(match.first);
    return record != nullptr && !record->is_wanted() && !record->is_let_go;
  };
  const size_t unwanted = std::ranges::count_if(matches_, is_unwanted);
  const size_t stride = unwanted / kTripwires + 1;
  sample.bytes = stride * std::min(sample.bytes / std::max<size_t>(matches_.size(), 1), most_bytes_each);
  for (size_t seen = stride / 2; const auto& match : matches_) {
    const auto [entry, value] = match;
    if (is_unwanted(match) && ++seen % stride == 0) {
      tables_.placeholders.resolve(*tables_.placeholder_at(entry),
                                   tables_.placeholders.make_tripwire(value, {}, sample));
      tables_.directory.bind(tables_.directory.address(entry), value);
    }
    mentions_.adopt(entry, value);
    if (!value.is_immediate()) tables_.directory.add_reader(entry, sender_);
  }
}

}  // namespace lazuli::graph
