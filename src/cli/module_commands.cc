// lazuli push, modules
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/format.h"
#include "cli/push_folder.h"
#include "cli/streams.h"
#include "packages/library_names.h"
#include "store/client.h"

namespace lazuli::cli {
namespace {

struct ModuleOptions {
  ClusterOption cluster;
  std::string file;
  std::string user;
  std::vector<std::string> extensions;
  std::string module;
  bool json = false;
  bool retires = false;
  bool skips = false;
};

void push(const ModuleOptions& options) {
  store::Client client(options.cluster.load());
  const PushedFiles files = gather_push(options.file, options.extensions);
  for (const store::ModuleVersion& pushed :
       files.is_folder ? push_folder(client, files, options.user,
                                     options.skips ? Unsupported::kSkip : Unsupported::kRefuse)
                       : client.push(files.modules, options.user, /*is_whole_package=*/false, files.cabal))
    print(fmt::format("{}={}\n", pushed.module(), pushed.version()));
}

void retire(const ModuleOptions& options) {
  const net::ClusterConfig config = options.cluster.load();
  store::Client client(config);
  store::Program last;
  store::Source& source = *last.add_sources();
  source.set_module(options.module);
  source.set_file_name("<retired>");
  source.set_text(packages::retirement_text(options.module));
  const std::vector<store::ModuleVersion> versions = client.modules(options.module);
  client.push(last, config.credential.identity.is_member() && !versions.empty() ? versions[0].owner() : "");
}

void list(const ModuleOptions& options) {
  if (options.retires) return retire(options);
  Table rows{{"MODULE", "VERSION", "OWNER", "PUSHED", "SHA-256"}};
  Json json = Json::array();
  for (const store::ModuleVersion& found : store::Client(options.cluster.load()).modules(options.module)) {
    const std::string hash = Hash::from_bytes(found.hash()).hex();
    rows.push_back({found.module(), std::to_string(found.version()), found.owner(),
                    format_date(found.pushed_unix_ms()), hash});
    json.push_back({{"module", found.module()},
                    {"version", found.version()},
                    {"owner", found.owner()},
                    {"pushed_unix_ms", found.pushed_unix_ms()},
                    {"hash", hash}});
  }
  options.json ? print_json(json) : print_table(rows);
}

}  // namespace

void add_module_commands(CLI::App& app) {
  const Command<ModuleOptions> pushing(
      app, "push", "Check a module or a package and publish it, for anyone's later jobs to import",
      "  lazuli push Graphs.hs\n  lazuli push logict-0.8", push);
  pushing.parser
      .add_option("FILE", pushing.options->file,
                  "The module, or a folder of modules, which may have a Cabal file")
      ->required()
      ->check(CLI::ExistingPath);
  pushing.parser.add_option("--user", pushing.options->user, "With the cluster key: whose module it is")
      ->type_name("NAME");
  pushing.parser.add_flag("--skip-unsupported", pushing.options->skips,
                          "Publish those of the folder's modules that compile, and list the others");
  add_extension_option(pushing.parser, pushing.options->extensions);
  pushing.options->cluster.add_to(pushing.parser);

  const Command<ModuleOptions> listing(app, "modules", "List the pushed modules, or every version of one",
                                       "  lazuli modules\n  lazuli modules Graphs", list);
  CLI::Option* module =
      listing.parser.add_option("MODULE", listing.options->module, "List this module's versions");
  listing.parser
      .add_flag("--retire", listing.options->retires,
                "Leave its name to the library, which has gained a module of that name")
      ->needs(module);
  listing.parser.add_flag("--json", listing.options->json, "Print JSON");
  listing.options->cluster.add_to(listing.parser);
}

}  // namespace lazuli::cli
