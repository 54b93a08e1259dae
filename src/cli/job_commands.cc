// lazuli submit, result, watch, status, jobs, cancel, hold, release, trace, delete, prune
#include <absl/strings/ascii.h>
#include <algorithm>
#include <climits>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/passing_error.h"
#include "cli/commands.h"
#include "cli/data_names.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "cli/output_folder.h"
#include "cli/result_lines.h"
#include "cli/status_line.h"
#include "cli/streams.h"
#include "store/client.h"
#include "store/encoding.h"

namespace lazuli::cli {
namespace {

struct SubmitOptions {
  ClusterOption cluster;
  JobOptions job;
};

struct Query {
  ClusterOption cluster;
  const CLI::App* parser = nullptr;
  std::string job;
  bool wait = false;
  bool follows = false;
  bool json = false;
  std::string output;
  std::string output_dir;
  bool lists_files = false;
  std::optional<std::string> file;
};

struct ListOptions {
  ClusterOption cluster;
  std::optional<std::string> label;
  std::vector<std::string> states;
  std::optional<std::string> user;
  size_t last = 0;
  bool ids = false;
  bool json = false;
};

struct PruneOptions {
  ClusterOption cluster;
  std::optional<double> days;
  bool uploads = false;
};

void submit(const SubmitOptions& options, const Arguments& arguments) {
  store::Client client(options.cluster.load());
  store::Submission submission = options.job.submission(arguments);
  submission.feeds = find_feeds(client, options.job.program);
  print_submitted(client, [&] { return client.submit(submission); });
}

// Whether another user's output would reach a terminal. A file or a pipe always gets the exact bytes.
bool needs_filter(int stream, store::Client& client, const Hash& job, const Query& query) {
  return isatty(stream) == 1 && query.cluster.load().credential.identity.is_member() &&
         client.status(job).user() != store::kOperator;
}

void print_filtered(std::string_view bytes) { print(printable_lines(bytes)); }

auto printer_for(store::Client& client, const Hash& job, const Query& query) {
  return needs_filter(STDOUT_FILENO, client, job, query) ? print_filtered : print;
}

void list_files(const store::Files& files, bool as_json) {
  Json list = Json::array();
  Table rows{{"PATH", "BYTES"}};
  for (const store::Files::File& file : files.list()) {
    list.push_back({{"path", file.path()}, {"size_bytes", file.size_bytes()}});
    rows.push_back({printable(file.path()), std::to_string(file.size_bytes())});
  }
  as_json ? print_json(list) : print_table(rows);
}

void result(store::Client& client, const Hash& job, const Query& query) {
  if (query.follows) return follow_result_lines(client, job);
  if (query.wait) client.wait(job);
  if (query.lists_files) return list_files(client.saved(job).written(), query.json);
  if (query.json) return print_result_lines(client, job, {query.output_dir, query.wait});
  const auto show = printer_for(client, job, query);
  if (!query.file) return print_result(client, job, {query.output_dir, query.wait}, show);
  client.file(job, client.saved(job).written(), std::filesystem::path(*query.file).lexically_normal(), show);
}

void watch(store::Client& client, const Hash& job, const Query& query) {
  const auto show = printer_for(client, job, query);
  const bool filters_log = needs_filter(STDERR_FILENO, client, job, query);
  StatusLine line(true);
  bool has_warned = false;
  const store::JobStatus last = client.watch(
      job,
      [&](std::string_view bytes) {
        line.show("");
        show(bytes);
        // The line would overwrite an unfinished one of the job's.
        line.set_hidden(isatty(STDOUT_FILENO) == 1 && !bytes.ends_with('\n'));
      },
      [&](const store::JobStatus& status) {
        if (!std::exchange(has_warned, true))
          tell("This is a preview. Only `lazuli result` prints a result whole or not at all.\n");
        if (!store::is_finished(status.state()))
          line.show(progress_line(status, status.stats().run_seconds()));
      });
  line.show("");
  tell("{}", filters_log ? printable_lines(last.stats().log()) : last.stats().log());
  store::require_saved(last);
}

void status(store::Client& client, const Hash& job, const Query& query) {
  const store::JobStatus found = query.wait ? client.wait(job) : client.status(job);
  query.json ? print_json(status_json(found)) : print_table(status_table(found));
}

void cancel(store::Client& client, const Hash& job, const Query& /*query*/) {
  const store::JobState state = client.cancel(job).state();
  if (state != store::CANCELLED)
    tell("Job {} had finished: it is {}.\n", job.hex(), store::state_name(state));
}

template <bool kIsHeld>
void hold(store::Client& client, const Hash& job, const Query& /*query*/) {
  const store::JobState state = client.hold(job, kIsHeld).state();
  if (store::is_finished(state))
    tell("Job {} had finished: it is {}.\n", job.hex(), store::state_name(state));
}

void trace(store::Client& client, const Hash& job, const Query& query) {
  const std::string timeline = client.trace(job);
  query.output.empty() ? print(timeline) : save_output(query.output, timeline);
}

void print_log(store::Client& client, const Hash& job, const Query& query) {
  store::require_single(job);
  printer_for(client, job, query)(client.status(job).stats().log());
}

void remove_job(store::Client& client, const Hash& job, const Query& /*query*/) { client.remove(job); }

std::map<std::string, store::JobState> states_by_name() {
  std::map<std::string, store::JobState> states;
  for (int number = store::JobState_MIN; number <= store::JobState_MAX; ++number) {
    const auto state = static_cast<store::JobState>(number);
    states.emplace(store::state_name(state), state);
  }
  return states;
}

void list(const ListOptions& query) {
  store::JobFilter filter{
      .user = query.user, .label = query.label, .last = query.last, .is_brief = !query.json};
  for (const std::string& name : query.states) filter.states.push_back(states_by_name().at(name));
  const store::JobList found = store::Client(query.cluster.load()).list(filter);
  if (query.ids) {
    std::string lines;
    for (const store::JobStatus& job : found.jobs) lines += Hash::from_bytes(job.id()).hex() + '\n';
    print(lines);
  } else if (query.json) {
    Json jobs = Json::array();
    for (const store::JobStatus& job : found.jobs) jobs.push_back(status_json(job));
    print_json(jobs);
  } else {
    print_table(jobs_table(found.jobs));
  }
  if (!found.complete) throw PassingError("{}", store::kIncompleteListMessage);
}

void prune(const PruneOptions& options) {
  if (!options.days && !options.uploads)
    throw ExitError(kWrongUsage, "prune needs --older-than DAYS or --uploads");
  store::Client client(options.cluster.load());
  if (options.uploads) client.sweep_uploads({});
  if (!options.days) return;
  tell("Jobs deleted: {}\n", client.prune(std::chrono::duration_cast<Duration>(*options.days * 24h)));
}

using Action = void (*)(store::Client&, const Hash&, const Query&);

// Once a replica has answered for the job, the client itself waits through outages. This covers the time
// before.
void act_when_possible(const Query& query, Action action) {
  for (bool has_told = false;; std::this_thread::sleep_for(1s)) {
    try {
      store::Client client(query.cluster.load());
      return with_job(client, query.job, [&](const Hash& job) { action(client, job, query); });
    } catch (const Error& error) {
      if (!may_pass(error) || has_printed()) throw;
      if (!std::exchange(has_told, true)) tell("Waiting: {}\n", printable_lines(error.what()));
    }
  }
}

// It goes on after one fails, unless the store is unavailable. The last comes first, so that cancelling a
// queue does not start it.
void act_on_each(const std::vector<std::string>& jobs, const Query& query, Action action) {
  if (query.wait || query.follows) return act_when_possible(query, action);
  store::Client client(query.cluster.load());
  int code = 0;
  for (auto name = jobs.rbegin(); name != jobs.rend(); ++name) {
    try {
      with_job(client, *name, [&](const Hash& job) { action(client, job, query); });
    } catch (const Error& error) {
      code = std::max(code, report(error));
      const auto* refusal = dynamic_cast<const store::StoreError*>(&error);
      if (refusal != nullptr && refusal->says(store::kMustStayMessage)) continue;
      if (exit_code_of(error) >= kUnavailable) break;
    }
  }
  if (code != 0) throw ExitError(code, "");
}

enum class Jobs : uint8_t { kOne, kSeveral };

// A name is taken as typed. So JOB is no vector of the parser's, which would take `[1,2]` for two names: the
// further ones are the words that it has left over.
std::vector<std::string> jobs_named(const Query& query) {
  std::vector<std::string> jobs{query.job};
  bool are_names = false;
  for (const std::string& word : query.parser->remaining()) {
    if (word == "--" && !std::exchange(are_names, true)) continue;
    if (!are_names && word.size() > 1 && word.starts_with('-') && !absl::ascii_isdigit(word[1]))
      throw ExitError(kWrongUsage,
                      fmt::format("there is no option {}. See --help.", word.substr(0, word.find('='))));
    jobs.push_back(word);
  }
  return jobs;
}

Command<Query> about(Jobs jobs, CLI::App& app, const std::string& name, const std::string& summary,
                     const std::string& examples, Action action) {
  Command<Query> command(app, name, summary, examples,
                         [action](const Query& query) { act_on_each(jobs_named(query), query, action); });
  command.options->parser = &command.parser;
  command.parser.allow_extras(jobs == Jobs::kSeveral);
  command.parser
      .add_option("JOB", command.options->job,
                  std::string(kJobHelp) + (jobs == Jobs::kSeveral ? ". More may follow" : ""))
      ->required();
  command.options->cluster.add_to(command.parser);
  return command;
}

}  // namespace

void print_submitted(store::Client& client, const std::function<Hash()>& submit) {
  Hash job;
  try {
    job = submit();
  } catch (const store::StoreError& error) {
    if (error.exit_code() == kUnknown) note_key_to_repeat(client.receipt().repeat_key);
    throw;
  }
  print(job.hex() + '\n');
  tell_of_repeat(client, job, false);
}

void tell_of_repeat(store::Client& client, const Hash& job, bool quiet) {
  const store::Receipt receipt = client.receipt();
  if (!receipt.is_repeat) return;
  std::string text =
      fmt::format("--id {} names an earlier job, {}", printable(receipt.repeat_key), job.hex());
  try {
    const store::JobStatus status = client.status(job);
    const bool has_no_result = status.state() == store::FAILED || status.state() == store::CANCELLED;
    if (quiet && !has_no_result && !receipt.is_outdated) return;
    text += fmt::format(", which was submitted at {} and is {}", format_date(status.submitted_unix_ms()),
                        store::state_name(status.state()));
    if (has_no_result) text += ". It is not run again: for that, give another --id";
  } catch (const store::StoreError&) {
    text += ", which is not run again";
  }
  if (receipt.is_outdated) {
    text += fmt::format(". Its code or data has changed since: to run the newest, give --id {}",
                        printable(receipt.key));
  }
  tell("{}.\n", text);
}

void add_job_commands(CLI::App& app, const Arguments& arguments) {
  const Command<SubmitOptions> submitting(
      app, "submit", "Start a job, and print its id once a majority of replicas has stored it",
      "  job=$(lazuli submit Queens.hs -- 16)\n  lazuli submit --id tuesday Solve.hs < problem.cnf\n"
      "  sweep=$(lazuli submit --each cubes.txt --time-limit 60 Solve.hs)",
      [&arguments](const SubmitOptions& options) { submit(options, arguments); });
  submitting.options->job.add_to(submitting.parser);
  submitting.options->cluster.add_to(submitting.parser);

  const auto reading = about(
      Jobs::kOne, app, "result", "Print a job's saved result, whole or not at all",
      "  lazuli result --wait $job > answer.txt\n  lazuli result --wait --json $sweep > rows.jsonl", result);
  reading.parser.add_flag("--json", reading.options->json,
                          "Print a line of JSON for each row of a sweep, saved or not");
  reading.parser.add_flag("--wait", reading.options->wait, "Wait for the job to finish");
  add_output_dir_option(reading.parser, reading.options->output_dir);
  reading.parser.add_flag("--files", reading.options->lists_files, "List the files that the job wrote")
      ->excludes("--output-dir");
  reading.parser.add_option("--file", reading.options->file, "Print one of those files")
      ->type_name("PATH")
      ->excludes("--output-dir", "--files", "--json");

  reading.parser
      .add_flag("--follow", reading.options->follows,
                "With --json: print each row once it has ended, until all have")
      ->needs("--json")
      ->excludes("--files", "--file", "--output-dir");

  about(Jobs::kOne, app, "watch", "Preview a job's output so far, and follow it", "  lazuli watch $job",
        watch);

  const auto asking = about(Jobs::kOne, app, "status", "Show a job's state and counters",
                            "  lazuli status $job\n  lazuli status --json $job | jq .stats", status);
  asking.parser.add_flag("--json", asking.options->json, "Print JSON");
  asking.parser.add_flag("--wait", asking.options->wait, "Wait for the job to finish");

  const Command<ListOptions> listing(
      app, "jobs", "List your jobs, oldest first",
      "  lazuli jobs --last 20\n  lazuli jobs --json --label trial --state failed", list);
  listing.parser.add_option("--label", listing.options->label, "Only jobs with this label")
      ->type_name("TEXT");
  listing.parser.add_option("--state", listing.options->states, "Only jobs in one of these states")
      ->type_name("STATE,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(states_by_name()));
  listing.parser.add_option("--user", listing.options->user, "Only this user's jobs")->type_name("NAME");
  listing.parser.add_option("--last", listing.options->last, "Only the newest N of those")
      ->type_name("N")
      ->check(CLI::Range(1, INT_MAX).description(""));
  CLI::Option* ids = listing.parser.add_flag("--ids", listing.options->ids, "Print only ids, one a line");
  listing.parser.add_flag("--json", listing.options->json, "Print JSON")->excludes(ids);
  listing.options->cluster.add_to(listing.parser);

  about(Jobs::kOne, app, "log", "Print what a job has traced or written to stderr so far",
        "  lazuli log $job", print_log);

  about(Jobs::kSeveral, app, "cancel", "Stop jobs",
        "  lazuli cancel $job\n  lazuli cancel $(lazuli jobs --ids --state queued)", cancel);

  about(Jobs::kSeveral, app, "hold",
        "Set jobs aside. They keep their ids and progress, and use no cores or memory",
        "  lazuli hold $sweep", hold<true>);
  about(Jobs::kSeveral, app, "release", "Let held jobs go on",
        "  lazuli release $(lazuli jobs --ids --state held)", hold<false>);

  const auto tracing = about(Jobs::kOne, app, "trace", "Write a job's timeline so far, for Perfetto",
                             "  lazuli trace $job > job.json", trace);
  tracing.parser.add_option("-o,--output", tracing.options->output, "Write here, not to standard output")
      ->type_name("FILE");

  about(Jobs::kSeveral, app, "delete", "Delete finished jobs, with their inputs and results",
        "  lazuli delete $job", remove_job);

  const Command<PruneOptions> pruning(app, "prune",
                                      "Delete old finished jobs: yours, or all with the cluster key",
                                      "  lazuli prune --older-than 30", prune);
  pruning.parser.add_option("--older-than", pruning.options->days, "The least age of a job to delete")
      ->type_name("DAYS")
      ->check(number_between(0.0, 36500.0));
  pruning.parser.add_flag("--uploads", pruning.options->uploads,
                          "Delete the inputs of all unfinished submissions");
  pruning.options->cluster.add_to(pruning.parser);
}

}  // namespace lazuli::cli
