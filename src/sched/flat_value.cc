// Values are written depth first. Each is a Kind, with Forwarded for an immediate, and then:
//   immediate                    its bits
//   Constructor                  index, pointers, raws, the raw words, the pointers' values
//   Function, Thunk, Selector    the code's number, the raw words, the pointers' values
//   Array                        length, the elements
//   Bytes                        sized bytes
#include "sched/flat_value.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace lazuli::sched {
namespace {

bool write_object(ByteWriter& out, const CodeNumbers& code, Value value) {
  const Header header = value.header();
  out.byte(static_cast<uint8_t>(header.kind()));
  if (header.kind() == Kind::Constructor) {
    for (const uint32_t number : {header.low(), header.pointers(), header.raws()}) out.varint(number);
  } else if (header.kind() == Kind::Function || header.is_thunk()) {
    out.varint(code.number_of(header.low()));
  } else if (header.kind() == Kind::Array) {
    out.varint(header.low());
  } else if (header.kind() == Kind::Bytes) {
    out.sized(value.bytes());
  } else {
    return false;
  }
  for (size_t i = 0; i < header.raws(); ++i) out.signed_varint(static_cast<int64_t>(value.raw(i)));
  return true;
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

Value read_object(ByteReader& in, heap::Heap& heap, const CodeNumbers& code) {
  const auto kind = static_cast<Kind>(in.byte());
  if (kind == Kind::Bytes) return heap.make_bytes(in.sized());
  if (kind == Kind::Forwarded) return {static_cast<uint64_t>(in.signed_varint()) | Value::kImmediateTag};
  const Value object = heap.allocate(read_header(in, code, kind));
  std::ranges::fill(object.pointers(), Value{});
  for (size_t i = 0; i < object.header().raws(); ++i) object.raw(i) = in.signed_varint();
  return object;
}

enum class Thunks : uint8_t { kCopied, kRefused };

bool write_value(ByteWriter& out, const machine::Machine& machine, const CodeNumbers& code, Value value,
                 Thunks thunks, size_t limit_bytes) {
  const size_t end = out.size() + limit_bytes;
  for (absl::InlinedVector<Value, 16> rest{value}; !rest.empty();) {
    const Value next = machine.inspect(rest.back());
    rest.pop_back();
    if (next.is_immediate()) {
      out.byte(static_cast<uint8_t>(Kind::Forwarded));
      out.signed_varint(static_cast<int64_t>(next.bits));
    } else if ((next.is_evaluated() || thunks == Thunks::kCopied) && next.header().words() <= limit_bytes &&
               write_object(out, code, next)) {
      rest.insert(rest.end(), next.pointers().rbegin(), next.pointers().rend());
    } else {
      return false;
    }
    if (out.size() > end) return false;
  }
  return true;
}

}  // namespace

std::optional<std::string> flatten(const machine::Machine& machine, const CodeNumbers& code, Value value) {
  ByteWriter out;
  if (!write_value(out, machine, code, value, Thunks::kCopied, kMaxFlatBytes)) return std::nullopt;
  return out.take();
}

bool write_closed(ByteWriter& out, const machine::Machine& machine, const CodeNumbers& code, Value value,
                  size_t limit_bytes) {
  return write_value(out, machine, code, value, Thunks::kRefused, limit_bytes);
}

Value unflatten(heap::Heap& heap, const CodeNumbers& code, std::string_view bytes) {
  ByteReader in(bytes);
  return read_flat(in, heap, code);
}

Value read_flat(ByteReader& in, heap::Heap& heap, const CodeNumbers& code) {
  Value value;
  for (absl::InlinedVector<Value*, 16> slots{&value}; !slots.empty();) {
    Value& slot = *slots.back();
    slots.pop_back();
    slot = read_object(in, heap, code);
    if (slot.is_immediate()) continue;
    for (size_t i = slot.pointers().size(); i > 0; --i) slots.push_back(&slot.pointer(i - 1));
  }
  if (!value.is_evaluated()) throw Error("malformed value: it is not evaluated");
  return value;
}

}  // namespace lazuli::sched
