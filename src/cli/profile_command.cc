// lazuli profile
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "cli/overview.h"

namespace lazuli::cli {
namespace {

struct ProfileOptions {
  ClusterOption cluster;
  std::string job;
  bool json = false;
};

void profile(const ProfileOptions& options) {
  store::Client client(options.cluster.load());
  with_job(client, options.job, [&](const Hash& job) {
    store::require_single(job);
    const std::vector<ProfilePart> parts = profile_parts(client.status(job).stats());
    Json json = Json::array();
    for (const auto& [name, seconds, share] : parts)
      json.push_back({{"function", name}, {"seconds", seconds}, {"share", share}});
    options.json ? print_json(json) : print_table(profile_table(parts));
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
