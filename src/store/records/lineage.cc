#include "store/records/lineage.h"

#include <endian.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

namespace lazuli::store {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr size_t kPageRecords = 4096;
constexpr uint64_t kConfirmedRank = 1;
constexpr std::string_view kDoubtMessage = "a replica's folder is an old copy, and has not been judged yet";

std::optional<Record> latest_mark(Ledger& ledger) {
  const std::vector<Record> first = ledger.scan(prefix_of(Kind::kMark), {}, 1);
  return first.empty() ? std::nullopt : std::optional(first.front());
}

// It is held, whether confirmed or not, wherever this is no news.
Record least_summary(const std::string& mark) {
  Record summary;
  summary.set_key(mark);
  return summary;
}

}  // namespace

Record next_mark(Ledger& ledger, uint64_t unix_ms, uint64_t random) {
  uint64_t order = ~unix_ms;
  if (const std::optional<Record> latest = latest_mark(ledger))
    order = std::min(order, be64toh(folder_of(latest->key()).prefix()) - 1);
  const std::array<uint64_t, 4> words = {htobe64(order), random};
  return make_record(key_of(Kind::kMark, std::bit_cast<Hash>(words)), 0, {});
}

Record confirmed(const Record& mark) { return make_record(mark.key(), kConfirmedRank, {}); }

std::string Lineage::latest_confirmed() {
  for (std::string key;;) {
    const Summaries next = ledger_.scan(prefix_of(Kind::kMark), key, 1);
    if (next.empty()) return {};
    key = next.front().key();
    if (next.front().rank() == kConfirmedRank) return key;
  }
}

bool Lineage::is_in_doubt(const std::string& mark) {
  if (trial_.life != ledger_.life()) trial_ = {.life = ledger_.life()};
  if (mark.empty() || trial_.passed.contains(mark)) return false;
  const std::optional<Record> own = latest_mark(ledger_);
  return !own || mark < own->key();
}

void Lineage::require_judged(const std::string& mark) {
  if (is_in_doubt(mark)) unavailable("{}", kDoubtMessage);
}

Task<> Lineage::judge(size_t replica, std::string mark) {
  if (!is_in_doubt(mark)) co_return;
  if (!co_await is_abandoned(replica, mark)) {
    trial_.passed.insert(std::move(mark));
    co_return;
  }
  spdlog::warn(
      "the database is an old copy, with records that the cluster has gone on without, as after a restore. "
      "It is set aside as damaged-store.db, and all is copied from the peers");
  ledger_.begin_empty();
  unavailable("{}", kDoubtMessage);
}

// It returns only in the life that it was called in.
Task<Lineage::Summaries> Lineage::lacked_by(size_t replica, Summaries summaries) {
  const uint64_t life = ledger_.life();
  Summaries lacked;
  for (std::span rest(summaries); !rest.empty();) {
    const std::span page = rest.first(std::min(rest.size(), kPageRecords));
    rest = rest.subspan(page.size());
    Request request;
    request.mutable_recognise()->mutable_records()->Assign(page.begin(), page.end());
    const Reply reply = co_await vetting_.call(replica, request, kCallTimeout);
    if (!vetting_.hear(replica, reply) || failed(reply) || life != ledger_.life())
      unavailable("{}", kDoubtMessage);
    lacked.insert(lacked.end(), reply.records().begin(), reply.records().end());
  }
  co_return lacked;
}

// Likewise.
Task<bool> Lineage::is_abandoned(size_t replica, std::string mark) {
  if (ledger_.note().is_vouched_for()) co_return false;
  Summaries marks = {least_summary(mark)};
  if (const std::optional<Record> own = latest_mark(ledger_)) marks.push_back(least_summary(own->key()));
  if (!trial_.news.at(replica)) {
    // The rest has come from the peers, or changes no answer.
    std::erase_if(trial_.news.at(replica).emplace(ledger_.scan("")), [this](const Record& summary) {
      const Kind kind = kind_of(summary.key());
      return summary.position() > ledger_.found_position() || is_bulky(kind) || is_hint(kind);
    });
  }
  Summaries news = co_await lacked_by(replica, *trial_.news.at(replica));
  trial_.news.at(replica) = news;
  if (news.empty()) co_return false;
  if (!std::exchange(trial_.has_warned, true))
    spdlog::info("the database is an old copy with records that a peer lacks, so it waits for both peers");

  const size_t third = peers_.third(replica);
  const Summaries lacked_by_third = co_await lacked_by(third, marks);
  const Summaries lacked_by_peer = co_await lacked_by(replica, marks);
  if (!std::ranges::equal(lacked_by_third, lacked_by_peer, {}, &Record::key, &Record::key)) co_return false;
  news = co_await lacked_by(third, std::move(news));
  co_return !news.empty() && trial_.passed.empty();
}

}  // namespace lazuli::store
