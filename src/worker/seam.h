// All that a worker can reach of its node, and of the world. It is the loop's, except for wake().
//
//                 messages of the run, and orders (seam.proto)
//     node   ------------------------------------------------>   worker
//            <------------------------------------------------
//                 messages of the run, watches, and notices
//
// Each way keeps its order, and loses nothing while both ends live. Neither end waits for the other. The node
// names the run in each message that it passes on, reads none of them, and takes a notice only for a claim.
//
// Note [Limits on a worker]
// - Sends a message: adds the run's id and passes it on unread, but only to another node, and only for that
//   node's worker. While 64 MiB are queued for that node, it takes no more.
// - Gives output, counters or a part of a snapshot, or asks for input: checks and bounds them, and does the
//   rest itself. Each is at most 4 MiB.
// - Asks for a whole file of its job's stored data: sends a descriptor of its sealed copy, up to four times
//   `--node-memory` in all. The worker reads any more in chunks.
// - Says how many cores it could use: grants its share. It charges, and reports, the processor time that the
//   kernel has counted for the worker and its children.
// - Needs its code: passes the blocks, which both check against their hashes. A node keeps the last 8 MiB of
//   programs for later jobs.
//
// An honest worker keeps to each of its node's limits by itself. T is `--threads`.
//
// - T + 6 children, and 6T + 6 threads in all: at most T + 3 long operations are under way. The others wait
//   for a turn.
// - 8 chunks of input asked for: further readers wait.
// - 4 MiB in a notice: output, news of `minimise` and parts of snapshots go in pieces. An error's message,
//   the log and the counters are cut short.
// - Output that the store has not taken: `main` is held at 1 MiB.
// - 1 GiB in a message: data goes in pieces.
// - Its memory, and as much again in its children: the heap keeps to `--node-memory`. Long operations wait,
//   with no copy of their operands, while together they would take half as much. Small ones, and those that
//   `main` waits for, have as much again each.
#pragma once

#include <string>

#include "net/transport.h"
#include "worker/seam.pb.h"

namespace lazuli::worker {

// Parsing one can take many times its size.
inline constexpr size_t kMaxNoticeBytes = size_t{4} << 20;
// A root is held while this much of its output has not been taken.
inline constexpr size_t kOutputWindowBytes = size_t{1} << 20;
// What it printed before it was held can only have been in its memory.
inline size_t most_untaken_bytes(size_t memory_limit_bytes) {
  return 2 * (kOutputWindowBytes + memory_limit_bytes);
}
// A worker asks for no more chunks of input while so many have not come.
inline constexpr size_t kInputWindowChunks = 8;

class Seam {
 public:
  virtual ~Seam() = default;

  // These six are as in net::Transport, but a loss comes as an order.
  [[nodiscard]] virtual net::Peer self() const = 0;
  virtual void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) = 0;
  virtual void watch(const net::Peer& peer) = 0;
  virtual void unwatch(const net::Peer& peer) = 0;
  [[nodiscard]] virtual net::LinkEstimate estimate(const net::Peer& peer) const = 0;
  virtual void wake() = 0;

  virtual void tell(wire::Notice notice) = 0;
};

}  // namespace lazuli::worker
