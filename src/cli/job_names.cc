#include "cli/job_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/passing_error.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "store/encoding.h"
#include "store/limits.h"
#include "store/repeats.h"
#include "store/row_ids.h"

namespace lazuli::cli {
namespace {

constexpr size_t kIdDigits = 2 * sizeof(Hash);
constexpr size_t kShortestPrefix = 4;
// As many as `jobs` shows. No key is the start of another job's id by chance then.
constexpr size_t kShortestSurePrefix = 16;
constexpr size_t kMostListed = 10;

bool is_start_of_id(const std::string& name) {
  return name.size() >= kShortestPrefix && name.size() <= kIdDigits &&
         std::ranges::all_of(name, absl::ascii_isxdigit);
}

// A job that is left out might be the one that is meant, whatever else has been found.
store::JobList list_all(store::Client& client, const store::JobFilter& filter) {
  store::JobList list = client.list(filter);
  if (!list.complete)
    throw PassingError("{}, so only a whole id can name a job", store::kIncompleteListMessage);
  return list;
}

std::optional<Hash> only_one(const std::vector<store::JobStatus>& jobs, std::string_view in_common) {
  if (jobs.empty()) return std::nullopt;
  if (jobs.size() == 1) return Hash::from_bytes(jobs[0].id());
  std::string message = fmt::format("{} jobs {}. Name one by its id:", jobs.size(), printable(in_common));
  for (size_t i = jobs.size() - std::min(jobs.size(), kMostListed); i < jobs.size(); ++i)
    message += "\n  " + job_line(jobs[i]);
  throw ExitError(kWrongUsage, message);
}

store::JobList list_with_key(store::Client& client, const std::string& key) {
  store::Commit named;
  store::set_key(named, key);
  store::JobList list = key.empty() ? store::JobList() : list_all(client, {.key = named.key()});
  std::erase_if(list.jobs, [&](const store::JobStatus& job) {
    const Hash id = store::job_id(job.user(), named);
    return named.is_origin_given() && id.view() != job.id() && store::sweep_id(id).view() != job.id();
  });
  return list;
}

// The deleted job with that name, if one with the key has resumed it.
std::optional<Hash> find_forerunner(store::Client& client, const std::string& name, const std::string& key) {
  if (key.empty()) return std::nullopt;
  const std::set<std::string> deleted = list_with_key(client, name).ids_of_deleted;
  std::set<Hash> found;
  for (const store::JobStatus& heir : list_with_key(client, key).jobs) {
    if (heir.resumes().empty()) continue;
    const Hash id = Hash::from_bytes(heir.resumes());
    if (deleted.empty() ? is_start_of_id(name) && id.hex().starts_with(absl::AsciiStrToLower(name))
                        : deleted.contains(heir.resumes()))
      found.insert(id);
  }
  return found.size() == 1 ? std::optional(*found.begin()) : std::nullopt;
}

// For SWEEP:N.
std::optional<Hash> find_row(store::Client& client, const std::string& name) {
  const size_t colon = name.rfind(':');
  if (colon == std::string::npos) return std::nullopt;
  const std::string digits = name.substr(colon + 1);
  if (digits.empty() || !std::ranges::all_of(digits, absl::ascii_isdigit)) return std::nullopt;
  const std::optional<Hash> sweep = find_job(client, name.substr(0, colon));
  if (!sweep) return std::nullopt;
  if (!store::is_sweep(*sweep)) throw Error("job {} is no sweep, and has no rows", sweep->hex());
  const uint32_t rows = client.status(*sweep).rows().total();
  uint32_t number = 0;
  if (!absl::SimpleAtoi(digits, &number) || number == 0 || number > rows)
    throw Error("sweep {} has no row {}: its rows are 1 to {}", sweep->hex(), digits, rows);
  return store::row_id(*sweep, number);
}

}  // namespace

std::optional<Hash> find_job(store::Client& client, const std::string& name) {
  store::JobList list = list_with_key(client, name);
  // The cluster key sees everyone's keys, and means its own first.
  const auto is_of_a_user = [](const store::JobStatus& job) { return job.user() != store::kOperator; };
  if (!std::ranges::all_of(list.jobs, is_of_a_user) ||
      list.users_of_deleted.contains(std::string(store::kOperator)))
    std::erase_if(list.jobs, is_of_a_user);
  // A deleted job's key is still a key.
  if (!list.jobs.empty() || !list.users_of_deleted.empty())
    return only_one(list.jobs, "have the key " + name);
  if (!is_start_of_id(name)) return find_row(client, name);
  const bool may_be_key = list.has_forgotten_keys && name.size() < kShortestSurePrefix;
  const std::string digits = absl::AsciiStrToLower(name);
  list = list_all(client, {.id_prefix = absl::HexStringToBytes(digits.substr(0, digits.size() / 2 * 2))});
  std::erase_if(list.jobs, [&](const store::JobStatus& each) {
    return !Hash::from_bytes(each.id()).hex().starts_with(digits);
  });
  if (may_be_key && !list.jobs.empty()) {
    throw Error(
        "no job has the key {}, but one that an earlier release deleted may have had it. To name a job by "
        "the "
        "start of its id, give at least {} digits",
        name, kShortestSurePrefix);
  }
  return only_one(list.jobs, "start with " + name);
}

Hash find_source(store::Client& client, const std::string& name) {
  Hash found;
  try {
    with_job(client, name, [&](const Hash& job) { client.status(found = job); });
  } catch (const Error& error) {
    if (error.what() == store::deleted_job_message(found)) return found;
    if (error.what() != store::no_such_job_message(printable(name))) throw;
    const std::set<std::string> deleted = list_with_key(client, name).ids_of_deleted;
    if (deleted.size() == 1) return Hash::from_bytes(*deleted.begin());
    const size_t colon = name.rfind(':');
    uint32_t number = 0;
    if (!deleted.empty() || colon == std::string::npos ||
        !absl::SimpleAtoi(name.substr(colon + 1), &number) || number == 0 || number > store::kMaxRows ||
        !std::ranges::all_of(name.substr(colon + 1), absl::ascii_isdigit))
      throw;
    try {
      found = find_source(client, name.substr(0, colon));
    } catch (const Error& other) {
      if (exit_code_of(other) != kFailed) throw;
    }
    if (!store::is_sweep(found)) throw;
    return store::row_id(found, number);
  }
  return found;
}

void with_job(store::Client& client, const std::string& name, const std::function<void(const Hash&)>& action,
              const std::string& heirs_key) {
  if (name.size() == kIdDigits && is_start_of_id(name)) {
    const Hash id = Hash::from_hex(absl::AsciiStrToLower(name));
    try {
      return action(id);
    } catch (const store::StoreError& error) {
      // A key may look like an id.
      if (error.what() != store::no_such_job_message(id.hex())) throw;
    }
  }
  std::optional<Hash> job = find_job(client, name);
  if (!job) job = find_forerunner(client, name, heirs_key);
  if (!job) throw Error("{}", store::no_such_job_message(printable(name)));
  action(*job);
}

}  // namespace lazuli::cli
