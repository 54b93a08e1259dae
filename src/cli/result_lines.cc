#include "cli/result_lines.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "cli/exit.h"
#include "cli/format.h"
#include "cli/streams.h"
#include "store/row_ids.h"
#include "store/spool.h"
#include "syntax/characters.h"

namespace lazuli::cli {
namespace {

bool is_utf8(std::string_view text) {
  for (size_t size = 0; !text.empty(); text.remove_prefix(size)) {
    size = syntax::decode_utf8(text).size;
    if (size == 0) return false;
  }
  return true;
}

std::string line_of(const store::JobStatus& row, std::string_view output) {
  const uint32_t number = store::row_number(Hash::from_bytes(row.id()));
  Json line{{"row", number == 0 ? Json() : Json(number)},
            {"args", std::vector<std::string>(row.arguments().begin(), row.arguments().end())},
            {"state", store::state_name(row.state())},
            {"failure_kind", text_or_null(store::failure_kind(row))},
            {"error", text_or_null(row.error())},
            {"output", row.state() == store::SAVED ? Json(output) : Json()}};
  if (!is_utf8(output)) line["output_base64"] = absl::Base64Escape({output.data(), output.size()});
  return json_text(line, -1) + '\n';
}

}  // namespace

void print_result_lines(store::Client& client, const Hash& job) {
  store::Spool lines;
  size_t count = 0;
  size_t unsaved = 0;
  const auto add = [&](const store::JobStatus& row, std::string_view output) {
    lines.append(line_of(row, output));
    ++count;
    if (row.state() != store::SAVED) ++unsaved;
  };
  if (store::is_sweep(job)) {
    client.rows(job, add);
    lines.replay(print);
    if (unsaved > 0)
      throw ExitError(kFailed, fmt::format("{} of the sweep's {} rows are not saved", unsaved, count));
    return;
  }
  store::JobStatus status = client.status(job);
  // A row shows its own words, as among the others.
  if (store::is_row(job))
    status.mutable_arguments()->DeleteSubrange(0, client.status(store::submission_of(job)).arguments_size());
  std::string output;
  if (status.state() == store::SAVED) client.result(job, [&](std::string_view bytes) { output += bytes; });
  add(status, output);
  lines.replay(print);
  store::require_saved(status);
}

}  // namespace lazuli::cli
