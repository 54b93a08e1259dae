// The receiving side of Note [Segments]: asks for segments, and unpacks them. Not thread-safe.
//
// A request has an intake for its new segment, and one for each that the source offers:
//
//     ask or offer            chunk              end, and all is unpacked
//     ------------> waiting --------> arriving --------------------------> finished
//                     ^   '---------------'-- it breaks off, or the sender is lost
//                     |                       |
//                     '-- it was a relay: ----'-- otherwise: dropped
//                         join at the source
//
// There is one request at a time for each account. Meanwhile the account's placeholders are not fetched,
// since the segment probably brings them. Those that one ask for them does not bring are fetched afterwards.
// A segment is bounded in bytes, but not in time: it may queue behind others, or come from a starved node. So
// once an ask is overdue, it goes on, but nothing waits for it. A long array gives it longer, in proportion
// to its size, since a fetch of it is as large as the segment.
//
// Note [Whole structures]
// Sparks that keep missing in an input that they share will read most of it, on every node. Pieces would cost
// round trips, and differ from reader to reader. So after more waits than a look-up takes, below the
// variables of a loan, or below one fetched value, a reader asks for all that those tops reach. Every reader
// names the same tops, so one segment serves them all. A wrong guess costs little: sealing an object costs
// about what the collector has already spent on it, and the source spends no longer on whole structures than
// the job has run.
//
// A whole with few exits, such as the part of a stream that has been evaluated, leaves the same ones to every
// reader. They are the tops of the next, which is ordered at the first wait for one of them.
//
// In a large job a reader asks its lender, who may have only the top. That node orders the structure in its
// turn, from whoever first told it of the tops, and passes the segment on as it arrives.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "graph/segments/accounts.h"
#include "graph/segments/outlets.h"
#include "graph/segments/segment.h"
#include "graph/segments/segment_reader.h"

namespace lazuli::graph {

class Intakes {
 public:
  static constexpr Duration kPatience = 2s;
  static constexpr Duration kPatiencePerWord = 2us;  // A link of 4 MB/s.

  enum class Wait : uint8_t {
    Old,    // Something waited for the placeholder already.
    Early,  // For an input, and one look-up may be all that its task needs.
    Other,
  };

  Intakes(Tables& tables, Segments& segments, Outlets& outlets)
      : tables_(tables), segments_(segments), outlets_(outlets) {}

  void add_frontier(Frontier frontier);
  // Something waits for an idle placeholder. Returns true if its fetch should wait for take_awaited().
  bool defers(const Placeholder& record, Wait wait, bool is_scan);
  // Before that, for each new wait. `task` is 0 if it is not known. See Note [Whole structures].
  Wait count_wait(const Placeholder& record, uint64_t task);
  [[nodiscard]] bool awaits_whole(const Placeholder& record) const;
  // Another node wants the whole of these. Orders what this one lacks of them, and returns whether an answer
  // is still to come.
  bool order_for(PeerId asker, std::span<const Address> tops);
  // A fetch has brought so many bytes of evaluated data.
  void on_fetched(const Placeholder& asked, size_t bytes);
  void on_use(const Tripwire::Sample& sample);
  // The placeholders that were deferred, some of which have ended.
  std::vector<Id> take_awaited() { return std::exchange(awaited_, {}); }

  // Each throws Error on malformed input.
  void on_offer(ByteReader& in, PeerId from);
  void on_chunk(ByteReader& in, PeerId from);
  void on_end(ByteReader& in, PeerId from);
  void on_peer_lost(PeerId peer);

  [[nodiscard]] bool has_chunks() const;
  // It needs only Access. Returns whether step() has something new to do.
  bool unpack_chunk();
  // Finishes the segments that have been unpacked, and asks for more. Returns when to call it again.
  Time step();
  // Gives up every request, so that no unfinished object is left.
  void shed();

 private:
  struct Request {
    uint64_t lineage = 0;
    std::vector<Id> awaited;
    size_t served = 0;         // So many of the first of those were there at the last ask.
    size_t intakes = 0;        // That are open.
    Time overdue_at = kNever;  // Of the last ask.
    bool has_gained = false;
    std::shared_ptr<Structure> whole;  // What the open ask is for.
    std::vector<std::shared_ptr<Structure>> next_wholes;

    [[nodiscard]] bool has(const std::shared_ptr<Structure>& structure) const {
      return whole == structure || std::ranges::count(next_wholes, structure) > 0;
    }
    // When a placeholder stops waiting for the last ask.
    [[nodiscard]] Time deadline(const Placeholder& record) const {
      return overdue_at == kNever ? kNever : overdue_at + record.length * kPatiencePerWord;
    }
  };
  // Of one segment.
  struct Intake {
    uint64_t id = 0;
    Accounts::Key key;
    PeerId sender = kNoPeer;  // It is watched.
    bool is_relayed = false;  // The source will send it if the sender does not.
    Segment* segment = nullptr;
    std::unique_ptr<SegmentReader> reader;
    size_t unpacked = 0;  // Chunks.
    bool has_end = false;

    [[nodiscard]] bool has_chunks() const { return segment != nullptr && unpacked < segment->chunks.size(); }
  };

  std::shared_ptr<Structure> rest_of(const Intake& intake, std::span<const Id> exits);
  void order(const std::shared_ptr<Structure>& structure, PeerId seller, uint64_t lineage);
  bool ask(Accounts::Key key, Request& request);
  void send_ask(Accounts::Key key, Request& request, std::span<const Address> roots, size_t allowance_bytes,
                Want want);
  Intake& open(uint64_t id, Accounts::Key key, PeerId sender);
  void begin(Intake& intake, Address name);
  void join(uint64_t id, Accounts::Key key, PeerId sender, Address segment);
  Intake* find(uint64_t id, PeerId sender);
  void finish(Intake& intake);
  void refuse(Intake& intake, const Error& error);
  void send_done(PeerId to, uint64_t id, Address received);
  void close(Intake& intake, bool has_segment);
  void release_served(Request& request);
  void end_requests();
  Time release_overdue();

  Tables& tables_;
  Segments& segments_;
  Outlets& outlets_;
  Accounts accounts_{tables_};
  std::map<Accounts::Key, Request> requests_;
  std::map<uint64_t, Intake> intakes_;
  std::vector<std::weak_ptr<Structure>> structures_;  // The oldest first.
  size_t prune_at_ = 0;
  absl::flat_hash_map<uint64_t, size_t> waits_by_task_;  // For inputs, lately.
  size_t early_waits_ = 0;
  // For each node that has been asked for a whole input: the large values that thunks there have brought
  // lately.
  std::map<PeerId, size_t> sellers_;
  std::vector<Id> awaited_;
  std::string buffer_;
  uint64_t last_id_ = 0;
  uint64_t lineages_ = 0;
};

}  // namespace lazuli::graph
