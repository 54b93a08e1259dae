// Writes, copies and reads the files of parts in this node's vaults, for any node. Protocol logic, on the
// loop's thread.
//
// Note [Partners]
// No node needs a disk of its own. A writer sends its part to the first node that can take it, mostly itself.
// Unless that puts it in a shared folder, it has a few *partners* on other machines copy it. All of those are
// the file's *keepers*. A host reads from whichever node has a sound copy, and stores none.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "node/blobs/partners.h"

namespace lazuli::node {

class Keeper {
 public:
  using OnReply = Partners::OnReply;

  // It prefers the earlier vaults. There must be one.
  Keeper(net::Transport& transport, Partners& partners, std::vector<Vault*> vaults)
      : transport_(transport), partners_(partners), vaults_(std::move(vaults)) {}

  // Throws Error on a malformed one.
  void serve(const net::Peer& from, wire::PartRequest request, OnReply done);
  void on_peer_lost(const net::Peer& peer);
  // From now on its copies do not count towards those that a file should have.
  void drain() { is_draining_ = true; }
  // Those that have had a file spread since then. Their last snapshots do not count on this disk.
  [[nodiscard]] const std::set<Hash>& tended_jobs() const { return tended_jobs_; }
  void remove_unkept(const Hash& job, const wire::KeptFiles& kept, bool also_if_shared);

 private:
  using Key = std::pair<net::Peer, Vault::File>;  // With the node that it comes from.
  struct Target {
    Vault* vault = nullptr;
    std::shared_ptr<Vault::Draft> draft;
  };
  using OnOpen = std::function<void(const Target&, wire::PartReply)>;
  // A file that should be sound, and whose turn it is to be checked.
  struct Finished {
    Vault::File file;
    Hash hash;
    uint32_t turn = 0;
  };
  struct Spreading;

  // Gives the first reply without an obstacle, or else what all the vaults have said.
  void try_vaults(const std::function<void(Vault&, OnReply)>& attempt, OnReply done, size_t index = 0,
                  wire::PartReply refusal = {});
  void open(const Vault::File& file, const wire::Opening& terms, bool is_copy, const OnOpen& done);
  void write(const Key& key, wire::PartRequest request, const OnReply& done);
  void check(const Finished& file, OnReply done);
  void spread(const Finished& file, wire::PartRequest request, OnReply done);
  void ask_next_partner(const std::shared_ptr<Spreading>& spreading);
  void keep(const net::Peer& source, const Finished& file, OnReply done);
  void inherit(const net::Peer& source, const Finished& file, OnReply done);
  void copy(const net::Peer& source, wire::PartRequest read, const Target& target, const OnReply& done);

  net::Transport& transport_;
  Partners& partners_;
  std::vector<Vault*> vaults_;
  std::map<Key, std::pair<Target, net::Watch>> writing_;
  std::map<Key, std::vector<OnReply>> copying_;
  bool is_draining_ = false;
  std::set<Hash> tended_jobs_;
};

}  // namespace lazuli::node
