#include "store/services/module_service.h"

#include <algorithm>
#include <set>

#include "store/records/decision.h"

namespace lazuli::store {
namespace {

std::string describe(const Source& source) {
  if (source.version() == 0) return fmt::format("the library's {}", source.module());
  return fmt::format("{}={}", source.module(), source.version());
}

// Equal for two pushes that mean the same.
std::string content_of(const ModuleRecord& module) {
  return module.version().hash() + module.imports().SerializeAsString();
}

}  // namespace

Task<> ModuleService::catch_up() {
  if (!co_await merger_.catch_up()) throw_uncertain();
}

std::vector<Record> ModuleService::versions_of(const std::string& name) {
  std::vector<Record> versions = ledger_.scan(key_of(Kind::kModule, Hash::of(name)));
  std::ranges::sort(versions,
                    [](const Record& older, const Record& newer) { return supersedes(newer, older); });
  return versions;
}

ModuleRecord ModuleService::load(const Record& summary) {
  std::optional<ModuleRecord> module = ledger_.get_as<ModuleRecord>(summary.key());
  if (!module) unavailable("a replica's disk is damaged");
  return std::move(*module);
}

ModuleRecord ModuleService::load(const std::string& name, uint64_t version) {
  const std::vector<Record> versions = versions_of(name);
  const auto found = std::ranges::find(versions, version, &Record::rank);
  if (versions.empty()) reject("{} is pinned, but no such module has been pushed", name);
  if (found == versions.end()) reject("module {} has no version {}", name, version);
  return load(*found);
}

// For versions without a list of imports. No more of those can come, so the answer never changes.
std::optional<ModuleRecord> ModuleService::load_as_of(const std::string& name, uint64_t unix_ms) {
  std::optional<ModuleRecord> newest;
  for (const Record& summary : versions_of(name)) {
    ModuleRecord module = load(summary);
    if (!module.has_imports() && (!newest || module.version().pushed_unix_ms() <= unix_ms))
      newest = std::move(module);
  }
  return newest;
}

std::vector<ModuleRecord> ModuleService::load_with_imports(const std::string& name, uint64_t version) {
  const ModuleRecord pinned = load(name, version);
  std::vector<ModuleRecord> modules{pinned};
  for (const ModuleVersion& import : pinned.imports().versions())
    modules.push_back(load(import.module(), import.version()));
  if (pinned.has_imports()) return modules;

  std::set<std::string> seen{name};
  for (size_t i = 0; i < modules.size(); ++i) {
    for (const auto imports = modules[i].source().imports(); const std::string& import : imports) {
      if (!seen.insert(import).second) continue;
      if (auto module = load_as_of(import, pinned.version().pushed_unix_ms())) modules.push_back(*module);
    }
  }
  return modules;
}

ModuleService::Demands ModuleService::demands_of(const Pins& pins) {
  Demands demands;
  for (const ModuleVersion& pin : pins) {
    std::map<std::string, Source> sources;
    sources["Prelude"].set_module("Prelude");
    for (const ModuleRecord& module : load_with_imports(pin.module(), pin.version())) {
      sources[module.source().module()] = module.source();
      for (const std::string& import : module.source().imports()) sources[import].set_module(import);
    }
    const std::string pin_text = describe(sources.at(pin.module()));
    for (const auto& [name, source] : sources) {
      const Demand& demand = demands.try_emplace(name, Demand{pin_text, source}).first->second;
      if (demand.source.version() == source.version()) continue;
      reject("the pins conflict: {} needs {}, but {} needs {}", demand.pin, describe(demand.source), pin_text,
             describe(source));
    }
  }
  return demands;
}

Task<> ModuleService::resolve(Program& program, const Pins& pins) {
  if (pins.size() > static_cast<int>(kMaxModules)) refuse("there are more than {} pins", kMaxModules);
  bool caught_up = !pins.empty();
  if (caught_up) co_await catch_up();
  const Demands demands = demands_of(pins);

  std::set<std::string> seen;
  for (const Source& source : program.sources()) {
    seen.insert(source.module());
    const auto found = demands.find(source.module());
    if (found == demands.end() || found->second.source.text() == source.text()) continue;
    reject("the pin {} needs {}, which differs from the program's own {}", found->second.pin,
           describe(found->second.source), source.file_name());
  }
  for (int i = 0; i < program.sources_size(); ++i) {
    for (const std::string& name : program.sources(i).imports()) {
      if (!seen.insert(name).second) continue;
      if (const auto found = demands.find(name); found != demands.end()) {
        if (found->second.source.version() != 0) *program.add_sources() = found->second.source;
      } else if (!code_.compiler().in_library(name)) {
        if (seen.size() > 2 * kMaxModules) refuse("the program imports more than {} modules", kMaxModules);
        if (!std::exchange(caught_up, true)) co_await catch_up();
        const std::vector<Record> versions = versions_of(name);
        if (!versions.empty()) *program.add_sources() = load(versions.back()).source();
      }
      check_limits(program);
    }
  }
  // A misspelt pin would otherwise run the newest version.
  for (const ModuleVersion& pin : pins) {
    if (!seen.contains(pin.module()))
      reject("{} is pinned, but the program does not import it", pin.module());
  }
}

// A push that won a number and then failed leaves a gap.
Task<uint64_t> ModuleService::claim_number(const std::string& name, uint64_t first, std::string content) {
  for (uint64_t number = first;; ++number) {
    const Hash question = Hash::of(fmt::format("{}={}", name, number));
    if (co_await decide(quorum_, executor_, random_, question, content) == content) co_return number;
  }
}

Task<Reply> ModuleService::push(Asker asker, const Source& source) {
  const std::string& user = asker.user;
  const std::string& name = source.module();
  if (name.empty() || name == "Main") reject("a pushed module needs a header, and a name other than Main");
  if (name.find('=') != std::string::npos) reject("{} is not a module's name", name);
  if (code_.compiler().in_library(name)) reject("{} is a module of the library", name);
  Program program;
  *program.add_sources() = source;
  check_limits(program);
  co_await resolve(program, {});
  co_await code_.compile(program, Compiler::Goal::kCheckModule, asker);

  const std::string owner = co_await decide(quorum_, executor_, random_, Hash::of(name), user);
  if (owner != user) reject("module {} belongs to {}", name, owner);
  co_await catch_up();

  ModuleRecord module;
  ModuleVersion& version = *module.mutable_version();
  version.set_hash(bytes_of(Hash::of(source.text())));
  ModuleVersions& imports = *module.mutable_imports();
  for (int i = 1; i < program.sources_size(); ++i) {
    ModuleVersion& import = *imports.add_versions();
    import.set_module(program.sources(i).module());
    import.set_version(program.sources(i).version());
  }
  // Pushing the newest version again, as a retry does, makes no new one.
  const std::vector<Record> versions = versions_of(name);
  const ModuleRecord newest = versions.empty() ? ModuleRecord() : load(versions.back());
  if (content_of(newest) == content_of(module)) {
    module = newest;
  } else {
    version.set_module(name);
    version.set_version(co_await claim_number(name, newest.version().version() + 1, content_of(module)));
    version.set_owner(user);
    version.set_pushed_unix_ms(clock_.unix_ms());
    *module.mutable_source() = source;
    module.mutable_source()->set_version(version.version());
  }
  const Hash suffix = Hash::of(fmt::format("{}:{}", module.version().version(), module.version().hash()));
  co_await quorum_.write(make_record(key_of(Kind::kModule, Hash::of(name), suffix.view()),
                                     module.version().version(), module.SerializeAsString()));
  Reply reply;
  *reply.add_modules() = module.version();
  co_return reply;
}

Task<Reply> ModuleService::get(const std::string& name, uint64_t version) {
  co_await catch_up();
  const std::vector<Record> versions = versions_of(name);
  if (versions.empty()) reject("there is no job or pushed module {}", name);
  Reply reply;
  *reply.add_pushed_sources() = (version == 0 ? load(versions.back()) : load(name, version)).source();
  co_return reply;
}

Task<Reply> ModuleService::list(const std::string& name) {
  co_await catch_up();
  Reply reply;
  if (!name.empty()) {
    for (const Record& summary : versions_of(name)) *reply.add_modules() = load(summary).version();
    if (reply.modules().empty()) reject("no module {} has been pushed", name);
    co_return reply;
  }
  std::map<Hash, Record> newest;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kModule))) {
    Record& best = newest[folder_of(summary.key())];
    if (supersedes(summary, best)) best = summary;
  }
  for (const auto& [folder, summary] : newest) *reply.add_modules() = load(summary).version();
  std::ranges::sort(*reply.mutable_modules(), {},
                    [](const ModuleVersion& version) { return version.module(); });
  co_return reply;
}

}  // namespace lazuli::store
