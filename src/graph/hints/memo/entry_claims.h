// Has one node finish each expensive entry of a memo table. It is the loop's.
//
// Note [Claims on entries]
// Nobody asks before beginning an entry. One that has been under way for a few round trips is *claimed*: its
// node sends its key, and an address for its thunk, to the key's *owner*, which the hash chooses. The first
// claim gets no answer. A later one is told whose was first, and overruns in favour of that thunk: see Note
// [Overruns]. So its wait is an ordinary request, and it goes on by itself if that is lost or closes a cycle.
//
// A claim ends with a letter that brings the value, if there is one. The owner keeps that, and answers later
// claims with it. So an expensive entry outlasts the copies of the nodes that have needed it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/overruns.h"
#include "graph/hints/memo/shared_tables.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class EntryClaims final : public Component, private heap::Roots {
 public:
  EntryClaims(Tables& tables, Costs& costs, SharedTables& shared, Overruns& overruns);
  ~EntryClaims() override;

  // It needs no pause. Returns whether step() is due. Throws Error on malformed input.
  bool on_letter(const net::Peer& from, std::string_view letter);
  // Returns when to call it again, unless tasks run.
  Time step(Time now);

  void on_peer_lost(PeerId peer) override;
  void shed() override { kept_.clear(); }
  void save(Exports& /*exports*/) override {}

 private:
  // A letter is any number of these, each with a key.
  enum class Subject : uint8_t {
    kClaim,  // The table, and the slot of the address.
    kEnd,    // The value, which may be empty.
    kTaken,  // The table, and the first claim's node and slot.
    kKnown,  // The table and the value.
  };
  struct Claim {
    net::Peer node;
    uint64_t slot = 0;
  };
  struct Answer {
    uint64_t table = 0;
    Digest key;
    Claim first;
    std::string value;  // If it is not empty, there is no first claim.
  };
  // A request for it may be on its way.
  struct Kept {
    heap::Handle thunk;
    Time until;
  };

  // Its route has the evaluation only as a recipe, which would keep none of its loans.
  struct Aside {
    Value remote;  // Weak.
    Value begun;   // It lives while that does.
    bool is_traced = false;
  };

  bool trace_dependents(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;

  [[nodiscard]] const net::Peer& owner_of(Digest key) const;
  ByteWriter& write(const net::Peer& to, Subject subject, Digest key);
  void send(const net::Peer& to, ByteWriter& letter);
  void send_letters();
  void read(const net::Peer& from, std::string_view letter);
  void on_claim(Digest key, uint64_t table, const Claim& claim);
  Time claim_expensive(Time now);
  bool may_split(machine::TaskId task, Time now);
  void give_way(const Answer& answer, Time now);

  Tables& tables_;
  Costs& costs_;
  memo::Service& service_;
  SharedTables& shared_;
  Overruns& overruns_;
  absl::flat_hash_map<Digest, Claim, Digest::Hash> claims_;  // On the keys that this node owns.
  absl::btree_map<net::Peer, ByteWriter> letters_;
  std::vector<Answer> answers_;
  std::deque<Kept> kept_;
  std::vector<Aside> aside_;
  Time look_at_{};
  Time deep_split_at_{};
  Time due_ = kNever;
};

}  // namespace lazuli::graph
