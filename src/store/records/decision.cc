#include "store/records/decision.h"

namespace lazuli::store {
namespace {

// A ballot is a round number above random bits, which keep proposers' ballots apart.
constexpr int kRandomBits = 44;
constexpr int kMaxRounds = 8;
constexpr Duration kBackoff = 10ms;

bool is_closed(const View& view, const Question& question) {
  return view.find(question.decision, question.id) != nullptr ||
         view.find(Kind::kTombstone, question.id) != nullptr;
}

uint64_t promised(const View& view, const Question& question) {
  const Record* promise = view.find(Kind::kPromise, question.id);
  return promise == nullptr ? 0 : promise->rank();
}

Task<bool> stands(const Question& question, std::string answer) {
  if (!question.stands) co_return true;
  co_return co_await question.stands(std::move(answer));
}

}  // namespace

Task<View> Decider::read_ballots(const Question& question, bool needs_certainty) {
  // A tombstone removes the others, so it is read last.
  View view =
      co_await quorum_.read({key_of(question.decision, question.id), key_of(Kind::kPromise, question.id),
                             key_of(question.proposal, question.id), key_of(Kind::kTombstone, question.id)});
  // Any copy of the decision is enough.
  if (needs_certainty && !is_closed(view, question)) view.require_certain(question.witnesses);
  co_return view;
}

// Returns the answer that was chosen, or nothing if another proposer has a higher ballot.
Task<std::optional<std::string>> Decider::run_ballot(const Question& question, uint64_t ballot,
                                                     std::string answer) {
  const auto overtaken = [&](const View& view) {
    return quorum_.broken() != Rule::kCheckBallots &&
           (promised(view, question) > ballot || is_closed(view, question));
  };
  if (ballot > 0) {
    co_await quorum_.write(make_record(key_of(Kind::kPromise, question.id), ballot, {}));
    const View before = co_await read_ballots(question);
    if (overtaken(before)) co_return std::nullopt;
    if (const Record* proposal = before.find(question.proposal, question.id)) {
      if (co_await stands(question, proposal->value())) answer = proposal->value();
    }
  }
  co_await quorum_.write(make_record(key_of(question.proposal, question.id), ballot, answer));
  if (overtaken(co_await read_ballots(question, ballot > 0))) co_return std::nullopt;
  co_return answer;
}

Task<std::optional<std::string>> Decider::decide(Question question, std::string candidate) {
  for (int round = question.is_new ? 0 : 1; round <= kMaxRounds; ++round) {
    uint64_t ballot = 0;
    if (round > 0) {
      const View view = co_await read_ballots(question);
      if (view.find(Kind::kTombstone, question.id) != nullptr) co_return std::nullopt;
      if (const Record* decision = view.find(question.decision, question.id)) {
        co_await quorum_.write(*decision);
        co_return decision->value();
      }
      ballot =
          ((promised(view, question) >> kRandomBits) + 1) << kRandomBits | random_() >> (64 - kRandomBits);
    }
    if (const std::optional<std::string> chosen = co_await run_ballot(question, ballot, candidate)) {
      if (co_await stands(question, *chosen)) {
        co_await quorum_.write(make_record(key_of(question.decision, question.id), ballot, *chosen));
        co_return chosen;
      }
      if (chosen == candidate) co_return std::nullopt;
    }
    co_await executor_.sleep(Duration(random_() % (kBackoff * (round + 1)).count()));
  }
  unavailable("too many are changing the same thing at once");
}

}  // namespace lazuli::store
