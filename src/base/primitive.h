// The primitives that the compiler and the evaluator share. primitives.def describes them.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace lazuli {

enum class Primitive : uint8_t {
#define PRIMITIVE(name, arguments, result, purity, where) name,
#include "base/primitives.def"
#undef PRIMITIVE
};

struct PrimitiveInfo {
  enum class Purity : uint8_t { Pure, Guarded, Effect };
  enum class Where : uint8_t { Inline, Runtime };

  std::string_view name;
  std::string_view arguments;
  char result;
  Purity purity;
  Where where;
};

inline constexpr std::array kPrimitives = {
#define PRIMITIVE(name, arguments, result, purity, where) \
  PrimitiveInfo{#name, arguments, result, PrimitiveInfo::Purity::purity, PrimitiveInfo::Where::where},
#include "base/primitives.def"
#undef PRIMITIVE
};

constexpr const PrimitiveInfo& info(Primitive primitive) {
  return kPrimitives[static_cast<size_t>(primitive)];
}

// Of a primitive that reads or writes an item of Bytes. Otherwise 0.
constexpr unsigned item_bytes(Primitive primitive) {
  using enum Primitive;
  if (primitive == BytesIndex || primitive == BytesWrite) return 1;
  if (primitive == BytesIndex16 || primitive == BytesWrite16) return 2;
  if (primitive == BytesIndex32 || primitive == BytesWrite32) return 4;
  return primitive == BytesIndex64 || primitive == BytesWrite64 ? 8 : 0;
}

}  // namespace lazuli
