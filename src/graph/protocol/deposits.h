// Keeps on other nodes what a full node's disk has no room for, and brings it back. Not thread-safe.
//
// A deposit is a lot of the cellar (machine/spill/cellar.h), as opaque bytes. Its keeper puts them in its own
// cellar, and the depositor's receipt becomes a placeholder for the keeper's. So it is held, fetched,
// released and saved in snapshots like any value. It has no route: if the keeper dies it is lost, and is
// repaired by the recipe of whoever asks for it.
//
//            start            put, and kept, for each lot
//     idle ---------> sending ---------------------------> idle
//       ^              |  ^
//       '--------------'  '-- one is refused, or the peer is lost: the next candidate
//         none is left
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"
#include "machine/spill/bales.h"

namespace lazuli::graph {

class Fetcher;

class Deposits final : public Component {
 public:
  Deposits(Tables& tables, Fetcher& fetcher);

  // Offers the loose lots to the candidates in turn. Does nothing unless it is idle. If it `insists`, it asks
  // those that are suspected too, last. A peer that is back, and idle, gives no other sign.
  void start(std::vector<PeerId> candidates, bool insists);
  // Whether the last deposit went without some candidate's answer, or its disk.
  [[nodiscard]] bool has_missed_peer() const { return has_missed_peer_; }
  [[nodiscard]] bool is_idle() const { return peer_ == kNoPeer; }
  // This node takes from others until its heap and its loose lots are so large, and then while its disk has
  // room.
  void set_ceiling(size_t bytes) { ceiling_bytes_ = bytes; }

  // A task waits for this. If it is going through Bytes that went alone, the next ones are fetched too.
  void read_ahead(Value remote);

  // Throws Error on malformed input.
  void on_item(ByteReader& in, PeerId from);
  // May collect.
  void step();

  void on_peer_lost(PeerId peer) override;
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  enum class Kind : uint8_t { Put, Kept, Refused, Hindered };  // The last is refused for a full disk.

  struct Put {
    PeerId from = kNoPeer;
    uint64_t serial = 0;
    std::string bytes;
  };
  struct Sent {
    uint64_t lot = 0;
    size_t bytes = 0;
  };
  // An entry whose bale is on another node.
  struct Wait {
    heap::Handle entry;
    heap::Handle body;
    bool is_demanded = false;
  };

  void turn_to_next();
  void send_more();
  bool try_keep(PeerId from, uint64_t serial, std::string_view put);
  void on_answer(PeerId from, uint64_t serial, Address kept_at);
  void want(Value spilled, bool is_demanded);

  Tables& tables_;
  Fetcher& fetcher_;
  machine::Bales& bales_ = tables_.machine.bales();
  machine::Cellar& cellar_ = bales_.cellar();

  PeerId peer_ = kNoPeer;  // It is watched.
  std::vector<PeerId> candidates_;
  bool insists_ = false;
  bool has_missed_peer_ = false;
  std::vector<uint64_t> unsent_;
  std::map<uint64_t, Sent> unanswered_;  // By their serials.
  uint64_t last_serial_ = 0;
  int64_t credit_bytes_ = 0;  // What may yet be sent before the next answer.
  size_t window_bytes_ = 0;
  bool is_refused_ = false;

  size_t ceiling_bytes_ = 0;
  std::vector<Put> put_off_;  // Until a collection has shown whether there is room.
  std::vector<Wait> waits_;
  Address last_awaited_;
  int64_t lots_ahead_ = 0;
  size_t usual_lot_bytes_ = 1;
};

}  // namespace lazuli::graph
