// The files of a part. Each is a series of frames in no order, and then perhaps zeros. The last frame of the
// newest has the *sections*, each after its size. The first of those names the frames of the part, in order.
// See Note [Bases]. Each object is for one thread, and starts others of its own.
#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "snapshot/stock.h"

namespace lazuli::snapshot {

// It gets whole frames, from several threads at once.
using Sink = std::function<void(std::string_view)>;

// A frame stays in a core's own cache from being filled to being compressed.
inline constexpr size_t kFrameWords = size_t{32} << 10;

class Output {
 public:
  // Gives a frame's words, which it may have put in a buffer of kFrameWords or more. It is called from any
  // thread, and perhaps twice.
  using Fill = std::function<Words(size_t number, Scratch<uint64_t>& buffer)>;

  // It brings the catalogue up to date.
  Output(Sink sink, Catalogue& catalogue, uint32_t epoch, size_t threads)
      : sink_(std::move(sink)), catalogue_(catalogue), epoch_(epoch), threads_(threads) {}

  void write_sized(std::string_view bytes) { sections_.sized(bytes); }
  // `fill` is called only by finish().
  void write_frames(size_t count, Fill fill);
  void finish();

 private:
  // Those that the catalogue lacks.
  void write_new(const std::vector<size_t>& numbers);

  Sink sink_;
  Catalogue& catalogue_;
  std::mutex catalogue_mutex_;
  uint32_t epoch_;
  size_t threads_;
  ByteWriter sections_;
  std::map<size_t, Fill> fills_;  // By the number of the first frame.
  std::vector<FrameId> ids_;
};

// Every call throws Error if the bytes are damaged or end early.
class Input {
 public:
  // It is called from any thread.
  using Use = std::function<void(size_t number, Words words)>;

  Input(Stock& stock, size_t threads);

  std::string_view read_sized() { return sections_.sized(); }
  void read_frames(size_t count, const Use& use);
  // These two are valid until the next call.
  Words read_frame();
  // The frame that is so many after the next. Unless `is_needed_again`, read_frames() then passes it over.
  Words read_ahead(size_t frames, bool is_needed_again);
  // Checks that nothing is left.
  void finish() const;

 private:
  Words expand(size_t number, Expander& expander);

  size_t threads_;
  Expander expander_;
  Expander sections_expander_;
  ByteReader sections_{{}};
  std::vector<Stock::Frame*> frames_;
  size_t frames_read_ = 0;
};

}  // namespace lazuli::snapshot
