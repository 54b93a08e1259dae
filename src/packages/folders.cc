#include "packages/folders.h"

#include <algorithm>
#include <cstddef>

#include "base/file_identity.h"
#include "base/hash.h"

namespace lazuli::packages {
namespace {

constexpr size_t kHashDigits = 2 * sizeof(Hash);

}  // namespace

std::string name_of_folder(const std::filesystem::path& folder) {
  const std::filesystem::path path = canonical(folder);
  const std::string identity = identity_of(path);
  return Hash::of(path.native()).hex() + (identity.empty() ? "" : Hash::of(identity).hex());
}

std::vector<std::string> seals_of(const std::string& owner, const CabalFile& cabal) {
  const std::string& folder = cabal.folder();
  std::vector<std::string> seals;
  if (folder.size() > kHashDigits) seals.push_back(seal_of(owner, ".." + folder.substr(kHashDigits)));
  if (!folder.empty()) seals.push_back(seal_of(owner, "." + folder.substr(0, kHashDigits)));
  if (!cabal.name().empty()) seals.push_back(seal_of(owner, cabal.name()));
  return seals;
}

std::vector<std::string> seals_of(const Manifest& push) {
  if (push.package().empty()) return seals_of(push.owner(), push.cabal());
  return {seal_of(push.owner(), push.package())};
}

bool have_common_seal(const std::vector<std::string>& one, const std::vector<std::string>& other) {
  return std::ranges::find_first_of(one, other) != one.end();
}

}  // namespace lazuli::packages
