#include "store/services/submit_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include "store/repeats.h"
#include "store/services/lost_jobs.h"

namespace lazuli::store {
namespace {

// Clocks that differ by less may only have been read at different moments.
constexpr uint64_t kClockSlackMs = 20;
constexpr Duration kCountPatience = 200ms;
constexpr Duration kCopyPatience = 10s;
constexpr Duration kCopyInterval = 20ms;

[[noreturn]] void refuse_swept() { refuse("the upload was pruned before it had ended"); }

[[noreturn]] void refuse_deleted(const Hash& id) {
  refuse("job {} has been deleted: submit it with another --id", id.hex());
}

bool is_saved(const JobView& seen) { return seen.outcome && seen.outcome->kind() == Outcome::SAVED; }

// A node may be repeating the deletion of an earlier job with that id. It announces that, and then looks for
// this one. So at least one of the two sees the other.
Task<> require_unannounced(Quorum& quorum, Hash id, const JobRecord& job) {
  try {
    if (co_await is_deletion_announced(quorum, id, job.witnesses()))
      unavailable("an earlier job with its id is being deleted");
  } catch (const StoreError& error) {
    throw StoreError(StoreError::Kind::kUnknown, error.what());
  }
}

// Whether a deletion may have begun, of the job from which the copy is to be made or of one on the way to it.
Task<bool> may_lose_source(Quorum& quorum, JobRecord job, const Feed& feed) {
  const auto is_going = [&](const Hash& id, const std::optional<JobRecord>& record) {
    return is_deletion_announced(quorum, submission_of(id), record.value_or(JobRecord()).witnesses());
  };
  for (std::set<std::string> visited; !job.resumes().empty() && visited.insert(job.resumes()).second;) {
    const Hash forebear = Hash::from_bytes(job.resumes());
    const std::optional<JobRecord> record = co_await fetch_record(quorum, forebear);
    if (!record || co_await is_going(forebear, record)) co_return true;
    if (co_await fetch_copy(quorum, forebear, feed)) co_return false;
    job = *record;
  }
  const Hash source = Hash::from_bytes(feed.job());
  const std::optional<JobRecord> record = co_await fetch_record(quorum, source);
  co_return !record || co_await is_going(source, record);
}

// A deletion that is announced from now on waits for the job's copies: see Note [Feeds]. An earlier one may
// not have seen the job, and then only the copy, or the job's failure, tells.
Task<> require_sources(Executor& executor, Quorum& quorum, Hash id, const JobRecord& job) {
  std::optional<Outcome> end;
  try {
    const Time deadline = executor.now() + kCopyPatience;
    for (const Feed& feed : job.feeds()) {
      if (!co_await may_lose_source(quorum, job, feed)) continue;
      while (!end && !co_await fetch_copy(quorum, id, feed)) {
        if (executor.now() >= deadline) unavailable("a job that it reads is being deleted");
        co_await executor.sleep(kCopyInterval);
        const JobView seen = co_await read_job(quorum, id);
        if (seen.deleted) co_return;
        end = seen.outcome;
      }
    }
  } catch (const StoreError& error) {
    throw StoreError(StoreError::Kind::kUnknown, error.what());
  }
  if (end && end->kind() == Outcome::CLUSTER_FAILURE && end->error().starts_with(kDependencyMessage))
    reject("job {} cannot run: {}", id.hex(), end->error());
}

}  // namespace

Task<Reply> SubmitService::prepare(Asker asker, Prepare& request) {
  Reply reply = co_await modules_.supply(*request.mutable_program(), request.lock());
  const Program& program = request.program();
  const bool cached = code_.is_cached(program);
  // A refusal should not wait for a compilation, or for an upload's patience. A user's admission has already
  // found a majority.
  if (!cached || asker.user.empty()) {
    const View view = co_await quorum_.read({});
    if (!cached && !request.may_be_repeat()) view.require_room();
  }
  const CodeService::Code code = co_await code_.compile(program, Compiler::Goal::kExecutable, asker);
  reply.set_uses_input(code->bundle.uses_input());
  reply.set_compile_seconds(cached ? 0 : code->seconds);
  co_return reply;
}

Task<> SubmitService::put_input(const net::Identity& identity, PutChunk& request) {
  const Hash upload = upload_folder(identity, request.folder());
  co_await shares_.require_room_for_upload(identity.user, upload, request.upload_bytes());
  Record chunk = chunk_record(upload, std::move(*request.mutable_data()));
  const Record summary = summary_of(chunk);
  co_await uploads_.stage(identity.user, std::move(chunk));
  if (!identity.is_member()) shares_.on_written(summary, identity.user);
}

// The client may share the clock of a replica, so only the third replica can say which of two is wrong.
uint64_t SubmitService::stamp(uint64_t client_ms, const View& view) const {
  std::vector<uint64_t> clocks{clock_.unix_ms()};
  for (const size_t peer : peers_.others()) clocks.push_back(merger_.unix_ms_of(peer).value_or(client_ms));
  std::ranges::sort(clocks);
  const auto error_ms = [middle = clocks[1]](const Standing& answer) {
    return std::max(answer.unix_ms(), middle) - std::min(answer.unix_ms(), middle);
  };
  const uint64_t least_ms = error_ms(std::ranges::min(view.answers, {}, error_ms));
  View sound{.answers = view.answers};
  std::erase_if(sound.answers,
                [&](const Standing& answer) { return error_ms(answer) > least_ms + kClockSlackMs; });
  return std::clamp(client_ms, earliest_clock(sound), latest_clock(sound));
}

// A job that has been saved needs only its result, or else all that makes it again.
Task<Mended> SubmitService::mend(const Commit& request, Hash upload, const JobView& seen) {
  if (!seen.job)
    co_return co_await mend_chunks(quorum_, with_pages(request.input(), request.rows()), upload, upload);
  const JobRecord& job = *seen.job;
  const Hash folder = Hash::from_bytes(job.input().folder());
  // Up to release 0.3.0, a job's record could be written after its upload had been swept.
  Mended mended = Mended::kLost;
  if (!co_await uploads_.is_gone(job))
    mended = co_await mend_chunks(quorum_, with_pages(job.input(), job.rows()), folder, upload);
  if (mended == Mended::kWhole && job.program().empty()) {
    const std::string key = key_of(Kind::kProgram, folder);
    std::optional<Record> program = co_await quorum_.fetch(key);
    if (!program && job.program_hash() == program_hash(request.program()).view())
      program = make_record(key, 0, request.program().SerializeAsString());
    if (program) {
      co_await quorum_.write(*program);
    } else {
      mended = Mended::kLost;
    }
  }
  const Hash id = job_id(job.user(), request);
  if (mended == Mended::kWhole && has_failed_for_lost_parts(seen)) co_await take_back(quorum_, id, seen);
  if (mended == Mended::kWhole && is_sweep(id)) {
    co_await merger_.catch_up();
    mended = co_await take_back_failed_rows(ledger_, quorum_, id);
  }
  if (mended == Mended::kPartly || !is_saved(seen)) co_return mended;
  const Manifest& result = seen.outcome.value().result();
  if (result.chunks().empty()) co_return Mended::kWhole;
  mended = co_await mend_chunks(quorum_, result, Hash::from_bytes(result.folder()), upload);
  if (mended != Mended::kLost) co_return mended;
  co_return co_await take_back_lost_result(quorum_, id, seen) ? Mended::kWhole : Mended::kLost;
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
  job.set_submitted_unix_ms(stamp(request.unix_ms(), seen.view));
  if (!request.origin().empty()) job.set_content(bytes_of(content_of(job.user(), request)));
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
  *job.mutable_feeds() = request.feeds();
  if (request.has_rows()) *job.mutable_rows() = request.rows();
  job.set_coordinator(peers_.self());
  for (const Standing& answer : seen.view.answers) job.add_witnesses(answer.life());
  return job;
}

Reply SubmitService::list_unfinished(const std::string& user) const {
  Reply reply;
  for (const Hash& job : dispatcher_.unfinished_jobs(user)) reply.add_data(bytes_of(job));
  for (auto [each, end] = making_.equal_range(user); each != end; ++each)
    reply.add_data(bytes_of(each->second));
  return reply;
}

// Each submission is listed before it counts the others, so of two at once at least one counts both.
Task<> SubmitService::require_place(std::string user) {
  absl::flat_hash_set<std::string> jobs;
  const auto count = [&](const Reply& listed) {
    jobs.insert(listed.data().begin(), listed.data().end());
    if (jobs.size() > kMaxUnfinishedJobs)
      refuse("{} has {} unfinished jobs, which is the limit", user, kMaxUnfinishedJobs);
  };
  count(list_unfinished(user));
  Request request;
  request.mutable_list_unfinished()->set_name(user);
  std::vector<Future<Reply>> calls;
  for (const size_t peer : peers_.others()) {
    if (peers_.up(peer)) calls.push_back(rpc_.call(peers_.peer(peer), request, kCountPatience));
  }
  for (const Future<Reply>& call : calls) count(co_await call);
}

Task<JobRecord> SubmitService::create(const net::Identity& identity, const Commit& request, Hash id,
                                      const JobView& seen) {
  JobRecord job = describe(identity, request, seen);
  seen.view.require_room();
  co_await shares_.require_room(job.user());
  co_await clear_for_new_job(quorum_, ledger_.epoch(), job.user(), request, seen);
  const auto entry = making_.emplace(job.user(), id);
  const absl::Cleanup made = [&] { making_.erase(entry); };
  if (!identity.is_member()) co_await require_place(job.user());
  job.set_user_serial(identity.serial);
  if (identity.is_member() && job.user() != kOperator)
    job.set_user_serial((co_await read_user(quorum_, job.user())).user.serial());
  for (const DataVersion& data : request.data())
    *job.add_data() = co_await data_.attach(job.user(), data, !request.resumes().empty());
  if (!has_same_data(job, request))
    refuse("the job's data has been lost, and its number given to other bytes");
  co_await mark_sources(quorum_, job);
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
  if (!agreed && !job.data().empty()) {
    for (const DataVersion& data : job.data()) co_await succeeds(data_.release(data));
    refuse("its data was deleted, or its upload pruned, while the job was submitted");
  }
  if (!agreed) refuse_swept();
  job = decode<JobRecord>(*agreed);
  if (job.coordinator() == peers_.self()) dispatcher_.start(id, job);
  co_return job;
}

// For a repeat that differs from its job: see Note [Repeats].
Task<> SubmitService::require_same_work(Hash id, const JobRecord& job, Commit repeat) {
  Program program;
  try {
    program = decode<Program>(co_await read_program(quorum_, job));
  } catch (const StoreError& error) {
    throw StoreError(StoreError::Kind::kUnknown, error.what());
  }
  const auto is_newer = [&](const Source& source) {
    const Source* then = find_source(program, source.module());
    return source.version() != 0 && then != nullptr && then->version() != source.version();
  };
  const bool has_newer_code = std::ranges::any_of(repeat.program().sources(), is_newer);
  const bool has_same_files = has_same_own_code(program, repeat);
  *repeat.mutable_program() = std::move(program);
  *repeat.mutable_data() = job.data();
  if (has_same_files && job.content() == content_of(job.user(), repeat).view()) co_return;
  if (!has_newer_code) refuse_other_work(id);
  // The client did not find the job, so it sent the input that the newer code needs.
  throw StoreError(StoreError::Kind::kUnknown, "an earlier try has just made the job, with older modules");
}

Task<Reply> SubmitService::commit(const net::Identity& identity, const Commit& request) {
  const Hash id = job_id(acting_user(identity, request.user()), request);
  if (!request.has_rows() && has_sweep_mark(id))
    refuse("its id would be a sweep's: submit it with another --id");
  const JobView seen = co_await read_job(quorum_, id);
  if (seen.deleted) refuse_deleted(id);
  // A key that was used before may name a job that was deleted, and is older than the lives that answered.
  if (!request.first_use_of_key()) seen.view.require_certain(seen.job.value_or(JobRecord()).witnesses());
  if (!request.first_use_of_key() || (seen.outcome && seen.job)) {
    if (co_await is_deletion_announced(quorum_, id, seen.job.value_or(JobRecord()).witnesses()))
      refuse("job {} is being deleted: submit it with another --id", id.hex());
  }
  const Hash upload = upload_folder(identity, request.input().folder());
  Mended mended = Mended::kLost;
  try {
    mended = co_await mend(request, upload, seen);
  } catch (const StoreError& error) {
    // This try has proposed nothing.
    unavailable("{}", error.what());
  }
  if (mended == Mended::kPartly) co_return reply_to_go_on();
  if (mended == Mended::kLost) {
    if (!seen.job) refuse_swept();
    if (co_await has_tombstone(quorum_, id)) refuse_deleted(id);
    refuse("job {} has lost its {}: submit it with another --id", id.hex(),
           is_saved(seen) ? "result" : "input");
  }
  JobRecord job;
  if (seen.job) {
    job = *seen.job;
    co_await quorum_.write(*seen.view.find(Kind::kJob, id));
  } else {
    job = co_await create(identity, request, id, seen);
    if (!request.first_use_of_key()) co_await require_unannounced(quorum_, id, job);
  }
  Reply reply;
  reply.set_is_repeat(job.input().folder() != upload.view());
  reply.set_is_outdated(
      !has_same_data(job, request) ||
      (!request.origin().empty() && job.content() != content_of(job.user(), request).view()));
  if (!reply.is_repeat() || !seen.outcome) co_await require_sources(rpc_.executor(), quorum_, id, job);
  if (request.is_origin_given() ? !has_asked_versions(job, request) : reply.is_outdated())
    refuse_other_work(id);
  if (reply.is_outdated()) co_await require_same_work(id, job, request);
  co_return reply;
}

Task<Reply> SubmitService::finish_commit(const net::Identity& identity, Hash id) {
  const View view = co_await quorum_.read_from_all({key_of(Kind::kJobProposal, id)});
  const auto proposal = view.get<JobRecord>(Kind::kJobProposal, id);
  Reply reply;
  if (proposal && (identity.is_member() || identity.user == proposal->user())) {
    co_await uploads_.finish_commit(id, *proposal);
  } else {
    reply.set_incomplete(view.held.size() < kReplicas);
  }
  co_return reply;
}

Task<> SubmitService::discard_upload(const net::Identity& identity, std::string_view nonce) {
  return uploads_.discard(upload_folder(identity, nonce));
}

}  // namespace lazuli::store
