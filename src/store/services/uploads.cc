#include "store/services/uploads.h"

#include <set>

namespace lazuli::store {
namespace {

constexpr std::chrono::milliseconds kAbandonedUploadAge = 24h;
constexpr uint64_t kCondemned = 1;
// An upload's fate is this, or the id of the job that keeps it.
constexpr const char* kSwept = "swept";
// Or it is this, and then a DataVersion, which makes it longer than an id.
constexpr std::string_view kKeptAsData = "data:";

std::optional<DataVersion> data_in(std::string_view fate) {
  if (fate.size() <= sizeof(Hash)) return std::nullopt;
  return decode<DataVersion>(fate.substr(kKeptAsData.size()));
}

// No clock is asked about an age of 0, since the stamp may lie ahead.
bool is_as_old_as(const Upload& upload, std::chrono::milliseconds age, uint64_t now_ms) {
  return age.count() == 0 || upload.begun_unix_ms() + age.count() <= now_ms;
}

}  // namespace

Hash upload_folder(const net::Identity& identity, std::string_view nonce) {
  return Hash::of(fmt::format("upload/{}/{}", identity.user, nonce));
}

Task<> Uploads::stage(std::string user, Record record) {
  const Hash folder = folder_of(record.key());
  std::vector<Record> records;
  if (!ledger_.has(Kind::kUpload, folder)) {
    const View view = co_await quorum_.read({});
    Upload upload;
    upload.set_begun_unix_ms(latest_clock(view));
    upload.set_user(user);
    for (const Standing& answer : view.answers) upload.add_witnesses(answer.life());
    records.push_back(make_record(key_of(Kind::kUpload, folder), 0, upload.SerializeAsString()));
  }
  records.push_back(std::move(record));
  try {
    co_await quorum_.write(std::move(records));
  } catch (const StoreError& error) {
    unavailable("{}", error.what());
  }
}

Task<std::optional<DataVersion>> Uploads::keep_as(DataVersion data) {
  const Question question{Hash::from_bytes(data.folder())};
  const std::string wanted = std::string(kKeptAsData) + data.SerializeAsString();
  co_return data_in((co_await decider_.decide(question, wanted)).value_or(kSwept));
}

Task<std::optional<DataVersion>> Uploads::withdraw(Hash folder) {
  const Question question{folder};
  const std::string fate = (co_await decider_.decide(question, kSwept)).value_or(kSwept);
  if (fate == kSwept) co_await quorum_.write(tombstone(folder));
  co_return data_in(fate);
}

Task<bool> Uploads::may_become(DataVersion data) {
  const Hash folder = Hash::from_bytes(data.folder());
  const View view =
      co_await quorum_.read({key_of(Kind::kDecision, folder), key_of(Kind::kTombstone, folder)});
  if (view.find(Kind::kTombstone, folder) != nullptr) co_return false;
  const Record* fate = view.find(Kind::kDecision, folder);
  if (fate == nullptr) co_return true;
  const std::optional<DataVersion> kept = data_in(fate->value());
  co_return kept.has_value() && data_key(*kept) == data_key(data);
}

Task<> Uploads::discard(Hash folder) {
  const View view = co_await quorum_.read({key_of(Kind::kProposal, folder)});
  const Record* fate = view.find(Kind::kProposal, folder);
  if (fate == nullptr || !data_in(fate->value())) co_await quorum_.write(tombstone(folder));
}

Task<bool> Uploads::is_gone(const JobRecord& job) {
  const std::optional<Hash> folder = upload_of(job);
  if (!folder) co_return false;
  co_return co_await has_tombstone(quorum_, *folder);
}

Question Uploads::question_of(const Hash& job) {
  return {.id = job,
          .proposal = Kind::kJobProposal,
          .decision = Kind::kJob,
          .stands = [this, job](std::string proposal) { return is_kept(job, std::move(proposal)); }};
}

Task<bool> Uploads::is_kept(Hash id, std::string proposal) {
  const auto job = decode<JobRecord>(proposal);
  for (const DataVersion& data : job.data()) {
    if (co_await data_.is_kept(data)) continue;
    // That ends its hold on its other data: see Note [Keepers].
    co_await quorum_.write(tombstone(Hash::from_bytes(job.input().folder())));
    co_return false;
  }
  const std::optional<Hash> folder = upload_of(job);
  if (!folder) co_return true;
  const View view =
      co_await quorum_.read({key_of(Kind::kUpload, *folder), key_of(Kind::kTombstone, *folder)});
  const Record* upload = view.find(Kind::kUpload, *folder);
  if (view.find(Kind::kTombstone, *folder) != nullptr) co_return false;
  if (upload != nullptr && upload->rank() == kCondemned) {
    const Question fate{*folder};
    co_return co_await decider_.decide(fate, bytes_of(id)) == bytes_of(id);
  }
  view.require_certain(view.get<Upload>(Kind::kUpload, *folder).value_or(Upload()).witnesses());
  co_return true;
}

Task<> Uploads::finish_commit(Hash id, JobRecord proposal) {
  co_await decider_.decide(question_of(id), proposal.SerializeAsString());
}

Task<> Uploads::leave_out_used(std::map<Hash, Record>& uploads, uint64_t now_ms) {
  if (uploads.empty()) co_return;
  if (!co_await merger_.catch_up_with_both() || !merger_.standing().merged()) {
    std::erase_if(uploads, [&](const auto& entry) {
      const auto upload = decode<Upload>(entry.second.value());
      return upload.witnesses().empty() || !is_as_old_as(upload, kAbandonedUploadAge, now_ms);
    });
    if (uploads.empty()) co_return;
    if (!co_await merger_.catch_up()) throw_uncertain();
  }
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kData))) {
    if (const auto data = ledger_.get_as<DataVersion>(summary.key()))
      uploads.erase(Hash::from_bytes(data->folder()));
  }
  std::set<Hash> jobs;
  std::map<Hash, JobRecord> unfinished;
  for (const Kind kind : {Kind::kJob, Kind::kJobProposal}) {
    for (const Record& summary : ledger_.scan(prefix_of(kind))) {
      const Hash id = folder_of(summary.key());
      if (kind == Kind::kJob) jobs.insert(id);
      if (kind == Kind::kJobProposal && jobs.contains(id)) continue;
      const auto job = ledger_.get_as<JobRecord>(summary.key());
      const bool uses_one = job && uploads.erase(Hash::from_bytes(job->input().folder())) > 0;
      if (uses_one && kind == Kind::kJobProposal) unfinished[id] = *job;
    }
  }
  // A commit that was cut short may have chosen its proposal. Only with a job can that upload ever be
  // deleted.
  for (const auto& [id, proposal] : unfinished) co_await succeeds(finish_commit(id, proposal));
}

Task<bool> Uploads::may_delete(Hash folder) {
  const Question question{folder};
  const std::string fate = (co_await decider_.decide(question, kSwept)).value_or(kSwept);
  if (fate == kSwept) co_return true;
  if (const std::optional<DataVersion> data = data_in(fate)) {
    co_await quorum_.write(data_record(*data));
    co_return false;
  }
  // The job that it was kept for may have taken another.
  const JobView seen = co_await read_job(quorum_, Hash::from_bytes(fate));
  co_return seen.deleted || (seen.job && upload_of(*seen.job) != folder);
}

Task<> Uploads::sweep(const net::Identity& identity, std::chrono::milliseconds least_age) {
  least_age = std::min(least_age, kAbandonedUploadAge);
  const uint64_t now_ms = earliest_clock(co_await quorum_.read({}));
  if (!co_await merger_.catch_up()) throw_uncertain();
  std::map<Hash, Record> abandoned;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kUpload))) {
    const auto upload = ledger_.get_as<Upload>(summary.key());
    if (!upload || !(identity.is_member() || upload->user() == identity.user)) continue;
    if (is_as_old_as(*upload, least_age, now_ms))
      abandoned[folder_of(summary.key())] =
          make_record(summary.key(), kCondemned, upload->SerializeAsString());
  }
  co_await leave_out_used(abandoned, now_ms);
  for (const auto& [folder, condemned] : abandoned) co_await quorum_.write(condemned);
  co_await leave_out_used(abandoned, now_ms);
  for (const auto& [folder, condemned] : abandoned) {
    if (co_await may_delete(folder)) co_await quorum_.write(tombstone(folder));
  }
}

}  // namespace lazuli::store
