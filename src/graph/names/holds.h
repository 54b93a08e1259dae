// The references that other nodes hold on this one. Not thread-safe.
//
// A packet's mention of something that the reader lacks is one hold, which the reader releases when it has no
// more use for it. A node that passes a placeholder on is held in turn, so no reference is ever in flight
// unseen. What the reader is thought to have is only kept until it acknowledges the packet: if it has dropped
// it, it asks for a hold first.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "graph/names/directory.h"

namespace lazuli::graph {

class Holds {
 public:
  explicit Holds(Directory& directory) : directory_(directory) {}

  void add(PeerId peer, Entry entry);
  // Both ignore what is unknown: the peer may have been lost and found again.
  void release(PeerId peer, Address address);
  void acknowledge(PeerId peer, uint64_t packet);
  void release_all(PeerId peer);
  // Drops about one hold in `one_in`.
  void drop_some(uint64_t seed, uint32_t one_in);

  // For a census (see Note [Census]). Returns the peers whose holds are now in doubt.
  std::vector<PeerId> doubt_all();
  // Ends the doubt about all the holds on an address.
  void confirm(Address address);
  // Likewise, for a message that only names it, and so gives no use to what is doomed.
  void confirm_mention(Address address);
  [[nodiscard]] bool has_confirmed() const { return !confirmed_.empty(); }
  std::vector<Address> take_confirmed() { return std::exchange(confirmed_, {}); }
  [[nodiscard]] bool has_doubts() const { return !doubted_.empty(); }
  [[nodiscard]] bool has_doubts_in_flight() const;
  // Returns how many holds it dropped.
  size_t end_doubts(bool drops);
  void trace_undoubted(heap::Collector& collector);

  // Returns the packet's number, which is not 0. `bulk` is what it brings, if it may be overtaken. This node
  // holds each of `pinned`, until the packet is acknowledged.
  uint64_t add_packet(PeerId peer, std::vector<Value> known, std::vector<Address> pinned,
                      std::vector<Entry> bulk);
  // The objects that a reader may yet ask to hold.
  [[nodiscard]] absl::flat_hash_set<uint64_t> known_in_flight() const;
  [[nodiscard]] bool has_packets_in_flight(PeerId peer) const;
  [[nodiscard]] bool is_coming_in_bulk(PeerId peer, Entry entry) const;
  [[nodiscard]] uint64_t last_packet(PeerId peer) const {
    return peer < last_packets_.size() ? last_packets_[peer] : 0;
  }

  // Beyond what the directory has of them.
  [[nodiscard]] size_t bytes() const {
    return repeats_.size() * sizeof(decltype(repeats_)::value_type) + doubted_.size() * sizeof(Entry);
  }

  void trace(heap::Collector& collector);

 private:
  struct InFlight {
    std::vector<Value> known;
    std::vector<Address> pinned;
    bool is_young = true;
    bool is_doubted = false;
  };

  void confirm(Entry entry);
  // Once, however often it was taken.
  void drop(PeerId peer, Entry entry);

  static uint64_t key(PeerId peer, Entry entry) { return uint64_t{peer} << 32 | entry; }

  Directory& directory_;
  absl::flat_hash_map<uint64_t, uint64_t> repeats_;  // The directory has the first hold of each peer.
  std::map<std::pair<PeerId, uint64_t>, InFlight> in_flight_;
  std::map<std::pair<PeerId, uint64_t>, std::vector<Entry>> bulk_in_flight_;  // Each is sorted.
  std::vector<uint64_t> last_packets_;                                        // By peer.
  absl::flat_hash_set<Entry> doubted_;                                        // All are pinned.
  std::vector<Address> confirmed_;
};

}  // namespace lazuli::graph
