#include "net/frames.h"

#include "base/memory_reserve.h"

namespace lazuli::net {
namespace {

constexpr size_t kMaxHelloBytes = 1024;

void append_u32(std::string& out, uint32_t value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

uint32_t read_u32(ByteReader& in) {
  uint32_t value = 0;
  std::memcpy(&value, in.raw(sizeof value).data(), sizeof value);
  return value;
}

}  // namespace

void append_frame_header(std::string& out, FrameKind kind, Channel channel, size_t size) {
  out.push_back(static_cast<char>(kind));
  out.push_back(static_cast<char>(channel));
  append_u32(out, static_cast<uint32_t>(size));
}

Hello Hello::decode(std::string_view bytes, uint32_t own_version) {
  ByteReader in(bytes);
  Hello hello{read_u32(in)};
  if (hello.wire_version != own_version) return hello;
  hello.sender = Peer::read(in);
  hello.epoch = in.word();
  hello.epoch_age = Duration(in.word());
  if (hello.sender.incarnation == 0) throw Error("malformed data: a greeting has no incarnation");
  return hello;
}

std::string Hello::frame() const {
  ByteWriter rest;
  sender.write(rest);
  rest.word(epoch);
  rest.word(epoch_age.count());
  std::string out;
  append_frame_header(out, FrameKind::kHello, {}, sizeof wire_version + rest.size());
  append_u32(out, wire_version);
  return out.append(rest.view());
}

void Outbox::push(Entry entry, Priority priority) {
  bytes_ += kFrameHeaderBytes + entry.bytes.size();
  (priority == Priority::kUrgent ? urgent_ : bulk_).entries.push_back(std::move(entry));
}

void Outbox::fill(std::string& out, size_t limit, Time now, bool finishing) {
  const auto ready = [&](const Lane& lane) { return lane.begun || (!finishing && lane.due(now)); };
  while (out.size() + 2 * kFrameHeaderBytes < limit && (ready(urgent_) || ready(bulk_))) {
    emit(ready(urgent_) ? urgent_ : bulk_, out, limit - out.size() - 2 * kFrameHeaderBytes);
  }
}

void Outbox::emit(Lane& lane, std::string& out, size_t room) {
  const Entry& entry = lane.entries.front();
  const bool bulk = &lane == &bulk_;
  if (!std::exchange(lane.begun, true)) {
    append_frame_header(out, bulk ? FrameKind::kBulkStart : FrameKind::kUrgent, entry.channel,
                        entry.bytes.size());
    bytes_ -= kFrameHeaderBytes;
  }
  const size_t size = std::min(room, entry.bytes.size() - lane.offset);
  if (bulk && size > 0) append_frame_header(out, FrameKind::kBulkPart, {}, size);
  out.append(entry.bytes, lane.offset, size);
  bytes_ -= size;
  lane.offset += size;
  if (lane.offset < entry.bytes.size()) return;
  lane.entries.pop_front();
  lane.begun = false;
  lane.offset = 0;
}

void Outbox::drop_all_but(Incarnation incarnation) {
  for (Lane* lane : {&urgent_, &bulk_}) {
    lane->entries.remove_if([&](const Entry& entry) {
      if (entry.incarnation == 0 || entry.incarnation == incarnation) return false;
      LAZULI_CHECK(!lane->begun);
      bytes_ -= kFrameHeaderBytes + entry.bytes.size();
      return true;
    });
  }
}

void FrameReader::feed(std::string_view data, Sink& sink) {
  while (!data.empty()) {
    const bool in_header = remaining_ == 0;
    const size_t size = std::min(data.size(), in_header ? kFrameHeaderBytes - header_.size() : remaining_);
    std::string& body = kind_ == FrameKind::kBulkPart ? bulk_ : body_;
    (in_header ? header_ : body).append(data.substr(0, size));
    data.remove_prefix(size);
    if (!in_header) {
      remaining_ -= size;
    } else if (header_.size() == kFrameHeaderBytes) {
      begin_frame();
    } else {
      return;
    }
    if (remaining_ == 0) end_frame(sink);
  }
}

void FrameReader::begin_frame() {
  ByteReader in(header_);
  kind_ = static_cast<FrameKind>(in.byte());
  channel_ = static_cast<Channel>(in.byte());
  const size_t size = read_u32(in);
  header_.clear();
  if (size > (kind_ == FrameKind::kHello ? kMaxHelloBytes : max_message_bytes_)) {
    throw Error("it sent a message of {} bytes, which is over the limit", size);
  }
  switch (kind_) {
    case FrameKind::kHello:
    case FrameKind::kUrgent:
      make_room_for_message(body_, remaining_ = size);
      return;
    case FrameKind::kBulkStart:
      if (bulk_remaining_ > 0) break;
      bulk_channel_ = channel_;
      make_room_for_message(bulk_, bulk_remaining_ = size);
      return;
    case FrameKind::kBulkPart:
      if (size == 0 || size > bulk_remaining_) break;
      bulk_remaining_ -= remaining_ = size;
      return;
    case FrameKind::kPing:
    case FrameKind::kPong:
    case FrameKind::kAlive:
    case FrameKind::kGoodbye:
      if (size == 0) return;
  }
  throw Error("malformed data: a bad frame");
}

void FrameReader::end_frame(Sink& sink) {
  if (kind_ != FrameKind::kBulkStart && kind_ != FrameKind::kBulkPart) {
    sink.on_frame(kind_, channel_, std::exchange(body_, {}));
  } else if (bulk_remaining_ == 0) {
    sink.on_frame(FrameKind::kUrgent, bulk_channel_, std::exchange(bulk_, {}));
  }
}

}  // namespace lazuli::net
