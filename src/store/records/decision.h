// Decides a question, such as who owns a name, once, whatever the races and faults. One thread.
//
// This is single-decree Paxos with no acceptor code: a promise and a proposal are records ranked by ballot,
// so the store's own rule, that the higher rank stays, is the acceptors' rule. Every read must be certain.
//
//     write promise b -> read -> write proposal (b, the highest proposal's answer, else ours) -> read -> done
//            ^             | a higher promise                                                      |
//            +-------------+-----------------------------------------------------------------------+
#pragma once

#include <functional>
#include <optional>
#include <random>
#include <string>

#include "store/records/quorum.h"

namespace lazuli::store {

struct Question {
  Hash id;
  Kind proposal = Kind::kProposal;
  Kind decision = Kind::kDecision;
  // Nobody can have asked it before. So the asker owns ballot 0, which needs no promise and no certain read.
  bool is_new = false;
  // If set, it is asked about an answer after its proposal, and before the decision is written. Once it has
  // said no, it must always do so, and it must never have said yes to a ballot that had won. Such an answer
  // was never given, so another may take its place.
  std::function<Task<bool>(std::string)> stands;
  google::protobuf::RepeatedField<uint64_t> witnesses;  // As in View::certain.
};

class Decider {
 public:
  Decider(Quorum& quorum, Executor& executor, std::mt19937_64& random)
      : quorum_(quorum), executor_(executor), random_(random) {}

  // Returns the answer, once that is at a majority. It is `candidate` if nobody else was first. Returns
  // nothing if the id has a tombstone, or if `candidate` does not stand. Throws StoreError.
  Task<std::optional<std::string>> decide(Question question, std::string candidate);

 private:
  Task<View> read_ballots(const Question& question, bool needs_certainty = true);
  Task<std::optional<std::string>> run_ballot(const Question& question, uint64_t ballot, std::string answer);

  Quorum& quorum_;
  Executor& executor_;
  std::mt19937_64& random_;
};

}  // namespace lazuli::store
