// What tables ask of the other nodes of a job. All of it only saves time.
//
// Any evaluator may call, from inside a run. A result is what the task enters before it goes on: as a rule an
// immediate, or a RemoteKind::TableWait, which has no pointers and may be resolved to Value{} at any time.
#pragma once

#include <cstdint>

#include "code/object.h"
#include "table/entries.h"
#include "table/mailbox.h"
#include "table/spares.h"

namespace lazuli::table {

inline constexpr Value kPlaced = Value::nullary(1);
inline constexpr Value kNotYet = Value::nullary(2);

// What a round is to its exchange. A guess is sources that nothing has demanded yet. The last is sources that
// have posted before.
enum class Role : uint8_t { kSources, kTargets, kGuess, kAgain };

// Who asks what it should do before its work. See Note [Posting again].
enum class Asker : uint8_t {
  kSource,
  kTarget,  // It has awaited its mail.
  kMaker,   // Between the two rounds.
  kMender,  // It would have the sources post again.
  kJoiner,  // That request has come to the node that decides.
  kMended,  // They have done so.
  // The rest are about a target's past, and give the exchange before in place of a number of blocks. See Note
  // [Spares of the past].
  kHeir,    // It may be in spares, elsewhere.
  kKeeper,  // It could post it again.
  kIdler,   // It has nothing new, so its result is the one before, and only that one's spares count.
};
enum class Fate : uint8_t { kHere, kPostAgain, kElsewhere };

class Courier {
 public:
  virtual ~Courier() = default;

  // Has each thunk of an array evaluated by the owner of the shard with its index. `exchange` may be 0.
  // After kNotYet the caller evaluates one, and asks again.
  // After anything else but kPlaced it makes ordinary sparks of them. With kAgain and no exchange, all start
  // here.
  virtual Value place(Value thunks, uint64_t exchange, Role role) = 0;
  // Whether this node has placed an exchange's sources, in this run.
  virtual bool has_placed(uint64_t exchange) = 0;
  // The entries are grouped by shard. The wait is for room to post more.
  virtual Value post(const Piece& whole, bool is_last) = 0;
  // Every block has been posted. The wait is for those on their way.
  virtual Value await(const Claim& claim) = 0;
  virtual Fate fate(const Claim& claim, Asker asker) = 0;
  // Lends the thunk to the node where it belongs, or gives kNotYet if that is this one.
  virtual Value reroute(Value thunk, const Claim& claim, Asker asker) = 0;
  // Gives the thunk in which an exchange's sources post again: this one, or one that is under way. It gives
  // an immediate if they have just done so. See Note [Posting again].
  virtual Value join(Value round, uint64_t exchange) = 0;
  // See Note [Spares].
  virtual bool wants_spare(uint64_t exchange, Zone zone) = 0;
  // After kNotYet, which is only for a past, the caller tries again.
  virtual Value keep(uint64_t exchange, Spares::Name name, std::span<const Run> runs) = 0;
  virtual void add_lease(Value lease, uint64_t exchange) = 0;
  // The wait is for the zone's spare, which the mailbox then has under the claim's exchange.
  virtual Value recall(uint64_t exchange, uint64_t slot, const Claim& claim) = 0;

  virtual void close(uint64_t exchange) = 0;
};

}  // namespace lazuli::table
