#include "store/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/encoding.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxCopiedBytes = size_t{8} << 20;
constexpr Duration kOfferInterval = 1s;

}  // namespace

void Witness::on_acknowledged(const Hash& job, const Reply& reply) {
  last_ = job;
  if (reply.records().empty()) return;
  Testimony copy;
  copy.set_job(bytes_of(job));
  *copy.mutable_records() = reply.records();
  if (copied_bytes_ + copy.ByteSizeLong() > kMaxCopiedBytes) return;
  copied_bytes_ += copy.ByteSizeLong();
  copies_.push_back(std::move(copy));
  if (copies_.size() == 1) executor_.spawn(offer_copies());
}

void Witness::on_peer_lost(const net::Peer& peer) {
  if (!last_ || std::ranges::count(caller_.replicas(), peer.address) == 0) return;
  if (to_ask_for_.size() > 1) to_ask_for_.pop_back();
  to_ask_for_.push_back(*last_);
  if (to_ask_for_.size() == 1) executor_.spawn(ask_for_outcomes());
}

Task<Reply> Witness::testify(Testimony testimony) {
  const Hash job = Hash::from_bytes(testimony.job());
  Request request;
  *request.mutable_witness() = std::move(testimony);
  Reply reply;
  try {
    reply = co_await caller_.call(std::move(request), Duration{});
  } catch (const StoreError& error) {
    spdlog::debug("{}", error.what());
    reply.set_more(error.worth_retrying());
  }
  // Each loss is told once.
  if (reply.results_may_be_lost() && last_ == job) last_.reset();
  co_return reply;
}

Task<> Witness::ask_for_outcomes() {
  for (; !to_ask_for_.empty(); to_ask_for_.pop_front()) {
    Testimony testimony;
    testimony.set_job(bytes_of(to_ask_for_.front()));
    while ((co_await testify(testimony)).more()) co_await executor_.sleep(kOfferInterval / 4);
  }
}

Task<> Witness::offer_copies() {
  while (!copies_.empty()) {
    const Reply reply = co_await testify(copies_.front());
    Testimony copy = std::move(copies_.front());
    copies_.pop_front();
    if (reply.more()) {
      copies_.push_back(std::move(copy));
      if (!reply.results_may_be_lost()) co_await executor_.sleep(kOfferInterval);
    } else {
      copied_bytes_ -= copy.ByteSizeLong();
    }
  }
}

}  // namespace lazuli::store
