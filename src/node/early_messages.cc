#include "node/early_messages.h"

#include <set>
#include <utility>

namespace lazuli::node {
namespace {

size_t weight(const net::Message& message) { return sizeof message + message.bytes.size(); }

}  // namespace

bool EarlyMessages::keep(net::Message message) {
  if (is_hint(message)) {
    if (hints_++ < kMaxHints) messages_.push_back(std::move(message));
    return true;
  }
  if (bytes_ + weight(message) <= kMaxBytes) {
    bytes_ += weight(messages_.emplace_back(std::move(message)));
    return true;
  }
  drop(message.from);
  return false;
}

bool EarlyMessages::drop(const net::Peer& sender) {
  const size_t bytes_before = bytes_;
  std::erase_if(messages_, [&](const net::Message& kept) {
    if (kept.from == sender && !is_hint(kept)) bytes_ -= weight(kept);
    return kept.from == sender;
  });
  return bytes_ != bytes_before;
}

std::vector<net::Message> EarlyMessages::take() { return std::exchange(*this, {}).messages_; }

std::vector<net::Peer> EarlyMessages::senders() const {
  std::set<net::Peer> peers;
  for (const net::Message& message : messages_) {
    if (!is_hint(message)) peers.insert(message.from);
  }
  return {peers.begin(), peers.end()};
}

}  // namespace lazuli::node
