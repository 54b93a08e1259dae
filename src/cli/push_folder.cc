// The store stops at a package's first error, whose message begins with the file or the module. So that
// module and its importers are set aside, and the rest are checked again.
#include "cli/push_folder.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cli/exit.h"
#include "cli/streams.h"
#include "store/store_error.h"
#include "syntax/packages.h"

namespace lazuli::cli {
namespace {

using syntax::without_package;

constexpr std::string_view kOfTheLibrary = " is a module of the library";

class Sifter {
 public:
  Sifter(store::Client& client, PushedFiles files, std::string user)
      : client_(client), files_(std::move(files)), user_(std::move(user)) {
    for (const auto& [name, error] : files_.unread) set_aside(name, error);
  }

  std::vector<store::ModuleVersion> push(Unsupported unsupported) {
    std::vector<store::ModuleVersion> pushed;
    if (reasons_.empty() && succeeds([&] { pushed = publish(); })) return pushed;
    while (!files_.modules.sources().empty() &&
           !succeeds([&] { client_.check_push(files_.modules, user_, files_.cabal); })) {
    }
    if (unsupported == Unsupported::kRefuse || files_.modules.sources().empty())
      throw ExitError(kFailed, refusal());
    for (const auto& [name, reason] : reasons_) {
      if (name == without_package(name) && !taken_names_.contains(name)) add_stand_in(name, reason);
    }
    while (!succeeds([&] { pushed = publish(); })) {  // A stand-in may have a name of the library.
    }
    std::erase_if(pushed, [&](const store::ModuleVersion& one) { return reasons_.contains(one.module()); });
    for (const auto& [name, reason] : reasons_) tell("skipped {}: {}\n", name, reason);
    return pushed;
  }

 private:
  std::vector<store::ModuleVersion> publish() {
    return client_.push(files_.modules, user_, /*is_whole_package=*/true, files_.cabal);
  }

  // If the step is refused for one module, that is set aside.
  bool succeeds(const std::function<void()>& step) {
    try {
      step();
      return true;
    } catch (const store::StoreError& error) {
      if (error.kind() != store::StoreError::Kind::kRejected) throw;
      const std::string message = error.what();
      const auto is_blamed = [&](const store::Source& source) {
        return message.starts_with(source.file_name() + ":") ||
               message.starts_with(source.file_name() + " imports ") ||
               message == source.module() + std::string(kOfTheLibrary);
      };
      const auto blamed = std::ranges::find_if(files_.modules.sources(), is_blamed);
      // Every module imports a Prelude.
      if (blamed == files_.modules.sources().end() || blamed->module() == "Prelude")
        throw ExitError(kFailed, errors_ + message);
      if (message.ends_with(kOfTheLibrary)) keep_from_library(blamed->module());
      set_aside(std::string(blamed->module()), message);
      return false;
    }
  }

  void set_aside(const std::string& module, const std::string& error) {
    errors_ += error + "\n";
    const std::string cause = reasons_[module] = error.substr(0, error.find('\n'));
    auto& sources = *files_.modules.mutable_sources();
    for (std::vector<std::string> open = {module}; !open.empty();) {
      const std::string name = std::move(open.back());
      open.pop_back();
      sources.erase(std::remove_if(sources.begin(), sources.end(),
                                   [&](const store::Source& one) { return one.module() == name; }),
                    sources.end());
      const auto is_it = [&](std::string_view import) {
        return without_package(import) == without_package(name);
      };
      for (const store::Source& source : sources) {
        if (std::ranges::any_of(source.imports(), is_it) &&
            reasons_.try_emplace(source.module(), fmt::format("it needs {}: {}", module, cause)).second) {
          open.push_back(source.module());
          unchecked_.push_back(source.module());
        }
      }
    }
  }

  // An importer that needs this package must not get the library's module for it.
  void keep_from_library(const std::string& name) {
    taken_names_.insert(name);
    if (!files_.cabal.name().empty()) files_.cabal.add_left_out(name);
  }

  void add_stand_in(const std::string& name, const std::string& reason) {
    store::Source& source = *files_.modules.add_sources();
    source.set_module(name);
    source.set_file_name("<skipped>");
    source.set_text(syntax::skipped_text(name, reason));
  }

  std::string refusal() {
    std::string text = errors_;
    std::ranges::sort(unchecked_);
    if (!unchecked_.empty())
      text += fmt::format("Not checked, since they need those: {}\n", fmt::join(unchecked_, " "));
    const size_t good = files_.modules.sources().size();
    text += fmt::format("Nothing was pushed: {} of {} modules compile.", good, good + reasons_.size());
    return good == 0 ? text : text + " To push those, add --skip-unsupported.";
  }

  store::Client& client_;
  PushedFiles files_;  // Without the modules that are set aside.
  std::string user_;
  std::map<std::string, std::string> reasons_;  // A line for each of those.
  std::set<std::string> taken_names_;           // Those of them that the library has.
  std::string errors_;
  std::vector<std::string> unchecked_;
};

}  // namespace

std::vector<store::ModuleVersion> push_folder(store::Client& client, PushedFiles files,
                                              const std::string& user, Unsupported unsupported) {
  return Sifter(client, std::move(files), user).push(unsupported);
}

}  // namespace lazuli::cli
