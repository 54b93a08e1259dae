// The references that cross between the parts of a snapshot: writing them down, and joining them up again on
// whichever nodes the parts have gone to. Not thread-safe.
//
// A part *exports* all that other nodes held there or had lent to it, and *imports* what its placeholders
// stood for. An import is restored as a stand-in, which blocks whoever enters it:
//
//                .-- the export is on this node -----------------------------> a link to it
//     stand-in --+-- its host answers with an address, and holds that -------> a placeholder
//                '-- its message was in flight, or its node had no part -----> its recipe, or else its route
//
// Each import keeps the ways of its route that start from this node. No address outlives a run, but that of a
// tree (see Note [Tree recipes]) or a long array of the root's, which must be one on all nodes before any is
// asked for. It keeps its slot, at the new root, which gives out none that an earlier root has.
//
// Note [Loans that were lent on]
// A lender's import may lead to its borrower's own import of the same thunk. If that was on its way back at
// the cut, they form a cycle. So one loan leads to another only in one order of the nodes, which begins with
// the thunk's origin. Any other lender takes its recipe.
//
// Note [Lean parts]
// A sound snapshot has every value that it names, so only a later death needs the recipe of such a value. But
// recipes can keep as much again as the tasks do: all of a table's earlier rounds, at its maker. If they keep
// much, a part leaves those out. A run from it then goes back again where it might have repaired. A node
// that knows of a loss keeps them all, since a run from a doubtful snapshot needs them.
//
// Note [Guards]
// Any part but the root's may lack a value, since its lender runs a loan again if that fails. A plain link
// from the root's part would pass the failure on to `main` instead. So the root fetches the unfinished work
// of a part on its own node through a *guard*: a placeholder that has the route, and whose source is this
// node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>

#include "base/bytes.h"
#include "base/switch.h"
#include "graph/names/address.h"
#include "graph/snapshots/crossings_format.h"
#include "graph/snapshots/innards.h"
#include "heap/heap.h"
#include "net/peer.h"

namespace lazuli::graph {

// See Note [Lean parts]. Forced on, every part is lean.
inline Switch kLeanParts{"lean_parts", true};

// See Note [Shared arrays].
enum class ArrayRole : uint8_t { kOriginal, kCopy, kLazyCopy };
bool is_long_array(Value value);

// It changes nothing.
class CrossingsWriter final : private Exports {
 public:
  // Makes a value a root of the part, and numbers it.
  using Keep = std::function<uint64_t(Value)>;

  // Keeps the exports.
  CrossingsWriter(Innards heap, Keep keep);

  // A value that means the same as a Remote, or else that Remote.
  [[nodiscard]] Value replace(Value remote) const;
  // For a snapshot that may be doubtful, before the next call. See Note [Lean parts].
  void keep_all_routes() { is_lean_ = false; }
  // For each Remote that remains, in the order of their stand-ins. Throws Error if it is no placeholder.
  void add_import(Value remote);

  std::string finish();

 private:
  void add_trees();
  void add_export(ExportName name, Value value) override;
  void add_reader(PeerId reader) override { readers_.insert(reader); }
  void add_import(ImportRole role, Value route, PeerId exporter, ExportName name);
  void write_name(ByteWriter& out, ExportName name);
  void write_peer(ByteWriter& out, PeerId peer);
  // Gives its number, which is 0 if it is empty.
  uint64_t add_route(Value route);
  uint64_t add_link(Value link);

  Innards heap_;
  Keep keep_;
  bool is_lean_;
  ByteWriter constants_;
  ByteWriter trees_;
  ByteWriter exports_;
  ByteWriter links_;
  ByteWriter imports_;
  absl::flat_hash_map<uint64_t, uint64_t> link_numbers_;
  uint64_t link_count_ = 0;
  std::vector<PeerId> peers_{kSelf};
  absl::flat_hash_map<PeerId, uint64_t> peer_numbers_{{kSelf, 0}};
  std::set<PeerId> readers_;
};

class CrossingsJoiner {
 public:
  using Send = std::function<void(const net::Peer& to, std::string bytes)>;

  // `hosts` gives the node that restores each writer's part.
  CrossingsJoiner(Innards heap, std::map<net::Peer, net::Peer> hosts, Send send);
  CrossingsJoiner(const CrossingsJoiner&) = delete;
  CrossingsJoiner& operator=(const CrossingsJoiner&) = delete;
  ~CrossingsJoiner();

  // For each part, the root's first, with no collection until after join_here(). Throws Error on malformed
  // bytes.
  void add_part(std::string_view bytes, std::span<const Value> values, std::span<const Value> stand_ins);
  // For a lot that an annex keeps, by its name in that writer's part: see Note [Annexes]. Each is given the
  // other one's node. The first may be followed by a collection, before any part is added.
  void export_lot(const net::Peer& writer, uint64_t lot, Value receipt, const net::Peer& host);
  void import_lot(const net::Peer& writer, uint64_t lot, Value stand_in, const net::Peer& annex);
  // After add_part(), for one that had that address.
  void add_array(Value array, const net::Peer& origin, uint64_t slot, ArrayRole role, bool is_roots);
  void join_here();
  // Once every host has done so.
  void join_others();

  // Throws Error on malformed bytes.
  void on_message(const net::Peer& from, std::string_view bytes);
  void on_peer_lost(const net::Peer& peer);
  // No stand-in is left, and no node will ask for an export.
  [[nodiscard]] bool is_done() const { return has_asked_ && neighbours_.empty(); }
  // Some time after that, since a node may name an export of one that it has never heard from.
  void drop_exports() {
    exports_ = {};
    trees_.clear();
  }

 private:
  // The exporter, and then an ExportName.
  using Name = std::tuple<net::Peer, net::Peer, uint64_t, uint64_t>;

  // What an export is. An import takes those up to some sort.
  enum class Sort : uint8_t { kOwn, kLentOn, kImport };

  struct Export {
    heap::Handle value;
    Sort sort = Sort::kOwn;
  };

  struct Import {
    heap::Handle stand_in;  // Empty once it has been joined.
    heap::Handle route;
    uint8_t role = 0;
    Name name;
    Sort takes = Sort::kImport;
    std::optional<net::Peer> annex;  // It has the export, in place of the exporter's host.
    std::optional<ArrayRole> array;  // `stand_in` is then that array, and needs only an address.
  };

  struct Tree {
    heap::Handle value;
    heap::Handle recipe;
    Address address;
    std::set<net::Peer> readers;
  };

  // A host that this one imports from or exports to. It is watched until both have had their answers.
  struct Neighbour {
    std::vector<size_t> imports;
    size_t unanswered = 0;
    bool has_asked = false;
  };

  void read_trees(ByteReader in, std::span<const net::Peer> peers, std::span<const Value> values);
  void join_trees();
  // Returns whether the array has that address now.
  bool bind_array(Value array, Address address);
  std::vector<Value> read_links(ByteReader in, std::span<const Value> values);
  void note_loan(Import& import, const net::Peer& lender);
  Neighbour& meet(const net::Peer& host);
  void part_from(const net::Peer& host, bool is_lost);
  [[nodiscard]] std::optional<Value> find_export(const Name& name, Sort takes) const;
  [[nodiscard]] std::optional<Value> lent_thunk(const Import& import) const;
  [[nodiscard]] bool is_lent_selector(const Import& import) const;
  Value guard(Value value, Value route);
  // The reader holds it.
  Address offer(Value value, PeerId reader);
  void answer(const net::Peer& asker, ByteReader& in);
  void on_answer(const net::Peer& host, ByteReader& in);
  // The source holds that address for this node.
  void name_copy(const Import& import, Address address, PeerId source);
  // Without a value, it falls back on its route.
  void settle(Import& import, std::optional<Value> value);

  Innards heap_;
  std::map<net::Peer, net::Peer> hosts_;
  Send send_;
  absl::flat_hash_map<Name, Export> exports_;
  std::vector<Import> imports_;
  std::vector<Tree> trees_;  // They are kept until the root has said whether it needs them.
  std::vector<std::pair<heap::Handle, uint64_t>> root_arrays_;  // With their slots, until join_here().
  size_t parts_ = 0;
  size_t root_imports_ = 0;  // The first so many are of the root's part.
  std::map<net::Peer, Neighbour> neighbours_;
  bool has_asked_ = false;
};

}  // namespace lazuli::graph
