// Collects the garbage cycles that span nodes. Not thread-safe.
//
// Note [Census]
// Any node begins a census when what it keeps only for others has grown much. A node that joins doubts every
// hold on itself, and claims those of its own that it has a use for (see claims.h). A claim, a fetch, a new
// hold or a mention in a packet confirms a doubted one, which may lead to more claims. The census spreads
// along holds, in both directions, and its starter polls it with waves. Each wave is answered once all that
// it set off have been.
//
//              nothing changed,              nothing changed
//              doubts remain                 in this wave either
//    loose wave ---------------> strict wave -------------------> end: doubted holds are dropped
//      |  ^  '--. something changed   |
//      |  '-----'<--------------------'
//      '-- no doubts, or a peer is lost, or a rival census wins --> end: nothing is dropped
//
// Note [Doomed garbage]
// Addresses are weak. A message that named some garbage would give a use to the holds below it, perhaps after
// this node's last word in the census. So a node with unclaimed holds collects just before it passes on a
// strict wave, and what it did not reach is then *doomed*, until a loose wave or the end. Claims go before
// waves on a link, so none is under way after a wave without change.
//
// Only its holders can find a doomed entry. A packet that names it makes a *twin*, a new copy or placeholder
// under a new address, and a shortcut to it is answered "lost". A region's doomed objects are decoded again,
// and a mention replaces its doomed hold. No finding or memo table leads to it, and a doomed placeholder's
// fetch waits, since the reply might bring another node's doomed garbage. If the wave finds that it was live
// after all, only sharing and a moment are lost.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "graph/codec/regions/regions.h"
#include "graph/collection/claims.h"
#include "graph/hints/copies/copying.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Census final : public Component {
 public:
  Census(Tables& tables, Regions& regions, Copying& copying)
      : tables_(tables), regions_(regions), copying_(copying) {}

  // Does nothing if this node is in a census already.
  void begin();
  // Ends the one that this node is in, if any, on every node. Nothing is dropped.
  void cut_short() {
    if (open_) end(Verdict::CutShort);
  }
  [[nodiscard]] bool is_due() const { return due_at() <= tables_.host.now(); }
  [[nodiscard]] bool is_open() const { return open_.has_value(); }

  // Throws Error on malformed input.
  void on_item(ByteReader& in, PeerId from);
  // An eviction's collection takes what is held for the placeholders that replace it, so it is not exact.
  void on_eviction();
  // May collect. Returns when to call it again.
  Time step(Time now);

  // The steps of a major collection: before the doubted holds are traced, and with what only holds kept.
  void note_unreached(const heap::Collector& collector);
  void note_held(size_t bytes);

  void on_peer_lost(PeerId peer) override;
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  enum class Kind : uint8_t { Claims, Wave, Echo, End };
  enum class Verdict : uint8_t { CutShort, NoGarbage, Garbage };

  struct Name {
    PeerId starter = kNoPeer;
    uint64_t number = 0;

    bool operator==(const Name&) const = default;
  };

  // What a wave has found, as bits.
  static constexpr uint8_t kChange = 1;
  static constexpr uint8_t kDoubt = 2;

  struct Wave {
    uint64_t number = 0;
    bool is_strict = false;
    PeerId parent = kSelf;
    std::optional<size_t> echoes_due;  // Once it has been passed on.
    uint8_t findings = 0;
  };

  struct Open {
    Name name;
    uint64_t collections_before = 0;
    std::set<PeerId> neighbours;  // All are watched.
    uint64_t last_wave = 0;
    std::optional<Wave> wave;  // Until it is answered.
    bool is_strict = false;    // The last wave was.
    bool has_change = false;   // Since a wave was last passed on.
  };

  [[nodiscard]] bool is_eager() const { return tables_.host.now() < eager_until_; }
  [[nodiscard]] Time due_at() const;
  // Returns whether this node is now in that census.
  bool join(Name name);
  bool join_through(PeerId peer, Name name);
  void add_neighbour(PeerId peer);
  void end(Verdict verdict);
  void doom_unreached(const heap::Collector& collector);
  void lift_doom();

  ByteWriter& write(PeerId to, Kind kind, Name name);
  void on_claims(ByteReader& in, PeerId from, Name name);
  void on_wave(ByteReader& in, PeerId from, Name name);
  void on_echo(uint8_t findings);

  void take_wave(Wave wave);
  [[nodiscard]] bool has_change() const { return open_->has_change || tables_.holds.has_confirmed(); }
  void follow_confirmed();
  void send_claims();
  [[nodiscard]] bool must_collect(bool is_strict) const;
  void pass_wave_on();
  void answer_wave();

  Tables& tables_;
  Regions& regions_;
  Copying& copying_;
  Claims claims_{tables_, copying_.thunks};
  std::optional<Open> open_;
  absl::flat_hash_map<PeerId, uint64_t> last_ended_;  // By starter.
  Time rests_until_{};
  Time eager_until_{};
  Time ended_at_ = tables_.host.now();
  Duration last_cost_{};
  size_t held_bytes_ = 0;
  size_t least_held_bytes_ = 0;  // Since the last census.
  size_t live_held_bytes_ = 0;   // A guess.
  bool was_in_vain_ = false;     // The last one that was not cut short.
  bool has_doomed_ = false;
  bool has_dropped_ = false;  // Since the last major collection.
};

}  // namespace lazuli::graph
