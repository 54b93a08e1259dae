// The asking side of regions: gets the pieces that tasks wait for, and buys ahead of them. It is the loop's.
//
// Note [Buying regions]
// A family is the same part of the results, or the inputs, of one kind of spark. Each has its credit (see
// Note [Credit]), which buys the rest of the region that a task last waited for. Once one task has waited for
// two of them it buys the others too, in the order in which this node heard of them. So a shard that only its
// owner reads is never asked for.
// Before those come its leads. A region to whose root nothing here has led is bought only by its leads.
//
// Of regions with columns it buys only some, as an exchange needs, until one task has waited for two columns
// of the same region. A wait *orders* its column and the next ones, one for each spark of that code that is
// still to run on this node. They lie side by side, so each region gives them as one range.
#pragma once

#include <cstdint>
#include <vector>

#include "graph/codec/regions/regions.h"
#include "graph/names/tables.h"
#include "graph/protocol/regions/protocol.h"

namespace lazuli::graph {

class Buyer {
 public:
  Buyer(Tables& tables, Regions& regions, RegionPost& post)
      : tables_(tables), regions_(regions), post_(post) {}

  // These two need a pause.

  // Something waits for a reference. It is resolved, now or by wake(): to its value, or to a placeholder.
  // All that it does not wait for is left to spend(), which comes after the pause.
  void want(Value remote, uint64_t task);
  void wake();

  // For the next want(): so many sparks like that task's, with itself, are going to run here.
  void expect_readers(uint64_t count) { readers_ = count; }
  // Those of tasks that read one column of many regions.
  [[nodiscard]] uint64_t column_waits() const { return column_waits_; }

  // These throw Error on malformed input.
  void on_manifest(ByteReader& in, PeerId from, Address address);
  void on_pieces(ByteReader& in, PeerId from, Address address);
  void on_redirect(ByteReader& in, PeerId from, Address address);
  void on_missing(PeerId from, Address address);
  void on_peer_lost(PeerId peer);
  // Gives up on relays that have long been silent. Returns when to call it again.
  Time check_relays(Time now);
  [[nodiscard]] bool has_new_relays() const { return checked_relays_ == 0 && !relayed_.empty(); }
  // Whether wake() has something to do.
  [[nodiscard]] bool can_wake() const;

  [[nodiscard]] bool can_spend() const;
  void spend();
  // For a Named region. The family is charged until the manifest shows what comes.
  void open(Region& region, Opening opening, int64_t cost_bytes);
  // For a Known one. It leaves out what is here or on its way.
  void ask(Region& region, PieceRange range, bool is_awaited);

 private:
  struct Wait {
    heap::Handle remote;
    heap::Handle card;
    uint32_t piece = 0;
    uint32_t span = 0;
    Time since;
  };
  // A region must stay held until the fetch of one of its exits has been answered.
  struct Exit {
    Id placeholder = 0;
    heap::Handle card;
  };

  // If its piece is here and is long, resolves the reference to a twin, which a task decodes after the pause.
  bool hand_over(Value remote);
  // Returns whether the reference is no longer one.
  bool settle(Value remote);
  Value placeholder_for_exit(const Reference& reference);

  static void note_place(Family& family, Family::Place place, uint64_t task);
  [[nodiscard]] int64_t most_credit_bytes() const;
  void earn(Family& family, PeerId source, uint64_t waits, Duration waited);
  void ask_for(Region& region, uint32_t piece, uint32_t span);
  [[nodiscard]] ColumnRun run_from(const Region& region, uint32_t column) const;
  // A task waits for that column of the region, or is on its way to it.
  void order_column(Region& region, uint32_t column);
  void buy_orders(Family& family);
  void buy_columns(Region& region, ColumnRun run);
  void ask_for_columns(Region& region, ColumnRun run);
  // Its family has credit.
  void ask_for_commons(Region& region);
  void sort_leads();
  void buy_leads(Family& family);
  // Returns whether it is done with the lead.
  bool buy(const Lead& lead);
  void buy_whole(Family& family);
  // Returns whether the region has been bought whole.
  bool buy_rest(Region& region);
  void change_source(Region& region, PeerId source);
  void turn_to_home(Region& region);
  void expect(Region& region, int64_t answers);

  Tables& tables_;
  Regions& regions_;
  RegionPost& post_;
  std::vector<Wait> waits_;
  std::vector<Exit> exits_;
  std::vector<Address> relayed_;  // Regions for which a relay may have been asked.
  size_t checked_relays_ = 0;     // How many of those the last check left.
  std::vector<Family*> buying_;   // Those that a task has waited for.
  uint64_t readers_ = 1;
  uint64_t column_waits_ = 0;
  bool has_waited_ = false;  // Since the last spend().
  uint64_t heard_ = 0;       // As of the last spend().
};

}  // namespace lazuli::graph
