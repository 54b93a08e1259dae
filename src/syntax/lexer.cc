#include "syntax/lexer.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "syntax/characters.h"
#include "syntax/ghc_options.h"
#include "syntax/literals.h"
#include "syntax/packages.h"

namespace lazuli::syntax {

namespace {

using Kind = Token::Kind;

bool is_reserved(std::string_view text) {
  static const absl::flat_hash_set<std::string_view> kReserved = {
      "case",   "class",   "data", "default", "deriving", "do",     "else",     "foreign",
      "if",     "import",  "in",   "infix",   "infixl",   "infixr", "instance", "let",
      "module", "newtype", "of",   "then",    "type",     "where",  "_",        "..",
      "::",     "=",       "\\",   "|",       "<-",       "->",     "@",        "=>"};
  return kReserved.contains(text);
}

std::string_view in_ascii(std::string_view symbol) {
  static constexpr auto kSpellings = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"∷", "::"}, {"⇒", "=>"}, {"→", "->"}, {"←", "<-"}, {"∀", "forall"}});
  for (const auto& [unicode, ascii] : kSpellings) {
    if (symbol == unicode) return ascii;
  }
  return symbol;
}

bool is_one_of(char byte, std::string_view set) { return set.find(byte) != std::string_view::npos; }

class Lexer {
 public:
  Lexer(const SourceFile& file, Names& names) : file_(file), names_(names), text_(file.text()) {}

  Tokens run() && {
    while (offset_ < text_.size()) step();
    starts_line_ = true;
    column_ = 0;
    add_token(Kind::End).offset = last_token_end_;
    return std::move(out_);
  }

  Header run_through_header() && {
    header_.emplace();
    while (out_.tokens.empty() && (class_at(offset_) == CharClass::Space || rest().starts_with("{-") ||
                                   rest().starts_with("--") || rest().starts_with("#!")))
      step();
    return std::move(*header_);
  }

 private:
  [[nodiscard]] Position here() const { return {&file_, offset_}; }
  [[nodiscard]] std::string_view rest() const { return text_.substr(offset_); }
  [[nodiscard]] CharClass class_at(uint32_t offset) const {
    return classify(decode_utf8(text_.substr(offset)).code);
  }

  template <typename Predicate>
  [[nodiscard]] uint32_t end_of_run(uint32_t offset, Predicate belongs) const {
    while (true) {
      const Decoded next = decode_utf8(text_.substr(offset));
      if (!belongs(classify(next.code))) return offset;
      offset += next.size;
    }
  }
  [[nodiscard]] uint32_t end_of_name(uint32_t offset) const {
    offset = end_of_run(offset, continues_name);
    if (!out_.extensions.has(Extension::MagicHash)) return offset;
    while (text_.substr(offset).starts_with('#') && !text_.substr(offset).starts_with("#-}")) ++offset;
    return offset;
  }
  [[nodiscard]] uint32_t end_of_symbol(uint32_t offset) const {
    return end_of_run(offset, [](CharClass kind) { return kind == CharClass::Symbol; });
  }
  [[nodiscard]] uint32_t end_of_space(uint32_t offset) const {
    return end_of_run(offset, [](CharClass kind) { return kind == CharClass::Space; });
  }
  [[nodiscard]] std::string_view slice(uint32_t begin, uint32_t end) const {
    return text_.substr(begin, end - begin);
  }

  void move_to(uint32_t end) {
    for (; offset_ < end; ++offset_) {
      column_ = column_after(text_[offset_], column_);
      starts_line_ = starts_line_ || text_[offset_] == '\n';
    }
  }

  // A token or a pragma begins here.
  void show_to_layout() {
    if (!coming_) coming_ = Token{.starts_line = starts_line_, .layout_column = column_};
    if (std::exchange(starts_line_, false)) out_.indents.push_back(column_);
  }

  Token& add_token(Kind kind) {
    show_to_layout();
    Token& token = out_.tokens.emplace_back(*std::exchange(coming_, std::nullopt));
    token.kind = kind;
    token.lines_begun = out_.indents.size();
    token.column = column_;
    token.offset = offset_;
    return token;
  }

  Token& emit(Kind kind, std::string_view name, uint32_t end) {
    Token& token = add_token(kind);
    token.name = names_.intern(name);
    move_to(end);
    starts_line_ = false;
    last_token_end_ = token.end_offset = end;
    token.end_column = column_;
    return token;
  }

  void step() {
    // The optimiser unboxes tuples, so an unboxed one is an ordinary one.
    if (out_.extensions.has(Extension::UnboxedTuples) &&
        (rest().starts_with("(#") || rest().starts_with("#)"))) {
      if (text_[offset_] == '#') refuse_lone_component();
      emit(Kind::Reserved, text_[offset_] == '(' ? "(" : ")", offset_ + 2);
      return;
    }
    switch (class_at(offset_)) {
      case CharClass::Space:
        move_to(end_of_space(offset_));
        break;
      case CharClass::Small: {
        const std::string_view name = slice(offset_, end_of_name(offset_));
        emit(is_reserved(name) ? Kind::Reserved : Kind::VarId, name, offset_ + name.size());
        break;
      }
      case CharClass::Large:
        qualified_name();
        break;
      case CharClass::Digit: {
        const Literal number = read_number(here(), out_.extensions);
        emit(number.is_fraction ? Kind::Fraction : Kind::Integer, number.text, number.end);
        break;
      }
      case CharClass::Symbol:
        symbol();
        break;
      default:
        punctuation();
    }
  }

  // It would be read as mere parentheses, and so be evaluated with its tuple.
  void refuse_lone_component() const {
    int depth = 0;
    for (auto token = out_.tokens.rbegin(); token != out_.tokens.rend(); ++token) {
      if (depth == 0 && token->is(",")) return;
      if (token->is(")") || token->is("]") || token->is("}")) ++depth;
      if ((token->is("(") || token->is("[") || token->is("{")) && depth-- == 0) break;
    }
    unsupported(here(), "an unboxed tuple of under two components; use a data type with one lazy field");
  }

  void qualified_name() {
    uint32_t begin = offset_;
    uint32_t end = end_of_name(begin);
    Kind kind = Kind::ConId;
    while (kind == Kind::ConId && text_.substr(end).starts_with('.')) {
      const CharClass next = class_at(end + 1);
      if (next != CharClass::Large && next != CharClass::Small && next != CharClass::Symbol) break;
      begin = end + 1;
      end = next == CharClass::Symbol ? end_of_symbol(begin) : end_of_name(begin);
      if (next == CharClass::Small) kind = Kind::VarId;
      if (next == CharClass::Symbol) kind = text_[begin] == ':' ? Kind::ConSym : Kind::VarSym;
    }
    const Name qualifier = begin == offset_ ? Name() : names_.intern(slice(offset_, begin - 1));
    emit(kind, slice(begin, end), end).qualifier = qualifier;
  }

  void symbol() {
    const uint32_t end = end_of_symbol(offset_);
    std::string_view text = slice(offset_, end);
    if (out_.extensions.has(Extension::UnicodeSyntax)) text = in_ascii(text);
    if (text == "forall") {
      emit(Kind::VarId, text, end);
    } else if (text.size() >= 2 && text.find_first_not_of('-') == std::string_view::npos) {
      skip_line();
    } else if (column_ == 1 && text.starts_with("#!")) {
      skip_line();
    } else if (in_pragma_ && rest().starts_with("#-}")) {
      in_pragma_ = false;
      emit(Kind::Reserved, "#-}", offset_ + 3);
    } else if (text == "#" && column_ == 1) {
      if (!out_.extensions.has(Extension::CPP))
        fail(here(), "this needs {{-# LANGUAGE CPP #-}} at the top of the file");
      fail(here(), "there is no directive #{} that the C preprocessor could obey here",
           slice(end, end_of_name(end)));
    } else if (is_reserved(text) || ((text == "!" || text == "~") && is_prefix(end))) {
      emit(Kind::Reserved, text, end);
    } else {
      emit(text[0] == ':' ? Kind::ConSym : Kind::VarSym, text, end);
    }
  }

  // Whether the symbol that ends at `end` touches the token after it, and not the one before.
  [[nodiscard]] bool is_prefix(uint32_t end) const {
    const bool opens = end < text_.size() && (continues_name(class_at(end)) || is_one_of(text_[end], "([\""));
    if (out_.tokens.empty() || last_token_end_ != offset_) return opens;
    const Token& previous = out_.tokens.back();
    return opens && previous.kind == Kind::Reserved && is_one_of(text_[offset_ - 1], "([{,;`");
  }

  void punctuation() {
    const char first = text_[offset_];
    if (rest().starts_with("{-#")) {
      pragma();
    } else if (rest().starts_with("{-")) {
      skip_comment();
    } else if (first == '"') {
      const Literal string = read_string(here());
      emit(Kind::String, string.text, string.end);
    } else if (first == '\'' && at_promotion()) {
      out_.extensions.require(Extension::DataKinds, here());
      emit(Kind::Reserved, "'", offset_ + 1);
    } else if (first == '\'') {
      const Literal character = read_character(here());
      emit(Kind::Char, "", character.end).code = character.code;
    } else if (is_one_of(first, "(),;[]`{}")) {
      emit(Kind::Reserved, slice(offset_, offset_ + 1), offset_ + 1);
    } else if (decode_utf8(rest()).size == 0) {
      refuse_encoding(here());
    } else {
      fail(here(), "unexpected character U+{:04X}", static_cast<uint32_t>(decode_utf8(rest()).code));
    }
  }

  // Whether this quote makes a type of a constructor, and begins no character literal.
  [[nodiscard]] bool at_promotion() const {
    const uint32_t next = offset_ + 1;
    const uint32_t after = next + decode_utf8(text_.substr(next)).size;
    if (next == text_.size() || text_.substr(after).starts_with('\'')) return false;
    const bool is_name = class_at(next) == CharClass::Large;
    if (out_.extensions.has(Extension::DataKinds)) return is_name || is_one_of(text_[next], ":([");
    return is_name && text_[end_of_name(next) - 1] != '\'';
  }

  void skip_line() { move_to(std::min(text_.find('\n', offset_), text_.size())); }

  // As in GHC, a line end inside the comment does not start a line for layout.
  void skip_comment() {
    const bool starts_line = starts_line_;
    move_to(end_of_comment(offset_));
    starts_line_ = starts_line;
  }

  [[nodiscard]] uint32_t end_of_comment(uint32_t begin) const {
    size_t depth = 0;
    for (uint32_t offset = begin; offset + 1 < text_.size(); ++offset) {
      const std::string_view pair = text_.substr(offset, 2);
      if (pair != "{-" && pair != "-}") continue;
      depth = pair == "{-" ? depth + 1 : depth - 1;
      ++offset;
      if (depth == 0) return offset + 1;
    }
    fail(here(), "this comment has no closing -}}");
  }

  void pragma() {
    const uint32_t begin = end_of_space(offset_ + 3);
    const uint32_t end = end_of_name(begin);
    std::string word = absl::AsciiStrToUpper(std::string(slice(begin, end)));
    if (word == "NOTINLINE") word = "NOINLINE";
    if (word == "SPECIALISE") word = "SPECIALIZE";
    const bool is_incoherent =
        word == "INCOHERENT" && !out_.tokens.empty() && out_.tokens.back().is("instance");
    const bool is_source = word == "SOURCE" && !out_.tokens.empty() && out_.tokens.back().is("import");
    if (word == "INLINE" || word == "NOINLINE" || is_incoherent || is_source ||
        (word == "SPECIALIZE" && file_.is_library())) {
      in_pragma_ = true;
      emit(Kind::Reserved, "{-# " + word, end);
      return;
    }
    const uint32_t comment_end = end_of_comment(offset_);
    if (out_.tokens.empty() && word == "LANGUAGE") enable_extensions(end, comment_end);
    const std::string_view body = slice(end, comment_end).substr(0, slice(end, comment_end).rfind("#-}"));
    if (out_.tokens.empty() && (word == "OPTIONS_GHC" || word == "OPTIONS")) {
      if (header_) {
        header_->options.emplace_back(here(), body);
      } else {
        obey_options(body);
      }
    }
    if (out_.tokens.empty() && word == "LAZULI_HIDDEN") hide_modules(body);
    if (!out_.tokens.empty() && word != "LINE") show_to_layout();
    skip_comment();
    uint32_t column = 0;
    if (word == "COLUMN" && absl::SimpleAtoi(std::string(body), &column) && column > 0) column_ = column;
  }

  // They were checked when the file was read, by the rules of the release that read it.
  void obey_options(std::string_view text) {
    GhcOptions options{.is_checked = false};
    options.add(split_words(text, WordRule::SpacesOutsideQuotes, here()), here());
    for (const std::string& name : options.extensions) out_.extensions.enable(name, here());
  }

  void hide_modules(std::string_view names) {
    for (const std::string& name : split_words(names, WordRule::Spaces, here())) {
      if (!is_hidden_name(name)) fail(here(), "`{}` is not the name of a hidden module", name);
      out_.hidden_modules.emplace(without_package(name), names_.intern(name));
    }
  }

  // Enables each extension that is named in this range, and not in a comment.
  void enable_extensions(uint32_t offset, uint32_t end) {
    while (offset < end) {
      const uint32_t begin = offset;
      if (text_.substr(offset).starts_with("--")) {
        offset = std::min<size_t>(text_.find('\n', offset), end);
      } else if (text_.substr(offset).starts_with("{-")) {
        offset = end_of_comment(offset);
      } else if (class_at(begin) == CharClass::Large) {
        offset = end_of_name(begin);
        const std::string name(slice(begin, offset));
        if (header_) {
          header_->options.emplace_back(here(), "-X" + name);
        } else {
          out_.extensions.enable(name, {&file_, begin});
        }
      } else {
        offset = std::max(offset + 1, end_of_name(offset));
      }
    }
  }

  const SourceFile& file_;
  Names& names_;
  std::string_view text_;
  Tokens out_;
  std::optional<Header> header_;  // If only that is wanted.
  std::optional<Token> coming_;   // What layout knows of the next token, once a pragma has come before it.
  uint32_t offset_ = 0;
  uint32_t column_ = 1;
  uint32_t last_token_end_ = 0;
  bool starts_line_ = true;
  bool in_pragma_ = false;
};

}  // namespace

Header read_header(const SourceFile& file) {
  Names names;
  return Lexer(file, names).run_through_header();
}

Tokens lex(const SourceFile& file, Names& names) { return Lexer(file, names).run(); }

}  // namespace lazuli::syntax
