#include "blob/stock.h"

#include <cstring>
#include <utility>

#include "base/error.h"

namespace lazuli::blob {

Words Stock::Frame::use(Expander& expander) {
  if (!bytes && !extent) throw Error("a part of a snapshot lacks some of its data");
  std::string read(extent ? size : 0, 0);
  if (extent && !extent->read(read.data()))
    throw DiskFailure("the node's disk has damaged a part of a snapshot");
  const Words words = expander.words_of({extent ? read.data() : bytes.get(), size});
  if (--uses == 0) drop();
  return words;
}

void Stock::Frame::drop() {
  bytes.reset();
  extent.reset();
}

void Stock::begin_file() {
  ++files_;
  head_.clear();
  come_bytes_ = 0;
  last_ = nullptr;
}

Stock::Frame* Stock::admit(const FrameHead& head) {
  if (sieve_ == Sieve::kOpaqueInUse) {
    const auto found = by_id_.find(head.id);
    if (found == by_id_.end()) return nullptr;
    Frame& frame = *found->second;
    return frame.uses > 0 && !frame.bytes && !frame.extent ? &frame : nullptr;
  }
  Frame& frame = frames_.emplace_back(nullptr, head.frame_bytes);
  frame.id = head.id;
  frame.file = kFirstRestoredFile + files_ - 1;
  last_ = by_id_[head.id] = &frame;
  return sieve_ == Sieve::kAll || !is_opaque(head.id) ? &frame : nullptr;
}

void Stock::add(std::string_view bytes, Disk* disk) {
  const auto take = [&](size_t most) {
    const std::string_view taken = bytes.substr(0, most);
    bytes.remove_prefix(taken.size());
    return taken;
  };
  const auto append = [&](std::string_view more) {
    if (coming_ != nullptr) copy_to_pile(more, coming_->bytes.get() + come_bytes_);
    come_bytes_ += more.size();
  };
  for (FrameHead head; (head_ += take(sizeof head - head_.size())).size() == sizeof head; head_.clear()) {
    std::memcpy(&head, head_.data(), sizeof head);
    if (head.frame_bytes < sizeof head) return;
    if (come_bytes_ == 0) {
      coming_ = admit(head);
      if (coming_ != nullptr) {
        coming_->size = head.frame_bytes;
        // A frame that goes to the disk must not keep a block.
        coming_->bytes = disk == nullptr ? pile_.take(head.frame_bytes)
                                         : std::shared_ptr<char>(new char[head.frame_bytes],
                                                                 std::default_delete<char[]>());
      }
      append(head_);
    }
    append(take(head.frame_bytes - come_bytes_));
    if (come_bytes_ < head.frame_bytes) return;
    come_bytes_ = 0;
    if (coming_ == nullptr) continue;
    if (disk != nullptr) coming_->extent = disk->write({coming_->bytes.get(), coming_->size});
    if (coming_->extent) coming_->bytes.reset();
    if (!coming_->extent) bytes_ += coming_->size;
  }
}

Stock::Frame& Stock::last() {
  if (last_ == nullptr || head_.find_first_not_of('\0') != std::string::npos)
    throw Error("a part of a snapshot ends early");
  return *last_;
}

Stock::Frame& Stock::find(const Id& id) {
  const auto found = by_id_.find(id);
  if (found == by_id_.end()) throw Error("a part of a snapshot lacks some of its data");
  return *found->second;
}

void Stock::drop_unused() {
  pile_ = {};
  for (Frame& frame : frames_) {
    if (frame.uses == 0) frame.drop();
  }
}

Catalogue Stock::catalogue(const Key& key) const {
  Catalogue made{.key = key};
  for (const Frame& frame : frames_) {
    made.blobs[frame.id] = {frame.file, static_cast<uint32_t>(frame.size)};
    made.file_bytes[frame.file] += frame.size;
  }
  return made;
}

}  // namespace lazuli::blob
