// Tokens as the parser sees them: the layout algorithm of section 10.3 of the Haskell 2010 Report.
//
// The parser says where a block opens and closes. Inside one that has no braces, the first token or pragma of
// a line
//   at the block's column    is preceded by NewLine;
//   to the left of it        is preceded by Dedent, until the block is closed.
// Such a block may also be closed before any token that cannot continue it, which is the parse-error rule.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "syntax/lexer.h"

namespace lazuli::syntax {

class TokenStream {
 public:
  enum class Block : uint8_t {
    Items,
    Statements,  // As in GHC, it may start in the column of the block around it.
    Guards,      // Of a multi-way `if`. It has no NewLine.
  };

  TokenStream(const SourceFile& file, Names& names);

  [[nodiscard]] const Token& peek() const;
  [[nodiscard]] const Token& peek_without_layout(size_t ahead) const;
  [[nodiscard]] Position position() const { return {&file_, tokens_.tokens[next_].offset}; }
  [[nodiscard]] const Extensions& extensions() const { return tokens_.extensions; }
  [[nodiscard]] Name whole_name(Name module) const;  // See Note [Hidden modules].

  // From `first` to the last token that was taken, as GHC writes it: "3:5-9".
  [[nodiscard]] std::string span_from(const Token& first) const;

  const Token& take();
  bool accept(std::string_view reserved);
  bool accept_word(std::string_view word);
  bool accept_separator();  // `;` or NewLine.
  void expect(std::string_view reserved);
  [[noreturn]] void fail_expecting(std::string_view what) const;

  void open_block(Block block);  // Takes a `{` if there is one.
  void close_block();

 private:
  struct Context {
    uint32_t column = 0;  // 0 between braces.
    bool separates = false;
    bool is_empty = false;
  };

  // The first indent before the next token that separates or ends the block's items, if any.
  [[nodiscard]] std::optional<size_t> breaking_line() const;

  const SourceFile& file_;
  Tokens tokens_;
  std::vector<Context> contexts_;
  size_t next_ = 0;
  size_t lines_done_ = 0;  // How many of the indents layout has dealt with.
};

std::string describe(const Token& token);  // For a message.

}  // namespace lazuli::syntax
