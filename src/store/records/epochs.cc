#include "store/records/epochs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/records/loss_alarm.h"

namespace lazuli::store {
namespace {

constexpr size_t kFounder = 0;
// What fresh folders stamp. The id of an epoch is odd.
constexpr uint64_t kNoEpochYet = 2;
constexpr Duration kInterval = 250ms;
constexpr Duration kSettlingInterval = 5ms;
constexpr Duration kSettlingPatience = 2s;
constexpr Duration kCallTimeout = 10s;
constexpr Duration kRetryDelay = 1s;
constexpr int kRememberedTerms = 32;

constexpr std::string_view kWaitingMessage =
    "a replica has a new, upgraded or restored folder, and waits until it has met its peers";

using Round = std::array<std::optional<Meeting>, kReplicas>;

uint64_t epoch_of(const Meeting& folder) { return folder.pedigree().epoch().id(); }
uint64_t term_of(const Meeting& folder) { return folder.pedigree().term(); }
bool is_live(const std::optional<Meeting>& folder) { return folder && folder->state() == Meeting::LIVE; }

uint64_t known_term(const Pedigree& pedigree, size_t replica) {
  const auto index = static_cast<int>(replica);
  return index < pedigree.known_terms_size() ? pedigree.known_terms(index) : 0;
}

// These two take replicas that are live.
bool outdates(const Round& round, size_t judge, size_t other) {
  const Meeting& first = round.at(judge).value();
  const Meeting& second = round.at(other).value();
  if (epoch_of(first) != epoch_of(second)) return term_of(first) > term_of(second);
  return known_term(first.pedigree(), other) > term_of(second);
}

bool agree(const Round& round, size_t one, size_t other) {
  return epoch_of(round.at(one).value()) == epoch_of(round.at(other).value()) &&
         !outdates(round, one, other) && !outdates(round, other, one);
}

// Of those that have synced their epoch, the one with the highest term.
std::optional<size_t> latest(const Round& round) {
  std::optional<size_t> best;
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    const std::optional<Meeting>& folder = round.at(replica);
    if (!folder || !folder->has_synced()) continue;
    if (!best || term_of(*folder) > term_of(round.at(*best).value())) best = replica;
  }
  return best;
}

// Takes all three. Two folders that are no copies hold all that was acknowledged, whatever the third is.
bool rests_on_copies(const Round& round) {
  size_t copies = 0;
  size_t originals = 0;
  for (const std::optional<Meeting>& folder : round) {
    if (folder.value().state() == Meeting::BARE) ++(folder->is_copy() ? copies : originals);
  }
  return copies > 0 && originals < kMajority;
}

// These two take all three.
uint64_t middle_clock(const Round& round) {
  std::array<uint64_t, kReplicas> clocks{};
  std::ranges::transform(round, clocks.begin(), [](const auto& folder) { return folder.value().unix_ms(); });
  std::ranges::sort(clocks);
  return clocks[kReplicas / 2];
}

uint64_t next_term(const Round& round) {
  uint64_t term = middle_clock(round);
  for (const std::optional<Meeting>& folder : round) term = std::max(term, term_of(folder.value()) + 1);
  return term;
}

void raise_term(Pedigree& pedigree, uint64_t term) {
  if (term <= pedigree.term()) return;
  auto& earlier = *pedigree.mutable_earlier_terms();
  earlier.Add(pedigree.term());
  if (earlier.size() > kRememberedTerms) earlier.erase(earlier.begin());
  pedigree.set_term(term);
}

// Whether each disk has the term, and knows that the others have.
bool is_noted_everywhere(const Round& round, uint64_t term) {
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    const Pedigree& synced = round.at(replica).value().synced();
    for (size_t other = 0; other < kReplicas; ++other) {
      if ((other == replica ? synced.term() : known_term(synced, other)) < term) return false;
    }
  }
  return true;
}

bool is_same(const Pedigree& one, const Pedigree& other) {
  return one.SerializeAsString() == other.SerializeAsString();
}

}  // namespace

Epochs::Epochs(Rpc& rpc, const Peers& peers, Vetting& vetting, Ledger& ledger, std::mt19937_64& random,
               std::function<uint64_t()> unix_ms, std::function<void()> on_change)
    : rpc_(rpc),
      peers_(peers),
      vetting_(vetting),
      ledger_(ledger),
      random_(random),
      unix_ms_(std::move(unix_ms)),
      on_change_(std::move(on_change)) {
  rpc_.set_gate(*this);
  rpc_.executor().spawn(meet_forever());
}

uint64_t Epochs::stamped_epoch() const { return ledger_.is_live() ? ledger_.epoch().id() : kNoEpochYet; }

std::optional<Stamp> Epochs::stamp_for(const net::Address& to) const {
  const std::optional<size_t> replica = peers_.index_of(to);
  if (!replica) return std::nullopt;
  Stamp stamp;
  stamp.set_life(ledger_.life());
  if (ledger_.is_bare()) return stamp;
  stamp.set_epoch(stamped_epoch());
  stamp.set_term(ledger_.note().pedigree().term());
  stamp.set_your_least_term(*replica == peers_.self() ? 0 : known_term(ledger_.note().pedigree(), *replica));
  stamp.set_synced_term(ledger_.synced_pedigree().term());
  return stamp;
}

bool Epochs::lets_in(const net::Address& from, const Stamp& stamp) {
  const std::optional<size_t> replica = peers_.index_of(from);
  if (!replica) return true;
  const bool is_of_epoch = !ledger_.is_bare() && stamp.epoch() == stamped_epoch();
  if (*replica == peers_.self()) return is_of_epoch;

  const Stamp last = std::exchange(stamps_.at(*replica), stamp);
  if (last.life() != stamp.life()) ++lives_seen_;
  if (last.life() != stamp.life() || last.synced_term() != stamp.synced_term()) hurry();
  if (last.epoch() != stamp.epoch()) on_change_();

  const Pedigree& own = ledger_.note().pedigree();
  // A long message may be passed by the news of a later term. Within a life, no folder goes back.
  const std::optional<Meeting>& met = start_.met.at(*replica);
  const bool has_met = start_.life == ledger_.life() && met && met->life() == stamp.life();
  const bool is_let_in = is_of_epoch && own.term() >= stamp.your_least_term() &&
                         (has_met || stamp.term() >= known_term(own, *replica));
  has_refused_ = has_refused_ || !is_let_in;
  return is_let_in;
}

Meeting Epochs::introduction() const {
  if (ledger_.state() < Ledger::State::kPatchy) unavailable("a replica is mending its disk");
  const DiskNote& note = ledger_.note();
  Meeting own;
  if (ledger_.is_live()) {
    own.set_state(Meeting::LIVE);
  } else if (ledger_.is_bare()) {
    own.set_state(Meeting::BARE);
  }
  *own.mutable_pedigree() = note.pedigree();
  if (ledger_.synced_pedigree().has_epoch()) *own.mutable_synced() = ledger_.synced_pedigree();
  own.set_backup(note.backup());
  own.set_is_copy(ledger_.is_copy());
  own.set_digest(bytes_of(ledger_.contents().digest()));
  own.set_loss_alarm(note.loss_alarm());
  own.set_life(ledger_.life());
  own.set_is_settled(is_settled());
  own.set_unix_ms(unix_ms_());
  return own;
}

bool Epochs::has_business() const {
  const Pedigree& own = ledger_.note().pedigree();
  return !is_settled() || has_refused_ || std::ranges::any_of(peers_.others(), [&](size_t peer) {
    return peers_.up(peer) && stamps_.at(peer).synced_term() > known_term(own, peer);
  });
}

Task<> Epochs::meet_forever() {
  while (true) {
    const Future<bool> rest = rest_ = Future<bool>(rpc_.executor());
    if (has_business()) co_await succeeds(meet());
    const bool is_settling = start_.life == ledger_.life() && start_.settles_by && !start_.is_settled;
    rest.set_after(is_settling ? kSettlingInterval : kInterval, true);
    co_await rest;
  }
}

Task<> Epochs::meet() {
  if (ledger_.state() < Ledger::State::kPatchy) co_return;
  has_refused_ = false;
  const uint64_t life = ledger_.life();
  const uint64_t lives_seen = lives_seen_;
  Request request;
  request.mutable_meet();
  std::vector<std::pair<size_t, Future<Reply>>> calls;
  for (const size_t peer : peers_.others())
    calls.emplace_back(peer, vetting_.call(peer, request, kCallTimeout));
  Round round;
  for (const auto& [peer, call] : calls) {
    const Reply reply = co_await call;
    if (vetting_.hear(peer, reply) && !failed(reply)) round.at(peer) = reply.meeting();
  }
  if (life != ledger_.life() || lives_seen != lives_seen_) {
    has_refused_ = true;
    co_return hurry();
  }
  if (start_.life != life) start_ = {.life = life};
  round.at(peers_.self()) = introduction();

  if (ledger_.is_live()) {
    learn(round);
    judge(round);
  } else if (const std::optional<size_t> peer = latest(round)) {
    join(round, *peer);
  } else {
    found(round);
  }
}

void Epochs::found(const Round& round) {
  if (std::ranges::count(round, false, &std::optional<Meeting>::has_value) > 0)
    return report(kWaitingMessage);
  if (std::ranges::any_of(round, is_live)) return;
  Pedigree pedigree;
  Epoch& epoch = *pedigree.mutable_epoch();
  std::optional<Meeting> source;
  for (const std::optional<Meeting>& each : round) {
    const Meeting& folder = each.value();
    epoch.add_founders(folder.digest());
    epoch.set_loss_alarm(std::max(epoch.loss_alarm(), folder.loss_alarm()));
    if (folder.state() == Meeting::FRESH) continue;
    if (source && (epoch_of(*source) != epoch_of(folder) || source->backup() != folder.backup()))
      return report("the replicas were made from different backups, and do not meet. Restore all from one");
    source = folder;
  }
  if (peers_.self() != kFounder) return;

  epoch.set_id(random_() | 1);
  pedigree.set_term(next_term(round));
  if (source) {
    const bool is_old_format = epoch_of(*source) == 0 && source->backup() == 0;
    epoch.set_origin(is_old_format && !rests_on_copies(round) ? Epoch::UPGRADE : Epoch::RESTORE);
  }
  if (epoch.origin() == Epoch::RESTORE) {
    epoch.set_version_floor(next_floor(source->pedigree().epoch().version_floor(), middle_clock(round)));
    epoch.set_loss_alarm(next_alarm(epoch.loss_alarm()));
  }
  spdlog::info("epoch {:016x} begins", epoch.id());
  enter(std::move(pedigree));
}

void Epochs::join(const Round& round, size_t peer) {
  const Meeting& own = round.at(peers_.self()).value();
  const Pedigree& pedigree = round.at(peer).value().pedigree();
  if (own.state() == Meeting::BARE && std::ranges::count(pedigree.epoch().founders(), own.digest()) == 0)
    return set_aside("a copy, and the store has gone on without it");
  enter(pedigree);
}

void Epochs::enter(Pedigree pedigree) {
  report({});
  ledger_.set_pedigree(std::move(pedigree));
  note_down_soon();
  on_change_();
  hurry();
}

void Epochs::learn(const Round& round) {
  Pedigree own = ledger_.note().pedigree();
  own.mutable_known_terms()->Resize(kReplicas, 0);
  for (const size_t peer : peers_.others()) {
    if (!is_live(round.at(peer)) || !agree(round, peers_.self(), peer)) continue;
    const Meeting& met = start_.met.at(peer).emplace(round.at(peer).value());
    raise_term(own, term_of(met));
    own.set_known_terms(static_cast<int>(peer), std::max(known_term(own, peer), met.synced().term()));
  }
  start_.met.at(peers_.self()) = round.at(peers_.self());
  if (!start_.is_settled && std::ranges::all_of(start_.met, is_live)) settle(own);
  if (is_same(own, ledger_.note().pedigree())) return;
  ledger_.set_pedigree(std::move(own));
  note_down_soon();
}

void Epochs::settle(Pedigree& own) {
  const Time now = rpc_.executor().now();
  if (!start_.settles_by) {
    start_.settles_by = now + kSettlingPatience;
    const auto has_stayed = [&](size_t peer) { return start_.met.at(peer).value().is_settled(); };
    if (!std::ranges::all_of(peers_.others(), has_stayed)) start_.new_term = next_term(start_.met);
    raise_term(own, start_.new_term);
  }
  const bool is_noted =
      is_same(own, ledger_.synced_pedigree()) && is_noted_everywhere(start_.met, start_.new_term);
  start_.is_settled = is_noted || now >= *start_.settles_by;
  if (start_.is_settled) on_change_();
}

void Epochs::judge(const Round& round) {
  const size_t self = peers_.self();
  const auto disagrees = [&](size_t peer) { return is_live(round.at(peer)) && !agree(round, self, peer); };
  const size_t judge = latest(round).value_or(self);
  const bool is_outdated = judge != self && outdates(round, judge, self);
  // One that has met both peers since its start knows better than a newcomer.
  start_.is_outdated = is_outdated && !start_.is_settled;
  if (std::ranges::none_of(peers_.others(), disagrees)) return report({});
  if (is_outdated && round.at(peers_.third(judge))) {
    const size_t third = peers_.third(judge);
    const Meeting& own = round.at(self).value();
    const Meeting& later = round.at(judge).value();
    const bool is_outvoted = is_live(round.at(third)) && agree(round, judge, third);
    const bool is_ancestor = epoch_of(own) == epoch_of(later) &&
                             std::ranges::count(later.pedigree().earlier_terms(), term_of(own)) > 0;
    if (is_outvoted || is_ancestor) return set_aside("an old copy, and the store has gone on without it");
  }
  report(
      "the replicas' folders are of different epochs or histories, and do not meet. Unless one is set aside "
      "once all three are up, empty the folders that were put back, or restore all three");
}

void Epochs::set_aside(std::string_view reason) {
  spdlog::warn(
      "the database is {}. It is set aside as abandoned-N-store.db, and all is copied from the peers",
      reason);
  ledger_.abandon();
}

void Epochs::report(std::string_view obstacle) {
  if (obstacle != obstacle_ && !obstacle.empty())
    spdlog::log(obstacle == kWaitingMessage ? spdlog::level::info : spdlog::level::warn, "{}", obstacle);
  obstacle_ = obstacle;
}

void Epochs::note_down_soon() {
  if (!std::exchange(is_noting_, true)) rpc_.executor().spawn(note_down());
}

Task<> Epochs::note_down() {
  while (ledger_.is_live() && !is_same(ledger_.note().pedigree(), ledger_.synced_pedigree())) {
    const bool may_write = ledger_.state() >= Ledger::State::kPatchy;
    if (!may_write || co_await ledger_.write_note() != Disk::Result::kSynced)
      co_await rpc_.executor().sleep(kRetryDelay);
  }
  is_noting_ = false;
  hurry();
}

}  // namespace lazuli::store
