#include "simulation/program.h"

#include <cstdio>
#include <map>

#include "cli/sources.h"
#include "code/compile.h"
#include "code/loader.h"
#include "machine/standalone.h"
#include "store/output_splitter.h"

namespace lazuli::simulation {

std::map<std::string, std::string> contents_of(const store::Files& files,
                                               const std::vector<std::string>& pages) {
  std::map<uint32_t, std::string> by_number;
  for (const std::string& page : pages)
    store::for_each_piece(page, [&](uint32_t number, std::string_view bytes) { by_number[number] += bytes; });
  std::map<std::string, std::string> by_path;
  for (const store::Files::File& file : files.list()) {
    LAZULI_CHECK(by_number[file.number()].size() == file.size_bytes());
    by_path[file.path()] = by_number[file.number()];
  }
  return by_path;
}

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
  std::FILE* log = std::fopen("/dev/null", "w");
  Answer answer;
  std::vector<std::string> pages;
  store::OutputSplitter splitter([&](std::string_view bytes) { answer.output += bytes; },
                                 [&](std::string_view page) { pages.emplace_back(page); });
  const auto output = [&](std::string_view bytes) { splitter.append(bytes); };
  try {
    machine::evaluate(code::Loader::instance().load(executable),
                      {.arguments = arguments, .board = {.is_in_order = searches_in_order}},
                      {stdin, output, log});
    pages.push_back(splitter.last_page());
    answer.files = contents_of(splitter.files(), pages);
  } catch (const Error& error) {
    answer = {.error = error.what()};
  }
  LAZULI_CHECK(std::fclose(log) == 0);
  return answer;
}

}  // namespace lazuli::simulation
