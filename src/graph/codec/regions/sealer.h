// Writes the pieces of one region, in slices, while tasks run and the heap is collected. One evaluator at a
// time uses it, under heap access. It writes to no object, but for hints in their marks.
//
// Note [Sealing]
// It walks once, depth-first, which is the order in which the collector lays objects out. An object whose ops
// have grown to the size of a piece is cut off as one, and its parent gets a mention.
//
// Sharing is found without a table of objects. One that is met a second time is written again, down to the
// next pieces, as a piece of its own or, if it is small, as ops that a reader keeps one copy of. So no object
// is written more than three times between two collections.
//
// If much is shared, or there is a cycle, it begins again, and writes a graph: one piece, in which every
// object has a number. No later region can mention a part of that. So it declines a graph that is huge, or
// has nearly all been sent before, and leaves it to packets. A list that ends in a thunk is one piece too, if
// its elements would have pieces: a reference to one of those would keep the thunk, and the stream that it
// grows into.
//
// A thunk is an exit, which costs its reader a round trip. So it also declines if there are many.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "graph/codec/meetings.h"
#include "graph/codec/regions/origins.h"
#include "graph/codec/regions/regions.h"
#include "graph/codec/regions/scout.h"
#include "graph/codec/regions/vertices.h"
#include "graph/codec/regions/ways_out.h"
#include "graph/names/scratch.h"

namespace lazuli::graph {

class Sealer : private heap::Roots {
 public:
  // It keeps the region alive.
  Sealer(Regions& regions, Region& region);
  Sealer(const Sealer&) = delete;
  Sealer& operator=(const Sealer&) = delete;
  ~Sealer() override;

  // Takes about so many steps, and passes no safe point. Returns whether the region is now Known.
  bool run(size_t steps);
  // Makes it Known at once, as one exit that leaves all of its value to packets.
  void decline();
  [[nodiscard]] Region& region() const { return region_; }

 private:
  // Why an object is being written.
  enum class Role : uint8_t {
    Fresh,
    Again,   // It lies below a shared one.
    Shared,  // It has been met before.
    Spine,   // It is a part of the region's directory.
    Column,  // It hangs from that.
  };

  struct Frame {
    Value object;
    uint32_t next = 0;
    uint32_t count = 0;
    uint32_t start = 0;        // In ops_.
    uint32_t first_piece = 0;  // In a graph: its place among the vertices.
    uint32_t mentions = 0;     // Of the whole seal, when it began.
    Role role = Role::Fresh;
  };

  // An object that is not written out again.
  struct Known {
    enum class Form : uint8_t { Open, Piece, Common, Ops, Foreign };

    Value object;
    Form form = Form::Open;
    bool is_notable = false;
    uint32_t first = 0;  // A piece and its span, or a range of shared_ops_.
    uint32_t size = 0;
  };

  bool begin();
  void walk(size_t steps);
  void leave_siblings();
  void walk_graph(size_t steps);
  // Each of these writes the next pointer of the top frame, or pushes a frame for it.
  void put_unusual(Value value);
  bool put_met(Value object, Meetings::Place place);
  [[nodiscard]] bool is_short_link(Value cell) const;
  bool put_sealed(Value object);
  void put_vertex(Value object);
  void put_rest(Value object);
  void put_known(const Known& known);
  void put_foreign(Value value, Origin origin, uint32_t span);
  void put_exit(Value value);
  void put_object(Value object);
  std::string_view bytes_to_copy(Value object);
  [[nodiscard]] bool has_room_for(size_t bytes) const;
  void push(Value object, Role role);
  [[nodiscard]] bool is_too_deep(Header header) const;
  [[nodiscard]] bool is_on_spine() const;
  [[nodiscard]] Role role_of(Value object) const;

  // For the top frame, whose fields have been written.
  void end_object();
  void end_vertex();
  void share_ops(const Frame& frame);
  void cut(const Frame& frame);
  void add_piece(std::span<const char8_t> ops, std::string_view bytes, uint32_t span, bool is_common = false);
  Known& know(Value object);

  [[nodiscard]] bool is_in_commons() const { return has_columns_ && shared_frames_ > 0; }
  [[nodiscard]] bool is_array_of_columns() const { return has_columns_ && !may_be_graph_; }
  bool proves_directory();
  [[nodiscard]] bool shares_much() const;
  [[nodiscard]] size_t most_detours() const;
  [[nodiscard]] bool has_many_detours() const;
  [[nodiscard]] bool must_decline() const;
  [[nodiscard]] bool has_outgrown_format() const;
  void forget();
  void finish();
  void trace(heap::Collector& collector) override;

  Regions& regions_;
  heap::Heap& heap_ = regions_.heap();
  const CodeTable& code_ = regions_.code();
  const machine::StoredData& stored_data_ = regions_.stored_data();
  const size_t piece_bytes_ = regions_.sizes().piece_bytes;
  Region& region_;
  Value card_ = region_.card;
  bool has_begun_ = false;
  bool has_columns_ = false;
  std::optional<size_t> directory_bytes_;  // From which it is one.
  bool may_be_graph_ = false;
  bool is_graph_ = false;
  std::optional<Vertices> vertices_;  // Of a graph.

  Scratch<Frame> frames_;
  Scratch<char8_t> ops_;  // Of the open frames, not yet cut.
  uint32_t mentions_ = 0;
  std::vector<Region*> rests_;  // The regions that it has left its deep parts to. They are among its bases.
  size_t small_pieces_ = 0;
  size_t shared_frames_ = 0;
  bool has_cycle_ = false;
  bool has_left_bytes_ = false;
  bool is_open_list_ = false;
  bool is_self_contained_ = true;
  Meetings meetings_;
  Scout scout_;
  std::vector<Known> known_;
  std::vector<uint32_t> young_known_;
  absl::flat_hash_map<uint64_t, uint32_t> index_;  // Of known_, by where the object lies.
  std::vector<char8_t> shared_ops_;
  uint32_t column_ = 0;        // The one that is being written.
  uint32_t column_start_ = 0;  // Its first piece.

  Manifest manifest_;  // Until the end, its pieces are counted without the commons.
  std::vector<PieceBlock> common_blocks_;
  std::vector<PieceBlock> blocks_;
  WaysOut ways_out_;
};

}  // namespace lazuli::graph
