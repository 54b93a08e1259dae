#include "syntax/cabal_sections.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>

#include "base/error.h"
#include "syntax/cabal_conditions.h"
#include "syntax/ghc_options.h"
#include "syntax/packages.h"

namespace lazuli::syntax {
namespace {

constexpr size_t kMaxDepth = 200;
constexpr size_t kMaxFormatBytes = 1000;
constexpr size_t kMaxVisitedBytes = size_t{32} << 20;  // Over all imports, and all values of the flags.

constexpr auto kOtherSections = std::to_array<std::string_view>(
    {"executable", "test-suite", "benchmark", "foreign-library", "source-repository", "custom-setup"});
constexpr auto kLibraryFields = std::to_array<std::string_view>(
    {"exposed-modules", "other-modules", "hs-source-dirs", "default-extensions", "extensions", "ghc-options",
     "cpp-options", "include-dirs"});

std::string name_of(const CabalItem& section) {
  const std::vector<std::string> words = split_words(section.text, WordRule::Spaces, section.position);
  if (words.size() != 1) fail(section.position, "this section needs one name");
  return words[0];
}

void refuse_exposed_modules(const CabalItem& item) {
  if (item.name == "exposed-modules") fail(item.position, "Cabal reads this field only in `library`");
  std::ranges::for_each(item.inside, refuse_exposed_modules);
}

// Cabal leaves these out of its plan if it must, or is told to.
bool is_optional(const CabalItem& item) { return item.name == "test-suite" || item.name == "benchmark"; }

bool is_other_component(const CabalItem& item) {
  return !item.is_field && (is_optional(item) || item.name == "executable" ||
                            item.name == "foreign-library" || (item.name == "library" && !item.text.empty()));
}

// It is 0, or a version that the range names: one that is in it, or just below it.
Version lower_bound_of(const std::string& range) {
  const auto holds = [&](const std::string& version) { return is_in_range(version, range).value_or(false); };
  if (holds("0")) return {};
  std::set<Version> bounds;
  for (const auto word : absl::StrSplit(range, absl::ByAnyChar("<=>^&|(){},* \t\n"), absl::SkipEmpty())) {
    std::string version(word);
    if (version.ends_with('.')) version.pop_back();
    if (holds(version) || holds(version + ".0")) bounds.insert(parse_version(version));
  }
  return bounds.empty() ? Version{} : *bounds.begin();
}

Version format_of(const CabalItem& field) {
  const std::string text(absl::StripAsciiWhitespace(field.text));
  if (text.size() > kMaxFormatBytes) fail(field.position, "this field is too long");
  Version format = text.find_first_of("0123456789") == 0
                       ? parse_version(text.substr(0, text.find_first_not_of("0123456789.")))
                       : lower_bound_of(text);
  if (format >= Version{1, 9}) format = std::max(format, Version{1, 10});  // Cabal rounds it up.
  return format;
}

class Selector {
 public:
  CabalSections select(const std::vector<CabalItem>& items, const SourceFile& file) && {
    auto item = items.begin();
    for (; item != items.end() && item->is_field; ++item) out_.package.push_back(&*item);
    for (const CabalItem* field : named(out_.package, "cabal-version")) format_ = format_of(*field);
    for (; item != items.end(); ++item) add_top_level(*item);
    if (library_ == nullptr) throw Error("{}: there is no section `library`", file.name());
    std::vector<Plan> plans = best_plans(true);
    if (plans.empty()) plans = best_plans(false);
    gather(*library_, false);
    out_.library = plans.empty() ? fields_ : plans[0].library;
    for (const Plan& plan : plans) require_same_library(plans[0], plan);
    for (const CabalItem* field : named(out_.library, "default-extensions")) {
      if (!field->text.empty()) require_format(*field, {1, 10});
    }
    out_.has_turned_flags = out_.library != fields_;
    return std::move(out_);
  }

 private:
  struct Flag {
    const CabalItem* section = nullptr;
    bool by_default = true;
    bool is_manual = false;
    bool is_turned = false;
  };

  // For one value of each flag.
  struct Plan {
    // What Cabal would do without if it could: turned flags, components left out, and bounds that may be
    // unmet.
    std::set<const CabalItem*> costs;
    CabalFields library;
  };

  void add_top_level(const CabalItem& item) {
    if (is_other_component(item)) other_components_.push_back(&item);
    if (item.is_field) {
      if (std::ranges::count(kLibraryFields, item.name) > 0)
        fail(item.position, "this field is in no section: indent it");
    } else if (item.name == "library" && !item.text.empty()) {
      out_.inner_libraries.push_back(name_of(item));
    } else if (item.name == "library") {
      if (std::exchange(library_, &item) != nullptr) fail(item.position, "this is a second `library`");
    } else if (item.name == "common") {
      refuse_exposed_modules(item);
      if (!common_.emplace(name_of(item), &item).second) fail(item.position, "this name is taken");
    } else if (item.name == "flag") {
      Flag flag{.section = &item};
      for (const CabalItem& field : item.inside) {
        if (field.is_field && field.name == "default") flag.by_default = truth_of(field);
        if (field.is_field && field.name == "manual") flag.is_manual = truth_of(field);
      }
      if (!flags_.emplace(absl::AsciiStrToLower(name_of(item)), flag).second)
        fail(item.position, "this name is taken");
    } else if (item.name == "custom-setup" && named(out_.package, "build-type").empty()) {
      unsupported(item.position, "a package that its own Setup.hs builds");
    } else if (std::ranges::count(kOtherSections, item.name) == 0 && !item.name.starts_with("x-")) {
      fail(item.position, "Cabal has no such section here: check the line's indentation");
    }
  }

  bool next_flags() {
    return std::any_of(free_flags_.rbegin(), free_flags_.rend(),
                       [](const auto& entry) { return entry.second->is_turned = !entry.second->is_turned; });
  }

  // Which of them cabal-install finds depends on the order of its search, on its options and on what it can
  // fetch. Afterwards all flags are at their defaults.
  std::vector<Plan> best_plans(bool counts_fixed_bounds) {
    std::vector<Plan> best;
    do {
      const std::optional<Plan> plan = present_plan(counts_fixed_bounds);
      if (!plan) continue;
      const std::set<const CabalItem*>& costs = plan->costs;
      if (costs.empty()) return {*plan};
      if (std::ranges::any_of(best,
                              [&](const Plan& other) { return std::ranges::includes(costs, other.costs); }))
        continue;
      std::erase_if(best, [&](const Plan& other) { return std::ranges::includes(other.costs, costs); });
      best.push_back(*plan);
    } while (next_flags());
    return best;
  }

  // A flag can lift even the fixed bounds of another component, by keeping it from being built.
  std::optional<Plan> present_plan(bool counts_fixed_bounds) {
    if (!gather(*library_, false)) return std::nullopt;
    Plan plan{unknown_bounds_, fields_};
    for (const CabalItem* component : other_components_) {
      const bool is_met = gather(*component, counts_fixed_bounds);
      if (std::ranges::any_of(named(fields_, "buildable"),
                              [](const CabalItem* field) { return !truth_of(*field); }))
        continue;
      if (!is_met && !is_optional(*component)) return std::nullopt;
      if (!is_met) plan.costs.insert(component);
      plan.costs.merge(unknown_bounds_);
    }
    for (const auto& [place, flag] : free_flags_) {
      if (flag->is_turned) plan.costs.insert(flag->section);
    }
    return plan;
  }

  void require_same_library(const Plan& one, const Plan& other) const {
    if (one.library == other.library) return;
    for (const auto& [place, flag] : free_flags_) {
      if (one.costs.contains(flag->section) == other.costs.contains(flag->section)) continue;
      fail(flag->section->position,
           "bounds on versions could make Cabal give this flag either value, and build another library: "
           "choose its `default`, and add `manual: True`");
    }
  }

  // Returns false if a bound is unmet. Fixed ones are those under no flag.
  bool gather(const CabalItem& component, bool counts_fixed_bounds) {
    fields_.clear();
    unknown_bounds_.clear();
    visited_bytes_ += sizeof component;
    is_met_ = true;
    add_fields(component, counts_fixed_bounds, 0);
    add_branches(component, counts_fixed_bounds, 0);
    return is_met_;
  }

  void require_format(const CabalItem& item, const Version& least) const {
    if (format_ < least)
      fail(item.position, "this needs `cabal-version: {}.{}` or later", least[0], least[1]);
  }

  std::vector<const CabalItem*> imports_of(const CabalItem& section, size_t depth) {
    std::vector<const CabalItem*> imports;
    bool is_at_top = true;
    for (const CabalItem& item : section.inside) {
      visited_bytes_ += sizeof item + item.text.size();
      if (visited_bytes_ > kMaxVisitedBytes || depth > kMaxDepth)
        fail(item.position, "the file has too many imports or flags");
      if (!item.is_field || item.name != "import") {
        is_at_top = false;
        continue;
      }
      if (!is_at_top) fail(item.position, "an `import` must come first in its section");
      const bool is_branch = section.name == "if" || section.name == "elif" || section.name == "else";
      require_format(item, is_branch ? Version{3, 0} : Version{2, 2});
      for (const std::string& name : split_words(item.text, WordRule::SpacesAndCommas, item.position)) {
        const auto found = common_.find(name);
        if (found == common_.end() || found->second->position.offset >= section.position.offset)
          fail(item.position, "there is no section `common {}` before this one", name);
        imports.push_back(found->second);
      }
    }
    return imports;
  }

  // A section's own fields come before all that are under its conditions, wherever they stand. What it
  // imports comes first among both.
  void add_fields(const CabalItem& section, bool counts_bounds, size_t depth) {
    for (const CabalItem* common : imports_of(section, depth)) add_fields(*common, counts_bounds, depth + 1);
    for (const CabalItem& item : section.inside) {
      if (!item.is_field) continue;
      fields_.push_back(&item);
      if (!counts_bounds || item.name != "build-depends") continue;
      for (const NeededPackage& needed : dependencies_of(item)) {
        if (needed.bounds == Bounds::Unmet) is_met_ = false;
        if (needed.bounds == Bounds::Unknown) unknown_bounds_.insert(&item);
      }
    }
  }

  void add_branches(const CabalItem& section, bool counts_bounds, size_t depth) {
    for (const CabalItem* common : imports_of(section, depth))
      add_branches(*common, counts_bounds, depth + 1);
    bool follows_if = false;
    bool was_taken = false;
    bool counts_inside = false;
    for (const CabalItem& item : section.inside) {
      const bool may_continue = std::exchange(follows_if, !item.is_field && item.name != "else");
      if (item.is_field) continue;
      if (item.name == "if") {
        was_taken = false;
        counts_inside = counts_bounds;
      } else if (!may_continue || (item.name != "elif" && (item.name != "else" || !item.text.empty()))) {
        fail(item.position,
             "this is neither a field nor part of an `if`: check its colon and its indentation");
      }
      if (item.name == "elif") require_format(item, {2, 2});
      const auto flag = [&](const std::string& name) {
        counts_inside = true;
        return value_of(name, item.position);
      };
      if (was_taken || (item.name != "else" && !condition_holds(item, flag))) continue;
      was_taken = true;
      add_fields(item, counts_inside, depth + 1);
      add_branches(item, counts_inside, depth + 1);
    }
  }

  bool value_of(const std::string& name, Position position) {
    const auto found = flags_.find(name);
    if (found == flags_.end()) fail(position, "there is no section `flag {}`", name);
    Flag& flag = found->second;
    if (!flag.is_manual) free_flags_[flag.section->position.offset] = &flag;
    return flag.by_default != flag.is_turned;
  }

  CabalSections out_;
  Version format_;
  const CabalItem* library_ = nullptr;
  std::vector<const CabalItem*> other_components_;
  CabalFields fields_;  // Of the component that was gathered last.
  std::map<std::string, const CabalItem*> common_;
  std::map<std::string, Flag> flags_;
  std::map<size_t, Flag*>
      free_flags_;  // By place: those that are not manual, and that a condition has named.
  bool is_met_ = true;
  std::set<const CabalItem*> unknown_bounds_;  // Among `fields_`.
  size_t visited_bytes_ = 0;
};

}  // namespace

CabalSections select_fields(const std::vector<CabalItem>& items, const SourceFile& file) {
  return Selector().select(items, file);
}

CabalFields named(const CabalFields& fields, std::string_view name) {
  CabalFields found;
  std::ranges::copy_if(fields, std::back_inserter(found),
                       [&](const CabalItem* field) { return field->name == name; });
  return found;
}

bool truth_of(const CabalItem& field) {
  if (absl::EqualsIgnoreCase(field.text, "true")) return true;
  if (!absl::EqualsIgnoreCase(field.text, "false")) fail(field.position, "this field takes True or False");
  return false;
}

}  // namespace lazuli::syntax
