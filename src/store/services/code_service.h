// Turns programs into executables and blocks, compiling each once. One thread.
//
// Native code is only a cache: it is kept in memory here and on disk by the Compiler, and is sent to the
// peers so that the death of a replica costs no compilation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>

#include "store/records/quorum.h"
#include "store/rpc/turnstile.h"
#include "store/services/compiler.h"

namespace lazuli::store {

struct Compiled {
  Bundle bundle;
  absl::flat_hash_map<Hash, int> block_index;
  double seconds = 0;
};

// Whom a compilation is for. The cluster key has an empty name, and the replica itself no peer.
struct Asker {
  std::string user;
  std::optional<net::Peer> peer;
};

class CodeService {
 public:
  using Code = std::shared_ptr<const Compiled>;

  CodeService(Rpc& rpc, const Peers& peers, Quorum& quorum, Compiler& compiler)
      : rpc_(rpc), peers_(peers), quorum_(quorum), compiler_(compiler) {}

  // These throw StoreError: kRejected, with the compiler's message, if the program is wrong.
  // A user's compilations take turns, so that slow ones hold up nobody else. One ends when all who wait for
  // it have gone.
  Task<Code> compile(const Program& program, Compiler::Goal goal, const Asker& asker = {});
  Task<Code> code_of(const JobRecord& record);
  Task<Reply> answer_blocks(const GetBlocks& request);

  [[nodiscard]] bool is_cached(const Program& program) const;
  void on_peer_lost(const net::Peer& peer);
  void accept(SharedBundle shared);

  [[nodiscard]] const Compiler& compiler() const { return compiler_; }
  [[nodiscard]] uint64_t compilations() const { return compilations_; }

 private:
  struct Entry {
    Code code;
    std::list<Hash>::iterator use;
  };

  struct Wait {
    Hash key;
    std::optional<net::Peer> peer;
    net::Watch watch;
    Future<Code> code;  // Null once its peer has gone.
  };

  [[nodiscard]] Hash key_for(const Hash& program, Compiler::Goal goal) const;
  Code find(const Hash& key);
  Code remember(const Hash& key, Compiler::Result result);
  void finish(const Hash& key, Compiler::Result result);

  Rpc& rpc_;
  const Peers& peers_;
  Quorum& quorum_;
  Compiler& compiler_;
  std::map<Hash, Turnstile*> compiling_;  // Each holds a turn until it ends, whoever has gone meanwhile.
  std::list<Wait> waits_;
  std::map<std::string, Turnstile> turns_;  // By user.
  absl::flat_hash_map<Hash, Entry> cache_;
  std::list<Hash> uses_;  // The least recent first.
  size_t cached_bytes_ = 0;
  uint64_t compilations_ = 0;
};

}  // namespace lazuli::store
