// Evaluates the cheap thunks of a large value before it moves. It is the loop's; forcer.h has the part that
// evaluators do.
//
// Note [Forcing]
// A few thunks keep a value out of a region. Packets then copy it for each reader, while the evaluators are
// stopped, and give each thunk an address. So ordinary tasks first walk such a value, and enter its thunks.
// Meanwhile the sparks that share it are not lent, and its fetches and its write-back wait. It is then
// strict, and is sealed once for all readers. A walk marks what it passes, so no object is walked twice.
//
// Nobody may ever need those thunks, so forcing may cost only about what sending would. Each thunk that the
// value had *earns* a fixed credit of time and of objects, and more for the objects that it alone holds. The
// thunks that forcing makes earn nothing, and little credit can be saved. So an endless value or a loop soon
// has none. That is a *miss*. So is a thunk that fails, waits, makes a spark, begins a search or would write
// to the log: it is left as it stands, and goes on only if it is needed. Its spark is dropped. After a few
// misses the value moves lazy, and the codes that missed are tried ever more seldom.
//
// The root may keep a small part of the memory limit in forced objects, and the other nodes share another
// such part. A half-full node forces nothing. Sparks, varying thunks, lazy trees and lazy arrays are left to
// their own rules. A snapshot keeps a task's thunk and drops its walk.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "graph/hints/copies/copying.h"
#include "graph/hints/reading/forced_bytes.h"
#include "graph/hints/reading/guesses.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

struct Chore;
class Forcer;
struct ForcingProbe;

class Forcing final : public Component, private heap::Roots {
 public:
  // It stands for all that had begun when it was given. Nothing waits for 0.
  using Ticket = uint64_t;

  Forcing(Tables& tables, Copying& copying, const Guesses& guesses);
  ~Forcing() override;

  // Each of these three begins to force a value, if that seems worth it.

  // As in GlobalHeap::is_forcing.
  bool holds_sparks(Value spark, Value sibling, uint64_t list);
  Ticket force_fetched(Value value, std::span<const Address> extras);
  // `code` is the number of the spark's.
  Ticket force_result(Value value, uint32_t code);

  [[nodiscard]] bool is_over(Ticket ticket) const { return open_.empty() || open_.front().ticket > ticket; }
  void step(Time now);
  [[nodiscard]] Time next_step(Time now) const;

  void on_peer_lost(PeerId /*peer*/) override {}
  void shed() override;
  void save(Exports& /*exports*/) override {}

 private:
  enum class Use : uint8_t { kInput, kFetched, kResult };
  enum class Verdict : uint8_t { kStrict, kUnderWay, kLeftLazy, kWorthIt };

  struct Open {
    Ticket ticket = 0;
    std::shared_ptr<Chore> chore;
    size_t width = 1;
    std::vector<std::shared_ptr<Forcer>> forcers;
    uint64_t seen_runs = 0;
    Duration stood_still{};
    bool is_given_up = false;
  };
  // The last list of one code.
  struct List {
    uint64_t number = 0;
    Ticket ticket = 0;
  };
  // Of a code whose thunks have missed.
  struct Record {
    uint32_t failures = 0;  // In a row.
    uint64_t chances = 0;   // Since the last.
  };

  [[nodiscard]] bool may_begin();
  Ticket force(std::span<const Value> roots, Use use, uint64_t kind);
  Verdict judge(const ForcingProbe& probe);
  bool is_promising(Value thunk, int64_t held_objects);
  // Returns whether it has ended.
  bool advance(Open& open, Duration gap);
  void give_up(Open& open);

  void trace(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override { bytes_.sweep(collector); }

  Tables& tables_;
  Copying& copying_;
  const Guesses& guesses_;
  ForcedBytes bytes_;
  std::deque<Open> open_;
  Ticket last_ticket_ = 0;
  Time stepped_at_{};
  absl::flat_hash_map<uint32_t, List> lists_;                       // By code.
  absl::flat_hash_map<uint32_t, Record> records_;                   // Likewise.
  absl::flat_hash_map<std::pair<Use, uint64_t>, uint32_t> strict_;  // How often in a row, by kind.
  std::vector<Value> roots_;
};

}  // namespace lazuli::graph
