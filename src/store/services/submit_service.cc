#include "store/services/submit_service.h"

namespace lazuli::store {
namespace {

constexpr std::chrono::milliseconds kAbandonedUploadAge = 24h;
constexpr uint64_t kCondemned = 1;
constexpr std::string_view kSweptMessage = "the upload was pruned before it had ended";

// Users choose their nonces, so the folder includes the user: nobody can name another's input.
Hash upload_folder(const net::Identity& identity, std::string_view nonce) {
  return Hash::of(fmt::format("upload/{}/{}", identity.user, nonce));
}

// Whether the job has parts in its upload's folder, and a sweep has begun on those.
Task<bool> is_swept(Quorum& quorum, const JobRecord& job) {
  if (job.input().chunks().empty() && !job.program().empty()) co_return false;
  const Hash folder = Hash::from_bytes(job.input().folder());
  const View view = co_await quorum.read({key_of(Kind::kUpload, folder), key_of(Kind::kTombstone, folder)});
  const Record* upload = view.find(Kind::kUpload, folder);
  co_return view.find(Kind::kTombstone, folder) != nullptr ||
      (upload != nullptr && upload->rank() == kCondemned);
}

}  // namespace

Task<Reply> SubmitService::resolve(Prepare& request) {
  Program& program = *request.mutable_program();
  check_limits(program);
  const int own_sources = program.sources_size();
  co_await modules_.resolve(program, request.versions());
  Reply reply;
  reply.mutable_pushed_sources()->Assign(program.sources().begin() + own_sources, program.sources().end());
  co_return reply;
}

Task<Reply> SubmitService::prepare(Asker asker, Prepare& request) {
  Reply reply = co_await resolve(request);
  const Program& program = request.program();
  const bool cached = code_.is_cached(program);
  // A refusal should not wait for a compilation.
  if (!cached) (co_await quorum_.read({})).require_room();
  const CodeService::Code code = co_await code_.compile(program, Compiler::Goal::kExecutable, asker);
  reply.set_uses_input(code->bundle.uses_input());
  reply.set_compile_seconds(cached ? 0 : code->seconds);
  co_return reply;
}

Task<> SubmitService::stage(std::string user, Record record) {
  const Hash folder = folder_of(record.key());
  std::vector<Record> records;
  if (!ledger_.has(Kind::kUpload, folder)) {
    Upload upload;
    upload.set_begun_unix_ms(latest_clock(co_await quorum_.read({})));
    upload.set_user(user);
    records.push_back(make_record(key_of(Kind::kUpload, folder), 0, upload.SerializeAsString()));
  }
  records.push_back(std::move(record));
  try {
    co_await quorum_.write(std::move(records));
  } catch (const StoreError& error) {
    unavailable("{}", error.what());
  }
}

Task<> SubmitService::put_input(const net::Identity& identity, PutChunk& request) {
  shares_.require_room(identity.user);
  return stage(identity.user,
               chunk_record(upload_folder(identity, request.folder()), std::move(*request.mutable_data())));
}

JobRecord SubmitService::describe(const net::Identity& identity, const Commit& request,
                                  const JobView& seen) const {
  JobRecord job;
  job.set_user(acting_user(identity, request.user()));
  job.set_program_hash(bytes_of(program_hash(request.program())));
  *job.mutable_arguments() = request.arguments();
  *job.mutable_input() = request.input();
  job.mutable_input()->set_folder(bytes_of(upload_folder(identity, request.input().folder())));
  *job.mutable_limits() = request.limits();
  job.set_submitted_unix_ms(clock_.unix_ms());
  job.set_aged_from_unix_ms(latest_clock(seen.view));
  job.set_compile_seconds(request.compile_seconds());
  job.set_main_file(request.program().sources(0).file_name());
  for (const Source& source : request.program().sources()) {
    if (source.version() == 0) continue;
    ModuleVersion& pinned = *job.add_pinned();
    pinned.set_module(source.module());
    pinned.set_version(source.version());
    pinned.set_hash(bytes_of(Hash::of(source.text())));
  }
  job.set_key(request.key());
  job.set_label(request.label());
  job.set_coordinator(peers_.self());
  for (const Standing& answer : seen.view.answers) job.add_witnesses(answer.life());
  return job;
}

Task<Reply> SubmitService::commit(const net::Identity& identity, const Commit& request) {
  check_limits(request);
  const std::string user = acting_user(identity, request.user());
  const Hash id = job_id(user, request);
  const JobView seen = co_await read_job(quorum_, id);
  if (seen.deleted) refuse("job {} has been deleted: submit it with another --id", id.hex());
  // A key that was used before may name a job that was deleted, and is older than the lives that answered.
  if (!request.first_use_of_key()) seen.view.require_certain(seen.job.value_or(JobRecord()).witnesses());
  if (seen.job) {
    co_await quorum_.write(*seen.view.find(Kind::kJob, id));
    Reply reply;
    reply.set_is_repeat(seen.job->input().folder() !=
                        upload_folder(identity, request.input().folder()).view());
    co_return reply;
  }

  seen.view.require_room();
  shares_.require_room(user);
  if (!identity.is_member() && dispatcher_.unfinished_jobs(user) >= kMaxUnfinishedJobs) {
    refuse("{} has {} unfinished jobs, which is the limit", user, kMaxUnfinishedJobs);
  }
  JobRecord job = describe(identity, request, seen);
  // Records spread one by one, so a program written beside the job's record could be lost without it.
  if (std::string program = request.program().SerializeAsString(); program.size() <= kMaxTailBytes) {
    job.set_program(std::move(program));
  } else {
    co_await stage(identity.user,
                   make_record(key_of(Kind::kProgram, Hash::from_bytes(job.input().folder())), 0, program));
  }
  if (co_await is_swept(quorum_, job)) refuse("{}", kSweptMessage);
  try {
    co_await quorum_.write(job_record(id, job));
    if (co_await is_swept(quorum_, job)) unavailable("{}", kSweptMessage);
  } catch (const StoreError& error) {
    if (quorum_.broken() == Rule::kRefuseOnlyUnwritten) refuse("{}", error.what());
    throw StoreError(StoreError::Kind::kUnknown, error.what());
  }
  dispatcher_.start(id, job);
  co_return Reply();
}

Task<> SubmitService::discard_upload(const net::Identity& identity, std::string_view nonce) {
  return quorum_.write(tombstone(upload_folder(identity, nonce)));
}

Task<> SubmitService::keep_committed(std::map<Hash, Record>& uploads) {
  if (uploads.empty()) co_return;
  if (!co_await merger_.catch_up()) throw_uncertain();
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kJob))) {
    if (const auto job = ledger_.get_as<JobRecord>(summary.key()))
      uploads.erase(Hash::from_bytes(job->input().folder()));
  }
}

// A sweep condemns, and then looks for the job. A commit writes the job, and then looks whether its upload is
// condemned. So one sees the other, and no job is acknowledged without its input.
Task<> SubmitService::sweep_uploads(const net::Identity& identity, std::chrono::milliseconds least_age) {
  if (!co_await merger_.catch_up()) throw_uncertain();
  // The record of a job whose submission was cut short may be on the replica that is away.
  if (least_age > kAbandonedUploadAge || !co_await merger_.catch_up_with_both())
    least_age = kAbandonedUploadAge;
  const uint64_t now_ms = earliest_clock(co_await quorum_.read({}));
  std::map<Hash, Record> abandoned;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kUpload))) {
    const auto upload = ledger_.get_as<Upload>(summary.key());
    if (!upload || !(identity.is_member() || upload->user() == identity.user)) continue;
    if (upload->begun_unix_ms() + least_age.count() <= now_ms)
      abandoned[folder_of(summary.key())] =
          make_record(summary.key(), kCondemned, upload->SerializeAsString());
  }
  co_await keep_committed(abandoned);
  for (const auto& [folder, condemned] : abandoned) co_await quorum_.write(condemned);
  co_await keep_committed(abandoned);
  for (const auto& [folder, condemned] : abandoned) co_await quorum_.write(tombstone(folder));
}

}  // namespace lazuli::store
