// A client's side of stored data: see services/data_service.h.
#include "store/chunks.h"
#include "store/encoding.h"
#include "store/limits.h"
#include "store/session.h"

namespace lazuli::store {

Task<DataVersion> Session::put(NewData data) {
  Request request;
  request.mutable_data()->set_user(data.user);
  DataRequest::Put& put = *request.mutable_data()->mutable_put();
  put.set_name(data.name);
  put.set_is_shared(data.is_shared);
  // A refusal should not wait for the upload.
  co_await ask(request);
  const std::string nonce = fresh_name();
  std::exception_ptr refusal;
  Reply reply;
  try {
    const Submission source{.read_input = data.read, .input_bytes = data.size_bytes};
    if (data.job) {
      *put.mutable_manifest() = co_await copy_result(*data.job, nonce);
    } else {
      *put.mutable_manifest() = co_await upload(source, nonce);
    }
    do {
      put.clear_version();
      put.set_version((co_await ask(request)).next_number());
      reply = co_await ask(request);
    } while (reply.data_versions().empty());
  } catch (const StoreError&) {
    refusal = std::current_exception();
  }
  if (refusal || reply.is_repeat()) {
    request.mutable_data()->set_discard(nonce);
    co_await succeeds(try_briefly(request));
  }
  if (refusal) std::rethrow_exception(refusal);
  co_return reply.data_versions(0);
}

Task<Manifest> Session::copy_result(Hash job, std::string nonce) {
  require_single(job);
  const Reply reply = co_await get_status(job, false, false);
  require_saved(reply.jobs(0));
  const Manifest& result = reply.result();
  if (result.size_bytes() > kMaxInputBytes)
    refuse("the result is over the limit of {} GiB for stored data", kMaxInputBytes >> 30);
  const auto copy_chunk = [&](int index, Future<Reply> answer) {
    Request request;
    DataRequest::Copy& copy = *request.mutable_data()->mutable_copy();
    copy.set_nonce(nonce);
    copy.mutable_chunk()->set_job(bytes_of(job));
    copy.mutable_chunk()->set_hash(result.chunks(index));
    copy.set_plain_bytes(plain_bytes_of(result, index));
    return transfer({}, std::move(request), std::move(answer));
  };
  Manifest manifest;
  const auto take = [&](int /*index*/, Reply& answer) { manifest.add_chunks(answer.data(0)); };
  co_await for_each_chunk(result.chunks_size(), copy_chunk, take);
  manifest.set_size_bytes(result.size_bytes());
  manifest.set_tail(result.tail());
  manifest.set_folder(nonce);
  co_return manifest;
}

Task<DataVersion> Session::find_data(std::string name, uint64_t version, std::string user,
                                     std::string owner) {
  Request request;
  request.mutable_data()->set_user(std::move(user));
  request.mutable_data()->mutable_find()->set_name(std::move(name));
  request.mutable_data()->mutable_find()->set_version(version);
  request.mutable_data()->mutable_find()->set_owner(std::move(owner));
  co_return (co_await ask(std::move(request))).data_versions(0);
}

Task<bool> Session::remove_data(std::string name, uint64_t version, std::string user) {
  Request request;
  request.mutable_data()->set_user(std::move(user));
  request.mutable_data()->set_list(name);
  request.mutable_data()->set_lists_pending(true);
  request.mutable_data()->set_version_to_remove(version);
  const Reply listed = co_await ask(request);
  bool has_found = false;
  for (const DataVersion& data : listed.data_versions()) {
    if (data.name() != name || (version != 0 && data.version() != version)) continue;
    has_found = true;
    *request.mutable_data()->mutable_remove() = data;
    co_await ask(request);
  }
  co_return has_found;
}

Task<> Session::read_data(DataVersion data, std::optional<Hash> job, Client::Sink sink) {
  Request request;
  DataRequest::Read& read = *request.mutable_data()->mutable_read();
  *read.mutable_data() = data;
  read.set_hash(data.hash());
  if (job) read.set_job(bytes_of(*job));
  const std::string bytes = (co_await ask(request)).data(0);
  if (Hash::of(bytes).view() != data.hash()) unavailable("a part of the data arrived damaged");
  const auto manifest = decode<Manifest>(bytes);
  const auto read_chunk = [&](int index, Future<Reply> reply) {
    read.set_hash(manifest.chunks(index));
    return transfer({}, request, std::move(reply));
  };
  co_await read_chunks(manifest, read_chunk, std::move(sink));
}

}  // namespace lazuli::store
