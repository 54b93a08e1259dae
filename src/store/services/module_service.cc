#include "store/services/module_service.h"

#include <algorithm>
#include <set>

#include "store/services/manifests.h"
#include "syntax/imports.h"
#include "syntax/packages.h"

namespace lazuli::store {
namespace {

using packages::is_seal;

// For each module: its newest version, those that were imported, and its package.
constexpr size_t kMaxQuestions = 16 * kMaxModules;

// A lock cannot see this import, since a module's list leaves it out.
void refuse_implicit_import(const Source& prelude, const Source& pushed) {
  bool has_it = false;
  try {
    has_it = syntax::summarise_module(pushed.file_name(), pushed.text()).has_implicit_prelude;
  } catch (const Error&) {
    return;  // The compiler reports it.
  }
  if (!has_it) return;
  reject("{}={} imports the library's Prelude, which clashes with the program's own {}: rename that module",
         pushed.module(), pushed.version(), prelude.file_name());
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

// A name of the library can no longer be pushed, so having caught up once is enough to know of it: see
// library_names.h. Without certainty a replica still has all that one peer holds, and a program that needs no
// pushed module runs.
Task<> ModuleService::catch_up_for(const packages::Questions& questions) {
  const uint64_t life = ledger_.life();
  bool is_known = caught_up_life_ == life;
  for (const packages::Questions::Question& question : questions.questions()) {
    if (question.version() != 0 || !compiler_.in_library(question.name())) co_return co_await catch_up();
    if (!records_.written_versions(question.name()).empty()) is_known = false;
  }
  if (!is_known && co_await merger_.catch_up()) caught_up_life_ = life;
}

Task<Reply> ModuleService::look_up(std::string user, const packages::Questions& questions) {
  if (std::cmp_greater(questions.questions_size(), kMaxQuestions))
    refuse("the program imports more than {} modules", kMaxModules);
  co_await catch_up_for(questions);
  Reply reply;
  packages::Answers& answers = *reply.mutable_pushes();
  answers.set_user(std::move(user));
  Manifests manifests(records_);
  for (const packages::Questions::Question& question : questions.questions())
    manifests.answer(question, answers).set_is_in_library(compiler_.in_library(question.name()));
  co_return reply;
}

Task<Reply> ModuleService::supply(Program& program, const Lock& lock) {
  check_limits(program);
  Reply reply;
  if (lock.empty()) co_return reply;
  co_await catch_up();
  const auto own = std::ranges::find(program.sources(), "Prelude", &Source::module);
  const Source* prelude = own == program.sources().end() ? nullptr : &*own;
  std::vector<Record> used;
  for (const ModuleVersion& locked : lock) {
    const ModuleRecord module =
        records_.load(used.emplace_back(records_.summary_of(locked.module(), locked.version())));
    if (module.version().hash() != locked.hash())
      refuse("{}={} has another text than when it was chosen: repeat the command", locked.module(),
             locked.version());
    if (prelude != nullptr) refuse_implicit_import(*prelude, module.source());
    *reply.add_pushed_sources() = *program.add_sources() = module.source();
    check_limits(program);
  }
  co_await write_back(used);
  co_return reply;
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
    const ModuleRecord module = records_.load(summary);
    // A skipped version is listed under its own name, which it holds like any other.
    const bool is_skipped = name.empty() && syntax::reason_for_skipping(module.source().text());
    if (!is_seal(module.version().module()) && !is_skipped) *reply.add_modules() = module.version();
  }
  std::ranges::sort(*reply.mutable_modules(), {},
                    [](const ModuleVersion& one) { return std::pair(one.module(), one.version()); });
  co_await write_back(listed);
  co_return reply;
}

}  // namespace lazuli::store
