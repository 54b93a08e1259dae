// Stores what a root's `main` writes: its standard output and its files. See Note [Files in the output].
// One thread. The methods are as in ChunkWriter.
#pragma once

#include "store/chunk_writer.h"
#include "store/output_splitter.h"

namespace lazuli::store {

class ResultWriter {
 public:
  ResultWriter(Executor& executor, ReplicaCaller& caller, const RootOrder& order,
               const std::function<void()>& on_room);
  ResultWriter(const ResultWriter&) = delete;
  ResultWriter& operator=(const ResultWriter&) = delete;

  void resume(Manifest manifest);
  // Throws Error, with the program's message.
  void append(std::string_view bytes) { splitter_.append(bytes); }

  // Standard output alone.
  [[nodiscard]] const ChunkWriter& output() const { return output_; }
  // All that has been appended.
  [[nodiscard]] uint64_t stream_bytes() const { return output_.size_bytes() + splitter_.other_bytes(); }
  [[nodiscard]] bool has_room() const { return output_.has_room() && pages_.has_room(); }
  [[nodiscard]] const std::optional<StoreError>& error() const {
    return output_.error() ? output_.error() : pages_.error();
  }
  [[nodiscard]] Manifest so_far() const;
  [[nodiscard]] std::function<bool()> are_stored() const;
  Task<Manifest> finish();

 private:
  ChunkWriter output_;
  ChunkWriter pages_;
  OutputSplitter splitter_{[this](std::string_view bytes) { output_.append(bytes); },
                           [this](std::string_view page) { pages_.append(page); }};
};

}  // namespace lazuli::store
