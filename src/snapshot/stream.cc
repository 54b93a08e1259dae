#include "snapshot/stream.h"

#include <zstd.h>

#include <algorithm>

#include "base/error.h"

namespace lazuli::snapshot {
namespace {

constexpr int kLevel = -1;
constexpr size_t kBufferBytes = size_t{128} << 10;

size_t checked(size_t result) {
  if (ZSTD_isError(result) != 0)
    throw Error("a part of a snapshot is damaged: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

Output::Output(Sink sink)
    : sink_(std::move(sink)), context_(ZSTD_createCCtx(), ZSTD_freeCCtx), buffer_(kBufferBytes, 0) {
  checked(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kLevel));
  checked(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1));
}

void Output::write(std::string_view bytes) { compress(bytes, false); }

void Output::write_sized(std::string_view bytes) {
  const uint64_t size = bytes.size();
  write({reinterpret_cast<const char*>(&size), sizeof size});
  write(bytes);
}

void Output::finish() { compress({}, true); }

void Output::compress(std::string_view bytes, bool is_last) {
  ZSTD_inBuffer in{bytes.data(), bytes.size(), 0};
  for (size_t unflushed = 1; is_last ? unflushed > 0 : in.pos < in.size;) {
    ZSTD_outBuffer out{buffer_.data(), buffer_.size(), 0};
    unflushed =
        checked(ZSTD_compressStream2(context_.get(), &out, &in, is_last ? ZSTD_e_end : ZSTD_e_continue));
    if (out.pos > 0) sink_({buffer_.data(), out.pos});
  }
}

Input::Input(std::string_view compressed) : rest_(compressed), context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {}

size_t Input::expand(void* to, size_t most_bytes) {
  ZSTD_inBuffer in{rest_.data(), rest_.size(), 0};
  ZSTD_outBuffer out{to, most_bytes, 0};
  if (!has_ended_) has_ended_ = checked(ZSTD_decompressStream(context_.get(), &out, &in)) == 0;
  if (in.pos + out.pos == 0) throw Error("a part of a snapshot ends early");
  rest_.remove_prefix(in.pos);
  return out.pos;
}

void Input::read(void* to, size_t bytes) {
  for (size_t filled = 0; filled < bytes;) filled += expand(static_cast<char*>(to) + filled, bytes - filled);
}

std::string Input::read_sized() {
  uint64_t size = 0;
  read(&size, sizeof size);
  std::string bytes;
  while (bytes.size() < size) {
    const size_t more = std::min(size - bytes.size(), kBufferBytes);
    bytes.resize(bytes.size() + more);
    read(&bytes[bytes.size() - more], more);
  }
  return bytes;
}

void Input::finish() {
  char extra = 0;
  while (!has_ended_) {
    if (expand(&extra, 1) > 0) throw Error("a part of a snapshot is too long");
  }
}

}  // namespace lazuli::snapshot
