#include "packages/manifest.h"

#include <algorithm>

#include "packages/folders.h"
#include "syntax/packages.h"

namespace lazuli::packages {

std::string seal_of(const std::string& owner, const CabalFile& cabal) {
  const std::vector<std::string> seals = seals_of(owner, cabal);
  return seals.empty() ? "" : seals.back();
}

std::string seal_of(const Manifest& push) {
  return push.package().empty() ? seal_of(push.owner(), push.cabal()) : seal_of(push.owner(), push.package());
}

const Module* find(const google::protobuf::RepeatedPtrField<Module>& modules, std::string_view name) {
  const auto found = std::ranges::find(modules, name, &Module::name);
  return found == modules.end() ? nullptr : &*found;
}

const Module* find_hidden(const Manifest& push, std::string_view name) {
  const auto found = std::ranges::find_if(push.modules(), [&](const Module& module) {
    return module.name() != name && syntax::without_package(module.name()) == name;
  });
  return found == push.modules().end() ? nullptr : &*found;
}

Versions names_of(const Manifest& push) {
  Versions names;
  for (const Module& module : push.modules()) names[module.name()] = module.version();
  for (const std::string& seal : seals_of(push)) names[seal] = push.number();
  return names;
}

std::string disputed_name(const Manifest& one, const Manifest& other) {
  const Versions names = names_of(one);
  for (const auto& [name, version] : names_of(other)) {
    if (const auto found = names.find(name); found != names.end() && found->second != version) return name;
  }
  return {};
}

bool lists(const google::protobuf::RepeatedPtrField<std::string>& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

std::string describe(const Module& module) {
  return module.version() == 0 ? module.name() : fmt::format("{}={}", module.name(), module.version());
}

std::string describe_package(const Manifest& push) {
  if (!push.package().empty()) return "the package " + push.package();
  return push.is_lone_file() ? "a lone file" : "a plain folder";
}

}  // namespace lazuli::packages
