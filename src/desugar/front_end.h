// The compiler's front end: from source text to Core.
//
// Calls share no state, so any number may run at once. The result depends only on the request.
// A program that is refused throws Error, whose text is "file:line:column: error: cause", the line and a
// caret.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "core/core.h"

namespace lazuli::desugar {

struct Source {
  std::string file_name;  // For messages. A name that ends in ".lhs" marks a literate file.
  std::string text;
};

struct Request {
  Source main;
  // Finds a user's module by name. It is asked once for each imported name, before the library is.
  std::function<std::optional<Source>(const std::string& module)> find_module;
  // The library: each module's name ("Data.List") and text.
  std::map<std::string, std::string_view, std::less<>> library;
  int64_t seed = 0;  // Of the global generator.
};

// Checks the program, and translates what `main` can reach.
std::unique_ptr<core::Program> translate(const Request& request);

// Checks a module and those that it imports. It need not define `main`.
void check(const Request& request);

// Checks every definition of the library, which the other two do only for those that a program uses.
void check_library(const Request& request);

// A line for each value that the library's public modules export: its module, name, fixity and type, between
// tabs.
std::string describe_library(const Request& request);

}  // namespace lazuli::desugar
