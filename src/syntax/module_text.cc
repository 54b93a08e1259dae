#include "syntax/module_text.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "syntax/characters.h"
#include "syntax/ghc_options.h"
#include "syntax/lexer.h"
#include "syntax/packages.h"
#include "syntax/preprocess.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

// A first line which says that the rest is taken as it is.
constexpr std::string_view kPreprocessed =
    "-- lazuli: preprocessed. Remove this line to have CPP and GHC's options obeyed again.";
constexpr std::string_view kHidden = "LAZULI_HIDDEN";

std::string_view without_byte_order_mark(std::string_view text) {
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

std::string as_code(const std::string& file_name, const std::string& code) {
  return is_literate(file_name) ? "\\begin{code}\n" + code + "\\end{code}\n" : code;
}

// Every line keeps its number.
std::string with_pragma(const std::string& file_name, std::string_view pragma, std::string_view text) {
  return as_code(file_name,
                 fmt::format("{{-# {} #-}}\n{}", pragma, line_marker(is_literate(file_name) ? 0 : 1)))
      .append(with_line_feeds(without_byte_order_mark(text)));
}

bool has_options(const std::string& text) {
  for (size_t at = text.find("{-#"); at != std::string::npos; at = text.find("{-#", at + 1)) {
    const std::string_view rest = without_leading_space(std::string_view(text).substr(at + 3));
    if (absl::StartsWithIgnoreCase({rest.data(), rest.size()}, "OPTIONS")) return true;
  }
  return false;
}

// Those of the lookup, and then the file's own.
GhcOptions options_for(const Header& header, const Lookup& lookup) {
  GhcOptions options{lookup.extensions, lookup.macros, lookup.include_folders};
  for (const auto& [position, text] : header.options)
    options.add(split_words(text, WordRule::SpacesOutsideQuotes, position), position);
  return options;
}

Preprocessing settings_for(const fs::path& path, const GhcOptions& options, const Lookup& lookup) {
  Preprocessing settings{
      .macros = options.macros, .packages = lookup.packages, .allowed = {path.parent_path()}};
  std::ranges::copy(lookup.folders, std::back_inserter(settings.allowed));
  for (const std::string& folder : options.include_folders)
    settings.searched.push_back(lookup.package_folder / folder);
  if (lookup.package_folder.empty()) {
    std::ranges::copy(settings.allowed, std::back_inserter(settings.searched));
    for (const std::string& name : library_packages()) settings.packages[name] = library_version(name);
  } else {
    settings.allowed.push_back(lookup.package_folder);
  }
  return settings;
}

}  // namespace

std::string self_contained(const fs::path& path, std::string text, const Lookup& lookup) {
  const std::string name = path.string();
  const auto with_extensions = [&](const std::vector<std::string>& extensions) {
    return extensions.empty() ? text : with_pragma(name, "LANGUAGE " + absl::StrJoin(extensions, ", "), text);
  };
  if (without_byte_order_mark(text).starts_with(kPreprocessed)) {
    text.erase(0, text.find_first_of("\r\n"));
    text.erase(0, text.starts_with("\r\n") ? 2 : 1);
    return with_extensions(lookup.extensions);
  }
  const SourceFile file(name, text, SourceFile::Origin::User, SourceFile::Directives::Kept);
  const GhcOptions options = options_for(read_header(file), lookup);
  if (options.has_cpp()) {
    text = as_code(name, (is_literate(name) ? line_marker(1) : "") +
                             preprocess(file, settings_for(path, options, lookup)));
  }
  const SourceFile result(name, text, SourceFile::Origin::User);
  if (!options.has_cpp() && result.text() != file.text()) {
    const size_t offset = std::ranges::mismatch(file.text(), result.text()).in1 - file.text().begin();
    Extensions().require(Extension::CPP, {&file, static_cast<uint32_t>(offset)});
  }

  // As GHC does, this reads the pragmas again. The lexer obeys them, but refuses none.
  options_for(read_header(result), {});
  return with_extensions(lookup.extensions);
}

std::string file_contents(const std::string& text) {
  // Without one of these it is taken as it is anyway. It is not parsed, since an earlier release may have
  // made it.
  const bool needs_mark = text.find("CPP") != std::string::npos || has_options(text) ||
                          without_byte_order_mark(text).starts_with(kPreprocessed);
  return needs_mark ? fmt::format("{}\n{}", kPreprocessed, text) : text;
}

std::string with_hidden(const std::string& file_name, const std::vector<std::string>& modules,
                        std::string_view text) {
  return with_pragma(file_name, fmt::format("{} {}", kHidden, absl::StrJoin(modules, " ")), text);
}

std::string without_hidden(const std::string& file_name, const std::string& text) {
  const size_t begin = std::min(text.find(kHidden), text.size());
  const std::string start = with_pragma(file_name, text.substr(begin, text.find(" #-}", begin) - begin), "");
  return text.substr(text.starts_with(start) ? start.size() : 0);
}

}  // namespace lazuli::syntax
