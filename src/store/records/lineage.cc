#include "store/records/lineage.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace lazuli::store {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kRetryDelay = 1s;
// A write that was under way has then reached the peers too.
constexpr Duration kSecondLookDelay = 1s;
constexpr size_t kPageRecords = 4096;

bool fits_any(const DiskNote& note) {
  return note.history().generation() == 0 && note.past() != DiskNote::MERGED;
}

bool share_a_name(const History& one, const History& other) {
  const auto leads_to = [](const History& from, const History& to) {
    return from.next() != 0 && from.next() == to.name();
  };
  return one.name() == other.name() || leads_to(one, other) || leads_to(other, one);
}

}  // namespace

void Lineage::tell(DiskNote& note) const {
  if (synced_ && share_a_name(*synced_, note.history())) *note.mutable_history() = *synced_;
}

void Lineage::hear(size_t replica, const DiskNote& note) {
  const History& theirs = note.history();
  History own = ledger_.note().history();
  heard_.at(replica) = {ledger_.life(), theirs};
  if (fits_any(ledger_.note())) {
    const Heard& third = heard_.at(peers_.third(replica));
    if (third.life != ledger_.life()) return;
    const History& later = std::ranges::max(theirs, third.history, {}, [](const History& each) {
      return std::pair(each.generation(), each.next());
    });
    if (later.generation() > 0 || later.next() > own.next()) enter(later);
  } else if (!fits_any(note) && !share_a_name(own, theirs)) {
    if (whole_life_ != ledger_.life() && !std::exchange(is_judging_, true))
      executor_.spawn(judge_own_folder());
    unavailable("two replicas' folders are of different histories");
  } else if (own.name() == theirs.name() && theirs.next() > own.next()) {
    proposal_ = 0;
    enter(theirs);
  }
}

void Lineage::on_whole() {
  whole_life_ = ledger_.life();
  if (synced_) return;
  History own = ledger_.note().history();
  const auto both = [this](const auto& holds) {
    return std::ranges::all_of(peers_.others(), [&](size_t peer) { return holds(heard_.at(peer).history); });
  };
  if (own.next() == 0) {
    if (proposal_ == 0 || !both([&](const History& peer) { return peer.name() == own.name(); })) return;
    own.set_next(std::exchange(proposal_, 0));
  } else {
    if (!both([&](const History& peer) { return peer.next() == own.next() || peer.name() == own.next(); }))
      return;
    own.set_generation(own.generation() + 1);
    own.set_name(own.next());
    own.clear_next();
  }
  enter(std::move(own));
}

void Lineage::enter(History history) {
  DiskNote note = ledger_.note();
  const bool is_storing = synced_.has_value();
  if (!is_storing) synced_ = note.history();
  *note.mutable_history() = std::move(history);
  const Future<Disk::Result> written = ledger_.set_note(std::move(note));
  if (!is_storing) executor_.spawn(await_sync(written));
}

Task<> Lineage::await_sync(Future<Disk::Result> written) {
  for (;; written = ledger_.write_note()) {
    const History sent = ledger_.note().history();
    const Disk::Result result = co_await written;
    if (result != Disk::Result::kSynced) {
      co_await executor_.sleep(kRetryDelay);
    } else if (sent.SerializeAsString() == ledger_.note().history().SerializeAsString()) {
      co_return synced_.reset();
    }
  }
}

// Returns whether the peer answered.
Task<bool> Lineage::drop_what_peer_has(size_t replica, std::vector<Record>& summaries) {
  std::vector<Record> lacked;
  for (std::span rest(summaries); !rest.empty();) {
    const std::span page = rest.first(std::min(rest.size(), kPageRecords));
    rest = rest.subspan(page.size());
    Request request;
    request.mutable_recognise()->mutable_records()->Assign(page.begin(), page.end());
    const Reply reply = co_await vetting_.call(replica, request, kCallTimeout);
    if (!vetting_.hear(replica, reply) || failed(reply)) co_return false;
    lacked.insert(lacked.end(), reply.records().begin(), reply.records().end());
  }
  summaries = std::move(lacked);
  co_return true;
}

Task<> Lineage::judge_own_folder() {
  const absl::Cleanup judged = [this] { is_judging_ = false; };
  if (ledger_.state() != Ledger::State::kSound) co_return;
  const uint64_t life = ledger_.life();
  std::vector<Record> news = ledger_.scan("");
  std::erase_if(news, [](const Record& summary) {
    return is_bulky(kind_of(summary.key())) || is_hint(kind_of(summary.key()));
  });
  size_t later_peers = 0;
  for (const Duration delay : {Duration{}, kSecondLookDelay}) {
    co_await executor_.sleep(delay);
    later_peers = 0;
    for (const size_t peer : peers_.others()) {
      const Heard heard = heard_.at(peer);
      const History own = ledger_.note().history();
      if (heard.life != life || heard.history.generation() <= own.generation() ||
          share_a_name(own, heard.history))
        continue;
      if (co_await drop_what_peer_has(peer, news)) ++later_peers;
      if (life != ledger_.life()) co_return;
      if (news.empty()) co_return enter(heard.history);
    }
  }
  if (later_peers == kReplicas - 1) {
    spdlog::warn(
        "the database is an old copy, with records that the cluster has since gone on without, as after a "
        "restore. It is set aside as damaged-store.db, and all is copied from the peers");
    ledger_.begin_empty();
  } else if (std::ranges::any_of(heard_,
                                 [&](const Heard& heard) {
                                   return heard.life == life &&
                                          !share_a_name(ledger_.note().history(), heard.history);
                                 }) &&
             std::exchange(warned_life_, life) != life) {
    spdlog::warn(
        "this folder and a peer's may be of different histories, as after a restore, so neither copies from "
        "the other yet. If that lasts while all three are up, give each replica that was restored last an "
        "empty folder");
  }
}

}  // namespace lazuli::store
