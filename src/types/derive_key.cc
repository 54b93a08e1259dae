#include "types/derive_key.h"

#include <fmt/format.h>

#include <bit>

#include "types/derive.h"

namespace lazuli::types {
namespace {

using fmt::format;

size_t arity(const Entity& constructor) { return constructor.constructor->fields.size(); }

// "(K3 a0 a1)"
std::string applied(const Entity& constructor) {
  std::string text = derived_constructor_name(constructor);
  for (size_t i = 0; i < arity(constructor); ++i) text += format(" a{}", i);
  return format("({})", text);
}

std::string put(const Entity& constructor, int tag_bits) {
  std::string text =
      format("put {} draft = let {{ !d0 = {}", applied(constructor),
             tag_bits == 0 ? "draft" : format("putBits {} {} draft", tag_bits, constructor.index));
  for (size_t i = 0; i < arity(constructor); ++i) text += format("; !d{} = put a{} d{}", i + 1, i, i);
  return text + format(" }} in d{}\n", arity(constructor));
}

// It reads from the position p0.
std::string get(const Entity& constructor) {
  std::string text;
  for (size_t i = 0; i < arity(constructor); ++i)
    text += format("case get bytes p{} of {{ Got p{} a{} -> ", i, i + 1, i);
  return text + format("Got p{} {}{}", arity(constructor), applied(constructor),
                       std::string(arity(constructor), '}'));
}

}  // namespace

std::string derive_key(const Entity& type) {
  const int tag_bits = static_cast<int>(std::bit_width(type.members.size() - 1));
  std::string text;
  for (const Entity* constructor : type.members) text += put(*constructor, tag_bits);
  if (tag_bits > 0) {
    text += format("get bytes at = let {{ !p0 = at + {0} }} in case getBits {0} bytes at of {{ ", tag_bits);
    for (const Entity* constructor : type.members) {
      const bool is_last = constructor == type.members.back();
      text += format("{} -> {}; ", is_last ? "_" : format("{}", constructor->index), get(*constructor));
    }
    return text + "}\n";
  }
  text += format("get bytes p0 = {}\n", get(*type.members[0]));
  if (arity(*type.members[0]) != 1) return text;
  return text +
         "formWithin n a = if n == 0 then SomeBits else formWithin (n - 1) (case a of K0 a0 -> a0)\n"
         "toWord (K0 a0) = toWord a0\n"
         "fromWord n = K0 $! fromWord n\n";
}

}  // namespace lazuli::types
