// Hosts that are known by name, and whose addresses may change. Thread-safe.
//
// Such a host has a stand-in for its IP address, which every process derives from the name. It lies in the
// multicast range, where nothing can listen. So only the code that dials knows where the host is today.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "net/peer.h"

namespace lazuli::net {

// Waits for the system's resolver. Throws Error.
uint32_t resolve(const std::string& host);

uint32_t stand_in_for(std::string_view name);
// Empty for any other address, and for a stand-in that only other processes have made.
std::optional<std::string> name_of(uint32_t ip);

// These two give the real address behind a named one, and leave any other as it is. They throw Error.
// This one waits for the resolver.
Address look_up(const Address& address);
// This one gives its last answer, and asks it again in the background.
Address last_known(const Address& address);

}  // namespace lazuli::net
