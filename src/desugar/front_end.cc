#include "desugar/front_end.h"

#include <absl/strings/str_replace.h>

#include "base/deep_stack.h"
#include "desugar/translator.h"
#include "syntax/expand.h"

namespace lazuli::desugar {

using syntax::SourceFile;
using types::Checker;

namespace {

SourceFile user_file(const Source& source) {
  return {source.file_name, source.text, SourceFile::Origin::User};
}

syntax::ModuleSet module_set(const Request& request) {
  const auto find_user_module = [&request](const std::string& name) -> std::optional<SourceFile> {
    const std::optional<Source> source = request.find_module ? request.find_module(name) : std::nullopt;
    if (!source) return std::nullopt;
    return user_file(*source);
  };
  const auto find_library_module = [&request](const std::string& name) -> std::optional<SourceFile> {
    const auto found = request.library.find(name);
    if (found == request.library.end()) return std::nullopt;
    std::string seeded(name == "Lazuli.Seed" ? found->second : "");
    absl::StrReplaceAll({{"= 0", fmt::format("= {}", request.seed)}}, &seeded);
    return SourceFile(fmt::format("lib/{}.hs", absl::StrReplaceAll(name, {{".", "/"}})),
                      seeded.empty() ? found->second : seeded, SourceFile::Origin::Library);
  };
  return {find_user_module, find_library_module};
}

// Adds the program's entry to the main module.
const syntax::Entity& define_entry(syntax::Module& module, syntax::ModuleSet& modules) {
  syntax::Arena& arena = modules.arena();
  const syntax::QualifiedName main_name{.name = arena.intern("main")};
  const std::span<syntax::Entity* const> found = module.scope.find(syntax::Namespace::Value, main_name);
  if (found.empty()) fail(module.position, "the module `{}` does not define `main`", module.name);
  const syntax::Position position = found[0]->position;

  syntax::Binding* binding =
      arena.add(syntax::Binding{.position = position,
                                .name = arena.intern("<entry>"),
                                .clauses = {syntax::Expander(modules, position).entry(main_name)}});
  module.values.bindings.push_back(binding);
  return *binding->variables.emplace_back(arena.add(
      syntax::Entity{.name = binding->name, .position = position, .module = &module, .binding = binding}));
}

}  // namespace

std::unique_ptr<core::Program> translate(const Request& request) {
  auto program = std::make_unique<core::Program>();
  run_on_deep_stack([&] {
    syntax::ModuleSet modules = module_set(request);
    const syntax::Entity& entry = define_entry(*modules.load_main(user_file(request.main)), modules);
    Checker checker(modules, Checker::Extent::UserModules);
    Translator(modules, checker, *program).translate_program(entry);
  });
  return program;
}

void check(const Request& request) {
  run_on_deep_stack([&] {
    syntax::ModuleSet modules = module_set(request);
    modules.load_main(user_file(request.main));
    const Checker checker(modules, Checker::Extent::UserModules);
  });
}

void check_library(const Request& request) {
  run_on_deep_stack([&] {
    syntax::ModuleSet modules = module_set(request);
    for (const auto& [name, text] : request.library) modules.load_library(name);
    const Checker checker(modules, Checker::Extent::AllModules);
  });
}

std::string describe_library(const Request& request) {
  std::string lines;
  run_on_deep_stack([&] {
    syntax::ModuleSet modules = module_set(request);
    for (const auto& [name, text] : request.library) modules.load_library(name);
    Checker checker(modules, Checker::Extent::UserModules);
    for (const auto& [name, text] : request.library) {
      if (name.starts_with("Lazuli.")) continue;
      for (const syntax::Entity* entity : modules.load_library(name)->exports.entities()) {
        if (entity->space() != syntax::Namespace::Value) continue;
        const syntax::Fixity fixity = entity->fixity.value_or(syntax::Fixity{});
        lines += fmt::format("{}\t{}\t{}{}\t{}\n", name, entity->name,
                             "LRN"[static_cast<int>(fixity.associativity)], fixity.precedence,
                             checker.describe_type(*entity));
      }
    }
  });
  return lines;
}

}  // namespace lazuli::desugar
