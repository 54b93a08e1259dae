// Each group of commands adds itself to the parser. A command runs as the parser's callback, and fails by
// throwing.
#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/input_file.h"
#include "net/config.h"
#include "net/socket_transport.h"
#include "store/client.h"
#include "syntax/imports.h"

namespace lazuli::cli {

// What followed "--" on the command line.
using Arguments = std::vector<std::string>;

void add_eval_command(CLI::App& app, const Arguments& arguments);
void add_run_command(CLI::App& app, const Arguments& arguments);
void add_job_commands(CLI::App& app, const Arguments& arguments);
void add_follow_command(CLI::App& app);
void add_get_command(CLI::App& app);
void add_usage_commands(CLI::App& app);
void add_profile_command(CLI::App& app);
void add_dashboard_command(CLI::App& app);
void add_resume_command(CLI::App& app);
void add_module_commands(CLI::App& app);
void add_data_commands(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_server_commands(CLI::App& app);
void add_user_commands(CLI::App& app);
void add_backup_commands(CLI::App& app);
void add_completion_command(CLI::App& app);

// A command whose options live in an Options, and which calls `action` with them.
template <typename Options>
struct Command {
  template <typename Action>
  Command(CLI::App& parent, const std::string& name, const std::string& summary, const std::string& examples,
          Action action)
      : parser(*parent.add_subcommand(name, summary)), options(std::make_shared<Options>()) {
    parser.footer("Examples:\n" + examples);
    parser.callback([action, options = options] { action(*options); });
  }

  CLI::App& parser;
  std::shared_ptr<Options> options;
};

// Options that several commands share.

struct ClusterOption {
  void add_to(CLI::App& parser);
  [[nodiscard]] bool given() const { return !path.empty(); }
  // Throws ExitError.
  [[nodiscard]] net::ClusterConfig load() const;

  std::string path;
};

// A program, where its imports come from, and the files that it may read.
struct ProgramOptions {
  void add_to(CLI::App& parser);
  // The modules that are in files, and the kernels.
  [[nodiscard]] store::Program gather() const;
  // Likewise those that only pushed modules import.
  [[nodiscard]] syntax::Lookup lookup() const;
  [[nodiscard]] store::Versions versions() const;
  // By the names that the program knows them by.
  [[nodiscard]] std::map<std::string, std::shared_ptr<InputFile>> open_files() const;

  std::string file;
  std::vector<std::string> folders;
  std::vector<std::string> pins;
  std::vector<std::string> extensions;
  std::vector<std::string> files;
  std::vector<std::string> data;
  std::vector<std::string> kernels;
  int64_t seed = 0;
  std::vector<std::pair<std::string, std::string>> renamed_files;  // Names, with their paths.
};

// What is needed to submit a job.
struct JobOptions {
  void add_to(CLI::App& parser);
  // Reads the sources. The input is read from standard input later, if at all.
  [[nodiscard]] store::Submission submission(const Arguments& arguments) const;

  ProgramOptions program;
  std::string key;
  std::string label;
  std::optional<std::string> rows_file;
  std::string user;
  uint64_t memory_bytes = 0;
  double seconds = 0;
  double cpu_seconds = 0;
  double snapshot_seconds = 0;
  int priority = 0;
};

// Prints the id of the job that `submit` makes.
void print_submitted(store::Client& client, const std::function<Hash()>& submit);
// After a submission: says so if its key named an earlier job. If `quiet`, only if that has no result.
void tell_of_repeat(store::Client& client, const Hash& job, bool quiet);

// What nodes and replicas take, and what the commands that start them pass on.
struct ServerOptions {
  void add_to(CLI::App& parser);
  void add_memory_to(CLI::App& parser);
  [[nodiscard]] net::LinkEmulation emulation() const;
  // Those that were given, each as --NAME=VALUE.
  [[nodiscard]] std::vector<std::string> arguments() const;

  double round_trip_ms = 0;
  double megabytes_per_second = 0;
  uint64_t node_memory_bytes = 0;
  uint64_t node_disk_bytes = UINT64_MAX;  // Unless it is given.
  std::string snapshots_folder;
  std::string log_level = "info";
  std::string log_format = "text";
  std::vector<const CLI::Option*> options;
};

void add_extension_option(CLI::App& parser, std::vector<std::string>& extensions);
CLI::Validator number_between(double least, double most);
CLI::Option* add_size_option(CLI::App& parser, const std::string& name, uint64_t& bytes,
                             const std::string& help);
CLI::Option* add_node_count_option(CLI::App& parser, size_t& count, const std::string& help);
// Throws ExitError.
net::Address parse_address(const std::string& text);

}  // namespace lazuli::cli
