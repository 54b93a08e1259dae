// Finding the job that a repeated submission names: see Note [Repeats].
#include "store/encoding.h"
#include "store/repeats.h"
#include "store/session.h"

namespace lazuli::store {

// The data may have been deleted since, or the program no longer compile with what has been pushed.
Task<bool> Session::prepare_repeat(const Submission& submission, std::string user, Commit& commit) {
  std::exception_ptr refusal;
  bool uses_input = false;
  try {
    uses_input = co_await prepare(submission, commit);
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
    refusal = std::current_exception();
  }
  const Hash id = job_id(user, commit);
  Request request;
  request.mutable_finish_commit()->set_job(bytes_of(id));
  bool may_yet_start = false;
  // Otherwise this try's own commit settles it.
  if (refusal) may_yet_start = (co_await ask(request)).incomplete();
  request.mutable_get_job()->set_job(bytes_of(id));
  JobRecord job;
  try {
    job = (co_await ask(request)).job();
  } catch (const StoreError& error) {
    const bool is_deleted = error.what() == deleted_job_message(id);
    if (is_deleted ? refusal != nullptr : error.what() != no_such_job_message(id.hex())) throw;
    if (may_yet_start) {
      throw StoreError(
          StoreError::Kind::kUnknown,
          fmt::format(
              "only a replica that is away can say whether job {} will run: repeat the command with --id {}",
              id.hex(), repeat_key(commit)));
    }
    if (refusal) std::rethrow_exception(refusal);
    co_return uses_input;
  }

  const auto program = decode<Program>(job.program());
  const Hash newest = content_of(user, commit);
  if (!has_same_own_code(program, commit)) refuse_other_work(id);
  *commit.mutable_program() = program;
  const bool is_data_newest = has_same_data(job, commit);
  *commit.mutable_data() = job.data();
  receipt_.is_outdated = refusal || !is_data_newest || content_of(user, commit) != newest;
  if (!receipt_.is_outdated) co_return uses_input;
  *request.mutable_prepare()->mutable_program() = program;
  request.mutable_prepare()->set_may_be_repeat(true);
  co_return (co_await ask(request)).uses_input();
}

Task<bool> Session::has_been_submitted(std::string user, const Commit& commit) {
  const Hash id = job_id(user, commit);
  Request request;
  request.mutable_get_job()->set_job(bytes_of(id));
  try {
    co_return has_same_data((co_await ask(request)).job(), commit);
  } catch (const StoreError& error) {
    if (error.what() == no_such_job_message(id.hex())) co_return false;
    if (error.what() != deleted_job_message(id)) throw;
  }
  co_return true;
}

Task<> Session::note_refusal(Task<> task, Refusal* refusal) {
  try {
    co_await task;
  } catch (const StoreError& error) {
    const bool is_for_room = error.kind() == StoreError::Kind::kRefused ||
                             (error.kind() == StoreError::Kind::kUnavailable && error.says(kFullMessage));
    if (refusal == nullptr || !is_for_room) throw;
    *refusal = error;
  }
}

// A refusal says that the job never runs, so it stands only if no earlier try has made the job, or can.
Task<> Session::commit_or_find(Request request, std::string user, Refusal refusal) {
  const Hash id = job_id(user, request.commit());
  if (request.commit().first_use_of_key()) co_return co_await send_commit(std::move(request), id);
  if (!refusal) co_await note_refusal(send_commit(request, id), &refusal);
  if (!refusal) co_return;
  Request finish;
  finish.mutable_finish_commit()->set_job(bytes_of(id));
  co_await ask(finish);
  if (!co_await has_been_submitted(user, request.commit()))
    throw StoreError(refusal->kind(), refusal->what());
  co_await send_commit(std::move(request), id);
}

Task<> Session::choose_origin(std::string user, Commit& commit) {
  if (commit.is_origin_given()) co_return;
  const std::string origin = origin_of(user, commit);
  if (!origin.empty() && !commit.first_use_of_key()) {
    for (const std::string& former : former_origins(user, commit)) {
      commit.set_origin(former);
      if (co_await has_been_submitted(user, commit)) co_return;
    }
  }
  commit.set_origin(origin);
}

}  // namespace lazuli::store
