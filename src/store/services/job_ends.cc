#include "store/services/job_ends.h"

#include <random>

#include "store/records/decision.h"

namespace lazuli::store {
namespace {

constexpr const char* kOwnEnd = "the program's end";
constexpr const char* kFailure = "a failure";

std::string claim_key(const Hash& job, const std::string& side) {
  return key_of(Kind::kProposal, job, Hash::of(side).view());
}

}  // namespace

Task<std::optional<Outcome>> contest_end(Quorum& quorum, Hash job, uint64_t round, const Outcome& outcome,
                                         google::protobuf::RepeatedField<uint64_t> witnesses) {
  const bool is_failure = outcome.kind() == Outcome::CLUSTER_FAILURE;
  const std::string side = is_failure ? kFailure : kOwnEnd;
  const std::string rival_key = claim_key(job, is_failure ? kOwnEnd : kFailure);
  Outcome claim = outcome;
  claim.clear_stats();
  co_await quorum.write(make_record(claim_key(job, side), round, claim.SerializeAsString()));
  View view = co_await quorum.read({rival_key});
  const auto has_rival = [&] { return !view.records.empty() && view.records.at(rival_key).rank() == round; };
  // A result does not wait for certainty, or a replica's restart would hold it up.
  if (!is_failure && !has_rival()) co_return std::nullopt;
  if (!has_rival()) view.require_certain(witnesses);
  if (has_rival()) co_await quorum.write_back(view);

  const std::string candidate = is_failure && !has_rival() ? kFailure : kOwnEnd;
  const std::string seed =
      fmt::format("{} {} {}", quorum.now().time_since_epoch().count(), candidate, outcome.root());
  std::seed_seq seeds(seed.begin(), seed.end());
  std::mt19937_64 random(seeds);
  // The first round's records go with the job's tombstone.
  const Question question{.id = round == 0 ? job : Hash::of(fmt::format("=end {}/{}", round, job.hex())),
                          .witnesses = std::move(witnesses)};
  const std::optional<std::string> winner =
      co_await Decider(quorum, quorum.executor(), random).decide(question, candidate);
  if (!winner || winner == side) co_return std::nullopt;
  if (!has_rival()) view = co_await quorum.read({rival_key});
  if (!has_rival()) throw_uncertain();
  auto rival = decode<Outcome>(view.records.at(rival_key).value());
  *rival.mutable_stats() = outcome.stats();
  co_return rival;
}

}  // namespace lazuli::store
