#include "graph/segments/segment_writer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "graph/regions/heads.h"

namespace lazuli::graph {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;
// Room is reserved for this much at a time. Every object takes a byte at least.
constexpr size_t kStretchBytes = 1024;
constexpr size_t kMaxSegmentBytes = size_t{1} << 30;
// A segment's objects take many times its size, and must be a small part of the memory limit.
constexpr size_t kLimitPerSegment = 64;
// Exits that could be avoided may take one part in so many of what is spent.
constexpr size_t kCutShare = 4;
constexpr size_t kKnownShare = 32;
// A stream is evaluated as far as is worth so many waits.
constexpr size_t kWaitsPerStream = 4;
constexpr size_t kAheadPointers = 1024;
// Evaluating ahead spends the allowance too.
constexpr Duration kTimePerByte = 20ns;

constexpr uint64_t kNotableMarks = static_cast<uint64_t>(Mark::Sealed) | static_cast<uint64_t>(Mark::Named) |
                                   static_cast<uint64_t>(Mark::Piece);

}  // namespace

SegmentWriter::SegmentWriter(Tables& tables, Segment& segment, Plan plan)
    : tables_(tables),
      segment_(segment),
      plan_(std::move(plan)),
      chunk_bytes_(tables.options.packet_bytes == 0 ? kChunkBytes : tables.options.packet_bytes),
      most_bytes_(std::min(kMaxSegmentBytes, tables.heap.limit_bytes() / kLimitPerSegment)),
      stream_bytes_(plan_.want == Want::Stream ? kWaitsPerStream * wait_bytes(tables, plan_.reader) : 0) {
  writer_.start(kNoPeer);
  tables_.heap.add_roots(this);
}

SegmentWriter::~SegmentWriter() { tables_.heap.remove_roots(this); }

// The range is weak, and the roots need not lead to the objects that the walk is in: they may lie below a top
// that has been grafted since.
void SegmentWriter::trace(heap::Collector& collector) {
  traced_.clear();
  if (collector.is_major()) {
    for (const Frame& frame : frames_) traced_.push_back(range_.objects[frame.number]);
  } else {
    for (const uint32_t number : range_.young) {
      if (std::ranges::binary_search(frames_, number, {}, &Frame::number))
        traced_.push_back(range_.objects[number]);
    }
  }
  if (unwritten_bytes_ > 0) traced_.push_back(range_.objects.end()[-1]);
  for (Value& object : traced_) collector.trace(object);
}

bool SegmentWriter::should_cut() const {
  const size_t spent = spent_bytes();
  if (segment_.plain_bytes + writer_.size() + segment_.exit_cost() >= most_bytes_) return true;
  const size_t most_exits = spent / (kCutShare * exit_bytes(tables_.options));
  if (spent < plan_.allowance_bytes || frames_.size() > most_exits) return false;
  size_t exits = 0;
  for (const Frame& frame : frames_) {
    // The rest of an array of small elements costs less than its exits would.
    if (frame.end - frame.next > kMaxFields && frame.next > most_exits) return false;
    exits += frame.end - frame.next;
  }
  return exits <= most_exits;
}

std::string SegmentWriter::write_chunk() {
  // Exits take longer than their bytes.
  if (writer_.size() == 0) chunk_end_ = spent_bytes() + chunk_bytes_;
  for (size_t next_look = 0; spent_bytes() < chunk_end_ && !is_done(); tables_.pass_safe_point()) {
    if (must_evaluate()) return {};
    if (!is_cut_ && spent_bytes() >= next_look) {
      is_cut_ = should_cut();
      if (is_scattered()) scout();
      next_look = spent_bytes() + kStretchBytes;
    } else if (unwritten_bytes_ > 0) {
      put_piece(chunk_end_ - spent_bytes());
    } else if (frames_.size() == 0) {
      put_root();
    } else if (is_cut_ || !put_stretch(std::min(kStretchBytes, chunk_end_ - spent_bytes()))) {
      put_next();
    }
  }
  return writer_.take_chunk();
}

// Whether the last objects lay far apart. A major collection leaves a dense chunk in the order of its making.
bool SegmentWriter::is_scattered() const {
  constexpr size_t kLooked = 32;
  constexpr uint64_t kNearBytes = 512;
  if (range_.objects.size() <= kLooked) return false;
  size_t far = 0;
  for (const Value* object = range_.objects.end() - kLooked; object != range_.objects.end(); ++object)
    far += object->bits - object[-1].bits + kNearBytes > 2 * kNearBytes ? 1 : 0;
  return 4 * far > kLooked;
}

// A depth-first walk waits for one cache miss at a time. This goes breadth-first over what comes next, with
// many.
void SegmentWriter::scout() {
  constexpr size_t kObjects = 768;
  constexpr size_t kInFlight = 12;
  constexpr size_t kMaxFields = 32;
  std::array<Value, kObjects + kMaxFields + 1> queue;
  size_t head = 0;
  size_t tail = 0;
  const auto push = [&](Value value) {
    queue[tail] = value;
    __builtin_prefetch(value.object());
    tail += value.is_immediate() ? 0 : 1;
  };
  const Frame* frame = frames_.end();
  Frame seeds{};
  for (size_t looks = 0; tail < kObjects && looks < 2 * kObjects; ++looks) {
    if (seeds.next == seeds.end && frame != frames_.begin()) seeds = *--frame;
    if (tail - head < kInFlight && seeds.next < seeds.end) {
      push(range_.objects[seeds.number].pointer(seeds.next++));
      continue;
    }
    if (head == tail) return;
    const Value value = queue[head++];
    const Header header = value.header();
    const bool leads_on =
        value.is_evaluated() ? !header.has_marks() || !has_mark(header, Mark::Sealed) : header.is_link();
    const size_t count = leads_on ? std::min(header.pointer_count(), kMaxFields) : 0;
    for (size_t field = 0; field < count; ++field) push(value.pointer(field));
  }
}

bool SegmentWriter::should_evaluate() {
  const auto [root, depth, rest] = branch_;
  const Frame& top = frames_.end()[-1];
  // The frame of the thunk itself has not moved on.
  const uint32_t own = frames_.size() == depth ? 1 : 0;
  const bool is_same_branch = root == next_root_ && frames_.size() >= depth &&
                              (depth == 0 || (frames_[depth - 1].number == rest.number &&
                                              frames_[depth - 1].next + own == rest.next));
  if (is_cut_ || (is_same_branch && spent_bytes() >= stream_bytes_)) return false;
  if (skips_ > 0) {
    --skips_;
    return false;
  }
  if (top.next + 1 < top.end) {
    branch_ = {next_root_, frames_.size(), {top.number, top.next + 1, top.end}};
  } else {
    branch_ = {next_root_, frames_.size() - 1, frames_.size() == 1 ? Frame{} : frames_.end()[-2]};
  }
  return true;
}

// It covers the pointers that the walk comes to next.
void SegmentWriter::begin_evaluating() {
  std::vector<Value> pending;
  for (const Frame* frame = frames_.end(); frame != frames_.begin() && pending.size() < kAheadPointers;) {
    --frame;
    for (uint32_t field = frame->next; field < frame->end && pending.size() < kAheadPointers; ++field)
      pending.push_back(range_.objects[frame->number].pointer(field));
  }
  const Value array = tables_.heap.allocate(Header::make(Kind::Array, pending.size()));
  std::ranges::copy(pending, array.pointers().begin());
  evaluate_below(array);
}

void SegmentWriter::evaluate_below(Value value) {
  ahead_ = std::make_unique<Ahead>(tables_,
                                   graph::Plan{.reader = plan_.reader,
                                               .budget_bytes = chunk_bytes_ / 2 + 1,
                                               .order = Order::DepthFirst,
                                               .goes_on = spent_bytes() < stream_bytes_},
                                   value);
}

bool SegmentWriter::evaluate() {
  const Time start = tables_.host.now();
  const bool has_ended = ahead_->run();
  if (tables_.options.packet_bytes == 0)
    segment_.evaluation_cost += (tables_.host.now() - start) / kTimePerByte;
  if (!has_ended) return false;
  skips_ = ahead_->has_evaluated() ? 0 : next_skips_;
  next_skips_ = std::min(2 * skips_ + 1, kAheadPointers);
  ahead_.reset();
  return true;
}

void SegmentWriter::put_root() {
  const Address address = plan_.roots[next_root_++];
  const Entry entry = tables_.directory.look_up(address);
  if (entry == kNoEntry) return;
  const Value value = look(tables_.machine, tables_.directory.value(entry));
  if (stream_bytes_ > 0 && !value.is_evaluated() && value.header().is_thunk() && tried_roots_ < next_root_) {
    tried_roots_ = next_root_--;
    return evaluate_below(value);
  }
  if (!value.is_evaluated() || tables_.is_regrown(value, plan_.reader)) return;
  // What has no thunks goes in regions.
  if (!is_leaf(value) &&
      Heads(tables_).cut(value, kLargePacketBytes, Heads::Use::Fetched) == Heads::Verdict::Large)
    return;
  const Ranges::Found found = may_be_sealed(value) ? tables_.ranges.find_open(value) : Ranges::Found{};
  writer_.put_naming(address);
  if (is_leaf(value)) return writer_.put_leaf(value);
  if (found) return writer_.put_back(range_.objects.size() - 1 - found.number);
  mentions_sealed_ = plan_.want != Want::Again || !tables_.directory.find_sealed(value, plan_.reader);
  segment_.roots.emplace_back(tables_.heap, value);
  range_.starts.push_back(range_.objects.size());
  put_object(value);
}

// The inner loop, for constructors that are new. Returns false if the next pointer is for put_next().
bool SegmentWriter::put_stretch(size_t bytes) {
  const heap::Heap& heap = tables_.heap;
  Pen pen = writer_.open(bytes + Pen::kMaxObjectBytes);
  const char8_t* const end = pen.at + bytes;
  Frame* top = frames_.reserve(bytes);
  const Frame* const bottom = frames_.begin();
  Value* last = range_.objects.reserve(bytes);
  const Value* const objects = range_.objects.begin();
  Frame frame = *--top;
  Value parent = objects[frame.number];
  while (pen.at < end) {
    const Value value = follow(parent.pointer(frame.next));
    if (value.is_immediate()) {
      pen.immediate(value);
    } else {
      const Header header = value.header();
      if (!value.is_evaluated() || header.kind() != Kind::Constructor) break;
      const bool is_numbered = has_identity(header);
      if (is_numbered && ((header.bits & kNotableMarks) != 0 || value.bits < abi::kBlocksEnd)) break;
      const uint32_t shape = writer_.recent_shape(header.unmarked());
      if (shape == PacketWriter::kNoShape) break;
      pen.shaped(shape, raws_of(value, header));
      if (is_numbered) {
        const auto number = static_cast<uint32_t>(last - objects);
        change_marks(value, kSealedMarks, 0);
        *last++ = value;
        if (heap.is_young(value)) range_.young.push_back(number);
        if (header.pointers() > 0) {
          __builtin_prefetch(value.pointer(header.pointers() - 1).object());
          *top = {frame.number, frame.next + 1, frame.end};
          top += frame.next + 1 < frame.end ? 1 : 0;
          frame = {number, 0, header.pointers()};
          parent = value;
          continue;
        }
      }
    }
    if (++frame.next < frame.end) continue;
    if (top == bottom) break;
    frame = *--top;
    parent = objects[frame.number];
  }
  const bool is_over = frame.next == frame.end;
  if (!is_over) *top++ = frame;
  frames_.set_end(top);
  range_.objects.set_end(last);
  writer_.close(pen);
  return is_over || pen.at >= end;
}

void SegmentWriter::put_next() {
  Frame& frame = frames_.end()[-1];
  const Value value =
      look(tables_.machine,
           tables_.regions.see_through(follow_selectors(range_.objects[frame.number].pointer(frame.next))));
  const Value parent = range_.objects[frame.number];
  const bool is_thunk = !value.is_evaluated() && value.header().is_thunk();
  if (is_thunk && should_evaluate()) return begin_evaluating();
  if (++frame.next == frame.end) frames_.set_end(&frame);
  if (is_thunk && !is_cut_ && put_copy(value)) return;
  if (is_leaf(value)) return writer_.put_leaf(value);
  if (!value.is_evaluated() || tables_.is_regrown(value, plan_.reader)) return put_exit(value);
  if (const Origin origin = value.header().has_marks() && Origins::may_have(value.header())
                                ? tables_.regions.origins().find(value)
                                : Origin{};
      origin && origin.piece == piece::kRoot && !origin.region->is_declined)
    return put_exit(value);
  if (put_mention(value)) return;
  const bool is_bytes = must_go_along(value, parent, tables_.options.packet_bytes);
  if (!is_bytes && (is_cut_ || value.kind() == Kind::Bytes || value.header().pointer_count() > most_bytes_))
    return put_exit(value);

  const Directory& directory = tables_.directory;
  if (const Entry entry = directory.find(value); entry != kNoEntry && !is_bytes) {
    const Address address = directory.address(entry);
    // Other readers may lack what the first has from packets, and would pay for an exit.
    const bool can_lack = plan_.want == Want::Part &&
                          (!segment_.is_common || kKnownShare * segment_.exit_cost() <= spent_bytes());
    if (plan_.want != Want::Again &&
        (address.origin == plan_.reader || (can_lack && directory.is_reader(entry, plan_.reader)))) {
      segment_.add_exit(entry);
      return writer_.put_known(address);
    }
    if (directory.has(entry, Flag::Pinned)) writer_.put_naming(address);
  }
  put_object(value);
}

// Returns false unless the object is in this segment, or in one that the reader has or can get.
bool SegmentWriter::put_mention(Value object) {
  if (!may_be_sealed(object)) return false;
  const Ranges::Found earlier = can_mark(object) ? tables_.ranges.find_last(object) : Ranges::Found{};
  if (const Ranges::Found known =
          !mentions_sealed_ ? Ranges::Found{} : tables_.ranges.find_at(earlier, plan_.reader)) {
    segment_.add_base(*known.range);
    writer_.put_known(known.address());
  } else if (const Ranges::Found found = tables_.ranges.find_open(object)) {
    writer_.put_back(range_.objects.size() - 1 - found.number);
  } else if (earlier && plan_.is_left_out(earlier)) {
    put_exit(object);
  } else {
    return false;
  }
  return true;
}

void SegmentWriter::put_object(Value object) {
  const auto number = static_cast<uint32_t>(range_.objects.size());
  range_.objects.push() = object;
  if (tables_.heap.is_young(object)) range_.young.push_back(number);
  if (can_mark(object)) {
    const Ranges::Found earlier =
        has_mark(object.header(), Mark::Sealed) ? tables_.ranges.find_last(object) : Ranges::Found{};
    if (earlier) {
      range_.earlier_ids.resize(number);
      range_.earlier_ids.push_back(earlier.id());
    }
    change_marks(object, kSealedMarks, 0);
  }
  if (object.kind() == Kind::Bytes) {
    unwritten_bytes_ = object.bytes().size();
    return writer_.put_bytes_head(unwritten_bytes_);
  }
  writer_.put_contents(object);
  if (const auto count = static_cast<uint32_t>(object.header().pointer_count()))
    frames_.push() = {number, 0, count};
}

void SegmentWriter::put_piece(size_t bytes) {
  const std::string_view all = range_.objects.end()[-1].bytes();
  const std::string_view piece = all.substr(all.size() - unwritten_bytes_, bytes);
  writer_.put_raw(piece);
  unwritten_bytes_ -= piece.size();
}

// See Note [Copies of thunks]. A second pointer to it is an exit, which finds the copy.
bool SegmentWriter::put_copy(Value thunk) {
  const Header header = thunk.header();
  if (!tables_.thunks.suits(thunk, header, plan_.reader)) return false;
  Directory& directory = tables_.directory;
  const Entry entry = directory.name(thunk);
  if (directory.has(entry, Flag::Settled) || copied_.contains(entry)) return false;
  const std::optional<Value> copy = tables_.thunks.send(entry, thunk, header, kSelf);
  if (!copy) return false;
  copied_.insert(entry);
  segment_.add_copy(directory.address(entry), *copy);
  writer_.put_naming(directory.address(entry), op::kCopy);
  put_object(*copy);
  return true;
}

void SegmentWriter::put_exit(Value value) {
  Directory& directory = tables_.directory;
  const Entry entry = directory.name(value);
  directory.set(entry, Flag::Shared);
  directory.clear(entry, Flag::Private);
  const Placeholder* record = tables_.placeholders.of(value);
  const bool is_lazy =
      !value.is_evaluated() && !Reference::is(value) && (record == nullptr || !record->is_ready());
  const PeerId source = tables_.source_for_others(entry, record);
  if (source != kSelf) writer_.put_part(record->part_bytes);
  if (!tables_.arrays.is_lazy(value, plan_.reader)) writer_.put_length(value);
  segment_.add_exit(entry);
  writer_.put_reference(directory.address(entry), is_lazy, source);
}

}  // namespace lazuli::graph
