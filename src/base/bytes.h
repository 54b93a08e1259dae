// Writing and reading the project's own binary formats. Bytes are held in std::string, and numbers are
// little-endian. A reader checks every bound and throws Error, so it is safe on any input.
#pragma once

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
  void clear() { out_.clear(); }
  std::string take() { return std::exchange(out_, {}); }

 private:
  std::string out_;
};

class ByteReader {
 public:
  explicit ByteReader(std::string_view data) : rest_(data) {}

  uint8_t byte() { return static_cast<uint8_t>(raw(1)[0]); }
  uint64_t word() {
    uint64_t value = 0;
    std::memcpy(&value, raw(sizeof value).data(), sizeof value);
    return value;
  }
  uint64_t varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint8_t next = byte();
      value |= static_cast<uint64_t>(next & 0x7f) << shift;
      if (next < 0x80) return value;
    }
    throw Error("malformed data: a number is too long");
  }
  int64_t signed_varint() {
    const uint64_t value = varint();
    return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
  }
  // The length of a sequence whose items take at least a byte each, so it is safe to reserve.
  size_t count() {
    const uint64_t value = varint();
    if (value > rest_.size()) throw Error("malformed data: a count exceeds the bytes that remain");
    return value;
  }
  std::string_view raw(size_t size) {
    if (size > rest_.size()) throw Error("malformed data: it ends early");
    const std::string_view data = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return data;
  }
  std::string_view sized() { return raw(varint()); }
  Hash hash() { return Hash::from_bytes(raw(sizeof(Hash))); }

  [[nodiscard]] std::string_view rest() const { return rest_; }
  [[nodiscard]] bool done() const { return rest_.empty(); }

 private:
  std::string_view rest_;
};

}  // namespace lazuli
