// The files of stored data that a node holds in memory, or is fetching. It also answers other nodes' fetches,
// from those and from its disk. Protocol logic, on one thread.
//
// Note [Copies of stored data]
// A job that reads a whole file maps the node's copy, which has been checked and sealed. The cache's own
// files would not do: the system may read a page again from a disk that has since been damaged, and a file
// that is cut short raises SIGBUS.
//
// A mapping keeps the copy alive, and counts in its job's heap as any string does. So the shelf is only a
// cache, and may let go of a copy at any time. It keeps one while that fits beside all that the jobs use, and
// for kIdleTime after its last job. A worker that is refused a copy reads the file in pieces.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "node/data_fetch.h"
#include "sched/members/members.h"

namespace lazuli::node {

class DataShelf {
 public:
  static constexpr Duration kIdleTime = 60s;

  // It lasts for as long as its maker keeps it.
  struct Wish {
    enum class Need : uint8_t {
      kLikely,   // The job's root has read the file.
      kAwaited,  // A worker waits for it.
      kVital,    // That worker cannot read it in pieces, so it is fetched whatever the room.
    };

    Hash job;
    Need need{};
    bool is_seed = false;  // See Note [Spreading stored data].

    bool is_settled = false;
    std::shared_ptr<const DataCopy> copy;  // Then, unless it is refused or only likely.
    std::shared_ptr<void> wait_for_store;
    // These two are for the job's counters.
    uint64_t bytes_sent = 0;
    uint64_t bytes_from_store = 0;
  };

  // Whether copies of that size fit in memory, when so much of them is yet to be filled.
  using Fits = std::function<bool(uint64_t bytes, uint64_t lacking_bytes)>;

  DataShelf(net::Transport& transport, store::NodeLink& store, DataCache& cache,
            const sched::Members& members, Fits fits)
      : transport_(transport), store_(store), cache_(cache), members_(members), fits_(std::move(fits)) {}

  // It may settle the wish at once.
  void add(const store::DataVersion& data, const std::shared_ptr<Wish>& wish, Time now);
  [[nodiscard]] bool has(const store::DataVersion& data) const;

  // Throws Error on a malformed one.
  void on_message(const net::Peer& from, const wire::DataMessage& message, Time now);
  void on_peer_lost(const net::Peer& peer);
  // Returns when to call it again.
  Time step(Time now);
  [[nodiscard]] bool is_due() const;

 private:
  using Name = std::pair<std::string, std::string>;  // The data's folder, and its manifest's hash.

  struct Item {
    [[nodiscard]] std::vector<std::shared_ptr<Wish>> live_wishes();
    // Whether a worker waits for it.
    [[nodiscard]] bool is_awaited();

    uint64_t size_bytes = 0;
    std::unique_ptr<DataFetch> fetch;
    std::vector<std::weak_ptr<Wish>> wishes;
    Time used_at;
    uint64_t counted_store_bytes = 0;
  };
  using Items = std::map<Name, Item>;

  // Drops what nobody waits for, until the rest fits with so much more. Returns whether it does.
  bool make_room(uint64_t more_bytes, bool stops_fetches);
  // Returns when to call it again. Throws Error if the copy cannot be completed.
  Time advance(Item& item, Time now);
  // Its wishes are refused.
  Items::iterator drop(Items::iterator item);
  Items::iterator give_up(Items::iterator item, const Error& error);
  void offer_from_disk(const net::Peer& to, const store::DataVersion& data);
  void answer(const net::Peer& to, const store::DataVersion& data, const wire::DataMessage::Want& want,
              Item* item);

  net::Transport& transport_;
  store::NodeLink& store_;
  DataCache& cache_;
  const sched::Members& members_;
  Fits fits_;
  Items items_;
  Time next_look_;  // At the memory.
};

}  // namespace lazuli::node
