// The answering side: the requests of other nodes that wait for a value here. A borrowed spark is such a
// request by its lender, and the write-back is its reply. Not thread-safe.
//
//   what the request finds     what happens
//   a value or a failure       it is forced, or its neighbourhood is evaluated ahead, and it is sent
//   a cheap thunk              it is copied to the asker, or else evaluated at once
//   another thunk              it is lent to the asker, who has nothing better to do, unless it must stay
//   a constant's thunk         it is lent, once any constant has turned out to be slow
//   a blackhole                the request waits, and the host is told
//   a placeholder              the request waits, and it is fetched
//   a hot value, in any state  the asker is redirected (see redirects.h)
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "graph/codec/messages.h"
#include "graph/codec/packets/packer.h"
#include "graph/codec/regions/regions.h"
#include "graph/hints/copies/copying.h"
#include "graph/hints/reading/ahead.h"
#include "graph/hints/reading/forcing.h"
#include "graph/hints/reading/guesses.h"
#include "graph/hints/reading/planner.h"
#include "graph/hints/reading/redirects.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"
#include "graph/protocol/fetcher.h"
#include "graph/repair/milestones.h"

namespace lazuli::graph {

class Demands final : public Component {
 public:
  Demands(Tables& tables, Regions& regions, Copying& copying, Guesses& guesses, Forcing& forcing,
          Packer& packer, Fetcher& fetcher)
      : tables_(tables),
        regions_(regions),
        copying_(copying),
        guesses_(guesses),
        forcing_(forcing),
        packer_(packer),
        fetcher_(fetcher) {}

  void add_spark(PeerId lender, Id request, Value thunk);
  // `subject` is what the fetch's address stands for.
  void on_fetch(PeerId from, Fetch fetch, std::optional<Value> subject);
  void on_demand(PeerId from, Id request);
  // Returns the spark, if it cancelled a loan.
  std::optional<Value> on_cancel(PeerId from, Id request);
  void on_acknowledged(PeerId from, uint64_t packet) { unacknowledged_.erase({from, packet}); }
  void on_woken(Id id);

  // Returns when to call it again. May collect.
  Time step(Time now);

  // What a request waits for, if it is still open.
  std::optional<Value> awaited(PeerId from, Id request);
  [[nodiscard]] size_t size() const { return demands_.size(); }

  void on_peer_lost(PeerId peer) override;
  void shed() override {}
  void save(Exports& exports) override;

 private:
  enum class Stage : uint8_t {
    Ready,      // In ready_.
    Polled,     // On a thunk, which cannot be watched.
    Watched,    // On a blackhole or a placeholder.
    Postponed,  // Until a lazy array or a tree has been judged.
    Forcing,    // In forced_.
  };

  struct Demand {
    PeerId peer = kNoPeer;
    Fetch fetch;
    heap::Handle value;
    bool is_spark = false;
    Stage stage = Stage::Ready;
    bool was_tried = false;  // The thunk that it is at has had its chance to be cheap.
    int postponements = 0;
    std::optional<Forcing::Ticket> ticket;  // Once its value has had its chance to be forced.
    Plan plan;
    uint64_t last_packet = 0;  // To the asker, when the plan was made.
    std::unique_ptr<Ahead> ahead;
  };

  // A snapshot that is cut while it travels would otherwise have only the spark's recipe.
  struct WriteBack {
    PeerId lender = kNoPeer;
    Id request = 0;
    heap::Handle value;
  };

  Id add(PeerId peer, Fetch fetch, Value value);
  void remove(Id id);
  Demand* find(PeerId peer, Id request, Id& id);

  bool is_dead_end(PeerId from, const Fetch& fetch, Entry entry);

  void make_ready(Id id);
  Time poll(Time now);

  // Each returns false if it was interrupted.
  bool advance(Id id);
  bool answer(Id id, Value value);

  bool awaits_forcing(Id id, Value value);
  bool is_unjudged(Value value);
  bool awaits_verdict(Id id);
  Value walk_path(Demand& demand);
  [[nodiscard]] bool should_copy(const Demand& demand, Value value) const;
  [[nodiscard]] bool should_lend(const Demand& demand, Value thunk) const;
  void wait(Id id, Value value);
  void reply(Id id, Value value, Plan::Roots roots);

  Tables& tables_;
  Regions& regions_;
  Copying& copying_;
  Guesses& guesses_;
  Forcing& forcing_;
  Packer& packer_;
  Fetcher& fetcher_;
  Slab<Demand> demands_;
  absl::flat_hash_map<std::pair<PeerId, Id>, Id> ids_;
  // By their packets. A lender that reads one after its cut makes this node cut before it reads the answer.
  std::map<std::pair<PeerId, uint64_t>, WriteBack> unacknowledged_;
  std::deque<Id> ready_;
  std::vector<Id> polled_sparks_;  // Nobody is in a hurry for these.
  std::vector<Id> polled_;
  Time poll_at_{};
  std::vector<Id> forced_;
  std::vector<Id> postponed_;
  Time postponed_until_{};
  int lazy_packets_ = 0;  // For so many more packets, it is worth looking ahead for thunks.
  // A constant's code runs once, so only a slow one before it can tell that it is worth lending.
  bool lends_constants_ = tables_.options.self != tables_.options.root;
  Redirects redirects_{tables_, regions_.origins()};
  Planner planner_{tables_, regions_.origins()};
  Milestones milestones_{tables_};
};

}  // namespace lazuli::graph
