// Puts a client's or a node's request to one replica after another, until one answers it. One thread.
//
// A replica must answer a ping before it gets a request. So a silent one costs little time, and a dead one
// cannot turn a plain refusal into an unknown outcome.
#pragma once

#include <optional>
#include <vector>

#include "store/rpc/rpc.h"

namespace lazuli::store {

class ReplicaCaller {
 public:
  static constexpr Duration kForever = Duration::max();

  // Throws Error if there are no replicas.
  ReplicaCaller(Rpc& rpc, std::vector<net::Address> replicas);

  // Has no effect once a replica has answered.
  void prefer(uint64_t choice);
  // The replica has just been heard from.
  void use(const net::Address& replica);
  // The next call tries another replica first.
  void move_on();
  // As call() for ever, but a refusal stands only once each replica has been asked. That is for blocks: while
  // replicas are upgraded one at a time, only some have the compiler that made them.
  Task<Reply> call_any(Request request);

  // Tries every replica, and goes on until `patience` has passed since the first failure or `*abandoned` is
  // set. Throws StoreError. The error is kUnknown if, and only if, a Commit may have taken effect.
  // A client does not wait long for a store that has turned it away.
  Task<Reply> call(Request request, Duration patience, const bool* abandoned = nullptr);

  [[nodiscard]] const std::vector<net::Address>& replicas() const { return replicas_; }
  // Whether a majority refuses this client's key.
  [[nodiscard]] bool is_turned_away() const;

 private:
  Rpc& rpc_;
  const std::vector<net::Address> replicas_;
  size_t current_ = 0;
  bool answering_ = false;
};

}  // namespace lazuli::store
