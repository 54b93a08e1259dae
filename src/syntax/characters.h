// UTF-8, and the classes of characters in the language's lexical grammar. Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace lazuli::syntax {

inline constexpr char32_t kMaxCodePoint = 0x10ffff;

struct Decoded {
  char32_t code = 0;
  uint32_t size = 0;  // In bytes. 0 if the text is empty or does not start with a valid character.
};

Decoded decode_utf8(std::string_view text);
void append_utf8(std::string& out, char32_t code);  // A surrogate takes three bytes.

enum class CharClass : uint8_t {
  Small,     // Starts a variable.
  Large,     // Starts a constructor.
  Digit,     // 0 to 9.
  Trailing,  // May continue a name, but not start one.
  Symbol,
  Space,
  Other,
};

CharClass classify(char32_t code);
inline bool continues_name(CharClass kind) { return kind <= CharClass::Trailing; }
std::string_view without_leading_space(std::string_view text);
inline bool is_control(char32_t code) { return code < 0x20 || (code >= 0x7f && code < 0xa0); }

// A lone CR ends a line only in a text that has no LF. Elsewhere it is white space, as in GHC.
std::string with_line_feeds(std::string_view text);

}  // namespace lazuli::syntax
