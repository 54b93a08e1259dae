// The answering side of regions: has them sealed when they are first asked for, and sends their pieces.
//
// Thread safety: has_seals() and seal() are for any evaluator, and the rest are the loop's. None needs a
// pause.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "graph/regions/protocol.h"
#include "graph/regions/sealer.h"
#include "graph/tables.h"

namespace lazuli::graph {

class RegionServer {
 public:
  RegionServer(Tables& tables, RegionPost& post) : tables_(tables), post_(post) {}

  // Both throw Error on malformed input.
  void on_open(ByteReader& in, PeerId from, Address address);
  void on_ask(ByteReader& in, PeerId from, Address address);
  void on_peer_lost(PeerId peer);

  // Whether a seal waits for an evaluator. It needs no heap access.
  [[nodiscard]] bool has_seals() const { return waiting_seals_.load(std::memory_order_relaxed) > 0; }
  // Does a slice of one, and passes safe points. Returns whether it has ended.
  bool seal();

  [[nodiscard]] bool has_answers() const { return has_sealed_; }
  // Those that have waited for seals.
  void answer();

 private:
  struct Seal {
    heap::Handle card;
    std::unique_ptr<Sealer> sealer;  // Once it has begun.
  };
  struct Asker {
    PeerId peer = kNoPeer;
    Address address;
    Opening opening;
  };

  void open(const Asker& asker, const Region& region);
  void send(PeerId to, const Region& region, PieceRange range, bool is_awaited);

  Tables& tables_;
  RegionPost& post_;
  std::vector<Asker> askers_;
  std::atomic<size_t> waiting_seals_ = 0;
  std::atomic<bool> has_sealed_ = false;
  std::mutex mutex_;  // For the next.
  std::deque<Seal> seals_;
};

}  // namespace lazuli::graph
