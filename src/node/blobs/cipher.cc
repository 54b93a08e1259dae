#include "node/blobs/cipher.h"

#include <openssl/evp.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/error.h"

namespace lazuli::node {
namespace {

using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

unsigned char* bytes_of(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

Context transform(const Hash& key, uint64_t number, bool encrypts, std::string& text) {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int count = 0;
  LAZULI_CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, key.bytes.data(), nonce.data(),
                                 encrypts ? 1 : 0) == 1);
  LAZULI_CHECK(EVP_CipherUpdate(context.get(), bytes_of(text), &count, bytes_of(text),
                                static_cast<int>(text.size())) == 1);
  return context;
}

}  // namespace

std::string encrypt_piece(const Hash& key, uint64_t number, std::string& piece) {
  std::string tag(kTagBytes, 0);
  const Context context = transform(key, number, /*encrypts=*/true, piece);
  int count = 0;
  LAZULI_CHECK(EVP_CipherFinal_ex(context.get(), bytes_of(piece), &count) == 1);
  LAZULI_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag.data()) == 1);
  return tag;
}

void decrypt_piece(const Hash& key, uint64_t number, std::string& sealed) {
  if (sealed.size() < kTagBytes) throw Error("it is damaged");
  std::string tag = sealed.substr(sealed.size() - kTagBytes);
  sealed.resize(sealed.size() - kTagBytes);
  const Context context = transform(key, number, /*encrypts=*/false, sealed);
  int count = 0;
  if (EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) != 1 ||
      EVP_CipherFinal_ex(context.get(), bytes_of(sealed), &count) != 1)
    throw Error("it is damaged, or is not this job's");
}

}  // namespace lazuli::node
