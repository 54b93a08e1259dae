#include "syntax/characters.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>

namespace lazuli::syntax {

namespace {

CharClass classify_ascii(char byte) {
  if (absl::ascii_islower(byte) || byte == '_') return CharClass::Small;
  if (absl::ascii_isupper(byte)) return CharClass::Large;
  if (absl::ascii_isspace(byte)) return CharClass::Space;
  if (absl::ascii_isdigit(byte)) return CharClass::Digit;
  if (byte == '\'') return CharClass::Trailing;
  constexpr std::string_view kSymbols = "!#$%&*+./<=>?@\\^|-~:";
  return kSymbols.find(byte) == std::string_view::npos ? CharClass::Other : CharClass::Symbol;
}

}  // namespace

Decoded decode_utf8(std::string_view text) {
  if (text.empty()) return {};
  if (absl::ascii_isascii(text[0])) return {static_cast<char32_t>(text[0]), 1};
  utf8proc_int32_t code = 0;
  const auto size = utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                     static_cast<utf8proc_ssize_t>(text.size()), &code);
  return size < 0 ? Decoded{} : Decoded{static_cast<char32_t>(code), static_cast<uint32_t>(size)};
}

void append_utf8(std::string& out, char32_t code) {
  std::array<utf8proc_uint8_t, 4> bytes{};
  const auto size = utf8proc_encode_char(static_cast<utf8proc_int32_t>(code), bytes.data());
  out.append(bytes.begin(), bytes.begin() + size);
}

CharClass classify(char32_t code) {
  if (code < 0x80) return classify_ascii(static_cast<char>(code));
  switch (utf8proc_category(static_cast<utf8proc_int32_t>(code))) {
    case UTF8PROC_CATEGORY_LL:
    case UTF8PROC_CATEGORY_LO:
      return CharClass::Small;
    case UTF8PROC_CATEGORY_LU:
    case UTF8PROC_CATEGORY_LT:
      return CharClass::Large;
    case UTF8PROC_CATEGORY_LM:
    case UTF8PROC_CATEGORY_MN:
    case UTF8PROC_CATEGORY_ND:
    case UTF8PROC_CATEGORY_NO:
      return CharClass::Trailing;
    case UTF8PROC_CATEGORY_PC:
    case UTF8PROC_CATEGORY_PD:
    case UTF8PROC_CATEGORY_PO:
    case UTF8PROC_CATEGORY_SM:
    case UTF8PROC_CATEGORY_SC:
    case UTF8PROC_CATEGORY_SK:
    case UTF8PROC_CATEGORY_SO:
      return CharClass::Symbol;
    case UTF8PROC_CATEGORY_ZS:
      return CharClass::Space;
    default:
      return CharClass::Other;
  }
}

std::string_view without_leading_space(std::string_view text) {
  while (classify(decode_utf8(text).code) == CharClass::Space) text.remove_prefix(decode_utf8(text).size);
  return text;
}

std::string with_line_feeds(std::string_view text) {
  std::string result(text);
  if (text.find('\n') == std::string_view::npos) std::ranges::replace(result, '\r', '\n');
  return result;
}

}  // namespace lazuli::syntax
