// From what a file holds to a text that stands by itself, and back. Thread-safe. All throw Error.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "syntax/imports.h"

namespace lazuli::syntax {

// It names the further extensions, and has been through the C preprocessor if it needs that.
std::string self_contained(const std::filesystem::path& path, std::string text, const Lookup& lookup);

// What a file must hold for self_contained to give this text again.
std::string file_contents(const std::string& text);

// These add and remove the pragma of Note [Hidden modules].
std::string with_hidden(const std::string& file_name, const std::vector<std::string>& modules,
                        std::string_view text);
std::string without_hidden(const std::string& file_name, const std::string& text);

}  // namespace lazuli::syntax
