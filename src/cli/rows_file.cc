#include "cli/rows_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <array>
#include <fstream>
#include <optional>

#include "base/descriptor.h"
#include "cli/exit.h"
#include "store/limits.h"

namespace lazuli::cli {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kBlanks = " \t\f\v";
// Room for the framing of a row and its words is left.
constexpr size_t kMaxLineBytes = store::kChunkBytes / 2;

// Takes the text up to the closing quote off the line, and that too.
void take_quoted(std::string_view& line, char quote, std::string& word) {
  for (; !line.starts_with(quote); line.remove_prefix(1)) {
    if (line.empty()) throw Error("a {} is not closed", quote);
    if (quote == '"' && line.size() > 1 && line[0] == '\\' &&
        std::string_view("\"\\$`").find(line[1]) != std::string_view::npos)
      line.remove_prefix(1);
    word += line[0];
  }
  line.remove_prefix(1);
}

store::Row split(std::string_view line) {
  if (line.size() > kMaxLineBytes)
    throw Error("it has {} bytes, and the limit is {}", line.size(), kMaxLineBytes);
  if (line.find('\0') != std::string_view::npos)
    throw Error("it has a zero byte. If the file is in UTF-16, save it as UTF-8");
  store::Row row;
  std::string* word = nullptr;
  while (!line.empty()) {
    const char next = line[0];
    line.remove_prefix(1);
    if (kBlanks.find(next) != std::string_view::npos) {
      word = nullptr;
      continue;
    }
    if (word == nullptr) word = row.add_words();
    if (next == '\'' || next == '"') {
      take_quoted(line, next, *word);
    } else if (next != '\\') {
      *word += next;
    } else if (line.empty()) {
      throw Error("it ends in a backslash, but a row has only one line");
    } else {
      *word += line[0];
      line.remove_prefix(1);
    }
  }
  return row;
}

}  // namespace

std::vector<store::Row> parse_rows(std::string_view text, const std::string& name) {
  std::vector<store::Row> rows;
  for (size_t number = 1; !text.empty(); ++number) {
    // Files that have been joined have one each.
    if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(1, text.size()));
    try {
      store::Row row = split(line);
      if (row.words().empty()) continue;
      if (rows.size() == store::kMaxRows) throw Error("a sweep may have {} rows at most", store::kMaxRows);
      rows.push_back(std::move(row));
    } catch (const Error& error) {
      throw ExitError(kWrongUsage, fmt::format("{}, line {}: {}", name, number, error.what()));
    }
  }
  if (rows.empty()) throw ExitError(kWrongUsage, fmt::format("{} has no rows", name));
  return rows;
}

std::vector<store::Row> read_rows(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (std::array<char, 1 << 16> buffer; file.read(buffer.data(), buffer.size()) || file.gcount() > 0;) {
    text.append(buffer.data(), file.gcount());
    if (text.size() > store::kMaxRowsBytes)
      throw ExitError(kWrongUsage,
                      fmt::format("{} is over the limit of {} MiB", path, store::kMaxRowsBytes >> 20));
  }
  if (!file.eof()) throw ExitError(kWrongUsage, fmt::format("cannot read {}: {}", path, system_reason()));
  return parse_rows(text, path);
}

std::string line_of(const google::protobuf::RepeatedPtrField<std::string>& words) {
  const auto is_plain = [](char c) { return absl::ascii_isgraph(c) && c != '\'' && c != '"' && c != '\\'; };
  std::string line;
  for (const std::string& word : words) {
    if (!line.empty()) line += ' ';
    line += !word.empty() && std::ranges::all_of(word, is_plain)
                ? word
                : "'" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
  }
  return line + '\n';
}

}  // namespace lazuli::cli
