// Makes packets. Not thread-safe.
//
// Evaluated objects are copied until the budget is spent, unless the reader has been sent them before. An
// object is private if nothing on the way to it has been in another packet, so it is probably this reader's
// alone. A private thunk in a spark's input is lent. Everything else becomes a reference, which the reader
// holds.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "graph/codec/packet.h"
#include "graph/codec/packets/copier.h"
#include "graph/codec/packets/listing.h"
#include "graph/codec/packets/measure.h"
#include "graph/codec/packets/packet_writer.h"
#include "graph/codec/regions/heads.h"
#include "graph/codec/regions/regions.h"
#include "graph/codec/size_estimate.h"
#include "graph/codec/walk.h"
#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

struct Plan {
  enum class Roots : uint8_t {
    Values,  // Evaluated ones are copied, whatever the budget.
    Loans,   // Thunks too.
    Sparks,  // Likewise, and the borrower writes them back.
  };

  PeerId reader = kNoPeer;
  size_t budget_bytes = 0;  // For the roots.
  size_t total_bytes = 0;   // With the extras.
  size_t sure_extras = 0;
  size_t read_bytes = 0;   // As in Fetch.
  size_t spare_bytes = 0;  // The other extras must fit in this.
  // If not 0: all that the roots reach goes if it fits in this, or else their private objects if those do, or
  // else little.
  size_t whole_bytes = 0;
  Order order = Order::BreadthFirst;
  Roots roots = Roots::Values;
  uint32_t code = 0;  // Of the spark, for a result.
  bool lends = false;
  bool is_sown = false;       // The sparks' own thunks grow a tree that is kept, so none is copied.
  bool copies_root = false;   // If it is a cheap thunk.
  bool takes_recipe = false;  // Of the root, if it is a tree.
  bool is_result = false;     // Of a spark, which nobody has asked to see more of.
  bool is_deposit = false;    // Its bytes go as they are, and not as a region.
  bool is_repair = false;     // The root is copied, even if it is in a region.
  bool goes_on = false;       // The extras continue a scan, and each may take all the room.
  bool resends = false;       // The reader has dropped what it was sent.
  // Nothing is on its way to the reader, so it has dropped any extra that it was sent.
  bool is_in_step = false;
  bool is_relay = false;  // The reader is to get the rest from this node too.

  // An extra is probably like the root. If it is much larger, it is probably not wanted.
  [[nodiscard]] size_t extra_bytes(size_t root_bytes) const {
    return std::max(2 * root_bytes, sure_extras >= kEagerExtras ? kFirstPacketBytes : kFirstPacketBytes / 8);
  }
  // The bytes of the packet at which the extra of this number must end.
  [[nodiscard]] size_t end_of_extra(size_t number) const {
    return number < sure_extras ? total_bytes : spare_bytes;
  }
  [[nodiscard]] bool skips(const Directory& directory, Entry extra) const {
    return extra == kNoEntry || directory.is_doomed(extra) || table::is_far(directory.value(extra)) ||
           (!resends && !is_in_step && directory.is_reader(extra, reader));
  }
};

class Packer {
 public:
  struct Result {
    uint64_t number = 0;     // A varint of this comes first. 0 if it needs no acknowledgement.
    std::string_view bytes;  // Until the next packet is made.
    std::vector<Id> sparks;  // For each root of Roots::Sparks, its request, or 0 if it was not a thunk.
    size_t references = 0;
    bool has_thunks = false;  // Among the references, and not sparks.

    bool is_bulk = false;  // Urgent messages may overtake it.
    bool has_loans = false;
    bool has_feeds = false;  // Sparks that went along with their consumers.
  };

  Packer(Tables& tables, Regions& regions, Copying& copying)
      : tables_(tables), regions_(regions), copying_(copying), writer_(tables.links, tables.code) {}

  // Those of `extras` that are evaluated are added while the budget lasts.
  Result pack(const Plan& plan, std::span<const Value> roots, std::span<const Address> extras = {});

 private:
  struct Place {
    bool is_root = false;
    bool is_private = false;
    bool is_variable = false;  // Of a thunk.
    bool is_element = false;   // Of a large array, any thunk of which may be what another reader wants.
    bool is_feed = false;      // The one spark that another kind of spark reads. It goes along.
    bool is_aside = false;     // Off the spine.
    Value parent;              // Unless it is a root.
  };

  bool cut_heads(std::span<const Value> roots);
  void set_limits(std::span<const Value> roots);
  bool put_names();
  void finish(size_t sparks);
  void bring(Entry entry);
  void number_packet(bool has_addresses);

  bool is_feed(const Walk::Frame& frame);
  bool try_to_spare_cuts();
  void walk();
  void put_extras(std::span<const Address> extras);
  void put(Value value, Place place);
  bool is_headless(Value value);
  bool try_stored(Value value, Place place);
  bool try_region(Value value, Place place);
  void put_evaluated(Value value, Place place);
  void put_digits(Value digits);
  void put_copy(Value value, Entry entry, uint64_t note);
  void put_unevaluated(Value value, Place place);
  bool try_copy(Value thunk, Header header, Entry entry, Place place);
  bool try_recipe(Value tree, Entry entry, Place place);
  bool try_branch(Value variable, Value thunk);
  bool try_lazy_array(Value array, Entry entry);
  void put_size(Value value);
  void put_known(Value value, Entry entry);
  void put_reference(Entry entry, bool is_lazy = false, PeerId source = kSelf);
  bool try_lend(Value thunk, Entry entry, bool is_spark);
  uint64_t private_variables(Value spark);
  [[nodiscard]] bool has_room(size_t bytes, bool is_private) const {
    return writer_.size() + bytes < (is_private ? private_limit_ : limit_);
  }

  Tables& tables_;
  Regions& regions_;
  Copying& copying_;
  PacketWriter writer_;
  Measure measure_{tables_, regions_.origins()};
  Heads heads_{tables_, regions_, copying_.trees};
  SizeEstimate estimate_;
  size_t estimate_steps_ = 0;
  Plan plan_;
  Result result_;
  size_t limit_ = 0;
  size_t private_limit_ = 0;
  bool may_grow_ = false;  // Those two.

  Walk walk_;  // The note of a thunk's frame has a bit for each private pointer. For others, see Copier.
  Listing listing_;
  Copier copier_{writer_, walk_, listing_};
  std::vector<Id> loans_;
  absl::flat_hash_set<uint64_t> lent_;   // The recipes whose variables may be branches.
  absl::flat_hash_set<uint64_t> along_;  // What the root's copies of thunks reach. No cut may leave it out.
  std::vector<Value> known_;
  std::vector<Address> known_thunks_;
  size_t cuts_ = 0;  // Evaluated objects that found no room, outside large arrays.
  size_t region_mentions_ = 0;
  std::array<Value, 16> last_variables_;
  std::vector<Entry> brought_;
  bool names_bulk_ = false;  // It calls something known that is still on its way.
};

}  // namespace lazuli::graph
