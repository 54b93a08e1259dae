// lazuli profile
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "cli/streams.h"
#include "store/encoding.h"

namespace lazuli::cli {
namespace {

struct ProfileOptions {
  ClusterOption cluster;
  std::string job;
  bool json = false;
};

// What is no function is in brackets.
std::vector<std::pair<std::string, double>> parts_of(const store::Stats& stats) {
  std::vector<std::pair<std::string, double>> parts;
  for (const store::Profile::Function& function : stats.profile().functions())
    parts.emplace_back(function.name(), function.seconds());
  parts.emplace_back("(other)", stats.profile().other_seconds());
  parts.emplace_back("(collecting)", store::counter(stats, "collecting_seconds"));
  parts.emplace_back("(communicating)", store::counter(stats, "communicating_seconds"));
  std::erase_if(parts, [](const auto& part) { return part.second <= 0; });
  return parts;
}

void profile(const ProfileOptions& options) {
  store::Client client(options.cluster.load());
  with_job(client, options.job, [&](const Hash& job) {
    store::require_single(job);
    const auto parts = parts_of(client.status(job).stats());
    double total = 0;
    for (const auto& [name, time] : parts) total += time;
    Table rows{{"SHARE", "TIME", "FUNCTION"}};
    Json json = Json::array();
    for (const auto& [name, time] : parts) {
      rows.push_back({fmt::format("{:4.1f}%", 100 * time / total), format_seconds(time), printable(name)});
      json.push_back({{"function", name}, {"seconds", time}, {"share", time / total}});
    }
    options.json ? print_json(json) : print_table(rows);
  });
}

}  // namespace

void add_profile_command(CLI::App& app) {
  const auto [parser, options] =
      Command<ProfileOptions>(app, "profile", "Show the share of a job's time that each function took",
                              "  lazuli profile $job", profile);
  parser.add_option("JOB", options->job, std::string(kJobHelp))->required();
  parser.add_flag("--json", options->json, "Print JSON");
  options->cluster.add_to(parser);
}

}  // namespace lazuli::cli
