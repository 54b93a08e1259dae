// Seals one segment, a chunk at a time. Collections may come at any call, but no eviction. Not thread-safe.
//
// Each root is written as kNamed with its address, and then as a value in the ops of a packet. So is any
// object that another node holds, since a placeholder may stand for it. A chunk ends between ops, or within
// bytes.
//
// Once the allowance is spent, the segment is cut at the first place where that costs less than what has been
// written. For a list or a tree that is anywhere. A dense graph leaves an exit for each object, so it goes
// whole.
//
// A cheap thunk is evaluated, or goes as a copy, just as for a packet. That is tried once for each branch,
// since a stream would take all the room, unless a reader is known to scan it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "graph/fetching/ahead.h"
#include "graph/packets/packet_writer.h"
#include "graph/segments/segment.h"

namespace lazuli::graph {

class SegmentWriter : private heap::Roots {
 public:
  struct Plan {
    PeerId reader = kNoPeer;  // The first.
    std::vector<Address> roots;
    size_t allowance_bytes = 0;
    Want want = Want::Part;
    // Whether the reader had better get an object with its earlier segment than have it copied again.
    std::function<bool(Ranges::Found)> is_left_out;
  };

  // The segment's range is the open one.
  SegmentWriter(Tables& tables, Segment& segment, Plan plan);
  SegmentWriter(const SegmentWriter&) = delete;
  SegmentWriter& operator=(const SegmentWriter&) = delete;
  ~SegmentWriter() override;

  // It needs only Access, and passes safe points. Gives no bytes if it must first evaluate ahead.
  std::string write_chunk();
  [[nodiscard]] bool must_evaluate() const { return ahead_ != nullptr; }
  // Runs tasks. Returns false if it was interrupted, like Ahead::run.
  bool evaluate();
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
  [[nodiscard]] bool is_scattered() const;
  void scout();
  void trace(heap::Collector& collector) override;
  void put_root();
  bool put_stretch(size_t bytes);
  void put_next();
  bool put_mention(Value object);
  void put_object(Value object);
  void put_piece(size_t bytes);
  bool should_evaluate();
  void begin_evaluating();
  void evaluate_below(Value value);
  bool put_copy(Value thunk);
  void put_exit(Value value);

  Tables& tables_;
  Segment& segment_;
  Range& range_ = *segment_.range;
  Plan plan_;
  size_t chunk_bytes_;
  size_t most_bytes_;
  size_t stream_bytes_;  // Up to here, a branch may be evaluated again and again.
  size_t tried_roots_ = 0;
  PacketWriter writer_{tables_.links, tables_.code};
  Scratch<Frame> frames_;  // Their numbers rise.
  std::vector<Value> traced_;
  size_t unwritten_bytes_ = 0;  // Of the last object.
  size_t next_root_ = 0;
  size_t chunk_end_ = 0;  // In spent bytes.
  bool is_cut_ = false;
  bool mentions_sealed_ = true;  // Not below an object of a segment that has died at the reader.

  std::unique_ptr<Ahead> ahead_;
  // Where the walk was to go on, after the thunk at which it last evaluated ahead.
  struct Branch {
    size_t root = 0;
    size_t depth = 0;
    Frame rest{};
  } branch_;
  size_t skips_ = 0;       // So many more thunks are left alone,
  size_t next_skips_ = 1;  // and then so many if evaluating ahead fails again.
  absl::flat_hash_set<Entry> copied_;
};

}  // namespace lazuli::graph
