// Requests and replies on Channel::kStore. One thread.
//
// A message is a byte for its type, a call number, and a Request or a Reply. The transport delivers a reply
// only to the incarnation that asked, so no reply can be mistaken for one to an earlier life's call.
#pragma once

#include <map>
#include <optional>

#include "net/transport.h"
#include "store/protocol.pb.h"
#include "store/rpc/executor.h"
#include "store/store_error.h"

namespace lazuli::store {

struct Incoming {
  net::Peer from;
  net::Identity identity;
  uint64_t call = 0;  // 0 if no reply is wanted.
  Request request;
};

Reply failure_reply(StoreError::Kind kind, std::string_view message);
inline bool failed(const Reply& reply) { return reply.failure() != 0; }
StoreError error_of(const Reply& reply);

// Whether the task ended without a StoreError. For work that will be tried again anyway.
Task<bool> succeeds(Task<> task);

// Stamps and screens the messages between replicas: see Note [Epochs].
class Gate {
 public:
  virtual ~Gate() = default;

  // Nothing for one that is no replica.
  [[nodiscard]] virtual std::optional<Stamp> stamp_for(const net::Address& to) const = 0;
  virtual bool lets_in(const net::Address& from, const Stamp& stamp) = 0;
};

class Rpc {
 public:
  // Calls are numbered from after `first_call`, which must differ between two that share a transport.
  Rpc(net::Transport& transport, Executor& executor, uint64_t first_call = 0)
      : transport_(transport), executor_(executor), last_call_(first_call) {}

  // A request that the gate turns away is refused, and never returned. Such a reply counts as a failure.
  void set_gate(Gate& gate) { gate_ = &gate; }

  // Sends at once. If the link breaks or the time runs out, the reply is a kUnknown failure. The time starts
  // again whenever a long message moves on that link, since the request or its reply may be it, or behind it.
  Future<Reply> call(const net::Peer& to, const Request& request, Duration timeout);
  // Wants no reply. Notices to one peer arrive in order.
  void notify(const net::Peer& to, const Request& request);
  void reply(const Incoming& to, const Reply& reply);

  // Consumes a reply, or returns a request. Throws Error if the message is malformed.
  std::optional<Incoming> on_message(const net::Message& message);
  void on_peer_lost(const net::Peer& peer);

  [[nodiscard]] net::Transport& transport() const { return transport_; }
  [[nodiscard]] Executor& executor() const { return executor_; }

 private:
  struct Call {
    net::Peer to;
    net::Watch watch;
    Executor::TimerId timeout;
    Future<Reply> reply;
    bool crosses_epochs = false;
  };

  template <typename Body>
  [[nodiscard]] std::string frame(const net::Peer& to, uint64_t call, const Body& body) const;
  bool lets_in(const net::Peer& from, const Stamp& stamp);
  void time_out(uint64_t call, Duration timeout);
  void finish(uint64_t call, Reply reply);

  net::Transport& transport_;
  Executor& executor_;
  Gate* gate_ = nullptr;
  uint64_t last_call_;
  std::map<uint64_t, Call> calls_;
};

}  // namespace lazuli::store
