#include "graph/codec/packets/packet_reader.h"

#include <algorithm>

namespace lazuli::graph {

void malformed(std::string_view what) { throw Error("malformed packet: {}", what); }

void PacketReader::start(PeerId sender, bool is_lasting) {
  sender_ = sender;
  is_lasting_ = is_lasting;
  next_ = {};
  shapes_.clear();
  peers_.clear();
}

uint8_t PacketReader::read_op(ByteReader& in) {
  for (;;) {
    const uint8_t op = in.byte();
    if (op == op::kSkip) {
      next_ = read_near_address(in);
    } else if (op == op::kJump) {
      next_ = read_address(in);
    } else if (op == op::kNewShape) {
      read_shape(in);
    } else {
      return op;
    }
  }
}

PacketReader::Reference PacketReader::read_reference(ByteReader& in, uint8_t op) {
  Reference reference{.source = sender_};
  if (op == op::kPart) {
    reference.part_bytes = static_cast<uint32_t>(in.varint());
    op = read_op(in);
  }
  reference.is_lazy = op == op::kLazy;
  if (op == op::kLazy) op = read_op(in);
  if (op != op::kHere && op != op::kKnown && op != op::kThere) malformed("a reference to nothing");
  if (op == op::kThere) reference.source = read_peer(in);
  reference.is_known = op == op::kKnown;
  reference.address = take_address();
  return reference;
}

RegionMention PacketReader::read_region(ByteReader& in) {
  const auto number = [&] { return static_cast<uint32_t>(in.varint()); };
  const Address address = read_address(in);
  const Address name = read_address(in);
  return {{address, number(), number(), number() - 1},
          number() - 1,
          number(),
          name,
          in.byte() != 0,
          in.byte() != 0};
}

PeerId PacketReader::read_peer(ByteReader& in) {
  const uint64_t number = in.varint();
  if (number == peers_.size()) peers_.push_back(links_.read_peer(in, sender_));
  if (number >= peers_.size()) malformed("an unknown peer");
  return peers_[number];
}

Address PacketReader::read_address(ByteReader& in) {
  const PeerId origin = read_peer(in);
  const Address address{origin, in.varint()};
  if (!address.is_valid()) malformed("a bad address");
  return address;
}

void PacketReader::read_shape(ByteReader& in) {
  if (in.byte() != 0) return shapes_.push_back(code_.at(in.varint()).header);
  const auto index = static_cast<uint32_t>(in.varint());
  const uint8_t pointers = in.byte();
  shapes_.push_back(Header::make(Kind::Constructor, index, pointers, in.byte()));
}

Value PacketReader::read_contents(ByteReader& in, uint8_t op) {
  if (op >= op::kFirstShape) return read_shaped(in, op - op::kFirstShape);
  if (op == op::kShape) return read_shaped(in, in.varint());
  if (op == op::kBytes) return heap_.make_bytes(in.sized());
  if (op != op::kArray) malformed("an unknown op");
  return make_array(in.count());
}

Value PacketReader::make_array(size_t length) {
  const Value array = heap_.allocate(Header::make(Kind::Array, length));
  std::ranges::fill(array.pointers(), Value{});
  return array;
}

}  // namespace lazuli::graph
