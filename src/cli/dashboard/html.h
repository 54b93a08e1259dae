// Builds a web page. Markup can only be a literal, and every value is escaped, so users' text stays text.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>
#include <string_view>

#include "cli/format.h"

namespace lazuli::cli {

class Html {
 public:
  // Writes one cell's contents. Rows count from 0 below the heading.
  using Cell = std::function<void(size_t row, size_t column, const std::string& text)>;

  // A value in an attribute must stand within double quotes.
  template <typename... Values>
  void add(fmt::format_string<decltype(fmt::to_string(std::declval<Values>()))...> markup,
           const Values&... values) {
    text_ += fmt::format(markup, escaped(fmt::to_string(values))...);
  }

  // The first row is the heading. `empty` stands for a table that has no other.
  void add_table(const Table& rows, std::string_view empty, const Cell& cell = {});
  // Each row is a name and its value.
  void add_fields(const Table& rows);

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  static std::string escaped(std::string_view text);

  std::string text_;
};

}  // namespace lazuli::cli
