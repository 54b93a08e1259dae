#include "graph/names/compression.h"

#include <zstd.h>

#include <memory>

#include "base/bytes.h"

namespace lazuli::graph {
namespace {

// Zstandard takes 150 to 600 MB of packets a second, and leaves a seventh to two thirds of them.
constexpr double kSlowBytesPerSecond = 200e6;
// A link shows its rate only once it has been full for a while. One this long is taken to be slow before
// that.
constexpr Duration kFarRoundTrip = 1200us;
constexpr int kLevel = 1;
constexpr size_t kLeastBytes = 1024;
// So a few bytes cannot claim much memory.
constexpr size_t kMostBytes = size_t{16} << 20;

}  // namespace

bool is_worth_compressing(const net::LinkEstimate& link) {
  return link.bytes_per_second < kSlowBytesPerSecond || link.round_trip >= kFarRoundTrip;
}

std::string compress(std::string_view bytes, bool tries) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string out(1, 0);
  if (tries && context && bytes.size() >= kLeastBytes && bytes.size() <= kMostBytes) {
    out.resize(bytes.size() - bytes.size() / 8);
    const size_t size =
        ZSTD_compressCCtx(context.get(), &out[1], out.size() - 1, bytes.data(), bytes.size(), kLevel);
    const bool has_fitted = ZSTD_isError(size) == 0;
    out.resize(has_fitted ? 1 + size : 1);
    out[0] = has_fitted ? 1 : 0;
  }
  if (out[0] == 0) out.append(bytes);
  return out;
}

std::string_view expand(std::string_view bytes, std::string& buffer) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  ByteReader in(bytes);
  if (in.byte() == 0) return in.rest();
  const std::string_view frame = in.rest();
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMostBytes || !context) throw Error("malformed graph message: a bad size of compressed bytes");
  buffer.resize(size);
  if (ZSTD_decompressDCtx(context.get(), buffer.data(), size, frame.data(), frame.size()) != size)
    throw Error("malformed graph message: bad compressed bytes");
  return buffer;
}

}  // namespace lazuli::graph
