// A client's side of sweeps: see Note [Rows].
#include "store/chunks.h"
#include "store/encoding.h"
#include "store/session.h"

namespace lazuli::store {

Task<> Session::upload_pages(std::vector<std::string> pages, std::string nonce) {
  const auto send = [&](int page, Future<Reply> reply) {
    Request request;
    request.mutable_put_input()->set_folder(nonce);
    request.mutable_put_input()->set_data(std::move(pages.at(page)));
    return transfer({}, std::move(request), std::move(reply));
  };
  co_await for_each_chunk(static_cast<int>(pages.size()), send);
}

Task<> Session::rows(Hash sweep, Client::RowSink sink) {
  Request request;
  GetRows& wanted = *request.mutable_get_rows();
  wanted.set_sweep(bytes_of(sweep));
  wanted.set_first(1);
  for (bool more = true; more;) {
    wanted.set_followed(follows(sweep));
    Reply page = co_await caller_.call(request, patience_for(sweep, kPatience));
    for (int i = 0; i < page.jobs_size(); ++i) {
      JobStatus& row = *page.mutable_jobs(i);
      if (all_chunks(page.results(i)).empty()) {
        sink(row, page.results(i).tail(), page.results(i).written());
        continue;
      }
      // Its own status finds out whether it has lost a chunk.
      const Hash id = Hash::from_bytes(row.id());
      const Reply own = co_await get_status(id, false, follows(id));
      row.set_state(own.jobs(0).state());
      std::string output;
      const Client::Sink gather = [&output](std::string_view bytes) { output += bytes; };
      if (row.state() == SAVED) co_await download(id, ChunkWriter::Stream::kResult, own.result(), gather);
      sink(row, output, own.result().written());
    }
    wanted.set_first(wanted.first() + page.jobs_size());
    more = page.more();
  }
}

}  // namespace lazuli::store
