// Choosing the pushes that a job or a push is built with: see Note [Locks].
#include <algorithm>

#include "packages/file_push.h"
#include "packages/folders.h"
#include "packages/library_names.h"
#include "store/encoding.h"
#include "store/limits.h"
#include "store/session.h"
#include "syntax/module_text.h"
#include "syntax/packages.h"

namespace lazuli::store {
namespace {

using Modules = google::protobuf::RepeatedPtrField<ModuleVersion>;

std::vector<packages::File> files_of(const Program& program) {
  std::vector<packages::File> files;
  for (const Source& source : program.sources())
    files.push_back(
        {source.module(), source.file_name(), {source.imports().begin(), source.imports().end()}});
  return files;
}

Modules versions_of(const std::vector<packages::Module>& modules) {
  Modules versions;
  for (const packages::Module& module : modules) {
    ModuleVersion& version = *versions.Add();
    version.set_module(module.name());
    version.set_version(module.version());
    version.set_hash(module.hash());
  }
  return versions;
}

bool is_hidden(const std::string& module) { return syntax::without_package(module) != module; }

// Another user's package of the same name may have had a hidden module first: see Note [Hidden modules].
std::map<std::string, std::string> new_names(packages::Catalogue& catalogue, const Program& package) {
  std::map<std::string, std::string> names;
  packages::for_each_answered(package.sources(), [&](const Source& source) {
    const packages::Manifest* last =
        is_hidden(source.module()) ? catalogue.push_of(source.module()) : nullptr;
    if (last != nullptr && last->owner() != catalogue.user())
      names[source.module()] = syntax::with_owner(source.module(), catalogue.user());
  });
  return names;
}

// Whether the folder was last pushed with no Cabal file: see Note [Plain folders].
bool was_plain(packages::Catalogue& catalogue, const std::string& folder) {
  packages::CabalFile none;
  none.set_folder(folder);
  bool is_found = false;
  packages::for_each_answered(packages::seals_of(catalogue.user(), none), [&](const std::string& seal) {
    const packages::Manifest* last = catalogue.push_of(seal);
    if (last != nullptr && last->package().empty()) is_found = true;
  });
  return is_found;
}

void rename(Source& source, const std::map<std::string, std::string>& names) {
  std::vector<std::string> hidden;
  bool has_changed = false;
  const auto update = [&](std::string& name) {
    if (const auto found = names.find(name); found != names.end()) {
      name = found->second;
      has_changed = true;
    }
    if (is_hidden(name)) hidden.push_back(name);
  };
  std::ranges::for_each(*source.mutable_imports(), update);
  update(*source.mutable_module());
  if (has_changed) {
    source.set_text(syntax::with_hidden(source.file_name(), hidden,
                                        syntax::without_hidden(source.file_name(), source.text())));
  }
}

}  // namespace

Task<> Session::choose(std::string user, std::function<void(packages::Catalogue&)> choice) {
  for (packages::Catalogue catalogue;;) {
    Request request;
    try {
      choice(catalogue);
      co_return;
    } catch (const packages::Unanswered&) {
      *request.mutable_look_up() = catalogue.questions();
      request.mutable_look_up()->set_user(user);
    } catch (const packages::Refusal& refusal) {
      reject("{}", refusal.what());
    }
    Reply reply = co_await ask(std::move(request));
    try {
      catalogue.learn(std::move(*reply.mutable_pushes()));
    } catch (const Error& error) {
      refuse("{}", error.what());
    }
  }
}

Task<Prepare> Session::lock(Program program, Versions pins) {
  check_limits(program);
  if (pins.size() > kMaxModules) refuse("there are more than {} pins", kMaxModules);
  Prepare locked;
  const auto choice = [&, files = files_of(program)](packages::Catalogue& catalogue) {
    *locked.mutable_lock() = versions_of(packages::lock_job(catalogue, files, pins));
  };
  co_await choose("", std::cref(choice));
  *locked.mutable_program() = std::move(program);
  co_return locked;
}

Task<Program> Session::resolve(Program program, Versions pins) {
  Request request;
  *request.mutable_resolve() = co_await lock(program, std::move(pins));
  if (!request.resolve().lock().empty())
    program.mutable_sources()->MergeFrom((co_await ask(std::move(request))).pushed_sources());
  co_return program;
}

Task<> Session::complete(Push& push) {
  std::vector<packages::Module> hidden;
  for (; push.sources_size() > 1; push.mutable_sources()->RemoveLast()) {
    const Source& source = *push.sources().rbegin();
    hidden.emplace_back().set_name(source.module());
    hidden.back().set_hash(bytes_of(Hash::of(source.text())));
  }
  Request others;
  const Source& file = *others.mutable_resolve()->mutable_program()->add_sources() = push.sources(0);
  packages::FilePush whole;
  const auto choice = [&, files = files_of(others.resolve().program())](packages::Catalogue& catalogue) {
    whole = packages::complete_push(catalogue, files[0], push.cabal(), hidden);
  };
  co_await choose(push.user(), std::cref(choice));
  *push.mutable_cabal() = whole.cabal;
  *push.mutable_follows() = versions_of(whole.follows);
  push.set_is_whole_package(!whole.is_lone_file);

  const auto place =
      std::ranges::find(whole.modules, file.module(), &packages::Module::name) - whole.modules.begin();
  whole.modules.erase(whole.modules.begin() + place);
  if (whole.modules.empty()) co_return;
  *others.mutable_resolve()->mutable_lock() = versions_of(whole.modules);
  auto& sources = *push.mutable_sources();
  sources.MergeFrom((co_await ask(others)).pushed_sources());
  for (int i = 0; i < place && i + 1 < sources.size(); ++i) sources.SwapElements(i, i + 1);
}

Task<std::vector<ModuleVersion>> Session::push(Program package, std::string user, bool is_whole_package,
                                               packages::CabalFile cabal, bool only_checks) {
  check_limits(package);
  std::map<std::string, std::string> names;
  const auto naming = [&](packages::Catalogue& catalogue) {
    names = new_names(catalogue, package);
    if (!cabal.name().empty() && !cabal.folder().empty() && !was_plain(catalogue, cabal.folder()))
      cabal.clear_folder();
  };
  co_await choose(user, std::cref(naming));
  for (Source& source : *package.mutable_sources()) rename(source, names);
  const Source& first = package.sources(0);
  // A file comes with the hidden modules that it needs.
  const bool is_one_file = !is_whole_package &&
                           std::all_of(package.sources().begin() + 1, package.sources().end(),
                                       [](const Source& one) { return is_hidden(one.module()); }) &&
                           first.text() != packages::retirement_text(first.module());
  while (true) {
    Request request;
    Push& push = *request.mutable_push();
    *push.mutable_sources() = package.sources();
    push.set_user(user);
    push.set_only_checks(only_checks);
    push.set_is_whole_package(is_whole_package);
    *push.mutable_cabal() = cabal;
    if (is_one_file) co_await complete(push);
    Program whole;
    *whole.mutable_sources() = push.sources();
    const auto choice = [&, files = files_of(whole)](packages::Catalogue& catalogue) {
      *push.mutable_imports() = versions_of(packages::lock_push(catalogue, files, push.cabal()));
    };
    co_await choose(user, std::cref(choice));

    Reply reply = co_await ask(request);
    if (reply.next_number() != 0) {
      push.set_version(reply.next_number());
      reply = co_await ask(request);
    }
    std::vector published(reply.modules().begin(), reply.modules().end());
    if (is_one_file)
      std::erase_if(published, [&](const ModuleVersion& one) { return one.module() != first.module(); });
    if (!published.empty() || only_checks) co_return published;
  }
}

}  // namespace lazuli::store
