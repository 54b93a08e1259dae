#include "graph/hints/memo/entry_claims.h"

#include <algorithm>
#include <utility>

#include "memo/audit.h"
#include "policy/copying.h"
#include "policy/pushing.h"

namespace lazuli::graph {
namespace {

using Stage = memo::OpenEntry::Stage;

// So a cycle of waits comes to lie on one node, or to have no claim in it.
constexpr uint8_t kMostWaits = 2;

}  // namespace

EntryClaims::EntryClaims(Tables& tables, Costs& costs, SharedTables& shared, Overruns& overruns)
    : tables_(tables), costs_(costs), service_(tables.machine.memo()), shared_(shared), overruns_(overruns) {
  tables_.heap.add_roots(this);
}

EntryClaims::~EntryClaims() { tables_.heap.remove_roots(this); }

const net::Peer& EntryClaims::owner_of(Digest key) const {
  const std::vector<net::Peer>& nodes = shared_.nodes();
  return nodes.empty() ? tables_.options.self : nodes[(key.low >> 32) * nodes.size() >> 32];
}

ByteWriter& EntryClaims::write(const net::Peer& to, Subject subject, Digest key) {
  ByteWriter& out = letters_[to];
  if (out.size() > policy::kMostValueBytes && to != tables_.options.self) send(to, out);
  if (out.size() == 0) out.byte(static_cast<uint8_t>(Letter::kClaims));
  out.byte(static_cast<uint8_t>(subject));
  out.raw(key.view());
  return out;
}

void EntryClaims::send(const net::Peer& to, ByteWriter& letter) {
  tables_.counters.bytes_sent += letter.size();
  tables_.host.send(to, std::exchange(letter, {}).take(), net::Priority::kUrgent);
}

void EntryClaims::send_letters() {
  while (auto own = letters_.extract(tables_.options.self)) read(own.key(), own.mapped().view());
  for (auto& [to, letter] : std::exchange(letters_, {})) send(to, letter);
}

bool EntryClaims::on_letter(const net::Peer& from, std::string_view letter) {
  read(from, letter);
  send_letters();
  return !answers_.empty();
}

void EntryClaims::read(const net::Peer& from, std::string_view letter) {
  for (ByteReader in(letter.substr(1)); !in.done();) {
    const auto subject = static_cast<Subject>(in.byte());
    const Digest key = Digest::read(in);
    const uint64_t table = subject == Subject::kEnd ? 0 : in.word();
    switch (subject) {
      case Subject::kClaim:
        on_claim(key, table, {from, in.varint()});
        break;
      case Subject::kEnd:
        if (const auto found = claims_.find(key); found != claims_.end() && found->second.node == from)
          claims_.erase(found);
        if (const std::string_view value = in.sized(); !value.empty()) service_.own(key, value);
        break;
      case Subject::kTaken:
        answers_.push_back({table, key, {net::Peer::read(in), in.varint()}});
        break;
      case Subject::kKnown:
        answers_.push_back({table, key, {}, std::string(in.sized())});
        break;
      default:
        throw Error("malformed graph message: a letter on an unknown subject");
    }
  }
}

void EntryClaims::on_claim(Digest key, uint64_t table, const Claim& claim) {
  if (const std::string_view value = service_.owned(key); !value.empty()) {
    ByteWriter& out = write(claim.node, Subject::kKnown, key);
    out.word(table);
    return out.sized(value);
  }
  if (claims_.size() == policy::kMostClaims) claims_.clear();
  Claim& first = claims_.try_emplace(key, claim).first->second;
  if (first.node == claim.node || !std::ranges::binary_search(shared_.nodes(), first.node)) {
    first = claim;
    return;
  }
  ByteWriter& out = write(claim.node, Subject::kTaken, key);
  out.word(table);
  first.node.write(out);
  out.varint(first.slot);
}

void EntryClaims::on_peer_lost(PeerId peer) {
  absl::erase_if(claims_, [&](const auto& each) { return each.second.node == tables_.links.peer(peer); });
}

Time EntryClaims::step(Time now) {
  for (memo::OpenEntries::Ended& ended : service_.open_entries().take_ended()) {
    write(owner_of(ended.key), Subject::kEnd, ended.key)
        .sized(ended.value.size() <= policy::kMostValueBytes ? ended.value : std::string_view());
    if (ended.thunk) kept_.push_back({std::move(ended.thunk), now + policy::kKeepingTime});
  }
  while (!kept_.empty() && kept_.front().until <= now) kept_.pop_front();
  if (now >= look_at_) {
    look_at_ = now + policy::kClaimingInterval;
    due_ =
        policy::kMemoClaims && shared_.nodes().size() > 1 ? std::max(claim_expensive(now), look_at_) : kNever;
  }
  send_letters();
  for (const Answer& answer : std::exchange(answers_, {})) give_way(answer, now);
  return due_;
}

Time EntryClaims::claim_expensive(Time now) {
  Time next = kNever;
  size_t claimed = 0;
  service_.open_entries().visit(policy::kMostSeenAtOnce, [&](memo::OpenEntry& entry) {
    entry.seen_at = std::min(entry.seen_at, now);
    const Value thunk = follow(entry.thunk);
    if (entry.stage == Stage::kClaimed || !shared_.has(entry.table) || !overruns_.can_stop(thunk)) return;
    const Time due = entry.seen_at + policy::time_to_claim(costs_.cheap());
    if (due > now || claimed == policy::kMostClaimedAtOnce) {
      next = std::min(next, due);
      return;
    }
    ++claimed;
    entry.stage = Stage::kClaimed;
    const Entry name = tables_.directory.add(thunk);
    tables_.directory.set(name, Flag::Settled);
    ByteWriter& out = write(owner_of(entry.key), Subject::kClaim, entry.key);
    out.word(entry.table);
    out.varint(tables_.directory.address(name).slot);
  });
  tables_.counters.memo_claims += claimed;
  return next;
}

// To set an entry aside copies the stack above it. Doing so for each entry of a deep recursion would take
// quadratic time and memory.
bool EntryClaims::may_split(machine::TaskId task, Time now) {
  constexpr size_t kShallowBytes = 8 << 10;
  constexpr Duration kRestPerByte = 20ns;
  const size_t bytes = tables_.machine.task(task).stack.bytes();
  if (bytes <= kShallowBytes) return true;
  const auto is_of_task = [&](const Aside& aside) {
    return !aside.begun.is_evaluated() && aside.begun.header().is_blackhole() &&
           aside.begun.header().task() == task;
  };
  if (now < deep_split_at_ || std::ranges::any_of(aside_, is_of_task)) return false;
  deep_split_at_ = now + kRestPerByte * static_cast<int64_t>(bytes);
  return true;
}

void EntryClaims::give_way(const Answer& answer, Time now) {
  memo::OpenEntry* const entry = service_.open_entry(answer.table, answer.key);
  if (entry == nullptr || entry->stage != Stage::kClaimed) return;
  if (answer.value.empty() && entry->waits == kMostWaits) return;
  // It goes on, and the service compares the two values.
  if (memo::kAudit && !answer.value.empty() && answer.key.low % 2 == 0)
    return service_.own(answer.key, answer.value);
  const Value thunk = follow(entry->thunk);
  const bool can_stop = overruns_.can_stop(thunk) && may_split(thunk.header().task(), now);
  const std::optional<Value> begun = can_stop ? overruns_.set_aside(thunk) : std::nullopt;
  entry->stage = begun ? Stage::kSetAside : Stage::kOpen;
  entry->seen_at = now;
  if (!begun) return;
  if (!answer.value.empty()) return tables_.machine.resolve(thunk, service_.value_of(answer.value));
  const PeerId node = tables_.links.id_of(answer.first.node);
  const Value route = tables_.routes.through_peer(node, {node, answer.first.slot}, {});
  aside_.push_back({overruns_.ask_for(thunk, *begun, node, route).remote, *begun});
  ++entry->waits;
}

bool EntryClaims::trace_dependents(heap::Collector& collector) {
  bool has_traced = false;
  for (Aside& aside : aside_) {
    if (aside.is_traced || !collector.survives(aside.remote)) continue;
    collector.trace(aside.begun);
    has_traced = aside.is_traced = true;
  }
  return has_traced;
}

void EntryClaims::sweep(heap::Collector& /*collector*/) {
  std::erase_if(aside_, [](Aside& aside) {
    return !std::exchange(aside.is_traced, false) || aside.remote.is_evaluated() ||
           aside.remote.kind() != Kind::Remote;
  });
}

}  // namespace lazuli::graph
