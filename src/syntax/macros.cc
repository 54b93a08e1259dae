#include "syntax/macros.h"

#include <algorithm>
#include <array>

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "syntax/packages.h"

namespace lazuli::syntax {
namespace {

void add_version(std::vector<std::string>& macros, std::string_view kind, std::string name,
                 std::string_view text) {
  std::ranges::replace(name, '-', '_');
  Version version = parse_version(text);
  version.resize(3);
  // Without a version they are still defined, but as what cannot be compiled.
  const std::string value = text.empty() ? "the_unknown_version_of_" + name : fmt::format("\"{}\"", text);
  const std::string test =
      text.empty() ? fmt::format("\"the version of {} is not known\"", name)
                   : fmt::format("((a) < {0} || (a) == {0} && ((b) < {1} || (b) == {1} && (c) <= {2}))",
                                 version[0], version[1], version[2]);
  macros.push_back(fmt::format("-D{}_{}={}", kind, name, value));
  macros.push_back(fmt::format("-DMIN_{}_{}(a,b,c)={}", kind, name, test));
}

}  // namespace

std::vector<std::string> predefined_macros(const std::map<std::string, std::string>& packages) {
  std::vector<std::string> macros{"-D__LAZULI__",
                                  "-Dlinux_HOST_OS",
                                  "-Dlinux_BUILD_OS",
                                  "-Dx86_64_HOST_ARCH",
                                  "-Dx86_64_BUILD_ARCH",
                                  "-D__SSE__",
                                  "-D__SSE2__",
                                  "-D__IO_MANAGER_MIO__",
                                  "-D__GLASGOW_HASKELL_TH__",
                                  "-D__GLASGOW_HASKELL__=900",
                                  "-D__GLASGOW_HASKELL_PATCHLEVEL1__=2",
                                  fmt::format("-D__GLASGOW_HASKELL_FULL_VERSION__=\"{}\"", kGhcVersion)};
  macros.emplace_back(
      "-DMIN_VERSION_GLASGOW_HASKELL(a,b,c,d)="
      "((a) * 100 + (b) < 900 || (a) * 100 + (b) == 900 && ((c) < 2 || (c) == 2 && (d) <= 0))");
  for (const auto& [name, version] : packages) add_version(macros, "VERSION", name, version);
  return macros;
}

std::vector<std::string> cabal_macros(std::string_view package, std::string_view version) {
  std::vector<std::string> macros{fmt::format("-DCURRENT_PACKAGE_VERSION=\"{}\"", version)};
  for (const char* name : {"CURRENT_PACKAGE_KEY", "CURRENT_COMPONENT_ID"})
    macros.push_back(fmt::format("-D{}=\"{}-{}-inplace\"", name, package, version));
  add_version(macros, "TOOL_VERSION", "ghc", kGhcVersion);
  return macros;
}

std::string machine_header() {
  constexpr auto kBySize = std::to_array<std::pair<int, const char*>>(
      {{1, "INT8 WORD8 INT8_T UINT8_T CHAR UNSIGNED_CHAR"},
       {2, "INT16 WORD16 INT16_T UINT16_T SHORT UNSIGNED_SHORT"},
       {4, "INT32 WORD32 INT32_T UINT32_T INT UNSIGNED_INT FLOAT HSFLOAT HSCHAR"},
       {8, "INT64 WORD64 INT64_T UINT64_T LONG UNSIGNED_LONG LONG_LONG UNSIGNED_LONG_LONG DOUBLE VOID_P"},
       {8, "HSDOUBLE HSINT HSWORD HSPTR HSFUNPTR HSSTABLEPTR"}});
  std::string text =
      "#define WORD_SIZE_IN_BITS 64\n#define WORD_SIZE_IN_BITS_FLOAT 64.0\n"
      "#define TAG_BITS 3\n#define TAG_MASK 7\n#define HAVE_LONG_LONG 1\n";
  for (const auto& [bytes, types] : kBySize) {
    for (const std::string& type : std::vector<std::string>(absl::StrSplit(types, ' ')))
      text += fmt::format("#define SIZEOF_{0} {1}\n#define ALIGNMENT_{0} {1}\n", type, bytes);
  }
  return text;
}

}  // namespace lazuli::syntax
