#include "store/services/module_service.h"

#include <algorithm>
#include <set>

#include "store/library_names.h"

namespace lazuli::store {
namespace {

// A pushed module of that name, when it was pushed itself.
bool may_have_imported(const ModuleRecord& module, const std::string& name) {
  return !module.has_imports() ||
         std::ranges::count(module.imports().versions(), name, &ModuleVersion::module) > 0;
}

}  // namespace

Task<> ModuleService::catch_up() {
  if (!co_await merger_.catch_up()) throw_uncertain();
}

Task<> ModuleService::write_back(std::vector<Record> summaries) {
  std::set<std::string> added;
  for (const Record& summary : std::vector(summaries)) {
    const Record last = records_.last_of_package(summary).value_or(summary);
    if (last.key() != summary.key() && added.insert(last.key()).second) summaries.push_back(last);
  }
  co_await quorum_.write_back(summaries);
}

// For a version without a list of imports. It imported one of the other such versions, of which no more can
// come. Their stamps point to the last that was pushed before it, or if they say that none was, to the
// newest. Each stamp is one clock's, so that counts only if the order of this replica's log says the same.
// Otherwise the user must say, with a pin.
std::optional<ModuleRecord> ModuleService::load_unlisted_import(const std::string& name,
                                                                const ModuleVersion& importer,
                                                                const Pins& pins) {
  const uint64_t importer_position = records_.summary_of(importer.module(), importer.version()).position();
  std::vector<uint64_t> candidates;
  uint64_t by_stamps = 0;
  uint64_t by_log = 0;
  for (const Record& summary : records_.versions_of(name)) {
    const ModuleRecord module = records_.load(summary);
    if (module.has_imports()) continue;
    candidates.push_back(summary.rank());
    if (module.version().pushed_unix_ms() <= importer.pushed_unix_ms()) by_stamps = summary.rank();
    if (summary.position() < importer_position) by_log = summary.rank();
  }
  if (candidates.empty()) return std::nullopt;
  if (by_stamps == 0) by_stamps = candidates.back();
  if (candidates.size() == 1 || by_stamps == by_log) return records_.load(name, by_stamps);
  for (const ModuleVersion& pin : pins) {
    if (pin.module() == name) return records_.load(name, pin.version());
  }
  reject(
      "{0}={1} was pushed before imports were recorded, and the store cannot tell which version of {2} it "
      "imported: pin {2} too, or push {0} again",
      importer.module(), importer.version(), name);
}

std::vector<ModuleRecord> ModuleService::load_with_imports(const ModuleVersion& pin, const Pins& pins) {
  const ModuleRecord pinned = records_.load(pin.module(), pin.version());
  std::vector<ModuleRecord> modules{pinned};
  for (const ModuleVersion& import : pinned.imports().versions())
    modules.push_back(records_.load(import.module(), import.version()));
  if (pinned.has_imports()) return modules;

  std::set<std::string> seen{pin.module()};
  for (size_t i = 0; i < modules.size(); ++i) {
    for (const auto imports = modules[i].source().imports(); const std::string& import : imports) {
      if (!seen.insert(import).second) continue;
      if (auto module = load_unlisted_import(import, pinned.version(), pins)) modules.push_back(*module);
    }
  }
  return modules;
}

PinDemands ModuleService::demands_of(const Pins& pins) {
  PinDemands demands;
  for (const ModuleVersion& pin : pins) {
    std::map<std::string, Source> sources;
    sources["Prelude"].set_module("Prelude");
    for (const ModuleRecord& module : load_with_imports(pin, pins)) {
      sources[module.source().module()] = module.source();
      for (const std::string& import : module.source().imports()) sources[import].set_module(import);
    }
    const std::string pin_text = describe(sources.at(pin.module()));
    for (const auto& [name, source] : sources) {
      const PinDemand& demand = demands.try_emplace(name, PinDemand{pin_text, source}).first->second;
      if (demand.source.version() == source.version()) continue;
      reject("the pins conflict: {} needs {}, but {} needs {}", demand.pin, describe(demand.source), pin_text,
             describe(source));
    }
    demands.at(pin.module()).is_named = true;
  }
  return demands;
}

// See library_names.h. Such modules can no longer be pushed, so having caught up once is enough to know of
// them. Without certainty a replica still has all that one peer holds, and a program that needs no pushed
// module runs.
Task<> ModuleService::refuse_names_with_two_meanings(const Program& program, int own_sources,
                                                     const PinDemands& demands) {
  std::set<std::string> settled;
  for (const Source& source : program.sources()) settled.insert(source.module());
  bool caught_up = false;
  for (int i = 0; i < program.sources_size(); ++i) {
    const Source& importer = program.sources(i);
    for (const std::string& name : importer.imports()) {
      if (settled.contains(name) || demands.contains(name) || !compiler_.in_library(name) ||
          was_always_in_library(name))
        continue;
      const uint64_t life = ledger_.life();
      if (!caught_up && (caught_up_life_ != life || !records_.written_versions(name).empty())) {
        caught_up = true;
        if (co_await merger_.catch_up()) caught_up_life_ = life;
      }
      const std::optional<ModuleRecord> pushed = records_.newest(name);
      if (!pushed || is_retirement(pushed->source())) {
        settled.insert(name);
      } else if (i < own_sources ||
                 may_have_imported(records_.load(importer.module(), importer.version()), name)) {
        reject(
            "{0} imports {1}, which is in the library, but was pushed by {2} before it was. For the pushed "
            "module, add --pin {3}. For the library's, {2} or the operator must run: lazuli modules --retire "
            "{1}",
            importer.file_name(), name, pushed->version().owner(), describe(pushed->source()));
      }
    }
  }
}

Task<std::vector<std::string>> ModuleService::resolve(Prepare& request) {
  Program& program = *request.mutable_program();
  const int own_sources = program.sources_size();
  const Pins& pins = request.versions();
  if (pins.size() > static_cast<int>(kMaxModules)) refuse("there are more than {} pins", kMaxModules);
  bool caught_up = !pins.empty();
  if (caught_up) co_await catch_up();
  const PinDemands demands = demands_of(pins);

  std::set<std::string> seen;
  for (const Source& source : program.sources()) {
    seen.insert(source.module());
    const auto found = demands.find(source.module());
    if (found == demands.end() || found->second.source.text() == source.text()) continue;
    reject("the pin {} needs {}, which differs from the program's own {}", found->second.pin,
           describe(found->second.source), source.file_name());
  }
  // The client has looked for what its own files import.
  std::set<std::string> no_file(request.no_file().begin(), request.no_file().end());
  for (const Source& source : program.sources())
    no_file.insert(source.imports().begin(), source.imports().end());
  std::vector<std::string> wanted;
  for (int i = 0; i < program.sources_size(); ++i) {
    for (const std::string& name : program.sources(i).imports()) {
      if (!seen.insert(name).second) continue;
      if (const auto found = demands.find(name); found != demands.end()) {
        if (found->second.source.version() != 0) *program.add_sources() = found->second.source;
      } else if (request.has_files() && !no_file.contains(name)) {
        wanted.push_back(name);
      } else if (!compiler_.in_library(name)) {
        if (seen.size() > 2 * kMaxModules) refuse("the program imports more than {} modules", kMaxModules);
        if (!std::exchange(caught_up, true)) co_await catch_up();
        if (const std::optional<ModuleRecord> module = records_.newest(name))
          *program.add_sources() = module->source();
      }
      check_limits(program);
    }
  }
  if (!wanted.empty()) co_return wanted;
  // A misspelt pin would otherwise run the newest version.
  for (const ModuleVersion& pin : pins) {
    if (!seen.contains(pin.module()))
      reject("{} is pinned, but the program does not import it", pin.module());
  }
  PackageRules(records_).check_program(program, own_sources, demands);
  co_await refuse_names_with_two_meanings(program, own_sources, demands);
  std::vector<Record> used;
  for (int i = own_sources; i < program.sources_size(); ++i)
    used.push_back(records_.summary_of(program.sources(i).module(), program.sources(i).version()));
  co_await write_back(used);
  co_return wanted;
}

Task<Reply> ModuleService::get(const std::string& name, uint64_t version) {
  co_await catch_up();
  const std::optional<Record> latest = records_.first_published(records_.written_versions(name));
  if (!latest || is_seal(name)) reject("there is no job or pushed module {}", name);
  const std::vector<Record> wanted{version == 0 ? *latest : records_.summary_of(name, version)};
  Reply reply;
  *reply.add_pushed_sources() = records_.load(wanted.front()).source();
  co_await write_back(wanted);
  co_return reply;
}

Task<Reply> ModuleService::list(const std::string& name) {
  co_await catch_up();
  const std::vector<Record> listed = name.empty() ? records_.newest_versions() : records_.versions_of(name);
  if (is_seal(name) || (!name.empty() && listed.empty())) reject("no module {} has been pushed", name);
  Reply reply;
  for (const Record& summary : listed) {
    const ModuleVersion version = records_.load(summary).version();
    if (!is_seal(version.module())) *reply.add_modules() = version;
  }
  std::ranges::sort(*reply.mutable_modules(), {},
                    [](const ModuleVersion& one) { return std::pair(one.module(), one.version()); });
  co_await write_back(listed);
  co_return reply;
}

}  // namespace lazuli::store
