#include "store/repeats.h"

#include <algorithm>

#include "store/encoding.h"

namespace lazuli::store {
namespace {

constexpr size_t kOriginDigits = 24;
constexpr size_t kCheckDigits = 12;
constexpr size_t kSuffixBytes = 1 + kOriginDigits + kCheckDigits;

std::string joined(std::string_view key, std::string_view origin) {
  const std::string text = fmt::format("{}@{}", key, origin);
  return text + Hash::of(text).hex().substr(0, kCheckDigits);
}

}  // namespace

void set_key(Commit& commit, std::string_view key) {
  commit.set_key(std::string(key));
  if (key.size() <= kSuffixBytes) return;
  const std::string plain(key.substr(0, key.size() - kSuffixBytes));
  const std::string origin(key.substr(plain.size() + 1, kOriginDigits));
  if (joined(plain, origin) != key) return;
  commit.set_key(plain);
  commit.set_origin(origin);
  commit.set_is_origin_given(true);
}

void set_origin(Commit& commit, std::string_view user) {
  const auto is_pushed = [](const Source& source) { return source.version() != 0; };
  if (commit.origin().empty() &&
      (!commit.data().empty() || std::ranges::any_of(commit.program().sources(), is_pushed)))
    commit.set_origin(content_of(user, commit).hex().substr(0, kOriginDigits));
}

std::string repeat_key(const Commit& commit) {
  return commit.origin().empty() ? commit.key() : joined(commit.key(), commit.origin());
}

}  // namespace lazuli::store
