// Moves the data of a full node to a node with room. Not thread-safe.
//
// A portion goes in an ordinary packet, and its receiver keeps it under a hold. From then on the sender's own
// objects are a copy (see copies.h), which it can drop and fetch again. They have no route: if the receiver
// dies they are lost, and are repaired by the recipe of whoever asks for them.
//
//            start                 offer              kept
//     idle ---------> asking ---------------> sending -----> idle
//       ^              |  ^    portions, then "sent"
//       '--------------'  '-- no room, or the peer is lost: the next candidate
//         none is left
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "graph/collection/portions.h"
#include "graph/packets/packer.h"
#include "graph/packets/unpacker.h"
#include "graph/tables.h"

namespace lazuli::graph {

class Deposits {
 public:
  Deposits(Tables& tables, Packer& packer, Unpacker& unpacker, const Collection& collection)
      : tables_(tables), packer_(packer), unpacker_(unpacker), collection_(collection) {}

  // Moves up to `bytes` to the first of the candidates that has room. Does nothing unless it is idle. If it
  // `insists`, it asks those that are suspected too, last. A peer that is back, and idle, gives no other
  // sign.
  void start(size_t bytes, std::vector<PeerId> candidates, bool insists);
  // Whether the last deposit went without some candidate's answer.
  [[nodiscard]] bool has_missed_peer() const { return has_missed_peer_; }
  [[nodiscard]] bool is_idle() const { return peer_ == kNoPeer; }
  // The next step chooses portions.
  [[nodiscard]] bool has_offer() const { return offered_bytes_ > 0; }
  // This node takes from others until its heap is so large.
  void set_ceiling(size_t bytes) { ceiling_bytes_ = bytes; }

  // Throws Error on malformed input.
  void on_item(ByteReader& in, PeerId from);
  void on_peer_lost(PeerId peer);
  // May collect.
  void step();

 private:
  enum class Kind : uint8_t { Ask, Offer, Portion, Sent, Kept };

  ByteWriter& write(PeerId to, Kind kind);
  void ask_next();
  void let_peer_go();
  void send(const Portion& portion);

  void on_ask(PeerId from, size_t bytes);
  void end_promise(PeerId peer);
  void on_portion(ByteReader& in, PeerId from);

  Tables& tables_;
  Packer& packer_;
  Unpacker& unpacker_;
  const Collection& collection_;

  PeerId peer_ = kNoPeer;  // It is watched.
  std::vector<PeerId> candidates_;
  bool insists_ = false;
  bool has_missed_peer_ = false;
  size_t wanted_bytes_ = 0;
  size_t offered_bytes_ = 0;  // Until the portions are sent.

  size_t ceiling_bytes_ = 0;
  // Askers and their bytes. A node that has been restored collects once before it turns any down.
  std::vector<std::pair<PeerId, size_t>> put_off_;
  absl::flat_hash_map<PeerId, size_t> promised_bytes_;  // Those peers are watched.
};

}  // namespace lazuli::graph
