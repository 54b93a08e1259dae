// See Note [Handing over] in merger.h.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/records/merger.h"

namespace lazuli::store {

Task<> Merger::hand_over() {
  is_retired_ = true;
  Request request;
  request.mutable_hand_over();
  std::vector<Future<Reply>> calls;
  for (const size_t peer : peers_.others()) {
    if (peers_.up(peer)) calls.push_back(rpc_.call(peers_.peer(peer), request, kHandOverPatience));
  }
  for (const Future<Reply>& call : calls) co_await call;
}

Task<> Merger::inherit(size_t replica) {
  const uint64_t life = ledger_.life();
  const uint64_t pages_given = sources_.at(replica).pages_given;
  const Future<Pulled> pull(rpc_.executor());
  await_pull(replica, [this, replica, pull](Pulled pulled) {
    // The request may be that of an earlier process.
    pull.set(shortcuts_.at(replica).is_retired ? pulled : std::nullopt);
  });
  const Pulled pulled = co_await pull;
  if (pulled != true || life != ledger_.life() || !standing().merged()) co_return;
  sources_.at(replica).bequest = {.life = life,
                                  .pages_given = pages_given,
                                  .position = ledger_.contents().last_position(),
                                  .third = peers_.third(replica)};
  spdlog::info("{} stops, and has handed over", peers_.peer(replica).address.str());
}

const Merger::Bequest* Merger::bequest() const {
  for (const Source& source : sources_) {
    if (source.bequest.life == ledger_.life() && source.bequest.pages_given == source.pages_given)
      return &source.bequest;
  }
  return nullptr;
}

bool Merger::holds_every_removal(const Keys& keys) {
  const Bequest* held = bequest();
  if (held == nullptr) return false;
  return std::ranges::all_of(keys.keys(), [&](const std::string& key) {
    if (!is_key(key) || kind_of(key) != Kind::kTombstone) return true;
    // A later life of the replica that left may be the witness of a later job.
    const std::optional<Record> job = ledger_.summary(key_of(Kind::kJob, folder_of(key)));
    if (!job || job->position() <= held->position) return job.has_value();
    const auto record = ledger_.get_as<JobRecord>(job->key());
    return record && std::ranges::all_of(record->witnesses(), [&](uint64_t life) {
             return life == held->life || std::ranges::count(sources_.at(held->third).lives, life) != 0;
           });
  });
}

}  // namespace lazuli::store
