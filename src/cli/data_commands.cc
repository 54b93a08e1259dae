// lazuli put, data
#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/descriptor.h"
#include "cli/commands.h"
#include "cli/data_names.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "cli/streams.h"

namespace lazuli::cli {
namespace {

struct DataOptions {
  ClusterOption cluster;
  std::string name;
  std::string file;
  std::string job;
  std::string user;
  bool is_shared = false;
  bool deletes = false;
  bool json = false;
};

void put(const DataOptions& options) {
  const std::string name = parse_data_name(options.name).name;
  if (options.name.find('=') != std::string::npos)
    throw ExitError(kWrongUsage, "the store chooses the version: give only a name");
  if (options.file.empty() == options.job.empty())
    throw ExitError(kWrongUsage, "give either FILE or --job JOB");
  store::Client client(options.cluster.load());
  store::NewData data{.name = name, .is_shared = options.is_shared, .user = options.user};
  const auto send = [&] { print(fmt::format("{}={}\n", data.name, client.put(data).version())); };
  if (!options.job.empty()) {
    return with_job(client, options.job, [&](const Hash& job) {
      data.job = job;
      send();
    });
  }
  const bool is_input = options.file == "-";
  const Descriptor file(is_input ? -1 : open(options.file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!is_input && !file.valid()) throw Error("cannot open {}: {}", options.file, system_reason());
  if (is_input) {
    data.size_bytes = input_bytes_left();
  } else if (std::filesystem::is_regular_file(options.file)) {
    data.size_bytes = std::filesystem::file_size(options.file);
  }
  data.read = [&](std::span<char> buffer) {
    const ssize_t size = is_input ? read_input(buffer) : read(file.get(), buffer.data(), buffer.size());
    if (size < 0) throw Error("cannot read {}: {}", options.file, system_reason());
    return static_cast<size_t>(size);
  };
  send();
}

void show(const std::vector<store::DataVersion>& versions, bool as_json) {
  Table rows{{"NAME", "VERSION", "SIZE", "OWNER", "SHARED", "PUT"}};
  Json json = Json::array();
  for (const store::DataVersion& data : versions) {
    rows.push_back({data.name(), std::to_string(data.version()), format_bytes(data.size_bytes()),
                    data.owner(), data.is_shared() ? "yes" : "no", format_date(data.put_unix_ms())});
    json.push_back({{"name", data.name()},
                    {"version", data.version()},
                    {"size_bytes", data.size_bytes()},
                    {"owner", data.owner()},
                    {"shared", data.is_shared()},
                    {"put_unix_ms", data.put_unix_ms()}});
  }
  as_json ? print_json(json) : print_table(rows);
}

void list_or_delete(const DataOptions& options) {
  DataName wanted = options.name.empty() && !options.deletes ? DataName() : parse_data_name(options.name);
  if (!wanted.job.empty()) throw ExitError(kWrongUsage, "a job's result is no stored data");
  if (wanted.owner.empty()) wanted.owner = options.user;
  store::Client client(options.cluster.load());
  if (options.deletes && client.remove_data(wanted.name, wanted.version, wanted.owner)) return;
  std::vector<store::DataVersion> versions;
  if (!options.deletes) versions = client.list_data(wanted.name);
  std::erase_if(versions, [&](const store::DataVersion& data) {
    return (wanted.version != 0 && data.version() != wanted.version) ||
           (!wanted.owner.empty() && data.owner() != wanted.owner);
  });
  if (versions.empty() && !wanted.name.empty()) throw Error("there is no data {}", printable(options.name));
  show(versions, options.json);
}

}  // namespace

void add_data_commands(CLI::App& app) {
  const Command<DataOptions> putting(
      app, "put", "Store a file or a job's result under a name, for jobs to attach with --data",
      "  lazuli put table table.bin\n  lazuli put table --job tuesday --shared", put);
  putting.parser.add_option("NAME", putting.options->name, "What programs give to readFile")->required();
  putting.parser.add_option("FILE", putting.options->file, "The data, or - for standard input")
      ->check((CLI::ExistingFile | CLI::IsMember({"-"})).description(""));
  putting.parser.add_option("--job", putting.options->job, "Store this job's output")->type_name("JOB");
  putting.parser.add_flag("--shared", putting.options->is_shared, "Let every user's jobs use this version");
  putting.parser.add_option("--user", putting.options->user, "With the cluster key: whose data it is")
      ->type_name("NAME");
  putting.options->cluster.add_to(putting.parser);

  const Command<DataOptions> listing(app, "data", "List stored data, or delete it",
                                     "  lazuli data\n  lazuli data --delete table=1", list_or_delete);
  listing.parser.add_option("NAME", listing.options->name, "Every version of NAME, or only NAME=VERSION");
  listing.parser.add_flag("--delete", listing.options->deletes, "Delete it. Jobs that have it keep it");
  listing.parser.add_option("--user", listing.options->user, "Only this user's")->type_name("NAME");
  listing.parser.add_flag("--json", listing.options->json, "Print JSON");
  listing.options->cluster.add_to(listing.parser);
}

}  // namespace lazuli::cli
