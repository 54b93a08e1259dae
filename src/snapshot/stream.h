// The bytes of a part, which are one Zstandard frame. Each object is for one thread.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace lazuli::snapshot {

using Sink = std::function<void(std::string_view)>;

class Output {
 public:
  explicit Output(Sink sink);

  void write(std::string_view bytes);
  void write_sized(std::string_view bytes);
  void finish();

 private:
  void compress(std::string_view bytes, bool is_last);

  Sink sink_;
  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> context_;
  std::string buffer_;
};

// Every call throws Error if the bytes are damaged or end early.
class Input {
 public:
  explicit Input(std::string_view compressed);

  void read(void* to, size_t bytes);
  std::string read_sized();
  // Checks the frame's checksum.
  void finish();

 private:
  // Returns how many it has given.
  size_t expand(void* to, size_t most_bytes);

  std::string_view rest_;
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> context_;
  bool has_ended_ = false;
};

}  // namespace lazuli::snapshot
