// lazuli run
#include <atomic>
#include <csignal>

#include "cli/commands.h"
#include "cli/data_names.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/output_folder.h"
#include "cli/result_lines.h"
#include "cli/status_line.h"
#include "cli/streams.h"
#include "cli/temporary_cluster.h"
#include "store/client.h"

namespace lazuli::cli {
namespace {

struct RunOptions {
  JobOptions job;
  ClusterOption cluster;
  LayoutOptions layout;
  ServerOptions server;
  std::string trace_file;
  std::string output_dir = "out";
  bool quiet = false;
};

// A wrapper such as `timeout` passes on the signal that the terminal has already sent to its whole group.
constexpr Duration kEchoTime = 1s;

std::atomic<Time> interrupted_at = kNever;
std::atomic<store::Client*> current_client = nullptr;

// The first signal asks for a tidy end. A later one that is no echo of it ends the program at once.
void catch_interruptions() {
  struct sigaction action{};
  action.sa_handler = [](int number) {
    if (Time first = kNever; interrupted_at.compare_exchange_strong(first, now())) {
      if (store::Client* client = current_client) client->interrupt();
    } else if (now() - first > kEchoTime) {
      std::signal(number, SIG_DFL);
      std::raise(number);
    }
  };
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
}

void throw_if_interrupted() {
  if (interrupted_at.load() != kNever) throw Error("interrupted");
}

class InterruptibleClient : public store::Client {
 public:
  explicit InterruptibleClient(const net::ClusterConfig& config) : Client(config) { current_client = this; }
  ~InterruptibleClient() { current_client = nullptr; }
};

// Exit 69 would say that the job never runs.
[[noreturn]] void rethrow_after_submitting(const store::StoreError& error, const Hash& job,
                                           const std::string& key) {
  if (error.exit_code() == kFailed) throw ExitError(kFailed, error.what());
  note_key_to_repeat(key);
  throw ExitError(
      kUnknown,
      fmt::format("{}\nJob {} was submitted, and may still run or be saved: repeat the command with --id {}",
                  error.what(), job.hex(), key));
}

store::JobStatus cancel(store::Client& client, const Hash& job) {
  try {
    return client.cancel(job);
  } catch (const store::StoreError& error) {
    throw ExitError(error.exit_code() == kFailed ? kFailed : kUnknown,
                    fmt::format("cannot cancel the job {}: {}", job.hex(), error.what()));
  }
}

// On a temporary cluster there is nothing to cancel: the job goes with the cluster.
store::JobStatus submit_and_wait(store::Client& client, const store::Submission& submission, bool temporary,
                                 bool quiet) {
  const StatusLine line(!quiet);
  std::optional<Hash> job;
  try {
    throw_if_interrupted();
    if (isatty(STDIN_FILENO) != 1) line.show("compiling");
    job = client.submit(submission);
    line.show("");
    tell_of_repeat(client, *job, quiet);
    const Time start = now();
    return client.wait(*job, [&](const store::JobStatus& status) {
      line.show(progress_line(status, seconds(now() - start)));
    });
  } catch (const store::Interrupted&) {
    if (!job) throw Error("interrupted before the job was submitted");
    if (temporary) throw Error("the job was cancelled");
    return cancel(client, *job);
  } catch (const store::StoreError& error) {
    if (!job) throw;
    rethrow_after_submitting(error, *job, client.receipt().repeat_key);
  }
}

void run(const RunOptions& options, const Arguments& arguments) {
  store::Submission submission = options.job.submission(arguments);
  if (options.cluster.given() && options.layout.given() && !options.quiet) {
    tell("{} is ignored: the job runs on the cluster {}.\n",
         options.layout.nodes > 0 ? "--nodes" : "--threads", options.cluster.path);
  }
  catch_interruptions();
  std::optional<TemporaryCluster> temporary;
  if (!options.cluster.given()) {
    temporary.emplace(LocalCluster::Shape{options.layout, options.server.arguments()}, throw_if_interrupted);
  }
  InterruptibleClient client(temporary ? temporary->config() : options.cluster.load());
  submission.feeds = find_feeds(client, options.job.program);
  const store::JobStatus status = submit_and_wait(client, submission, temporary.has_value(), options.quiet);
  const Hash job = Hash::from_bytes(status.id());
  tell("{}", status.stats().log());
  int trace_code = 0;
  try {
    if (!options.trace_file.empty()) save_output(options.trace_file, client.trace(job));
  } catch (const Error& error) {
    trace_code = report(fmt::format("no timeline was written: {}", error.what()), kFailed);
  }
  try {
    if (status.has_rows()) {
      print_result_lines(client, job, {options.output_dir, /*waits=*/true});
    } else {
      store::require_saved(status);
      print_result(client, job, {options.output_dir, /*waits=*/true}, print);
    }
  } catch (const store::StoreError& error) {
    rethrow_after_submitting(error, job, client.receipt().repeat_key);
  }
  if (trace_code != 0) throw ExitError(trace_code, "");
  if (options.quiet) return;
  tell("{}", summary(status));
  if (!temporary) tell("Saved as job {}\n", job.hex());
}

}  // namespace

void add_run_command(CLI::App& app, const Arguments& arguments) {
  auto [parser, options] = Command<RunOptions>(
      app, "run",
      "Run a program on a cluster, a temporary local one unless one is named, and print its result",
      "  lazuli run Queens.hs -- 14\n  lazuli run --nodes 4 --trace job.json Queens.hs -- 14\n"
      "  lazuli run --cluster ada.toml Solve.hs < problem.cnf",
      [&arguments](const RunOptions& given) { run(given, arguments); });
  options->job.add_to(parser);
  options->cluster.add_to(parser);
  parser.add_option("--trace", options->trace_file, "Also write the job's timeline, for Perfetto")
      ->type_name("FILE")
      ->excludes("--each");
  add_output_dir_option(parser, options->output_dir);
  parser.add_flag("-q,--quiet", options->quiet, "Show neither progress nor the speedup");
  options->layout.add_to(parser);
  options->server.add_memory_to(parser);
  options->server.add_to(parser);
}

}  // namespace lazuli::cli
