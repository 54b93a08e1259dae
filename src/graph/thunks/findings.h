// Spreads the values that grow below a tree's recipe. Evaluators call the Interceptor; the rest is the
// loop's.
//
// Note [Findings]
// Such a thunk has no address, and most nodes have yet to grow it. So it goes by its key: see thunk_keys.h. A
// *finding* is a key with its small value. An evaluator that enters a thunk of a code that is worth it looks
// the key up, and if it has to evaluate the thunk after all, the other nodes get the finding.
//
// Findings go up and down the job's tree. A node takes part once it has such a code, and is then sent what it
// has missed. While too few are read to pay for them, the root has all rest. Nothing waits for a finding, and
// any may be lost.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "graph/thunks/thunk_keys.h"
#include "machine/interceptor.h"

namespace lazuli::graph {

struct Tables;

class Findings : private machine::Interceptor, private heap::Roots {
 public:
  explicit Findings(Tables& tables);
  ~Findings() override;

  // Throws Error on malformed input.
  void on_item(ByteReader& in, PeerId from);
  void on_peer_lost(PeerId peer);
  // Returns when to call it again.
  Time step(Time now);
  void shed();
  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  // The first byte of an item. The number of hits below its sender follows, and then findings.
  enum class Word : uint8_t { None, Join, Rest, Resume };

  // Findings, each a sized key and a sized value.
  struct Batch {
    std::string bytes;
    PeerId from = kSelf;
  };
  struct alignas(128) Shard {
    SpinLock lock;
    absl::flat_hash_map<std::string_view, std::string_view> values;  // Into batches_.
  };
  struct Open {
    Value thunk;  // Weak.
    size_t key_end = 0;
    int64_t most_words = 0;
    bool is_gone = false;
  };
  struct alignas(128) Finder {
    ThunkKeys keys;
    bool has_names = false;
    std::vector<Open> open;
    std::string open_keys;
    ByteWriter value;
    ByteWriter found;
    uint64_t hits = 0;
    uint64_t misses = 0;
  };
  // One that asked for findings.
  struct Reader {
    uint64_t next = 0;   // The number of the first batch that it has not been sent.
    bool rests = false;  // As it was last told.
    Time free_at{};
  };

  std::optional<Value> intercept(Value thunk, Header header) override;
  void after_run() override;
  void sweep(heap::Collector& collector) override;

  Shard& shard_of(std::string_view key);
  void file(const Batch& batch);
  void add(Batch batch);
  void choose_codes(Time now);
  void weigh(Time now);
  [[nodiscard]] PeerId upstream();
  void send_up();
  bool send_down(Time now);
  // Of the batches from `next` on, which it advances.
  std::string gather(uint64_t& next, PeerId to, size_t most_bytes) const;
  void send(PeerId to, Word word, std::string_view findings);

  Tables& tables_;
  std::vector<Finder> finders_;
  std::unique_ptr<std::array<Shard, 16>> shards_;
  std::deque<Batch> batches_;
  uint64_t first_batch_ = 0;         // The number of batches_.front().
  std::atomic<uint64_t> filed_ = 0;  // The first that no evaluator has begun to put in the shards.
  size_t bytes_ = 0;

  Codes codes_{};
  std::array<int64_t, std::tuple_size_v<Codes>> most_words_{};  // Of each one's findings.
  Duration cost_{};                                             // Of the dearest.
  uint64_t hits_ = 0;                                           // These two are since the last weighing.
  uint64_t handled_ = 0;
  Time rests_until_{};  // Below the root, kNever until it is told otherwise.
  Duration next_rest_;

  absl::btree_map<PeerId, Reader> readers_;
  PeerId joined_ = kNoPeer;  // kSelf once that peer is lost.
  uint64_t next_up_ = 0;
  Time step_at_{};
  uint64_t runs_at_step_ = 0;
};

}  // namespace lazuli::graph
