#include "node/data_relay.h"

#include <algorithm>

namespace lazuli::node {

void DataRelay::ask(uint32_t data, const std::string& hash, DataCache::Done done) {
  const std::optional<net::Peer>& parent = tree_.parent();
  if (!parent || parent == failed_parent_ || tree_.is_orphaned()) return done(std::nullopt);
  const auto [found, is_new] = requests_.try_emplace({data, hash});
  found->second.waiting.push_back(std::move(done));
  if (!is_new) return;
  found->second.asked = *parent;
  wire::Control control;
  control.mutable_wants_chunk()->set_data(data);
  control.mutable_wants_chunk()->set_hash(hash);
  send_in_run(context_.transport, *parent, net::Channel::kJobs, run_, control.SerializeAsString());
}

const store::DataVersion& DataRelay::data_of(const wire::DataChunk& chunk) const {
  if (std::cmp_greater_equal(chunk.data(), spec_.data_size()) || chunk.hash().size() != sizeof(Hash))
    throw Error("malformed message: it names data that the job does not have");
  return spec_.data(static_cast<int>(chunk.data()));
}

void DataRelay::on_want(const net::Peer& from, const wire::DataChunk& want) {
  const auto answer = [this, from, want](std::optional<std::string> bytes) {
    wire::Control control;
    *control.mutable_chunk() = want;
    if (bytes) {
      bytes_sent_ += bytes->size();
      control.mutable_chunk()->set_bytes(std::move(*bytes));
    }
    send_in_run(context_.transport, from, net::Channel::kJobs, run_, control.SerializeAsString(),
                net::Priority::kBulk);
  };
  if (std::optional<std::string> bytes = context_.data.find(data_of(want), want.hash()))
    return answer(std::move(bytes));
  ask(want.data(), want.hash(), answer);
}

void DataRelay::on_chunk(const wire::DataChunk& chunk) {
  const store::DataVersion& data = data_of(chunk);
  const auto request = requests_.extract({chunk.data(), chunk.hash()});
  if (request.empty()) return;
  const bool is_good = chunk.has_bytes() && context_.data.accept(data, chunk.hash(), chunk.bytes());
  for (const DataCache::Done& done : request.mapped().waiting)
    done(is_good ? std::optional(chunk.bytes()) : std::nullopt);
}

void DataRelay::on_peer_lost(const net::Peer& peer) {
  if (std::ranges::none_of(requests_, [&](const auto& entry) { return entry.second.asked == peer; })) return;
  failed_parent_ = peer;
  give_up();
}

Time DataRelay::step(Time now) {
  Time next = kNever;
  for (auto& [name, request] : requests_) {
    request.deadline = std::min(request.deadline, now + kPatience);
    next = std::min(next, request.deadline);
    if (request.deadline <= now) failed_parent_ = request.asked;
  }
  if (next <= now) give_up();
  return next;
}

void DataRelay::give_up() {
  for (const auto& [name, request] : std::exchange(requests_, {})) {
    for (const DataCache::Done& done : request.waiting) done(std::nullopt);
  }
}

}  // namespace lazuli::node
