// Sees, and loses, the requests in a simulated store.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "store/records/note.h"
#include "unit/store/world.h"

namespace lazuli::store {

// Calls `keeps` with each request as it arrives. One that it does not keep is lost.
inline void tap_requests(
    World& world, std::function<bool(const net::Address&, const net::Message&, const Request&)> keeps) {
  world.network.set_tap([keeps = std::move(keeps)](const net::Address& receiver, net::Message& message) {
    constexpr uint8_t kRequest = 1;
    ByteReader in(message.bytes);
    if (in.byte() != kRequest) return;
    in.varint();
    if (keeps(receiver, message, decode<Request>(in.rest()))) return;
    // An empty request that wants no answer.
    message.bytes = {kRequest, 0};
  });
}

inline bool writes(const Request& request, char kind) {
  return std::ranges::any_of(request.write().records(),
                             [&](const Record& record) { return record.key()[0] == kind; });
}

// The first record of the kind that replica 0 writes reaches its own disk alone, and then its machine is
// lost. Until then the client can reach no other.
inline void lose_replica_0_at(World& world, const World::User& client, char kind) {
  const std::vector<net::Address>& replicas = world.store.addresses();
  for (const size_t other : {1, 2}) world.network.cut(client.address, replicas[other]);
  tap_requests(
      world, [&world, &replicas, kind, has_struck = false](
                 const net::Address& receiver, const net::Message& message, const Request& request) mutable {
        if (!has_struck && writes(request, kind)) {
          has_struck = true;
          world.network.at(world.network.now() + 20ms, [&world] {
            world.store.kill(0);
            world.network.heal();
          });
        }
        const bool involves_0 = (message.from.address == replicas[0]) != (receiver == replicas[0]);
        return !(has_struck && involves_0 && message.identity.is_member() && !request.has_ping());
      });
}

inline void bring_replica_0_back(World& world) {
  world.network.set_tap(nullptr);
  world.store.start(0);
  world.network.run_for(5s);
}

inline Request hold_of(const Hash& job, bool is_held) {
  Request request;
  request.mutable_hold()->set_job(bytes_of(job));
  request.mutable_hold()->set_is_held(is_held);
  return request;
}

inline Request quota_of(const std::string& user, std::optional<uint64_t> bytes) {
  Request request;
  request.mutable_set_allowance()->mutable_allowance()->set_user(user);
  request.mutable_set_allowance()->set_ends_quota(!bytes);
  if (bytes) request.mutable_set_allowance()->mutable_allowance()->set_quota_bytes(*bytes);
  return request;
}

// Whether the request is a merge that no client's request waits for.
inline bool is_usual_merge(const Request& request) {
  return request.has_merge() && !request.merge().has_gaps();
}

inline Request sweep_of(Duration least_age) {
  Request request;
  request.mutable_sweep_uploads()->set_least_age_ms(least_age / 1ms);
  return request;
}

inline Reply ask(World& world, const Request& request) {
  return world.run(world.admin(), world.admin().session->ask(request));
}

// As a write of replica 0's that reaches all three.
inline void plant(World& world, const Record& record) {
  Request request;
  *request.mutable_write()->add_records() = record;
  const Pedigree pedigree = read_note(world.store.disk(0).table().note()).value().pedigree();
  request.mutable_stamp()->set_epoch(pedigree.epoch().id());
  request.mutable_stamp()->set_term(pedigree.term());
  const std::vector<net::Address>& replicas = world.store.addresses();
  for (const net::Address& replica : replicas) {
    world.network.transport(replicas[0])
        .send(net::Peer::any_at(replica), net::Channel::kStore,
              std::string{1, 0} + request.SerializeAsString());
  }
  world.network.run_for(1s);
}

inline Source source_of(const std::string& name, const std::string& text) {
  Source source;
  source.set_module(name);
  source.set_text(text);
  return source;
}

}  // namespace lazuli::store
