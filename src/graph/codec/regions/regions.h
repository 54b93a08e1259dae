// The regions that one node knows, and how long each lives. See Note [Regions].
//
// Note [Keeping regions]
// A region lives with its card. References and the cards of later regions point to that, and so does the
// directory while another node holds its address. At a reader the card points to a placeholder, which has the
// hold and nothing else to do. So holds, the census and losses treat a region like any other value.
//
// A card is also kept while the object of its root lives: at a reader, so that the copy can be dropped again
// and the next version can mention it, and at its home for as long as it has cost nothing.
//
// A region keeps its exits, so at its home it keeps all of a stream that has grown from one since. Only the
// reader's major collection lets go of it. So a reader collects once it has read as many bytes of regions
// with exits as its own live heap has, however little time that took.
//
// Note [Outboxes]
// A spark's result that is a large directory is likely to be an outbox, each of whose columns is read once,
// somewhere else. As objects it takes several times the room, and every major collection traces it. So it is
// sealed before anybody asks, and references then take the place of an array's elements. When a column is
// first read, its directory gets a new reference to it, so only a second reading makes its objects stay.
//
// A very large result is sealed unasked too, or a reader of several would wait for each seal in turn. So is
// a smaller one, by an idle evaluator. All that stops once those of a family have mostly died unasked.
//
// Thread safety: the first group of calls is for any evaluator under heap access, and the rest are the
// loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "graph/codec/regions/origins.h"
#include "graph/codec/regions/reference.h"
#include "graph/codec/regions/region.h"
#include "graph/names/code_table.h"
#include "graph/names/component.h"
#include "graph/names/directory.h"
#include "machine/opener.h"
#include "machine/stored_data.h"

namespace lazuli::graph {

class Decoder;
struct Tables;

class Regions final : public Component, public machine::Opener {
 public:
  // They are tiny where a test has fixed the size of packets.
  struct Sizes {
    size_t piece_bytes = 0;
    size_t message_bytes = 0;
    size_t slice_steps = 0;  // Of a seal, between two safe points.
  };

  struct SecondHold {
    Address address;
    PeerId holder = kNoPeer;
  };

  explicit Regions(Tables& tables);
  ~Regions() override;

  // Decodes a reference's piece, if that is here.
  bool open(Value remote) override;
  // Gives a region's name to an evaluated object that can have an origin. Gives nothing if memory is short,
  // or if the last seals of its family were declined.
  Origin declare(Value object, uint32_t family, uint64_t estimate_bytes, uint32_t column = kNoColumn,
                 bool may_have_columns = false);
  // Whether another node can be told of it.
  static bool can_mention(const Reference& reference) { return !reference.region().is_cut_off; }
  // What a reference that cannot be mentioned stands for, if its piece is here. Otherwise the value itself. A
  // reader would need a round trip for each such piece.
  Value see_through(Value value) {
    return Reference::is(value) && !can_mention(Reference::of(value)) ? follow(value_of(value)) : value;
  }
  // For more sealed bytes, which stay until nobody holds them.
  [[nodiscard]] size_t room_bytes() const;
  void note_sealed(const Region& region, uint64_t bytes);
  // After a seal as a graph. The family's next seals begin as graphs if it `shared_much`.
  void note_graph(uint32_t family, bool shared_much);
  bool has_graphs(uint32_t family);
  // Whether a piece takes so long to decode that it should not be done in a pause, or twice at once.
  [[nodiscard]] bool is_long(const char8_t* piece) const;
  void note_leads(std::span<const Lead> leads);
  // Null if it is unknown, or cut off.
  Region* find(Address address);
  [[nodiscard]] size_t bytes() const { return bytes_ + origins_.bytes(); }
  [[nodiscard]] const Sizes& sizes() const { return sizes_; }
  Origins& origins() { return origins_; }
  heap::Heap& heap();
  CodeTable& code();
  machine::StoredData& stored_data();

  // For one that has just been declared of a spark's result. See Note [Outboxes].
  void note_result(const Region& region);
  [[nodiscard]] bool has_foreseen() const { return !foreseen_.empty(); }
  // Those that should be sealed now.
  std::vector<Region*> take_foreseen();
  // An evaluator has nothing to do, so a smaller result is foreseen too.
  [[nodiscard]] bool has_likely() const { return !likely_.empty(); }
  void foresee_more();
  void note_opened(Region& region);
  // Puts references in place of the elements of the arrays that have been sealed so. It needs a pause.
  void empty_outboxes();
  // Finds another node's region, or makes a record of it, with no keeper yet.
  Region& hear_of(const Region::Label& label);
  // It rises with each of those, and with new leads.
  [[nodiscard]] uint64_t heard() const { return heard_; }
  // Since the last call.
  std::vector<Lead> take_leads();
  // How many of its own there have been. It needs a pause.
  [[nodiscard]] uint64_t declared() const { return declared_; }
  // Whether a hold of this node keeps it at its home.
  bool is_held(const Region& region) { return holder_of(region) != nullptr; }
  // The region that has that hold: itself, or one that is built on it.
  const Region* holder_of(const Region& region);
  // See mention.h.
  std::vector<SecondHold>& second_holds() { return second_holds_; }
  // The one that other nodes hold.
  Entry entry_of(const Region& region);
  static Address address_of_exit(const Region& region, uint32_t piece);
  // If the address is one of those, and its region is this node's.
  std::optional<Value> exit_at(Address address);
  Value route_of(const Reference& reference);
  // What takes the place of a reference whose piece cannot come: a placeholder, or the value that one for the
  // same piece has brought.
  Value repair(const Reference& reference);
  void cut_off(Region& region);
  template <typename Visit>
  void for_each(const Visit& visit) {
    for (const std::unique_ptr<Region>& region : all_) visit(*region);
  }

  // What turns the roots that have been decoded back into references.
  std::vector<heap::Heap::Substitution> evictions(const absl::flat_hash_set<uint64_t>& spared);
  // Whether they have grown so much, here or at their homes, that a major collection should look for dead
  // ones.
  [[nodiscard]] bool is_bloated() const;

  // The steps of a collection. The first repeats until it returns false, and the second comes before recipes
  // are traced.
  bool trace_rooted(heap::Collector& collector);
  void cut_off_unreached(const heap::Collector& collector);
  void sweep(const heap::Collector& collector);

  // It sheds the bytes that can be fetched again. Buyer cuts off the regions of a lost peer.
  void on_peer_lost(PeerId /*peer*/) override {}
  void shed() override;
  void save(Exports& exports) override;

 private:
  // Since a seal last succeeded.
  struct Declines {
    uint32_t seals = 0;
    uint32_t refusals = 0;  // To declare another, since the last of those.
  };

  Region& add(const Region::Label& label);
  // Gives the reference itself unless its piece is here.
  Value value_of(Value remote);
  // Takes what the calling evaluator's decoder has just made. Returns the object that the piece then has.
  Value keep(Origin origin, Value value);
  std::optional<Value> decode(Value remote, const Reference& reference);

  Tables& tables_;
  const Sizes sizes_;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<size_t> sealed_bytes_ = 0;
  size_t swept_bytes_ = 0;              // After the last major collection.
  std::atomic<size_t> open_bytes_ = 0;  // Read since then, of other nodes' regions that have exits.
  Origins origins_;
  std::vector<std::unique_ptr<Decoder>> decoders_;  // By evaluator.
  absl::node_hash_map<uint32_t, Family> families_;
  std::atomic<uint64_t> heard_ = 0;
  absl::flat_hash_map<std::pair<Address, uint32_t>, Value> repairs_;  // By region and piece. Weak.
  std::vector<Address> foreseen_;                                     // To be sealed unasked.
  std::deque<Address> likely_;                                        // Likewise, if there is time.
  std::vector<Address> full_outboxes_;                                // Their seals have begun.
  // By family: how many that were sealed unasked have been opened since, less those that have died first.
  absl::flat_hash_map<uint32_t, int64_t> foresight_;
  std::vector<SecondHold> second_holds_;
  std::optional<std::vector<Region*>> unreached_;  // During a major collection.

  std::mutex mutex_;  // For the rest, outside a pause.
  std::vector<std::unique_ptr<Region>> all_;
  absl::flat_hash_map<Address, Region*> by_address_;
  uint64_t declared_ = 0;
  std::vector<Lead> leads_;
  absl::flat_hash_map<uint32_t, Declines> declines_;  // By family.
  absl::flat_hash_set<uint32_t> graph_families_;
};

}  // namespace lazuli::graph
