// lazuli user add, revoke, set, list
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/streams.h"
#include "store/client.h"
#include "store/encoding.h"
#include "store/limits.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kTrialBytes = 4096;

struct UserOptions {
  ClusterOption cluster;
  std::string name;
  std::string output;
  bool json = false;
};

struct AllowanceOptions {
  ClusterOption cluster;
  std::string name;
  std::optional<double> weight;
  double hours = 0;
  const CLI::Option* quota = nullptr;
  uint64_t quota_bytes = 0;
  bool ends_quota = false;
};

void check_name(const std::string& name) {
  if (!net::is_valid_user_name(name))
    throw ExitError(kWrongUsage, "a user's name is 1 to 64 letters, digits, '.', '_' and '-'");
}

void add(const UserOptions& options) {
  check_name(options.name);
  // Adding a user revokes their last credential, so first make sure that the new one has somewhere to go.
  const fs::path file = options.output.empty() ? options.name + ".toml" : options.output;
  if (exists(file)) throw Error("{} exists: remove it, or choose another file with --output", file.string());
  save_file(file, std::string(kTrialBytes, '\n'), 0600);
  fs::remove(fs::canonical(file));
  net::ClusterConfig config = options.cluster.load();
  config.credential = config.credential.for_user(store::Client(config).add_user(options.name));
  config.save(file);
  tell("Wrote {}. Give it to {}, and to nobody else.\n", file.string(), options.name);
}

void revoke(const UserOptions& options) { store::Client(options.cluster.load()).revoke_user(options.name); }

void set(const AllowanceOptions& options) {
  check_name(options.name);
  if (!options.weight && options.quota->empty() && !options.ends_quota)
    throw ExitError(kWrongUsage, "user set needs --weight, --quota or --no-quota");
  store::SetAllowance change;
  store::Allowance& allowance = *change.mutable_allowance();
  allowance.set_user(options.name);
  if (options.weight) allowance.set_weight(*options.weight);
  change.set_weight_ms(static_cast<uint64_t>(std::ceil(options.hours * (1h / 1ms))));
  if (!options.quota->empty()) allowance.set_quota_bytes(options.quota_bytes);
  change.set_ends_quota(options.ends_quota);
  store::Client client(options.cluster.load());
  const auto is_named = [&](const store::User& user) {
    return user.name() == options.name && user.serial() != 0;
  };
  const bool is_known = options.name == store::kOperator || std::ranges::any_of(client.users(), is_named);
  client.set_allowance(change);
  if (!is_known)
    tell("{} has no credential yet. The setting holds for jobs of --user {} too.\n", options.name,
         options.name);
}

void list(const UserOptions& options) {
  const std::vector<store::User> users = store::Client(options.cluster.load()).users();
  Json json = Json::array();
  for (const store::User& user : users) {
    json.push_back({{"name", user.name()}, {"revoked", user.revoked()}});
    const store::Allowance& allowed = user.allowance();
    if (allowed.has_weight()) json.back()["weight"] = allowed.weight();
    if (allowed.until_unix_ms() != 0) json.back()["weight_until_unix_ms"] = allowed.until_unix_ms();
    if (allowed.has_quota_bytes()) json.back()["quota_bytes"] = allowed.quota_bytes();
  }
  options.json ? print_json(json) : print_table(users_table(users));
}

}  // namespace

void add_user_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("user", "Manage users, with the cluster key")->require_subcommand(1);

  const Command<UserOptions> adding(group, "add",
                                    "Write a user's connection file, and revoke any earlier one",
                                    "  lazuli user add ada --output ada.toml", add);
  adding.parser.add_option("NAME", adding.options->name, "The user")->required();
  adding.parser
      .add_option("-o,--output", adding.options->output, "The file to write. The default is NAME.toml")
      ->type_name("FILE");
  adding.options->cluster.add_to(adding.parser);

  const Command<UserOptions> revoking(group, "revoke",
                                      "Make a user's connection file useless, and cancel their jobs",
                                      "  lazuli user revoke ada", revoke);
  revoking.parser.add_option("NAME", revoking.options->name, "The user")->required();
  revoking.options->cluster.add_to(revoking.parser);

  const auto [parser, allowed] = Command<AllowanceOptions>(
      group, "set", "Set a user's share of the cores, or of the replicas' disks",
      "  lazuli user set ada --weight 10 --for 12\n  lazuli user set bob --quota 200G", set);
  parser.add_option("NAME", allowed->name, "The user")->required();
  CLI::Option* weight =
      parser.add_option("--weight", allowed->weight, "Their share of the cores, against 1 for others")
          ->type_name("W")
          ->check(number_between(store::kLeastWeight, store::kMostWeight));
  parser.add_option("--for", allowed->hours, "Then the weight goes back to what it was")
      ->type_name("HOURS")
      ->check(number_between(1e-6, 1e5))
      ->needs(weight);
  CLI::Option* quota =
      add_size_option(parser, "--quota", allowed->quota_bytes, "The most that they may keep in the store");
  allowed->quota = quota;
  parser.add_flag("--no-quota", allowed->ends_quota, "Give them the usual share of the disks again")
      ->excludes(quota);
  allowed->cluster.add_to(parser);

  const Command<UserOptions> listing(group, "list", "List the users", "  lazuli user list", list);
  listing.parser.add_flag("--json", listing.options->json, "Print JSON");
  listing.options->cluster.add_to(listing.parser);
}

}  // namespace lazuli::cli
