// All that a worker can reach of its node, and of the world. It is the loop's, except for wake().
//
//                 messages of the run, and orders (seam.proto)
//     node   ------------------------------------------------>   worker
//            <------------------------------------------------
//                 messages of the run, watches, and notices
//
// Each way keeps its order, and loses nothing while both ends live. Neither end waits for the other. The node
// names the run in each message that it passes on, reads none of them, and takes a notice only for a claim.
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
