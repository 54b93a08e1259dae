#include "cli/dashboard/pages.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/dashboard/timeline.h"
#include "cli/job_names.h"
#include "cli/overview.h"
#include "store/encoding.h"

namespace lazuli::cli {
namespace {

constexpr size_t kListedJobs = 50;
// Jobs report about once a second, so a shorter time would give a jumpy rate.
constexpr Duration kShortestRate = 1500ms;
constexpr Duration kLongestRate = 10s;

std::string whole_page(std::string_view title, const std::function<void(Html&)>& add_main) {
  Html page;
  page.add(
      "<!doctype html><html lang=en><meta charset=utf-8><title>{}</title>"
      R"(<meta name=viewport content="width=device-width, initial-scale=1">)"
      "<link rel=icon href=icon.svg><link rel=stylesheet href=page.css><script defer src=page.js></script>"
      "<header><a href=.>Lazuli</a><span id=stale hidden>No answer: this is out of date.</span>"
      R"(<form action=job><input name=name required aria-label=Job placeholder="A job's id or key, or SWEEP:N">)"
      "</form></header><main>",
      title);
  try {
    add_main(page);
  } catch (const std::exception& error) {
    page.add("<p class=warning>{}</p>", error.what());
  }
  page.add("</main>");
  return page.text();
}

void add_bar(Html& page, double share) { page.add(R"(<progress value="{}"></progress>)", share); }

void add_progress(Html& page, const store::JobStatus& job) {
  if (store::is_finished(job.state()) && !job.has_rows()) return;
  if (const std::optional<double> share = share_done(job)) add_bar(page, *share);
  page.add("{}", progress_text(job));
}

// Newest first.
void add_jobs(Html& page, std::vector<store::JobStatus> jobs, std::string_view empty) {
  std::ranges::reverse(jobs);
  Table rows = jobs_table(jobs);
  for (auto& row : rows) row.emplace_back();
  rows[0].back() = "PROGRESS";
  page.add_table(rows, empty, [&](size_t row, size_t column, const std::string& text) {
    const std::string& heading = rows[0][column];
    if (heading == "ID")
      return page.add(R"(<a href="job?name={}">{}</a>)", Hash::from_bytes(jobs[row].id()).hex(), text);
    if (heading == "STATE") return page.add(R"(<span class="{}">{}</span>)", text, text);
    heading == "PROGRESS" ? add_progress(page, jobs[row]) : page.add("{}", text);
  });
}

void add_nodes(Html& page, const store::NodeList& list) {
  page.add("<h2>Nodes</h2>");
  page.add_table(nodes_table(list.nodes), "No node has joined.",
                 [&](size_t row, size_t column, const std::string& text) {
                   const store::NodeState& node = list.nodes[row];
                   if (column == 2) add_bar(page, node.busy_threads() / std::max(1U, node.threads()));
                   page.add("{}", text);
                 });
}

void add_profile(Html& page, std::string_view title, const std::vector<ProfilePart>& parts,
                 Table (*table_of)(const std::vector<ProfilePart>&)) {
  page.add("<h2>{}</h2>", title);
  page.add_table(table_of(parts), "Nothing has been recorded.",
                 [&](size_t row, size_t column, const std::string& text) {
                   if (column == 0) add_bar(page, parts[row].share);
                   page.add("{}", text);
                 });
}

}  // namespace

std::string Pages::cluster() {
  return whole_page("Lazuli", [this](Html& page) { add_cluster(page); });
}

std::string Pages::job(const std::string& name) {
  return whole_page(name + " - Lazuli", [&](Html& page) {
    with_job(client_, name, [&](const Hash& job) { add_job(page, job); });
  });
}

std::optional<std::map<std::string, double>> Pages::measure_cores() {
  const store::Usage usage = client_.usage(store::GetUsage::ALL);
  Sample last{now(), {}};
  for (const auto& [user, account] : usage.users()) last.cpu_seconds[user] = account.cpu_seconds();
  std::erase_if(samples_, [&](const Sample& sample) { return last.time - sample.time > kLongestRate; });
  samples_.push_back(last);
  Sample& first = samples_.front();
  if (last.time - first.time < kShortestRate) return std::nullopt;
  std::map<std::string, double> cores;
  for (const auto& [user, cpu_seconds] : last.cpu_seconds)
    cores[user] = std::max(0.0, cpu_seconds - first.cpu_seconds[user]) / seconds(last.time - first.time);
  return cores;
}

void Pages::add_users(Html& page, const store::Usage& usage, size_t threads) {
  auto cores = measure_cores();
  Table rows = shares_table(usage);
  for (auto& row : rows) row.insert(row.begin() + 1, "CORES");
  page.add("<h2>Users</h2>");
  page.add_table(rows, "No job is running or waiting.",
                 [&](size_t row, size_t column, const std::string& text) {
                   if (column != 1) return page.add("{}", text);
                   if (!cores) return page.add("measuring");
                   const double used = (*cores)[rows[row + 1][0]];
                   add_bar(page, used / static_cast<double>(std::max<size_t>(1, threads)));
                   page.add("{} of {}", fmt::format("{:.1f}", used), threads);
                 });
}

void Pages::add_cluster(Html& page) {
  const store::NodeList nodes = client_.nodes();
  if (nodes.results_may_be_lost) page.add("<p class=warning>Results may have been lost with two disks.</p>");
  for (const std::string& replica : nodes.absent_replicas)
    page.add("<p class=warning>The replica at {} is away.</p>", replica);
  size_t threads = 0;
  for (const store::NodeState& node : nodes.nodes) threads += node.threads();
  add_users(page, client_.usage(store::GetUsage::UNFINISHED), threads);

  const auto add_list = [&](std::string_view title, std::vector<store::JobState> states) {
    const store::JobList list = client_.list({.states = std::move(states), .last = kListedJobs});
    page.add("<h2>{}</h2>", title);
    add_jobs(page, list.jobs, "None.");
    if (list.jobs.size() == kListedJobs)
      page.add("<p class=quiet>Only the newest {} are shown.</p>", kListedJobs);
    if (!list.complete)
      page.add("<p class=warning>This list is incomplete: {}.</p>", store::kIncompleteListMessage);
  };
  add_list("Running", {store::RUNNING});
  add_list("Waiting", {store::QUEUED, store::HELD});
  add_nodes(page, nodes);
  add_list("Finished", {store::SAVED, store::FAILED, store::CANCELLED});
}

void Pages::add_job(Html& page, const Hash& job) {
  const store::JobStatus status = client_.status(job);
  const std::string_view state = store::state_name(status.state());
  page.add(R"(<h1>{} <span class="{}">{}</span></h1>)", status.main_file(), state, state);
  if (const auto share = share_done(status); share && !store::is_finished(status.state()))
    add_bar(page, *share);
  page.add_fields(facts_table(status));
  for (const std::string& note : status.stats().notes()) page.add("<p class=warning>{}</p>", note);
  if (!status.has_rows()) {
    page.add("<h2>Timeline</h2>");
    try {
      add_timeline(page, client_.trace(job));
    } catch (const store::StoreError& error) {
      page.add("<p class=quiet>{}</p>", error.what());
    }
    add_profile(page, "Profile", profile_parts(status.stats()), profile_table);
    add_profile(page, "Memory", heap_parts(status.stats()), heap_table);
    const std::string& log = status.stats().log();
    page.add("<h2>Log</h2>");
    log.empty() ? page.add("<p class=quiet>Empty.</p>") : page.add("<pre>{}</pre>", log);
  }
  page.add("<h2>Counters</h2><div class=columns>");
  page.add_fields(counters_table(status));
  page.add("</div>");
}

}  // namespace lazuli::cli
