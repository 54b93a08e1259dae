// The asking side: gets the values of this node's placeholders. Not thread-safe.
//
// Note [States of a fetch] has the diagram. When a request is answered "lost", or its peer is lost, the next
// goes to the first of these that is left:
//   1. whoever redirected it, and then its holder
//   2. the anchors of its route: see Note [Routes]
//   3. the origin of its address
//
// A spark's placeholder starts as asked. One for a lost loan becomes its recipe again. Any other stays a
// placeholder until its value is evaluated, so a repair that waits for itself is never taken for <<loop>>.
//
// Note [Shortcuts]
// Only a placeholder's holder is sure to have the value, or a placeholder with a holder of its own. Holds
// form no cycle, so while nothing fails they lead to the value. To ask any other node is a shortcut. That
// node may have dropped the value and been told of it again, even by the asker, so it answers "lost" unless
// it has the value, has lent it, or is a relay. In a cycle of waits, a shortcut gives way first.
//
// Note [Rules of repair]
// - Two lost values are never one. One failure can stand for every thunk that failed for want of the same
//   value, so nothing names, numbers or merges a failure by its object. Each mention of it gets a new address
//   in a packet, and a new exit in a region, and it is no branch of a tree. Each entry of a lost bale gets a
//   failure of its own.
// - A route never passes through a thunk, whose fields are not those of its value.
// - A path passes a function only by naming its code. If the function there has another, the way has failed.
//   This holds for the paths of overruns and keys too.
// - A borrower whose task fails as lost tells the lender. It is alive, so nobody would suspect it. A spark
//   that fails so, and has come back before, is left until something needs it.
// - Two evaluations of a report of `minimise` never share an address. They can differ.
//   `src/graph/names/varying.h` has the rule.
// - A repair is not lent. It could bring back the same dead address.
// - Merging loses no route. A node has one placeholder for an address. The root notes where else it has seen
//   a value, and a repair tries those routes too, the oldest first.
// - The root is lent no thunk that it fetches. The thunk's free variables would have no route, and the root
//   has no lender.
// - A cycle of waits is `<<loop>>` only if no repair is in it. Otherwise a shortcut in it gives way, or else
//   the repair. A demanded fetch sends its first probe after 20 ms, and a repair after 0.1 ms.
// - A repair renews the waits that it may reach. A task that only a recipe reaches loses its request, and
//   would not ask again.
// - A value never goes by the address of its thunk. A reader with a copy of that thunk would put it where the
//   value belongs.
// - A field never goes by the address of its selector, once the collector has run that. The selector's recipe
//   reads that very field.
// - A joint goes by no thunk's address, and is never set aside. When a chain of thunks only forward to each
//   other, their frames are merged, and they all lead to one blackhole, the joint. Any other evaluation of
//   one of them would seem to need itself. `src/machine/joint.h` has the rule.
// - A node never rejoins a run that it has left, since its addresses would be used again.
//
// Note [Limits of repair]
// A death can still start the job again if:
//
// - the value's recipe has yielded, because it pinned a stream or memory was short;
// - a run in which something was repaired passes a memory limit, since a repair can need more than the
//   program does;
// - the root had moved its own data to the dead node, for lack of memory;
// - `main` needs a thunk that the root had stolen, whose input was on the dead node;
// - `main` needs the root's copy of a cheap thunk, over data that the dead node had kept, and that neither
//   the root nor one of its recipes has;
// - a gift shared data with its giver, which has died, and `main` reads that through the gift;
// - the value's route was dropped, as one with over 4,096 changes of field is if its node is full, or all
//   such routes take 1/32 of the memory limit;
// - every route that the root remembers leads back to the placeholder. It keeps 32 for each, and the last 8
//   MB of values seen twice.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "graph/codec/messages.h"
#include "graph/codec/packets/unpacker.h"
#include "graph/hints/reading/purses.h"
#include "graph/hints/reading/read_ahead.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"
#include "graph/protocol/regions/buyer.h"
#include "graph/repair/open_ways.h"
#include "graph/repair/reruns.h"
#include "graph/repair/waypoints.h"

namespace lazuli::graph {

class Fetcher final : public Component {
 public:
  Fetcher(Tables& tables, Reruns& reruns, Unpacker& unpacker, Buyer& buyer)
      : tables_(tables), reruns_(reruns), unpacker_(unpacker), buyer_(buyer) {}

  // Who answers want() for an entry of a bale, or a receipt.
  void set_spilled_source(std::function<void(Value spilled, bool demanded)> want) {
    want_spilled_ = std::move(want);
  }
  // Something waits for a Remote. It may be resolved within the call.
  void want(Value remote, bool demanded, uint64_t task = 0);
  // Likewise, and it is a task of this node.
  void enter(Value remote, bool demanded, uint64_t task);
  // Nothing waits for it yet, so the source declines unless it is quick to answer. Null is ignored.
  void fetch_ahead(Placeholder* record, bool grows);
  // Likewise, and the source declines unless it has the value.
  void look_at(Placeholder* record);
  // The fetches of placeholders that were doomed, and have proved live. See Note [Doomed garbage].
  void send_held_back();
  // Gives up on the open request, and tries the next way. It `gives_way` to a cycle of waits.
  void fail_over(Placeholder& record, bool gives_way = false);

  void on_reply(ByteReader& in, PeerId from);
  void on_redirect(ByteReader& in, PeerId from);
  void on_moved(ByteReader& in, PeerId from);
  void on_decline(ByteReader& in, PeerId from);
  // As in GlobalHeap.
  bool take_back(PeerId borrower);

  // For the placeholders that a loan has left.
  void on_loan(Frontier frontier) { purses_.add(std::move(frontier), {}); }

  // The requests that have become demanded since the last call.
  std::vector<Id> take_demanded() { return std::exchange(demanded_, {}); }
  // Likewise those that have asked an anchor.
  std::vector<Id> take_repairs() { return std::exchange(repairs_, {}); }
  // Whether a value has been given up as lost since the last call.
  bool take_loss() { return std::exchange(has_loss_, false); }

  void on_peer_lost(PeerId peer) override;
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  struct Reply {
    Value value;
    Value next;  // What to fetch ahead, unless it is evaluated.
    size_t bytes = 0;
  };

  struct HeldBack {
    uint32_t requests = 0;  // As in its record.
    Fetch fetch;
  };

  void want(Placeholder* record, bool demanded, uint64_t task);
  [[nodiscard]] bool is_doomed(const Placeholder& record) const;
  bool may_ask_unwanted(const Placeholder* record);
  Placeholder* open_record(Id request, PeerId peer);
  Reply read_reply(ByteReader& in, PeerId from, const Placeholder& asked, Value route);
  void spend(const std::shared_ptr<Purse>& purse, Placeholder* awaited = nullptr);
  void keep(const Placeholder& asked, Value route, const Reply& reply);
  void ask(Placeholder& record);
  void ask_for_overrun(Placeholder& record);
  bool ask_anchor(Placeholder& record, Anchor anchor);
  void send(Placeholder& record, PeerId to, Fetch fetch);
  void change_source(Placeholder& record, PeerId source, Placeholder::Relay relay);
  void follow_relay(const Placeholder& record);
  void recall(Placeholder& record);
  bool has_own_recipe(const Placeholder& record);
  // Returns whether its address now stands for nothing here. See Note [Varying thunks].
  bool unbind_if_varying(const Placeholder& record);
  static void turn_to_holder(Placeholder& record);
  void give_up(Placeholder& record);

  Tables& tables_;
  Reruns& reruns_;
  Waypoints waypoints_{tables_};
  Unpacker& unpacker_;
  Purses purses_{tables_};
  Buyer& buyer_;
  OpenWays open_ways_{tables_.placeholders};
  std::function<void(Value, bool)> want_spilled_;
  std::vector<Id> demanded_;
  std::vector<Id> repairs_;
  std::vector<HeldBack> held_back_;
  bool has_loss_ = false;
};

}  // namespace lazuli::graph
