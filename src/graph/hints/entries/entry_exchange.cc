#include "graph/hints/entries/entry_exchange.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "policy/copying.h"

namespace lazuli::graph {

void EntryExchange::publish(std::string_view batch) {
  if (!policy::kPushedEntries) return;
  if (batch.empty() || batch.size() > EntryBatch::kMostBytes) return;
  const std::scoped_lock lock(lock_);
  if (outbox_.size() < policy::kMostOutboxBytes) outbox_ += batch;
  has_news_ = true;
}

bool EntryExchange::is_active() const {
  return account_.wants ||
         std::ranges::any_of(members_, [](const auto& each) { return (each.second.flags & kWants) != 0; });
}

bool EntryExchange::is_used_elsewhere() const {
  return std::ranges::any_of(members_, [](const auto& each) { return (each.second.flags & kHasUse) != 0; });
}

uint8_t EntryExchange::flags() const {
  return (has_had_use_ && account_.wants ? kWants : 0) | (has_use_ ? kHasUse : 0) |
         (restored_.any() ? kIsRestored : 0);
}

WriteOnceTable::ShardSet EntryExchange::shards_to_save() const {
  size_t savers = 1;
  size_t place = 0;
  for (const auto& [peer, member] : members_) {
    if ((member.flags & kHasUse) == 0) continue;
    ++savers;
    if (peer < options_.self) ++place;
  }
  WriteOnceTable::ShardSet shards = owes_entries_ ? restored_ : WriteOnceTable::ShardSet();
  for (size_t shard = place; shard < shards.size(); shard += savers) shards.set(shard);
  return shards;
}

void EntryExchange::send(const net::Peer& to, Subject subject, std::string_view body) {
  std::string letter = heading_ + static_cast<char>(subject) + static_cast<char>(flags());
  letter += body;
  counters_.bytes_sent += letter.size();
  host_.send(to, std::move(letter), net::Priority::kUrgent);
}

bool EntryExchange::is_invitation(std::string_view letter) {
  ByteReader in(letter);
  const auto subject = static_cast<Subject>(in.byte());
  return subject == Subject::kEntries ? (in.byte() & kHasUse) != 0 : subject != Subject::kFarewell;
}

void EntryExchange::on_letter(const net::Peer& from, std::string_view letter) {
  ByteReader in(letter);
  const auto subject = static_cast<Subject>(in.byte());
  const uint8_t its_flags = in.byte();
  switch (subject) {
    case Subject::kEntries:
      // One that was taken for lost is a member again.
      if (options_.self != options_.root || members_.size() < policy::group_size()) meet(from);
      if (in.done()) break;
      if (in.rest().size() > policy::kShortLetterBytes || !inbox_.empty()) {
        inbox_.emplace_back(in.rest());
      } else {
        file(in.rest(), host_.now());
      }
      break;
    case Subject::kGreeting:
      welcome(from);
      break;
    case Subject::kGroup:
      has_greeted_ = true;
      while (!in.done()) meet(net::Peer::read(in));
      break;
    case Subject::kFarewell:
      return on_peer_lost(from);
    default:
      throw Error("malformed graph message: a letter on an unknown subject");
  }
  if (const auto found = members_.find(from); found != members_.end()) {
    Member& member = found->second;
    member.flags = its_flags;
    // It gets the rest from those that have loaded it.
    if (member.owed && (its_flags & flags() & kIsRestored) != 0) member.owed->skipped = ~restored_;
  }
}

void EntryExchange::file(std::string_view batch, Time now) {
  const WriteOnceTable::Filed filed = table_.file(batch, now + claim_life(now));
  read_.received += filed.changes;
  read_.received_bytes += batch.size();
  has_filed_ = true;
  if (filed.changes > 0) delay_ = policy::next_delay(delay_, filed.changes, filed.contested);
}

void EntryExchange::meet(const net::Peer& peer) {
  Member member;
  if (restored_.any()) member.owed = {.skipped = ~restored_};
  if (is_source_) member.owed.emplace();
  if (peer == options_.self || !members_.try_emplace(peer, member).second) return;
  owes_entries_ = owes_entries_ || member.owed;
  send(peer, Subject::kEntries);
}

void EntryExchange::welcome(const net::Peer& joiner) {
  if (last_group_.size() >= policy::group_size()) {
    last_group_.clear();
    is_first_group_ = false;
  }
  ByteWriter group;
  if (is_first_group_) options_.self.write(group);
  for (const net::Peer& peer : last_group_) peer.write(group);
  send(joiner, Subject::kGroup, group.view());
  if (is_first_group_) meet(joiner);
  if (std::ranges::count(last_group_, joiner) == 0) last_group_.push_back(joiner);
}

void EntryExchange::leave() {
  for (const auto& [peer, member] : members_) send(peer, Subject::kFarewell);
}

void EntryExchange::on_peer_lost(const net::Peer& peer) {
  members_.erase(peer);
  std::erase(last_group_, peer);
}

void EntryExchange::weigh(Time now) {
  // The hosts have met by then, and the root has what any later member needs.
  constexpr Duration kTimeToMeet = 5s;
  if (!owes_entries_ && now >= made_at_ + kTimeToMeet) restored_.reset();
  if (now >= weighed_at_ + policy::kWeighingInterval) {
    read_.elapsed = now - std::exchange(weighed_at_, now);
    account_ = policy::weigh_entries(account_, std::exchange(read_, {}));
  }
  if (std::exchange(told_flags_, flags()) != flags()) {
    for (const auto& [peer, member] : members_) send(peer, Subject::kEntries);
  }
  if (!std::exchange(has_greeted_, true) && options_.self != options_.root)
    send(options_.root, Subject::kGreeting);
}

Time EntryExchange::push(Time now) {
  for (const std::string& batch : std::exchange(inbox_, {})) file(batch, now);
  return has_had_use_ ? send_news(now) : kNever;
}

void EntryExchange::hurry() {
  push_at_ = std::min(push_at_, soonest_at_);
  if (has_had_use_ && has_news_) send_news(host_.now());
}

Time EntryExchange::send_news(Time now) {
  now_.store(now, std::memory_order_relaxed);
  if (now < push_at_) return has_news_ || owes_entries_ ? push_at_ : kNever;
  weigh(now);
  if (!has_news_.exchange(false) && !owes_entries_) return kNever;
  std::string batch;
  {
    const std::scoped_lock lock(lock_);
    batch.swap(outbox_);
  }

  const uint64_t sent_before = counters_.bytes_sent;
  // Nodes that make nothing repeat nothing.
  if (!std::exchange(has_filed_, false)) delay_ = policy::next_delay(delay_, 1, 0);
  policy::Push done{.delay = delay_};
  owes_entries_ = false;
  for (auto& [peer, member] : members_) {
    if ((member.flags & kWants) == 0) continue;
    ++done.readers;
    done.link_bytes_per_second = host_.estimate(peer).bytes_per_second;
    if (!batch.empty()) send(peer, Subject::kEntries, batch);
    EntryBatch missed;
    if (member.owed && !table_.copy(*member.owed, policy::kMostOutboxBytes / members_.size(), missed))
      member.owed.reset();
    if (!missed.view().empty()) send(peer, Subject::kEntries, missed.view());
    owes_entries_ = owes_entries_ || member.owed.has_value();
  }
  done.bytes = counters_.bytes_sent - sent_before;
  push_at_ = now + policy::push_interval(done);
  done.delay = policy::kHurriedDelay;
  soonest_at_ = now + policy::push_interval(done);
  return push_at_;
}

}  // namespace lazuli::graph
