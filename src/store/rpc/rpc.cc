#include "store/rpc/rpc.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "base/bytes.h"
#include "store/encoding.h"

namespace lazuli::store {
namespace {

enum class Type : uint8_t { kRequest = 1, kReply = 2 };

constexpr size_t kMaxUrgentBytes = size_t{64} << 10;

std::string frame(Type type, uint64_t call, const google::protobuf::MessageLite& body) {
  ByteWriter header;
  header.byte(static_cast<uint8_t>(type));
  header.varint(call);
  std::string bytes = header.take();
  body.AppendToString(&bytes);
  return bytes;
}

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

Future<Reply> Rpc::call(const net::Peer& to, const Request& request, Duration timeout) {
  const uint64_t call = ++last_call_;
  Future<Reply> reply(executor_);
  const Executor::TimerId timer =
      executor_.after(timeout, [this, call, timeout] { time_out(call, timeout); });
  calls_.emplace(call, Call{to, net::Watch(transport_, to), timer, reply});
  send_by_size(transport_, to, frame(Type::kRequest, call, request));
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
  transport_.send(to, net::Channel::kStore, frame(Type::kRequest, 0, request));
}

void Rpc::reply(const Incoming& to, const Reply& reply) {
  if (to.call != 0) send_by_size(transport_, to.from, frame(Type::kReply, to.call, reply));
}

std::optional<Incoming> Rpc::on_message(const net::Message& message) {
  ByteReader in(message.bytes);
  const auto type = static_cast<Type>(in.byte());
  const uint64_t call = in.varint();
  if (type == Type::kRequest) {
    return Incoming{message.from, message.identity, call, decode<Request>(in.rest())};
  }
  if (type != Type::kReply || !message.identity.is_member()) throw Error("malformed store message");
  const auto found = calls_.find(call);
  if (found != calls_.end() && found->second.to.address == message.from.address) {
    finish(call, decode<Reply>(in.rest()));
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
