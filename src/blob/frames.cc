// The words have been packed first if they expand to fewer bytes than their own.
#include "blob/frames.h"

#include <zstd.h>

#include <cstring>
#include <new>

#include "base/error.h"
#include "base/word_packing.h"

namespace lazuli::blob {
namespace {

constexpr int kLevel = -1;
constexpr size_t kMostExpansion = size_t{32} << 10;  // A whole block in four bytes.

size_t checked(size_t result) {
  if (ZSTD_isError(result) != 0)
    throw Error("a part of a snapshot is damaged: {}", ZSTD_getErrorName(result));
  return result;
}

template <typename T>
T* room_in(Scratch<T>& buffer, size_t count) {
  if (buffer.size() < count) buffer.resize(count);
  return buffer.data();
}

}  // namespace

FrameHead FrameHead::at(std::string_view bytes) {
  FrameHead head;
  if (bytes.size() >= sizeof head) std::memcpy(&head, bytes.data(), sizeof head);
  if (head.frame_bytes < sizeof head || head.frame_bytes > bytes.size())
    throw Error("a part of a snapshot ends early");
  return head;
}

Compressor::Compressor() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  if (!context_) throw std::bad_alloc();
}

std::string_view Compressor::frame_of(Words words, const Id& id) {
  constexpr size_t kSampleWords = 512;
  std::string_view bytes = bytes_of(words);
  // Packing would only hide the patterns of text.
  char* const packed = room_in(packed_, most_packed_bytes(words.size()));
  const Words sample = words.last(std::min(words.size(), kSampleWords));
  if (pack(sample, packed) < sample.size_bytes() / 4 * 3) {
    if (const size_t size = pack(words, packed); size < bytes.size()) bytes = {packed, size};
  }
  FrameHead head{sizeof head, words.size(), id};
  const size_t most_bytes = ZSTD_compressBound(bytes.size());
  char* const frame = room_in(frame_, sizeof head + most_bytes);
  head.frame_bytes += checked(
      ZSTD_compressCCtx(context_.get(), frame + sizeof head, most_bytes, bytes.data(), bytes.size(), kLevel));
  std::memcpy(frame, &head, sizeof head);
  return {frame, head.frame_bytes};
}

Expander::Expander() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  if (!context_) throw std::bad_alloc();
}

Words Expander::words_of(std::string_view frame) {
  const FrameHead head = FrameHead::at(frame);
  frame = frame.substr(sizeof head, head.frame_bytes - sizeof head);
  const uint64_t bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (bytes / kMostExpansion > frame.size() || head.words > bytes)
    throw Error("a part of a snapshot is malformed");
  const std::span words(room_in(words_, head.words), head.words);
  const bool is_packed = bytes != words.size_bytes();
  char* const to = is_packed ? room_in(packed_, bytes) : reinterpret_cast<char*>(words.data());
  checked(ZSTD_decompressDCtx(context_.get(), to, bytes, frame.data(), frame.size()));
  if (is_packed) unpack({to, bytes}, words);
  return words;
}

}  // namespace lazuli::blob
