#include "store/services/marking.h"

namespace lazuli::store {
namespace {

constexpr Duration kRetryDelay = 250ms;

}  // namespace

void Marking::begin() {
  if (!std::exchange(is_due_, true)) executor_.spawn(mark());
}

Task<> Marking::take(Record mark) {
  if (!is_key(mark.key()) || kind_of(mark.key()) != Kind::kMark) refuse("a record is malformed");
  std::vector<Record> records;
  records.push_back(std::move(mark));
  return ledger_.store(std::move(records));
}

Task<> Marking::mark() {
  while (true) {
    co_await succeeds(try_to_mark());
    if (!is_due_) co_return;
    co_await executor_.sleep(kRetryDelay);
  }
}

Task<> Marking::try_to_mark() {
  if (!proposed_) {
    if (ledger_.log(0, 1).empty()) co_await has_stored_;
    if (!merger_.has_read_both() || merger_.least_free_bytes() < 2 * kLastReserveBytes) co_return;
    std::vector clocks = {clock_.unix_ms()};
    for (const size_t peer : peers_.others()) clocks.push_back(merger_.unix_ms_of(peer).value_or(clocks[0]));
    std::ranges::sort(clocks);
    proposed_ = next_mark(ledger_, clocks[1], ledger_.life());
  }
  co_await store_on_all(*proposed_);
  co_await store_on_all(confirmed(*proposed_));
  proposed_.reset();
  is_due_ = false;
}

// Not by a write, which a replica stores even if it has not been judged.
Task<> Marking::store_on_all(Record mark) {
  Request request;
  *request.mutable_mark() = std::move(mark);
  for (const size_t replica : {peers_.self(), peers_.others()[0], peers_.others()[1]}) {
    const Reply reply = co_await quorum_.call(replica, request);
    if (failed(reply)) throw error_of(reply);
  }
}

}  // namespace lazuli::store
