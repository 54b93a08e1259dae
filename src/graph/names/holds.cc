#include "graph/names/holds.h"

#include <algorithm>
#include <random>

namespace lazuli::graph {

void Holds::add(PeerId peer, Entry entry) {
  if (has_doubts()) confirm(entry);
  if (!directory_.hold(entry, peer)) ++repeats_[key(peer, entry)];
}

void Holds::release(PeerId peer, Address address) {
  const Entry entry = directory_.find(address);
  if (entry == kNoEntry) return;
  const auto found = repeats_.find(key(peer, entry));
  if (found == repeats_.end()) return drop(peer, entry);
  if (--found->second == 0) repeats_.erase(found);
}

void Holds::drop(PeerId peer, Entry entry) {
  repeats_.erase(key(peer, entry));
  directory_.release(entry, peer);
  if (has_doubts() && !directory_.has(entry, Flag::Pinned)) doubted_.erase(entry);
}

void Holds::release_all(PeerId peer) {
  for (const auto& [holder, entry] : directory_.holds()) {
    if (holder == peer) drop(peer, entry);
  }
  while (has_packets_in_flight(peer)) acknowledge(peer, in_flight_.lower_bound({peer, 0})->first.second);
}

void Holds::drop_some(uint64_t seed, uint32_t one_in) {
  std::mt19937_64 random(seed);
  for (const auto& [peer, entry] : directory_.holds()) {
    if (random() % one_in == 0) drop(peer, entry);
  }
}

std::vector<PeerId> Holds::doubt_all() {
  std::vector<PeerId> peers;
  for (const auto& [peer, entry] : directory_.holds()) {
    // A repair's hold on its own node is never claimed.
    if (directory_.is_held_by(entry, kSelf)) continue;
    doubted_.insert(entry);
    peers.push_back(peer);
  }
  for (auto& [name, packet] : in_flight_) packet.is_doubted = true;
  return peers;
}

void Holds::confirm(Address address) {
  if (has_doubts()) confirm(directory_.find(address));
}

void Holds::confirm_mention(Address address) {
  if (has_doubts() && !directory_.is_doomed(directory_.find(address))) confirm(address);
}

void Holds::confirm(Entry entry) {
  if (doubted_.erase(entry) > 0) confirmed_.push_back(directory_.address(entry));
}

bool Holds::has_doubts_in_flight() const {
  return std::ranges::any_of(in_flight_, [](const auto& packet) { return packet.second.is_doubted; });
}

size_t Holds::end_doubts(bool drops) {
  const absl::flat_hash_set<Entry> doubted = std::exchange(doubted_, {});
  confirmed_ = {};
  if (!drops) return 0;
  size_t count = 0;
  for (const auto& [peer, entry] : directory_.holds()) {
    if (!doubted.contains(entry)) continue;
    drop(peer, entry);
    ++count;
  }
  return count;
}

void Holds::trace_undoubted(heap::Collector& collector) {
  for (const auto& [peer, entry] : directory_.holds()) {
    Value value = directory_.value(entry);
    if (!doubted_.contains(entry)) collector.trace(value);
  }
}

uint64_t Holds::add_packet(PeerId peer, std::vector<Value> known, std::vector<Address> pinned,
                           std::vector<Entry> bulk) {
  if (peer >= last_packets_.size()) last_packets_.resize(peer + 1);
  in_flight_[{peer, ++last_packets_[peer]}] = {std::move(known), std::move(pinned)};
  std::ranges::sort(bulk);
  if (!bulk.empty()) bulk_in_flight_[{peer, last_packets_[peer]}] = std::move(bulk);
  return last_packets_[peer];
}

void Holds::acknowledge(PeerId peer, uint64_t packet) {
  if (const auto ended = in_flight_.extract({peer, packet})) {
    for (const Address address : ended.mapped().pinned) release(kSelf, address);
  }
  bulk_in_flight_.erase({peer, packet});
}

absl::flat_hash_set<uint64_t> Holds::known_in_flight() const {
  absl::flat_hash_set<uint64_t> objects;
  for (const auto& [name, packet] : in_flight_) {
    for (const Value value : packet.known) objects.insert(value.bits);
  }
  return objects;
}

bool Holds::is_coming_in_bulk(PeerId peer, Entry entry) const {
  return std::any_of(bulk_in_flight_.lower_bound({peer, 0}), bulk_in_flight_.lower_bound({peer + 1, 0}),
                     [&](const auto& packet) { return std::ranges::binary_search(packet.second, entry); });
}

bool Holds::has_packets_in_flight(PeerId peer) const {
  const auto first = in_flight_.lower_bound({peer, 0});
  return first != in_flight_.end() && first->first.first == peer;
}

void Holds::trace(heap::Collector& collector) {
  for (auto& [name, packet] : in_flight_) {
    if (!std::exchange(packet.is_young, false) && !collector.is_major()) continue;
    for (Value& value : packet.known) {
      collector.trace(value);
      packet.is_young = packet.is_young || collector.is_young(value);
    }
  }
}

}  // namespace lazuli::graph
