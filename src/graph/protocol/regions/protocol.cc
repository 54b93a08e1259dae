#include "graph/protocol/regions/protocol.h"

#include <string>
#include <utility>

#include "graph/names/compression.h"

namespace lazuli::graph {
namespace {

constexpr size_t kLeastCompressedBytes = 4096;
constexpr size_t kHeadBytes = 3;  // The version, the item, and whether the rest is compressed.

}  // namespace

void Opening::write(ByteWriter& out) const {
  out.varint(static_cast<uint32_t>(piece + 1));
  out.varint(span);
  out.varint(budget_bytes);
  out.byte(takes_columns ? 1 : 0);
  out.byte(is_awaited ? 1 : 0);
  out.byte(is_direct ? 1 : 0);
  out.varint(columns.size());
  for (const ColumnRun run : columns) {
    out.varint(run.first);
    out.varint(run.count);
  }
  out.varint(reach_bytes);
}

Opening Opening::read(ByteReader& in) {
  Opening opening{static_cast<uint32_t>(in.varint() - 1),
                  static_cast<uint32_t>(in.varint()),
                  in.varint(),
                  in.byte() != 0,
                  in.byte() != 0,
                  in.byte() != 0};
  opening.columns.resize(in.count());
  for (ColumnRun& run : opening.columns)
    run = {static_cast<uint32_t>(in.varint()), static_cast<uint32_t>(in.varint())};
  opening.reach_bytes = in.varint();
  return opening;
}

void write_label(ByteWriter& out, const Region::Label& label) {
  out.varint(label.family);
  out.varint(label.estimate_bytes);
  out.varint(static_cast<uint32_t>(label.column + 1));
}

Region::Label read_label(ByteReader& in, Address address) {
  return {address, static_cast<uint32_t>(in.varint()), in.varint(), static_cast<uint32_t>(in.varint() - 1)};
}

void write_range(ByteWriter& out, PieceRange range) {
  out.varint(range.first);
  out.varint(range.size());
}

PieceRange read_range(ByteReader& in, uint32_t pieces) {
  const uint64_t first = in.varint();
  const uint64_t size = in.varint();
  if (first > pieces || size > pieces - first) throw Error("malformed region: a bad range");
  return {static_cast<uint32_t>(first), static_cast<uint32_t>(first + size)};
}

ByteWriter& RegionPost::add(PeerId to, RegionStep step, Address address, bool is_urgent) {
  Boxes& boxes = boxes_[to];
  ByteWriter& out = is_urgent ? boxes.urgent : boxes.bulk;
  if (out.size() >= message_bytes_) send(to, boxes, !is_urgent);
  if (out.size() == 0) {
    out.byte(kWireVersion);
    out.byte(static_cast<uint8_t>(Item::Region));
    out.raw(compress("", false));
  }
  out.byte(static_cast<uint8_t>(step));
  links_.write_address(out, address, to);
  return out;
}

void RegionPost::send(PeerId to, Boxes& boxes, bool sends_bulk) {
  for (const net::Priority priority : {net::Priority::kUrgent, net::Priority::kBulk}) {
    ByteWriter& out = priority == net::Priority::kUrgent ? boxes.urgent : boxes.bulk;
    if (out.size() == 0 || (priority == net::Priority::kBulk && !sends_bulk)) continue;
    std::string message = out.take();
    if (message.size() >= kLeastCompressedBytes && is_worth_compressing(host_.estimate(links_.peer(to))))
      message = compressed(std::move(message));
    links_.send_whole(to, std::move(message), priority);
  }
}

std::string RegionPost::compressed(std::string message) {
  if (message != last_plain_) {
    last_plain_ = std::move(message);
    last_compressed_ = last_plain_.substr(0, kHeadBytes - 1) +
                       compress(std::string_view(last_plain_).substr(kHeadBytes), true);
  }
  return last_compressed_;
}

void RegionPost::flush() {
  for (auto& [to, boxes] : boxes_) send(to, boxes, true);
  boxes_.clear();
  std::string().swap(last_plain_);
  std::string().swap(last_compressed_);
}

}  // namespace lazuli::graph
