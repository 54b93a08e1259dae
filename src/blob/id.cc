#include "blob/id.h"

#include <openssl/evp.h>
#include <sys/random.h>

#include <memory>

#include "base/descriptor.h"
#include "base/error.h"

namespace lazuli::blob {

Key Key::random() {
  Key key;
  if (getrandom(key.words.data(), sizeof key.words, 0) != sizeof key.words)
    throw Error("{}", system_reason());
  return key;
}

Id Key::id_of(Words blob) const {
  // A library of its own reads no configuration, which a worker could not open.
  static EVP_MAC* const kPoly1305 = EVP_MAC_fetch(OSSL_LIB_CTX_new(), "POLY1305", nullptr);
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context(
      kPoly1305 != nullptr ? EVP_MAC_CTX_new(kPoly1305) : nullptr, EVP_MAC_CTX_free);
  const auto bytes = [](const uint64_t* first) { return reinterpret_cast<const unsigned char*>(first); };
  Id id;
  size_t id_bytes = 0;
  if (!context || EVP_MAC_init(context.get(), bytes(words.data()), sizeof words, nullptr) != 1 ||
      EVP_MAC_update(context.get(), bytes(blob.data()), blob.size_bytes()) != 1 ||
      EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(id.data()), &id_bytes, sizeof id) != 1)
    throw Error("OpenSSL gives no Poly1305");
  return id;
}

}  // namespace lazuli::blob
