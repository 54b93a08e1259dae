#include "graph/codec/packets/packet_writer.h"

#include <algorithm>
#include <utility>

#include "machine/failure.h"

namespace lazuli::graph {

void PacketWriter::start(PeerId reader) {
  bytes_.clear();
  along_bytes_ = 0;
  reader_ = reader;
  next_ = {};
  if (!shapes_.empty()) recent_shapes_ = {};
  shapes_.clear();
  peers_.clear();
}

void PacketWriter::put_head(Order order, size_t roots) {
  put_op(static_cast<uint8_t>(order));
  put_varint(roots);
}

void PacketWriter::start_extra(Address address) {
  put_op(1);
  put_peer(address.origin);
  put_varint(address.slot);
}

void PacketWriter::start_names(uint64_t first_slot) {
  put_op(0);
  put_peer(kSelf);
  put_varint(first_slot);
  last_named_ = 0;
}

void PacketWriter::put_name(uint32_t number) { put_varint(number - std::exchange(last_named_, number)); }

std::string_view PacketWriter::finish() {
  put_op(0);
  return {reinterpret_cast<const char*>(bytes_.begin()), size()};
}

void PacketWriter::put_part(uint32_t bytes) {
  if (bytes == 0) return;
  put_op(op::kPart);
  put_varint(bytes);
}

void PacketWriter::put_varint(uint64_t value) {
  Pen pen = open(Pen::kMaxVarintBytes);
  pen.varint(value);
  close(pen);
}

void PacketWriter::put_raw(std::string_view bytes) {
  close({std::ranges::copy(bytes, open(bytes.size()).at).out});
}

void PacketWriter::put_peer(PeerId peer) {
  const auto [found, is_new] = peers_.try_emplace(peer, peers_.size());
  put_varint(found->second);
  if (!is_new) return;
  ByteWriter name;
  links_.write_peer(name, peer, reader_);
  put_raw(name.view());
}

void PacketWriter::put_relative(Address address, uint8_t near_op, uint8_t far_op) {
  if (address.origin != next_.origin) {
    put_op(far_op);
    put_peer(address.origin);
    return put_varint(address.slot);
  }
  Pen pen = open(1 + Pen::kMaxVarintBytes);
  pen.byte(near_op);
  pen.signed_varint(static_cast<int64_t>(address.slot - next_.slot));
  close(pen);
}

void PacketWriter::put_address(Address address) {
  if (address != next_) put_relative(address, op::kSkip, op::kJump);
  next_ = {address.origin, address.slot + 1};
}

void PacketWriter::put_reference(Address address, bool is_lazy, PeerId source) {
  put_address(address);
  if (is_lazy) put_op(op::kLazy);
  put_op(source == kSelf ? op::kHere : op::kThere);
  if (source != kSelf) put_peer(source);
}

void PacketWriter::put_known(Address address, bool is_lazy) {
  put_address(address);
  if (is_lazy) put_op(op::kLazy);
  put_op(op::kKnown);
}

void PacketWriter::put_seen(Address address) { put_relative(address, op::kSeenNear, op::kSeen); }

void PacketWriter::put_back(size_t distance) {
  Pen pen = open(1 + Pen::kMaxVarintBytes);
  pen.back(distance);
  close(pen);
}

void PacketWriter::put_leaf(Value value) {
  if (!value.is_immediate()) return put_contents(value);
  Pen pen = open(1 + Pen::kMaxVarintBytes);
  pen.immediate(value);
  close(pen);
}

void PacketWriter::put_named(Address address, Value object, uint8_t op) {
  put_address(address);
  put_op(op);
  put_contents(object);
}

void PacketWriter::put_contents(Value object) {
  const Header header = object.header().unmarked();
  if (header.kind() == Kind::Bytes) {
    put_op(op::kBytes);
    put_varint(header.byte_count());
    return put_raw(object.bytes());
  }
  const uint32_t shape = header.kind() == Kind::Array ? kNoShape : put_shape(header);
  Pen pen = open(Pen::kMaxObjectBytes);
  shape == kNoShape ? pen.array(header.low()) : pen.shaped(shape, raws_of(object, header));
  close(pen);
}

void PacketWriter::put_failure(Value failure) {
  put_op(op::kFailure);
  put_op(static_cast<uint8_t>(machine::reason_of(failure)));
  put_varint(machine::message_of(failure).size());
  put_raw(machine::message_of(failure));
}

void PacketWriter::put_region(const RegionMention& mention) {
  put_op(op::kRegion);
  for (const Address address : {mention.label.address, mention.name}) {
    put_peer(address.origin);
    put_varint(address.slot);
  }
  put_varint(mention.label.family);
  put_varint(mention.label.estimate_bytes);
  put_varint(static_cast<uint32_t>(mention.label.column + 1));
  put_varint(static_cast<uint32_t>(mention.piece + 1));
  put_varint(mention.span);
  put_op(mention.is_relayed ? 1 : 0);
  put_op(mention.is_held ? 1 : 0);
}

uint32_t PacketWriter::put_shape(Header header) {
  if (const uint32_t number = recent_shape(header); number != kNoShape) return number;
  const auto [found, is_new] = shapes_.try_emplace(header.bits, shapes_.size());
  recent_shapes_[hash(header)] = {header, found->second};
  if (!is_new) return found->second;
  const bool has_code = header.kind() != Kind::Constructor;
  put_op(op::kNewShape);
  put_op(has_code ? 1 : 0);
  put_varint(has_code ? code_.of(header).number : header.low());
  if (!has_code) {
    put_op(header.pointers());
    put_op(header.raws());
  }
  return found->second;
}

}  // namespace lazuli::graph
