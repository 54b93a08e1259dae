// lazuli profile
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "cli/overview.h"
#include "cli/streams.h"

namespace lazuli::cli {
namespace {

struct ProfileOptions {
  ClusterOption cluster;
  std::string job;
  bool json = false;
  bool heap = false;
};

void print_time(const store::Stats& stats, bool as_json) {
  const std::vector<ProfilePart> parts = profile_parts(stats);
  Json json = Json::array();
  for (const auto& [name, seconds, share, is_local] : parts) {
    Json part{{"function", name}, {"seconds", seconds}, {"share", share}};
    if (!is_local) part["locals"] = Json::array();
    (is_local ? json.back()["locals"] : json).push_back(part);
  }
  as_json ? print_json(json) : print_table(profile_table(parts));
}

void print_heap(const store::Stats& stats, bool as_json) {
  const std::vector<ProfilePart> parts = heap_parts(stats);
  Json json = Json::array();
  for (const auto& [name, bytes, share, is_local] : parts)
    json.push_back({{"data", name}, {"bytes", static_cast<uint64_t>(bytes)}, {"share", share}});
  as_json ? print_json(json) : print_table(heap_table(parts));
  if (parts.empty()) tell("No node has found a megabyte of live data.\n");
}

void profile(const ProfileOptions& options) {
  store::Client client(options.cluster.load());
  with_job(client, options.job, [&](const Hash& job) {
    store::require_single(job);
    (options.heap ? print_heap : print_time)(client.status(job).stats(), options.json);
  });
}

}  // namespace

void add_profile_command(CLI::App& app) {
  const auto [parser, options] =
      Command<ProfileOptions>(app, "profile", "Show the share of a job's time that each function took",
                              "  lazuli profile $job\n  lazuli profile --heap $job", profile);
  parser.add_option("JOB", options->job, std::string(kJobHelp))->required();
  parser.add_flag("--heap", options->heap, "Show what filled its memory instead");
  parser.add_flag("--json", options->json, "Print JSON");
  options->cluster.add_to(parser);
}

}  // namespace lazuli::cli
