#include "net/config.h"

#include <absl/strings/ascii.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/file.h"
#include "base/passing_error.h"
#include "net/names.h"

namespace lazuli::net {
namespace {

constexpr int64_t kFormatVersion = 1;
constexpr size_t kMaxUserNameBytes = 64;
constexpr size_t kMaxFileBytes = 1 << 16;

template <typename T>
T required(const toml::table& table, std::string_view key) {
  const std::optional<T> value = table[key].value<T>();
  if (!value) throw Error("'{}' is missing or has the wrong type", key);
  return *value;
}

std::vector<Address> parse_replicas(const toml::table& table) {
  const toml::array* list = table["replicas"].as_array();
  if (list == nullptr || list->empty()) throw Error("'replicas' must be a list of addresses");
  std::vector<Address> replicas;
  for (const toml::node& item : *list)
    replicas.push_back(Address::parse_keeping_name(item.value_or(std::string())));
  if (std::set(replicas.begin(), replicas.end()).size() != replicas.size()) {
    throw Error("'replicas' lists an address twice");
  }
  return replicas;
}

Credential parse_credential(const toml::table& table) {
  Credential credential;
  try {
    credential.key = Hash::from_hex(required<std::string>(table, "key")).bytes;
  } catch (const Error&) {
    throw Error("'key' must be 64 hexadecimal digits");
  }
  if (table.contains("user") || table.contains("serial")) {
    credential.identity.user = required<std::string>(table, "user");
    credential.identity.serial = static_cast<uint64_t>(required<int64_t>(table, "serial"));
    if (!is_valid_user_name(credential.identity.user)) throw Error("'user' is not a valid name");
  }
  return credential;
}

Hash parse_id(const toml::table& table, const Key& key) {
  if (!table.contains("id")) return Hash::of(Hash::of("lazuli cluster " + Hash{key}.hex()).view());
  try {
    return Hash::from_hex(required<std::string>(table, "id"));
  } catch (const Error&) {
    throw Error("'id' must be 64 hexadecimal digits");
  }
}

ClusterConfig parse(const std::string& text) {
  const toml::table table = toml::parse(text);
  if (const auto version = required<int64_t>(table, "version"); version != kFormatVersion) {
    throw Error("it has format version {}, and this program reads version {}", version, kFormatVersion);
  }
  ClusterConfig config{parse_replicas(table), parse_credential(table)};
  if (config.credential.identity.is_member()) config.id = parse_id(table, config.credential.key);
  std::ignore = config.find_replicas();
  return config;
}

}  // namespace

Credential Credential::generate() {
  Credential credential;
  LAZULI_CHECK(RAND_priv_bytes(credential.key.data(), static_cast<int>(credential.key.size())) == 1);
  return credential;
}

Credential Credential::for_user(const Identity& user) const {
  if (!identity.is_member()) throw Error("only the cluster key can make a user's credential");
  if (!is_valid_user_name(user.user)) {
    throw Error("a user's name is 1 to {} letters, digits, '.', '_' and '-'", kMaxUserNameBytes);
  }
  const std::string label = fmt::format("lazuli user {} {}", user.user, user.serial);
  Credential derived{user};
  LAZULI_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                    reinterpret_cast<const uint8_t*>(label.data()), label.size(), derived.key.data(),
                    nullptr) != nullptr);
  return derived;
}

bool is_valid_user_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxUserNameBytes && std::ranges::all_of(name, [](char c) {
    return absl::ascii_isalnum(static_cast<unsigned char>(c)) || c == '.' || c == '_' || c == '-';
  });
}

ClusterConfig ClusterConfig::load(const std::filesystem::path& path) {
  std::error_code failure;
  const std::filesystem::path file = is_directory(path, failure) ? path / kClusterFileName : path;
  std::string text;
  try {
    text = read_file(file, kMaxFileBytes);
  } catch (const Error& error) {
    // As for want of descriptors, or while a network folder is away.
    if (access(file.c_str(), R_OK) == 0 ? !is_directory(file, failure)
                                        : errno == EIO || errno == ESTALE || errno == ETIMEDOUT ||
                                              errno == ENOTCONN || errno == EHOSTDOWN)
      throw PassingError("{}", error.what());
    throw;
  }
  if (text.size() > kMaxFileBytes) {
    throw Error("{} is too large to be a cluster's configuration", file.string());
  }
  try {
    return parse(text);
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  } catch (const PassingError& error) {
    throw PassingError("{}: {}", file.string(), error.what());
  } catch (const Error& error) {
    throw Error("{}: {}", file.string(), error.what());
  }
}

std::vector<ClusterConfig::Found> ClusterConfig::find_replicas() const {
  std::vector<Found> found;
  for (const Address& replica : replicas) {
    try {
      found.push_back({replica, look_up(replica)});
    } catch (const Error&) {
      if (found.empty() && replica == replicas.back()) throw;
    }
  }
  if (std::ranges::count_if(found, &Address::is_loopback, &Found::real) > 1) return found;
  for (Found& each : found) {
    if (each.listed.is_named() && each.real.is_loopback()) each.real.ip = 0;
  }
  return found;
}

void ClusterConfig::save(const std::filesystem::path& file) const {
  toml::array addresses;
  for (const Address& replica : replicas) addresses.push_back(replica.str());
  toml::table table{
      {"version", kFormatVersion}, {"replicas", addresses}, {"key", Hash{credential.key}.hex()}};
  if (!credential.identity.is_member()) {
    table.insert("user", credential.identity.user);
    table.insert("serial", static_cast<int64_t>(credential.identity.serial));
  } else if (id) {
    table.insert("id", id->hex());
  }
  std::ostringstream text;
  text << "# Access to a Lazuli cluster. The key is a secret.\n" << table << '\n';
  save_file(file, text.str(), 0600);
}

}  // namespace lazuli::net
