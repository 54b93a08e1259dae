// Copies of large parts on other nodes' disks, for a cluster with no shared folder. Protocol logic, on the
// loop's thread. It belongs to no run, since the files outlive those.
//
// Note [Partners]
// A part's *keepers* are its writer and a few partners on other machines. There is one way to move a file: a
// node *pulls* it from another into its own vault, still encrypted. The writer asks its partners to do that,
// and a host does it to restore a part that it lacks. A keeper that has been started again is another peer,
// so a host asks every node in the end.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "net/transport.h"
#include "node/node.pb.h"
#include "node/snapshots/vault.h"
#include "store/node_link.h"

namespace lazuli::node {

void remove_unkept(Vault& vault, const Hash& job, const wire::KeptFiles& kept);

class Partners {
 public:
  static constexpr const char* kNoKeeper = "one of its parts is on the disk of no node that is here";

  // The other node, and the file's job and name.
  using Key = std::tuple<net::Peer, Hash, std::string>;
  using Done = std::function<void(bool is_whole)>;
  // There is nothing if the file has gone, and no keeper if the vault is shared.
  using Spread = std::function<void(const std::optional<std::vector<net::Peer>>& keepers)>;

  Partners(net::Transport& transport, const store::NodeLink& store, Vault& vault)
      : transport_(transport), store_(store), vault_(vault) {}

  // For a file that this node has finished. Another stands in for each partner that fails, while there is
  // one.
  void spread(const Hash& job, const std::string& name, std::vector<wire::KeptFiles> kept, Spread done);
  // Other nodes, the likeliest first.
  [[nodiscard]] std::deque<net::Peer> likely_keepers(const store::SnapshotPart& file) const;
  void pull(const Key& key, Done done);

  // Throws Error on a malformed one.
  void on_message(const net::Peer& from, wire::PartMessage message);
  void on_peer_lost(const net::Peer& peer);

 private:
  struct Spreading;

  struct Pull {
    net::Watch watch;
    std::shared_ptr<Vault::Draft> draft;
    Done done;
    uint64_t asked_bytes = 0;
    uint64_t got_bytes = 0;
  };
  struct Plea {
    net::Watch watch;
    Done done;
  };

  void ask_next_partner(const std::shared_ptr<Spreading>& spreading);
  void keep(const Key& key);
  void ask_for_range(const Key& key, Pull& pull);
  void on_range(const Key& key, wire::FileRange range);
  void give_up(const Key& key);
  void send(const Key& key, wire::PartMessage message);

  net::Transport& transport_;
  const store::NodeLink& store_;
  Vault& vault_;
  std::map<Key, Pull> pulls_;
  std::map<Key, Plea> pleas_;
};

}  // namespace lazuli::node
