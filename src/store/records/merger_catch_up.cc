// How a request brings its replica up to date: see Note [Catching up] in merger.h.
#include <algorithm>

#include "store/records/merger.h"

namespace lazuli::store {
namespace {

// A pull waits for this replica's disk, for any time. A request waits only so long, and then goes to another.
constexpr Duration kPullPatience = 5s;

}  // namespace

Task<bool> Merger::catch_up() {
  struct Race {
    Future<Pulled> best;
    Pulled so_far;
    size_t unfinished = kReplicas - 1;
  };
  const uint64_t life = ledger_.life();
  const auto race = std::make_shared<Race>(Race{Future<Pulled>(rpc_.executor())});
  for (const size_t peer : peers_.others()) {
    await_pull(peer, [race](Pulled pulled) {
      race->so_far = std::max(race->so_far, pulled);
      if (--race->unfinished == 0 || pulled == true) race->best.set(race->so_far);
    });
  }
  if (!standing().merged()) hurry();
  const Pulled best = co_await race->best;
  if (!best && std::ranges::any_of(shortcuts_, &Shortcut::is_overdue))
    unavailable("a replica is behind its peers, since its disk or its link is slow");
  if (!best || life != ledger_.life()) unavailable("a majority of the replicas is unreachable");
  if (best == true && standing().merged()) co_return true;
  // Another replica can do better.
  if (ledger_.room() == Room::kLast) unavailable("{}", kFullMessage);
  co_return false;
}

Task<bool> Merger::catch_up_with_both() {
  const uint64_t life = ledger_.life();
  std::vector<Future<Pulled>> pulls;
  for (const size_t peer : peers_.others()) {
    await_pull(peer, [pull = pulls.emplace_back(rpc_.executor())](Pulled pulled) { pull.set(pulled); });
  }
  if (!standing().merged()) hurry();
  bool has_both = true;
  for (const Future<Pulled>& pull : pulls) has_both = (co_await pull).has_value() && has_both;
  co_return has_both&& life == ledger_.life();
}

void Merger::await_pull(size_t replica, std::function<void(Pulled)> tell) {
  Shortcut& shortcut = shortcuts_.at(replica);
  if (shortcut.is_overdue) return tell(std::nullopt);
  shortcut.waiting.push_back(std::move(tell));
  if (!std::exchange(shortcut.is_in_use, true)) rpc_.executor().spawn(pull_for_waiting(replica));
}

// Each is told of a pull that began after it had asked.
Task<> Merger::pull_for_waiting(size_t replica) {
  Shortcut& shortcut = shortcuts_.at(replica);
  while (!shortcut.waiting.empty()) {
    auto waiting = std::exchange(shortcut.waiting, {});
    const Executor::TimerId alarm = rpc_.executor().after(kPullPatience, [&shortcut, &waiting] {
      shortcut.is_overdue = true;
      for (auto* tells : {&waiting, &shortcut.waiting}) {
        for (const auto& tell : std::exchange(*tells, {})) tell(std::nullopt);
      }
    });
    Pulled pulled;
    co_await succeeds(pull_small(replica, pulled));
    rpc_.executor().cancel(alarm);
    shortcut.is_overdue = false;
    if (!vetting_.counts(replica)) pulled.reset();
    for (const auto& tell : waiting) tell(pulled);
  }
  shortcut.is_in_use = false;
}

Task<> Merger::pull_small(size_t replica, Pulled& pulled) {
  const uint64_t life = ledger_.life();
  Shortcut& shortcut = shortcuts_.at(replica);
  Cursor& cursor = shortcut.cursor;
  if (std::exchange(shortcut.life, life) != life) cursor.Clear();
  cursor.set_has_gaps(true);
  const Source& source = sources_.at(replica);
  while (true) {
    const LogPosition& merged = source.cursor.merged();
    const bool is_ahead =
        merged.life() == cursor.merged().life() && merged.position() > cursor.merged().position();
    if (source.cursor_life == life && (is_ahead || !cursor.has_merged())) *cursor.mutable_merged() = merged;
    const Reply page = co_await ask_for_page(replica, cursor);
    if (life != ledger_.life()) co_return;
    const Room room = ledger_.room();
    std::vector<std::string> keys;
    for (const Record& summary : page.records()) {
      const Kind kind = kind_of(summary.key());
      if (!ledger_.lacks(summary) || is_bulky(kind)) continue;
      if (room_needed(summary) <= room) {
        keys.push_back(summary.key());
      } else if (!is_hint(kind)) {
        co_return;
      }
    }
    co_await copy(replica, std::move(keys), page.standing());
    if (life != ledger_.life()) co_return;
    *cursor.mutable_merged() = page.reached();
    if (page.more()) continue;
    const bool vouches = holds_debts(*cursor.mutable_debts_held(), page.standing());
    if (vouches && page.standing().has_more_debts()) continue;
    pulled = vouches;
    shortcut.is_retired = page.standing().is_retired();
    co_return;
  }
}

// Whether the peer is merged but for debts, and this replica holds those on this page.
bool Merger::holds_debts(DebtsHeld& held, const Standing& peer) {
  if (!peer.merged() && !peer.has_more_debts()) return false;
  for (const Record& debt : peer.debts()) {
    if (ledger_.lacks(debt)) return false;
    held.set_life(peer.life());
    held.set_through_key(debt.key());
  }
  return true;
}

}  // namespace lazuli::store
