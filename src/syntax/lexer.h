// From text to tokens, by chapter 2 of the Haskell 2010 Report. Layout is left to TokenStream.
//
// As in GHC 9.0, spacing tells the uses of three symbols apart:
//   f !x, f ~x   a prefix `!` or `~` is reserved, and marks a pattern or a field. Otherwise it is an
//   operator. x@p          `@` is always reserved.
// LANGUAGE pragmas are obeyed here. INLINE and NOINLINE, and in the library SPECIALIZE, become reserved
// tokens such as "{-# INLINE", which "#-}" ends. So does INCOHERENT after `instance`. LAZULI_HIDDEN is in
// Note [Hidden modules]. Every other pragma gives no token. But after the file's first token it counts for
// layout, as in GHC, whether or not GHC knows it: it can begin a line, and set the column of a block. Only
// LINE cannot.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "syntax/extensions.h"
#include "syntax/name.h"
#include "syntax/source.h"

namespace lazuli::syntax {

struct Token {
  enum class Kind : uint8_t {
    Reserved,  // A keyword, a reserved operator or punctuation, spelt by `name`.
    VarId,
    ConId,
    VarSym,
    ConSym,
    Integer,   // `name` is its digits without underscores, after "0x", "0o" or "0b" unless they are decimal.
    Fraction,  // `name` is its text without underscores.
    Char,      // `code`
    String,    // `name` is its value in UTF-8.
    NewLine,   // Made by layout, to separate two items of a block.
    Dedent,    // Made by layout, to end a block.
    End,
  };
  Kind kind = Kind::End;
  bool starts_line = false;    // Whether it does, or the first of the pragmas before it.
  uint32_t layout_column = 0;  // Of the same.
  uint32_t lines_begun = 0;    // How many of Tokens::indents lie before its end.
  uint32_t column = 0;
  uint32_t offset = 0;
  uint32_t end_column = 0;  // Just after it.
  uint32_t end_offset = 0;
  char32_t code = 0;
  Name qualifier;
  Name name;

  [[nodiscard]] bool is(std::string_view reserved) const {
    return kind == Kind::Reserved && name.text() == reserved;
  }
  // Whether it is this unqualified variable or operator, such as `as` or `-`.
  [[nodiscard]] bool is_word(std::string_view word) const {
    return (kind == Kind::VarId || kind == Kind::VarSym) && !qualifier && name.text() == word;
  }
};

struct Tokens {
  std::vector<Token> tokens;      // The last is End.
  std::vector<uint32_t> indents;  // The column of each token or pragma that begins a line, and 0 for End.
  Extensions extensions;
  std::map<std::string, Name, std::less<>>
      hidden_modules;  // Their whole names, by those that the text spells.
};

// What the pragmas before a file's first token or directive say. Nothing of it has been checked.
struct Header {
  std::vector<std::pair<Position, std::string>> options;  // LANGUAGE A is given as -XA.
};

Tokens lex(const SourceFile& file, Names& names);
Header read_header(const SourceFile& file);

}  // namespace lazuli::syntax
