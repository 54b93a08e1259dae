// lazuli resume
#include "cli/commands.h"
#include "cli/job_names.h"

namespace lazuli::cli {
namespace {

struct ResumeOptions {
  ClusterOption cluster;
  std::string job;
  std::string key;
  double seconds = 0;
  double cpu_seconds = 0;
};

void resume(const ResumeOptions& options) {
  store::Client client(options.cluster.load());
  store::JobLimits limits;
  limits.set_seconds(options.seconds);
  limits.set_cpu_seconds(options.cpu_seconds);
  const auto go_on_from = [&](const Hash& job) {
    print_submitted(client, [&] { return client.resume(job, limits, options.key); });
  };
  with_job(client, options.job, go_on_from, options.key);
}

}  // namespace

void add_resume_command(CLI::App& app) {
  const auto [parser, options] = Command<ResumeOptions>(
      app, "resume",
      "Start a job that goes on from the last snapshot of one that was cancelled or passed a limit",
      "  job=$(lazuli resume $job --time-limit 86400)", resume);
  parser.add_option("JOB", options->job, std::string(kJobHelp))->required();
  parser.add_option("--time-limit", options->seconds, "Fail the new job if it runs for longer than this")
      ->type_name("SECONDS")
      ->check(number_between(0.001, 1e9));
  parser
      .add_option("--cpu-limit", options->cpu_seconds,
                  "Fail the new job if it evaluates for longer than this on all nodes")
      ->type_name("SECONDS")
      ->check(number_between(0.001, 1e12));
  parser
      .add_option("--id", options->key,
                  "A name for the new job. Repeating the command with it starts no second one")
      ->type_name("KEY")
      ->take_last();
  options->cluster.add_to(parser);
}

}  // namespace lazuli::cli
