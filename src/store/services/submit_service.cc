#include "store/services/submit_service.h"

namespace lazuli::store {
namespace {

[[noreturn]] void refuse_swept() { refuse("the upload was pruned before it had ended"); }

[[noreturn]] void refuse_deleted(const Hash& id) {
  refuse("job {} has been deleted: submit it with another --id", id.hex());
}

}  // namespace

Task<Reply> SubmitService::resolve(Prepare& request) {
  Program& program = *request.mutable_program();
  check_limits(program);
  const int own_sources = program.sources_size();
  Reply reply;
  for (std::string& name : co_await modules_.resolve(request)) reply.add_wanted(std::move(name));
  if (!reply.wanted().empty()) co_return reply;
  reply.mutable_pushed_sources()->Assign(program.sources().begin() + own_sources, program.sources().end());
  co_return reply;
}

Task<Reply> SubmitService::prepare(Asker asker, Prepare& request) {
  Reply reply = co_await resolve(request);
  if (!reply.wanted().empty()) co_return reply;
  const Program& program = request.program();
  const bool cached = code_.is_cached(program);
  // A refusal should not wait for a compilation.
  if (!cached) (co_await quorum_.read({})).require_room();
  const CodeService::Code code = co_await code_.compile(program, Compiler::Goal::kExecutable, asker);
  reply.set_uses_input(code->bundle.uses_input());
  reply.set_compile_seconds(cached ? 0 : code->seconds);
  co_return reply;
}

Task<> SubmitService::put_input(const net::Identity& identity, PutChunk& request) {
  shares_.require_room(identity.user);
  return uploads_.stage(identity.user, chunk_record(upload_folder(identity, request.folder()),
                                                    std::move(*request.mutable_data())));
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
  job.set_submitted_unix_ms(
      std::clamp(request.unix_ms(), earliest_clock(seen.view), latest_clock(seen.view)));
  job.set_aged_from_unix_ms(std::max(latest_clock(seen.view), request.unix_ms()));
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
  job.set_resumes(request.resumes());
  job.set_coordinator(peers_.self());
  for (const Standing& answer : seen.view.answers) job.add_witnesses(answer.life());
  return job;
}

Task<JobRecord> SubmitService::create(const net::Identity& identity, const Commit& request, Hash id,
                                      const JobView& seen) {
  JobRecord job = describe(identity, request, seen);
  seen.view.require_room();
  shares_.require_room(job.user());
  if (!identity.is_member() && dispatcher_.unfinished_jobs(job.user()) >= kMaxUnfinishedJobs) {
    refuse("{} has {} unfinished jobs, which is the limit", job.user(), kMaxUnfinishedJobs);
  }
  job.set_user_serial(identity.serial);
  if (identity.is_member() && job.user() != kOperator)
    job.set_user_serial((co_await read_user(quorum_, job.user())).user.serial());
  for (const DataVersion& data : request.data())
    *job.add_data() = co_await data_.attach(job.user(), data, !request.resumes().empty());
  // Records spread one by one, so a program written beside the job's record could be lost without it.
  if (std::string program = request.program().SerializeAsString(); program.size() <= kMaxTailBytes) {
    job.set_program(std::move(program));
  } else {
    co_await uploads_.stage(
        identity.user,
        make_record(key_of(Kind::kProgram, Hash::from_bytes(job.input().folder())), 0, program));
  }
  if (co_await uploads_.is_gone(job)) refuse_swept();

  Question question = uploads_.question_of(id);
  question.is_new = request.first_use_of_key();
  std::optional<std::string> agreed;
  try {
    agreed = co_await decider_.decide(question, job.SerializeAsString());
  } catch (const StoreError& error) {
    if (quorum_.broken() == Rule::kRefuseOnlyUnwritten) refuse("{}", error.what());
    throw StoreError(StoreError::Kind::kUnknown, error.what());
  }
  if (!agreed && (co_await read_job(quorum_, id)).deleted) refuse_deleted(id);
  if (!agreed && !job.data().empty())
    refuse("its data was deleted, or its upload pruned, while the job was submitted");
  if (!agreed) refuse_swept();
  job = decode<JobRecord>(*agreed);
  if (job.coordinator() == peers_.self()) dispatcher_.start(id, job);
  co_return job;
}

Task<Reply> SubmitService::commit(const net::Identity& identity, const Commit& request) {
  check_limits(request);
  const Hash id = job_id(acting_user(identity, request.user()), request);
  const JobView seen = co_await read_job(quorum_, id);
  if (seen.deleted) refuse_deleted(id);
  // A key that was used before may name a job that was deleted, and is older than the lives that answered.
  if (!request.first_use_of_key()) seen.view.require_certain(seen.job.value_or(JobRecord()).witnesses());
  JobRecord job;
  if (seen.job) {
    job = *seen.job;
    // Up to release 0.3.0, a job's record could be written after its upload had been swept.
    if (seen.outcome.value_or(Outcome()).kind() != Outcome::SAVED && co_await uploads_.is_gone(job))
      refuse("job {} has lost its input: submit it with another --id", id.hex());
    co_await quorum_.write(*seen.view.find(Kind::kJob, id));
  } else {
    job = co_await create(identity, request, id, seen);
  }
  Reply reply;
  reply.set_is_repeat(job.input().folder() != upload_folder(identity, request.input().folder()).view());
  co_return reply;
}

Task<> SubmitService::discard_upload(const net::Identity& identity, std::string_view nonce) {
  return uploads_.discard(upload_folder(identity, nonce));
}

}  // namespace lazuli::store
