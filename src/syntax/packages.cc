#include "syntax/packages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "syntax/characters.h"

namespace lazuli::syntax {
namespace {

// Those of Debian 12.
constexpr auto kPackages =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"base", "4.15.1.0"},
                                                                  {"abstract-par", "0.3.3"},
                                                                  {"array", "0.5.4.0"},
                                                                  {"binary", "0.8.8.0"},
                                                                  {"bytestring", "0.10.12.1"},
                                                                  {"containers", "0.6.4.1"},
                                                                  {"deepseq", "1.4.5.0"},
                                                                  {"exceptions", "0.10.4"},
                                                                  {"ghc-prim", "0.7.0"},
                                                                  {"hashable", "1.3.5.0"},
                                                                  {"monad-par", "0.3.5"},
                                                                  {"monad-par-extras", "0.3.3"},
                                                                  {"mtl", "2.2.2"},
                                                                  {"parallel", "3.2.2.0"},
                                                                  {"random", "1.2.1.1"},
                                                                  {"scientific", "0.3.7.0"},
                                                                  {"text", "1.2.5.0"},
                                                                  {"transformers", "0.5.6.2"},
                                                                  {"unordered-containers", "0.2.17.0"},
                                                                  {"vector", "0.12.3.1"}});

constexpr std::string_view kSkipped = "-- Skipped by push --skip-unsupported: ";

std::vector<std::string> between_dots(std::string_view text) {
  return absl::StrSplit(std::string(text), '.');
}

bool is_capitalised_name(std::string_view text) {
  if (classify(decode_utf8(text).code) != CharClass::Large) return false;
  while (continues_name(classify(decode_utf8(text).code))) text.remove_prefix(decode_utf8(text).size);
  return text.empty();
}

}  // namespace

Version parse_version(std::string_view text) {
  Version version;
  for (const std::string& part : between_dots(text)) {
    uint32_t number = 0;
    if (!std::ranges::all_of(part, absl::ascii_isdigit) || !absl::SimpleAtoi(part, &number)) return {};
    version.push_back(number);
  }
  return version;
}

std::vector<std::string> library_packages() {
  std::vector<std::string> names;
  names.reserve(kPackages.size());
  for (const auto& [name, version] : kPackages) names.emplace_back(name);
  return names;
}

std::string_view library_version(std::string_view package) {
  for (const auto& [name, version] : kPackages) {
    if (name == package) return version;
  }
  return {};
}

std::string skipped_text(std::string_view module, std::string_view reason) {
  return fmt::format("{}{}\nmodule {} () where\n", kSkipped, reason, module);
}

std::optional<std::string_view> reason_for_skipping(std::string_view text) {
  if (!text.starts_with(kSkipped)) return std::nullopt;
  return text.substr(kSkipped.size(), text.find('\n') - kSkipped.size());
}

bool is_package_name(std::string_view text) {
  return !text.empty() &&
         std::ranges::all_of(text, [](char c) { return absl::ascii_isalnum(c) || c == '-'; });
}

// A dot in a module's name stands for a folder, and no user's name has a plus.
std::string with_owner(std::string_view module, std::string_view owner) {
  std::string mark = fmt::format("@{}", owner);
  std::ranges::replace(mark, '.', '+');
  return std::string(module).insert(module.find(':'), mark);
}

bool is_hidden_name(std::string_view text) {
  const std::string_view start = text.substr(0, text.find(':'));
  const std::string_view package = start.substr(0, start.find('@'));
  const auto is_of_owner = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("@+_-").find(c) != std::string_view::npos;
  };
  return is_package_name(package) && std::ranges::all_of(start, is_of_owner) &&
         is_module_name(without_package(text));
}

bool is_module_name(std::string_view text) {
  return std::ranges::all_of(between_dots(text), is_capitalised_name);
}

}  // namespace lazuli::syntax
