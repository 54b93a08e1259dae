// lazuli user add, revoke, list
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/streams.h"
#include "store/client.h"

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

void add(const UserOptions& options) {
  if (!net::is_valid_user_name(options.name)) {
    throw ExitError(kWrongUsage, "a user's name is 1 to 64 letters, digits, '.', '_' and '-'");
  }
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

void list(const UserOptions& options) {
  const std::vector<store::User> users = store::Client(options.cluster.load()).users();
  Json json = Json::array();
  for (const store::User& user : users) json.push_back({{"name", user.name()}, {"revoked", user.revoked()}});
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

  const Command<UserOptions> listing(group, "list", "List the users", "  lazuli user list", list);
  listing.parser.add_flag("--json", listing.options->json, "Print JSON");
  listing.options->cluster.add_to(listing.parser);
}

}  // namespace lazuli::cli
