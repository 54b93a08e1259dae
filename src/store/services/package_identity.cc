#include "store/services/package_identity.h"

namespace lazuli::store {

std::string package_name(const ModuleRecord& module) {
  if (module.has_cabal()) return module.cabal().name();
  for (const std::string& name : module.package_modules()) {
    if (const size_t colon = name.find(':'); colon != std::string::npos) return name.substr(0, colon);
  }
  return {};
}

std::optional<uint64_t> last_version_in(ModuleRecords& records, const std::string& owner,
                                        const std::string& package, const std::string& module,
                                        uint64_t at_most) {
  for (const Record& summary : records.written_versions(module)) {
    if (summary.rank() > at_most) continue;
    if (records.last_of_package(summary) && is_of_package(records.load(summary), owner, package))
      return summary.rank();
  }
  return std::nullopt;
}

std::set<std::string> siblings_of(const ModuleRecord& module) {
  std::set<std::string> names(module.package_modules().begin(), module.package_modules().end());
  names.insert(module.cabal().left_out().begin(), module.cabal().left_out().end());
  std::erase_if(names, is_seal);
  return names;
}

// A package with no name is succeeded by any push that has all of its modules, exposed or not.
std::optional<std::string> as_other_package(const ModuleRecord& other, const ModuleRecord& one) {
  const std::string name = package_name(other);
  if (!package_name(one).empty() && is_package_known(other)) {
    if (name == package_name(one)) return std::nullopt;
    return name.empty() ? "no Cabal file" : "the package " + name;
  }
  const std::set<std::string> kept = siblings_of(other);
  for (const std::string& module : siblings_of(one)) {
    const bool is_hidden = module.find(':') != std::string::npos;
    if (!is_hidden && !kept.contains(module) && !kept.contains(fmt::format("{}:{}", name, module)))
      return "a package that lacks " + module;
  }
  return std::nullopt;
}

}  // namespace lazuli::store
