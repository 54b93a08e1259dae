// What the global heap needs from the node that runs it, and what it reports.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "code/object.h"
#include "machine/task.h"
#include "net/transport.h"

namespace lazuli::graph {

// Set in every token that the global heap gives to Machine::watch.
inline constexpr uint64_t kTokenBit = uint64_t{1} << 63;

// None of these may collect, run a task, or call back into the GlobalHeap.
class Host {
 public:
  virtual ~Host() = default;

  // For the peer's GlobalHeap::on_message. See Note [Delivery]. If the peer has no such job, the host must
  // sooner or later call on_peer_lost.
  virtual void send(const net::Peer& to, std::string bytes, net::Priority priority) = 0;
  // Counted, as in net::Transport. The watches that remain are the host's to drop when the job ends.
  virtual void watch(const net::Peer& peer) = 0;
  virtual void unwatch(const net::Peer& peer) = 0;
  [[nodiscard]] virtual net::LinkEstimate estimate(const net::Peer& peer) const = 0;
  // Read around work whose cost steers a policy. A simulator gives its own time.
  [[nodiscard]] virtual Time now() const = 0;

  // Another node, or a repair, waits for this thunk or live blackhole. The host gets it evaluated, here or by
  // lending it, as it would for a task of its own that blocked on it; but holds it weakly. It is told again
  // when the wait becomes demanded.
  virtual void evaluate(Value value, bool demanded) = 0;
  // A loan came back unfinished, and nobody is known to wait for it.
  virtual void respark(Value thunk) = 0;
  // A weak task that evaluated ahead of a reader has used up its budget. From now on it is the host's, which
  // runs it only when something waits for one of its blackholes.
  virtual void park(machine::TaskId task) = 0;
  // Starts a weak task with this first goal. Other nodes stand idle until it ends or sleeps.
  virtual void prepare(Value /*thunk*/, const std::shared_ptr<machine::Goals>& /*goals*/) {}
  // The task was blocked or attempting, and Machine::detach has taken that wait from it.
  virtual void end_wait(machine::TaskId /*task*/) {}
  // The attempt that a task waits for. See Note [Attempts].
  virtual std::optional<machine::TaskId> attempt_of(machine::TaskId /*task*/) { return std::nullopt; }
  // That attempt, which is blocked, waits for its own attempter.
  virtual void give_up_stuck(machine::TaskId /*attempt*/) {}
  // If it is an attempt that has been given up, it now runs only while something urgent waits for it.
  virtual void rest_if_overdue(machine::TaskId /*task*/) {}
};

struct Options {
  net::Peer self;
  net::Peer root;  // The home of the job's top-level constants.
  // The header of every thunk and function of the job, in the same order on every node.
  std::vector<Header> code;
  // If not 0, the budget of every packet (LAZULI_PACKET_BYTES). With 1, a packet holds one object.
  size_t packet_bytes = 0;
  bool has_peers = false;   // When the job began.
  bool has_regions = true;  // Without, data moves as lazy data does. For tests that run no code.
};

struct Counters {
  uint64_t fetch_round_trips = 0;
  uint64_t trees_sent = 0;  // See Note [Tree recipes].
  uint64_t bytes_sent = 0;
  uint64_t regions = 0;  // That this node sealed.
  uint64_t detours = 0;  // Fetches that followed a route, since their holds did not lead to the value.
  uint64_t repairs = 0;
  uint64_t thunks_copied = 0;
  uint64_t thunks_forced = 0;  // See Note [Forcing].
  uint64_t forcings_given_up = 0;
  uint64_t findings_read = 0;  // See Note [Findings].
  uint64_t findings_made = 0;
  uint64_t claims_awaited = 0;
  uint64_t memo_entries_read = 0;  // That other nodes had pushed.
  uint64_t memo_claims = 0;
  uint64_t abandoned_copies = 0;  // See Note [Overruns].
  uint64_t resumed_copies = 0;    // Those that had to go on after all.
  Duration ahead_time{};          // Spent evaluating for readers, within step().
  uint64_t loans_made = 0;
  uint64_t loans_cancelled = 0;
  uint64_t loans_taken_back = 0;  // They are among the repairs.
  uint64_t standstills = 0;       // See Note [Standstills].
  uint64_t censuses = 0;          // That this node began.
  uint64_t census_collections = 0;
  uint64_t holds_dropped = 0;
  uint64_t gifts = 0;  // See Note [Gifts].
  uint64_t given_bytes = 0;
  uint64_t deposited_bytes = 0;  // As they were in the heap.
  uint64_t short_offers = 0;     // Of less room than a deposit asked for.
};

// How full the tables are now.
struct Sizes {
  size_t addresses = 0;  // That there is room for.
  size_t placeholders = 0;
  size_t copies = 0;
};

}  // namespace lazuli::graph
