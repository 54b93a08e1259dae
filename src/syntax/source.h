// Source files, positions in them, and the form of a compile error.
//
// A SourceFile is immutable. Its text has "\n" line ends, no null byte, no byte order mark and no literate
// commentary, and every line and column is where the author sees it. The lexer checks that it is UTF-8, which
// comments need not be.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace lazuli::syntax {

inline constexpr uint32_t kTabWidth = 8;
inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

class SourceFile {
 public:
  enum class Origin : uint8_t { User, Library };
  enum class Directives : uint8_t { Commentary, Kept };  // The C preprocessor's, among bird tracks.

  // Throws Error if the text is too large, has a null byte, or is a malformed literate file.
  SourceFile(std::string name, std::string_view text, Origin origin,
             Directives directives = Directives::Commentary);

  [[nodiscard]] const std::string& name() const { return name_; }
  // Without the folder, so that code does not depend on where it was compiled.
  [[nodiscard]] std::string_view base_name() const {
    return std::string_view(name_).substr(name_.rfind('/') + 1);
  }
  [[nodiscard]] std::string_view text() const { return text_; }
  [[nodiscard]] bool is_library() const { return origin_ == Origin::Library; }
  [[nodiscard]] size_t line_of(uint32_t offset) const;  // From 1, and as line markers say.
  [[nodiscard]] size_t physical_line_of(uint32_t offset) const;

 private:
  void remove_commentary(Directives directives);

  std::string name_;
  std::string text_;
  std::vector<uint32_t> line_ends_;
  std::map<uint32_t, size_t> marked_lines_;  // The number of the line that begins at each offset.
  Origin origin_;
};

bool is_literate(const std::string& file_name);

// A line that gives the next one this number.
std::string line_marker(size_t number);

struct Position {
  const SourceFile* file = nullptr;
  uint32_t offset = 0;
};

// The column that follows `byte`, which is at `column`. Columns count characters, from 1.
inline uint32_t column_after(char byte, uint32_t column) {
  if (byte == '\n') return 1;
  if (byte == '\t') return column + kTabWidth - ((column - 1) % kTabWidth);
  return (static_cast<uint8_t>(byte) & 0xc0) == 0x80 ? column : column + 1;
}

uint32_t column_of(Position position);
std::string to_text(Position position);  // "file:line:column"

// How a message at run time starts: "Main.hs:12: ", or nothing in the library.
std::string place_of(Position position);

[[noreturn]] void throw_compile_error(Position position, std::string_view cause);

// Refuses the program.
template <typename... Args>
[[noreturn]] void fail(Position position, fmt::format_string<Args...> format, Args&&... args) {
  throw_compile_error(position, fmt::format(format, std::forward<Args>(args)...));
}

[[noreturn]] inline void unsupported(Position position, std::string_view feature) {
  fail(position, "unsupported feature: {}", feature);
}

[[noreturn]] void refuse_encoding(Position position);

// Refuses the program if a pass is about to run out of stack at this position.
void check_depth(Position position);

}  // namespace lazuli::syntax
