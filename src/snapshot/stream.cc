#include "snapshot/stream.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <mutex>

#include "base/bytes.h"
#include "base/error.h"
#include "snapshot/packing.h"
#include "snapshot/team.h"

namespace lazuli::snapshot {
namespace {

constexpr int kLevel = -1;
constexpr size_t kMostExpansion = size_t{32} << 10;  // A whole block in four bytes.

size_t checked(size_t result) {
  if (ZSTD_isError(result) != 0)
    throw Error("a part of a snapshot is damaged: {}", ZSTD_getErrorName(result));
  return result;
}

class Compressor {
 public:
  Compressor() {
    checked(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kLevel));
    checked(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1));
  }

  std::string frame_of(const void* data, size_t bytes, uint64_t packed_words = 0) {
    constexpr size_t kHead = sizeof packed_words;
    buffer_.resize(std::max(buffer_.size(), kHead + ZSTD_compressBound(bytes)));
    std::memcpy(buffer_.data(), &packed_words, kHead);
    return buffer_.substr(0, kHead + checked(ZSTD_compress2(context_.get(), &buffer_[kHead],
                                                            buffer_.size() - kHead, data, bytes)));
  }

  // Packing would only hide the patterns of text.
  std::string frame_of(std::span<const uint64_t> words) {
    packed_.resize(most_packed_bytes(words.size()));
    const size_t bytes = pack(words, packed_.data());
    return bytes < words.size_bytes() / 4 * 3 ? frame_of(packed_.data(), bytes, words.size())
                                              : frame_of(words.data(), words.size_bytes());
  }

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string packed_;
  std::string buffer_;
};

}  // namespace

void Output::write_sized(std::string_view bytes) {
  const uint64_t size = bytes.size();
  unwritten_.append(reinterpret_cast<const char*>(&size), sizeof size).append(bytes);
}

void Output::write_frames(size_t count, size_t threads, const Fill& fill) {
  constexpr size_t kFramesPerHelper = 4;
  finish();
  std::atomic<size_t> begun = 0;
  std::mutex mutex;
  std::vector<std::string> frames(count);
  size_t passed = 0;
  const auto work = [&] {
    Compressor compressor;
    const auto words = std::make_unique_for_overwrite<std::array<uint64_t, kFrameWords>>();
    for (size_t number = begun++; number < count; number = begun++) {
      std::string frame = compressor.frame_of({words->data(), fill(number, words->data())});
      const std::scoped_lock lock(mutex);
      frames[number] = std::move(frame);
      while (passed < count && !frames[passed].empty()) sink_(std::move(frames[passed++]));
    }
  };
  Team team(threads, work);
  for (size_t helpers = count / kFramesPerHelper; helpers > 0; --helpers) team.grow();
  work();
  team.wait();
}

void Output::finish() {
  if (!unwritten_.empty()) sink_(Compressor().frame_of(unwritten_.data(), unwritten_.size()));
  unwritten_ = std::string();
}

Input::Input(std::string_view compressed) : rest_(compressed), context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {}

void Input::expand_frame() {
  if (rest_.size() < sizeof(uint64_t)) throw Error("a part of a snapshot ends early");
  const uint64_t packed_words = ByteReader(rest_).word();
  rest_.remove_prefix(sizeof packed_words);
  const size_t compressed_bytes = checked(ZSTD_findFrameCompressedSize(rest_.data(), rest_.size()));
  const uint64_t bytes = ZSTD_getFrameContentSize(rest_.data(), compressed_bytes);
  if (bytes / kMostExpansion > compressed_bytes || packed_words > Output::kFrameWords)
    throw Error("a part of a snapshot is malformed");
  frame_.resize(bytes);
  checked(ZSTD_decompressDCtx(context_.get(), frame_.data(), bytes, rest_.data(), compressed_bytes));
  rest_.remove_prefix(compressed_bytes);
  unread_ = frame_;
  if (packed_words == 0) return;
  words_.resize(packed_words);
  unpack(frame_, words_);
  unread_ = {reinterpret_cast<const char*>(words_.data()), packed_words * sizeof(uint64_t)};
}

std::string_view Input::take(size_t most_bytes) {
  while (unread_.empty()) expand_frame();
  const std::string_view taken = unread_.substr(0, most_bytes);
  unread_.remove_prefix(taken.size());
  return taken;
}

void Input::read(void* to, size_t bytes) {
  for (size_t filled = 0; filled < bytes;)
    filled += take(bytes - filled).copy(static_cast<char*>(to) + filled, bytes);
}

std::string Input::read_sized() {
  uint64_t size = 0;
  read(&size, sizeof size);
  std::string bytes;
  while (bytes.size() < size) bytes += take(size - bytes.size());
  return bytes;
}

void Input::finish() const {
  if (!unread_.empty() || rest_.find_first_not_of('\0') != std::string_view::npos)
    throw Error("a part of a snapshot is too long");
}

}  // namespace lazuli::snapshot
