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

// The rest of another history only adds jobs and their outcomes.
bool can_overwrite(Kind kind) {
  return kind == Kind::kData || kind == Kind::kModule || kind == Kind::kDecision || kind == Kind::kUser ||
         kind == Kind::kTombstone;
}

// Confirmed or not.
std::string latest_mark(Ledger& ledger) {
  const std::vector<Record> first = ledger.scan(prefix_of(Kind::kMark), {}, 1);
  return first.empty() ? std::string() : first.front().key();
}

}  // namespace

Record next_mark(Ledger& ledger, uint64_t unix_ms, uint64_t random) {
  uint64_t order = ~unix_ms;
  if (const std::string latest = latest_mark(ledger); !latest.empty())
    order = std::min(order, be64toh(folder_of(latest).prefix()) - 1);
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
  return !trial_.passed.contains(mark) && is_later_mark(mark, latest_mark(ledger_));
}

void Lineage::require_judged(const std::string& mark) {
  if (is_in_doubt(mark)) unavailable("{}", kDoubtMessage);
}

Task<> Lineage::judge(size_t replica, std::string mark) {
  if (!is_in_doubt(mark)) co_return;
  if (!co_await is_abandoned(replica)) {
    trial_.passed.insert(mark);
    // The copy may reach it much later, and a restart before then would bring the folder into doubt again.
    std::vector<Record> records(1, make_record(mark, kConfirmedRank, {}));
    co_await succeeds(ledger_.store(std::move(records)));
    co_return;
  }
  spdlog::warn(
      "the database is an old copy, with records that the cluster has gone on without, as after a restore. "
      "It is set aside as abandoned-N-store.db, and all is copied from the peers");
  ledger_.abandon();
  unavailable("{}", kDoubtMessage);
}

// This and the next two return only in the life that they were called in.
Task<Reply> Lineage::recognise(size_t replica, std::span<const Record> summaries) {
  const uint64_t life = ledger_.life();
  Request request;
  request.mutable_recognise()->mutable_records()->Assign(summaries.begin(), summaries.end());
  Reply reply = co_await vetting_.call(replica, request, kCallTimeout);
  if (!vetting_.hear(replica, reply) || failed(reply) || life != ledger_.life())
    unavailable("{}", kDoubtMessage);
  co_return reply;
}

Task<Lineage::Summaries> Lineage::lacked_by(size_t replica, Summaries summaries) {
  Summaries lacked;
  for (std::span rest(summaries); !rest.empty();) {
    const std::span page = rest.first(std::min(rest.size(), kPageRecords));
    rest = rest.subspan(page.size());
    const Reply reply = co_await recognise(replica, page);
    lacked.insert(lacked.end(), reply.records().begin(), reply.records().end());
  }
  co_return lacked;
}

Task<bool> Lineage::is_abandoned(size_t replica) {
  if (ledger_.note().is_vouched_for()) co_return false;
  if (!trial_.news.at(replica)) {
    // Later ones have come from the peers.
    std::erase_if(trial_.news.at(replica).emplace(ledger_.scan("")), [this](const Record& summary) {
      return summary.position() > ledger_.found_position() || !can_overwrite(kind_of(summary.key()));
    });
  }
  Summaries news = co_await lacked_by(replica, *trial_.news.at(replica));
  trial_.news.at(replica) = news;
  if (news.empty()) co_return false;
  if (!std::exchange(trial_.has_warned, true))
    spdlog::info("the database is an old copy with records that a peer lacks, so it waits for both peers");

  for (const size_t peer : peers_.others()) {
    const Reply reply = co_await recognise(peer, {});
    if (!is_later_mark(reply.mark(), latest_mark(ledger_))) co_return false;
  }
  // Both again, since the first may have lacked them before it attested.
  for (const size_t peer : peers_.others()) news = co_await lacked_by(peer, std::move(news));
  co_return !news.empty() && trial_.passed.empty();
}

}  // namespace lazuli::store
