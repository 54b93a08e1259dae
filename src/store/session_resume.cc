// Submitting a job again, so that it inherits the snapshots of the first. It gets a copy of the input, since
// either job may be deleted without the other.
#include "store/encoding.h"
#include "store/session.h"

namespace lazuli::store {

Task<Hash> Session::resume(Hash job, JobLimits limits, std::string key) {
  Request lookup;
  lookup.mutable_get_job()->set_job(bytes_of(job));
  const JobRecord old = (co_await ask(std::move(lookup))).job();
  const std::string nonce = fresh_name();

  Request request;
  Commit& commit = *request.mutable_commit();
  commit.set_resumes(bytes_of(job));
  *commit.mutable_program() = decode<Program>(old.program());
  *commit.mutable_arguments() = old.arguments();
  *commit.mutable_input() = old.input();
  *commit.mutable_data() = old.data();
  commit.mutable_input()->set_folder(nonce);
  commit.set_first_use_of_key(key.empty());
  commit.set_key(key.empty() ? fresh_name() : key);
  *commit.mutable_limits() = limits;
  commit.mutable_limits()->set_memory_bytes(old.limits().memory_bytes());
  commit.set_user(old.user());
  commit.set_label(old.label());
  commit.set_unix_ms(date_() / 1ms);
  const Hash heir = job_id(old.user(), commit);
  receipt_ = {};

  std::exception_ptr refusal;
  try {
    for (int index = 0; index < old.input().chunks_size(); ++index) {
      const Future<Reply> fetched(executor_);
      co_await fetch_chunk(job, ChunkWriter::Stream::kInput, index, fetched);
      const Reply chunk = co_await fetched;
      if (failed(chunk)) throw error_of(chunk);
      if (Hash::of(chunk.data(0)).view() != old.input().chunks(index))
        unavailable("a part of the job's data arrived damaged");
      Request put;
      put.mutable_put_input()->set_folder(nonce);
      put.mutable_put_input()->set_data(chunk.data(0));
      co_await ask(std::move(put));
    }
    co_await send_commit(std::move(request), heir);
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
