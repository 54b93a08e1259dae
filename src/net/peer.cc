#include "net/peer.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <limits>

#include "net/names.h"

namespace lazuli::net {
namespace {

constexpr int kAddressBytes = 6;

std::pair<std::string, uint16_t> split(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    throw Error("'{}' is not an address of the form HOST:PORT", text);
  }
  return {std::string(text.substr(0, colon)), static_cast<uint16_t>(port)};
}

}  // namespace

Address Address::parse(std::string_view text) {
  const auto [host, port] = split(text);
  return {resolve(host), port};
}

Address Address::parse_keeping_name(std::string_view text) {
  const auto [host, port] = split(text);
  in_addr number{};
  return {inet_aton(host.c_str(), &number) != 0 ? ntohl(number.s_addr) : stand_in_for(host), port};
}

std::string Address::host() const {
  if (std::optional<std::string> name = name_of(ip)) return *std::move(name);
  return fmt::format("{}.{}.{}.{}", ip >> 24, (ip >> 16) & 0xff, (ip >> 8) & 0xff, ip & 0xff);
}

std::string Address::str() const { return fmt::format("{}:{}", host(), port); }

Peer Peer::read(ByteReader& in) {
  uint64_t packed = 0;
  std::memcpy(&packed, in.raw(kAddressBytes).data(), kAddressBytes);
  return {{static_cast<uint32_t>(packed), static_cast<uint16_t>(packed >> 32)}, {in.word(), in.word()}};
}

Peer Peer::from_bytes(std::string_view raw) {
  if (raw.size() + sizeof(uint64_t) == kWireBytes)
    return from_bytes(std::string(raw).append(sizeof(uint64_t), '\0'));
  if (raw.size() != kWireBytes) throw Error("malformed data: a peer of {} bytes", raw.size());
  ByteReader in(raw);
  return read(in);
}

void Peer::write(ByteWriter& out) const {
  const uint64_t packed = address.ip | (uint64_t{address.port} << 32);
  out.raw({reinterpret_cast<const char*>(&packed), kAddressBytes});
  out.word(incarnation.low);
  out.word(incarnation.high);
}

std::string Peer::bytes() const {
  ByteWriter out;
  write(out);
  return out.take();
}

std::string Peer::str() const { return fmt::format("{}/{:016x}", address.str(), incarnation.low); }

}  // namespace lazuli::net
