#include "store/records/quorum.h"

#include <algorithm>

namespace lazuli::store {
namespace {

constexpr Duration kWriteTimeout = 30s;
constexpr Duration kReadTimeout = 10s;
// How long a read that has two answers, but is not certain, waits for the third.
constexpr Duration kThirdAnswerWait = 200ms;
// A peer this far behind is skipped, and merges the records later. Chunks never fill the second.
constexpr size_t kMaxChunkBacklogBytes = size_t{64} << 20;
constexpr size_t kMaxBacklogBytes = 4 * kMaxChunkBacklogBytes;
constexpr Duration kBacklogPause = 2ms;
// All of a module's versions may be more than a message holds.
constexpr size_t kWriteBackBytes = size_t{1} << 20;
// Nothing unless the record is a removal: see Note [Handing over].
std::optional<std::set<uint64_t>> witnesses_of_removal(const Record& record) {
  if (kind_of(record.key()) == Kind::kUser) return std::set<uint64_t>();
  if (kind_of(record.key()) != Kind::kTombstone && kind_of(record.key()) != Kind::kSource)
    return std::nullopt;
  const auto remains = decode<JobRecord>(record.value());
  if (remains.user().empty()) return std::nullopt;
  return std::set(remains.witnesses().begin(), remains.witnesses().end());
}

}  // namespace

const Record* View::find(Kind kind, const Hash& folder) const {
  const auto found = records.find(key_of(kind, folder));
  return found == records.end() ? nullptr : &found->second;
}

void View::add(Record record) {
  const auto [best, fresh] = records.try_emplace(record.key());
  if (fresh || supersedes(record, best->second)) best->second = std::move(record);
}

View View::without(size_t answer) const {
  View rest{.shared = shared};
  for (size_t each = 0; each < held.size(); ++each) {
    for (const Record& record : held[each]) {
      if (each != answer || is_hint(kind_of(record.key()))) rest.add(record);
    }
    if (each == answer) continue;
    rest.answers.push_back(answers.at(each));
    rest.held.push_back(held[each]);
  }
  return rest;
}

bool View::has_full_disk() const { return std::ranges::any_of(answers, &Standing::nearly_full); }

uint64_t View::loss_alarm() const {
  return std::ranges::max(answers, {}, &Standing::loss_alarm).loss_alarm();
}

bool View::certain(const google::protobuf::RepeatedField<uint64_t>& witnesses) const {
  const auto is_seen = [this](const Record& debt) {
    const auto found = records.find(debt.key());
    return found != records.end() && !supersedes(debt, found->second);
  };
  return std::ranges::count_if(answers, [&](const Standing& answer) {
           return (answer.merged() && std::ranges::all_of(answer.debts(), is_seen)) ||
                  std::ranges::find(witnesses, answer.life()) != witnesses.end();
         }) >= std::ptrdiff_t{kMajority};
}

bool View::has_every_removal(const google::protobuf::RepeatedField<uint64_t>& witnesses) const {
  return certain(witnesses) || std::ranges::any_of(answers, &Standing::is_heir);
}

void View::require_certain(const google::protobuf::RepeatedField<uint64_t>& witnesses) const {
  if (!certain(witnesses)) throw_uncertain();
}

void View::require_room() const {
  if (std::ranges::count(answers, false, &Standing::nearly_full) < std::ptrdiff_t{kMajority}) {
    unavailable("{}", kFullMessage);
  }
}

void throw_uncertain() { unavailable("{}", kUncertainMessage); }

struct Quorum::Write {
  // Each sync begins a round. Two replicas make a majority once both are confirmed after both had synced.
  struct Leg {
    uint64_t life = 0;
    uint32_t synced_round = 0;
    uint32_t confirmed_round = 0;
    bool failed = false;
    bool counts = false;  // For the removals among the records.
    bool is_heir = false;

    [[nodiscard]] bool synced() const { return synced_round != 0 && !failed; }
  };

  Future<bool> done;
  std::array<Leg, kReplicas> legs;
  uint32_t round = 0;
  std::string reason;
  std::vector<std::set<uint64_t>> removals;  // The witnesses of each.

  void fail(size_t replica, std::string_view why) {
    legs.at(replica).failed = true;
    reason = why;
    if (std::ranges::count(legs, true, &Leg::failed) >= std::ptrdiff_t{kMajority}) done.set(false);
    check();
  }

  void confirm(size_t replica, uint32_t asked_round, const Standing& standing) {
    Leg& leg = legs.at(replica);
    leg.confirmed_round = std::max(leg.confirmed_round, asked_round);
    leg.is_heir = standing.is_heir();
    leg.counts = standing.merged() || std::ranges::all_of(removals, [&](const auto& witnesses) {
                   return witnesses.contains(leg.life);
                 });
    check();
  }

  void check() {
    for (size_t i = 0; i < kReplicas; ++i) {
      const Leg& a = legs.at(i);
      const Leg& b = legs.at((i + 1) % kReplicas);
      if (a.synced() && b.synced() && ((a.counts && b.counts) || a.is_heir || b.is_heir) &&
          std::min(a.confirmed_round, b.confirmed_round) >= std::max(a.synced_round, b.synced_round)) {
        done.set(true);
      }
    }
    const auto is_over = [this](const Leg& leg) {
      return leg.failed || (leg.synced() && leg.confirmed_round == round);
    };
    if (done.ready() || !std::ranges::all_of(legs, is_over)) return;
    reason = kUncertainMessage;
    done.set(false);
  }
};

// A write needs a peer, so chunks wait in turn until one has room. That slows their senders, each of which
// has only a few under way. A link that stands still breaks, and its queue is dropped.
Task<> Quorum::await_room_for_chunk() {
  const auto must_wait = [this] {
    bool is_behind = false;
    for (const size_t peer : peers_.others()) {
      if (!peers_.up(peer)) continue;
      is_behind = rpc_.transport().queued_bytes(peers_.peer(peer)) > kMaxChunkBacklogBytes;
      if (!is_behind) break;
    }
    return is_behind;
  };
  co_await chunk_turns_.enter();
  while (must_wait()) co_await rpc_.executor().sleep(kBacklogPause);
  chunk_turns_.leave();
}

bool Quorum::lacks_third() const {
  return !std::ranges::all_of(peers_.others(), [this](size_t peer) { return peers_.up(peer); });
}

Task<> Quorum::write(Record record) {
  std::vector<Record> records;
  records.push_back(std::move(record));
  return write(std::move(records));
}

Task<> Quorum::write(std::vector<Record> records) {
  const bool has_chunk = std::ranges::any_of(
      records, [](const Record& record) { return kind_of(record.key()) == Kind::kChunk; });
  if (has_chunk) co_await await_room_for_chunk();
  const auto write = std::make_shared<Write>(Write{Future<bool>(rpc_.executor())});
  for (const Record& record : records) {
    if (auto witnesses = witnesses_of_removal(record)) write->removals.push_back(std::move(*witnesses));
  }
  {
    Request request;
    for (Record& record : records) *request.mutable_write()->add_records() = std::move(record);
    for (size_t replica = 0; replica < kReplicas; ++replica) {
      const net::Peer peer = peers_.peer(replica);
      if (rpc_.transport().queued_bytes(peer) > (has_chunk ? kMaxChunkBacklogBytes : kMaxBacklogBytes)) {
        write->fail(replica, peer.address.str() + " is too far behind");
      } else {
        rpc_.executor().spawn(await_sync(write, replica, rpc_.call(peer, request, kWriteTimeout)));
      }
    }
  }
  if (!co_await write->done) {
    throw StoreError(StoreError::Kind::kUnknown, "no majority of the replicas stored it: " + write->reason);
  }
}

Task<> Quorum::await_sync(std::shared_ptr<Write> write, size_t replica, Future<Reply> call) {
  const Reply reply = co_await call;
  if (write->done.ready()) co_return;
  if (failed(reply)) co_return write->fail(replica, reply.error());

  write->legs.at(replica) = {.life = reply.standing().life(), .synced_round = ++write->round};
  if (broken_ == Rule::kWriteToMajority) write->done.set(true);
  if (write->round < kMajority) co_return;
  if (broken_ == Rule::kConfirmLives) write->done.set(true);
  for (size_t other = 0; other < kReplicas; ++other) {
    if (write->legs.at(other).synced()) rpc_.executor().spawn(confirm(write, other, write->round));
  }
}

Task<Reply> Quorum::call(size_t replica, Request request) {
  Reply reply = co_await vetting_.call(replica, request, kReadTimeout);
  if (!vetting_.hear(replica, reply))
    co_return failure_reply(StoreError::Kind::kUnavailable, kEndedRunMessage);
  if (!vetting_.counts(replica)) co_return failure_reply(StoreError::Kind::kUnavailable, kDisputedMessage);
  co_return reply;
}

Task<> Quorum::confirm(std::shared_ptr<Write> write, size_t replica, uint32_t round) {
  Request request;
  request.mutable_confirm();
  const Reply reply = co_await call(replica, request);
  if (failed(reply)) co_return write->fail(replica, reply.error());
  if (reply.standing().life() != write->legs.at(replica).life)
    co_return write->fail(replica, "a replica started again");
  write->confirm(replica, round, reply.standing());
}

Task<> Quorum::write_back(const View& view) {
  std::vector<Record> records;
  for (const auto& [key, record] : view.records) {
    const bool may_rest = view.has_full_disk() && view.shared.contains(record.checksum()) &&
                          (view.has_every_removal() || !witnesses_of_removal(record));
    if (!is_hint(kind_of(key)) && !may_rest) records.push_back(record);
  }
  if (!records.empty() && broken_ != Rule::kWriteBack) co_await write(std::move(records));
}

Task<> Quorum::write_back(const std::vector<Record>& summaries) {
  std::vector<Record> records;
  size_t bytes = 0;
  for (const Record& summary : summaries) {
    if (ledger_.is_shared(summary.key())) continue;
    std::optional<Record> record = ledger_.get(summary.key());
    if (!record) continue;
    bytes += record->value().size();
    records.push_back(std::move(*record));
    if (bytes < kWriteBackBytes) continue;
    co_await write(std::exchange(records, {}));
    bytes = 0;
  }
  if (!records.empty()) co_await write(std::move(records));
}

struct Quorum::Read {
  Future<bool> done;
  uint64_t life = 0;
  Want want = Want::kCertainty;
  size_t keys = 0;
  View view;
  size_t failures = 0;
  std::string reason;

  [[nodiscard]] bool needs_no_third() const {
    const auto has_all = [this](const std::vector<Record>& held) { return held.size() == keys; };
    if (want == Want::kSummaries) return std::ranges::all_of(view.held, has_all);
    return want == Want::kCertainty && view.certain() && !view.has_full_disk();
  }
};

Task<View> Quorum::read(std::vector<std::string> keys) { return ask_all(std::move(keys), Want::kCertainty); }

Task<View> Quorum::read_from_all(std::vector<std::string> keys) {
  return ask_all(std::move(keys), Want::kEveryAnswer);
}

Task<View> Quorum::read_summaries(std::vector<std::string> keys) {
  return ask_all(std::move(keys), Want::kSummaries);
}

Task<View> Quorum::ask_all(std::vector<std::string> keys, Want want) {
  const auto read =
      std::make_shared<Read>(Read{Future<bool>(rpc_.executor()), ledger_.life(), want, keys.size()});
  Request request;
  request.mutable_read()->mutable_keys()->Assign(keys.begin(), keys.end());
  request.mutable_read()->set_wants_summaries(want == Want::kSummaries);
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    rpc_.executor().spawn(await_records(read, call(replica, request)));
  }
  if (!co_await read->done) unavailable("a majority of the replicas is unreachable: {}", read->reason);
  co_return std::move(read->view);
}

Task<> Quorum::await_records(std::shared_ptr<Read> read, Task<Reply> answer) {
  Reply reply = co_await answer;
  if (read->done.ready()) co_return;
  View& view = read->view;
  if (failed(reply)) {
    ++read->failures;
    read->reason = reply.error();
  } else {
    view.answers.resize(view.answers.size() + (broken_ == Rule::kReadFromMajority ? kMajority : 1),
                        reply.standing());
    view.shared.insert(reply.shared().begin(), reply.shared().end());
    std::vector<Record>& held = view.held.emplace_back();
    for (Record& record : *reply.mutable_records()) {
      if (!is_bulky(kind_of(record.key())) || read->want == Want::kSummaries) held.push_back(record);
      view.add(std::move(record));
    }
  }

  // A peer's greeting may have shown that this replica's own answer came from a life that had gone back.
  for (Standing& standing : view.answers) {
    if (standing.life() != read->life || read->life == ledger_.life()) continue;
    standing.set_life(0);
    standing.set_merged(false);
    standing.set_is_heir(false);
  }

  if (read->failures >= kMajority) co_return read->done.set(false);
  if (view.answers.size() < kMajority) co_return;
  if (read->needs_no_third() || view.answers.size() + read->failures >= kReplicas) {
    read->done.set(true);
  } else {
    read->done.set_after(kThirdAnswerWait, true);
  }
}

Task<std::optional<Record>> Quorum::fetch(std::string key) {
  if (std::optional<Record> record = ledger_.get(key)) co_return record;
  View view = co_await read({key});
  if (view.records.contains(key)) co_return std::move(view.records.at(key));
  view.require_certain();
  co_return std::nullopt;
}

Task<Reply> Quorum::answer_write(Records& records) {
  auto& batch = *records.mutable_records();
  Reply reply;
  *reply.mutable_standing() = merger_.standing();
  const bool is_held = batch.size() == 1 && merger_.announcements().hold_if_full(batch[0]);
  Task<> storing =
      ledger_.store({std::make_move_iterator(batch.begin()), std::make_move_iterator(batch.end())});
  if (is_held) {
    co_await succeeds(std::move(storing));
  } else {
    co_await storing;
  }
  merger_.require_serving();
  co_return reply;
}

Reply Quorum::answer_read(const Keys& keys) {
  merger_.require_serving();
  Reply reply;
  if (keys.wants_summaries()) {
    for (const std::string& key : keys.keys()) {
      if (std::optional<Record> summary = ledger_.summary(key)) *reply.add_records() = std::move(*summary);
    }
  } else {
    for (Record& record : ledger_.get_together({keys.keys().begin(), keys.keys().end()})) {
      if (ledger_.is_shared(record.key())) reply.add_shared(record.checksum());
      *reply.add_records() = std::move(record);
    }
  }
  merger_.announcements().add_records(keys, reply);
  *reply.mutable_standing() = merger_.standing_for(keys);
  reply.mutable_standing()->set_nearly_full(ledger_.nearly_full());
  return reply;
}

}  // namespace lazuli::store
