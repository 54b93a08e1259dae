// Brings lent thunks home when spreading does not pay. Not thread-safe.
//
// Note [Recalls]
// The lender has a recipe for each thunk that it has lent, so all that has to move is the right to evaluate
// it. The lender asks, and keeps the recipe until the borrower answers:
//
//   the thunk there is              the answer   and then
//   not entered                     Returned     the lender uses its recipe
//   entered, by a starved task      Returned     likewise. The evaluation so far is set aside
//   lent on                         later        the borrower recalls it first
//   evaluated                       Finished     the lender fetches the value
//   collected                       Gone         the lender uses its recipe, if it had let go of the thunk
//   anything else                   Kept         the lender may ask again
//
// The borrower is left as after an overrun (see Note [Overruns]): with a placeholder that asks the lender,
// and that falls back on what was set aside. So only one evaluation finishes unless something fails.
//
// A recipe keeps nothing alive on other nodes, so it may lead to placeholders that have been let go of. If
// those are thunks that went along with sparks, they are recalled too. What is Gone is then evaluated again,
// so that takes the caller's leave. A recipe that leads to any other, or that may, is not used.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "graph/fetching/demands.h"
#include "graph/fetching/fetcher.h"
#include "graph/tables.h"

namespace lazuli::graph {

class Recalls {
 public:
  Recalls(Tables& tables, Fetcher& fetcher, Demands& demands)
      : tables_(tables), fetcher_(fetcher), demands_(demands) {}

  // Asks for every thunk that this node has lent, and fetches some of the lazy parts that results have left.
  void recall_all(bool may_repeat_inputs);
  // Throws Error on malformed bytes.
  void on_item(ByteReader& in, PeerId from);
  void on_peer_lost(PeerId peer);

 private:
  enum class Word : uint8_t { Asked, Returned, Finished, Gone, Kept };
  enum class Search : uint8_t { kUsable, kNeedsRepair, kTooLarge };

  struct Question {
    PeerId lender = kNoPeer;
    Id loan = 0;  // The lender's placeholder.
    Address address;
    Id carrier = 0;  // The spark whose private thunk it is.
    bool may_repeat_inputs = false;
  };
  struct Open {
    Address address;
    heap::Handle remote;
    heap::Handle recipe;
    std::optional<Question> on_behalf_of;
    bool was_let_go = false;
  };

  void gather();

  // The lender. Returns false if it has no recipe, or has asked already.
  bool recall(Placeholder& record, bool may_repeat_inputs, std::optional<Question> on_behalf_of);
  // An immediate if it cannot be recalled.
  Value recipe_of(const Placeholder& record);
  Search find_let_go(Value recipe, bool may_repeat_inputs, std::vector<Placeholder*>& found);
  void ask(Placeholder& record, bool may_repeat_inputs, std::optional<Question> on_behalf_of);
  void on_answer(PeerId from, Id loan, Word word);
  void take_home(Placeholder& record, Address address, Value recipe);

  // The borrower.
  void on_question(const Question& question);
  // What is to go on if the lender is lost. The thunk is then claimed.
  std::optional<Value> set_aside(Value thunk, PeerId lender);
  void answer(const Question& question, Word word);

  Tables& tables_;
  Fetcher& fetcher_;
  Demands& demands_;
  absl::flat_hash_map<std::pair<PeerId, Id>, Open> open_;  // By borrower and placeholder.
  // What earlier recipes of one call have led to, with nothing amiss.
  absl::flat_hash_set<uint64_t> sound_;
  bool is_all_sound_ = false;  // At this call, nothing has been let go of.
  size_t spare_pointers_ = 0;
  absl::flat_hash_set<Id> broken_;  // Loans whose recipes would need a repair.
  Time next_call_;
};

}  // namespace lazuli::graph
