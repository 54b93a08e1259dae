#include "cli/dashboard/html.h"

#include <absl/strings/str_replace.h>

namespace lazuli::cli {

std::string Html::escaped(std::string_view text) {
  return absl::StrReplaceAll(printable_lines(text),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

void Html::add_table(const Table& rows, std::string_view empty, const Cell& cell) {
  if (rows.size() == 1) return add("<p class=quiet>{}</p>", empty);
  add("<div class=scroll><table><thead><tr>");
  for (const std::string& name : rows[0]) add("<th>{}</th>", name);
  add("</tr></thead><tbody>");
  for (size_t row = 1; row < rows.size(); ++row) {
    add("<tr>");
    for (size_t column = 0; column < rows[row].size(); ++column) {
      add("<td>");
      cell ? cell(row - 1, column, rows[row][column]) : add("{}", rows[row][column]);
      add("</td>");
    }
    add("</tr>");
  }
  add("</tbody></table></div>");
}

void Html::add_fields(const Table& rows) {
  add("<dl>");
  for (const auto& row : rows) add("<div><dt>{}</dt><dd>{}</dd></div>", row[0], row[1]);
  add("</dl>");
}

}  // namespace lazuli::cli
