#include "cli/format.h"

#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/data_names.h"
#include "cli/streams.h"
#include "store/client.h"
#include "store/encoding.h"
#include "store/row_ids.h"
#include "syntax/characters.h"

namespace lazuli::cli {
namespace {

constexpr size_t kShortIdDigits = 16;
// A shorter job's time is mostly that of starting and saving it.
constexpr double kShortestRatedSeconds = 0.02;

Json stats_json(const store::Stats& stats) {
  Json json{{"compile_seconds", stats.compile_seconds()},
            {"run_seconds", stats.run_seconds()},
            {"cpu_seconds", store::cpu_seconds_of_all_runs(stats)},
            {"nodes_used", stats.nodes_used()},
            {"sparks_created", stats.sparks_created()},
            {"sparks_stolen", stats.sparks_stolen()},
            {"peak_live_bytes", stats.peak_live_bytes()},
            {"fetch_round_trips", stats.fetch_round_trips()},
            {"graph_bytes_sent", stats.graph_bytes_sent()},
            {"max_node_bytes_sent", stats.max_node_bytes_sent()},
            {"code_bytes_sent", stats.code_bytes_sent()},
            {"max_block_sends", stats.max_block_sends()},
            {"repairs", stats.repairs()},
            {"restarts", stats.restarts()},
            {"duplicate_evaluations", stats.duplicate_evaluations()}};
  for (const auto& [name, value] : std::map<std::string, double>(stats.more().begin(), stats.more().end())) {
    json.emplace(name, value);
  }
  return json;
}

std::string format_counter(const std::string& name, double value) {
  if (name.find("seconds") != std::string::npos) return format_seconds(value);
  if (name.find("bytes") != std::string::npos) return format_bytes(static_cast<uint64_t>(value));
  return fmt::format("{:.15g}", value);
}

std::string id_of(const store::JobStatus& status) { return Hash::from_bytes(status.id()).hex(); }

std::string command_of(const store::JobStatus& status) {
  std::string command = status.main_file();
  for (const std::string& argument : status.arguments()) command += " " + argument;
  if (status.has_rows()) command += fmt::format(" (a sweep of {})", status.rows().total());
  return command;
}

std::string count_of(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string rough_time(double seconds) {
  constexpr double kLeastCount = 2;
  for (const auto& [unit, name] :
       {std::pair(86400.0, "days"), std::pair(3600.0, "h"), std::pair(60.0, "min")}) {
    if (seconds >= kLeastCount * unit) return fmt::format("{:.0f} {}", seconds / unit, name);
  }
  return fmt::format("{:.0f} s", std::ceil(seconds));
}

std::string costs_of(const store::SearchSoFar& search) {
  std::string text =
      search.has_best_cost() ? fmt::format("best cost {}", search.best_cost()) : "no solution yet";
  if (search.has_lower_bound()) text += fmt::format(", lower bound {}", search.lower_bound());
  return text;
}

uint32_t queued_in(const store::RowCounts& rows) {
  return rows.total() -
         std::min(rows.total(), rows.running() + rows.saved() + rows.failed() + rows.cancelled());
}

Json rows_json(const store::RowCounts& rows) {
  return {{"total", rows.total()}, {"queued", queued_in(rows)}, {"running", rows.running()},
          {"saved", rows.saved()}, {"failed", rows.failed()},   {"cancelled", rows.cancelled()}};
}

std::string rows_text(const store::RowCounts& rows) {
  std::string text = fmt::format("{} of {} saved", rows.saved(), count_of(rows.total(), "row"));
  for (const auto& [count, state] :
       {std::pair(rows.failed(), "failed"), std::pair(rows.cancelled(), "cancelled"),
        std::pair(rows.running(), "running")}) {
    if (count > 0) text += fmt::format(", {} {}", count, state);
  }
  return text;
}

std::string progress_of(const store::JobStatus& status) {
  const store::Progress& progress = status.progress();
  if (status.has_rows() && status.state() == store::RUNNING) return rows_text(status.rows());
  if (status.state() == store::HELD)
    return status.has_rows() ? "held, with " + rows_text(status.rows()) : "held, until it is released";
  if (status.state() != store::RUNNING) {
    if (!progress.awaited_job().empty())
      return "queued, until it has the result of job " +
             Hash::from_bytes(progress.awaited_job()).hex().substr(0, kShortIdDigits);
    if (progress.awaits_nodes()) return "queued, out of memory until the nodes that are away return";
    if (progress.jobs_ahead() == 0) return "queued, until a node joins or has room";
    return fmt::format("queued, behind {} of yours", count_of(progress.jobs_ahead(), "job"));
  }
  std::string text = count_of(progress.nodes_working(), "node") + " at work";
  if (const double states = store::counter(status.stats(), "table_level_states"); states > 0)
    text += fmt::format(", level {:.0f} has {:.0f} states, found at {:.0f} a second",
                        store::counter(status.stats(), "table_level"), states,
                        store::counter(status.stats(), "table_states_per_second"));
  // A search makes new sparks in every turn, and any `main` may make more once these are done.
  if (status.stats().has_search())
    text += ", " + costs_of(status.stats().search());
  else if (progress.has_share_done())
    text += fmt::format(", about {:.0f}% done, {} left", std::floor(100 * progress.share_done()),
                        rough_time(progress.seconds_left()));
  else if (progress.top_sparks_done() < progress.top_sparks())
    text += fmt::format(", {} of main's {} done", progress.top_sparks_done(),
                        count_of(progress.top_sparks(), "spark"));
  if (progress.has_top_sparks_seconds_left() && !progress.has_share_done())
    text += fmt::format(", the rest of those in about {:.0f} s", progress.top_sparks_seconds_left());
  return text + fmt::format(", sparks {} made {} stolen, heap {}, sent {}", status.stats().sparks_created(),
                            status.stats().sparks_stolen(), format_bytes(progress.held_bytes()),
                            format_bytes(status.stats().graph_bytes_sent()));
}

}  // namespace

std::string short_id(const store::JobStatus& status) { return id_of(status).substr(0, kShortIdDigits); }

Json text_or_null(std::string_view text) { return text.empty() ? Json() : Json(text); }

std::string json_text(const Json& value, int indent) {
  // JSON itself has only the first 32 control characters escaped.
  static const auto kEscapes = [] {
    std::vector<std::pair<std::string, std::string>> escapes;
    for (char32_t code = 0x7f; syntax::is_control(code); ++code)
      syntax::append_utf8(
          escapes.emplace_back("", fmt::format("\\u{:04x}", static_cast<uint32_t>(code))).first, code);
    return escapes;
  }();
  return absl::StrReplaceAll(value.dump(indent, ' ', false, Json::error_handler_t::replace), kEscapes);
}

void print_json(const Json& value) { print(json_text(value, 2) + '\n'); }

void print_table(const Table& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:{}}  ", printable(row[column]), widths[column]);
    }
    text += printable(row.back()) + '\n';
  }
  print(text);
}

std::string format_bytes(uint64_t bytes) {
  if (bytes < 1000) return fmt::format("{} B", bytes);
  double scaled = static_cast<double>(bytes) / 1000;
  std::string_view prefixes = "kMGTPE";
  for (; scaled >= 999.95; scaled /= 1000) prefixes.remove_prefix(1);
  return fmt::format("{:.1f} {}B", scaled, prefixes[0]);
}

std::string format_seconds(double seconds) {
  return seconds < 1 ? fmt::format("{:.0f} ms", seconds * 1000) : fmt::format("{:.2f} s", seconds);
}

std::string format_date(uint64_t unix_ms) {
  return fmt::format("{:%F %T}", fmt::localtime(static_cast<std::time_t>(unix_ms / 1000)));
}

std::string printable(std::string_view text, std::string_view allowed) {
  std::string clean;
  while (!text.empty()) {
    const syntax::Decoded next = syntax::decode_utf8(text);
    const bool is_text =
        next.size > 0 && (!syntax::is_control(next.code) || allowed.find(text[0]) != std::string_view::npos);
    clean += is_text ? text.substr(0, next.size) : " ";
    text.remove_prefix(std::max<size_t>(next.size, 1));
  }
  return clean;
}

Json status_json(const store::JobStatus& status) {
  Json pinned = Json::object();
  for (const store::ModuleVersion& module : status.pinned()) pinned[module.module()] = module.version();
  Json data = Json::object();
  for (const store::DataVersion& used : status.data()) data[used.name()] = used.version();
  Json feeds = Json::object();
  for (const store::Feed& feed : status.feeds())
    feeds[feed.name()] = {{"job", Hash::from_bytes(feed.job()).hex()}, {"path", text_or_null(feed.path())}};
  const store::Progress& progress = status.progress();
  const store::SearchSoFar& search = status.stats().search();
  const std::optional<double> share = share_done(status);
  const Hash id = Hash::from_bytes(status.id());
  return {{"id", id_of(status)},
          {"user", status.user()},
          {"key", text_or_null(status.key())},
          {"label", text_or_null(status.label())},
          {"priority", status.priority()},
          {"state", store::state_name(status.state())},
          {"root", text_or_null(status.root())},
          {"error", text_or_null(status.error())},
          {"failure_kind", text_or_null(store::failure_kind(status))},
          {"cluster_failure", status.cluster_failure()},
          {"rows", status.has_rows() ? rows_json(status.rows()) : Json()},
          {"sweep", store::is_row(id) ? Json(store::submission_of(id).hex()) : Json()},
          {"row", store::is_row(id) ? Json(store::row_number(id)) : Json()},
          {"file", status.main_file()},
          {"arguments", std::vector<std::string>(status.arguments().begin(), status.arguments().end())},
          {"submitted_unix_ms", status.submitted_unix_ms()},
          {"input_bytes", status.input_bytes()},
          {"result_bytes", status.result_bytes()},
          {"files", status.files()},
          {"file_bytes", status.file_bytes()},
          {"pinned", pinned},
          {"data", data},
          {"data_from_jobs", feeds},
          {"progress",
           {{"nodes_working", progress.nodes_working()},
            {"jobs_ahead", progress.jobs_ahead()},
            {"awaited_job",
             progress.awaited_job().empty() ? Json() : Json(Hash::from_bytes(progress.awaited_job()).hex())},
            {"share_done", share ? Json(*share) : Json()},
            {"seconds_left", progress.has_seconds_left() ? Json(progress.seconds_left()) : Json()},
            {"top_sparks", progress.top_sparks()},
            {"top_sparks_done", progress.top_sparks_done()},
            {"top_sparks_seconds_left",
             progress.has_top_sparks_seconds_left() ? Json(progress.top_sparks_seconds_left()) : Json()},
            {"output_bytes", progress.result_bytes()},
            {"sparks_waiting", progress.sparks_waiting()},
            {"best_cost", search.has_best_cost() ? Json(search.best_cost()) : Json()},
            {"lower_bound", search.has_lower_bound() ? Json(search.lower_bound()) : Json()},
            {"best", search.has_best() ? Json(search.best()) : Json()},
            {"found", status.stats().has_found() ? Json(status.stats().found()) : Json()},
            {"snapshot_age_seconds",
             progress.has_snapshot_age_seconds() ? Json(progress.snapshot_age_seconds()) : Json()},
            {"live_bytes", progress.held_bytes()}}},
          {"stats", stats_json(status.stats())},
          {"notes", std::vector<std::string>(status.stats().notes().begin(), status.stats().notes().end())}};
}

Table facts_table(const store::JobStatus& status) {
  Table rows{{"id", id_of(status)},
             {"user", status.user()},
             {"program", command_of(status)},
             {"submitted", format_date(status.submitted_unix_ms())},
             {"state", std::string(store::state_name(status.state()))}};
  if (!status.key().empty()) rows.push_back({"key", status.key()});
  if (status.priority() != 0) rows.push_back({"priority", std::to_string(status.priority())});
  if (!status.label().empty()) rows.push_back({"label", status.label()});
  if (!store::is_finished(status.state())) rows.push_back({"progress", progress_of(status)});
  if (store::is_finished(status.state()) && status.has_rows())
    rows.push_back({"rows", rows_text(status.rows())});
  const store::SearchSoFar& search = status.stats().search();
  if (store::is_finished(status.state()) && status.stats().has_search())
    rows.push_back({"search", costs_of(search)});
  if (search.has_best()) rows.push_back({"best", search.best()});
  if (status.stats().has_found()) rows.push_back({"found", status.stats().found()});
  if (!status.root().empty()) rows.push_back({"root", status.root()});
  if (!status.error().empty()) rows.push_back({"error", status.error()});
  for (const store::ModuleVersion& module : status.pinned()) {
    rows.push_back({"pinned", fmt::format("{}={}", module.module(), module.version())});
  }
  for (const store::DataVersion& data : status.data())
    rows.push_back({"data", fmt::format("{}={}", data.name(), data.version())});
  return rows;
}

Table counters_table(const store::JobStatus& status) {
  Table rows;
  for (const store::Feed& feed : status.feeds())
    rows.push_back({"data", feed.name() + "=" + source_text(feed)});
  const Json stats = stats_json(status.stats());
  for (const auto& [name, value] : stats.items()) {
    if (value == 0 && status.stats().more().contains(name)) continue;
    if (!status.has_rows() || name == "compile_seconds" || name == "cpu_seconds")
      rows.push_back({name, format_counter(name, value)});
  }
  return rows;
}

Table status_table(const store::JobStatus& status) {
  Table rows = facts_table(status);
  std::ranges::move(counters_table(status), std::back_inserter(rows));
  for (const std::string& note : status.stats().notes()) rows.push_back({"note", note});
  return rows;
}

Table users_table(const std::vector<store::User>& users) {
  Table rows{{"USER", "CREDENTIAL"}};
  const bool has_allowances = std::ranges::any_of(users, &store::User::has_allowance);
  if (has_allowances) rows[0].insert(rows[0].end(), {"WEIGHT", "QUOTA"});
  for (const store::User& user : users) {
    rows.push_back({user.name(), user.revoked() ? "revoked" : user.serial() == 0 ? "none" : "valid"});
    if (!has_allowances) continue;
    const store::Allowance& allowed = user.allowance();
    std::string weight = fmt::format("{:g}", allowed.has_weight() ? allowed.weight() : 1);
    if (allowed.until_unix_ms() != 0) weight += " until " + format_date(allowed.until_unix_ms());
    rows.back().insert(rows.back().end(),
                       {weight, allowed.has_quota_bytes() ? format_bytes(allowed.quota_bytes()) : "-"});
  }
  return rows;
}

Table nodes_table(const std::vector<store::NodeState>& nodes) {
  Table rows{{"NAME", "THREADS", "LOAD", "LIVE", "RESIDENT", "MEMORY"}};
  for (const store::NodeState& node : nodes) {
    rows.push_back({node.name() + (node.unreachable_at().empty() ? "" : " (unreachable)"),
                    std::to_string(node.threads()), fmt::format("{:.2f}", node.busy_threads()),
                    format_bytes(node.live_bytes()), format_bytes(node.resident_bytes()),
                    format_bytes(node.memory_bytes())});
  }
  return rows;
}

Table jobs_table(const std::vector<store::JobStatus>& jobs) {
  Table rows{{"ID", "USER", "STATE", "SUBMITTED", "TIME", "SIZE", "PROGRAM"}};
  for (const store::JobStatus& job : jobs) {
    rows.push_back({short_id(job), job.user(), std::string(store::state_name(job.state())),
                    format_date(job.submitted_unix_ms()),
                    job.has_rows() ? "-" : format_seconds(job.stats().run_seconds()),
                    format_bytes(job.input_bytes() + job.file_bytes() +
                                 std::max(job.result_bytes(), job.progress().result_bytes())),
                    command_of(job)});
  }
  if (std::ranges::all_of(jobs, [](const store::JobStatus& job) { return job.label().empty(); })) return rows;
  for (size_t row = 0; row < rows.size(); ++row) {
    const std::string& label = row == 0 ? "LABEL" : jobs[row - 1].label();
    rows[row].insert(rows[row].end() - 1, label.empty() ? "-" : label);
  }
  return rows;
}

std::optional<double> share_done(const store::JobStatus& status) {
  if (status.progress().has_share_done()) return status.progress().share_done();
  if (!status.has_rows()) return std::nullopt;
  const store::RowCounts& rows = status.rows();
  return static_cast<double>(rows.saved() + rows.failed() + rows.cancelled()) / std::max(1U, rows.total());
}

std::string progress_text(const store::JobStatus& status) {
  return store::is_finished(status.state()) ? rows_text(status.rows()) : progress_of(status);
}

std::string progress_line(const store::JobStatus& status, double elapsed_seconds) {
  return fmt::format("{:.0f} s  {}", elapsed_seconds, progress_of(status));
}

std::string job_line(const store::JobStatus& status) {
  return printable(fmt::format("{}  {}  {}  {}  {}", short_id(status), status.user(),
                               store::state_name(status.state()), format_date(status.submitted_unix_ms()),
                               command_of(status)));
}

std::string summary(const store::JobStatus& status) {
  const store::Stats& stats = status.stats();
  if (status.has_rows()) {
    return fmt::format("Compiled in {}. {}, in {} of processor time.\n",
                       format_seconds(stats.compile_seconds()), rows_text(status.rows()),
                       format_seconds(stats.cpu_seconds()));
  }
  std::string text = fmt::format("Compiled in {}, ran in {} on {}", format_seconds(stats.compile_seconds()),
                                 format_seconds(stats.run_seconds()), count_of(stats.nodes_used(), "node"));
  if (const double threads = store::counter(stats, "threads_used");
      threads > static_cast<double>(stats.nodes_used()))
    text += fmt::format(" with {} threads", threads);
  if (stats.run_seconds() >= kShortestRatedSeconds) {
    const double work_seconds = store::counter(stats, "work_seconds", stats.cpu_seconds());
    text += fmt::format(": speedup {:.1f} ({} of evaluation)", work_seconds / stats.run_seconds(),
                        format_seconds(work_seconds));
  }
  text += ".\n";
  if (stats.repairs() + stats.restarts() > 0) {
    text += fmt::format("Failures cost {} and {}.\n", count_of(stats.repairs(), "repair"),
                        count_of(stats.restarts(), "restart"));
  }
  for (const std::string& note : stats.notes()) text += printable(note) + '\n';
  return text;
}

}  // namespace lazuli::cli
