#include "base/switch.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <vector>

#include "base/error.h"

namespace lazuli {
namespace {

std::vector<Switch*>& switches() {
  static std::vector<Switch*> made;
  return made;
}

std::vector<std::string> settings() {
  const char* words = std::getenv("LAZULI_SWITCHES");
  return absl::StrSplit(words == nullptr ? "" : words, ',', absl::SkipEmpty());
}

}  // namespace

Switch::Switch(std::string_view name, bool is_on_by_default, bool is_hint) noexcept
    : name_(name), is_on_by_default_(is_on_by_default), is_hint_(is_hint) {
  switches().insert(std::ranges::upper_bound(switches(), name, {}, &Switch::name), this);
  for (const std::string& word : settings()) {
    if (word.substr(1) == name) setting_ = word[0] == '+' ? Setting::kOn : Setting::kOff;
  }
}

Switch::~Switch() { std::erase(switches(), this); }

std::span<Switch* const> Switch::all() { return switches(); }

void Switch::check_environment() {
  for (const std::string& word : settings()) {
    if ((word[0] != '+' && word[0] != '-') ||
        !std::ranges::binary_search(all(), std::string_view(word).substr(1), {}, &Switch::name))
      throw Error("LAZULI_SWITCHES has '{}', which is not + or - and the name of a switch", word);
  }
}

std::vector<Switch*> Hint::all() {
  std::vector<Switch*> hints = switches();
  std::erase_if(hints, [](const Switch* which) { return !which->is_hint_; });
  return hints;
}

}  // namespace lazuli
