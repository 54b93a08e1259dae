#include "sched/members/members.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"

namespace lazuli::sched {

Members::Members(std::vector<net::Peer> sorted)
    : peers_(std::make_shared<const std::vector<net::Peer>>(std::move(sorted))),
      digest_(Hash::of(encode()).prefix()) {}

Members Members::decode(std::string_view bytes) {
  std::vector<net::Peer> peers;
  for (ByteReader in(bytes); !in.done();) peers.push_back(net::Peer::read(in));
  if (std::ranges::adjacent_find(peers, std::greater_equal{}) != peers.end())
    throw Error("malformed list of nodes: it is out of order");
  return Members(std::move(peers));
}

std::string Members::encode() const {
  ByteWriter out;
  for (const net::Peer& peer : *peers_) peer.write(out);
  return out.take();
}

std::span<const net::Peer> Members::on_machine_of(const net::Peer& peer) const {
  return std::ranges::equal_range(*peers_, peer.address.ip, {},
                                  [](const net::Peer& member) { return member.address.ip; });
}

}  // namespace lazuli::sched
