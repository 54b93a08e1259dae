#include "store/records/kinship.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <map>

#include "store/records/note.h"

namespace lazuli::store {
namespace {

constexpr Duration kInterval = 250ms;
constexpr Duration kCallTimeout = 10s;
// By then the twin has been named, if the third replica knows it.
constexpr uint64_t kMostDoubts = 12;
constexpr size_t kPageRecords = 4096;

// Two clusters can have the same tombstone or chunk, from the same --id.
bool is_unique_to_a_cluster(Kind kind) {
  return kind == Kind::kJob || kind == Kind::kUser || kind == Kind::kModule;
}

bool is_part_of_an_upload(Kind kind) {
  return kind == Kind::kUpload || kind == Kind::kChunk || kind == Kind::kProgram;
}

}  // namespace

Kinship::Kinship(Executor& executor, const Peers& peers, Vetting& vetting, Ledger& ledger,
                 const Hash& cluster)
    : executor_(executor), peers_(peers), vetting_(vetting), ledger_(ledger), cluster_(cluster) {
  executor_.spawn(watch());
}

void Kinship::require_own_folder() const {
  if (!is_foreign_) return;
  throw DiskUnusable(
      "the data folder belongs to another cluster, it seems: it names none, and has no job, user or module "
      "in common with a peer that does. Its records are untouched. If it is another's, use this cluster's "
      "folder or an empty one. If you know that it is this cluster's, keep it, since it may hold the only "
      "copy "
      "of a result. To have it taken in an upgrade or a restore of all three, run this in the folder, and "
      "start "
      "the replica again: "
      "sqlite3 store.db \"INSERT OR REPLACE INTO note VALUES (1, x'{}')\"",
      absl::BytesToHexString(note_naming(cluster_, {})));
}

Task<> Kinship::watch() {
  for (uint64_t told_life = 0, doubts = 0; !is_foreign_; co_await executor_.sleep(kInterval)) {
    if (ledger_.state() != Ledger::State::kUnnamed) continue;
    const uint64_t life = ledger_.life();
    if (std::exchange(told_life, life) != life)
      spdlog::info("the data folder names no cluster, so it waits for its peers to know it");
    Verdict verdict = co_await judge();
    doubts = verdict == Verdict::kDoubtful ? doubts + 1 : 0;
    if (doubts > kMostDoubts) verdict = Verdict::kForeign;
    if (life != ledger_.life()) continue;
    if (verdict == Verdict::kOwn || (verdict == Verdict::kUploads && !ledger_.forgo_salvage()))
      ledger_.take_name();
    is_foreign_ = verdict == Verdict::kForeign || (verdict == Verdict::kScraps && !ledger_.forgo_salvage());
  }
}

Task<Kinship::Verdict> Kinship::judge() {
  std::vector<size_t> answering;
  for (const size_t peer : peers_.others()) answering.push_back(peer);
  bool has_news = false;
  bool has_twin = false;
  Verdict if_not_own = Verdict::kUploads;
  for (std::string key; !answering.empty() && ledger_.state() == Ledger::State::kUnnamed;) {
    const std::vector<Record> page = ledger_.contents().scan("", key, kPageRecords);
    if (page.empty() && has_twin) co_return Verdict::kDoubtful;
    if (page.empty() && !has_news) co_return Verdict::kOwn;
    if (page.empty() && answering.size() == kReplicas - 1) co_return if_not_own;
    if (page.empty()) break;
    key = page.back().key();
    Request request;
    request.mutable_recognise()->mutable_records()->Assign(page.begin(), page.end());
    std::map<std::string, size_t> lacking_peers;
    bool has_witness = false;
    for (const size_t peer : std::exchange(answering, {})) {
      const Reply reply = co_await vetting_.call(peer, request, kCallTimeout);
      if (!vetting_.hear(peer, reply) || failed(reply)) continue;
      if (reply.is_kin() && reply.is_established()) co_return Verdict::kOwn;
      has_twin |= reply.is_kin();
      has_witness |= reply.is_established();
      answering.push_back(peer);
      for (const Record& summary : reply.records()) ++lacking_peers[summary.key()];
    }
    if (has_twin && !has_witness) co_return Verdict::kOwn;
    for (const auto& [lacked, count] : lacking_peers) {
      if (count != answering.size()) continue;
      has_news = true;
      if (if_not_own == Verdict::kUploads && !is_part_of_an_upload(kind_of(lacked)))
        if_not_own = Verdict::kScraps;
      if (is_unique_to_a_cluster(kind_of(lacked))) if_not_own = Verdict::kForeign;
    }
  }
  co_return Verdict::kUnknown;
}

Reply Kinship::answer(const Records& summaries) const {
  const Catalog& held = ledger_.contents();
  Reply reply;
  reply.set_is_established(ledger_.state() != Ledger::State::kUnnamed &&
                           !held.scan(prefix_of(Kind::kJob), {}, 1).empty());
  for (const Record& summary : summaries.records()) {
    if (!is_key(summary.key())) refuse("a record is malformed");
    const std::optional<Record> own = held.summary(summary.key());
    if (own && own->checksum() == summary.checksum() &&
        (is_unique_to_a_cluster(kind_of(own->key())) ||
         held.summary(key_of(Kind::kUpload, folder_of(own->key())))))
      reply.set_is_kin(true);
    if (is_news(held, summary)) *reply.add_records() = summary;
  }
  return reply;
}

}  // namespace lazuli::store
