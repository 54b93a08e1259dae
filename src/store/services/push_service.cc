#include "store/services/push_service.h"

#include <absl/strings/ascii.h>

#include <map>
#include <set>

#include "packages/bounds.h"
#include "packages/folders.h"
#include "packages/library_names.h"
#include "store/services/user_records.h"
#include "store/services/version_floor.h"
#include "syntax/packages.h"

namespace lazuli::store {
namespace {

using packages::is_seal;

constexpr uint64_t kEnded = 1;
constexpr const char* kNoContent = "withdrawn";

// Equal for two pushes that mean the same.
std::string content_of(const ModuleRecord& module) {
  if (!module.package().empty()) return module.package();
  return module.version().hash() + module.imports().SerializeAsString();
}

Hash question_of(const std::string& name, uint64_t number) {
  return Hash::of(fmt::format("{}={}", name, number));
}

Record record_of(const ModuleRecord& module) {
  const ModuleVersion& version = module.version();
  const Hash suffix = Hash::of(fmt::format("{}:{}", version.version(), version.hash()));
  const std::string key = module.package().empty()
                              ? key_of(Kind::kModule, Hash::of(version.module()), suffix.view())
                              : key_in_package(version.module(), version.version());
  return make_record(key, version.version(), module.SerializeAsString());
}

std::string announcement_key(const ModuleRecord& module) {
  const ModuleVersion& version = module.version();
  const Hash suffix =
      Hash::of(bytes_of(question_of(version.module(), version.version())) + content_of(module));
  return key_of(Kind::kPush, Hash::of(version.owner()), suffix.view());
}

Task<> end_announcement(Quorum& quorum, const ModuleRecord& module) {
  return quorum.write(make_record(announcement_key(module), kEnded, {}));
}

// What the source imports from the program, directly or not, nearest first.
ModuleVersions imports_of(const Source& source, const Program& program) {
  std::map<std::string, const Source*> unseen;
  for (const Source& other : program.sources()) unseen[other.module()] = &other;
  unseen.erase(source.module());
  ModuleVersions imports;
  std::vector<const Source*> found{&source};
  for (size_t i = 0; i < found.size(); ++i) {
    for (const std::string& name : found[i]->imports()) {
      const auto entry = unseen.extract(name);
      if (entry.empty()) continue;
      ModuleVersion& import = *imports.add_versions();
      import.set_module(name);
      import.set_version(found.emplace_back(entry.mapped())->version());
    }
  }
  return imports;
}

// For the push's own sources, with which the program begins, and then for its seals. `common` has what their
// versions share.
std::vector<ModuleRecord> records_of(Program program, const Push& push, const ModuleVersion& common) {
  packages::CabalFile meaning = push.cabal();
  for (packages::VersionBound& bound : *meaning.mutable_bounds()) bound.clear_place();
  if (!meaning.name().empty()) meaning.clear_folder();
  std::string contents = bytes_of(Hash::of(common.owner())) + bytes_of(Hash::of(meaning.SerializeAsString()));
  for (const Source& source : program.sources())
    contents += bytes_of(Hash::of(source.text())) + bytes_of(question_of(source.module(), source.version()));
  for (int i = 0; i < push.sources_size(); ++i) program.mutable_sources(i)->set_version(common.version());
  std::vector<Source> sources(program.sources().begin(), program.sources().begin() + push.sources_size());
  for (const std::string& name : packages::seals_of(common.owner(), push.cabal())) {
    Source& seal = sources.emplace_back();
    seal.set_module(name);
    seal.set_version(common.version());
  }
  std::vector<ModuleRecord> modules;
  for (const Source& source : sources) {
    ModuleRecord& module = modules.emplace_back();
    *module.mutable_source() = source;
    ModuleVersion& version = *module.mutable_version() = common;
    version.set_module(source.module());
    version.set_hash(bytes_of(Hash::of(source.text())));
    *module.mutable_imports() = imports_of(source, program);
    *module.mutable_cabal() = push.cabal();
    if (sources.size() == 1 && !push.is_whole_package()) break;
    module.set_package(bytes_of(Hash::of(contents)));
    for (const Source& other : sources) module.add_package_modules(other.module());
  }
  return modules;
}

// A seal has nothing of its own but its name, so any record of its push gives it.
ModuleRecord seal_beside(ModuleRecord module) {
  const std::string name = *module.package_modules().rbegin();
  module.clear_source();
  module.mutable_source()->set_module(name);
  module.mutable_source()->set_version(module.version().version());
  module.mutable_version()->set_module(name);
  module.mutable_version()->set_hash(bytes_of(Hash::of("")));
  module.mutable_imports()->Clear();
  return module;
}

void add_published(Reply& reply, const ModuleRecord& module) {
  if (!is_seal(module.version().module())) *reply.add_modules() = module.version();
}

// Whether a file's push found its package only by the module's name: the package has no seal, or the file's
// folder has another.
bool is_package_guessed(const ModuleRecord& last, const ModuleService::Lock& follows) {
  return std::ranges::any_of(follows, [&](const ModuleVersion& followed) {
    return !is_seal(last.version().module()) ||
           (is_seal(followed.module()) && !packages::lists(last.package_modules(), followed.module()));
  });
}

// The compiler checks what the first source leads to.
Program with_importer_of_all(const Program& program, const Push& package) {
  Program whole;
  Source& importer = *whole.add_sources();
  importer.set_module("Main");
  importer.set_file_name("<package>");
  for (const Source& source : package.sources()) {
    if (syntax::reason_for_skipping(source.text())) continue;
    std::string name = source.module();
    // A hidden module can be imported only by a text that names its package.
    if (const size_t colon = name.find(':'); colon != std::string::npos) {
      importer.mutable_text()->insert(0, fmt::format("{{-# LAZULI_HIDDEN {} #-}}\n", name));
      name.erase(0, colon + 1);
    }
    importer.add_imports(source.module());
    *importer.mutable_text() += fmt::format("import {} ()\n", name);
  }
  whole.MergeFrom(program);
  return whole;
}

}  // namespace

Task<Program> PushService::check(const Asker& asker, const Push& request) {
  Program program;
  *program.mutable_sources() = request.sources();
  std::set<std::string> names;
  for (Source& source : *program.mutable_sources()) {
    const std::string& name = source.module();
    if (name.empty() || name == "Main") reject("a pushed module needs a header, and a name other than Main");
    if (name.find('=') != std::string::npos || is_seal(name)) reject("{} is not a module's name", name);
    const bool is_in_library = code_.compiler().in_library(name);
    if (source.text() == packages::retirement_text(name)) {
      co_await modules_.catch_up();
      if (!is_in_library || !modules_.records().newest(name))
        reject("{} is not both in the library and pushed", name);
    } else if (is_in_library) {
      reject("{} is a module of the library", name);
    }
    if (!names.insert(name.substr(name.find(':') + 1)).second) reject("{} is in the package twice", name);
    source.clear_version();
  }
  if (names.empty()) reject("there is no module to push");
  check_limits(program);
  if (request.cabal().ByteSizeLong() * names.size() > kMaxSourceBytes)
    refuse("the Cabal file's lists are too long");
  if (!std::ranges::all_of(request.cabal().folder(), absl::ascii_isxdigit))
    refuse("the folder's name is malformed");
  packages::require_readable_bounds(request.cabal());
  co_await modules_.supply(program, request.imports());
  const Program checked = names.size() == 1 ? program : with_importer_of_all(program, request);
  co_await code_.compile(checked, Compiler::Goal::kCheckModule, asker);
  co_return program;
}

Task<View> PushService::read_number(const std::string& name, uint64_t number) {
  const Hash question = question_of(name, number);
  View view = co_await quorum_.read({key_of(Kind::kPromise, question), key_of(Kind::kDecision, question)});
  view.require_certain();
  co_return view;
}

// Once a module's numbers below this one are decided, no other push of it can come between. One that has such
// a number is harmless only if its last module has lost, which this brings about if it can. If it has won
// instead, only its seal may be unwritten, and this writes that.
Task<bool> PushService::has_rival(std::string name, uint64_t followed, uint64_t number,
                                  const ModuleRecord& own) {
  const std::string content = content_of(own);
  for (uint64_t between = followed + 1; between < number; ++between) {
    const Question question{question_of(name, between)};
    const std::optional<std::string> decided = co_await decider_.decide(question, kNoContent);
    if (decided == kNoContent || decided == content) continue;
    std::optional<ModuleRecord> rival;
    std::vector<std::string> names{name};
    if (is_seal(name)) names.assign(own.package_modules().begin(), own.package_modules().end());
    for (size_t i = 0; i < names.size() && !rival; ++i) {
      const std::optional<Record> record = co_await quorum_.fetch(key_in_package(names[i], between));
      if (record && decode<ModuleRecord>(record->value()).package() == decided)
        rival = decode<ModuleRecord>(record->value());
    }
    if (!rival) co_return true;
    const std::string last_name = *rival->package_modules().rbegin();
    const Question last{question_of(last_name, between)};
    if (co_await decider_.decide(last, kNoContent) != decided) continue;
    if (is_seal(last_name) && !co_await quorum_.fetch(key_in_package(last_name, between)))
      co_await quorum_.write(record_of(seal_beside(*rival)));
    co_return true;
  }
  co_return false;
}

bool PushService::is_overtaken(const ModuleService::Lock& follows) {
  return std::ranges::any_of(follows, [&](const ModuleVersion& followed) {
    const std::optional<ModuleRecord> newest = modules_.records().newest(followed.module());
    const uint64_t version = newest ? newest->version().version() : 0;
    // A restore can take a version back. A package that an old release pushed may have no seal of its number.
    return is_seal(followed.module()) ? version > followed.version() : version != followed.version();
  });
}

// A file that two plain folders have could be meant for either, and the newest would get it.
void PushService::require_one_package(const ModuleRecord& file) {
  ModuleRecords& records = modules_.records();
  const std::string& name = file.version().module();
  std::set<std::string> seen(file.package_modules().begin(), file.package_modules().end());
  for (const Record& summary : records.versions_of(name)) {
    const ModuleRecord earlier = records.load(summary);
    if (!earlier.cabal().name().empty()) continue;
    for (const std::string& sibling : earlier.package_modules()) {
      if (seen.contains(sibling)) continue;
      const std::optional<ModuleRecord> newest = records.newest(sibling);
      if (!newest || newest->package() != earlier.package()) continue;
      seen.insert(sibling);
      if (std::ranges::count(newest->source().imports(), name) > 0)
        reject("{} has a module {} of its own, so this file could be of two packages: push its folder",
               sibling, name);
    }
  }
}

Task<Reply> PushService::reserve(const std::vector<ModuleRecord>& modules,
                                 const ModuleService::Lock& follows) {
  co_await modules_.catch_up();
  const uint64_t floor = co_await version_floor(ledger_, quorum_);
  if (is_overtaken(follows)) co_return Reply();
  const bool is_guess = is_package_guessed(modules.back(), follows);
  std::vector<uint64_t> lowest;
  std::vector<ModuleRecord> unchanged;
  for (const ModuleRecord& module : modules) {
    const std::string& name = module.version().module();
    const ModuleRecord newest = modules_.records().newest(name).value_or(ModuleRecord());
    if (is_guess && newest.version().hash() != module.version().hash()) require_one_package(module);
    lowest.push_back(std::max(newest.version().version(), floor) + 1);
    // Pushing the newest version again makes no new one, unless an earlier push may yet land above it.
    if (content_of(newest) == content_of(module) &&
        (co_await read_number(name, lowest.back())).records.empty())
      unchanged.push_back(newest);
  }
  Reply reply;
  if (unchanged.size() == modules.size()) {
    for (const ModuleRecord& module : unchanged) {
      co_await quorum_.write(record_of(module));
      add_published(reply, module);
    }
    co_return reply;
  }
  for (size_t i = 0; i < modules.size(); ++i) {
    const std::string& name = modules[i].version().module();
    while ((co_await read_number(name, lowest[i])).find(Kind::kDecision, question_of(name, lowest[i])) !=
           nullptr)
      ++lowest[i];
  }
  const uint64_t number = std::ranges::max(lowest);
  for (size_t i = 0; i < modules.size(); ++i) {
    const std::string& name = modules[i].version().module();
    // A number that is passed over is used up, or a later push could take it, and this one land above that.
    for (; lowest[i] < number; ++lowest[i]) {
      const Question skipped{question_of(name, lowest[i])};
      co_await decider_.decide(skipped, kNoContent);
    }
    co_await quorum_.write(make_record(key_of(Kind::kPromise, question_of(name, number)), 0, {}));
  }
  for (const ModuleVersion& followed : follows) {
    const uint64_t from = std::max(followed.version(), floor);
    if (!co_await has_rival(followed.module(), from, number, modules.back())) continue;
    co_await modules_.catch_up();
    if (is_overtaken(follows)) co_return Reply();
    unavailable("another push of the package has not ended: repeat the command, or push its folder");
  }
  reply.set_next_number(number);
  co_return reply;
}

Task<bool> PushService::conclude(const ModuleRecord& module, std::string content) {
  const Question question{question_of(module.version().module(), module.version().version())};
  const bool has_won = co_await decider_.decide(question, std::move(content)) == content_of(module);
  if (has_won) co_await quorum_.write(record_of(module));
  co_return has_won;
}

Task<Reply> PushService::push(const net::Identity& identity, Asker asker, const Push& request) {
  const Program program = co_await check(asker, request);
  if (request.only_checks()) co_return Reply();
  // The check may have taken minutes.
  co_await require_admitted(quorum_, identity);
  // A package that is refused for one name takes none of the others.
  for (int i = 1; i < request.sources_size(); ++i) {
    const std::string& name = request.sources(i).module();
    const std::optional<Record> owner = co_await quorum_.fetch(key_of(Kind::kDecision, Hash::of(name)));
    if (owner && owner->value() != asker.user) reject("module {} belongs to {}", name, owner->value());
  }
  // In one order, so that of two users who push at once, the one who gets their first common name gets all.
  std::set<std::string> names;
  for (const Source& source : request.sources()) names.insert(source.module());
  for (const std::string& name : names) {
    const Question ownership{Hash::of(name)};
    const std::string owner = (co_await decider_.decide(ownership, asker.user)).value_or("nobody");
    if (owner != asker.user) reject("module {} belongs to {}", name, owner);
  }

  ModuleVersion common;
  common.set_version(request.version());
  common.set_owner(asker.user);
  common.set_pushed_unix_ms(clock_.unix_ms());
  const std::vector<ModuleRecord> modules = records_of(program, request, common);
  if (request.version() == 0) co_return co_await reserve(modules, request.follows());
  co_return co_await publish(identity, modules);
}

Task<Reply> PushService::publish(const net::Identity& identity, const std::vector<ModuleRecord>& modules) {
  for (const ModuleRecord& module : modules) {
    const ModuleVersion& version = module.version();
    if ((co_await read_number(version.module(), version.version())).records.empty())
      refuse("version {} of {} has not been reserved", version.version(), version.module());
  }
  const ModuleRecord& last = modules.back();
  // It was reserved before a restore or a loss, so the client asks for another number.
  if (last.version().version() <= co_await version_floor(ledger_, quorum_)) co_return Reply();
  if (!identity.is_member()) {
    co_await quorum_.write(make_record(announcement_key(last), 0, last.SerializeAsString()));
    co_await require_admitted(quorum_, identity);
  }
  Reply reply;
  for (const ModuleRecord& module : modules) {
    add_published(reply, module);
    if (co_await conclude(module, content_of(module))) continue;
    reply.clear_modules();
    break;
  }
  if (!identity.is_member()) co_await succeeds(end_announcement(quorum_, last));
  co_return reply;
}

Task<> PushService::end_pushes(std::string user) {
  co_await modules_.catch_up();
  std::vector<ModuleRecord> announced;
  for (const Record& summary : ledger_.scan(key_of(Kind::kPush, Hash::of(user)))) {
    const std::optional<Record> record = ledger_.get(summary.key());
    if (record && record->rank() != kEnded) announced.push_back(decode<ModuleRecord>(record->value()));
  }
  for (const ModuleRecord& module : announced) {
    co_await conclude(module, kNoContent);
    co_await succeeds(end_announcement(quorum_, module));
  }
}

}  // namespace lazuli::store
