#include "policy/chunks.h"

#include <algorithm>

namespace lazuli::policy {
namespace {

constexpr Duration kFirstPatience = 2s;
constexpr Duration kLeastPatience = 250ms;
constexpr int kPatiencePerUsual = 4;
constexpr int kSmoothing = 8;
// A message can be lost with a link, and nobody is told.
constexpr Duration kLeastTimeToLose = 10s;

}  // namespace

void ChunkPicker::on_offered(size_t source, size_t chunk) {
  if (source >= offers_.size()) offers_.resize(source + 1);
  offers_[source].set(chunk);
}

void ChunkPicker::on_answer(size_t source, size_t chunk, bool has_chunk, Time now) {
  const auto found = std::ranges::find_if(
      requests_, [&](const Request& request) { return request.source == source && request.chunk == chunk; });
  if (found == requests_.end()) return;
  const Duration took = now - found->asked_at;
  requests_.erase(found);
  if (!has_chunk) return void(offers_[source].reset(chunk));
  // One slow answer must not excuse the next.
  usual_time_ = usual_time_ ? *usual_time_ + (std::min(took, patience()) - *usual_time_) / kSmoothing : took;
  if (source == kStore) store_window_ = std::min(store_window_ + 1, kWindow);
}

void ChunkPicker::on_lost(size_t source) {
  std::erase_if(requests_, [&](const Request& request) { return request.source == source; });
  if (source < offers_.size()) offers_[source].reset();
}

Duration ChunkPicker::patience() const {
  return usual_time_ ? std::max(kLeastPatience, kPatiencePerUsual * *usual_time_) : kFirstPatience;
}

// The store's client tries until it has an answer.
void ChunkPicker::forget_lost_requests(Time now) {
  const Time limit = now - std::max(kLeastTimeToLose, kPatiencePerUsual * patience());
  const auto is_lost = [&](const Request& request) {
    return request.source != kStore && request.asked_at <= limit;
  };
  for (auto lost = std::ranges::find_if(requests_, is_lost); lost != requests_.end();
       lost = std::ranges::find_if(requests_, is_lost))
    on_lost(lost->source);
}

std::optional<ChunkPicker::Request> ChunkPicker::pick(const Chunks& wanted, bool is_seed, Time now) {
  forget_lost_requests(now);
  std::vector<Load> loads(offers_.size());
  Chunks unasked = wanted;
  Chunks open = wanted;  // Also those that are late.
  Chunks of_store;
  size_t timely = 0;
  for (const Request& request : requests_) {
    const bool is_late = now >= request.asked_at + patience();
    ++loads[request.source].requests;
    loads[request.source].is_late |= is_late;
    unasked.reset(request.chunk);
    if (request.source == kStore) of_store.set(request.chunk);
    if (!is_late) open.reset(request.chunk);
    if (!is_late && request.source != kStore) served_at_ = now;
    timely += is_late ? 0 : 1;
  }
  if (timely >= kWindow) return std::nullopt;

  Chunks offered;
  Chunks common;
  size_t best = kStore;
  for (size_t count = 0, first = random_(); count + 1 < offers_.size(); ++count) {
    const size_t peer = 1 + (first + count) % (offers_.size() - 1);
    if (loads[peer].is_late) continue;
    common |= offered & offers_[peer];
    offered |= offers_[peer];
    if (loads[peer].requests < (best == kStore ? kPeerWindow : loads[best].requests) &&
        (offers_[peer] & open).any())
      best = peer;
  }
  if (best != kStore) {
    served_at_ = now;
    if (!is_seed) store_window_ = 1;
    const Chunks& own = offers_[best];
    return ask(best, {own & unasked & ~common, own & unasked, own & open}, now);
  }

  if (loads[kStore].requests >= store_window_ || (!is_seed && now < served_at_ + kStrandedAfter))
    return std::nullopt;
  // A single peer may be slow, and there is no other to compare it with.
  const Chunks left = open & ~of_store & (2 * timely < kWindow ? wanted : ~offered);
  if (left.none()) return std::nullopt;
  return ask(kStore, {left & unasked & ~offered, left}, now);
}

// Nodes that choose at random soon have different chunks, and so something to give each other.
ChunkPicker::Request ChunkPicker::ask(size_t source, std::initializer_list<Chunks> choices, Time now) {
  const Chunks& chunks = *std::ranges::find_if(choices, &Chunks::any);
  size_t chunk = 0;
  for (size_t left = random_() % chunks.count(); !chunks[chunk] || left-- > 0;) ++chunk;
  return requests_.emplace_back(Request{source, chunk, now});
}

Time ChunkPicker::next_change(Time now) const {
  Time next = served_at_ + kStrandedAfter > now ? served_at_ + kStrandedAfter : kNever;
  for (const Request& request : requests_) {
    if (const Time late_at = request.asked_at + patience(); late_at > now) next = std::min(next, late_at);
  }
  return next;
}

bool ChunkPicker::awaits_store() const { return std::ranges::count(requests_, kStore, &Request::source) > 0; }

}  // namespace lazuli::policy
