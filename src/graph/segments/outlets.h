// The sending side of Note [Segments]: answers requests, seals segments and sends their chunks. Not
// thread-safe.
//
// One segment is sealed at a time, so a second reader of the same data finds its roots in the first one's
// segment, and takes that. Readers form a tree in the order in which they ask. A segment that may have more
// of them is kept for a while after the last.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "graph/segments/segment.h"
#include "graph/segments/segment_writer.h"

namespace lazuli::graph {

class Outlets {
 public:
  // See Intakes::order_for.
  using Supplier = std::function<bool(PeerId asker, std::span<const Address> tops)>;

  Outlets(Tables& tables, Segments& segments, Supplier supplier)
      : tables_(tables), segments_(segments), supplier_(std::move(supplier)) {}

  // Each throws Error on malformed input.
  void on_ask(ByteReader& in, PeerId from);
  void on_join(ByteReader& in, PeerId from);
  void on_done(ByteReader& in, PeerId from);
  void on_forget(ByteReader& in, PeerId from);
  void on_peer_lost(PeerId peer);

  // Sends what its subscribers lack of a segment.
  void send(Segment& segment);
  [[nodiscard]] bool can_write() const { return writer_ && !writer_->must_evaluate(); }
  // Whether so many nodes wait for the whole that is being sealed that this one's own work hardly counts.
  [[nodiscard]] bool has_crowd() const {
    constexpr size_t kCrowd = 4;
    return can_write() && !written_->tops.empty() && written_->takers.size() >= kCrowd;
  }
  // It needs only Access. Returns whether step() has something new to do.
  bool write_chunk();
  // Begins segments, and evaluates ahead of them. Returns when to call it again.
  Time step(Time now);
  // Breaks off the segment that is being sealed, and drops all that nobody is reading.
  void shed();

 private:
  struct Request {
    PeerId peer = kNoPeer;
    uint64_t id = 0;
    size_t allowance_bytes = 0;
    bool is_common = false;
    Want want = Want::Part;
    std::vector<Address> roots;
    size_t offers = 0;
    Time deadline{};                // While it is forwarded, since two nodes could wait for each other.
    std::vector<Address> declined;  // Segments that hold too little of what it wants.
  };

  Ranges::Found sealed_at(Address address, PeerId peer);
  void keep_shared_roots(Request& request) const;
  // Returns whether it is still to wait for the segment that this node has ordered.
  bool forwards(Request& request, Time now);
  void offer_wholes(Request& request);
  void make_offers(Request& request);
  [[nodiscard]] PeerId sender_for(const Segment& segment, PeerId reader) const;
  void offer(Request& request, Segment& segment);
  bool is_settled(const Request& request);
  void subscribe(Segment& segment, PeerId peer, uint64_t request);
  void send_end(PeerId to, uint64_t request, size_t chunks, size_t evaluation_cost = 0);
  void begin(Request request);
  void add_chunk(std::string_view chunk);
  void end(Segment::State state);
  void drop_ranges(bool drops_all);

  Tables& tables_;
  Segments& segments_;
  Supplier supplier_;
  std::vector<Request> forwarded_;  // They wait for a segment from another node.
  std::deque<Request> requests_;    // They wait for the writer.
  std::optional<SegmentWriter> writer_;
  Segment* written_ = nullptr;
  size_t written_allowance_bytes_ = 0;
  Time paid_until_ = tables_.host.now();  // See Note [Whole structures].
  Time popular_at_{};                     // When a popular segment was last offered.
  bool is_link_slow_ = false;
  Time link_busy_until_{};  // With the chunks so far, at a guess.
  size_t next_look_chunks_ = 0;
  uint64_t collections_ = 0;
};

}  // namespace lazuli::graph
