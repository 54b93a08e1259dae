// Turns pieces into objects. Each evaluator has one, and uses it under heap access. See Note [Pieces].
//
// What a piece mentions becomes a reference, unless its object is here, or it is small. The reference's route
// is the piece's, and then the path to it, so it can be repaired when nothing else is left of the region.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "graph/codec/regions/reference.h"
#include "graph/codec/regions/region.h"
#include "graph/names/code_table.h"
#include "graph/names/routes.h"
#include "graph/names/scratch.h"
#include "heap/heap.h"
#include "machine/stored_data.h"

namespace lazuli::graph {

class alignas(heap::kCacheLineBytes) Decoder {
 public:
  struct Decoded {
    uint32_t piece = 0;
    Value value;
  };

  Decoder(heap::Heap& heap, CodeTable& code, Routes& routes, machine::StoredData& stored_data,
          size_t piece_bytes)
      : heap_(heap), code_(code), routes_(routes), stored_data_(stored_data), piece_bytes_(piece_bytes) {}

  // The piece must be here. No other thread can reach the objects until the caller shows them. `is_lasting`
  // says that they will outlive the nursery. Throws Error on malformed bytes.
  Value decode(const Reference& reference, bool is_lasting);
  // The small pieces that the last call decoded on its way, and its leads.
  [[nodiscard]] std::span<const Decoded> others() const { return others_; }
  [[nodiscard]] std::span<const Lead> leads() const { return leads_; }
  // A step of a collection.
  void sweep(const heap::Collector& collector);

 private:
  static constexpr uint32_t kNoNode = UINT32_MAX;

  // A new reference, or an object that leads to one. Each comes after those that it leads to.
  struct Node {
    Value object;
    uint32_t parent = kNoNode;
    uint32_t field = 0;
    Value route;  // To it: this, and then a run.
    Run run;
  };
  // A node that is on the stack.
  struct Open {
    const Value* place = nullptr;
    uint32_t node = 0;
  };
  struct Shared {
    std::array<char8_t, piece::kMaxSharedBytes> ops{};
    size_t length = 0;
    Value value;  // Weak.
  };

  // Leaves one value at `floor`.
  template <bool kIsGraph = false>
  void run(const char8_t* at, const char8_t* end, Value* floor);
  Value* take_unusual(uint8_t op, const char8_t*& at, const char8_t* end, const Value* floor, Value* top);
  Value* make(Header header, const char8_t*& at, const char8_t* end, const Value* floor, Value* top);
  Value make_bytes(std::string_view bytes);
  Value* make_array(uint64_t length, const Value* floor, Value* top);
  Value take_shared(const char8_t*& at, const char8_t* end, Value* top);
  Value take_mention(uint8_t op, const char8_t*& at, Value* place);
  void tie_knot(const char8_t*& at);
  bool try_small(uint32_t piece, Value* place);
  void adopt(Value object, const Value* fields);
  void find_shortest_ways(Value root);
  void give_routes(const Reference& reference);
  void extend(Node& node);

  heap::Heap& heap_;
  CodeTable& code_;
  Routes& routes_;
  machine::StoredData& stored_data_;
  size_t piece_bytes_;

  Region* region_ = nullptr;
  uint32_t index_ = 0;
  bool is_lasting_ = false;
  bool is_directory_ = false;
  bool has_mentions_ = false;
  size_t words_ = 0;
  size_t spare_bytes_ = 0;  // For small pieces.
  std::vector<Decoded> others_;
  std::vector<Lead> leads_;
  Scratch<Value> stack_;
  Scratch<Value> numbered_;
  std::vector<Node> nodes_;
  std::vector<Open> open_;
  std::vector<Shared> shared_;  // By a hash of the ops.
  bool has_young_ = false;      // Among those.
};

}  // namespace lazuli::graph
