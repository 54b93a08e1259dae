#include "syntax/source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "base/deep_stack.h"
#include "base/error.h"
#include "syntax/characters.h"
#include "syntax/limits.h"

namespace lazuli::syntax {

namespace {

constexpr std::string_view kMarkerStart = "{-# LINE ";
constexpr size_t kShownBytes = 120;  // Of a long line, on each side of the error.

struct Line {
  size_t number = 0;
  std::string_view before;  // The position.
  std::string_view after;
};

Line line_at(Position position) {
  const std::string_view head = position.file->text().substr(0, position.offset);
  const std::string_view tail = position.file->text().substr(position.offset);
  return {.number = position.file->line_of(position.offset),
          .before = head.substr(head.rfind('\n') + 1),
          .after = tail.substr(0, tail.find('\n'))};
}

// Appends text with tabs expanded and unprintable bytes replaced, and gives the column after it.
uint32_t append_printable(std::string& out, std::string_view text, uint32_t column) {
  while (!text.empty()) {
    const Decoded next = decode_utf8(text);
    const uint32_t following = column_after(next.size == 1 ? text[0] : ' ', column);
    if (text[0] == '\t') {
      out.append(following - column, ' ');
    } else {
      out += next.size == 0 || is_control(next.code) ? "?" : text.substr(0, next.size);
    }
    column = following;
    text.remove_prefix(std::max<size_t>(next.size, 1));
  }
  return column;
}

// Not a heading of Markdown, or the first line of a script.
bool is_directive(std::string_view line) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"if", "ifdef", "ifndef", "elif", "elifdef", "elifndef", "else",
                                       "endif", "define", "undef", "include", "import", "error", "line"});
  if (!line.starts_with('#')) return false;
  line = without_leading_space(line.substr(1));
  return std::ranges::count(
             kNames, std::string_view(line.begin(), std::ranges::find_if_not(line, absl::ascii_isalpha))) > 0;
}

std::vector<uint32_t> line_ends_of(std::string_view text) {
  std::vector<uint32_t> ends;
  for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n', end + 1))
    ends.push_back(end);
  return ends;
}

bool is_only(std::string_view line, absl::string_view word) {
  return absl::StripAsciiWhitespace({line.data(), line.size()}) == word;
}

// GHC expands these tabs even in strings. It counts bytes, from the start of the line or from a form feed.
void append_bird_track(std::string& code, std::string_view line) {
  size_t start = code.size();
  code += ' ';
  for (const char byte : line.substr(1)) {
    if (byte == '\t') {
      code.append(kTabWidth - ((code.size() - start) % kTabWidth), ' ');
    } else {
      code += byte;
    }
    if (byte == '\f') start = code.size();
  }
}

}  // namespace

bool is_literate(const std::string& file_name) { return absl::EndsWithIgnoreCase(file_name, ".lhs"); }

SourceFile::SourceFile(std::string name, std::string_view text, Origin origin, Directives directives)
    : name_(std::move(name)), origin_(origin) {
  if (text.size() > kMaxFileBytes) {
    fail({this, 0}, "the file has {} bytes, and the limit is {}", text.size(), kMaxFileBytes);
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text_ = absl::StrReplaceAll(with_line_feeds(text), {{"\r\n", "\n"}});
  if (text_.find('\0') < 4 && !text_.starts_with("--") && !text_.starts_with("{-"))
    refuse_encoding({this, 0});
  if (is_literate(name_)) {
    line_ends_ = line_ends_of(text_);  // For its errors.
    remove_commentary(directives);
  }
  line_ends_ = line_ends_of(text_);
  for (size_t at = text_.find(kMarkerStart); at != std::string::npos; at = text_.find(kMarkerStart, at + 1)) {
    const size_t number = std::strtoul(text_.c_str() + at + kMarkerStart.size(), nullptr, 10);
    if (const std::string marker = line_marker(number); text_.compare(at, marker.size(), marker) == 0)
      marked_lines_[at + marker.size()] = number;
  }
}

std::string line_marker(size_t number) { return fmt::format("{}{} \"\" #-}}\n", kMarkerStart, number); }

size_t SourceFile::line_of(uint32_t offset) const {
  const auto next = marked_lines_.upper_bound(offset);
  if (next == marked_lines_.begin()) return physical_line_of(offset);
  const auto& [start, number] = *std::prev(next);
  return number + physical_line_of(offset) - physical_line_of(start);
}

size_t SourceFile::physical_line_of(uint32_t offset) const {
  return 1 + (std::ranges::lower_bound(line_ends_, offset) - line_ends_.begin());
}

void SourceFile::remove_commentary(Directives directives) {
  std::string code;
  bool in_block = false;
  uint32_t block_offset = 0;
  for (uint32_t offset = 0; offset < text_.size();) {
    const std::string_view line = text().substr(offset, text_.find('\n', offset) - offset);
    if (in_block) {
      in_block = !line.starts_with("\\end{code}");
      if (in_block) code += line;
    } else if (is_only(line, "\\begin{code}")) {
      in_block = true;
      block_offset = offset;
    } else if (line.starts_with('>')) {
      append_bird_track(code, line);
    } else if (is_only(line, "\\end{code}")) {
      fail({this, offset}, "this \\end{{code}} has no \\begin{{code}} on a line of its own");
    } else if (directives == Directives::Kept && is_directive(line)) {
      code += line;
    }
    code += '\n';
    offset += line.size() + 1;
  }
  if (in_block) fail({this, block_offset}, "this \\begin{{code}} has no \\end{{code}}");
  if (std::ranges::all_of(code, absl::ascii_isspace)) {
    fail({this, 0}, "this literate file has no code: start each line of code with `>`");
  }
  text_ = std::move(code);
}

uint32_t column_of(Position position) {
  uint32_t column = 1;
  for (const char byte : line_at(position).before) column = column_after(byte, column);
  return column;
}

std::string to_text(Position position) {
  return fmt::format("{}:{}:{}", position.file->name(), line_at(position).number, column_of(position));
}

std::string place_of(Position position) {
  if (position.file->is_library()) return "";
  return fmt::format("{}:{}: ", position.file->base_name(), position.file->line_of(position.offset));
}

void throw_compile_error(Position position, std::string_view cause) {
  const Line line = line_at(position);
  std::string shown;
  const size_t hidden_bytes = line.before.size() - std::min(line.before.size(), kShownBytes);
  const uint32_t column = append_printable(shown, line.before.substr(hidden_bytes), 1);
  append_printable(shown, line.after.substr(0, kShownBytes), column);
  throw Error("{}: error: {}\n{:>5} | {}\n      | {:>{}}", to_text(position), cause, line.number, shown, '^',
              column);
}

void refuse_encoding(Position position) { fail(position, "the file is not UTF-8 text: save it as UTF-8"); }

void check_depth(Position position) {
  if (deep_stack_is_nearly_full()) fail(position, "the program is nested too deeply here");
}

}  // namespace lazuli::syntax
