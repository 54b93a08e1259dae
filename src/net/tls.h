// TLS 1.3 with pre-shared keys and X25519, as a filter on bytes. The caller moves the ciphertext, so one
// system call can carry several records, and an idle session holds no buffers.
//
// The key's name in the handshake is "member" or "user NAME SERIAL". A member derives the user's key from it,
// so finishing the handshake proves the name. There are no certificates, tickets or early data.
//
// Not thread-safe. A context outlives its sessions.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "net/config.h"

namespace lazuli::net {

inline constexpr size_t kTlsRecordBytes = 16384;
// Each side then changes the key that it sends with. AES-GCM is safe for about 2^24 records under one.
inline constexpr size_t kTlsRecordsPerKey = size_t{1} << 16;

// The two ends differ in key or in wire version.
class Refusal : public Error {
 public:
  using Error::Error;
};

class TlsContext {
 public:
  TlsContext(Credential credential, bool accept_users);

 private:
  friend class TlsSession;

  Credential credential_;
  std::string key_name_;
  bool accept_users_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

class TlsSession {
 public:
  // All ciphertext for the peer is appended to `output`, which outlives the session.
  TlsSession(const TlsContext& context, bool dialled, std::string& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Gives the session ciphertext, which must stay valid until handshake or decrypt has used it all.
  void feed(std::string_view ciphertext) { input_ = ciphertext; }
  // Returns whether the handshake is over. Throws Error if it failed.
  bool handshake();
  // Returns nothing once the input is used up. Throws Error on damage.
  std::string_view decrypt(std::span<char> buffer);
  void encrypt(std::string_view plaintext);

  // After the handshake. Whoever answers a dial is a member.
  [[nodiscard]] const Identity& peer_identity() const { return peer_identity_; }

 private:
  friend class TlsContext;
  struct Callbacks;

  void throw_unless_waiting(int result);

  const TlsContext& context_;
  std::string_view input_;
  std::string& output_;
  Identity peer_identity_;
  size_t records_under_key_ = 0;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace lazuli::net
