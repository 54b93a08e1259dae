// lazuli get
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <fstream>
#include <set>

#include "base/descriptor.h"
#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "cli/streams.h"
#include "store/encoding.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

struct GetOptions {
  ClusterOption cluster;
  std::string name;
  std::string folder;
};

// Names come from whoever submitted the job. One must stay inside the folder, and leave room for its path.
bool is_safe(const fs::path& path) {
  const auto is_unsafe = [](const fs::path& part) {
    return part == ".." || part == "." || part.native().size() > NAME_MAX;
  };
  return path.is_relative() && path.has_filename() && path.native().find('\0') == std::string::npos &&
         path.native().size() <= PATH_MAX / 4 && std::ranges::none_of(path, is_unsafe);
}

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  return first && second &&
         std::equal(std::istreambuf_iterator(first), {}, std::istreambuf_iterator(second), {});
}

// Files that are written aside, and then moved into a folder unless one would replace different contents.
class Delivery {
 public:
  explicit Delivery(const fs::path& folder)
      : folder_(folder), aside_(folder / fmt::format(".lazuli-{}", getpid())) {
    fs::create_directories(aside_);
  }
  Delivery(const Delivery&) = delete;
  Delivery& operator=(const Delivery&) = delete;
  ~Delivery() {
    std::error_code ignored;
    fs::remove_all(aside_, ignored);
  }

  // Begins a file, and returns its name: the one wanted, if that is safe and free.
  fs::path add(fs::path name) {
    if (!is_safe(name)) name = name.filename();
    while (is_safe(name) && !is_free(name)) name = "_" + name.string();
    for (size_t number = 1; !is_safe(name) || !is_free(name); ++number) name = fmt::format("file{}", number);
    names_.insert(name);
    fs::create_directories((aside_ / name).parent_path());
    append(name, {});
    return name;
  }
  fs::path add(const fs::path& wanted, std::string_view bytes) {
    fs::path name = add(wanted);
    append(name, bytes);
    return name;
  }
  void append(const fs::path& name, std::string_view bytes) const {
    std::ofstream file(aside_ / name, std::ios::binary | std::ios::app);
    if (!(file << bytes << std::flush))
      throw Error("cannot write {}: {}", (folder_ / name).string(), system_reason());
  }

  void finish() const {
    for (const fs::path& name : names_) {
      if (fs::exists(folder_ / name) && !have_same_bytes(folder_ / name, aside_ / name))
        throw Error("{} exists, with other contents: choose another folder",
                    printable((folder_ / name).string()));
    }
    for (const fs::path& name : names_) {
      fs::create_directories((folder_ / name).parent_path());
      fs::rename(aside_ / name, folder_ / name);
    }
  }

 private:
  // It is no file's or folder's yet, and does not lead through a file.
  [[nodiscard]] bool is_free(const fs::path& name) const {
    for (fs::path folder = name.parent_path(); !folder.empty(); folder = folder.parent_path()) {
      if (names_.contains(folder)) return false;
    }
    return !fs::exists(aside_ / name);
  }

  fs::path folder_;
  fs::path aside_;
  std::set<fs::path> names_;
};

fs::path path_of(const store::Source& source) {
  return absl::StrReplaceAll(source.module(), {{".", "/"}}) +
         (absl::EndsWithIgnoreCase(source.file_name(), ".lhs") ? ".lhs" : ".hs");
}

std::string shell_word(std::string_view text) {
  const auto is_plain = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("_-+=./,:").find(c) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return std::string(text);
  return "'" + absl::StrReplaceAll(std::string(text), {{"'", R"('\'')"}}) + "'";
}

std::string options_of(const store::JobRecord& job) {
  std::string options;
  const store::JobLimits& limits = job.limits();
  if (limits.memory_bytes() > 0) options += fmt::format(" --memory {}", limits.memory_bytes());
  if (limits.seconds() > 0) options += fmt::format(" --time-limit {}", limits.seconds());
  if (limits.cpu_seconds() > 0) options += fmt::format(" --cpu-limit {}", limits.cpu_seconds());
  if (!job.label().empty()) options += " " + shell_word("--label=" + job.label());
  return options;
}

// In run.sh, which may be called from any folder.
std::string script_path(const fs::path& name) { return "\"$here\"/" + shell_word(name.string()); }

// The script attaches each file under the name that the program knows, wherever it had to be written.
void get_job(store::Client& client, const Hash& id, const fs::path& folder) {
  const store::JobRecord job = client.job(id);
  const auto program = store::decode<store::Program>(job.program());
  Delivery delivery(folder);
  for (int i = 1; i < program.sources_size(); ++i)
    delivery.add(path_of(program.sources(i)), program.sources(i).text());
  const fs::path main = delivery.add(fs::path(job.main_file()).filename(), program.sources(0).text());
  const fs::path script = delivery.add("run.sh");
  const fs::path input = delivery.add("input");

  std::string command = "lazuli run" + options_of(job);
  std::deque<std::pair<fs::path, uint64_t>> parts;  // Of the input, with the bytes that each still lacks.
  const auto attach = [&](const std::string& known_as) {
    const bool could_be_imported = known_as.ends_with(".hs") || known_as.ends_with(".lhs");
    fs::path name = delivery.add(known_as + (could_be_imported ? ".txt" : ""));
    const bool is_relative = !known_as.empty() && !known_as.starts_with('/');
    command +=
        fmt::format(" --file-as {} {}", shell_word((is_relative ? "./" : "") + known_as), script_path(name));
    if (name != known_as)
      tell("The program reads {}, which was written to {}.\n", printable(known_as), printable(name.string()));
    return name;
  };
  for (const store::AttachedFile& file : job.input().files())
    parts.emplace_back(attach(file.name()), file.size_bytes());
  for (const store::DataVersion& data : job.data()) {
    const fs::path name = attach(data.name());
    client.read_data(data, id, [&](std::string_view bytes) { delivery.append(name, bytes); });
  }
  parts.emplace_back(input, UINT64_MAX);
  command += R"( "$@" )" + script_path(main);
  if (!job.arguments().empty()) command += " --";
  for (const std::string& argument : job.arguments()) command += " " + shell_word(argument);
  command += " < " + script_path(input);

  client.input(id, job.input(), [&](std::string_view bytes) {
    while (!bytes.empty()) {
      auto& [name, lacking] = parts.front();
      const std::string_view piece = bytes.substr(0, lacking);
      delivery.append(name, piece);
      bytes.remove_prefix(piece.size());
      lacking -= piece.size();
      if (lacking == 0) parts.pop_front();
    }
  });
  delivery.append(
      script,
      fmt::format(
          "#!/bin/sh\n# Job {}\nhere=$(CDPATH= cd -- \"$(dirname -- \"$0\")\" && pwd) &&\n  exec {}\n",
          id.hex(), command));
  delivery.finish();
  fs::permissions(folder / script, fs::perms::owner_exec, fs::perm_options::add);
  tell("{} runs the job again.\n", (folder / script).string());
}

// Beyond ASCII, the store says whether the first letter is a capital.
bool could_name_module(std::string_view name) {
  return !name.empty() && (absl::ascii_isupper(name[0]) || !absl::ascii_isascii(name[0]));
}

void get(const GetOptions& options) {
  store::Client client(options.cluster.load());
  if (!could_name_module(options.name))
    return with_job(client, options.name, [&](const Hash& job) { get_job(client, job, options.folder); });
  if (const std::optional<Hash> job = find_job(client, options.name))
    return get_job(client, *job, options.folder);

  const size_t equals = options.name.find('=');
  uint64_t version = 0;
  if (equals != std::string::npos &&
      (!absl::SimpleAtoi(options.name.substr(equals + 1), &version) || version == 0))
    throw ExitError(kWrongUsage,
                    fmt::format("'{}' is neither a job nor MODULE=VERSION", printable(options.name)));
  const store::Source source = client.module(options.name.substr(0, equals), version);
  Delivery delivery(options.folder);
  const fs::path file = delivery.add(path_of(source), source.text());
  delivery.finish();
  tell("Wrote {}={} to {}.\n", source.module(), source.version(), (options.folder / file).string());
}

}  // namespace

void add_get_command(CLI::App& app) {
  const auto [parser, options] = Command<GetOptions>(
      app, "get", "Write a job's sources, input and command line, or a pushed module's text, to a folder",
      "  lazuli get tuesday again && again/run.sh\n  lazuli get Graphs=3 .", get);
  parser.add_option("JOB", options->name, "A job, or else MODULE or MODULE=VERSION")->required();
  parser.add_option("DIR", options->folder, "The folder to write to")->required();
  options->cluster.add_to(parser);
}

}  // namespace lazuli::cli
