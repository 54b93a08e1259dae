#include "syntax/token_stream.h"

#include <algorithm>
#include <string>

namespace lazuli::syntax {

namespace {

using Kind = Token::Kind;

constexpr Token kNewLine{.kind = Kind::NewLine};
constexpr Token kDedent{.kind = Kind::Dedent};

}  // namespace

std::string describe(const Token& token) {
  switch (token.kind) {
    case Kind::End:
      return "the end of the file";
    case Kind::Char:
      return "a character";
    case Kind::String:
      return "a string";
    default:
      return fmt::format("`{}`", to_text(QualifiedName{token.qualifier, token.name}));
  }
}

TokenStream::TokenStream(const SourceFile& file, Names& names) : file_(file), tokens_(lex(file, names)) {}

const Token& TokenStream::peek() const {
  const Token& token = tokens_.tokens[next_];
  if (contexts_.empty()) return token;
  const Context& context = contexts_.back();
  if (context.is_empty) return kDedent;
  const std::optional<size_t> line = breaking_line();
  if (!line) return token;
  return tokens_.indents[*line] < context.column ? kDedent : kNewLine;
}

std::optional<size_t> TokenStream::breaking_line() const {
  const Context& context = contexts_.back();
  for (size_t line = lines_done_; line < tokens_.tokens[next_].lines_begun; ++line) {
    const uint32_t indent = tokens_.indents[line];
    if (indent < context.column || (indent == context.column && context.separates)) return line;
  }
  return std::nullopt;
}

const Token& TokenStream::peek_without_layout(size_t ahead) const {
  return tokens_.tokens[std::min(next_ + ahead, tokens_.tokens.size() - 1)];
}

std::string TokenStream::span_from(const Token& first) const {
  const Token& last = tokens_.tokens[next_ - 1];
  const size_t line = file_.line_of(first.offset);
  const size_t last_line = file_.line_of(last.end_offset);
  const uint32_t last_column = last.end_column - 1;
  if (line != last_line) return fmt::format("({},{})-({},{})", line, first.column, last_line, last_column);
  if (first.column == last_column) return fmt::format("{}:{}", line, first.column);
  return fmt::format("{}:{}-{}", line, first.column, last_column);
}

Name TokenStream::whole_name(Name module) const {
  const auto found = tokens_.hidden_modules.find(module.text());
  return found == tokens_.hidden_modules.end() ? module : found->second;
}

const Token& TokenStream::take() {
  const Token& token = peek();
  if (token.kind == Kind::NewLine) {
    lines_done_ = breaking_line().value_or(0) + 1;
  } else if (token.kind != Kind::Dedent && token.kind != Kind::End) {
    ++next_;
    lines_done_ = token.lines_begun;
  }
  return token;
}

bool TokenStream::accept(std::string_view reserved) {
  if (!peek().is(reserved)) return false;
  take();
  return true;
}

bool TokenStream::accept_word(std::string_view word) {
  if (!peek().is_word(word)) return false;
  take();
  return true;
}

bool TokenStream::accept_separator() {
  if (peek().kind != Kind::NewLine) return accept(";");
  take();
  return true;
}

void TokenStream::expect(std::string_view reserved) {
  if (!accept(reserved)) fail_expecting(fmt::format("`{}`", reserved));
}

void TokenStream::fail_expecting(std::string_view what) const {
  const Token& token = peek_without_layout(0);
  const bool is_cut_off = &peek() != &token && token.kind != Kind::End;
  fail(position(), "parse error: expected {}, but found {}{}", what, describe(token),
       is_cut_off ? ", whose indentation starts something new" : "");
}

void TokenStream::open_block(Block block) {
  const Token& first = peek_without_layout(0);
  if (first.is("{")) {
    contexts_.push_back({});
    take();
    return;
  }
  const uint32_t enclosing = contexts_.empty() ? 0 : contexts_.back().column;
  const uint32_t least = block == Block::Statements ? std::max(enclosing, 1U) : enclosing + 1;
  const bool is_empty = first.layout_column < least;
  contexts_.push_back({.column = std::max(first.layout_column, least),
                       .separates = block != Block::Guards,
                       .is_empty = is_empty});
  if (!is_empty && first.starts_line) ++lines_done_;
}

void TokenStream::close_block() {
  if (contexts_.back().column == 0) expect("}");
  contexts_.pop_back();
}

}  // namespace lazuli::syntax
