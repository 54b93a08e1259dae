#include "node/snapshots/cipher.h"

#include <openssl/evp.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/error.h"

namespace lazuli::node {
namespace {

using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

unsigned char* bytes_of(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// Turns `from` into the start of `to`.
Context transform(const Hash& key, uint64_t number, bool encrypts, std::string_view from, std::string& to) {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int count = 0;
  LAZULI_CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, key.bytes.data(), nonce.data(),
                                 encrypts ? 1 : 0) == 1);
  LAZULI_CHECK(EVP_CipherUpdate(context.get(), bytes_of(to), &count,
                                reinterpret_cast<const unsigned char*>(from.data()),
                                static_cast<int>(from.size())) == 1);
  return context;
}

}  // namespace

std::string encrypt_piece(const Hash& key, uint64_t number, std::string_view piece) {
  std::string sealed(piece.size() + kTagBytes, 0);
  const Context context = transform(key, number, /*encrypts=*/true, piece, sealed);
  int count = 0;
  LAZULI_CHECK(EVP_CipherFinal_ex(context.get(), bytes_of(sealed), &count) == 1);
  LAZULI_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, &sealed[piece.size()]) ==
               1);
  return sealed;
}

std::string decrypt_piece(const Hash& key, uint64_t number, std::string_view sealed) {
  if (sealed.size() < kTagBytes) throw Error("it is damaged");
  std::string piece(sealed.size() - kTagBytes, 0);
  std::string tag(sealed.substr(piece.size()));
  const Context context = transform(key, number, /*encrypts=*/false, sealed.substr(0, piece.size()), piece);
  int count = 0;
  if (EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) != 1 ||
      EVP_CipherFinal_ex(context.get(), bytes_of(piece), &count) != 1)
    throw Error("it is damaged, or is not this job's");
  return piece;
}

}  // namespace lazuli::node
