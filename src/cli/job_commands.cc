// lazuli submit, result, status, jobs, cancel, log, trace, delete, prune
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/streams.h"
#include "store/client.h"

namespace lazuli::cli {
namespace {

constexpr size_t kIdDigits = 2 * sizeof(Hash);
constexpr size_t kShortestPrefix = 4;

struct SubmitOptions {
  ClusterOption cluster;
  JobOptions job;
};

struct Query {
  ClusterOption cluster;
  std::string job;
  bool wait = false;
  bool json = false;
  std::string output;
  double days = 0;
};

// A job is named by its id, or by a start of it that no other job has.
Hash find_job(store::Client& client, const std::string& name) {
  const std::string digits = absl::AsciiStrToLower(name);
  if (digits.size() < kShortestPrefix || digits.size() > kIdDigits ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw Error("there is no job {}", printable(name));
  }
  if (digits.size() == kIdDigits) return Hash::from_hex(digits);
  const store::JobList list = client.list(absl::HexStringToBytes(digits.substr(0, kShortestPrefix)));
  std::vector<Hash> matches;
  for (const store::JobStatus& job : list.jobs) {
    const Hash id = Hash::from_bytes(job.id());
    if (id.hex().starts_with(digits)) matches.push_back(id);
  }
  if (matches.size() > 1)
    throw ExitError(kWrongUsage, fmt::format("{} jobs start with {}", matches.size(), name));
  if (matches.size() == 1) return matches[0];
  if (!list.complete)
    throw ExitError(kUnavailable, "the list of jobs is incomplete just now: give the whole id");
  throw Error("there is no job {}", name);
}

void submit(const SubmitOptions& options, const Arguments& arguments) {
  store::Client client(options.cluster.load());
  print(client.submit(options.job.submission(arguments)).hex() + '\n');
}

void result(store::Client& client, const Hash& job, const Query& query) {
  if (query.wait) client.wait(job);
  client.result(job, print);
}

void status(store::Client& client, const Hash& job, const Query& query) {
  const store::JobStatus found = query.wait ? client.wait(job) : client.status(job);
  query.json ? print_json(status_json(found)) : print_table(status_table(found));
}

void cancel(store::Client& client, const Hash& job, const Query& /*query*/) {
  const store::JobState state = client.cancel(job).state();
  if (state != store::CANCELLED)
    fmt::print(stderr, "The job had finished: it is {}.\n", store::state_name(state));
}

void trace(store::Client& client, const Hash& job, const Query& query) {
  const std::string timeline = client.trace(job);
  query.output.empty() ? print(timeline) : save_file(query.output, timeline);
}

void print_log(store::Client& client, const Hash& job, const Query& /*query*/) {
  print(client.status(job).stats().log());
}

void remove_job(store::Client& client, const Hash& job, const Query& /*query*/) { client.remove(job); }

void list(const Query& query) {
  const store::JobList found = store::Client(query.cluster.load()).list();
  Json jobs = Json::array();
  for (const store::JobStatus& job : found.jobs) jobs.push_back(status_json(job));
  query.json ? print_json(jobs) : print_table(jobs_table(found.jobs));
  if (!found.complete)
    throw ExitError(kUnavailable, "older jobs are left out until the third replica is back");
}

void prune(const Query& query) {
  const auto age = std::chrono::duration_cast<Duration>(query.days * 24h);
  fmt::print(stderr, "Jobs deleted: {}\n", store::Client(query.cluster.load()).prune(age));
}

Command<Query> about_one_job(CLI::App& app, const std::string& name, const std::string& summary,
                             const std::string& examples,
                             void (*action)(store::Client&, const Hash&, const Query&)) {
  Command<Query> command(app, name, summary, examples, [action](const Query& query) {
    store::Client client(query.cluster.load());
    action(client, find_job(client, query.job), query);
  });
  command.parser.add_option("JOB", command.options->job, "The job's id, or the start of it")->required();
  command.options->cluster.add_to(command.parser);
  return command;
}

}  // namespace

void add_job_commands(CLI::App& app, const Arguments& arguments) {
  const Command<SubmitOptions> submitting(
      app, "submit", "Start a job, and print its id once a majority of replicas has stored it",
      "  job=$(lazuli submit Queens.hs -- 16)\n  lazuli submit --id tuesday Solve.hs < problem.cnf",
      [&arguments](const SubmitOptions& options) { submit(options, arguments); });
  submitting.options->job.add_to(submitting.parser);
  submitting.options->cluster.add_to(submitting.parser);

  const auto reading = about_one_job(app, "result", "Print a job's saved result, whole or not at all",
                                     "  lazuli result --wait $job > answer.txt", result);
  reading.parser.add_flag("--wait", reading.options->wait, "Wait for the job to finish");

  const auto asking = about_one_job(app, "status", "Show a job's state and counters",
                                    "  lazuli status $job\n  lazuli status --json $job | jq .stats", status);
  asking.parser.add_flag("--json", asking.options->json, "Print JSON");
  asking.parser.add_flag("--wait", asking.options->wait, "Wait for the job to finish");

  const Command<Query> listing(app, "jobs", "List your jobs, oldest first", "  lazuli jobs --json", list);
  listing.parser.add_flag("--json", listing.options->json, "Print JSON");
  listing.options->cluster.add_to(listing.parser);

  about_one_job(app, "log", "Print what a job has traced or written to stderr so far", "  lazuli log $job",
                print_log);

  about_one_job(app, "cancel", "Stop a job", "  lazuli cancel $job", cancel);

  const auto tracing = about_one_job(app, "trace", "Write a finished job's timeline, for Perfetto",
                                     "  lazuli trace $job > job.json", trace);
  tracing.parser.add_option("-o,--output", tracing.options->output, "Write here, not to standard output")
      ->type_name("FILE");

  about_one_job(app, "delete", "Delete a finished job, with its input and result", "  lazuli delete $job",
                remove_job);

  const Command<Query> pruning(app, "prune", "Delete old finished jobs: yours, or all with the cluster key",
                               "  lazuli prune --older-than 30", prune);
  pruning.parser.add_option("--older-than", pruning.options->days, "The least age of a job to delete")
      ->type_name("DAYS")
      ->required()
      ->check(CLI::Range(0.0, 36500.0).description(""));
  pruning.options->cluster.add_to(pruning.parser);
}

}  // namespace lazuli::cli
