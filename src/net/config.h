// The one file that a process needs to reach a cluster: where the replicas are, and who it is. With the
// cluster key it is the cluster's configuration; with a user's key it is that user's connection file. Both
// are TOML.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "net/peer.h"

namespace lazuli::net {

using Key = std::array<uint8_t, 32>;

struct Credential {
  Identity identity;
  Key key{};

  // A new, random cluster key.
  static Credential generate();
  // A user's key is a one-way function of the cluster key, the name and the serial. Throws Error if this is
  // not a member's credential, or the name is not valid.
  [[nodiscard]] Credential for_user(const Identity& user) const;
};

// 1 to 64 letters, digits, '.', '_' and '-'.
bool is_valid_user_name(std::string_view name);

struct ClusterConfig {
  struct Found {
    Address listed;
    // With the IP address 0 if this name alone gives a loopback address, as Debian has a machine's own do.
    Address real;
  };

  std::vector<Address> replicas;
  Credential credential;
  // Names the cluster in its replicas' folders. For a file without one, load() gives a one-way function of
  // its key, so it stays when the file is saved with another key. Users' files have none.
  std::optional<Hash> id;

  // Reads a file, or cluster.toml in a folder. Throws Error, naming the file and the fault.
  static ClusterConfig load(const std::filesystem::path& path);
  // Waits for the resolver, and leaves out the names that it does not know. Throws Error if it knows none.
  [[nodiscard]] std::vector<Found> find_replicas() const;
  // Writes a file that only its owner can read.
  void save(const std::filesystem::path& file) const;
};

inline constexpr std::string_view kClusterFileName = "cluster.toml";

}  // namespace lazuli::net
