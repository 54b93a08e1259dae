#include "store/services/push_service.h"

#include "store/services/user_records.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kEnded = 1;
constexpr const char* kNoContent = "withdrawn";

// Equal for two pushes that mean the same.
std::string content_of(const ModuleRecord& module) {
  return module.version().hash() + module.imports().SerializeAsString();
}

Hash question_of(const std::string& name, uint64_t number) {
  return Hash::of(fmt::format("{}={}", name, number));
}

Record record_of(const ModuleRecord& module) {
  const ModuleVersion& version = module.version();
  const Hash suffix = Hash::of(fmt::format("{}:{}", version.version(), version.hash()));
  return make_record(key_of(Kind::kModule, Hash::of(version.module()), suffix.view()), version.version(),
                     module.SerializeAsString());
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

}  // namespace

// The second step takes the imports that the first found, so that all its tries have one content.
Task<Program> PushService::check(const Asker& asker, const Push& request) {
  const std::string& name = request.source().module();
  if (name.empty() || name == "Main") reject("a pushed module needs a header, and a name other than Main");
  if (name.find('=') != std::string::npos) reject("{} is not a module's name", name);
  if (code_.compiler().in_library(name)) reject("{} is a module of the library", name);
  Prepare prepare;
  Program& program = *prepare.mutable_program();
  *program.add_sources() = request.source();
  check_limits(program);
  if (request.version() == 0) {
    co_await modules_.resolve(prepare);
  } else if (!request.imports().empty()) {
    co_await modules_.catch_up();
    for (const ModuleVersion& import : request.imports()) {
      *program.add_sources() = modules_.load(import.module(), import.version()).source();
      check_limits(program);
    }
  }
  co_await code_.compile(program, Compiler::Goal::kCheckModule, asker);
  co_return program;
}

Task<View> PushService::read_number(const std::string& name, uint64_t number) {
  const Hash question = question_of(name, number);
  View view = co_await quorum_.read({key_of(Kind::kPromise, question), key_of(Kind::kDecision, question)});
  view.require_certain();
  co_return view;
}

Task<Reply> PushService::reserve(const ModuleRecord& module) {
  const std::string& name = module.version().module();
  co_await modules_.catch_up();
  const ModuleRecord newest = modules_.newest(name).value_or(ModuleRecord());
  uint64_t number = newest.version().version() + 1;
  View view = co_await read_number(name, number);
  Reply reply;
  // Pushing the newest version again makes no new one, unless an earlier push may yet land above it.
  if (content_of(newest) == content_of(module) && view.records.empty()) {
    co_await quorum_.write(record_of(newest));
    *reply.add_modules() = newest.version();
    co_return reply;
  }
  while (view.find(Kind::kDecision, question_of(name, number)) != nullptr)
    view = co_await read_number(name, ++number);
  co_await quorum_.write(make_record(key_of(Kind::kPromise, question_of(name, number)), 0, {}));
  reply.set_next_number(number);
  *reply.mutable_modules() = module.imports().versions();
  co_return reply;
}

Task<bool> PushService::conclude(const ModuleRecord& module, std::string content) {
  const Question question{question_of(module.version().module(), module.version().version())};
  const bool has_won = co_await decider_.decide(question, std::move(content)) == content_of(module);
  if (has_won) co_await quorum_.write(record_of(module));
  co_return has_won;
}

Task<Reply> PushService::push(const net::Identity& identity, Asker asker, const Push& request) {
  const std::string& name = request.source().module();
  const Program program = co_await check(asker, request);
  // The check may have taken minutes.
  co_await require_admitted(quorum_, identity);
  const Question ownership{Hash::of(name)};
  const std::string owner = (co_await decider_.decide(ownership, asker.user)).value_or("nobody");
  if (owner != asker.user) reject("module {} belongs to {}", name, owner);

  ModuleRecord module;
  ModuleVersion& version = *module.mutable_version();
  version.set_module(name);
  version.set_version(request.version());
  version.set_hash(bytes_of(Hash::of(request.source().text())));
  version.set_owner(owner);
  version.set_pushed_unix_ms(clock_.unix_ms());
  *module.mutable_source() = request.source();
  module.mutable_source()->set_version(request.version());
  ModuleVersions& imports = *module.mutable_imports();
  for (int i = 1; i < program.sources_size(); ++i) {
    ModuleVersion& import = *imports.add_versions();
    import.set_module(program.sources(i).module());
    import.set_version(program.sources(i).version());
  }
  if (request.version() == 0) co_return co_await reserve(module);

  if ((co_await read_number(name, request.version())).records.empty())
    refuse("version {} of {} has not been reserved", request.version(), name);
  if (!identity.is_member()) {
    co_await quorum_.write(make_record(announcement_key(module), 0, module.SerializeAsString()));
    co_await require_admitted(quorum_, identity);
  }
  Reply reply;
  if (co_await conclude(module, content_of(module))) *reply.add_modules() = version;
  if (!identity.is_member()) co_await succeeds(end_announcement(quorum_, module));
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
