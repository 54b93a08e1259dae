// Fills a node's copy of one file of stored data: from its disk, its peers and the store. Protocol logic, on
// one thread.
//
// Note [Spreading stored data]
// A node that wants a file asks a few *neighbours* which chunks they have, and they go on telling it as they
// get more. It asks each for different chunks, chosen at random, with several requests under way. So every
// link carries the file about once in each direction, and a quick node gives more than a slow one.
//
// The root of a job is a *seed*: it reads from the store what no neighbour has. At first it offers such a
// chunk to one neighbour only, and it sends only two copies at a time, or else all would take the same one
// over its one link. Any other node turns to the store when its neighbours have had nothing for it for a
// while.
//
// A node is asked only for what it has, so nobody waits for a wait. A request that is late is repeated
// elsewhere, and no message needs to arrive. Every chunk is checked against the manifest, and a peer that
// sends a wrong one is asked no more. Only nodes speak of this, whatever job wants the file: a worker can
// name only the data in its job's spec.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "net/transport.h"
#include "node/data_cache.h"
#include "node/data_copy.h"
#include "node/node.pb.h"
#include "policy/chunks.h"

namespace lazuli::node {

// A message about that file, with no body yet.
wire::DataMessage message_about(const store::DataVersion& data);
void send_data_message(net::Transport& transport, const net::Peer& to, wire::DataMessage message);

class DataFetch {
 public:
  static constexpr Duration kQuestionInterval = 1s;

  // Throws Error if the system has no room.
  DataFetch(net::Transport& transport, DataCache& cache, store::DataVersion data, Time now);

  // These two throw Error if the copy cannot be completed.
  void on_chunk(const net::Peer& from, const wire::DataMessage::Chunk& chunk, Time now);
  // `members` is sorted. Returns when to call it again.
  Time step(std::span<const net::Peer> members, bool is_seed, Time now);

  void on_offer(const net::Peer& from, const wire::DataMessage::Offer& offer);
  // It answers, and tells the peer of further chunks for a while.
  void on_question(const net::Peer& from, Time now);
  void on_peer_lost(const net::Peer& peer);
  // A peer wants the chunk. Returns false if it should ask one that has just been given it.
  bool admit_request(size_t index, Time now);
  [[nodiscard]] std::optional<std::string> find(size_t index) const;

  // The copy is then sealed.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] const std::shared_ptr<DataCopy>& copy() const { return copy_; }
  [[nodiscard]] bool is_due() const { return has_news_ || !from_store_->empty(); }
  [[nodiscard]] bool awaits_store() const { return !manifest_ || picker_.awaits_store(); }
  // The bytes that are still to come.
  [[nodiscard]] uint64_t lacking_bytes() const;
  [[nodiscard]] uint64_t bytes_from_store() const { return bytes_from_store_; }

 private:
  static constexpr size_t kManifest = SIZE_MAX;

  struct Handout {
    size_t copies = 0;
    Time last_at;
  };
  struct Asker {
    Time until;
    std::vector<uint32_t> untold;
  };

  [[nodiscard]] size_t chunks() const { return manifest_ ? manifest_->chunks_size() : 0; }
  void read_from_store(size_t index, const std::string& hash);
  void take_from_store(Time now);
  void take_manifest(const std::string& bytes);
  void take_from_disk();
  void put(size_t index, const std::string& bytes);
  void offer_to_all(size_t index);
  void offer_to_one(size_t index);
  void send_offers(Time now);
  void ask(const net::Peer& peer);
  void request(const policy::ChunkPicker::Request& request);

  net::Transport& transport_;
  DataCache& cache_;
  store::DataVersion data_;
  std::shared_ptr<DataCopy> copy_;
  std::optional<store::Manifest> manifest_;
  policy::ChunkPicker picker_;
  policy::Chunks held_;
  policy::Chunks wanted_;                // Neither held nor on the disk.
  std::vector<size_t> on_disk_;          // And not yet held.
  std::deque<size_t> withheld_;          // They have been offered to one peer only.
  std::map<net::Peer, size_t> sources_;  // With their numbers for the picker.
  std::set<net::Peer> shunned_;
  std::map<net::Peer, Asker> askers_;
  net::Peer last_favoured_;
  std::map<size_t, Handout> handouts_;  // Of the chunks from the store.
  // The store may answer after this has gone.
  using Answers = std::deque<std::pair<size_t, std::optional<std::string>>>;
  std::shared_ptr<Answers> from_store_ = std::make_shared<Answers>();
  uint64_t bytes_from_store_ = 0;
  Time next_question_;
  Time next_step_;
  bool was_seed_ = false;
  bool has_news_ = true;
  bool is_complete_ = false;
};

}  // namespace lazuli::node
