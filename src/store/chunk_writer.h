// Cuts a stream into chunks, compresses a result's, sends a few at a time, and builds its manifest. One
// thread.
//
// The cuts depend only on the bytes, so two roots of a job write the same chunks.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "store/rpc/replica_caller.h"

namespace lazuli::store {

class ChunkWriter {
 public:
  enum class Stream : uint8_t { kInput, kResult, kPages };

  // `on_room` is called, from the executor, whenever has_room becomes true again.
  ChunkWriter(Executor& executor, ReplicaCaller& caller, Stream stream, std::string folder, Duration patience,
              std::function<void()> on_room = {});
  // Chunks that have not been stored are given up.
  ~ChunkWriter();

  // Before any append: goes on from what so_far() gave another writer, whose chunks were stored.
  void resume(Manifest manifest);
  // Before any append: gives its requests that Request::root_epoch.
  void stamp(uint64_t epoch) { blank_.set_root_epoch(epoch); }
  // Likewise for PutChunk::upload_bytes.
  void foretell(uint64_t bytes) { blank_.mutable_put_input()->set_upload_bytes(bytes); }
  void append(std::string_view bytes);
  [[nodiscard]] uint64_t size_bytes() const { return manifest_.size_bytes(); }
  // Appending only while there is room bounds the queue.
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool is_sending() const;
  // Once a chunk has failed for good, no more are sent, though the manifest still grows.
  [[nodiscard]] const std::optional<StoreError>& error() const;
  // All that has been appended. Its last chunks may not be stored yet, and its tail may be as long as a
  // chunk.
  [[nodiscard]] Manifest so_far() const;
  // Says, whenever it is called, whether a majority has the chunks that have been cut by now.
  [[nodiscard]] std::function<bool()> are_stored() const;
  // These throw StoreError if a chunk could not be stored. One coroutine at a time may wait in them.
  Task<> await_room();
  // Returns once a majority has every chunk.
  Task<Manifest> finish();

 private:
  struct Queue;

  void send(std::string chunk);
  Task<> await_backlog(size_t max_chunks);
  static Task<> drain(std::shared_ptr<Queue> queue);

  Executor& executor_;
  const Stream stream_;
  Request blank_;
  Manifest manifest_;
  std::string partial_;
  std::shared_ptr<Queue> queue_;
};

}  // namespace lazuli::store
