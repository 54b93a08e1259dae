#include "simulation/program.h"

#include <cstdio>
#include <cstdlib>
#include <map>

#include "cli/sources.h"
#include "code/compile.h"
#include "code/loader.h"
#include "machine/standalone.h"

namespace lazuli::simulation {

Program Program::compile(const std::filesystem::path& main_file, std::vector<std::string> arguments) {
  static std::map<std::filesystem::path, code::Executable> compiled;
  store::Program source = cli::gather_program(main_file);
  // The names go into the job's id and its code, and from there into the choice of its root and the sizes of
  // messages.
  for (store::Source& module : *source.mutable_sources())
    module.set_file_name(std::filesystem::path(module.file_name()).filename().string());
  if (!compiled.contains(main_file)) {
    code::CompileRequest request{.main = {source.sources(0).file_name(), source.sources(0).text()}};
    for (const store::Source& module : source.sources()) {
      if (&module != &source.sources(0))
        request.modules[module.module()] = {module.file_name(), module.text()};
    }
    request.is_trusted = true;
    request.cache_folder = LAZULI_COMPILER_CACHE;
    code::CompileResult result = code::compile(request);
    if (!result.ok()) throw Error("{}", result.error);
    compiled[main_file] = std::move(result.executable);
  }
  return {std::move(source), compiled[main_file], std::move(arguments)};
}

Answer Program::evaluate(bool searches_in_order) const {
  char* buffer = nullptr;
  size_t size = 0;
  std::FILE* output = open_memstream(&buffer, &size);
  std::FILE* log = std::fopen("/dev/null", "w");
  Answer answer;
  try {
    machine::evaluate(code::Loader::instance().load(executable),
                      {.arguments = arguments, .board = {.is_in_order = searches_in_order}},
                      {stdin, output, log});
  } catch (const Error& error) {
    answer.error = error.what();
  }
  LAZULI_CHECK(std::fclose(output) == 0 && std::fclose(log) == 0);
  if (answer.error.empty()) answer.output.assign(buffer, size);
  std::free(buffer);  // NOLINT(cppcoreguidelines-no-malloc)
  return answer;
}

}  // namespace lazuli::simulation
