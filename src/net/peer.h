// Names for processes. Plain values: copy, compare, hash and serialise them freely.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace lazuli::net {

// An IPv4 address and a port, in host byte order. A client does not listen, so its port is 0.
struct Address {
  uint32_t ip = 0;
  uint16_t port = 0;

  static constexpr uint32_t kFirstStandIn = 0xe0000000;
  static constexpr uint32_t kStandIns = 1 << 28;

  // Reads "host:port", resolving a host name. Throws Error.
  static Address parse(std::string_view text);
  // Likewise, but a name gets a stand-in for its IP address, as net/names.h explains.
  static Address parse_keeping_name(std::string_view text);
  static constexpr Address loopback(uint16_t port) { return {0x7f000001, port}; }

  [[nodiscard]] std::string host() const;
  [[nodiscard]] std::string str() const;
  [[nodiscard]] bool is_named() const { return ip - kFirstStandIn < kStandIns; }
  [[nodiscard]] bool is_loopback() const { return ip >> 24 == 127; }
  [[nodiscard]] bool same_machine(const Address& other) const { return ip == other.ip; }

  auto operator<=>(const Address&) const = default;

  template <typename H>
  friend H AbslHashValue(H state, const Address& address) {
    return H::combine(std::move(state), address.ip, address.port);
  }
};

// Random at each start of a process, and never 0. Nothing else tells its values from its predecessor's: see
// docs/identities.md.
struct Incarnation {
  constexpr Incarnation(uint64_t low = 0, uint64_t high = 0) : low(low), high(high) {}

  uint64_t low;  // Enough for a seed, or a hint.
  uint64_t high;

  auto operator<=>(const Incarnation&) const = default;
};

// One life of one process.
struct Peer {
  Address address;
  Incarnation incarnation;

  static constexpr size_t kWireBytes = 22;

  // Whoever listens at the address, in any incarnation. Its replies name its real incarnation.
  static constexpr Peer any_at(Address address) { return {address, 0}; }
  // Both throw Error on malformed input. The second also reads what releases up to 0.5.0 stored.
  static Peer read(ByteReader& in);
  static Peer from_bytes(std::string_view raw);

  void write(ByteWriter& out) const;
  // For a protobuf `bytes` field.
  [[nodiscard]] std::string bytes() const;
  [[nodiscard]] std::string str() const;
  [[nodiscard]] bool is_client() const { return address.port == 0; }

  auto operator<=>(const Peer&) const = default;

  template <typename H>
  friend H AbslHashValue(H state, const Peer& peer) {
    return H::combine(std::move(state), peer.address, peer.incarnation.low, peer.incarnation.high);
  }
};

// What a process proved about itself when it connected.
struct Identity {
  // Empty for a holder of the cluster key: a node, a replica or an operator.
  std::string user;
  // Tells a user's credentials apart, so that one can be revoked. Replicas check it; the transport does not.
  uint64_t serial = 0;

  [[nodiscard]] bool is_member() const { return user.empty(); }

  auto operator<=>(const Identity&) const = default;
};

}  // namespace lazuli::net
