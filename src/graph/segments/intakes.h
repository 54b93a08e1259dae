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
// since the segment probably brings them. Those that it does not are fetched afterwards.
#pragma once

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
  Intakes(Tables& tables, Segments& segments, Outlets& outlets)
      : tables_(tables), segments_(segments), outlets_(outlets) {}

  void add_frontier(Frontier frontier);
  // Something waits for an idle placeholder. Returns true if its fetch should wait for take_awaited().
  bool defers(const Placeholder& record, bool is_new);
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
  // Finishes the segments that have been unpacked, and asks for more.
  void step();
  // Gives up every request, so that no unfinished object is left.
  void shed();

 private:
  struct Request {
    uint64_t lineage = 0;
    std::vector<Id> awaited;
    size_t intakes = 0;  // That are open.
    bool has_gained = false;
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

  bool ask(Accounts::Key key, Request& request);
  Intake& open(uint64_t id, Accounts::Key key, PeerId sender);
  void begin(Intake& intake, Address name);
  void join(uint64_t id, Accounts::Key key, PeerId sender, Address segment);
  Intake* find(uint64_t id, PeerId sender);
  void finish(Intake& intake);
  void refuse(Intake& intake, const Error& error);
  void send_done(PeerId to, uint64_t id, Address received);
  void close(Intake& intake, bool has_segment);
  void end_requests();

  Tables& tables_;
  Segments& segments_;
  Outlets& outlets_;
  Accounts accounts_{tables_};
  std::map<Accounts::Key, Request> requests_;
  std::map<uint64_t, Intake> intakes_;
  std::vector<Id> awaited_;
  std::string buffer_;
  uint64_t last_id_ = 0;
  uint64_t lineages_ = 0;
};

}  // namespace lazuli::graph
