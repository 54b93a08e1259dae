// A *frame* is a blob as a file has it: a head, and then its bytes, compressed by Zstandard. Each object is
// for one thread.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "blob/id.h"
#include "blob/scratch.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace lazuli::blob {

struct FrameHead {
  // Throws Error unless the whole frame is there.
  static FrameHead at(std::string_view bytes);

  uint64_t frame_bytes = 0;  // With this head.
  uint64_t words = 0;
  Id id{};
};

// What either gives is valid until its next call.
class Compressor {
 public:
  Compressor();
  std::string_view frame_of(Words words, const Id& id);

 private:
  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> context_;
  Scratch<char> packed_;
  Scratch<char> frame_;
};

class Expander {
 public:
  Expander();
  // Throws Error if it is malformed. The caller checks the id.
  Words words_of(std::string_view frame);

 private:
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> context_;
  Scratch<char> packed_;
  Scratch<uint64_t> words_;
};

}  // namespace lazuli::blob
