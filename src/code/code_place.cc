#include "code/code_place.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "code/loader.h"

namespace lazuli::code {
namespace {

constexpr std::string_view kMarker = "code place ";
constexpr std::string_view kShapeMarker = "object shape ";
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

std::string_view symbol_at(uint64_t place, const Executable& executable) {
  const uint32_t offset = place & ((1U << kOffsetBits) - 1);
  const auto block = std::ranges::find(executable.blocks, place - offset, [](const NamedBlock& named) {
    return named.hash.prefix() << kOffsetBits;
  });
  return block == executable.blocks.end() ? "" : executable.function_at(block->hash, offset);
}

// An object does not say of which type it is, so constructors of one shape cannot be told apart.
std::string name_shape(uint64_t header, const Executable& executable) {
  constexpr size_t kMostNames = 3;
  std::vector<std::string> names;
  for (const Shape& shape : executable.shapes) {
    if (shape.header == header) names.push_back(fmt::format("`{}`", shape.constructor));
  }
  if (names.empty()) return "evaluated data";
  if (names.size() > kMostNames) {
    names.resize(kMostNames);
    names.back() = "others of that shape";
  }
  return fmt::format("values of {}", fmt::join(names, " or "));
}

template <typename Name>
std::string replace_markers(std::string_view message, std::string_view marker, const Name& name) {
  std::string named;
  for (size_t at = message.find(marker); at != std::string_view::npos; at = message.find(marker)) {
    named += message.substr(0, at);
    message.remove_prefix(at + marker.size());
    uint64_t number = 0;
    message.remove_prefix(std::from_chars(message.begin(), message.end(), number).ptr - message.begin());
    named += name(number);
  }
  return named.append(message);
}

}  // namespace

uint64_t place_in_code(uint32_t address) {
  const std::optional<CodeLocation> location = Loader::instance().locate(address);
  return location ? location->block.prefix() << kOffsetBits | location->offset : 0;
}

std::string function_at(uint64_t place, const Executable& executable) {
  return source_name(symbol_at(place, executable));
}

std::string local_function_at(uint64_t place, const Executable& executable) {
  // It has the global, then perhaps that name, and then the optimiser's own.
  const std::string_view symbol = symbol_at(place, executable);
  const size_t first = symbol.find(' ');
  const size_t last = symbol.rfind(' ');
  return first == last ? "" : std::string(symbol.substr(first + 1, last - first - 1));
}

std::string place_marker(uint32_t address) { return fmt::format("{}{}", kMarker, place_in_code(address)); }

std::string shape_marker(Header header) { return fmt::format("{}{}", kShapeMarker, header.bits); }

std::string name_places(std::string_view message, const Executable& executable) {
  const std::string named = replace_markers(message, kMarker, [&](uint64_t place) {
    const std::string name = function_at(place, executable);
    return name.empty() ? "the runtime" : fmt::format("`{}`", name);
  });
  return replace_markers(named, kShapeMarker,
                         [&](uint64_t header) { return name_shape(header, executable); });
}

}  // namespace lazuli::code
