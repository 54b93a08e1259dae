#include "syntax/module_set.h"

#include <algorithm>

#include "base/error.h"
#include "syntax/data_families.h"
#include "syntax/define.h"
#include "syntax/fixity.h"
#include "syntax/gadts.h"
#include "syntax/limits.h"
#include "syntax/packages.h"
#include "syntax/parser.h"
#include "syntax/unsupported.h"
#include "syntax/visibility.h"

namespace lazuli::syntax {

namespace {

// The types that have special syntax, which no source text can declare.
Module* special_types(Arena& arena) {
  const SourceFile* file = arena.add(SourceFile("<built in>", "", SourceFile::Origin::Library));
  const Position position{file, 0};
  Module* module = arena.add(Module{.file = file, .name = arena.intern("Lazuli"), .position = position});
  const auto type = [&](TypeExpr::Kind kind, Name name, std::vector<const TypeExpr*> items = {}) {
    return arena.add(TypeExpr{kind, position, {.name = name}, std::move(items)});
  };
  const auto declare = [&](std::string_view name, size_t parameters) {
    TypeDecl* decl =
        module->types.emplace_back(arena.add(TypeDecl{.position = position, .name = arena.intern(name)}));
    for (size_t i = 0; i < parameters; ++i)
      decl->parameters.push_back(arena.intern(std::string(1, static_cast<char>('a' + i))));
    return decl;
  };

  declare("->", 2);
  // The solver decides which types are equal, and gives them all this instance.
  TypeDecl* equality = declare("~", 2);
  equality->kind = Entity::Kind::Class;
  equality->dependencies = {{{0}, {1}}};
  const TypeExpr* side = type(TypeExpr::Kind::Var, equality->parameters[0]);
  const TypeExpr* same =
      type(TypeExpr::Kind::App, {}, {type(TypeExpr::Kind::Con, equality->name), side, side});
  module->instances.push_back(arena.add(InstanceDecl{.head = arena.add(QualifiedType{.type = same})}));
  module->values.fixities.push_back({position, equality->name, {Fixity::Associativity::None, 4}});
  TypeDecl* list = declare("[]", 1);
  const TypeExpr* head = type(TypeExpr::Kind::Var, list->parameters[0]);
  const TypeExpr* tail = type(TypeExpr::Kind::App, {}, {type(TypeExpr::Kind::Con, list->name), head});
  list->constructors = {{position, list->name},
                        {position, arena.intern(":"), true, {{position, {}, head}, {position, {}, tail}}}};
  module->values.fixities.push_back({position, arena.intern(":"), {Fixity::Associativity::Right, 5}});
  for (size_t size = 0; size <= kMaxTupleSize; size += size == 0 ? 2 : 1) {
    TypeDecl* tuple = declare(tuple_name(size), size);
    ConstructorDecl& constructor = tuple->constructors.emplace_back(ConstructorDecl{position, tuple->name});
    for (const Name parameter : tuple->parameters) {
      constructor.fields.push_back({position, {}, type(TypeExpr::Kind::Var, parameter)});
    }
  }
  define_top_level(*module, arena);
  return module;
}

}  // namespace

ModuleSet::ModuleSet(Finder find_user_module, Finder find_library_module)
    : find_user_module_(std::move(find_user_module)),
      find_library_module_(std::move(find_library_module)),
      modules_{special_types(arena_)} {
  Module* builtin = load_library("Lazuli.Builtin");
  LAZULI_CHECK(builtin != nullptr);
  builtin->exports.set_outer(&modules_[0]->scope);
  builtin_ = builtin;
}

Module* ModuleSet::load_main(SourceFile file) {
  Module* module = parse(std::move(file));
  user_modules_[module->name] = module;
  load(*module);
  while (!promised_.empty()) load(*promised_.front());
  return module;
}

Module* ModuleSet::load_library(std::string_view name) {
  const Name key = arena_.intern(name);
  if (const auto found = library_modules_.find(key); found != library_modules_.end()) return found->second;
  std::optional<SourceFile> file = find_library_module_(std::string(name));
  if (!file) return nullptr;
  Module* module = library_modules_[key] = parse(std::move(*file));
  load(*module);
  return module;
}

std::string_view ModuleSet::exporter_of(Name name) {
  for (const char* module :
       {"Prelude", "Data.List", "Data.Maybe", "Data.Char", "Data.Ord", "Data.Function", "Data.Either",
        "Data.Bits", "Data.Ratio", "Data.Array", "Control.Monad", "Control.DeepSeq", "Control.Parallel",
        "Control.Parallel.Strategies", "System.Environment"}) {
    const Module* library = load_library(module);
    if (library != nullptr && !library->exports.find(Namespace::Value, {.name = name}).empty()) return module;
  }
  return {};
}

Entity* ModuleSet::builtin(Namespace space, std::string_view name) {
  return builtin_->exports.resolve(space, {.name = arena_.intern(name)}, builtin_->position);
}

const Module* ModuleSet::find(const Import& import, bool from_library) {
  const std::string name(import.module_name.text());
  if (from_library) return load_library(name);
  if (user_modules_.emplace(import.module_name, nullptr).second) {
    if (std::optional<SourceFile> file = find_user_module_(name)) {
      if (const std::optional<std::string_view> reason = reason_for_skipping(file->text()))
        fail(import.position, "the module `{}` was skipped when its package was pushed: {}", name, *reason);
      Module* module = user_modules_[import.module_name] = parse(std::move(*file));
      if (module->name != import.module_name) {
        fail(module->position, "this file is imported as `{}`, but it holds the module `{}`", name,
             module->name);
      }
      promised_.push_back(module);
    }
  }
  Module* module = user_modules_[import.module_name];
  if (module == nullptr) return name.starts_with("Lazuli.") ? nullptr : load_library(name);
  const bool is_promised = std::ranges::count(promised_, module) > 0;
  if (import.is_source && (is_promised || std::ranges::count(loading_, module) > 0)) {
    add_early_exports(*module);
  } else if (is_promised) {
    load(*module);
  }
  return module;
}

Module* ModuleSet::parse(SourceFile file) {
  const SourceFile* stored = arena_.add(std::move(file));
  if (!stored->is_library()) {
    user_bytes_ += stored->text().size();
    if (user_bytes_ > kMaxProgramBytes || ++user_files_ > kMaxModules) {
      fail({stored, 0}, "the program is too large: the limits are {} modules and {} bytes", kMaxModules,
           kMaxProgramBytes);
    }
  }
  Module* module = Parser(*stored, arena_).module(Parser::Extent::Whole);
  define_top_level(*module, arena_);
  return module;
}

void ModuleSet::load(Module& module) {
  const Name prelude = arena_.intern("Prelude");
  if (!module.extensions.has(Extension::NoImplicitPrelude) && module.name != prelude &&
      std::ranges::count(module.imports, prelude, &Import::module_name) == 0) {
    module.imports.push_back({.position = module.position, .module_name = prelude, .alias = prelude});
  }
  if (module.extensions.has(Extension::OverloadedLists)) load_library("GHC.Exts");  // For its instances.
  std::erase(promised_, &module);
  loading_.push_back(&module);
  for (Import& import : module.imports) {
    import.module = find(import, module.file->is_library());
    if (import.module == nullptr) {
      refuse_if_unsupported_module(import.module_name.text(), import.position);
      fail(import.position,
           "cannot find the module `{}`, among the program's or in the library; give its package's source "
           "with -i, or push it",
           import.module_name);
    }
    std::string cycle;
    for (auto open = std::ranges::find(loading_, import.module); open != loading_.end(); ++open) {
      cycle += fmt::format("{} imports ", (*open)->name);
    }
    if (!cycle.empty() && (!import.is_source || import.module == &module))
      fail(import.position, "the imports form a cycle: {}{}", cycle, import.module_name);
  }
  loading_.pop_back();

  module.scope.set_outer(&modules_[0]->scope);
  add_imports(module);
  associate_types(module, arena_);
  join_data_families(module);
  add_exports(module);
  lower_gadts(module, arena_);
  modules_.push_back(&module);
}

}  // namespace lazuli::syntax
