// The bytes of a packet, as packet.h describes them. It knows nothing of what an address stands for. Every
// call throws Error on malformed input. Not thread-safe.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "graph/codec/packet.h"
#include "graph/codec/regions/mention.h"
#include "graph/names/code_table.h"
#include "graph/names/links.h"
#include "graph/names/scratch.h"
#include "heap/heap.h"

namespace lazuli::graph {

[[noreturn]] void malformed(std::string_view what);

inline bool is_immediate(uint8_t op) {
  return op <= op::kNullary || (op >= op::kFirstNullary && op < op::kFirstShape);
}

[[gnu::always_inline]] inline Value read_immediate(ByteReader& in, uint8_t op) {
  if (op >= op::kFirstSmallWord) return Value::small_word(op - op::kFirstSmallWord);
  if (op >= op::kFirstNullary) return Value::nullary(op - op::kFirstNullary);
  const int64_t payload = in.signed_varint();
  return op == op::kSmallWord ? Value::small_word(payload) : Value::nullary(payload);
}

inline Value read_back(ByteReader& in, const Scratch<Value>& numbered) {
  const uint64_t distance = in.varint();
  if (distance >= numbered.size()) malformed("a reference to nothing");
  return numbered[numbered.size() - 1 - distance];
}

class PacketReader {
 public:
  struct Reference {
    Address address;
    PeerId source = kNoPeer;
    bool is_known = false;
    bool is_lazy = false;
    uint32_t part_bytes = 0;
  };

  PacketReader(Links& links, CodeTable& code, heap::Heap& heap) : links_(links), code_(code), heap_(heap) {}

  // `is_lasting` says that the objects will outlive the nursery.
  void start(PeerId sender, bool is_lasting);

  // The next op, after any that only set the next address or define a shape.
  uint8_t read_op(ByteReader& in);
  Reference read_reference(ByteReader& in, uint8_t op);
  RegionMention read_region(ByteReader& in);
  PeerId read_peer(ByteReader& in);
  Address read_address(ByteReader& in);
  Address read_near_address(ByteReader& in) const { return {next_.origin, next_.slot + in.signed_varint()}; }
  void set_next_address(Address address) { next_ = address; }
  Address take_address() {
    if (!next_.is_valid()) malformed("a bad address");
    return {next_.origin, next_.slot++};
  }

  [[nodiscard]] Header shape(uint64_t code) const {
    if (code / 2 >= shapes_.size()) malformed("an unknown shape");
    return shapes_[code / 2];
  }
  // Both give an object whose pointers are immediates, to be set by Heap::write.
  [[gnu::always_inline]] Value read_shaped(ByteReader& in, uint64_t code) {
    const Header header = shape(code);
    const Value object = heap_.allocate_small(header, is_lasting_);
    uint64_t* const raws = object.object() + 1 + header.pointers();
#pragma clang loop vectorize(disable) unroll(disable)
    for (size_t i = 0; i < header.raws(); ++i) raws[i] = code % 2 == 1 ? in.signed_varint() : in.word();
    return object;
  }
  Value read_contents(ByteReader& in, uint8_t op);
  Value make_array(size_t length);

 private:
  void read_shape(ByteReader& in);

  Links& links_;
  CodeTable& code_;
  heap::Heap& heap_;
  PeerId sender_ = kNoPeer;
  bool is_lasting_ = false;
  Address next_;
  std::vector<Header> shapes_;
  std::vector<PeerId> peers_;
};

}  // namespace lazuli::graph
