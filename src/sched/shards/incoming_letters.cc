#include "sched/shards/incoming_letters.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "sched/shards/letters.h"

namespace lazuli::sched {

void IncomingLetters::add(const net::Peer& from, std::string message) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back({from, std::move(message), letters_++});
  ++unfiled_;
}

void IncomingLetters::file(absl::FunctionRef<void(const net::Peer&, std::string_view)> use) {
  std::unique_lock lock(mutex_);
  if (queue_.empty()) return;
  const Letter letter = std::move(queue_.front());
  queue_.pop_front();
  --unfiled_;
  being_filed_.insert(letter.number);
  lock.unlock();
  const absl::Cleanup finish = [&] {
    lock.lock();
    being_filed_.erase(letter.number);
    lock.unlock();
    note(letter.from, letter.message.size());
  };
  use(letter.from, Letters::body_of(letter.message));
}

void IncomingLetters::note(const net::Peer& from, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  if ((unacknowledged_bytes_[from] += bytes) >= Letters::kTakenBytes) owed_.insert(from);
  has_news_ = true;
}

void IncomingLetters::acknowledge() {
  const std::scoped_lock lock(mutex_);
  has_news_ = false;
  for (const net::Peer& sender : std::exchange(owed_, {})) {
    ByteWriter out = begin_message(ShardMessage::kTaken);
    out.varint(std::exchange(unacknowledged_bytes_[sender], 0));
    links_.send_about_shards(sender, out.take(), net::Priority::kUrgent);
  }
}

uint64_t IncomingLetters::inquire(uint64_t exchange, std::span<const net::Peer> senders, Time since,
                                  Time now) {
  for (const auto& [number, inquiry] : inquiries_)
    if (inquiry.exchange == exchange && inquiry.began >= since) return number;
  const Inquiry& inquiry =
      inquiries_[++last_inquiry_] = {exchange, now, {senders.begin(), senders.end()}, letters_};
  ByteWriter out = begin_message(ShardMessage::kInquire);
  out.word(last_inquiry_);
  for (const net::Peer& sender : inquiry.silent) {
    links_.watch(sender);
    links_.send_about_shards(sender, std::string(out.view()), net::Priority::kUrgent);
  }
  return last_inquiry_;
}

void IncomingLetters::hear(Inquiry& inquiry, const net::Peer& from) {
  if (inquiry.silent.erase(from) == 0) return;
  inquiry.letters = letters_;
  links_.unwatch(from);
}

void IncomingLetters::on_no_more(const net::Peer& from, uint64_t inquiry) {
  if (const auto found = inquiries_.find(inquiry); found != inquiries_.end()) hear(found->second, from);
}

void IncomingLetters::on_peer_lost(const net::Peer& peer) {
  for (auto& [number, inquiry] : inquiries_) hear(inquiry, peer);
}

bool IncomingLetters::is_answered(uint64_t inquiry) {
  const auto found = inquiries_.find(inquiry);
  if (found == inquiries_.end()) return true;
  const uint64_t letters = found->second.letters;
  const std::scoped_lock lock(mutex_);
  return found->second.silent.empty() && (queue_.empty() || queue_.front().number >= letters) &&
         (being_filed_.empty() || *being_filed_.begin() >= letters);
}

void IncomingLetters::on_closed(uint64_t exchange) {
  std::erase_if(inquiries_, [&](const auto& each) {
    if (each.second.exchange != exchange) return false;
    for (const net::Peer& sender : each.second.silent) links_.unwatch(sender);
    return true;
  });
}

}  // namespace lazuli::sched
