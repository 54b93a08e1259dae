// Seals one segment, a chunk at a time. Collections may come between chunks, but no eviction. It is safe
// beside running evaluators, and otherwise not thread-safe.
//
// Each root is written as kNamed with its address, and then as a value in the ops of a packet. So is any
// object that another node holds, since a placeholder may stand for it. A chunk ends between ops, or within
// bytes.
//
// Once the allowance is spent, the segment is cut at the first place where that costs less than what has been
// written. For a list or a tree that is anywhere. A dense graph leaves an exit for each object, so it goes
// whole.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "graph/packets/packet_writer.h"
#include "graph/segments/segment.h"

namespace lazuli::graph {

class SegmentWriter {
 public:
  struct Plan {
    PeerId reader = kNoPeer;  // The first.
    std::vector<Address> roots;
    size_t allowance_bytes = 0;
    bool resends = false;  // The reader has dropped what it was sent.
    // Whether the reader had better get an object with its earlier segment than have it copied again.
    std::function<bool(Ranges::Found)> is_left_out;
  };

  // The segment's range is the open one.
  SegmentWriter(Tables& tables, Segment& segment, Plan plan);

  // May give no bytes.
  std::string write_chunk();
  [[nodiscard]] bool is_done() const {
    return is_between_roots() && (is_cut_ || next_root_ == plan_.roots.size());
  }

 private:
  // The rest of one object's pointers.
  struct Frame {
    uint32_t number;
    uint32_t next;
    uint32_t end;
  };

  [[nodiscard]] bool is_between_roots() const { return frames_.size() == 0 && unwritten_bytes_ == 0; }
  [[nodiscard]] size_t spent_bytes() const { return segment_.cost() + writer_.size(); }
  [[nodiscard]] bool should_cut() const;
  void put_root();
  bool put_stretch(size_t bytes);
  void put_next();
  bool put_mention(Value object);
  void put_object(Value object);
  void put_piece(size_t bytes);
  void put_exit(Value value);
  void put_reference(Entry entry, uint8_t op, bool is_lazy);

  Tables& tables_;
  Segment& segment_;
  Range& range_ = *segment_.range;
  Plan plan_;
  size_t chunk_bytes_;
  size_t most_bytes_;
  PacketWriter writer_{tables_.links, tables_.code};
  Scratch<Frame> frames_;
  size_t unwritten_bytes_ = 0;  // Of the last object.
  size_t next_root_ = 0;
  bool is_cut_ = false;
};

}  // namespace lazuli::graph
