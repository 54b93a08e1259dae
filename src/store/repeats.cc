#include "store/repeats.h"

#include <algorithm>
#include <set>

#include "store/encoding.h"
#include "store/store_error.h"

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

std::string origin_of(std::string_view user, const Commit& commit) {
  const auto is_pushed = [](const Source& source) { return source.version() != 0; };
  if (commit.data().empty() && std::ranges::none_of(commit.program().sources(), is_pushed)) return {};
  Hash content = content_of(user, commit);
  for (const DataVersion& data : commit.data()) content = Hash::of(bytes_of(content) + data.hash());
  return content.hex().substr(0, kOriginDigits);
}

std::vector<std::string> former_origins(std::string_view user, const Commit& commit) {
  if (commit.data().empty()) return {std::string()};
  return {std::string(), content_of(user, commit).hex().substr(0, kOriginDigits)};
}

std::string repeat_key(const Commit& commit) {
  return commit.origin().empty() ? commit.key() : joined(commit.key(), commit.origin());
}

const Source* find_source(const Program& program, std::string_view module) {
  const auto found = std::ranges::find(program.sources(), module, &Source::module);
  return found == program.sources().end() ? nullptr : &*found;
}

bool has_same_own_code(const Program& job, const Commit& repeat) {
  std::set<std::string_view> imported;
  for (const Source& source : job.sources())
    imported.insert(source.imports().begin(), source.imports().end());
  const auto is_kept = [&](const Source& then) {
    const Source* now = find_source(repeat.program(), then.module());
    if (now == nullptr) return then.version() != 0;
    return now->text() == then.text() || (now->version() != 0 && then.version() != 0);
  };
  const auto hides_the_library = [&](const Source& now) {
    return now.version() == 0 && imported.contains(now.module()) && find_source(job, now.module()) == nullptr;
  };
  const auto is_used = [&](const ModuleVersion& pin) { return find_source(job, pin.module()) != nullptr; };
  const auto is_same_kernel = [](const Kernel& then, const Kernel& now) {
    return then.name() == now.name() && then.module() == now.module();
  };
  return job.sources(0).text() == repeat.program().sources(0).text() &&
         std::ranges::equal(job.kernels(), repeat.program().kernels(), is_same_kernel) &&
         job.seed() == repeat.program().seed() && std::ranges::all_of(job.sources(), is_kept) &&
         std::ranges::none_of(repeat.program().sources(), hides_the_library) &&
         std::ranges::all_of(repeat.pins(), is_used);
}

bool has_same_data(const JobRecord& job, const Commit& commit) {
  return std::ranges::equal(job.data(), commit.data(), {}, &DataVersion::hash, &DataVersion::hash);
}

bool has_asked_versions(const JobRecord& job, const Commit& repeat) {
  const auto is_met = [&](const ModuleVersion& pin) {
    const auto found = std::ranges::find(job.pinned(), pin.module(), &ModuleVersion::module);
    return found == job.pinned().end() || found->version() == pin.version();
  };
  const auto is_asked = [](const DataVersion& data, const DataVersion& asked) {
    return data.name() == asked.name() && (asked.owner().empty() || data.owner() == asked.owner()) &&
           (asked.version() == 0 || data.version() == asked.version());
  };
  return std::ranges::all_of(repeat.pins(), is_met) &&
         std::ranges::equal(job.data(), repeat.asked_data(), is_asked);
}

void refuse_other_work(const Hash& job) {
  refuse("job {} has this --id, with other code, data or input: submit it with another --id", job.hex());
}

}  // namespace lazuli::store
