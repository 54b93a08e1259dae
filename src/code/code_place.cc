#include "code/code_place.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "code/loader.h"

namespace lazuli::code {
namespace {

constexpr std::string_view kMarker = "code place ";
constexpr int kOffsetBits = 26;
static_assert(kMaxBlockBytes <= size_t{1} << kOffsetBits);

// Without the local function that may follow, and the optimiser's marks.
std::string source_name(std::string_view symbol) {
  constexpr std::string_view kEntry = "<entry>";
  symbol = symbol.substr(0, symbol.find(' '));
  for (const char mark : {'!', '\''}) {
    if (symbol.ends_with(mark)) symbol.remove_suffix(1);
  }
  if (!symbol.ends_with(kEntry)) return std::string(symbol);
  return std::string(symbol.substr(0, symbol.size() - kEntry.size())) + "main";
}

}  // namespace

uint64_t place_in_code(uint32_t address) {
  const std::optional<CodeLocation> location = Loader::instance().locate(address);
  return location ? location->block.prefix() << kOffsetBits | location->offset : 0;
}

std::string function_at(uint64_t place, const Executable& executable) {
  const uint32_t offset = place & ((1U << kOffsetBits) - 1);
  const auto block = std::ranges::find(executable.blocks, place - offset, [](const NamedBlock& named) {
    return named.hash.prefix() << kOffsetBits;
  });
  return block == executable.blocks.end() ? "" : source_name(executable.function_at(block->hash, offset));
}

std::string place_marker(uint32_t address) { return fmt::format("{}{}", kMarker, place_in_code(address)); }

std::string name_places(std::string_view message, const Executable& executable) {
  std::string named;
  for (size_t at = message.find(kMarker); at != std::string_view::npos; at = message.find(kMarker)) {
    named += message.substr(0, at);
    message.remove_prefix(at + kMarker.size());
    uint64_t place = 0;
    message.remove_prefix(std::from_chars(message.begin(), message.end(), place).ptr - message.begin());
    const std::string name = function_at(place, executable);
    named += name.empty() ? "the runtime" : fmt::format("`{}`", name);
  }
  return named.append(message);
}

}  // namespace lazuli::code
