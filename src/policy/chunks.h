// Which chunk of a file a node asks for next, and of whom: see Note [Spreading stored data]. It reads no
// clock and sends nothing.
#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "base/time.h"

namespace lazuli::policy {

inline constexpr size_t kMostChunks = 4096;
using Chunks = std::bitset<kMostChunks>;

class ChunkPicker {
 public:
  // Requests that are under way and not late: in all, and to one peer.
  static constexpr size_t kWindow = 8;
  static constexpr size_t kPeerWindow = 3;
  // With nothing to ask its peers for so long, any node turns to the store.
  static constexpr Duration kStrandedAfter = 2s;
  // The source that has every chunk. The others are peers, which the caller numbers from 1.
  static constexpr size_t kStore = 0;

  struct Request {
    size_t source = 0;
    size_t chunk = 0;
    Time asked_at;
  };

  ChunkPicker(uint64_t seed, Time now) : random_(seed), served_at_(now) {}

  void on_offered(size_t source, size_t chunk);
  // It has answered a request with the chunk, or without.
  void on_answer(size_t source, size_t chunk, bool has_chunk, Time now);
  // Its requests are given up, and it has nothing until it offers it again.
  void on_lost(size_t source);

  // The next request to send, which then counts as under way. A seed turns to the store at once.
  std::optional<Request> pick(const Chunks& wanted, bool is_seed, Time now);
  // When pick() may give more, though nothing has happened.
  [[nodiscard]] Time next_change(Time now) const;
  [[nodiscard]] bool awaits_store() const;

 private:
  struct Load {
    size_t requests = 0;
    bool is_late = false;
  };

  [[nodiscard]] Duration patience() const;
  void forget_lost_requests(Time now);
  Request ask(size_t source, std::initializer_list<Chunks> choices, Time now);

  std::minstd_rand random_;
  std::vector<Chunks> offers_{1};  // By source.
  std::vector<Request> requests_;
  std::optional<Duration> usual_time_;  // Of a request.
  Time served_at_;                      // When a peer last had something that is wanted.
  size_t store_window_ = 1;
};

}  // namespace lazuli::policy
