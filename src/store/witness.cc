#include "store/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/encoding.h"

namespace lazuli::store {
namespace {

constexpr Duration kOfferInterval = 1s;
constexpr Duration kAwaitedOfferInterval = 20ms;

void name_submission(Testimony& testimony) {
  for (const Record& record : testimony.records()) {
    const Kind kind = kind_of(record.key());
    if ((kind != Kind::kJob && kind != Kind::kTombstone) ||
        folder_of(record.key()).view() != testimony.subject())
      continue;
    if (JobRecord job; job.ParseFromString(record.value())) *testimony.mutable_witnesses() = job.witnesses();
  }
}

}  // namespace

Witness::Witness(Executor& executor, ReplicaCaller& caller, std::filesystem::path folder)
    : executor_(executor), caller_(caller), kept_(std::move(folder)) {
  make_due(kept_.subjects());
}

void Witness::on_acknowledged(const Hash& job, const Reply& reply) {
  last_ = job;
  keep(job, reply);
}

void Witness::keep(const Hash& subject, const Reply& reply) {
  Testimony copy;
  copy.set_subject(bytes_of(subject));
  *copy.mutable_records() = reply.records();
  keep(std::move(copy));
}

void Witness::keep(Testimony testimony) {
  if (testimony.records().empty() || !std::ranges::all_of(testimony.records(), is_key, &Record::key)) return;
  const Hash subject = Hash::from_bytes(testimony.subject());
  if (begins_with(kept_.find(subject).value_or(Testimony()), Kind::kTombstone)) return;
  kept_.put(std::move(testimony));
  make_due({subject});
}

void Witness::on_peer_lost(const net::Peer& peer) {
  if (std::ranges::count(caller_.replicas(), peer.address) == 0) return;
  make_due(std::exchange(settled_, {}));
  if (!last_) return;
  if (to_ask_for_.size() > 1) to_ask_for_.pop_back();
  to_ask_for_.push_back(*last_);
  if (to_ask_for_.size() == 1) executor_.spawn(ask_for_outcomes());
}

size_t Witness::on_hearing(const net::Address& replica, uint64_t life) {
  if (std::exchange(hearers_[replica], life) != life) {
    ++hearings_;
    awaited_ = kept_.subjects();
    make_due(awaited_);
    resting_.set(true);
  }
  return awaited_.size();
}

Task<Reply> Witness::testify(Testimony testimony) {
  const Hash job = Hash::from_bytes(testimony.subject());
  Request request;
  *request.mutable_witness() = std::move(testimony);
  Reply reply;
  try {
    reply = co_await caller_.call(std::move(request), Duration{});
  } catch (const StoreError& error) {
    spdlog::debug("{}", error.what());
    reply = failure_reply(error.kind(), error.what());
    reply.set_more(error.worth_retrying());
  }
  // Each loss is told once.
  if (reply.results_may_be_lost() && last_ == job) last_.reset();
  co_return reply;
}

Task<> Witness::ask_for_outcomes() {
  for (; !to_ask_for_.empty(); to_ask_for_.pop_front()) {
    Testimony testimony;
    testimony.set_subject(bytes_of(to_ask_for_.front()));
    while ((co_await testify(testimony)).more()) co_await executor_.sleep(kOfferInterval / 4);
  }
}

void Witness::make_due(std::set<Hash> subjects) {
  due_.merge(subjects);
  if (!due_.empty() && !std::exchange(is_offering_, true))
    executor_.after({}, [this] { executor_.spawn(offer_due()); });
}

// It goes on at once only while that gets somewhere.
Task<> Witness::offer_due() {
  for (Hash subject; !due_.empty() || !awaited_.empty();) {
    const std::set<Hash>& subjects = awaited_.empty() ? due_ : awaited_;
    const auto next = subjects.upper_bound(subject);
    subject = next == subjects.end() ? *subjects.begin() : *next;
    due_.erase(subject);
    if (co_await offer(subject)) continue;
    resting_ = Future<bool>(executor_);
    resting_.set_after(awaited_.empty() ? kOfferInterval : kAwaitedOfferInterval, true);
    co_await resting_;
  }
  is_offering_ = false;
}

Task<bool> Witness::offer(Hash subject) {
  const uint64_t hearings = hearings_;
  Testimony brief = kept_.find(subject).value_or(Testimony());
  name_submission(brief);
  const bool is_lasting = begins_with(brief, Kind::kUser);
  for (Record& record : *brief.mutable_records()) {
    if (!is_lasting) std::string().swap(*record.mutable_value());
  }
  Reply reply;
  if (!brief.records().empty()) reply = co_await testify(std::move(brief));
  bool has_given = false;
  if (!reply.wanted().empty()) {
    // A tombstone may have taken its place meanwhile.
    if (std::optional<Testimony> whole = kept_.find(subject)) {
      name_submission(*whole);
      reply = co_await testify(std::move(*whole));
    }
    has_given = !failed(reply) && reply.wanted().empty();
  }
  keep(subject, reply);
  if (reply.more()) due_.insert(subject);
  if (is_lasting) settled_.insert(subject);
  if (!is_lasting && !due_.contains(subject)) kept_.erase(subject);
  const bool is_heard = !reply.more() || (!failed(reply) && reply.wanted().empty());
  const bool was_awaited = is_heard && hearings == hearings_ && awaited_.erase(subject) > 0;
  co_return was_awaited || has_given || !reply.more();
}

}  // namespace lazuli::store
