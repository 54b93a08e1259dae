// The bytes of a part, which are Zstandard frames. A word before each says how many words are packed in it,
// or is 0 if they are not packed. Each object is for one thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

struct ZSTD_DCtx_s;

namespace lazuli::snapshot {

// It is called from one thread at a time.
using Sink = std::function<void(std::string)>;

class Output {
 public:
  // A frame stays in a core's own cache from being filled to being compressed.
  static constexpr size_t kFrameWords = size_t{32} << 10;
  // Writes at most kFrameWords, and returns their end. It is called from any thread.
  using Fill = std::function<uint64_t*(size_t number, uint64_t* to)>;

  explicit Output(Sink sink) : sink_(std::move(sink)) {}

  void write_sized(std::string_view bytes);
  // They reach the sink in order.
  void write_frames(size_t count, size_t threads, const Fill& fill);
  void finish();

 private:
  Sink sink_;
  std::string unwritten_;
};

// Every call throws Error if the bytes are damaged or end early.
class Input {
 public:
  explicit Input(std::string_view compressed);

  void read(void* to, size_t bytes);
  std::string read_sized();
  // Checks that nothing is left, but for any zeros after the last frame.
  void finish() const;

 private:
  // At least one.
  std::string_view take(size_t most_bytes);
  void expand_frame();

  std::string_view rest_;
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> context_;
  std::string frame_;
  std::vector<uint64_t> words_;
  std::string_view unread_;  // Of one of those two.
};

}  // namespace lazuli::snapshot
