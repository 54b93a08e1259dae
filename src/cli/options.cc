#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include <algorithm>
#include <cmath>

#include "base/descriptor.h"
#include "base/passing_error.h"
#include "cli/commands.h"
#include "cli/data_names.h"
#include "cli/exit.h"
#include "cli/local_cluster.h"
#include "cli/rows_file.h"
#include "cli/sources.h"
#include "cli/streams.h"
#include "machine/input.h"
#include "net/socket.h"
#include "store/client.h"

namespace lazuli::cli {
namespace {

constexpr int kMaxNodesPerMachine = 4096;

size_t read_standard_input(std::span<char> buffer) {
  const ssize_t size = read_input(buffer);
  if (size >= 0) return static_cast<size_t>(size);
  if (errno == EINTR) throw store::Interrupted();
  throw Error("cannot read the input: {}", system_reason());
}

// The parser's own conversion takes no fraction, and reads a leading zero as octal. So it gets only the unit.
std::string size_in_bytes(const std::string& text) {
  char* rest = nullptr;
  const long double number = std::strtold(text.c_str(), &rest);
  std::string unit = std::string("1 ") + rest;
  const bool is_size =
      rest != text.c_str() &&
      std::ranges::all_of(std::string_view(rest),
                          [](char letter) { return absl::ascii_isalpha(letter) || letter == ' '; }) &&
      CLI::AsSizeValue(/*kb_is_1000=*/false)(unit).empty();
  const long double bytes = is_size ? std::ceil(number * std::stold(unit)) : -1;
  if (!(number >= 0 && bytes >= 0 && bytes < 0x1p64L))
    throw CLI::ValidationError(text + " is not a size, such as 512M or 1.5G");
  return std::to_string(static_cast<uint64_t>(bytes));
}

}  // namespace

void ClusterOption::add_to(CLI::App& parser) {
  parser.add_option("--cluster", path, "A local cluster's folder, or a connection file")
      ->type_name("PATH")
      ->envname("LAZULI_CLUSTER");
}

net::ClusterConfig ClusterOption::load() const {
  if (!given()) throw ExitError(kWrongUsage, "name a cluster with --cluster PATH or LAZULI_CLUSTER");
  try {
    LocalCluster::refuse_copy(path);
    return net::ClusterConfig::load(path);
  } catch (const PassingError&) {
    throw;
  } catch (const Error& error) {
    throw ExitError(kUnavailable, error.what());
  }
}

void ProgramOptions::add_to(CLI::App& parser) {
  parser.add_option("FILE", file, "The main module. Its arguments follow --")
      ->required()
      ->check(CLI::ExistingFile);
  parser.add_option("-i", folders, "Look for imported modules here too, after FILE's own folder")
      ->type_name("DIR")
      ->delimiter(':')
      ->allow_extra_args(false)
      ->check(CLI::ExistingDirectory.description(""));
  add_extension_option(parser, extensions);
  parser
      .add_option("--pin", pins, "Import this version of a pushed module, with the imports that it had then")
      ->type_name("MODULE=VERSION")
      ->allow_extra_args(false);
  parser
      .add_option("--file", files, "Attach a file, which the program can read with readFile under this path")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->check(CLI::ExistingFile.description(""));
  parser.add_option("--file-as", renamed_files, "Attach the file at PATH, which the program reads as NAME")
      ->type_name("NAME PATH")
      ->allow_extra_args(false);
  parser
      .add_option("--data", data,
                  "Attach stored data, or what a job will save, for the program to read with readFile NAME")
      ->type_name("NAME[=VERSION|=job:JOB[/PATH]]")
      ->allow_extra_args(false);
  parser
      .add_option("--kernel", kernels, "Attach a WebAssembly program, which Control.Kernel can run as NAME")
      ->type_name("NAME=FILE")
      ->allow_extra_args(false);
  const auto read_seed = [this](const std::string& text) {
    if (!absl::SimpleAtoi(text, &seed))
      throw CLI::ValidationError("--seed", "it must be a whole number that fits an Int");
  };
  parser
      .add_option_function<std::string>("--seed", read_seed,
                                        "The seed of the global random generator. The default is 0")
      ->type_name("N");
}

std::map<std::string, std::shared_ptr<InputFile>> ProgramOptions::open_files() const {
  net::allow_many_descriptors();
  const size_t most_open = sysconf(_SC_OPEN_MAX) / 2;
  std::map<std::string, std::shared_ptr<InputFile>> opened;
  auto named = renamed_files;
  for (const std::string& path : files) named.emplace_back(path, path);
  std::map<std::string, std::string> paths;
  for (const auto& [name, path] : named) {
    if (!std::filesystem::is_regular_file(path))
      throw ExitError(kWrongUsage, fmt::format("--file takes a regular file, and {} is none", path));
    const std::string known_as = machine::attached_name(name);
    // `link/../x` is known as `x`, which is another file if `link` is a symbolic link.
    const std::string& other = paths.try_emplace(known_as, name == path ? known_as : path).first->second;
    if (!std::filesystem::exists(other)) paths[known_as] = path;
    if (!std::filesystem::equivalent(other, path)) {
      throw ExitError(
          kWrongUsage,
          fmt::format("the program would know both {} and {} as {}: use --file-as to give one another name",
                      other, path, known_as));
    }
    opened[known_as] = std::make_shared<InputFile>(path, opened.size() < most_open);
  }
  return opened;
}

syntax::Lookup ProgramOptions::lookup() const {
  syntax::Lookup lookup{.folders = {folders.begin(), folders.end()}, .extensions = extensions};
  for (const auto& [module, version] : versions()) lookup.skipped.insert(module);
  return lookup;
}

store::Program ProgramOptions::gather() const {
  store::Program program = gather_program(file, lookup());
  add_kernels(program, kernels);
  program.set_seed(seed);
  return program;
}

store::Versions ProgramOptions::versions() const {
  store::Versions versions;
  for (const std::string& pin : pins) {
    const size_t equals = pin.find('=');
    uint64_t version = 0;
    if (equals == std::string::npos || !absl::SimpleAtoi(pin.substr(equals + 1), &version) || version == 0) {
      throw ExitError(kWrongUsage, fmt::format("--pin takes MODULE=VERSION, not '{}'", pin));
    }
    const auto& [module, first] = *versions.try_emplace(pin.substr(0, equals), version).first;
    if (first != version)
      throw ExitError(kWrongUsage, fmt::format("{} is pinned to both {} and {}", module, first, version));
  }
  return versions;
}

void JobOptions::add_to(CLI::App& parser) {
  program.add_to(parser);
  parser
      .add_option("--each", rows_file,
                  "A sweep: one run for each line of this file, whose words follow the other arguments")
      ->type_name("ROWS")
      ->take_last();
  parser.add_option("--id", key, "The same KEY, program and input name the same job")
      ->type_name("KEY")
      ->take_last();
  parser.add_option("--label", label, "Any text, to find the job by later")->type_name("TEXT")->take_last();
  add_size_option(parser, "--memory", memory_bytes, "Fail the job if it needs more memory than this")
      ->take_last();
  parser
      .add_option("--time-limit", seconds,
                  "Fail the job if it runs for longer than this, not counting the queue")
      ->type_name("SECONDS")
      ->check(number_between(0.001, 1e9))
      ->take_last();
  parser
      .add_option("--cpu-limit", cpu_seconds,
                  "Fail the job if it evaluates for longer than this on all nodes")
      ->type_name("SECONDS")
      ->check(number_between(0.001, 1e12))
      ->take_last();
  parser
      .add_option("--snapshot-every", snapshot_seconds,
                  "The longest time between two snapshots, whatever they cost")
      ->type_name("SECONDS")
      ->check(number_between(0.001, 1e9))
      ->take_last();
  parser
      .add_option("--priority", priority,
                  "Among your jobs, a higher one runs first, and takes cores from the others")
      ->type_name("N")
      ->take_last();
  parser.add_option("--user", user, "With the cluster key: whose job it is")->type_name("NAME");
}

store::Submission JobOptions::submission(const Arguments& arguments) const {
  store::Submission submission{.program = program.gather(),
                               .arguments = arguments,
                               .read_input = read_standard_input,
                               .input_bytes = input_bytes_left(),
                               .key = key,
                               .label = label,
                               .versions = program.versions(),
                               .user = user};
  for (const auto& [name, file] : program.open_files()) {
    submission.file_bytes += file->size_bytes();
    submission.files[name] = [file, offset = uint64_t{0}](std::span<char> buffer) mutable {
      const size_t size = file->read(offset, buffer);
      offset += size;
      return size;
    };
  }
  if (rows_file) submission.rows = read_rows(*rows_file);
  for (const DataName& data : data_names(program)) {
    if (!data.job.empty()) continue;
    submission.data[data.name] = data.version;
    submission.data_owners[data.name] = data.owner;
  }
  submission.limits.set_priority(priority);
  submission.limits.set_memory_bytes(memory_bytes);
  submission.limits.set_seconds(seconds);
  submission.limits.set_cpu_seconds(cpu_seconds);
  submission.limits.set_snapshot_seconds(snapshot_seconds);
  return submission;
}

void ServerOptions::add_to(CLI::App& parser) {
  options.push_back(parser.add_option("--log-level", log_level, "The least that is logged")
                        ->envname("LAZULI_LOG")
                        ->check(CLI::IsMember({"trace", "debug", "info", "warn", "error"})));
  options.push_back(parser.add_option("--log-format", log_format, "json writes one object a line")
                        ->check(CLI::IsMember({"text", "json"})));
  options.push_back(
      parser.add_option("--link-round-trip", round_trip_ms, "For benchmarks: add this to every round trip")
          ->type_name("MS")
          ->check(number_between(0.0, 1e4)));
  options.push_back(
      parser.add_option("--link-rate", megabytes_per_second, "For benchmarks: the most that a process sends")
          ->type_name("MB/S")
          ->check(number_between(0.0, 1e6)));
}

void ServerOptions::add_memory_to(CLI::App& parser) {
  options.push_back(
      add_size_option(parser, "--node-memory", node_memory_bytes, "The most memory that each node may use"));
  options.push_back(add_size_option(parser, "--node-disk", node_disk_bytes,
                                    "The most disk that a job may use on each node"));
  options.push_back(
      parser
          .add_option("--snapshots", snapshots_folder,
                      "A folder that all machines share, for snapshots that are too large for the replicas")
          ->type_name("DIR")
          ->transform([](const std::string& path) {
            return path.empty() ? path : std::filesystem::absolute(path).string();
          }));
}

net::LinkEmulation ServerOptions::emulation() const {
  return {Duration(static_cast<int64_t>(round_trip_ms * 1e6)), megabytes_per_second * 1e6};
}

std::vector<std::string> ServerOptions::arguments() const {
  std::vector<std::string> arguments;
  for (const CLI::Option* option : options) {
    if (!option->empty()) arguments.push_back(option->get_name() + "=" + option->results().back());
  }
  return arguments;
}

void add_extension_option(CLI::App& parser, std::vector<std::string>& extensions) {
  parser.add_option("-X", extensions, "Turn this extension on in every file that is read")
      ->type_name("EXTENSION")
      ->allow_extra_args(false)
      ->check([](const std::string& name) {
        const bool is_name = absl::ascii_isupper(name[0]) && std::ranges::all_of(name, absl::ascii_isalnum);
        return is_name ? "" : name + " is not the name of an extension";
      });
}

CLI::Validator number_between(double least, double most) {
  // A range alone lets NaN through.
  const auto refuse_nan = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
  };
  return (CLI::Range(least, most) & CLI::Validator(refuse_nan, "")).description("");
}

CLI::Option* add_size_option(CLI::App& parser, const std::string& name, uint64_t& bytes,
                             const std::string& help) {
  return parser.add_option(name, bytes, help + ", such as 512M or 1.5G")
      ->type_name("SIZE")
      ->transform(size_in_bytes);
}

CLI::Option* add_node_count_option(CLI::App& parser, size_t& count, const std::string& help) {
  return parser.add_option("-n,--nodes", count, help)
      ->type_name("N")
      ->check(CLI::Range(1, kMaxNodesPerMachine).description(""));
}

net::Address parse_address(const std::string& text) {
  try {
    return net::Address::parse(text);
  } catch (const Error& error) {
    throw ExitError(kWrongUsage, error.what());
  }
}

}  // namespace lazuli::cli
