#include "net/names.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <map>
#include <mutex>
#include <thread>

#include "base/hash.h"
#include "base/passing_error.h"
#include "base/time.h"

namespace lazuli::net {
namespace {

constexpr Duration kLookUpInterval = 1s;

struct Host {
  std::string name;
  uint32_t ip = 0;  // It outlasts a failure of the resolver.
  std::string failure = "its name has not been looked up yet";
  Time next_look_up;
};

struct Hosts {
  std::mutex mutex;
  std::map<uint32_t, Host> by_stand_in;

  Host& at(const Address& address) {
    const auto found = by_stand_in.find(address.ip);
    if (found == by_stand_in.end()) throw Error("the cluster's file does not list its name");
    return found->second;
  }
};

// Never destroyed, since the process does not wait for a look-up when it exits.
Hosts& hosts() {
  static auto* const kHosts = new Hosts;
  return *kHosts;
}

void refresh(const Address& address) {
  std::unique_lock lock(hosts().mutex);
  Host& host = hosts().at(address);
  lock.unlock();
  try {
    const uint32_t ip = resolve(host.name);
    lock.lock();
    host.ip = ip;
  } catch (const Error& error) {
    lock.lock();
    host.failure = error.what();
  }
  host.next_look_up = now() + kLookUpInterval;
}

}  // namespace

uint32_t resolve(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int failure = getaddrinfo(host.c_str(), nullptr, &hints, &found); failure != 0) {
    throw Error("cannot find an IPv4 address for '{}': {}", host, gai_strerror(failure));
  }
  const uint32_t ip = ntohl(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr);
  freeaddrinfo(found);
  return ip;
}

uint32_t stand_in_for(std::string_view name) {
  const Hash hash = Hash::of(absl::AsciiStrToLower(std::string(name)));
  const uint32_t ip = Address::kFirstStandIn + static_cast<uint32_t>(hash.prefix() % Address::kStandIns);
  const std::scoped_lock lock(hosts().mutex);
  hosts().by_stand_in.try_emplace(ip, Host{std::string(name)});
  return ip;
}

std::optional<std::string> name_of(uint32_t ip) {
  if (!Address{ip}.is_named()) return std::nullopt;
  const std::scoped_lock lock(hosts().mutex);
  const auto found = hosts().by_stand_in.find(ip);
  return found == hosts().by_stand_in.end() ? std::nullopt : std::optional(found->second.name);
}

Address look_up(const Address& address) {
  if (address.is_named()) refresh(address);
  return last_known(address);
}

Address last_known(const Address& address) {
  if (!address.is_named()) return address;
  const std::scoped_lock lock(hosts().mutex);
  Host& host = hosts().at(address);
  if (now() >= host.next_look_up) {
    try {
      std::thread(refresh, address).detach();
    } catch (const std::system_error& error) {
      throw PassingError("cannot look up '{}': {}", host.name, error.what());
    }
    host.next_look_up = kNever;
  }
  if (host.ip == 0) throw PassingError("{}", host.failure);
  return {host.ip, address.port};
}

}  // namespace lazuli::net
