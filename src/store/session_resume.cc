// Submitting a job again, so that it inherits the snapshots of the first. It gets a copy of the input, since
// either job may be deleted without the other.
#include "store/encoding.h"
#include "store/repeats.h"
#include "store/session.h"

namespace lazuli::store {

// The job's record. If it has been deleted, that of the job which an earlier try made of it.
Task<std::pair<Hash, JobRecord>> Session::find_work(Hash job, Commit resuming) {
  Request lookup;
  lookup.mutable_get_job()->set_job(bytes_of(job));
  try {
    co_return std::pair(job, (co_await ask(lookup)).job());
  } catch (const StoreError& error) {
    if (resuming.first_use_of_key() || error.what() != deleted_job_message(job)) throw;
  }
  const JobList named = co_await list({.key = resuming.key()});
  const auto heir = std::ranges::find(named.jobs, job.view(), &JobStatus::resumes);
  if (heir == named.jobs.end()) {
    if (!named.complete) unavailable("{}", kIncompleteListMessage);
    reject("{}", deleted_job_message(job));
  }
  lookup.mutable_get_job()->set_job(heir->id());
  co_return std::pair(Hash::from_bytes(heir->id()), (co_await ask(lookup)).job());
}

Task<> Session::copy_input(Hash job, const Manifest& input, std::string nonce) {
  for (int index = 0; index < input.chunks_size(); ++index) {
    const Future<Reply> fetched(executor_);
    co_await fetch_chunk(job, ChunkWriter::Stream::kInput, input, index, fetched);
    const Reply chunk = co_await fetched;
    if (failed(chunk)) throw error_of(chunk);
    if (Hash::of(chunk.data(0)).view() != input.chunks(index))
      unavailable("a part of the job's data arrived damaged");
    Request put;
    put.mutable_put_input()->set_folder(nonce);
    put.mutable_put_input()->set_data(chunk.data(0));
    put.mutable_put_input()->set_upload_bytes(input.size_bytes());
    co_await ask(std::move(put));
  }
}

Task<Hash> Session::resume(Hash job, JobLimits limits, std::string key) {
  require_single(job);
  const std::string nonce = fresh_name();
  Request request;
  Commit& commit = *request.mutable_commit();
  commit.set_resumes(bytes_of(job));
  commit.set_first_use_of_key(key.empty());
  set_key(commit, key.empty() ? fresh_name() : key);
  const auto [source, old] = co_await find_work(job, commit);
  *commit.mutable_program() = decode<Program>(old.program());
  *commit.mutable_arguments() = old.arguments();
  *commit.mutable_input() = old.input();
  *commit.mutable_data() = old.data();
  *commit.mutable_asked_data() = old.data();
  *commit.mutable_feeds() = old.feeds();
  commit.mutable_input()->set_folder(nonce);
  *commit.mutable_limits() = limits;
  commit.mutable_limits()->set_memory_bytes(old.limits().memory_bytes());
  commit.mutable_limits()->set_snapshot_seconds(old.limits().snapshot_seconds());
  commit.mutable_limits()->set_priority(old.limits().priority());
  commit.set_user(old.user());
  commit.set_label(old.label());
  commit.set_unix_ms(date_() / 1ms);
  receipt_ = {};
  co_await choose_origin(old.user(), commit);
  const Hash heir = job_id(old.user(), commit);
  // Its origin may be that of a try with other versions.
  if (commit.key() == old.key() && heir != source) {
    receipt_.key = receipt_.repeat_key = commit.key();
    receipt_.is_repeat = true;
    co_return source;
  }

  std::exception_ptr refusal;
  try {
    Refusal no_room;
    co_await note_refusal(copy_input(source, old.input(), nonce), key.empty() ? nullptr : &no_room);
    co_await commit_or_find(std::move(request), old.user(), std::move(no_room));
  } catch (const StoreError& error) {
    if (error.kind() == StoreError::Kind::kUnknown) throw;
    refusal = std::current_exception();
  }
  if ((refusal || receipt_.is_repeat) && !old.input().chunks().empty())
    co_await succeeds(discard_upload(nonce));
  if (refusal) std::rethrow_exception(refusal);
  co_return heir;
}

}  // namespace lazuli::store
