#include "syntax/joined_lines.h"

#include <algorithm>

namespace lazuli::syntax {
namespace {

// The text is not Haskell yet, so the lexer cannot read it. This knows only directives, comments and strings.
class Scanner {
 public:
  explicit Scanner(const SourceFile& file) : file_(file), text_(file.text()) {}

  void run() const {
    size_t depth = 0;  // Of {- -}.
    for (size_t at = 0; at < text_.size();) {
      if (has(at, "#") && (at == 0 || has(at - 1, "\n"))) {
        at = end_of_line(at);
        while (is_joined(at)) at = end_of_line(at + 1);
      } else if (has(at, "{-") || (depth > 0 && has(at, "-}"))) {
        has(at, "{") ? ++depth : --depth;
        at += 2;
      } else if (depth == 0 && has(at, "--")) {
        at = end_of_comment(at);
      } else if (depth == 0 && has(at, "\"")) {
        at = end_of_string(at + 1);
      } else {
        at += has(at, "'\"'") || has(at, "\\\"'") ? 3 : 1;
      }
    }
  }

 private:
  [[nodiscard]] bool has(size_t at, std::string_view start) const {
    return at < text_.size() && text_.substr(at).starts_with(start);
  }
  [[nodiscard]] size_t past(std::string_view set, size_t at) const {
    return std::min(text_.find_first_not_of(set, at), text_.size());
  }
  [[nodiscard]] size_t end_of_line(size_t at) const { return std::min(text_.find('\n', at), text_.size()); }
  [[nodiscard]] bool is_joined(size_t end) const {
    return end < text_.size() && has(text_.find_last_not_of(" \t", end - 1), "\\");
  }

  [[nodiscard]] size_t end_of_comment(size_t at) const {
    const size_t end = end_of_line(at);
    const size_t next = past(" \t", end + 1);
    if (is_joined(end) && next < text_.size() && !has(next, "\n") && !has(next, "--")) {
      fail({&file_, static_cast<uint32_t>(end - 1)},
           "under CPP, this backslash would make the next line part of the comment: remove it");
    }
    return end;
  }

  [[nodiscard]] size_t end_of_string(size_t at) const {
    for (; at < text_.size() && !has(at, "\"") && !has(at, "\n"); ++at) {
      if (!has(at, "\\")) continue;
      const size_t next = past(" \t\n", at + 1);
      if (next > end_of_line(at) && has(next, "\\")) {
        fail({&file_, static_cast<uint32_t>(at)},
             "under CPP, a gap would change this string: join two strings with ++ instead");
      }
      at = next;
    }
    return at + 1;
  }

  const SourceFile& file_;
  std::string_view text_;
};

}  // namespace

void refuse_misleading_joins(const SourceFile& file) { Scanner(file).run(); }

}  // namespace lazuli::syntax
