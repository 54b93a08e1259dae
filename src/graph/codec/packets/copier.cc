#include "graph/codec/packets/copier.h"

#include <algorithm>

namespace lazuli::graph {
namespace {

// Room is reserved for this much at a time. Every object takes a byte at least.
constexpr size_t kStretchBytes = 512;
constexpr uint64_t kIdleMarks = static_cast<uint64_t>(Mark::Surveyed) | static_cast<uint64_t>(Mark::Loose);
constexpr size_t kMinChainCells = 8;
constexpr size_t kMaxChainCells = 63;
constexpr size_t kMaxCellWords = 8;
constexpr size_t kMaxChainBytes =
    (1 + kMaxChainCells) * kMaxCellWords * (2 + kMaxLeafWords) * Pen::kMaxVarintBytes;

// Writes a pointer of a cell, unless it is no leaf, or its shape would have to be defined.
[[gnu::always_inline]] inline bool put_leaf(Pen& pen, const PacketWriter& writer, Value leaf) {
  leaf = follow(leaf);
  if (leaf.is_immediate()) {
    pen.immediate(leaf);
    return true;
  }
  const Header header = leaf.header();
  if (header.kind() != Kind::Constructor || has_identity(header)) return false;
  const uint32_t shape = writer.recent_shape(header.unmarked());
  if (shape == PacketWriter::kNoShape) return false;
  pen.shaped(shape, raws_of(leaf, header));
  return true;
}

[[gnu::always_inline]] inline bool put_leaves(Pen& pen, const PacketWriter& writer, Value cell,
                                              size_t count) {
  for (size_t i = 0; i < count; ++i) {
    if (!put_leaf(pen, writer, cell.pointer(i))) return false;
  }
  return true;
}

bool is_fresh(Value value, Header unmarked) {
  return !value.is_immediate() && (value.header().bits & ~kIdleMarks) == unmarked.bits;
}

// The tags show most objects to be no cells, without a look at another object.
bool may_start_chain(Value object, Header header) {
  if (header.kind() != Kind::Constructor || header.pointers() == 0) return false;
  const Value next = object.pointer(header.pointers() - 1);
  return next.tag() == object.tag() || !next.is_evaluated();
}

struct Chain {
  Pen pen;
  Value last;
  size_t cells = 0;
};

// In a long list of leaves, only some cells have even a number. A pointer to another costs a few more cells.
// This writes the leaves of `first` and a chain of the cells that follow it, or gives no cells.
[[gnu::noinline]] Chain put_chain(Pen pen, const PacketWriter& writer, Value first, Header header,
                                  uint32_t shape) {
  const size_t tail = header.pointers() - 1;
  if (header.words() > kMaxCellWords || !put_leaves(pen, writer, first, tail)) return {};
  const bool is_narrow = are_narrow(raws_of(first, header));
  pen.byte(op::kChain);
  pen.varint(op::shape_code(shape, is_narrow));
  char8_t& count = *pen.at++;
  Chain chain{pen, first};
  while (chain.cells < kMaxChainCells) {
    const Value cell = follow(chain.last.pointer(tail));
    if (!is_fresh(cell, header) || (is_narrow && !are_narrow(raws_of(cell, header)))) break;
    if (tail == 0 && digit_bytes(cell, header) > 0) break;
    pen.raws(raws_of(cell, header), is_narrow);
    if (!put_leaves(pen, writer, cell, tail)) break;
    chain = {pen, cell, chain.cells + 1};
  }
  count = chain.cells;
  return chain.cells < kMinChainCells ? Chain{} : chain;
}

}  // namespace

void Copier::push_named(Value object, uint64_t note, Order order) {
  const Header header = object.header();
  const size_t count = header.pointer_count();
  Listing::Stretch listing(listing_, 1);
  if (can_mark(object)) {
    listing.add(object, header, Listing::kNoParent);
  } else {
    listing.skip();
  }
  if (order == Order::DepthFirst && may_start_chain(object, header)) {
    const uint32_t shape = writer_.recent_shape(header.unmarked());
    const Chain chain = put_chain(writer_.open(kMaxChainBytes), writer_, object, header.unmarked(), shape);
    if (chain.cells > 0) {
      writer_.close(chain.pen);
      return walk_.push(chain.last, count - 1, count, note);
    }
  }
  walk_.push(object, 0, count, note);
}

void Copier::run(const Rules& rules) {
  while (!walk_.empty()) {
    const Stop stop = run_stretch(rules);
    if (stop == Stop::kDecision) return;
    if (stop == Stop::kShape) writer_.put_shape(follow(walk_.top().slot()).header().unmarked());
  }
}

Copier::Stop Copier::run_stretch(Rules rules) {
  Pen pen = writer_.open(kStretchBytes + Pen::kMaxObjectBytes + kMaxChainBytes);
  const char8_t* const start = pen.at - writer_.size();
  const char8_t* const end = pen.at + kStretchBytes;
  Walk::Stretch walk(walk_, kStretchBytes);
  Listing::Stretch listing(listing_, kStretchBytes);
  const auto stop = [&](Stop why) {
    writer_.close(pen);
    return why;
  };
  // A list that was too short for a chain is not tried again at each of its cells.
  const char8_t* next_chain = rules.order == Order::DepthFirst ? pen.at : end + Pen::kMaxObjectBytes;

  while (!walk.is_over() && pen.at < end) {
    const Walk::Frame& from = walk.top();
    const Value value = follow(from.slot());
    if (value.is_immediate()) {
      pen.immediate(value);
      walk.advance();
      continue;
    }
    const Header header = value.header();
    if (!from.object.is_evaluated() || !can_mark(value) || is_far(header)) return stop(Stop::kDecision);
    if (has_mark(header, Mark::Listed)) {
      pen.back(listing.repeat(value));
      walk.prefetch();
      walk.advance();
      continue;
    }

    const bool was_sent = has_mark(header, Mark::Sent);
    const uint64_t note = was_sent ? kSentBefore : from.note & kPrivate;
    const size_t count = header.pointer_count();
    if (has_identity(header)) {
      const bool is_entry_point = was_sent && ((note & ~from.note) != 0 || listing.size() < rules.wary_until);
      const bool is_aside = rules.order == Order::Spine && !from.is_last();
      const size_t limit_bytes = note == kPrivate ? rules.private_limit_bytes : rules.limit_bytes;
      const bool may_be_lazy = header.kind() == Kind::Array && count >= kLeastLazyArrayLength;
      if (has_mark(header, Mark::Named) || has_mark(header, Mark::Piece) || may_be_lazy || is_entry_point ||
          is_aside || pen.at - start + count >= limit_bytes ||
          (header.unmarked() == machine::kBig && !writer_.admit(digit_bytes(value, header)))) {
        return stop(Stop::kDecision);
      }
    }

    uint32_t shape = PacketWriter::kNoShape;
    if (header.kind() == Kind::Array) {
      pen.array(count);
    } else {
      shape = writer_.recent_shape(header.unmarked());
      if (shape == PacketWriter::kNoShape) return stop(Stop::kShape);
      pen.shaped(shape, raws_of(value, header));
    }
    if (!has_identity(header)) {
      walk.advance();
      continue;
    }
    Walk::Frame child{value, 0, static_cast<uint32_t>(count),
                      note | listing.add(value, header, static_cast<uint32_t>(from.note))};
    if (pen.at >= next_chain && may_start_chain(value, header)) {
      next_chain = pen.at + 2 * kMinChainCells;
      if (const Chain chain = put_chain(pen, writer_, value, header.unmarked(), shape); chain.cells > 0) {
        pen = chain.pen;
        child = {chain.last, child.end - 1, child.end, child.note};
        listing.add_weight(chain.cells * header.words());
      }
    }
    walk.descend(child);
  }
  return stop(Stop::kEnd);
}

}  // namespace lazuli::graph
