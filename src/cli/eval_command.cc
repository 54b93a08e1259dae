// lazuli eval
#include <algorithm>
#include <fstream>
#include <set>

#include "base/descriptor.h"
#include "cli/commands.h"
#include "cli/data_names.h"
#include "cli/exit.h"
#include "cli/job_names.h"
#include "cli/output_folder.h"
#include "cli/streams.h"
#include "code/code_place.h"
#include "code/compile.h"
#include "code/loader.h"
#include "machine/standalone.h"
#include "packages/library_names.h"
#include "store/client.h"
#include "store/output_splitter.h"

namespace lazuli::cli {
namespace {

struct EvalOptions {
  ProgramOptions program;
  ClusterOption cluster;
  bool no_optimise = false;
  std::string cache_folder;
  std::string output_dir = "out";
  uint64_t memory_bytes = machine::Options().heap.limit_bytes;
  uint64_t nursery_bytes = 0;
  bool stats = false;
};

code::CompileResult compile(const store::Program& program, const EvalOptions& options) {
  code::CompileRequest request{
      .optimise = !options.no_optimise, .is_trusted = true, .cache_folder = options.cache_folder};
  for (const store::Source& source : program.sources()) {
    (&source == &program.sources(0) ? request.main : request.modules[source.module()]) = {source.file_name(),
                                                                                          source.text()};
  }
  for (const store::Kernel& kernel : program.kernels()) request.kernels[kernel.name()] = kernel.module();
  request.seed = program.seed();
  return code::compile(request);
}

bool may_mean_pushed_modules(const store::Program& program) {
  std::set<std::string> names;
  for (const store::Source& source : program.sources())
    names.insert(source.imports().begin(), source.imports().end());
  for (const store::Source& source : program.sources()) names.erase(source.module());
  return !std::ranges::all_of(names, packages::was_always_in_library);
}

bool is_refusal_of_imports(const Error& error) {
  const auto* refusal = dynamic_cast<const store::StoreError*>(&error);
  return refusal != nullptr && refusal->exit_code() == kFailed;
}

// The cluster is needed only for pins, or if the files here are not enough, so eval works while it is down.
code::Executable build(const EvalOptions& options) {
  const store::Program local = options.program.gather();
  const store::Versions pins = options.program.versions();
  const auto resolved = [&] { return store::Client(options.cluster.load()).resolve(local, pins); };
  code::CompileResult result = compile(pins.empty() ? local : resolved(), options);
  if (result.status == code::CompileResult::Status::Refused && pins.empty() && options.cluster.given()) {
    try {
      result = compile(resolved(), options);
    } catch (const Error& error) {
      if (is_refusal_of_imports(error)) throw;
      result.error += fmt::format("\nPushed modules could not be looked up: {}", error.what());
    }
  } else if (result.ok() && pins.empty() && options.cluster.given() && may_mean_pushed_modules(local)) {
    try {
      resolved();
    } catch (const Error& error) {
      if (is_refusal_of_imports(error)) throw;
      tell("Imports are taken from the library, since pushed modules could not be looked up: {}\n",
           error.what());
    }
  }
  if (result.ok()) return std::move(result.executable);
  throw ExitError(result.status == code::CompileResult::Status::Unavailable ? kUnavailable : kFailed,
                  result.error);
}

void read_data(store::Client& client, const DataName& data, const store::Client::Sink& sink) {
  if (data.job.empty())
    return client.read_data(client.find_data(data.name, data.version, data.owner), std::nullopt, sink);
  const Hash job = find_source(client, data.job);
  store::require_single(job);
  client.wait(job);
  const store::Manifest saved = client.saved(job);
  data.path.empty() ? client.result(job, saved, sink) : client.file(job, saved.written(), data.path, sink);
}

// Into a file that has no name.
std::shared_ptr<InputFile> download(const ClusterOption& cluster, const DataName& data) {
  store::Client client(cluster.load());
  std::string path = std::filesystem::temp_directory_path() / "lazuli-data-XXXXXX";
  const auto require = [&](bool is_done) {
    if (!is_done)
      throw Error("cannot hold {} in a temporary file (set TMPDIR to choose where): {}", data.name,
                  system_reason());
  };
  const Descriptor file(mkstemp(path.data()));
  require(file.valid());
  std::ofstream out(path, std::ios::binary);
  std::filesystem::remove(path);
  read_data(client, data, [&](std::string_view bytes) { require((out << bytes).good()); });
  out.close();
  require(out.good());
  return std::make_shared<InputFile>(fmt::format("/proc/self/fd/{}", file.get()), /*stays_open=*/true);
}

void evaluate(const EvalOptions& options, const Arguments& arguments) {
  const Time start = now();
  const code::Executable executable = build(options);
  const Header entry = code::Loader::instance().load(executable);
  const Time compiled = now();
  machine::Options settings{.arguments = arguments};
  for (const code::NamedBlock& block : executable.blocks) settings.blocks.push_back(block.hash);
  settings.heap.nursery_bytes = options.nursery_bytes;
  settings.heap.limit_bytes = options.memory_bytes;
  OutputFolder folder(options.output_dir);
  store::OutputSplitter splitter(print, [&](std::string_view page) { folder.add_page(page); });
  machine::Streams streams{.input = input_file(),
                           .output = [&](std::string_view bytes) { splitter.append(bytes); },
                           .keeps_input = executable.mentions("Lazuli.Search.")};
  auto files = options.program.open_files();
  for (const DataName& data : data_names(options.program)) files[data.name] = download(options.cluster, data);
  for (const auto& [name, file] : files) {
    settings.files.push_back(name);
    streams.files.push_back(file.get());
  }
  heap::Statistics heap;
  try {
    heap = machine::evaluate(entry, std::move(settings), streams);
  } catch (const heap::OutOfMemory& error) {
    throw heap::OutOfMemory("{}", code::name_places(error.what(), executable));
  }
  folder.add_page(splitter.last_page());
  folder.add_list(splitter.files());
  folder.finish();
  if (!options.stats) return;
  tell(
      "compile_seconds {:.4f}\nrun_seconds {:.4f}\ncollection_seconds {:.4f}\nallocated_bytes {}\n"
      "promoted_bytes {}\npeak_live_bytes {}\nminor_collections {}\nmajor_collections {}\n",
      seconds(compiled - start), seconds(now() - compiled), seconds(heap.collection_time),
      heap.allocated_bytes, heap.promoted_bytes, heap.peak_live_bytes, heap.minor_collections,
      heap.major_collections);
}

}  // namespace

void add_eval_command(CLI::App& app, const Arguments& arguments) {
  auto [parser, options] =
      Command<EvalOptions>(app, "eval", "Evaluate a program in one process, ignoring sparks",
                           "  lazuli eval Queens.hs -- 12\n  lazuli eval --stats Sort.hs < words.txt",
                           [&arguments](const EvalOptions& given) { evaluate(given, arguments); });
  options->program.add_to(parser);
  add_size_option(parser, "--memory", options->memory_bytes, "Fail if the program holds more than this");
  options->cluster.add_to(parser);
  add_output_dir_option(parser, options->output_dir);
  parser.add_flag("--stats", options->stats, "Print times and heap counters to standard error");
  parser.add_option("--cache", options->cache_folder, "Keep compiled code here between runs")
      ->type_name("DIR")
      ->envname("LAZULI_CACHE");
  parser.add_flag("--no-optimise", options->no_optimise, "Skip the optimiser, to check it");
  add_size_option(parser, "--nursery", options->nursery_bytes, "Fix the nursery's size")
      ->envname("LAZULI_NURSERY_BYTES");
}

}  // namespace lazuli::cli
