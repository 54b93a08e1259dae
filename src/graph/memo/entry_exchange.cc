#include "graph/memo/entry_exchange.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace lazuli::graph {
namespace {

// What is published beyond this, while the link is behind, is dropped.
constexpr size_t kMostOutboxBytes = size_t{1} << 20;

}  // namespace

void EntryExchange::publish(std::string_view batch) {
  if (batch.empty()) return;
  const std::scoped_lock lock(lock_);
  if (outbox_.size() < kMostOutboxBytes) outbox_ += batch;
  has_news_ = true;
}

bool EntryExchange::is_active() const {
  return account_.wants || std::ranges::any_of(members_, [](const auto& each) { return each.second.wants; });
}

void EntryExchange::send(const net::Peer& to, Subject subject, std::string_view body) {
  std::string letter{kLetterByte, has_use_ && account_.wants ? '\1' : '\0', static_cast<char>(subject)};
  letter += body;
  counters_.bytes_sent += letter.size();
  host_.send(to, std::move(letter), net::Priority::kUrgent);
}

void EntryExchange::on_letter(const net::Peer& from, std::string_view letter) {
  ByteReader in(letter.substr(1));
  const bool wants = in.byte() != 0;
  const auto subject = static_cast<Subject>(in.byte());
  switch (subject) {
    case Subject::kEntries:
      // One that was taken for lost is a member again.
      if (options_.self != options_.root || members_.size() < policy::group_size())
        members_.try_emplace(from);
      read_.received += table_.file(in.rest(), host_.now() + policy::claim_life());
      break;
    case Subject::kGreeting:
      welcome(from);
      break;
    case Subject::kGroup:
      while (!in.done()) {
        const net::Peer peer = net::Peer::read(in);
        if (peer != options_.self && members_.try_emplace(peer).second) send(peer, Subject::kEntries);
      }
      break;
    default:
      throw Error("malformed graph message: a letter on an unknown subject");
  }
  if (const auto member = members_.find(from); member != members_.end()) member->second.wants = wants;
}

void EntryExchange::welcome(const net::Peer& joiner) {
  if (last_group_.size() >= policy::group_size()) {
    last_group_.clear();
    is_first_group_ = false;
  }
  ByteWriter group;
  if (is_first_group_) {
    options_.self.write(group);
    members_[joiner].shards_owed = WriteOnceTable::kShards;
    owes_shards_ = true;
  }
  for (const net::Peer& peer : last_group_) peer.write(group);
  send(joiner, Subject::kGroup, group.view());
  if (std::ranges::count(last_group_, joiner) == 0) last_group_.push_back(joiner);
}

void EntryExchange::on_peer_lost(const net::Peer& peer) {
  members_.erase(peer);
  std::erase(last_group_, peer);
}

void EntryExchange::weigh(Time now) {
  const bool wanted = account_.wants;
  read_.elapsed = now - std::exchange(weighed_at_, now);
  account_ = policy::weigh_entries(account_, std::exchange(read_, {}));
  if (account_.wants == wanted && std::exchange(has_greeted_, true)) return;
  for (const auto& [peer, member] : members_) send(peer, Subject::kEntries);
  if (account_.wants == wanted && options_.self != options_.root) send(options_.root, Subject::kGreeting);
}

Time EntryExchange::push(Time now) {
  if (!has_use_) return kNever;
  now_.store(now, std::memory_order_relaxed);
  if (now < push_at_) return has_news_ || owes_shards_ ? push_at_ : kNever;
  weigh(now);
  if (!has_news_.exchange(false) && !owes_shards_) return kNever;
  std::string batch;
  {
    const std::scoped_lock lock(lock_);
    batch.swap(outbox_);
  }
  table_.file(batch, {});

  const uint64_t sent_before = counters_.bytes_sent;
  policy::Push done;
  owes_shards_ = false;
  for (auto& [peer, member] : members_) {
    if (!member.wants) continue;
    ++done.readers;
    done.link_bytes_per_second = host_.estimate(peer).bytes_per_second;
    if (!batch.empty()) send(peer, Subject::kEntries, batch);
    EntryBatch missed;
    while (member.shards_owed > 0 && missed.view().size() < kMostOutboxBytes / members_.size())
      table_.copy_shard(--member.shards_owed, missed);
    if (!missed.view().empty()) send(peer, Subject::kEntries, missed.view());
    owes_shards_ = owes_shards_ || member.shards_owed > 0;
  }
  done.bytes = counters_.bytes_sent - sent_before;
  return push_at_ = now + policy::push_interval(done);
}

}  // namespace lazuli::graph
