#include "cli/sources.h"

#include "cli/exit.h"

namespace lazuli::cli {
namespace {

store::Source to_source(syntax::ModuleFile module) {
  store::Source source;
  source.set_file_name(std::move(module.file_name));
  source.set_text(std::move(module.text));
  source.set_module(std::move(module.summary.name));
  for (const std::string& import : module.summary.imports) source.add_imports(import);
  return source;
}

auto refusing_large(const auto& read) {
  try {
    return read();
  } catch (const syntax::ProgramTooLarge& error) {
    throw ExitError(kUnavailable, error.what());
  }
}

store::Program gather(const auto& read) {
  store::Program program;
  for (syntax::ModuleFile& module : refusing_large(read))
    *program.add_sources() = to_source(std::move(module));
  return program;
}

}  // namespace

store::Source read_source(const std::filesystem::path& file, const syntax::Lookup& lookup) {
  return to_source(refusing_large([&] { return syntax::read_module(file, lookup); }));
}

store::Program gather_program(const std::filesystem::path& main_file, const syntax::Lookup& lookup) {
  return gather([&] { return syntax::read_program(main_file, lookup); });
}

store::Program gather_package(const std::filesystem::path& folder,
                              const std::vector<std::string>& extensions) {
  return gather([&] { return syntax::read_package(folder, extensions); });
}

store::FindModules module_finder(std::filesystem::path main_file, syntax::Lookup lookup) {
  return [main_file = std::move(main_file), lookup = std::move(lookup)](const std::vector<std::string>& names,
                                                                        store::Program& program) {
    syntax::Lookup others = lookup;
    for (const store::Source& source : program.sources()) others.skipped.insert(source.module());
    for (syntax::ModuleFile& module :
         refusing_large([&] { return syntax::read_imports(main_file, names, others); }))
      *program.add_sources() = to_source(std::move(module));
  };
}

}  // namespace lazuli::cli
