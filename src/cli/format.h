// Output, and how numbers and jobs are shown to people and to scripts.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "store/job.pb.h"

namespace lazuli::cli {

using Json = nlohmann::ordered_json;
using Table = std::vector<std::vector<std::string>>;

// These write to standard output, and throw Error if that fails.
void print_json(const Json& value);
void print_table(const Table& rows);

std::string format_bytes(uint64_t bytes);
std::string format_seconds(double seconds);
std::string format_date(uint64_t unix_ms);
// Replaces what other users' text must not send to a terminal: control characters other than those allowed,
// and bytes that are not UTF-8.
std::string printable(std::string_view text, std::string_view allowed = {});
inline std::string printable_lines(std::string_view text) { return printable(text, "\n\t"); }
Json text_or_null(std::string_view text);
// With every control character escaped. An indent of -1 gives one line.
std::string json_text(const Json& value, int indent);

std::string short_id(const store::JobStatus& status);
Json status_json(const store::JobStatus& status);
Table facts_table(const store::JobStatus& status);
Table counters_table(const store::JobStatus& status);
// Those two, and the notes.
Table status_table(const store::JobStatus& status);
Table nodes_table(const std::vector<store::NodeState>& nodes);
Table users_table(const std::vector<store::User>& users);
Table jobs_table(const std::vector<store::JobStatus>& jobs);
std::string job_line(const store::JobStatus& status);
// Nothing if there is no ground for an estimate.
std::optional<double> share_done(const store::JobStatus& status);
// Of a sweep, or of a job that has not finished.
std::string progress_text(const store::JobStatus& status);
// One line, for a job that is under way.
std::string progress_line(const store::JobStatus& status, double elapsed_seconds);
// The time and speedup of a saved job, and any reasons why the speedup was poor.
std::string summary(const store::JobStatus& status);

}  // namespace lazuli::cli
