// One node's part of one job's global heap. docs/runtime.md has the design.
//
// Not thread-safe. Only step() runs tasks, and only it and shed() collect. A job's last anchor is lost when
// its root task fails with Reason::Lost; the host then starts the job again, with new heaps.
//
// Each folder uses only those before it here, as .ci/check-includes checks:
//
// - `names`: addresses, placeholders, holds and routes.
// - `repair`: following routes to a lost value.
// - `codec`: what packets and regions have in common.
// - `hints/entries`, `hints/copies`, `hints/memo`: copies of cheap thunks, and the values that nodes pass on.
// - `codec/regions`, `codec/packets`: the two encodings.
// - `hints/reading`: how much to fetch, send and evaluate ahead.
// - `protocol/regions`, `protocol`: asking and answering.
// - `collection`: garbage across nodes.
// - `hints/placement`: where a spark's input is, and moving it for good.
// - `snapshots`: references between the parts of a snapshot.
//
// The limits of moving data are:
//
// - One thread seals all of an array or a graph, and nothing of it is sent before that ends.
// - A reference keeps the bytes of its whole region, and of that region's bases: for an element of a long
//   list, all the later cells. It also keeps any thunks in them.
// - A node serves no region while it collects.
// - A region that mentions others, or has thunks, is decoded only by the thread that reads it. An array or a
//   graph is one piece, and is decoded without a safe point.
// - A reader that holds references to much and reads a scattered part of it, as with a few calls of many
//   large closures, buys several times what it reads.
// - Large lazy data is packed for each reader, while the evaluators are stopped.
// - A scan by packets has one in flight, so it uses about a third of a slow link.
// - An array moves whole, and each end holds its bytes once more meanwhile, outside the memory limit. It
//   comes with a placeholder for each element that is an expensive thunk.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "code/object.h"
#include "graph/hints/placement/hands.h"
#include "graph/host.h"
#include "machine/machine.h"
#include "machine/spill/objects.h"
#include "net/peer.h"

namespace lazuli::graph {

struct Innards;

class GlobalHeap {
 public:
  // It must be destroyed before the machine.
  GlobalHeap(Options options, machine::Machine& machine, Host& host);
  ~GlobalHeap();

  // Lends thunks that nobody has entered. The bytes must go to the borrower's borrow(), as an urgent message,
  // before any other call on this object.
  std::string lend(std::span<const Value> thunks, const net::Peer& borrower, bool is_sown = false);
  // Whether the last major collection found that this node's own tasks keep a heap, and nothing shows that
  // the trees which it lends are searched only once. See Note [Sowing].
  bool keeps_trees();
  // One value for each thunk lent, in order; a few may have been entered. Each is kept alive, and written
  // back once any task has updated it, until the lender cancels the loan. Throws Error on malformed bytes.
  std::vector<Value> borrow(const net::Peer& lender, std::string_view bytes);
  // Cancels the sparks lent to a straggler, which this node then evaluates as it would after a loss.
  // Returns whether there were any.
  bool take_back(const net::Peer& borrower);
  // The node that this spark should be lent to, because its input lives there. An input that it
  // has in common with `sibling`, another spark, does not count. `sender` has just sent it here for its
  // input.
  std::optional<net::Peer> place_for(Value thunk, Value sibling = {}, const net::Peer* sender = nullptr);
  bool would_wait(Value thunk, Value sibling);
  // Whether the input that two sparks of a list share is being forced, so that they should not leave yet.
  // `list` tells one list from another. See Note [Forcing].
  bool is_forcing(Value thunk, Value sibling, uint64_t list);
  // Whether large values move in this job, and the spark has no hand. See Note [Shares].
  bool suits_share(Value thunk, Value sibling);
  Hands& hands();
  // As in Gifts.
  size_t give(Value thunk, Value sibling, const net::Peer& taker, size_t most_bytes);
  size_t room_for_gift();

  // Thunks with this header are sparked here, so they are left to the scheduler.
  void on_sparked(Header header);
  // Whether it stands for data or a thunk, but for no spark with that header.
  bool is_input(Value remote, Header spark);
  // A spark of a list has been made here. It had this header, and may have been entered since.
  void on_listed(Value spark, Header header);

  // A task has blocked on a Remote, which will be resolved, if only to a Failure. That may happen within the
  // call, so watch it first. Call again when the task becomes demanded.
  // So many `readers` like it are going to run here. Returns whether it reads a column of many regions.
  bool on_blocked(Value remote, bool demanded, uint64_t task = 0, size_t readers = 1);
  // Gives a Remote a value that was found some other way, and cancels its fetch or loan.
  void supply(Value remote, Value value);
  // Fetches a Remote if its source has the value. It evaluates nothing, there or here, and may bring nothing.
  void look_at(Value remote);
  // Whether fetching a Remote would start no evaluation: it is a value, or went to a node that asked for it.
  [[nodiscard]] bool is_begun(Value remote) const;
  // For machine::Host::constant. Any evaluator may call it, even during stream().
  Value constant(Value thunk);
  // In a large job: the node to ask for constants, which is nearer to the root. See Note [Common values].
  void set_parent(const net::Peer& parent);
  // For each token from Machine::take_woken that has kTokenBit.
  void on_woken(uint64_t token);
  // Throws Error on malformed bytes.
  void on_message(const net::Peer& from, std::string_view bytes);
  // Whether the message is one of regions or of entries, which on_bulk() takes with no pause.
  static bool is_bulk(std::string_view bytes);
  // Like on_message(), under mere Access. Returns whether step() is due.
  bool on_bulk(const net::Peer& from, std::string_view bytes);
  // See Note [Write-once tables]. It needs no pause. Returns when to call it again, unless tasks run.
  Time push_entries(Time now);
  [[nodiscard]] bool has_entries() const;
  void on_peer_lost(const net::Peer& peer);

  // Answers fetches, evaluates ahead of readers, sends what has been batched, and runs timers. Call it after
  // any call above, and like a task's slice: Machine::interrupt must come within a few milliseconds. Tasks
  // may have been woken afterwards. Returns when to call it again, which is `now` if there is more work.
  Time step(Time now);

  // Whether regions wait to be served or bought. Their readers wait too, so that comes before any slice.
  [[nodiscard]] bool is_streaming() const;
  // Does that. It needs only Access. Returns whether step() is due.
  bool stream();

  // An evaluator has nothing to do. It needs no pause, and stream() may then be due.
  void on_idle();
  // Whether a region waits to be sealed. Its readers wait too, so that comes before any slice. Any evaluator
  // may call these two, and the first needs no Access.
  [[nodiscard]] bool has_seals() const;
  // Does a slice of one, and passes safe points. Returns whether stream() is due.
  bool seal();

  // Collections that only look for garbage take a share of the processor, not of the clock.
  void set_nodes_per_core(int64_t count);
  // How many the job has now. See Note [Guesses].
  void set_nodes(size_t count);
  // Those that are present. See Note [Claims on entries].
  void set_key_owners(std::vector<net::Peer> nodes);
  // Near the memory limit: turns copies back into placeholders, and gives up large recipes. If this
  // node's tasks reach much, they would fetch the copies again, so those stay until it `is_overfull`.
  void shed(bool is_overfull = true);
  // For a node that is running out of disk too. The next major collection frees what they kept.
  void yield_old_recipes();
  // Looks for garbage cycles now. That also happens by itself. See Note [Census].
  void begin_census();
  void cut_census_short();
  [[nodiscard]] bool is_census_due() const;
  [[nodiscard]] bool is_in_census() const;
  // Makes a major collection, and then bales, if `plan` gives a plan. That may not change the heap. During a
  // census it does nothing, and returns false: a bale could keep garbage alive, without its holds.
  bool bale(const std::function<std::optional<machine::BalingPlan>()>& plan);
  // Sends the loose lots of the cellar to those of the candidates that have room, in turn.
  void deposit(std::span<const net::Peer> candidates, bool insists = false);
  [[nodiscard]] bool is_depositing() const;
  [[nodiscard]] bool has_deposit_missed_peer() const;
  // Until the heap is so large.
  void accept_deposits(size_t ceiling_bytes);
  // What the job waits for, if it stands still because of this node. The root's node gives its task, at least
  // once a second. The text has markers for code::name_places. See Note [Standstills].
  std::string standstill(std::optional<machine::TaskId> root);
  // How long other jobs have kept this run from its turn so far. Tell it every second or so.
  void set_wait_for_turns(Duration total);
  // For snapshots: see crossings.h.
  Innards innards();

  // For tests: makes a major collection.
  void collect();
  // For tests: forgets about one in `one_in` of the references that other nodes hold, as if collected early.
  void drop_references(uint64_t seed, uint32_t one_in);
  // For tests: shows what each address stands for here.
  void observe(const std::function<void(const net::Peer& origin, uint64_t slot, Value value)>& see) const;

  // For how long this node has evaluated copies of thunks, which other nodes may evaluate too.
  [[nodiscard]] Duration repeated_work() const;
  [[nodiscard]] const Counters& counters() const;
  // Lent thunks that have been entered again (see reruns.h), and overruns that could not be stopped.
  uint64_t count_reruns();
  [[nodiscard]] Sizes sizes() const;
  // What the tables and the regions take, outside the heap.
  [[nodiscard]] size_t table_bytes() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lazuli::graph
