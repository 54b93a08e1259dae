#include "syntax/ghc_options.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "syntax/characters.h"
#include "syntax/literals.h"
#include "syntax/packages.h"

namespace lazuli::syntax {
namespace {

// Older ways to turn extensions on. What else -fglasgow-exts allows is always on, or refused where it is
// used.
constexpr auto kOldSpellings = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"-cpp", "CPP"},
    {"-fallow-incoherent-instances", "IncoherentInstances"},
    {"-farrows", "Arrows"},
    {"-fbang-patterns", "BangPatterns"},
    {"-fextended-default-rules", "ExtendedDefaultRules"},
    {"-fglasgow-exts",
     "ExistentialQuantification GeneralizedNewtypeDeriving MagicHash ParallelListComp PostfixOperators "
     "RankNTypes ScopedTypeVariables TypeOperators UnboxedTuples UnicodeSyntax"},
    {"-fimplicit-params", "ImplicitParams"},
    {"-fimplicit-prelude", "ImplicitPrelude"},
    {"-fmonomorphism-restriction", "MonomorphismRestriction"},
    {"-fno-bang-patterns", "NoBangPatterns"},
    {"-fno-implicit-prelude", "NoImplicitPrelude"},
    {"-fno-monomorphism-restriction", "NoMonomorphismRestriction"},
    {"-fno-scoped-type-variables", "NoScopedTypeVariables"},
    {"-fscoped-type-variables", "ScopedTypeVariables"},
    {"-fth", "TemplateHaskell"},
});

// The beginnings of options for warnings, optimisation, dumps, profiling, C and linking.
constexpr auto kHarmless = std::to_array<std::string_view>(
    {"-W",       "-w",    "-O",      "-f",        "-d",        "-g",          "-H",          "-j",
     "-v",       "-l",    "-L",      "-msse",     "-mavx",     "-mbmi",       "-auto",       "-no-auto",
     "-caf-all", "-prof", "-ticky",  "-eventlog", "-threaded", "-rtsopts",    "-no-rtsopts", "-static",
     "-split-",  "-pie",  "-no-pie", "-haddock",  "-keep-",    "-Rghc-timing"});
// Likewise, but their values may be words of their own.
constexpr auto kHarmlessWithValue = std::to_array<std::string_view>(
    {"-opta",      "-optc",    "-optcxx", "-optl",  "-optlc",  "-optlm", "-optlo",
     "-pgma",      "-pgmc",    "-pgml",   "-pgmlc", "-pgmlm",  "-pgmlo", "-with-rtsopts",
     "-framework", "-dumpdir", "-hidir",  "-odir",  "-tmpdir", "-trust"});
constexpr auto kHarmful =
    std::to_array<std::string_view>({"-fplugin", "-fno-glasgow-exts", "-fignore-asserts"});

bool is_harmless(std::string_view option) {
  const auto begins_it = [&](std::string_view start) { return option.starts_with(start); };
  return (std::ranges::any_of(kHarmless, begins_it) || std::ranges::any_of(kHarmlessWithValue, begins_it)) &&
         std::ranges::none_of(kHarmful, begins_it);
}

Literal string_at(const SourceFile& words, size_t offset, Position position) {
  try {
    return read_string({&words, static_cast<uint32_t>(offset)});
  } catch (const Error&) {
    fail(position, "what is in quotes here is not a Haskell string");
  }
}

}  // namespace

std::vector<std::string> split_words(std::string_view text, WordRule rule, Position position) {
  const SourceFile file("", text, SourceFile::Origin::User);
  text = file.text();
  std::vector<std::string> words;
  bool is_in_word = false;
  for (size_t at = 0, end = 0; at < text.size(); at = end) {
    const Decoded next = decode_utf8(text.substr(at));
    end = at + std::max<size_t>(next.size, 1);
    if (classify(next.code) == CharClass::Space || (next.code == ',' && rule == WordRule::SpacesAndCommas)) {
      is_in_word = false;
    } else if (next.code == '"' && !is_in_word) {
      const Literal literal = string_at(file, at, position);
      words.push_back(literal.text);
      end = literal.end;
    } else {
      if (next.code == '"' && rule == WordRule::SpacesOutsideQuotes) end = string_at(file, at, position).end;
      if (!std::exchange(is_in_word, true)) words.emplace_back();
      words.back() += text.substr(at, end - at);
    }
  }
  return words;
}

void GhcOptions::add(const std::vector<std::string>& options, Position position) {
  for (size_t i = 0; i < options.size(); ++i) {
    const std::string& option = options[i];
    const auto* old = std::ranges::find(kOldSpellings, option, [](const auto& entry) { return entry.first; });
    if (old != kOldSpellings.end()) {
      std::ranges::move(split_words(old->second, WordRule::Spaces, position), std::back_inserter(extensions));
    } else if (option.starts_with("-X") && is_module_name(option.substr(2))) {
      extensions.push_back(option.substr(2));
    } else if (option.starts_with("-D") || option.starts_with("-U") || option.starts_with("-I")) {
      add_for_preprocessor(option, position);
    } else if (option.starts_with("-optP")) {
      add_for_preprocessor(option == "-optP" && i + 1 < options.size()
                               ? options[++i]
                               : option.substr(option.starts_with("-optP=") ? 6 : 5),
                           position);
    } else if (std::ranges::count(kHarmlessWithValue, option) > 0) {
      ++i;
    } else if (option == "+RTS") {
      while (i < options.size() && options[i] != "-RTS") ++i;
    } else if (is_checked && !is_harmless(option)) {
      unsupported(position, fmt::format("GHC's option `{}`", option));
    }
  }
}

void GhcOptions::add_for_preprocessor(const std::string& option, Position position) {
  if (option.size() > 2 && (option.starts_with("-D") || option.starts_with("-U"))) {
    macros.push_back(option);
  } else if (option.size() > 2 && option.starts_with("-I") && option != "-I-") {
    include_folders.push_back(option.substr(2));
  } else if (is_checked && option != "-traditional" && option != "-w" && option != "-Wall" &&
             option != "-Wundef" && !option.starts_with("-Wno-")) {
    unsupported(position, fmt::format("the preprocessor's option `{}`", option));
  }
}

bool GhcOptions::has_cpp() const {
  bool is_on = false;
  for (const std::string& name : extensions) is_on = name == "CPP" || (is_on && name != "NoCPP");
  return is_on;
}

}  // namespace lazuli::syntax
