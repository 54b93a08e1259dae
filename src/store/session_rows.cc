// A client's side of sweeps: see Note [Rows].
#include <numeric>
#include "store/chunks.h"

#include "store/encoding.h"
#include "store/limits.h"
#include "store/session.h"

namespace lazuli::store {

Task<> Session::upload_pages(std::vector<std::string> pages, std::string nonce) {
  uint64_t bytes = 0;
  for (const std::string& page : pages) bytes += page.size();
  const auto send = [&](int page, Future<Reply> reply) {
    Request request;
    request.mutable_put_input()->set_folder(nonce);
    request.mutable_put_input()->set_upload_bytes(bytes);
    request.mutable_put_input()->set_data(std::move(pages.at(page)));
    return transfer({}, std::move(request), std::move(reply));
  };
  co_await for_each_chunk(static_cast<int>(pages.size()), send);
}

Task<Reply> Session::some_rows(Hash sweep, std::span<const uint32_t> numbers, const Client::RowSink& sink) {
  Request request;
  GetRows& wanted = *request.mutable_get_rows();
  wanted.set_sweep(bytes_of(sweep));
  wanted.mutable_numbers()->Assign(numbers.begin(), numbers.end());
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
  co_return page;
}

Task<> Session::rows(Hash sweep, Client::RowSink sink) {
  std::vector<uint32_t> numbers(kMostRowsInReply);
  for (uint32_t first = 1;;) {
    std::iota(numbers.begin(), numbers.end(), first);
    const Reply page = co_await some_rows(sweep, numbers, sink);
    if (!page.more()) co_return;
    first += page.jobs_size();
  }
}

// Rows start in order. So it asks for the unfinished ones from the first, until it has as many as have ended.
Task<> Session::follow_rows(Hash sweep, Client::RowSink sink) {
  std::vector<uint32_t> open((co_await get_status(sweep, false, follows(sweep))).jobs(0).rows().total());
  std::iota(open.begin(), open.end(), 1);
  followed_ = sweep;
  for (const size_t total = open.size(); !open.empty();) {
    const RowCounts counts = (co_await get_status(sweep, true, true)).jobs(0).rows();
    size_t given = total - open.size();
    std::vector<uint32_t> still_open;
    const Client::RowSink sort = [&](const JobStatus& row, std::string_view output, const Files& files) {
      if (!is_finished(row.state())) return still_open.push_back(row_number(Hash::from_bytes(row.id())));
      ++given;
      sink(row, output, files);
    };
    std::span<const uint32_t> unasked = open;
    while (!unasked.empty() && given < counts.saved() + counts.failed() + counts.cancelled()) {
      const Reply page =
          co_await some_rows(sweep, unasked.first(std::min(unasked.size(), kMostRowsInReply)), sort);
      unasked = unasked.subspan(page.jobs_size());
    }
    still_open.insert(still_open.end(), unasked.begin(), unasked.end());
    open = std::move(still_open);
  }
}

}  // namespace lazuli::store
