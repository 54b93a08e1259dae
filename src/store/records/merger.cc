#include "store/records/merger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace lazuli::store {
namespace {

constexpr Duration kMergeInterval = 250ms;
// While it has no room for outcomes, only merging tells a replica that a job has ended.
constexpr Duration kFullMergeInterval = 20ms;
// What was left out may have been deleted since.
constexpr Duration kDetourLife = 10s;
constexpr Duration kCompareInterval = 10min;
constexpr Duration kCallTimeout = 20s;
constexpr size_t kCopyBytes = size_t{4} << 20;
// Short of room, it takes so few at once that they cannot use up what deleting needs.
constexpr size_t kScarceCopyRecords = 32;
constexpr size_t kPageDebts = 512;
constexpr size_t kRememberedLives = 1024;

bool is_about_a_run(Kind kind) {
  return kind == Kind::kJob || kind == Kind::kLease || kind == Kind::kOutcome || kind == Kind::kTombstone;
}

}  // namespace

Merger::Merger(Rpc& rpc, const Peers& peers, Vetting& vetting, Ledger& ledger, const Epochs& epochs,
               LossAlarm& loss_alarm, Rule broken, std::function<void(const Record&)> on_left_out)
    : rpc_(rpc),
      peers_(peers),
      vetting_(vetting),
      ledger_(ledger),
      epochs_(epochs),
      loss_alarm_(loss_alarm),
      broken_(broken),
      on_left_out_(std::move(on_left_out)) {
  for (const size_t replica : peers_.others()) {
    rpc_.executor().spawn(follow(replica));
    rpc_.executor().spawn(compare_forever(replica));
  }
}

bool Merger::is_merged(uint64_t Source::* life) const {
  return std::ranges::all_of(peers_.others(),
                             [&](size_t peer) { return sources_.at(peer).*life == ledger_.life(); });
}

Standing Merger::standing_but_for(const std::vector<Record>& debts) const {
  Standing standing;
  standing.set_life(ledger_.life());
  standing.set_loss_alarm(ledger_.note().loss_alarm());
  standing.set_merged(has_read_both() || broken_ == Rule::kDenyOnlyWhenMerged);
  standing.mutable_debts()->Assign(debts.begin(), debts.end());
  return standing;
}

Standing Merger::standing() {
  Standing standing = standing_but_for({});
  if (!debts_.small(1).empty()) standing.set_merged(false);
  return standing;
}

Standing Merger::standing_for(const Keys& keys) {
  std::vector<Record> debts;
  for (const std::string& key : keys.keys()) {
    if (std::optional<Record> debt = debts_.find(key)) debts.push_back(std::move(*debt));
  }
  Standing standing = standing_but_for(debts);
  standing.set_is_heir(holds_every_removal(keys));
  return standing;
}

uint64_t Merger::free_bytes(uint64_t unheard_bytes) const {
  std::array<uint64_t, kReplicas> disks{};
  std::ranges::transform(sources_, disks.begin(),
                         [&](const Source& source) { return source.free_bytes.value_or(unheard_bytes); });
  disks.at(peers_.self()) = ledger_.free_bytes();
  std::ranges::sort(disks);
  return disks[kReplicas - kMajority];
}

uint64_t Merger::most_free_bytes() const {
  std::array<uint64_t, kReplicas> disks{};
  for (const size_t peer : peers_.others()) {
    const Source& source = sources_.at(peer);
    disks.at(peer) =
        peers_.up(peer) && source.free_bytes ? *source.free_bytes + source.set_aside_bytes : UINT64_MAX;
  }
  disks.at(peers_.self()) = ledger_.free_bytes() + ledger_.set_aside_bytes();
  std::ranges::sort(disks);
  return disks[kReplicas - kMajority];
}

std::optional<uint64_t> Merger::unix_ms_of(size_t peer) const {
  const std::optional<Duration>& offset = sources_.at(peer).unix_offset;
  if (!offset) return std::nullopt;
  return (rpc_.executor().now().time_since_epoch() + *offset) / 1ms;
}

void Merger::require_serving() const {
  if (ledger_.state() != Ledger::State::kSound) unavailable("a replica is mending its disk");
  if (is_retired_) unavailable("a replica is stopping");
  if (epochs_.is_outdated() || (!serving() && !epochs_.obstacle().empty()))
    unavailable("{}", epochs_.obstacle());
  if (!serving()) unavailable("a replica has started, and has not yet merged from a peer");
}

void Merger::hurry() {
  for (const Source& source : sources_) {
    if (source.resting) source.resting->set(true);
  }
}

Task<> Merger::follow(size_t replica) {
  Source& source = sources_.at(replica);
  while (true) {
    const Future<bool> rest = source.resting.emplace(rpc_.executor());
    const uint64_t life = ledger_.life();
    bool has_answered = false;
    if (ledger_.state() >= Ledger::State::kPatchy && !ledger_.is_bare()) {
      co_await succeeds(pull(replica, has_answered));
      if (life == ledger_.life()) note_pull(replica, has_answered);
    }
    const bool is_full = source.detour && source.detour->room == Room::kLast;
    rest.set_after(is_full && has_answered ? kFullMergeInterval : kMergeInterval, true);
    co_await rest;
  }
}

void Merger::note_pull(size_t replica, bool complete) {
  const uint64_t life = ledger_.life();
  Source& source = sources_.at(replica);
  source.tried_life = life;
  if (complete) source.read_life = life;
  if (complete && !source.detour) source.whole_life = life;

  if (is_whole()) {
    debts_.clear();
    ledger_.on_merged();
    loss_alarm_.on_merged();
  }
  if (ledger_.state() != Ledger::State::kSound) return;

  const auto tried = [&](size_t peer) { return sources_.at(peer).tried_life == life; };
  const auto copied = [&](size_t peer) { return sources_.at(peer).read_life == life; };
  if (!serving() && std::ranges::all_of(peers_.others(), tried) &&
      std::ranges::any_of(peers_.others(), copied)) {
    serving_life_ = life;
    spdlog::info("serving");
  }
  if (merged() && !ledger_.is_noting_merge() && std::exchange(announced_life_, life) != life)
    spdlog::info("merged from both peers");
}

bool Merger::frees_room(const std::string& key) {
  const auto holds = [&](Kind kind) {
    return !ledger_.scan(prefix_with_rows(kind, folder_of(key)), {}, 1).empty();
  };
  return kind_of(key) == Kind::kTombstone && std::ranges::any_of(kBuriedKinds, holds);
}

// Returns whether even the last room is spent.
Task<bool> Merger::copy_what_fits(size_t replica, const Reply& page, Room room) {
  const uint64_t life = ledger_.life();
  const std::optional<Detour>& detour = sources_.at(replica).detour;
  bool is_spent = detour && detour->is_spent;
  std::vector<std::string> keys;
  for (const Record& summary : page.records()) {
    if (ledger_.lacks(summary) && room_needed(summary) <= room) keys.push_back(summary.key());
  }
  while (true) {
    if (is_spent) std::erase_if(keys, [this](const std::string& key) { return !frees_room(key); });
    if (keys.empty()) co_return is_spent;
    std::vector<Record> records = co_await copy_some(replica, keys, page.standing());
    copied_records_ += records.size();
    const bool is_stored = co_await succeeds(ledger_.store(std::move(records)));
    if (life != ledger_.life() || (!is_stored && room != Room::kLast))
      unavailable("a merge could not be stored");
    is_spent = is_spent || !is_stored;
  }
}

void Merger::leave_out(Source& source, const Record& summary, Room room) {
  if (!source.detour) source.detour = {source.cursor, ledger_.life(), rpc_.executor().now()};
  Detour& detour = *source.detour;
  detour.cursor.set_has_gaps(true);
  detour.room = std::min(detour.room, room);
  if (source.read_life != ledger_.life()) debts_.add(summary);
}

Task<> Merger::merge_page(size_t replica, const Reply& page) {
  if (page.records().empty()) co_return;
  Source& source = sources_.at(replica);
  if (source.heard.life() != page.reached().life()) source.heard.Clear();
  const Room room = ledger_.room();
  const bool is_spent = co_await copy_what_fits(replica, page, room);
  std::vector<std::string> to_tell;
  for (const Record& summary : page.records()) {
    // A snapshot is soon replaced, and no answer needs it, so it leaves no gap.
    if (!ledger_.lacks(summary) || kind_of(summary.key()) == Kind::kSnapshot) continue;
    leave_out(source, summary, room);
    if (is_about_a_run(kind_of(summary.key())) && summary.position() > source.heard.position())
      to_tell.push_back(summary.key());
  }
  if (source.detour) source.detour->is_spent = is_spent;
  while (!to_tell.empty()) {
    const std::vector<Record> records = co_await copy_some(replica, to_tell, page.standing());
    for (const Record& record : records) on_left_out_(record);
  }
  if (room == Room::kLast && page.reached().position() > source.heard.position())
    source.heard = page.reached();
}

Task<> Merger::pull(size_t replica, bool& is_complete) {
  const uint64_t life = ledger_.life();
  Source& source = sources_.at(replica);
  if (std::exchange(source.cursor_life, life) != life) source.cursor.Clear();
  std::optional<Detour>& detour = source.detour;
  if (detour && (detour->life != life || ledger_.room() > detour->room ||
                 rpc_.executor().now() > detour->began + kDetourLife)) {
    detour.reset();
  }
  while (true) {
    const Reply page = co_await ask_for_page(replica, detour ? detour->cursor : source.cursor);
    if (life != ledger_.life()) co_return;
    loss_alarm_.hear(replica, page.note());
    announcements_.hear(page);
    co_await succeeds(announcements_.settle());
    if (life != ledger_.life()) co_return;
    if (source.lives.empty() || source.lives.back() != page.standing().life())
      source.lives.push_back(page.standing().life());
    if (source.lives.size() > kRememberedLives) source.lives.pop_front();
    source.unix_offset =
        std::chrono::milliseconds(page.standing().unix_ms()) - rpc_.executor().now().time_since_epoch();
    co_await merge_page(replica, page);
    if (life != ledger_.life()) co_return;
    *(detour ? detour->cursor : source.cursor).mutable_merged() = page.reached();
    if (page.more()) continue;
    is_complete = true;
    co_return;
  }
}

Task<> Merger::compare_forever(size_t replica) {
  while (true) {
    co_await rpc_.executor().sleep(kCompareInterval);
    if (merged()) co_await succeeds(compare(replica));
  }
}

// It runs beside the pulls, so that no request waits for it. What it finds missing is left to them.
Task<> Merger::compare(size_t replica) {
  const Source& source = sources_.at(replica);
  const uint64_t life = ledger_.life();
  const LogPosition merged = source.cursor.merged();
  Cursor cursor;
  cursor.set_has_gaps(true);
  while (cursor.merged().position() < merged.position()) {
    const Reply page = co_await ask_for_page(replica, cursor);
    if (life != ledger_.life() || page.reached().life() != merged.life()) co_return;
    for (const Record& summary : page.records()) {
      if (summary.position() > merged.position() || !ledger_.lacks(summary)) continue;
      spdlog::warn("a record that was merged is missing, so the replica merges from both peers again");
      co_return ledger_.begin_life();
    }
    if (!page.more()) co_return;
    *cursor.mutable_merged() = page.reached();
  }
}

Task<Reply> Merger::ask_for_page(size_t replica, const Cursor& cursor) {
  Request request;
  *request.mutable_merge() = cursor;
  request.mutable_merge()->set_digest(bytes_of(ledger_.digest()));
  // If it became merged only now, what it had acknowledged before would come to count.
  request.mutable_merge()->set_is_retired(is_retired_ && is_merged(&Source::read_life));
  Reply page = co_await ask(replica, std::move(request));
  sources_.at(replica).free_bytes = page.standing().free_bytes();
  sources_.at(replica).set_aside_bytes = page.standing().set_aside_bytes();
  co_return page;
}

Task<> Merger::copy(size_t replica, std::vector<std::string> keys, const Standing& listed_in) {
  while (!keys.empty()) {
    std::vector<Record> records = co_await copy_some(replica, keys, listed_in);
    copied_records_ += records.size();
    co_await ledger_.store(std::move(records));
  }
}

// Takes the keys that it has had an answer for off the list.
Task<std::vector<Record>> Merger::copy_some(size_t replica, std::vector<std::string>& keys,
                                            const Standing& listed_in) {
  const size_t count =
      ledger_.room() == Room::kPlenty ? keys.size() : std::min(keys.size(), kScarceCopyRecords);
  const auto asked = keys.begin() + static_cast<std::ptrdiff_t>(count);
  Request request;
  request.mutable_copy()->mutable_keys()->Assign(keys.begin(), asked);
  Reply reply = co_await ask(replica, request);
  if (reply.standing().life() != listed_in.life()) unavailable("the peer started again during a merge");
  auto& records = *reply.mutable_records();
  keys.erase(keys.begin(), reply.more() ? std::ranges::find(keys, records.rbegin()->key()) + 1 : asked);
  co_return std::vector<Record>(std::make_move_iterator(records.begin()),
                                std::make_move_iterator(records.end()));
}

Task<Reply> Merger::ask(size_t replica, Request request) {
  Reply reply = co_await vetting_.call(replica, request, kCallTimeout);
  if (!vetting_.hear(replica, reply)) unavailable("{}", kEndedRunMessage);
  if (failed(reply)) throw error_of(reply);
  co_return reply;
}

Reply Merger::answer_merge(std::optional<size_t> asker, const Cursor& cursor) {
  if (asker && !cursor.is_retired()) ++sources_.at(*asker).pages_given;
  Reply page = ledger_.log_after(cursor);
  announcements_.tell(page);
  const DebtsHeld& held = cursor.debts_held();
  const std::vector<Record> debts =
      debts_.small(kPageDebts, held.life() == ledger_.life() ? held.through_key() : std::string());
  Standing& standing = *page.mutable_standing() = standing_but_for(debts);
  if (standing.merged() && debts.size() == kPageDebts) {
    standing.set_merged(false);
    standing.set_has_more_debts(true);
  }
  standing.set_free_bytes(ledger_.free_bytes());
  standing.set_set_aside_bytes(ledger_.set_aside_bytes());
  standing.set_is_retired(is_retired_);
  return page;
}

Reply Merger::answer_copy(const Keys& keys) {
  Reply reply;
  size_t bytes = 0;
  std::set<std::string> buried;
  for (const std::string& key : keys.keys()) {
    if (bytes >= kCopyBytes) {
      reply.set_more(true);
      break;
    }
    if (!is_key(key)) refuse("a key is malformed");
    if (std::optional<Record> record = ledger_.get(key)) {
      bytes += record->value().size();
      *reply.add_records() = std::move(*record);
    } else if (const std::string grave = tombstone_key(folder_of(key)); buried.insert(grave).second) {
      // It was deleted after it was listed. With neither record, the asker would take a saved job for
      // running.
      if (std::optional<Record> deletion = ledger_.get(grave)) *reply.add_records() = std::move(*deletion);
    }
  }
  *reply.mutable_standing() = standing();
  return reply;
}

}  // namespace lazuli::store
