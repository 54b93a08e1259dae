#include "syntax/cabal.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <regex>
#include <span>

#include "base/file.h"
#include "syntax/source.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxBytes = 1 << 20;
constexpr size_t kMaxConditionBytes = 1000;
constexpr size_t kMaxSections = 1000;  // That are read, which ends a cycle of imports.

using Words = std::vector<std::string>;

Words words_of(const std::string& text) {
  return absl::StrSplit(text, absl::ByAnyChar(" \t,\""), absl::SkipEmpty());
}

struct Line {
  size_t indent = 0;
  std::string text;
};

// A field or a section.
struct Item {
  std::string name;  // In lower case.
  std::string rest;  // Of its first line.
  std::span<const Line> inside;

  [[nodiscard]] Words values() const {
    std::string all = rest;
    for (const Line& line : inside) all += " " + line.text;
    return words_of(all);
  }
};

std::vector<Item> items_of(std::span<const Line> lines) {
  std::vector<Item> items;
  for (auto line = lines.begin(); line != lines.end();) {
    const auto end =
        std::find_if(line + 1, lines.end(), [&](const Line& next) { return next.indent <= line->indent; });
    const std::string& text = line->text;
    const size_t gap = text.find_first_of(" \t:!(");
    items.push_back({absl::AsciiStrToLower(text.substr(0, gap)),
                     text.substr(std::min(text.find_first_not_of(" \t:", gap), text.size())),
                     {line + 1, end}});
    line = end;
  }
  return items;
}

class Reader {
 public:
  explicit Reader(const fs::path& file) : file_(file.string()) {
    std::string text = read_file(file, kMaxBytes);
    if (text.size() > kMaxBytes) refuse("a file of over 1 MiB");
    if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
    for (const absl::string_view line :
         absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipWhitespace())) {
      const std::string stripped(absl::StripAsciiWhitespace(line.substr(0, line.find(" -- "))));
      if (stripped == "{" || absl::AsciiStrToLower(stripped).starts_with("library {"))
        refuse("braces: use indentation");
      if (!stripped.empty() && !stripped.starts_with("--")) lines_.push_back({line.find(stripped), stripped});
    }
  }

  std::map<std::string, Words> library() && {
    take(section("library", ""));
    return std::move(fields_);
  }

 private:
  [[noreturn]] void refuse(std::string_view what) const { throw Error("{}: cannot read {}", file_, what); }

  std::span<const Line> section(std::string_view kind, const std::string& name) const {
    for (const Item& item : items_of(lines_)) {
      if (item.name == kind && absl::AsciiStrToLower(item.rest) == absl::AsciiStrToLower(name))
        return item.inside;
    }
    throw Error("{}: there is no section `{}{}{}`", file_, kind, name.empty() ? "" : " ", name);
  }

  void take(std::span<const Line> lines) {
    if (++sections_ > kMaxSections) refuse("so many sections");
    bool was_taken = true;
    for (const Item& item : items_of(lines)) {
      if (item.name == "if") was_taken = false;
      if (item.name == "if" || item.name == "elif" || item.name == "else") {
        if (was_taken || (item.name != "else" && !holds(absl::AsciiStrToLower(item.rest)))) continue;
        was_taken = true;
        take(item.inside);
      } else if (item.name == "import") {
        for (const std::string& name : item.values()) take(section("common", name));
      } else {
        std::ranges::copy(item.values(), std::back_inserter(fields_[item.name]));
      }
    }
  }

  [[nodiscard]] bool holds(std::string condition) const {
    if (condition.size() > kMaxConditionBytes) refuse("so long a condition");
    std::erase_if(condition, absl::ascii_isspace);
    for (const std::string_view op : {"||", "&&"}) {
      int depth = 0;
      for (size_t at = 0; at < condition.size(); ++at) {
        depth += static_cast<int>(condition[at] == '(') - static_cast<int>(condition[at] == ')');
        if (depth > 0 || condition.compare(at, op.size(), op) != 0) continue;
        const bool left = holds(condition.substr(0, at));
        return left == (op == "||") ? left : holds(condition.substr(at + op.size()));
      }
    }
    return condition.starts_with('!') ? !holds(condition.substr(1)) : passes(condition);
  }

  [[nodiscard]] bool passes(const std::string& test) const {
    std::smatch parts;
    const auto is = [&](const char* pattern) { return std::regex_match(test, parts, std::regex(pattern)); };
    if (is(R"(true|impl\(ghc\)|os\(linux\)|arch\(x86_64\))")) return true;
    if (is(R"((?:\(|impl\(ghc\b)(.*)\))")) return holds(parts[1]);
    if (is(R"(false|(impl|os|arch)\(.*\))")) return false;
    if (is(R"(flag\((.*)\))")) {
      return std::ranges::none_of(items_of(section("flag", parts[1])), [](const Item& item) {
        return item.name == "default" && std::ranges::any_of(item.values(), [](const std::string& value) {
                 return absl::AsciiStrToLower(value) == "false";
               });
      });
    }
    if (!is(R"(([<>=]=?)(\d{1,9}(?:\.\d{1,9})*)(\.\*)?)")) refuse(fmt::format("the condition `{}`", test));
    std::vector<int> ours = {9, 0, 2};
    std::vector<int> named;
    for (const std::string& number : Words(absl::StrSplit(parts.str(2), '.')))
      named.push_back(std::stoi(number));
    if (parts[3].matched) ours.resize(named.size());
    return parts.str(1).find(ours == named ? '=' : ours < named ? '<' : '>') != std::string::npos;
  }

  std::string file_;
  std::vector<Line> lines_;
  std::map<std::string, Words> fields_;
  size_t sections_ = 0;
};

}  // namespace

CabalLibrary read_cabal_file(const fs::path& file) {
  std::map<std::string, Words> fields = Reader(file).library();
  const auto both = [&](const char* first, const char* second) {
    Words all = fields[first];
    std::ranges::copy(fields[second], std::back_inserter(all));
    return all;
  };
  if (!fields["cpp-options"].empty())
    throw Error("{}: `cpp-options` is not supported: put `#define` in the modules", file.string());
  if (fields["hs-source-dirs"].empty()) fields["hs-source-dirs"] = {"."};
  CabalLibrary library{both("exposed-modules", "other-modules"),
                       {.extensions = both("default-extensions", "extensions")}};
  for (const std::string& option : fields["ghc-options"]) {
    if (option.starts_with("-X")) library.lookup.extensions.push_back(option.substr(2));
  }
  // Cabal writes these itself.
  std::erase_if(library.modules, [](const std::string& name) { return name.starts_with("Paths_"); });
  for (const std::string& name : both("hs-source-dirs", "include-dirs")) {
    const fs::path& folder =
        library.lookup.folders.emplace_back((file.parent_path() / name).lexically_normal());
    if (*fs::relative(folder, file.parent_path()).begin() == "..")
      throw Error("{}: the folder {} is outside the package", file.string(), name);
  }
  return library;
}

}  // namespace lazuli::syntax
