// lazuli get
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <set>

#include "cli/commands.h"
#include "cli/delivery.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "cli/rows_file.h"
#include "cli/run_script.h"
#include "cli/streams.h"
#include "store/encoding.h"
#include "syntax/module_text.h"
#include "syntax/packages.h"
#include "syntax/source.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

struct GetOptions {
  ClusterOption cluster;
  std::string name;
  std::string folder;
};

constexpr const char* kScript = "run.sh";

fs::path add_module(Delivery& delivery, const store::Source& source) {
  fs::path path = absl::StrReplaceAll(source.module(), {{".", "/"}}) +
                  (syntax::is_literate(source.file_name()) ? ".lhs" : ".hs");
  delivery.add_exactly(path, syntax::file_contents(source.text()));
  return path;
}

// Returns the main module's file. No other file may be taken for a module that the program imports.
fs::path add_program(Delivery& delivery, const store::Program& program, const fs::path& folder) {
  for (int i = 1; i < program.sources_size(); ++i) add_module(delivery, program.sources(i));
  std::set<std::string> imports{"Prelude"};
  for (const store::Source& source : program.sources())
    imports.insert(source.imports().begin(), source.imports().end());
  std::set<fs::path> must_be_absent;
  for (const std::string& module : imports) {
    for (const char* ending : {".hs", ".lhs"}) {
      const fs::path path = absl::StrReplaceAll(module, {{".", "/"}}) + ending;
      if (delivery.has(path)) break;
      must_be_absent.insert(path);
      if (std::error_code ignored; fs::is_regular_file(folder / path, ignored))
        throw Error("{} would take the place of the job's {}: choose another folder",
                    printable((folder / path).string()), printable(module));
    }
  }
  const store::Source& main = program.sources(0);
  fs::path name = fs::path(main.file_name()).filename();
  if (must_be_absent.contains(name) || name.native().size() >= NAME_MAX)
    name = syntax::is_literate(main.file_name()) ? "main.lhs" : "main.hs";
  return delivery.add(name, syntax::file_contents(main.text()));
}

void get_job(store::Client& client, const Hash& id, const fs::path& folder) {
  const store::JobRecord job = client.job(id);
  const auto program = store::decode<store::Program>(job.program());
  Delivery delivery(folder);
  delivery.add_exactly(kScript);
  JobFiles files{.input = delivery.add("input"), .main = add_program(delivery, program, folder)};
  std::deque<std::pair<fs::path, uint64_t>> parts;  // Of the input, with the bytes that each still lacks.
  const auto add_file = [&](const std::string& known_as) {
    const bool could_be_imported = known_as.ends_with(".hs") || known_as.ends_with(".lhs");
    fs::path name = delivery.add(known_as + (could_be_imported ? ".txt" : ""));
    if (name != known_as)
      tell("The program reads {}, which was written to {}.\n", printable(known_as), printable(name.string()));
    return name;
  };
  for (const store::AttachedFile& file : job.input().files())
    parts.emplace_back(files.attached.emplace_back(add_file(file.name())), file.size_bytes());
  parts.emplace_back(files.input, UINT64_MAX);
  std::vector<store::DataVersion> all_data(job.data().begin(), job.data().end());
  if (!job.feeds().empty()) std::ranges::copy(client.fed_data(id), std::back_inserter(all_data));
  for (const store::DataVersion& data : all_data) {
    const fs::path name = add_file(data.name());
    files.data[data.name()] = {name, data.size_bytes()};
    client.read_data(data, id, [&](std::string_view bytes) { delivery.append(name, bytes); });
  }
  for (const store::Kernel& kernel : program.kernels())
    files.kernels.emplace_back(kernel.name(), delivery.add(kernel.name() + ".wasm", kernel.module()));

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
  if (job.has_rows()) {
    std::string lines;
    client.rows(id, [&](const store::JobStatus& row, std::string_view /*output*/,
                        const store::Files& /*files*/) { lines += line_of(row.arguments()); });
    files.rows = delivery.add("rows", lines);
  }
  delivery.append(kScript, run_script(id, job, files, program.seed()));
  delivery.finish(kScript);
  tell("{} runs the job again.\n", (folder / kScript).string());
}

// With the hidden modules that it needs, since nothing else could import those. All are as their author named
// them.
void get_module(store::Client& client, const std::string& name, uint64_t version, const fs::path& folder) {
  std::deque<store::Source> sources{client.module(name, version)};
  std::set<std::string> seen{name};
  Delivery delivery(folder);
  std::string report;
  for (; !sources.empty(); sources.pop_front()) {
    const store::Source& source = sources.front();
    for (const std::string& import : source.imports()) {
      if (syntax::without_package(import) != import && seen.insert(import).second)
        sources.push_back(client.module(import, source.version()));
    }
    store::Source plain = source;
    plain.set_module(std::string(syntax::without_package(source.module())));
    plain.set_text(syntax::without_hidden(source.file_name(), source.text()));
    const fs::path file = folder / add_module(delivery, plain);
    report +=
        printable(fmt::format("Wrote {}={} to {}.", source.module(), source.version(), file.string())) + '\n';
  }
  delivery.finish();
  tell("{}", report);
}

// Beyond ASCII, the store says whether the first letter is a capital.
bool could_name_module(std::string_view name) {
  return !name.empty() && (absl::ascii_isupper(name[0]) || !absl::ascii_isascii(name[0]));
}

void get(const GetOptions& options) {
  store::Client client(options.cluster.load());
  if (!could_name_module(syntax::without_package(options.name)))
    return with_job(client, options.name, [&](const Hash& job) { get_job(client, job, options.folder); });
  if (const std::optional<Hash> job = find_job(client, options.name))
    return get_job(client, *job, options.folder);

  const size_t equals = options.name.find('=');
  uint64_t version = 0;
  if (equals != std::string::npos &&
      (!absl::SimpleAtoi(options.name.substr(equals + 1), &version) || version == 0))
    throw ExitError(kWrongUsage,
                    fmt::format("'{}' is neither a job nor MODULE=VERSION", printable(options.name)));
  get_module(client, options.name.substr(0, equals), version, options.folder);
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
