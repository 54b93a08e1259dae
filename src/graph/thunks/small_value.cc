#include "graph/thunks/small_value.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace lazuli::graph {
namespace {

enum class Form : uint8_t { Word, Nullary, Constructor, Bytes };
static_assert(static_cast<uint8_t>(Form::Bytes) < kFirstFreeForm);

bool is_small(Value value, int64_t& words_left) {
  value = follow(value);
  if (value.is_immediate()) return true;
  if (!value.is_evaluated() || (value.kind() != Kind::Constructor && value.kind() != Kind::Bytes))
    return false;
  words_left -= static_cast<int64_t>(value.header().words());
  return words_left >= 0 &&
         std::ranges::all_of(value.pointers(), [&](Value field) { return is_small(field, words_left); });
}

void write(ByteWriter& out, Value value) {
  value = follow(value);
  if (value.is_immediate()) {
    out.byte(static_cast<uint8_t>(value == Value::small_word(value.payload()) ? Form::Word : Form::Nullary));
    return out.signed_varint(value.payload());
  }
  const Header header = value.header();
  out.byte(static_cast<uint8_t>(header.kind() == Kind::Bytes ? Form::Bytes : Form::Constructor));
  if (header.kind() == Kind::Bytes) return out.sized(value.bytes());
  out.varint(header.low());
  out.byte(header.pointers());
  out.byte(header.raws());
  for (const Value field : value.pointers()) write(out, field);
  for (size_t i = 0; i < header.raws(); ++i) out.word(value.raw(i));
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
      absl::InlinedVector<uint64_t, 8> words;
      while (words.size() < pointers) words.push_back(read(in, heap, words_left).bits);
      while (words.size() + 1 < header.words()) words.push_back(in.word());
      const Value object = heap.allocate(header);
      std::ranges::copy(words, object.object() + 1);
      return object;
    }
  }
  throw Error("malformed graph message: a bad small value");
}

void skip(ByteReader& in, int64_t& words_left) {
  const auto form = static_cast<Form>(in.byte());
  if (form == Form::Bytes) return static_cast<void>(in.sized());
  in.varint();
  if (form == Form::Word || form == Form::Nullary) return;
  const uint8_t pointers = in.byte();
  const uint8_t raws = in.byte();
  if (form != Form::Constructor || (words_left -= 1 + pointers + raws) < 0)
    throw Error("malformed graph message: a bad small value");
  for (uint8_t i = 0; i < pointers; ++i) skip(in, words_left);
  in.raw(raws * sizeof(uint64_t));
}

}  // namespace

void check_small_value(std::string_view bytes) {
  ByteReader in(bytes);
  int64_t words_left = kMostSmallWords;
  skip(in, words_left);
}

bool is_small_value(Value value, int64_t most_words) {
  return most_words >= 0 && is_small(value, most_words);
}

bool write_small_value(ByteWriter& out, Value value, int64_t most_words) {
  if (!is_small_value(value, most_words)) return false;
  write(out, value);
  return true;
}

Value read_small_value(ByteReader& in, heap::Heap& heap) {
  int64_t words_left = kMostSmallWords;
  return read(in, heap, words_left);
}

}  // namespace lazuli::graph
