// Values are written depth first. Each is a Kind, with Forwarded for an immediate, and then:
//   immediate                    its bits
//   Constructor                  index, pointers, raws, the raw words, the pointers' values
//   Function                     the code's number, the raw words, the pointers' values
//   Array                        length, the elements
//   Alias                        an array of small words: length, bytes for each, those of each, lowest first
//   Bytes                        sized bytes
#include "sched/remote/flat_value.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>
#include <utility>

namespace lazuli::sched {
namespace {

constexpr size_t kLeastPackedWords = 8;

// Gathers numbers, to give them to a ByteWriter many at a time.
class Buffer {
 public:
  explicit Buffer(ByteWriter& out) : out_(out) {}
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { flush(); }

  void varint(uint64_t value) {
    if (used_ + kMaxVarintBytes > bytes_.size()) flush();
    char* next = &bytes_[used_];
    for (; value >= 0x80; value >>= 7) *next++ = static_cast<char>(value | 0x80);
    *next++ = static_cast<char>(value);
    used_ = next - bytes_.data();
  }
  void signed_varint(uint64_t value) { varint(value << 1 ^ -(value >> 63)); }
  void fixed(int64_t value, size_t width) {
    if (used_ + sizeof value > bytes_.size()) flush();
    std::memcpy(&bytes_[used_], &value, sizeof value);
    used_ += width;
  }
  void sized(std::string_view data) {
    flush();
    out_.sized(data);
  }
  [[nodiscard]] size_t size() const { return out_.size() + used_; }

 private:
  static constexpr size_t kMaxVarintBytes = 10;

  void flush() { out_.raw({bytes_.data(), std::exchange(used_, 0)}); }

  ByteWriter& out_;
  std::array<char, 512> bytes_;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t used_ = 0;
};

bool write_object(Buffer& out, const CodeNumbers& code, Value value, Header header) {
  out.varint(static_cast<uint8_t>(header.kind()));
  if (header.kind() == Kind::Constructor) {
    for (const uint32_t number : {header.low(), header.pointers(), header.raws()}) out.varint(number);
  } else if (header.kind() == Kind::Function) {
    out.varint(code.number_of(header.low()));
  } else if (header.kind() == Kind::Array) {
    out.varint(header.low());
  } else if (header.kind() == Kind::Bytes) {
    out.sized(value.bytes());
  } else {
    return false;
  }
  for (size_t i = 0; i < header.raws(); ++i) out.signed_varint(value.object()[1 + header.pointers() + i]);
  return true;
}

// Returns false, having written nothing, unless all its elements are small words.
bool write_words(Buffer& out, std::span<const Value> elements) {
  if (elements.size() < kLeastPackedWords || !elements.front().is_immediate()) return false;
  uint64_t others = 0;
  uint64_t magnitudes = 0;
  for (const Value element : elements) {
    others |= (element.bits & 0xff) ^ Value::kSmallWordByte;
    magnitudes |= element.bits ^ static_cast<uint64_t>(static_cast<int64_t>(element.bits) >> 63);
  }
  if (others != 0) return false;
  const size_t width = std::bit_width(magnitudes >> Value::kPayloadShift) / 8 + 1;
  out.varint(static_cast<uint8_t>(Kind::Alias));
  out.varint(elements.size());
  out.varint(width);
  for (const Value element : elements) out.fixed(element.payload(), width);
  return true;
}

Value read_words(ByteReader& in, heap::Heap& heap) {
  const size_t length = in.count();
  const size_t width = in.byte();
  if (width == 0 || width >= sizeof(Value)) throw Error("malformed value: its words have {} bytes", width);
  const std::string_view bytes = in.raw(length * width);
  const Value array = heap.allocate(Header::make(Kind::Array, length));
  const size_t unused_bits = 8 * (sizeof(Value) - width);
  for (size_t i = 0; i < length; ++i) {
    uint64_t word = 0;
    for (size_t byte = 0; byte < width; ++byte)
      word |= uint64_t{static_cast<uint8_t>(bytes[i * width + byte])} << 8 * byte;
    array.pointer(i) = Value::small_word(static_cast<int64_t>(word << unused_bits) >> unused_bits);
  }
  return array;
}

Header read_header(ByteReader& in, const CodeNumbers& code, Kind kind) {
  if (kind == Kind::Array) return Header::make(kind, in.count());
  if (kind != Kind::Constructor) return code.header(in.varint());
  const uint64_t index = in.varint();
  const uint64_t pointers = in.varint();
  const uint64_t raws = in.varint();
  if (std::max(pointers, raws) > kMaxFields) throw Error("malformed value: too many fields");
  return Header::make(kind, index, pointers, raws);
}

Value read_object(ByteReader& in, heap::Heap& heap, const CodeNumbers& code, Kind kind) {
  if (kind == Kind::Alias) return read_words(in, heap);
  if (kind == Kind::Bytes) return heap.make_bytes(in.sized());
  if (kind == Kind::Forwarded) return {static_cast<uint64_t>(in.signed_varint()) | Value::kImmediateTag};
  const Value object = heap.allocate(read_header(in, code, kind));
  std::ranges::fill(object.pointers(), Value{});
  for (size_t i = 0; i < object.header().raws(); ++i) object.raw(i) = in.signed_varint();
  return object;
}

}  // namespace

bool write_closed(ByteWriter& writer, const machine::Machine& machine, const CodeNumbers& code, Value value,
                  size_t limit_bytes) {
  const size_t end = writer.size() + limit_bytes;
  Buffer out(writer);
  absl::InlinedVector<std::span<const Value>, 16> outer;
  for (std::span<const Value> rest{&value, 1}; !rest.empty();) {
    Value next = follow(rest.front());
    if (!next.is_evaluated() && !machine::is_state(next)) next = machine.inspect(next);
    if (machine::is_state(next)) return false;
    rest = rest.subspan(1);
    if (next.is_immediate()) {
      out.varint(static_cast<uint8_t>(Kind::Forwarded));
      out.signed_varint(next.bits);
    } else if (const Header header = next.header(); header.kind() != Kind::Array ||
                                                    header.words() > limit_bytes ||
                                                    !write_words(out, next.pointers())) {
      if (header.words() > limit_bytes || !write_object(out, code, next, header)) return false;
      if (header.pointer_count() > 0) {
        if (!rest.empty()) outer.push_back(rest);
        rest = next.pointers();
      }
    }
    if (out.size() > end) return false;
    if (rest.empty() && !outer.empty()) {
      rest = outer.back();
      outer.pop_back();
    }
  }
  return true;
}

Value read_flat(ByteReader& in, heap::Heap& heap, const CodeNumbers& code) {
  Value value;
  for (absl::InlinedVector<Value*, 16> slots{&value}; !slots.empty();) {
    const auto kind = static_cast<Kind>(in.byte());
    const Value object = read_object(in, heap, code, kind);
    const bool is_whole = object.is_immediate() || kind == Kind::Alias;
    *slots.back() = object;
    slots.pop_back();
    for (size_t i = is_whole ? 0 : object.pointers().size(); i > 0; --i)
      slots.push_back(&object.pointer(i - 1));
  }
  if (!value.is_evaluated()) throw Error("malformed value: it is not evaluated");
  return value;
}

}  // namespace lazuli::sched
