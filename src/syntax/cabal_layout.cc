#include "syntax/cabal_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <optional>

namespace lazuli::syntax {
namespace {

constexpr size_t kMaxDepth = 100;
constexpr std::string_view kNoBreakSpace = "\xc2\xa0";

bool is_in_name(char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; }

class Layout {
 public:
  // Cabal 3.4 counts a no-break space twice, except when it asks whether a field goes on.
  enum class Widths : uint8_t { AsSeen, AsCabal };

  Layout(const SourceFile& file, Widths widths) : file_(file), text_(file.text()), widths_(widths) {}

  std::vector<CabalItem> read() && {
    std::vector<CabalItem> all = items(0, 0);
    if (peek().offset < text_.size()) fail(position(peek().offset), "nothing is open that this could close");
    return all;
  }

 private:
  struct Next {
    size_t offset = 0;
    std::optional<size_t> indent;  // In characters, if it is the first on its line.
  };

  [[nodiscard]] Position position(size_t offset) const { return {&file_, static_cast<uint32_t>(offset)}; }
  [[nodiscard]] bool has(size_t offset, std::string_view start) const {
    return text_.substr(offset).starts_with(start);
  }
  [[nodiscard]] size_t first_of(std::string_view set, size_t from) const {
    return std::min(text_.find_first_of(set, from), text_.size());
  }

  // Past spaces, empty lines and comments.
  [[nodiscard]] Next peek(bool is_in_field = false) const {
    bool starts_line = at_ == line_start_;
    for (size_t offset = at_;; ++offset, starts_line = true) {
      const size_t start = offset;
      offset = std::min(text_.find_first_not_of(" \t", offset), text_.size());
      size_t indent = offset - start;
      if (has(offset, "--")) offset = first_of("\n", offset);
      for (; starts_line && (has(offset, kNoBreakSpace) || has(offset, " ") || has(offset, "\t")); ++indent)
        offset += has(offset, kNoBreakSpace) ? kNoBreakSpace.size() : 1;
      if (widths_ == Widths::AsCabal && !is_in_field) indent = offset - start;
      if (!has(offset, "\n")) return {offset, starts_line ? std::optional(indent) : std::nullopt};
    }
  }

  bool accept(std::string_view mark) {
    const Next next = peek();
    if (!has(next.offset, mark)) return false;
    at_ = next.offset + mark.size();
    if (next.indent) line_start_ = at_;
    return true;
  }

  void close(const CabalItem& item) {
    if (!accept("}")) fail(item.position, "the brace after this is not closed");
  }

  std::string_view take_until(size_t end) {
    const size_t begin = std::exchange(at_, end);
    return text_.substr(begin, end - begin);
  }

  std::vector<CabalItem> items(size_t least_indent, size_t depth) {
    std::vector<CabalItem> found;
    while (true) {
      const Next next = peek();
      if (next.offset == text_.size() || has(next.offset, "}") ||
          (next.indent && *next.indent < least_indent))
        return found;
      if (depth > kMaxDepth) fail(position(next.offset), "the sections are nested too deeply");
      at_ = next.offset;
      CabalItem& item = found.emplace_back(CabalItem{position(at_)});
      for (; at_ < text_.size() && is_in_name(text_[at_]); ++at_)
        item.name += absl::ascii_tolower(text_[at_]);
      if (item.name.empty()) fail(item.position, "expected the name of a field or a section");
      // What does not begin its line has no further lines, except in braces.
      const size_t inner_indent = next.indent ? *next.indent + 1 : SIZE_MAX;
      item.is_field = !peek().indent && accept(":");
      item.is_field ? read_field(item, inner_indent) : read_section(item, inner_indent, depth + 1);
      absl::StripAsciiWhitespace(&item.text);
    }
  }

  // Only a whole line can be a comment here.
  void read_field(CabalItem& field, size_t least_indent) {
    const bool has_braces = accept("{");
    while (true) {
      field.text += take_until(first_of(has_braces || least_indent == SIZE_MAX ? "\n{}" : "\n", at_));
      field.text += '\n';
      const Next next = peek(/*is_in_field=*/true);
      if (!next.indent || (!has_braces && *next.indent < least_indent)) break;
      at_ = next.offset;
    }
    if (has_braces) close(field);
  }

  void read_section(CabalItem& section, size_t least_indent, size_t depth) {
    const std::string_view line = text_.substr(at_, first_of("\n{}:", at_) - at_);
    size_t comment = line.find("--");
    // A name may have dashes in it.
    while (comment != std::string_view::npos && comment > 0 && is_in_name(line[comment - 1]))
      comment = line.find("--", comment + 1);
    section.text = take_until(at_ + line.substr(0, comment).size());
    const bool has_braces = accept("{");
    section.inside = items(has_braces ? 0 : least_indent, depth);
    if (has_braces) close(section);
  }

  const SourceFile& file_;
  std::string_view text_;
  Widths widths_;
  size_t at_ = 0;
  size_t line_start_ = 0;  // For Cabal, a line starts again after a brace that begins it.
};

void require_same(const std::vector<CabalItem>& seen, const std::vector<CabalItem>& read) {
  for (size_t i = 0; i < std::max(seen.size(), read.size()); ++i) {
    if (i >= seen.size() || i >= read.size() || seen[i].position.offset != read[i].position.offset ||
        seen[i].text != read[i].text) {
      fail((i < seen.size() ? seen : read)[i].position,
           "Cabal misreads the no-break spaces in the indentation here: use plain ones");
    }
    require_same(seen[i].inside, read[i].inside);
  }
}

}  // namespace

std::vector<CabalItem> read_cabal_items(const SourceFile& file) {
  std::vector<CabalItem> items = Layout(file, Layout::Widths::AsSeen).read();
  require_same(items, Layout(file, Layout::Widths::AsCabal).read());
  return items;
}

SourceFile cabal_source(std::string name, const std::string& text) {
  return {std::move(name), absl::StrReplaceAll(text, {{"\r\n", "\n"}, {"\r", "\n"}}),
          SourceFile::Origin::User};
}

}  // namespace lazuli::syntax
