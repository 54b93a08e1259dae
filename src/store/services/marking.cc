#include "store/services/marking.h"

namespace lazuli::store {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr uint64_t kLeastFreeBytes = 2 * kLastReserveBytes;

}  // namespace

void Marking::begin() {
  if (ledger_.state() != Ledger::State::kSound || !ledger_.log(0, 1).empty()) has_history_.set(true);
  if (!std::exchange(is_due_, true)) executor_.spawn(mark_until_confirmed());
}

void Marking::on_stored(const Record& record) const {
  if (kind_of(record.key()) == Kind::kPromise || kind_of(record.key()) == Kind::kUser) has_history_.set(true);
}

Task<Reply> Marking::take(Record mark) {
  if (!mark.key().empty()) {
    if (!is_key(mark.key()) || kind_of(mark.key()) != Kind::kMark) refuse("a record is malformed");
    if (mark.rank() == confirmed(mark).rank()) ledger_.attest(mark.key());
    std::vector<Record> records(1, mark);
    co_await ledger_.store(std::move(records));
  }
  Reply reply;
  reply.mutable_standing()->set_free_bytes(ledger_.free_bytes());
  reply.mutable_standing()->set_unix_ms(clock_.unix_ms());
  co_return reply;
}

Task<> Marking::mark_until_confirmed() {
  co_await has_history_;
  while (true) {
    co_await succeeds(try_to_mark());
    if (!is_due_) co_return;
    co_await executor_.sleep(kRetryDelay);
  }
}

Task<> Marking::try_to_mark() {
  View all = co_await give_to_all({});
  if (std::ranges::min(all.answers, {}, &Standing::free_bytes).free_bytes() < kLeastFreeBytes) co_return;
  std::ranges::sort(all.answers, {}, &Standing::unix_ms);
  if (!proposed_) proposed_ = next_mark(ledger_, all.answers.at(1).unix_ms(), ledger_.life());
  co_await give_to_all(*proposed_);
  co_await give_to_all(confirmed(*proposed_));
  proposed_.reset();
  is_due_ = false;
}

// Not by a write, which a replica stores even if it has not been judged.
Task<View> Marking::give_to_all(Record mark) {
  Request request;
  *request.mutable_mark() = std::move(mark);
  View all;
  for (const size_t replica : {peers_.self(), peers_.others()[0], peers_.others()[1]}) {
    const Reply reply = co_await quorum_.call(replica, request);
    if (failed(reply)) throw error_of(reply);
    all.answers.push_back(reply.standing());
  }
  co_return all;
}

}  // namespace lazuli::store
