#include "store/chunk_writer.h"

#include <set>

#include "store/chunks.h"
#include "store/encoding.h"
#include "store/limits.h"

namespace lazuli::store {
namespace {

constexpr size_t kWindowChunks = 8;

}  // namespace

// Shared with the coroutines that send, which may outlive the writer.
struct ChunkWriter::Queue {
  ReplicaCaller& caller;
  Duration patience;
  std::function<void()> on_room;
  std::deque<Request> unsent;
  size_t senders = 0;
  size_t unstored = 0;
  bool abandoned = false;
  std::optional<StoreError> error;
  std::optional<Future<bool>> progress;
  uint64_t sent = 0;
  std::set<uint64_t> unconfirmed;  // Of those, by number.
};

ChunkWriter::ChunkWriter(Executor& executor, ReplicaCaller& caller, Stream stream, std::string folder,
                         Duration patience, std::function<void()> on_room)
    : executor_(executor),
      stream_(stream),
      queue_(std::make_shared<Queue>(Queue{caller, patience, std::move(on_room)})) {
  manifest_.set_folder(std::move(folder));
}

ChunkWriter::~ChunkWriter() { queue_->abandoned = true; }

bool ChunkWriter::has_room() const { return queue_->unstored < kWindowChunks; }

const std::optional<StoreError>& ChunkWriter::error() const { return queue_->error; }

bool ChunkWriter::is_sending() const { return queue_->senders > 0; }

Manifest ChunkWriter::so_far() const {
  Manifest manifest = manifest_;
  manifest.set_tail(partial_);
  return manifest;
}

void ChunkWriter::resume(Manifest manifest) {
  partial_ = std::exchange(*manifest.mutable_tail(), {});
  manifest_ = std::move(manifest);
}

std::function<bool()> ChunkWriter::are_stored() const {
  return [queue = queue_, count = queue_->sent + queue_->unsent.size()] {
    return count <= (queue->unconfirmed.empty() ? queue->sent : *queue->unconfirmed.begin());
  };
}

void ChunkWriter::append(std::string_view bytes) {
  manifest_.set_size_bytes(manifest_.size_bytes() + bytes.size());
  while (!bytes.empty()) {
    const size_t taken = std::min(bytes.size(), kChunkBytes - partial_.size());
    partial_.append(bytes.substr(0, taken));
    bytes.remove_prefix(taken);
    if (partial_.size() < kChunkBytes) break;
    send(std::exchange(partial_, {}));
    partial_.reserve(kChunkBytes);
  }
}

void ChunkWriter::send(std::string chunk) {
  const size_t plain_bytes = chunk.size();
  if (stream_ != Stream::kInput) chunk = compress_chunk(std::move(chunk));
  manifest_.set_spared_bytes(manifest_.spared_bytes() + plain_bytes - chunk.size());
  manifest_.add_chunks(bytes_of(Hash::of(chunk)));
  if (queue_->error) return;
  Request& request = queue_->unsent.emplace_back(blank_);
  PutChunk& put = stream_ == Stream::kInput ? *request.mutable_put_input() : *request.mutable_put_result();
  put.set_folder(manifest_.folder());
  put.set_data(std::move(chunk));
  put.set_index(manifest_.chunks_size() - 1);
  if (stream_ == Stream::kResult) put.set_plain_bytes(plain_bytes);
  ++queue_->unstored;
  if (queue_->senders == kWindowChunks) return;
  ++queue_->senders;
  executor_.spawn(drain(queue_));
}

Task<> ChunkWriter::drain(std::shared_ptr<Queue> queue) {
  while (!queue->unsent.empty() && !queue->abandoned && !queue->error) {
    Request request = std::move(queue->unsent.front());
    queue->unsent.pop_front();
    const uint64_t number = *queue->unconfirmed.insert(queue->sent++).first;
    try {
      co_await queue->caller.call(std::move(request), queue->patience, &queue->abandoned);
      queue->unconfirmed.erase(number);
    } catch (const StoreError& error) {
      queue->error = error;
    }
    if (queue->progress) queue->progress->set(true);
    if (queue->unstored-- == kWindowChunks && !queue->abandoned && queue->on_room) queue->on_room();
  }
  --queue->senders;
}

Task<> ChunkWriter::await_backlog(size_t max_chunks) {
  while (queue_->unstored > max_chunks && !queue_->error) co_await queue_->progress.emplace(executor_);
  if (const std::optional<StoreError>& error = queue_->error) throw StoreError(error->kind(), error->what());
}

Task<> ChunkWriter::await_room() { return await_backlog(kWindowChunks - 1); }

Task<Manifest> ChunkWriter::finish() {
  if (partial_.size() > kMaxTailBytes) send(std::exchange(partial_, {}));
  manifest_.set_tail(partial_);
  co_await await_backlog(0);
  co_return manifest_;
}

}  // namespace lazuli::store
