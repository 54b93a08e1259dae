// Gets a node the blocks that its jobs need, and serves them to other nodes. Every block is checked against
// its hash before it is held, wherever it came from. Protocol logic, on one thread.
//
// A node that joins a run asks its parent in the job's tree for all that it lacks, in one message. A holder
// that is still getting them answers when it has them. One that has served kMaxCopies nodes names those
// instead.
//
//                  missing                   Supply with every block, each matching its hash
//     disk cache ----------> ask a source --------------------------------------------------> held
//                               ^     | refusal, bad block, lost peer
//                               '-----'        (the next source; the store comes last)
//
// Each source is asked once, the store too: if its answer is of no use, the run's code is unavailable.
// A block that is on its way for one run is not asked for again for another.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "net/transport.h"
#include "node/block_cache.h"
#include "node/envelope.h"
#include "node/held_blocks.h"
#include "node/node.pb.h"
#include "store/node_link.h"

namespace lazuli::node {

class BlockExchange {
 public:
  static constexpr size_t kMaxCopies = 8;

  enum class State : uint8_t { kFetching, kHeld, kUnavailable };

  struct Counters {
    uint64_t bytes_sent = 0;
    uint64_t max_block_sends = 0;
    uint64_t store_requests = 0;
  };

  BlockExchange(net::Transport& transport, store::NodeLink& store, std::filesystem::path cache_folder);

  // `depth` is this node's in the job's tree. `sources` are asked in order.
  void open(RunId run, const Hash& job, std::vector<Hash> blocks, uint64_t depth,
            std::deque<net::Peer> sources);
  void close(RunId run);

  [[nodiscard]] size_t open_runs() const { return runs_.size(); }
  [[nodiscard]] State state(RunId run) const { return runs_.at(run).state; }
  // All of its blocks, in order, once they are held.
  [[nodiscard]] std::string packed(RunId run) const;
  // Why its code is unavailable.
  [[nodiscard]] const std::string& obstacle(RunId run) const { return runs_.at(run).obstacle; }
  [[nodiscard]] const Counters& counters(RunId run) const { return runs_.at(run).counters; }

  // Throws Error on a malformed message.
  void on_message(const net::Peer& from, RunId run, const std::string& bytes);
  void on_peer_lost(const net::Peer& peer);

 private:
  struct Request {
    net::Peer from;
    std::vector<Hash> blocks;
    uint64_t depth = 0;
  };
  struct Run {
    Hash job;
    State state = State::kFetching;
    std::vector<Hash> missing;
    uint64_t depth = 0;
    std::deque<net::Peer> sources;
    std::vector<Hash> program;
    std::vector<net::Peer> tried;
    std::vector<Hash> asked;          // Empty unless an answer is due.
    std::optional<net::Peer> source;  // Of that answer, unless it is the store.
    net::Watch watch;
    std::vector<Request> waiting;
    std::vector<net::Peer> served;  // They count against kMaxCopies, and so do those waiting.
    absl::flat_hash_map<Hash, uint64_t> sends;
    Counters counters;
    std::string obstacle;
  };

  // Takes all or none. Returns why not, or nothing.
  std::string accept(std::span<const code::BlockView> blocks);
  void accept_answer(Run& run, std::span<const code::BlockView> blocks);
  void advance_all();
  void advance(RunId id, Run& run);
  [[nodiscard]] std::vector<Hash> blocks_to_ask(RunId id, const Run& run) const;
  void ask_store(RunId id, Run& run);
  void on_want(RunId id, Request request);
  void on_supply(const net::Peer& from, RunId id, const wire::Supply& supply, std::string_view packed);
  void answer(RunId id, Run& run, const Request& request);
  void send(RunId id, const net::Peer& to, const wire::Code& message,
            std::span<const code::BlockView> blocks = {});
  void refuse(RunId id, const net::Peer& to, std::span<const net::Peer> others);

  net::Transport& transport_;
  store::NodeLink& store_;
  BlockCache cache_;
  HeldBlocks held_;
  std::map<RunId, Run> runs_;
};

}  // namespace lazuli::node
