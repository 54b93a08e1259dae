// What the couriers of one run say to each other, on Channel::kSched. A message is two bytes that begin no
// wire::Steal, its kind, and a body:
//
//   RollCall            nothing
//   Present             the node's threads, and the job's limit of memory there
//   Assign              role, exchange or 0, its plan as in KnownPlans unless that is 0, and perhaps a loan
//   Letter              a table::Letter
//   Taken               how many more bytes of letters have been filed
//   Inquire             the inquiry's number
//   NoMore              the same
//   Close               exchange
//   Offer               exchange, the helper's index in its plan, hops so far
//   Share               exchange, a loan
//   Spare               exchange, zone, slot, the part's number, how many parts there are, a table::Letter
//   Kept                exchange, zone, slot
//   Recall              exchange, zone, slot, the exchange that the answer is for
//   Recalled            that exchange, zone, slot, a table::Letter or nothing
//   Forget              exchanges
//   Tip                 exchange, zone, 0, the node that has that spare
//
// Zeros follow the kind of a message that goes with the letters, so that its words are aligned.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "net/transport.h"

namespace lazuli::sched {

enum class ShardMessage : uint8_t {
  kRollCall,
  kPresent,
  kAssign,
  kLetter,
  kTaken,
  kInquire,
  kNoMore,
  kClose,
  kOffer,
  kShare,
  kSpare,
  kKept,
  kRecall,
  kRecalled,
  kForget,
  kTip
};

// To protobuf it is field 31, with the kind as its value. So a roll call passes for a hint about stealing,
// which a node keeps until it has joined the run.
inline constexpr std::string_view kShardMessageMark = "\xf8\x01";

inline ByteWriter begin_message(ShardMessage kind) {
  ByteWriter out;
  out.raw(kShardMessageMark);
  out.byte(static_cast<uint8_t>(kind));
  return out;
}

// For the loop alone, except where it says otherwise.
class ShardLinks {
 public:
  virtual ~ShardLinks() = default;
  virtual void send_about_shards(const net::Peer& to, std::string bytes, net::Priority priority) = 0;
  virtual void watch(const net::Peer& peer) = 0;
  virtual void unwatch(const net::Peer& peer) = 0;
  // From any evaluator: the courier is due.
  virtual void wake_loop() = 0;
};

}  // namespace lazuli::sched
