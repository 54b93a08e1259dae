// What a Transport also is if its peers can be behind NAT, and so able to call in but not to be called.
#pragma once

#include "net/peer.h"

namespace lazuli::net {

class DialsBack {
 public:
  virtual ~DialsBack() = default;

  // Tries once to make Transport::has_dialled true, even if the peer has called in. If that fails, the
  // connection that the peer has opened stays.
  virtual void dial_back(const Peer& peer) = 0;
};

}  // namespace lazuli::net
