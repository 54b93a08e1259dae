// Writing and reading the project's own binary formats. Bytes are held in std::string, and numbers are
// little-endian. A reader checks every bound and throws Error, so it is safe on any input.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.h"
#include "base/hash.h"

namespace lazuli {

class ByteWriter {
 public:
  void byte(uint8_t value) { out_.push_back(static_cast<char>(value)); }
  void word(uint64_t value) { out_.append(reinterpret_cast<const char*>(&value), sizeof value); }
  void varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) byte(static_cast<uint8_t>(value | 0x80));
    byte(static_cast<uint8_t>(value));
  }
  void signed_varint(int64_t value) {
    varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
  }
  void raw(std::string_view data) { out_.append(data); }
  void sized(std::string_view data) {
    varint(data.size());
    raw(data);
  }
  void hash(const Hash& value) { raw(value.view()); }

  [[nodiscard]] size_t size() const { return out_.size(); }
  [[nodiscard]] std::string_view view() const { return out_; }
  void reserve(size_t bytes) { out_.reserve(bytes); }
  void clear() { out_.clear(); }
  std::string take() { return std::exchange(out_, {}); }

 private:
  std::string out_;
};

class ByteReader {
 public:
  explicit ByteReader(std::string_view data) : rest_(data) {}

  [[gnu::always_inline]] uint8_t byte() { return static_cast<uint8_t>(raw(1)[0]); }
  [[gnu::always_inline]] uint64_t word() {
    uint64_t value = 0;
    std::memcpy(&value, raw(sizeof value).data(), sizeof value);
    return value;
  }
  // Up to eight bytes take no branch on their number, which would be mispredicted.
  [[gnu::always_inline]] uint64_t varint() {
    uint64_t bits = UINT64_MAX;
    if (rest_.size() >= sizeof bits) std::memcpy(&bits, rest_.data(), sizeof bits);
    const uint64_t ends = ~bits & 0x8080808080808080;
    if (ends == 0) [[unlikely]] {
      const auto [value, size] = long_varint(rest_);
      rest_.remove_prefix(size);
      return value;
    }
    rest_.remove_prefix(std::countr_zero(ends) / 8 + 1);
    bits &= ends ^ (ends - 1);
    bits = (bits & 0x007f007f007f007f) | (bits & 0x7f007f007f007f00) >> 1;
    bits = (bits & 0x00003fff00003fff) | (bits & 0x3fff00003fff0000) >> 2;
    return (bits & 0x000000000fffffff) | (bits & 0x0fffffff00000000) >> 4;
  }
  [[gnu::always_inline]] int64_t signed_varint() {
    const uint64_t value = varint();
    return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
  }
  // The length of a sequence whose items take at least a byte each, so it is safe to reserve.
  size_t count() {
    const uint64_t value = varint();
    if (value > rest_.size()) throw Error("malformed data: a count exceeds the bytes that remain");
    return value;
  }
  [[gnu::always_inline]] std::string_view raw(size_t size) {
    if (size > rest_.size()) end_early();
    const std::string_view data(rest_.data(), size);
    rest_.remove_prefix(size);
    return data;
  }
  std::string_view sized() { return raw(varint()); }
  Hash hash() { return Hash::from_bytes(raw(sizeof(Hash))); }

  [[nodiscard]] std::string_view rest() const { return rest_; }
  [[nodiscard]] bool done() const { return rest_.empty(); }

 private:
  [[noreturn, gnu::noinline]] static void end_early() { throw Error("malformed data: it ends early"); }
  // With its size.
  [[gnu::noinline]] static std::pair<uint64_t, size_t> long_varint(std::string_view data) {
    uint64_t value = 0;
    for (size_t size = 0; 7 * size < 64; ++size) {
      if (size == data.size()) end_early();
      const auto next = static_cast<uint8_t>(data[size]);
      value |= static_cast<uint64_t>(next & 0x7f) << 7 * size;
      if (next < 0x80) return {value, size + 1};
    }
    throw Error("malformed data: a number is too long");
  }

  std::string_view rest_;
};

}  // namespace lazuli
