#include "memo/digest.h"

#include "base/sha256.h"

namespace lazuli::memo {

Digest Digest::of(Of kind, std::string_view bytes, std::string_view more_bytes) {
  const lazuli::Hash hash = sha256({{reinterpret_cast<const char*>(&kind), sizeof kind}, bytes, more_bytes});
  ByteReader in(hash.view());
  return read(in);
}

}  // namespace lazuli::memo
