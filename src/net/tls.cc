#include "net/tls.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <optional>
#include <vector>

namespace lazuli::net {
namespace {

constexpr const char* kCipherName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<uint8_t, 2> kCipherCode{0x13, 0x01};
constexpr int kMostSecurityLevel = 3;  // 128 bits.

std::string key_name(const Identity& identity) {
  return identity.is_member() ? "member" : fmt::format("user {} {}", identity.user, identity.serial);
}

std::optional<Identity> parse_key_name(const std::string& name) {
  if (name == key_name({})) return Identity{};
  const std::vector<std::string> words = absl::StrSplit(name, ' ');
  uint64_t serial = 0;
  if (words.size() != 3 || words[0] != "user" || !is_valid_user_name(words[1]) ||
      !absl::SimpleAtoi(words[2], &serial)) {
    return std::nullopt;
  }
  return Identity{words[1], serial};
}

// OpenSSL takes an external key in the form of a session to resume.
SSL_SESSION* session_for(SSL* ssl, const Key& key) {
  SSL_SESSION* session = SSL_SESSION_new();
  LAZULI_CHECK(session != nullptr && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
               SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherCode.data())) == 1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

}  // namespace

struct TlsSession::Callbacks {
  static TlsSession& of(SSL* ssl) { return *static_cast<TlsSession*>(SSL_get_app_data(ssl)); }
  static TlsSession& of(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** name, size_t* size,
                       SSL_SESSION** session) {
    const TlsContext& context = of(ssl).context_;
    *name = reinterpret_cast<const unsigned char*>(context.key_name_.data());
    *size = context.key_name_.size();
    *session = session_for(ssl, context.credential_.key);
    return 1;
  }

  // Failing here ends the handshake, so only the first name that a client offers is ever considered.
  static int find_key(SSL* ssl, const unsigned char* name, size_t size, SSL_SESSION** session) {
    TlsSession& self = of(ssl);
    const Credential& cluster = self.context_.credential_;
    const std::optional<Identity> identity = parse_key_name({reinterpret_cast<const char*>(name), size});
    if (!identity || (!identity->is_member() && !self.context_.accept_users_)) return 0;
    self.peer_identity_ = *identity;
    *session = session_for(ssl, identity->is_member() ? cluster.key : cluster.for_user(*identity).key);
    return 1;
  }

  static int read(BIO* bio, char* buffer, size_t capacity, size_t* size) {
    std::string_view& input = of(bio).input_;
    BIO_clear_retry_flags(bio);
    *size = input.copy(buffer, capacity);
    input.remove_prefix(*size);
    if (*size == 0) BIO_set_retry_read(bio);
    return *size > 0 ? 1 : 0;
  }

  static int write(BIO* bio, const char* data, size_t size, size_t* written) {
    of(bio).output_.append(data, size);
    *written = size;
    return 1;
  }

  // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature.
  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* method() {
    static const BIO_METHOD* const kMethod = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "lazuli");
      LAZULI_CHECK(made != nullptr && BIO_meth_set_read_ex(made, read) == 1 &&
                   BIO_meth_set_write_ex(made, write) == 1 && BIO_meth_set_ctrl(made, control) == 1);
      return made;
    }();
    return kMethod;
  }
};

TlsContext::TlsContext(Credential credential, bool accept_users)
    : credential_(std::move(credential)),
      key_name_(key_name(credential_.identity)),
      accept_users_(accept_users),
      context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  LAZULI_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
               SSL_CTX_set_ciphersuites(context, kCipherName) == 1 &&
               SSL_CTX_set1_groups_list(context, "X25519") == 1 && SSL_CTX_set_num_tickets(context, 0) == 1);
  // The system's policy for TLS must not look like a wrong key.
  if (const auto newest = SSL_CTX_get_max_proto_version(context); newest != 0 && newest < TLS1_3_VERSION)
    throw Error("Lazuli needs TLS 1.3, which MaxProtocol in openssl.cnf forbids");
  if (const int level = SSL_CTX_get_security_level(context); level > kMostSecurityLevel)
    throw Error("Lazuli uses X25519 and AES-128, which security level {} in openssl.cnf forbids", level);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_psk_use_session_callback(context, TlsSession::Callbacks::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsSession::Callbacks::find_key);
}

TlsSession::TlsSession(const TlsContext& context, bool dialled, std::string& output)
    : context_(context), output_(output), ssl_(SSL_new(context.context_.get()), SSL_free) {
  BIO* bio = BIO_new(Callbacks::method());
  LAZULI_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  (dialled ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

bool TlsSession::handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) {
    throw_unless_waiting(result);
    return false;
  }
  if (SSL_session_reused(ssl_.get()) != 1) throw Refusal("it did not use the cluster's key");
  return true;
}

std::string_view TlsSession::decrypt(std::span<char> buffer) {
  if (input_.empty() && SSL_pending(ssl_.get()) == 0) return {};
  // SSL_get_error would blame this call for an error that other code left in the thread's queue.
  if (ERR_peek_error() != 0) ERR_clear_error();
  size_t size = 0;
  if (SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size) != 1) throw_unless_waiting(0);
  return {buffer.data(), size};
}

void TlsSession::encrypt(std::string_view plaintext) {
  records_under_key_ += (plaintext.size() + kTlsRecordBytes - 1) / kTlsRecordBytes;
  if (records_under_key_ > kTlsRecordsPerKey &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    records_under_key_ = 0;
  }
  size_t written = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written) != 1) throw_unless_waiting(0);
  LAZULI_CHECK(written == plaintext.size());
}

void TlsSession::throw_unless_waiting(int result) {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return;
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  if (reason == nullptr) reason = "closed";
  if (SSL_is_init_finished(ssl_.get()) == 1) throw Error("the stream was damaged (TLS: {})", reason);
  throw Refusal("the key was not accepted (TLS: {})", reason);
}

}  // namespace lazuli::net
