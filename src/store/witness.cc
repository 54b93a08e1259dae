#include "store/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/encoding.h"
#include "store/records/record.h"

namespace lazuli::store {
namespace {

constexpr Duration kOfferInterval = 1s;

void name_submission(Testimony& testimony) {
  for (const Record& record : testimony.records()) {
    if (JobRecord job; kind_of(record.key()) == Kind::kJob && job.ParseFromString(record.value()))
      *testimony.mutable_witnesses() = job.witnesses();
  }
}

}  // namespace

Witness::Witness(Executor& executor, ReplicaCaller& caller, std::filesystem::path folder)
    : executor_(executor), caller_(caller), kept_(std::move(folder)) {
  make_due(kept_.subjects());
}

void Witness::on_acknowledged(const Hash& job, uint64_t epoch, const Reply& reply) {
  Testimony copy;
  copy.set_subject(bytes_of(job));
  copy.set_epoch(epoch);
  copy.set_loss_alarm(reply.standing().loss_alarm());
  last_ = copy;
  if (reply.records().empty() || !std::ranges::all_of(reply.records(), is_key, &Record::key)) return;
  *copy.mutable_records() = reply.records();
  name_submission(copy);
  kept_.put(std::move(copy));
  make_due({job});
}

void Witness::on_peer_lost(const net::Peer& peer) {
  if (!last_ || std::ranges::count(caller_.replicas(), peer.address) == 0) return;
  if (to_ask_for_.size() > 1) to_ask_for_.pop_back();
  to_ask_for_.push_back(*last_);
  if (to_ask_for_.size() == 1) executor_.spawn(ask_for_outcomes());
}

Task<Reply> Witness::testify(Testimony testimony) {
  const std::string job = testimony.subject();
  Request request;
  request.set_root_epoch(testimony.epoch());
  *request.mutable_witness() = std::move(testimony);
  Reply reply;
  try {
    reply = co_await caller_.call(std::move(request), Duration{});
  } catch (const StoreError& error) {
    spdlog::debug("{}", error.what());
    reply = failure_reply(error.kind(), error.what());
    reply.set_more(error.worth_retrying());
  }
  if (!last_ || last_->subject() != job) co_return reply;
  if (reply.has_standing()) last_->set_loss_alarm(reply.standing().loss_alarm());
  // Each loss is told once.
  if (reply.results_may_be_lost()) last_.reset();
  co_return reply;
}

Task<> Witness::ask_for_outcomes() {
  for (; !to_ask_for_.empty(); to_ask_for_.pop_front()) {
    while ((co_await testify(to_ask_for_.front())).more()) co_await executor_.sleep(kOfferInterval / 4);
  }
}

void Witness::make_due(std::set<Hash> jobs) {
  due_.merge(jobs);
  if (!due_.empty() && !std::exchange(is_offering_, true))
    executor_.after({}, [this] { executor_.spawn(offer_due()); });
}

// It goes on at once only while that gets somewhere.
Task<> Witness::offer_due() {
  for (Hash job; !due_.empty();) {
    const auto next = due_.upper_bound(job);
    job = next == due_.end() ? *due_.begin() : *next;
    due_.erase(job);
    if (!co_await offer(job)) co_await executor_.sleep(kOfferInterval);
  }
  is_offering_ = false;
}

Task<bool> Witness::offer(Hash job) {
  Testimony brief = kept_.find(job).value_or(Testimony());
  for (Record& record : *brief.mutable_records()) std::string().swap(*record.mutable_value());
  Reply reply;
  if (!brief.records().empty()) reply = co_await testify(std::move(brief));
  bool has_given = false;
  if (!reply.wanted().empty()) {
    if (std::optional<Testimony> whole = kept_.find(job)) reply = co_await testify(std::move(*whole));
    has_given = !failed(reply) && reply.wanted().empty();
  }
  if (reply.more()) due_.insert(job);
  if (!due_.contains(job)) kept_.erase(job);
  co_return has_given || !reply.more();
}

}  // namespace lazuli::store
