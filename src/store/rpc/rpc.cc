#include "store/rpc/rpc.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "base/bytes.h"
#include "store/encoding.h"

namespace lazuli::store {
namespace {

enum class Type : uint8_t { kRequest = 1, kReply = 2 };

constexpr size_t kMaxUrgentBytes = size_t{64} << 10;
constexpr std::string_view kOtherEpochMessage = "the replicas' folders are not of one epoch and history";

// They tell nothing but what kind of folder a replica has.
bool crosses_epochs(const Request& request) { return request.has_meet() || request.has_recognise(); }

void send_by_size(net::Transport& transport, const net::Peer& to, std::string bytes) {
  const auto priority = bytes.size() > kMaxUrgentBytes ? net::Priority::kBulk : net::Priority::kUrgent;
  transport.send(to, net::Channel::kStore, std::move(bytes), priority);
}

}  // namespace

Reply failure_reply(StoreError::Kind kind, std::string_view message) {
  Reply reply;
  reply.set_failure(static_cast<uint32_t>(kind));
  reply.set_error(std::string(message));
  return reply;
}

StoreError error_of(const Reply& reply) {
  return {static_cast<StoreError::Kind>(reply.failure()), reply.error()};
}

Task<bool> succeeds(Task<> task) {
  try {
    co_await task;
    co_return true;
  } catch (const StoreError& error) {
    spdlog::debug("store: {}", error.what());
    co_return false;
  }
}

template <typename Body>
std::string Rpc::frame(const net::Peer& to, uint64_t call, const Body& body) const {
  ByteWriter header;
  header.byte(static_cast<uint8_t>(std::same_as<Body, Request> ? Type::kRequest : Type::kReply));
  header.varint(call);
  std::string bytes = header.take();
  std::optional<Stamp> stamp = gate_ == nullptr ? std::nullopt : gate_->stamp_for(to.address);
  // Two messages in a row are read as one, so the body need not be copied.
  if (stamp) {
    Body stamped;
    *stamped.mutable_stamp() = std::move(*stamp);
    stamped.AppendToString(&bytes);
  }
  body.AppendToString(&bytes);
  return bytes;
}

bool Rpc::lets_in(const net::Peer& from, const Stamp& stamp) {
  return gate_ == nullptr || gate_->lets_in(from.address, stamp);
}

Future<Reply> Rpc::call(const net::Peer& to, const Request& request, Duration timeout) {
  const uint64_t call = ++last_call_;
  Future<Reply> reply(executor_);
  const Executor::TimerId timer =
      executor_.after(timeout, [this, call, timeout] { time_out(call, timeout); });
  calls_.emplace(call, Call{to, net::Watch(transport_, to), timer, reply, crosses_epochs(request)});
  send_by_size(transport_, to, frame(to, call, request));
  return reply;
}

void Rpc::time_out(uint64_t call, Duration timeout) {
  Call& waiting = calls_.at(call);
  const Time moved = transport_.last_transfer(waiting.to);
  if (moved <= executor_.now() - timeout) {
    return finish(call, failure_reply(StoreError::Kind::kUnknown,
                                      waiting.to.address.str() + " did not answer in time"));
  }
  waiting.timeout =
      executor_.after(moved + timeout - executor_.now(), [this, call, timeout] { time_out(call, timeout); });
}

void Rpc::notify(const net::Peer& to, const Request& request) {
  transport_.send(to, net::Channel::kStore, frame(to, 0, request));
}

void Rpc::reply(const Incoming& to, const Reply& reply) {
  if (to.call != 0) send_by_size(transport_, to.from, frame(to.from, to.call, reply));
}

std::optional<Incoming> Rpc::on_message(const net::Message& message) {
  ByteReader in(message.bytes);
  const auto type = static_cast<Type>(in.byte());
  const uint64_t call = in.varint();
  if (type == Type::kRequest) {
    Incoming incoming{message.from, message.identity, call, decode<Request>(in.rest())};
    if (!message.identity.is_member() || lets_in(message.from, incoming.request.stamp()) ||
        crosses_epochs(incoming.request)) {
      return incoming;
    }
    reply(incoming, failure_reply(StoreError::Kind::kUnavailable, kOtherEpochMessage));
    return std::nullopt;
  }
  if (type != Type::kReply || !message.identity.is_member()) throw Error("malformed store message");
  const auto found = calls_.find(call);
  if (found != calls_.end() && found->second.to.address == message.from.address) {
    auto reply = decode<Reply>(in.rest());
    if (!lets_in(message.from, reply.stamp()) && !found->second.crosses_epochs)
      reply = failure_reply(StoreError::Kind::kUnknown, kOtherEpochMessage);
    reply.clear_stamp();
    finish(call, std::move(reply));
  }
  return std::nullopt;
}

void Rpc::on_peer_lost(const net::Peer& peer) {
  std::vector<uint64_t> lost;
  for (const auto& [number, call] : calls_) {
    if (call.to == peer) lost.push_back(number);
  }
  for (const uint64_t call : lost) {
    finish(call, failure_reply(StoreError::Kind::kUnknown, peer.address.str() + " is unreachable"));
  }
}

void Rpc::finish(uint64_t call, Reply reply) {
  const auto entry = calls_.extract(call);
  executor_.cancel(entry.mapped().timeout);
  entry.mapped().reply.set(std::move(reply));
}

}  // namespace lazuli::store
