#include "graph/thunks/small_value.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace lazuli::graph {
namespace {

constexpr int64_t kMaxWords = 32;

enum class Form : uint8_t { Word, Nullary, Constructor, Bytes };

bool write(ByteWriter& out, Value value, int64_t& words_left) {
  value = follow(value);
  if (!value.is_evaluated()) return false;
  if (value.is_immediate()) {
    out.byte(static_cast<uint8_t>(value == Value::small_word(value.payload()) ? Form::Word : Form::Nullary));
    out.signed_varint(value.payload());
    return true;
  }
  const Header header = value.header();
  if ((words_left -= static_cast<int64_t>(header.words())) < 0) return false;
  if (header.kind() == Kind::Bytes) {
    out.byte(static_cast<uint8_t>(Form::Bytes));
    out.sized(value.bytes());
    return true;
  }
  if (header.kind() != Kind::Constructor) return false;
  out.byte(static_cast<uint8_t>(Form::Constructor));
  out.varint(header.low());
  out.byte(header.pointers());
  out.byte(header.raws());
  for (const Value field : value.pointers()) {
    if (!write(out, field, words_left)) return false;
  }
  for (size_t i = 0; i < header.raws(); ++i) out.word(value.raw(i));
  return true;
}

Value read(ByteReader& in, heap::Heap& heap, int64_t& words_left) {
  switch (static_cast<Form>(in.byte())) {
    case Form::Word:
      return Value::small_word(in.signed_varint());
    case Form::Nullary:
      return Value::nullary(in.signed_varint());
    case Form::Bytes:
      return heap.make_bytes(in.sized());
    case Form::Constructor: {
      const auto index = static_cast<uint32_t>(in.varint());
      const uint8_t pointers = in.byte();
      const Header header = Header::make(Kind::Constructor, index, pointers, in.byte());
      if ((words_left -= static_cast<int64_t>(header.words())) < 0) break;
      // Nothing is allocated until it can be filled.
      absl::InlinedVector<uint64_t, kMaxWords> words;
      while (words.size() < pointers) words.push_back(read(in, heap, words_left).bits);
      while (words.size() + 1 < header.words()) words.push_back(in.word());
      const Value object = heap.allocate(header);
      std::ranges::copy(words, object.object() + 1);
      return object;
    }
  }
  throw Error("malformed graph message: a bad small value");
}

}  // namespace

bool write_small_value(ByteWriter& out, Value value) {
  int64_t words_left = kMaxWords;
  return write(out, value, words_left);
}

Value read_small_value(ByteReader& in, heap::Heap& heap) {
  int64_t words_left = kMaxWords;
  return read(in, heap, words_left);
}

}  // namespace lazuli::graph
