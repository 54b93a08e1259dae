// Unpacks one segment, a chunk at a time. Until finish(), its objects are unfinished, and nothing but the
// segment leads to them. Malformed input throws Error, after which the segment must be dropped. Not
// thread-safe.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "graph/packets/mentions.h"
#include "graph/packets/packet_reader.h"
#include "graph/segments/segment.h"

namespace lazuli::graph {

class SegmentReader {
 public:
  // `sender` keeps the exits until it is asked for holds.
  SegmentReader(Tables& tables, Segment& segment, PeerId sender);

  // It needs only Access, and passes safe points.
  void read_chunk(std::string_view chunk);
  [[nodiscard]] size_t heap_bytes() const { return heap_bytes_; }  // Roughly, so far.
  // Makes the exits, and resolves every placeholder for which the segment has a value. Some that nothing
  // waits for become tripwires, which share the sample's bytes.
  // Returns the new placeholders.
  std::vector<Id> finish(Tripwire::Sample sample, size_t most_bytes_each);

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // An object on the way from the root to the next pointer. One frame stands for a run of the same field.
  struct Frame {
    uint32_t number;
    uint32_t next;
    uint32_t end;
    uint32_t field;  // That leads here, `count` times, from the frame below.
    uint32_t count;
    uint32_t position;  // kNone until a route needs it.
  };
  struct Name {
    Address address;
    uint32_t index = 0;  // Among the roots, or else the object's number.
    uint32_t position = kNone;
    bool is_root = false;
    size_t first_cost = 0;  // The segment's objects and exits before it.
  };
  struct Exit {
    Mentions::Reference reference;
    uint32_t number = 0;
    Mentions::Place place;
  };

  struct Copy {
    Address address;
    uint32_t number = 0;
    uint32_t parent = 0;
    uint32_t field = 0;
  };

  bool read_stretch(ByteReader& in);
  void read_root(ByteReader& in);
  void read_next(ByteReader& in);
  Value read_value(ByteReader& in, uint8_t op, uint32_t field);
  Value read_reference(ByteReader& in, uint8_t op, const Frame& parent);
  Value read_copy(ByteReader& in, const Frame& parent);
  Value add_object(Value object, uint32_t field);
  void add_thunk(Value thunk, uint32_t field);
  void take_copies();
  void read_piece(ByteReader& in);
  void pop_finished();
  uint32_t position_of_top();
  [[nodiscard]] size_t cost() const {
    return range_.objects.size() + exits_.size() * exit_bytes(tables_.options);
  }
  [[nodiscard]] Value value_of(const Name& name) const;
  void set_routes();
  void match_names();
  void graft(Value top, uint32_t root);
  void match_range();
  void resolve(Tripwire::Sample sample, size_t most_bytes_each);

  Tables& tables_;
  Segment& segment_;
  Range& range_ = *segment_.range;
  PeerId sender_;
  PacketReader reader_{tables_.links, tables_.code, tables_.heap};
  Positions positions_{tables_.routes, tables_.code};
  Mentions mentions_{tables_, positions_};
  Scratch<Frame> frames_;
  size_t heap_bytes_ = 0;
  size_t unread_bytes_ = 0;  // Of the last object.
  std::vector<Name> names_;
  std::vector<Exit> exits_;
  std::vector<Copy> copies_;
  std::vector<std::pair<Entry, Value>> matches_;  // Placeholders, and their values.
};

}  // namespace lazuli::graph
