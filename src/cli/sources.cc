#include "cli/sources.h"

#include <algorithm>

#include "base/file.h"
#include "cli/exit.h"
#include "packages/folders.h"
#include "store/limits.h"
#include "syntax/read_package.h"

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

store::Program to_program(std::vector<syntax::ModuleFile> modules) {
  store::Program program;
  for (syntax::ModuleFile& module : modules) *program.add_sources() = to_source(std::move(module));
  return program;
}

// Of the folder that is pushed, or in which the file lies: see Note [Plain folders].
std::string folder_of(const std::filesystem::path& path, const PushedFiles& files) {
  std::filesystem::path folder = absolute(path);
  if (!files.is_folder) {
    for (auto parts = std::ranges::count(files.modules.sources(0).module(), '.'); parts >= 0; --parts) {
      if (folder.filename() == "." || folder.filename() == "..") folder = canonical(folder);
      folder = folder.parent_path();
    }
  }
  return packages::name_of_folder(folder);
}

}  // namespace

store::Program gather_program(const std::filesystem::path& main_file, const syntax::Lookup& lookup) {
  return to_program(refusing_large([&] { return syntax::read_program(main_file, lookup); }));
}

void add_kernels(store::Program& program, const std::vector<std::string>& kernels) {
  std::map<std::string, std::string> modules;
  size_t bytes = program.ByteSizeLong();
  for (const std::string& text : kernels) {
    const size_t equals = text.find('=');
    if (equals == std::string::npos || equals == 0)
      throw ExitError(kWrongUsage, fmt::format("--kernel takes NAME=FILE, not '{}'", text));
    const std::string path = text.substr(equals + 1);
    if (!std::filesystem::exists(path))
      throw ExitError(kWrongUsage, fmt::format("--kernel: File does not exist: {}", path));
    const std::string module = read_file(path, store::kMaxSourceBytes);
    const auto [known, is_new] = modules.try_emplace(text.substr(0, equals), module);
    if (known->second != module)
      throw ExitError(kWrongUsage, fmt::format("--kernel gives two files for {}", known->first));
    if (is_new) bytes += module.size();
    if (bytes > store::kMaxSourceBytes) {
      throw ExitError(kUnavailable,
                      fmt::format("{} is too large: a program and its kernels may have {} MiB together", path,
                                  store::kMaxSourceBytes >> 20));
    }
  }
  for (auto& [name, module] : modules) {
    store::Kernel& kernel = *program.add_kernels();
    kernel.set_name(name);
    kernel.set_module(std::move(module));
  }
}

PushedFiles gather_push(const std::filesystem::path& path, const std::vector<std::string>& extensions) {
  PushedFiles files{.is_folder = is_directory(path)};
  syntax::Package package = refusing_large([&] {
    return files.is_folder ? syntax::read_package(path, extensions) : syntax::read_alone(path, extensions);
  });
  files.modules = to_program(std::move(package.modules));
  for (auto& [name, error] : package.unread) {
    const syntax::CabalLibrary& library = package.library;
    const bool is_hidden = !library.package.empty() && std::ranges::count(library.exposed, name) == 0;
    files.unread[is_hidden ? library.package + ":" + name : name] = std::move(error);
  }
  files.cabal.set_name(package.library.package);
  if (files.is_folder || package.library.package.empty()) files.cabal.set_folder(folder_of(path, files));
  files.cabal.set_version(package.library.version);
  for (const syntax::CabalBound& bound : package.library.bounds) {
    packages::VersionBound& added = *files.cabal.add_bounds();
    added.set_package(bound.package);
    added.set_range(bound.range);
    added.set_place(bound.place);
  }
  for (const std::string& name : package.library.needs) files.cabal.add_needs(name);
  for (const std::string& name : package.library.reexports) files.cabal.add_reexports(name);
  for (const std::string& name : package.left_out) files.cabal.add_left_out(name);
  return files;
}

}  // namespace lazuli::cli
