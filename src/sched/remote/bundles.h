// Lends many tiny sparks at once, without an address, a placeholder's record or a request for each. Not
// thread-safe.
//
// Note [Bundles]
// A bundle holds sparks whose free variables are small, closed values (see flat_value.h), so its bytes are
// their recipes. Each thunk becomes a share: a Remote that the global heap knows nothing of. The borrower
// answers for the sparks in order, a few milliseconds' worth at a time:
//
//             .--- Answer: a flat value -----------------> evaluated
//     share --+--- the borrower is lost -----------------> the thunk again, from the bytes
//             '--- Answer: anything else; send Claim ----> the thunk again, at once lent to that borrower
//
// The borrower gives a claimed loan the value that it has, finished or not, so nothing is evaluated twice. No
// demand or probe passes through a share. So a borrower that makes no progress soon answers for all that is
// left, and a share never lasts.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "graph/global_heap.h"
#include "policy/stealing.h"
#include "sched/code_numbers.h"
#include "sched/steal.pb.h"

namespace lazuli::sched {

class Bundles {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // For the peer's Stealing::on_message, as an urgent message.
    virtual void send_steal(const net::Peer& to, std::string bytes) = 0;
    // As in graph::Host.
    virtual void watch(const net::Peer& peer) = 0;
    virtual void unwatch(const net::Peer& peer) = 0;
    virtual void respark(Value thunk) = 0;
  };

  Bundles(machine::Machine& machine, graph::GlobalHeap& global_heap, const CodeNumbers& code, Host& host)
      : machine_(machine), global_heap_(global_heap), code_(code), host_(host) {}

  // The lender. If any of the thunks is unsuitable, it lends none.
  std::optional<wire::Bundle> lend(std::span<const Value> thunks, const net::Peer& borrower);
  // Throws Error on malformed bytes.
  void on_answer(const net::Peer& from, const wire::Answer& answer);
  void on_peer_lost(const net::Peer& peer);
  // Each share that is open, with its thunk made again.
  std::vector<std::pair<Value, Value>> open_shares();
  // How many sparks were made again because their borrower was lost.
  [[nodiscard]] uint64_t repairs() const { return repairs_; }

  // The borrower. Throws Error on malformed bytes.
  std::vector<Value> borrow(const net::Peer& lender, const wire::Bundle& bundle, Time now);
  void on_claim(const net::Peer& from, const wire::Claim& claim);
  // For the result of each spark that ends here.
  void on_result(Value result);
  // Whether such results have been flat, so bundles would do.
  [[nodiscard]] bool are_welcome() const { return flat_results_ >= policy::kFlatResultsToJudge; }
  // When answer() should be called, unless the node runs out of work before.
  [[nodiscard]] Time due() const { return borrowed_.empty() ? kNever : next_answer_; }
  // Whether answer() would send anything.
  [[nodiscard]] bool has_results() const;
  void answer(Time now);

 private:
  // On either side.
  struct Bundle {
    net::Peer peer;
    heap::Handle values;  // An array: of shares at the lender, of thunks at the borrower.
    size_t answered = 0;

    [[nodiscard]] std::span<Value> open() const { return values.get().pointers().subspan(answered); }
  };
  struct Lent : Bundle {
    std::string recipes;
  };
  struct Borrowed : Bundle {
    uint64_t number = 0;
    Time overdue_at;
  };

  bool write_thunks(ByteWriter& out, std::span<const Value> thunks) const;
  void fetch_common_variables(Value first, Value last);
  std::vector<Value> read_thunks(std::string_view bytes);
  heap::Handle hold(std::span<const Value> values);
  void claim(const net::Peer& borrower, uint64_t ticket, std::span<const Value> thunks);
  void answer_for(Borrowed& bundle, Time now);

  machine::Machine& machine_;
  graph::GlobalHeap& global_heap_;
  const CodeNumbers& code_;
  Host& host_;
  // Stealing bounds both, since a node asks for more only as its work runs out.
  std::map<uint64_t, Lent> lent_;
  std::list<Borrowed> borrowed_;
  std::map<uint64_t, Bundle> unclaimed_;  // By ticket, for a round trip.
  uint64_t bundles_made_ = 0;
  uint64_t tickets_made_ = 0;
  uint64_t repairs_ = 0;
  uint32_t flat_results_ = 0;  // In a row.
  Time next_answer_;
};

}  // namespace lazuli::sched
