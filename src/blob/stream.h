// The files of a part. Each is a series of frames in no order, and then perhaps zeros. The last frame of the
// newest has the key, the ids of the part's blobs in order, and the *sections*, each after its size. See Note
// [Bases]. Each object is for one thread, and starts others of its own.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "blob/stock.h"

namespace lazuli::blob {

// It gets whole frames, from several threads at once.
using Sink = std::function<void(std::string_view)>;

// A frame stays in a core's own cache from being filled to being compressed.
inline constexpr size_t kFrameWords = size_t{32} << 10;

class Output {
 public:
  struct Filled {
    Words words;
    bool is_opaque = false;
  };
  // Gives a blob, which it may have put in the buffer. It is called from any
  // thread, and perhaps twice.
  using Fill = std::function<Filled(size_t number, Scratch<uint64_t>& buffer)>;

  // It brings the catalogue up to date.
  Output(Sink sink, Catalogue& catalogue, uint32_t file, size_t threads)
      : sink_(std::move(sink)), catalogue_(catalogue), file_(file), threads_(threads) {}

  void write_sized(std::string_view bytes) { sections_.sized(bytes); }
  // Returns the number of the first. `fill` is called only by finish().
  size_t write_blobs(size_t count, Fill fill);
  // The caller knows what that blob would come to. It is then not filled while a base has it.
  void presume(size_t number, const Id& id) { ids_[number] = id; }
  void finish();
  // After that.
  [[nodiscard]] Id id(size_t number) const { return ids_[number].value(); }

 private:
  // Those that the catalogue lacks.
  void write_new();
  [[nodiscard]] std::vector<Id> ids() const;

  Sink sink_;
  Catalogue& catalogue_;
  std::mutex catalogue_mutex_;
  uint32_t file_;
  size_t threads_;
  ByteWriter sections_;
  std::map<size_t, Fill> fills_;  // By the number of the first blob.
  std::vector<std::optional<Id>> ids_;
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
  // These two are for one that is not needed. read_frames() passes it over.
  void drop_ahead(size_t frames);
  void drop_frame() {
    drop_ahead(0);
    ++frames_read_;
  }
  // Checks that nothing is left.
  void finish() const;

  [[nodiscard]] size_t threads() const { return threads_; }
  [[nodiscard]] const Key& key() const { return key_; }
  // Of the frame that is so many after the next, unless that has been passed over.
  [[nodiscard]] Id id_ahead(size_t frames) const { return frames_.at(frames_read_ + frames)->id; }

 private:
  Words expand(size_t number, Expander& expander);
  Words check(Words words, const Id& id) const;  // NOLINT(modernize-use-nodiscard)

  size_t threads_;
  Key key_;
  Expander expander_;
  Expander sections_expander_;
  ByteReader sections_{{}};
  std::vector<Stock::Frame*> frames_;
  size_t frames_read_ = 0;
};

}  // namespace lazuli::blob
