#include "syntax/literals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <array>
#include <charconv>
#include <optional>

#include "syntax/characters.h"
#include "syntax/limits.h"

namespace lazuli::syntax {

namespace {

constexpr std::string_view kEscapeLetters = "abfnrtv\\\"'";
constexpr std::string_view kEscapeValues = "\a\b\f\n\r\t\v\\\"'";

// By code. SOH comes before SO, so the first match is the longest.
constexpr auto kControlNames = std::to_array<std::string_view>(
    {"NUL", "SOH", "STX", "ETX", "EOT", "ENQ", "ACK", "BEL", "BS",  "HT",  "LF",
     "VT",  "FF",  "CR",  "SO",  "SI",  "DLE", "DC1", "DC2", "DC3", "DC4", "NAK",
     "SYN", "ETB", "CAN", "EM",  "SUB", "ESC", "FS",  "GS",  "RS",  "US",  "SP"});

bool is_digit(char byte, int base) {
  return base == 16 ? absl::ascii_isxdigit(byte) : byte >= '0' && byte < '0' + base;
}

int base_of(char letter) {
  if (absl::ascii_tolower(letter) == 'x') return 16;
  return absl::ascii_tolower(letter) == 'o' ? 8 : 10;
}

class LiteralReader {
 public:
  explicit LiteralReader(Position start) : start_(start), text_(start.file->text()), offset_(start.offset) {}

  Literal number(const Extensions& extensions) {
    const int base = peek() != '0' ? 10 : absl::ascii_tolower(peek(1)) == 'b' ? 2 : base_of(peek(1));
    if (base != 10 && is_digit(peek(after_underscores(2)), base)) {
      if (base == 2) extensions.require(Extension::BinaryLiterals, start_);
      result_.text = {'0', absl::ascii_tolower(peek(1))};
      offset_ += 2;
      digits(base);
    } else {
      digits(10);
      fraction();
      exponent();
    }
    if (offset_ - start_.offset > result_.text.size())
      extensions.require(Extension::NumericUnderscores, start_);
    return finish();
  }

  Literal character() {
    ++offset_;
    if (peek() == '\'') fail(start_, "a character literal holds one character, and this one is empty");
    result_.code = element();
    if (peek() != '\'') fail(start_, "a character literal holds one character and ends with '");
    ++offset_;
    return finish();
  }

  Literal string() {
    for (++offset_; peek() != '"';) {
      if (peek() == '\\' && peek(1) == '&') {
        offset_ += 2;
      } else if (peek() == '\\' && absl::ascii_isspace(peek(1))) {
        gap();
      } else {
        append_utf8(result_.text, element());
      }
    }
    ++offset_;
    return finish();
  }

 private:
  [[nodiscard]] char peek(size_t ahead = 0) const {
    return offset_ + ahead < text_.size() ? text_[offset_ + ahead] : '\0';
  }
  [[nodiscard]] Position here() const { return {start_.file, offset_}; }
  [[nodiscard]] size_t after_underscores(size_t ahead) const {
    while (peek(ahead) == '_') ++ahead;
    return ahead;
  }

  Literal finish() {
    result_.end = offset_;
    return std::move(result_);
  }

  void digits(int base) {
    for (size_t ahead = after_underscores(0); is_digit(peek(ahead), base); ahead = after_underscores(0)) {
      result_.text += peek(ahead);
      offset_ += ahead + 1;
    }
  }

  void fraction() {
    if (peek() != '.' || !is_digit(peek(1), 10)) return;
    result_.is_fraction = true;
    result_.text += text_[offset_++];
    digits(10);
  }

  void exponent() {
    const size_t letter = after_underscores(0);
    const size_t sign_size = peek(letter + 1) == '-' || peek(letter + 1) == '+' ? 1 : 0;
    if (absl::ascii_tolower(peek(letter)) != 'e' || !is_digit(peek(letter + 1 + sign_size), 10)) return;
    result_.is_fraction = true;
    result_.text += 'e';
    result_.text += text_.substr(offset_ + letter + 1, sign_size);
    offset_ += letter + 1 + sign_size;
    const size_t first_digit = result_.text.size();
    digits(10);
    int size = 0;
    if (!absl::SimpleAtoi(result_.text.substr(first_digit), &size) || size > kMaxExponent) {
      fail(start_, "this exponent is too large: the limit is {}", kMaxExponent);
    }
  }

  void gap() {
    const Position start = here();
    for (++offset_; absl::ascii_isspace(peek());) ++offset_;
    if (peek() != '\\') fail(start, "a gap in a string must end with a backslash");
    ++offset_;
  }

  char32_t element() {
    if (peek() == '\n' || peek() == '\0') fail(start_, "this literal does not end on its line");
    if (peek() == '\\') return escape();
    const Decoded next = decode_utf8(text_.substr(offset_));
    if (next.size == 0) refuse_encoding(here());
    if (is_control(next.code)) fail(here(), "write a control character as an escape, such as \\t");
    offset_ += next.size;
    return next.code;
  }

  char32_t escape() {
    const Position start = here();
    ++offset_;
    if (const size_t index = kEscapeLetters.find(peek()); index != std::string_view::npos) {
      ++offset_;
      return kEscapeValues[index];
    }
    if (peek() == '^' && peek(1) >= '@' && peek(1) <= '_') {
      offset_ += 2;
      return text_[offset_ - 1] - '@';
    }
    if (const std::optional<char32_t> code = named_escape()) return *code;
    return numeric_escape(start);
  }

  std::optional<char32_t> named_escape() {
    const auto skip = [&](std::string_view name) {
      const bool found = text_.substr(offset_).starts_with(name);
      if (found) offset_ += name.size();
      return found;
    };
    for (char32_t code = 0; code < kControlNames.size(); ++code) {
      if (skip(kControlNames[code])) return code;
    }
    return skip("DEL") ? std::optional<char32_t>(0x7f) : std::nullopt;
  }

  char32_t numeric_escape(Position start) {
    const int base = base_of(peek());
    if (base != 10) ++offset_;
    if (!is_digit(peek(), base)) fail(start, "unknown escape: write a backslash as \\\\");
    uint32_t code = 0;
    const auto [end, error] = std::from_chars(&text_[offset_], text_.data() + text_.size(), code, base);
    if (error != std::errc() || code > kMaxCodePoint) fail(start, "this escape is beyond the last character");
    offset_ = end - text_.data();
    return code;
  }

  Position start_;
  std::string_view text_;
  uint32_t offset_;
  Literal result_;
};

}  // namespace

Literal read_number(Position start, const Extensions& extensions) {
  return LiteralReader(start).number(extensions);
}
Literal read_character(Position start) { return LiteralReader(start).character(); }
Literal read_string(Position start) { return LiteralReader(start).string(); }

}  // namespace lazuli::syntax
