#include "syntax/cabal_conditions.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"
#include "syntax/characters.h"
#include "syntax/packages.h"

namespace lazuli::syntax {
namespace {

constexpr size_t kMaxDepth = 100;

class Formula {
 public:
  explicit Formula(const CabalItem& item) : item_(item), rest_(item.text) {}

  bool condition(const std::function<bool(const std::string&)>& flag) && {
    const bool holds = any_of([&] { return test(flag); });
    if (!at_end()) refuse();
    return holds;
  }

  std::vector<NeededPackage> dependencies() && {
    std::vector<NeededPackage> all;
    for (accept(","); !at_end();) {
      NeededPackage& dependency = all.emplace_back(NeededPackage{word()});
      if (accept(":")) one_or_set([&] { return !word().empty(); });
      if (at_end() || accept(",")) continue;
      const std::string_view ours = library_version(dependency.package);
      const std::string_view start = rest_;
      if (!is_in_range(parse_version(ours))) dependency.bounds = Bounds::Unmet;
      dependency.range = start.substr(0, start.size() - rest_.size());
      std::ranges::replace(dependency.range, '\n', ' ');
      absl::RemoveExtraAsciiWhitespace(&dependency.range);
      if (ours.empty()) dependency.bounds = Bounds::Unknown;
      if (!at_end()) expect(",");
    }
    return all;
  }

  bool range(const Version& version) && {
    const bool holds = is_in_range(version);
    if (!at_end()) refuse();
    return holds;
  }

 private:
  using Atom = std::function<bool()>;

  [[noreturn]] void refuse() const {
    if (item_.is_field)
      fail(item_.position, "cannot read this field at `{}`", rest_.substr(0, rest_.find('\n')));
    fail(item_.position, "cannot read the condition `{}`", item_.text);
  }

  bool at_end() {
    rest_ = without_leading_space(rest_);
    return rest_.empty();
  }
  bool accept(std::string_view mark) {
    if (at_end() || !rest_.starts_with(mark)) return false;
    rest_.remove_prefix(mark.size());
    return true;
  }
  void expect(std::string_view mark) {
    if (!accept(mark)) refuse();
  }

  std::string word() {
    const auto belongs = [](char c) {
      return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.' || c == '*';
    };
    if (at_end() || !belongs(rest_[0])) refuse();
    std::string found(rest_.begin(), std::ranges::find_if_not(rest_, belongs));
    rest_.remove_prefix(found.size());
    return found;
  }

  bool any_of(const Atom& atom) {
    bool holds = all_of(atom);
    while (accept("||")) holds = all_of(atom) || holds;
    return holds;
  }
  bool all_of(const Atom& atom) {
    bool holds = operand(atom);
    while (accept("&&")) holds = operand(atom) && holds;
    return holds;
  }
  bool operand(const Atom& atom) {
    bool is_negated = false;
    while (accept("!")) is_negated = !is_negated;
    if (!accept("(")) return atom() != is_negated;
    if (++depth_ > kMaxDepth) refuse();
    const bool holds = any_of(atom);
    --depth_;
    expect(")");
    return holds != is_negated;
  }
  bool one_or_set(const Atom& member) {
    if (!accept("{")) return member();
    bool holds = member();
    while (accept(",")) holds = member() || holds;
    expect("}");
    return holds;
  }

  bool test(const std::function<bool(const std::string&)>& flag) {
    const std::string kind = absl::AsciiStrToLower(word());
    if (kind == "true" || kind == "false") return kind == "true";
    if (kind != "os" && kind != "arch" && kind != "impl" && kind != "flag") refuse();
    expect("(");
    const std::string name = absl::AsciiStrToLower(word());
    const bool fits =
        kind != "impl" || at_end() || rest_[0] == ')' || is_in_range(parse_version(kGhcVersion));
    expect(")");
    if (kind == "flag") return flag(name);
    if (kind == "impl") return fits && name == "ghc";
    return name == (kind == "os" ? "linux" : "x86_64");
  }

  bool is_in_range(const Version& ours) {
    return any_of([&] {
      if (accept("-any")) return true;
      if (accept("-none")) return false;
      for (const std::string_view relation : {"^>=", "==", ">=", "<=", ">", "<"}) {
        if (accept(relation)) return one_or_set([&] { return compare(ours, relation); });
      }
      refuse();
    });
  }

  bool compare(Version ours, std::string_view relation) {
    const std::string text = word();
    const bool is_prefix = relation == "==" && text.ends_with(".*");
    const Version named = parse_version(text.substr(0, is_prefix ? text.size() - 2 : text.size()));
    if (named.empty()) refuse();
    if (is_prefix) ours.resize(std::min(ours.size(), named.size()));
    if (relation == "^>=")
      return ours >= named && ours < Version{named[0], named.size() > 1 ? named[1] + 1 : 1};
    if (ours == named) return relation.ends_with('=');
    return relation.starts_with(ours < named ? '<' : '>');
  }

  const CabalItem& item_;
  std::string_view rest_;
  size_t depth_ = 0;
};

}  // namespace

bool condition_holds(const CabalItem& section, const std::function<bool(const std::string&)>& flag) {
  return Formula(section).condition(flag);
}

std::vector<NeededPackage> dependencies_of(const CabalItem& field) { return Formula(field).dependencies(); }

std::optional<bool> is_in_range(std::string_view version, const std::string& range) {
  try {
    const SourceFile nowhere = cabal_source("", "");
    const CabalItem item{.position = {&nowhere}, .text = range};
    return Formula(item).range(parse_version(version));
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace lazuli::syntax
